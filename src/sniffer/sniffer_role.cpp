#include "sniffer/sniffer_role.h"

#include <spdlog/spdlog.h>

#include "sniffer/capture_loop.h"
#include "sniffer/rpc_methods.h"
#include "sniffer/tls_input.h"
#include "sniffer/unconfirmed_log.h"

namespace callcap {
namespace {

// A sniffer reads its rings no earlier than this after its start, so that its peers can first deliver the
// bindings for the packets that arrived while it was down.
constexpr Duration kPeerRedeliveryDelay = 150 * kMillisecond;

class SnifferRole final : public Role {
 public:
  SnifferRole(NodeContext& context, SnifferOptions options, PacketSource& source, StoreClient& store,
              PublisherFactory publisher_factory)
      : context_(context),
        options_(std::move(options)),
        tls_input_(options_.decrypts_tls() ? std::make_unique<TlsInput>(context, options_, source) : nullptr),
        source_(tls_input_ ? tls_input_->get_source() : source),
        store_(store),
        publisher_factory_(std::move(publisher_factory)),
        inbox_(context.loop) {
    CALLCAP_CHECK(options_.batch_interval > 0 && (!options_.cpu_budget || options_.get_process_cpu_time));
  }

  void start_serving() override {
    context_.clock.set_has_calls(true);
    publisher_ = publisher_factory_(context_);
    inbox_.start_serving(context_.network);
    register_rpc(context_.network, kGetCopyAction,
                 [this](pb::CopyActionRequest request) -> Task<StatusOr<pb::CopyActionResponse>> {
                   pb::CopyActionResponse response;
                   if (!capture_) co_return response;
                   response.set_action(capture_->get_mirror().get_copy_action(request));
                   response.set_log_end(capture_->get_mirror().get_log_end().time);
                   co_return response;
                 });
    register_rpc(context_.network, kFindPendingCall, [this](const pb::PendingCallRequest& request) {
      return find_pending_call(request.call_id_hash());
    });
    register_rpc(context_.network, kCompleteCall,
                 [this](pb::CompletionRequest request) { return complete_call(std::move(request)); });
    context_.loop.spawn_task(run_sniffer());
  }

  void report_status(pb::NodeStatus& status) const override {
    if (is_publishing_abandoned_log_)
      raise_alert(status, "publish_lag",
                  "the packets of an earlier capture log are not yet stored and indexed");
    if (tls_input_) tls_input_->report_status(status);
    if (capture_) return capture_->report_status(status);
    status.set_is_ready(false);
    raise_alert(status, "node_starting", "the sniffer is replaying its capture log");
  }

 private:
  Task<StatusOr<pb::PendingCallResponse>> find_pending_call(uint64_t call_id_hash) {
    pb::PendingCallResponse response;
    // In the order in which a record passes them.
    response.set_is_pending((capture_ && co_await capture_->find_pending_call(call_id_hash)) ||
                            publisher_->has_pending_call(call_id_hash));
    co_return response;
  }

  Task<StatusOr<pb::CompletionResponse>> complete_call(pb::CompletionRequest request) {
    pb::CompletionResponse response;
    if (capture_) response.set_is_accepted(co_await capture_->complete_call(std::move(request)));
    co_return response;
  }

  Task<> run_sniffer() {
    EventLoop& loop = context_.loop;
    const Timestamp first_poll_time = loop.get_monotonic_time() + kPeerRedeliveryDelay;
    if (tls_input_) co_await tls_input_->start_key_clients();
    co_await discard_refuted_batches(context_);
    RecoveredLog log = co_await recover_log(context_, options_, source_, crash_guard_);
    co_await start_restore_points(context_);
    loop.spawn_task(publish_abandoned_logs(log.engine.get_incarnation()));
    capture_.emplace(context_, options_, source_, store_, *publisher_, inbox_, crash_guard_, std::move(log));
    co_await sleep_for(loop, std::max<Duration>(0, first_poll_time - loop.get_monotonic_time()));
    co_await capture_->run_capture();
  }

  // Publishes and removes the logs of earlier processes that this one does not continue.
  Task<> publish_abandoned_logs(uint64_t current_incarnation) {
    const auto logs = co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                             [this] { return list_logs(context_.disk, kLocalLogDirectory); });
    if (!logs.ok()) co_return;
    for (const auto& [incarnation, files] : *logs) {
      if (incarnation == current_incarnation) continue;
      is_publishing_abandoned_log_ = true;
      LogWriter writer(context_.loop, context_.disk, {kLocalLogDirectory, incarnation}, 0);
      co_await publish_closed_log(context_, store_, publisher_factory_(context_), writer.get_name(), files,
                                  {});
      co_await remove_log(writer, files);
    }
    is_publishing_abandoned_log_ = false;
  }

  NodeContext& context_;
  const SnifferOptions options_;
  const std::unique_ptr<TlsInput> tls_input_;
  PacketSource& source_;
  StoreClient& store_;
  const PublisherFactory publisher_factory_;
  std::unique_ptr<Publisher> publisher_;
  PeerInbox inbox_;
  CrashGuard crash_guard_{context_.disk, "recovery"};
  std::optional<CaptureLoop> capture_;
  bool is_publishing_abandoned_log_ = false;
};

}  // namespace

std::unique_ptr<Role> make_sniffer_role(NodeContext& context, SnifferOptions options, PacketSource& source,
                                        StoreClient& store, PublisherFactory publisher_factory) {
  if (!options.process_start_time) options.process_start_time = context.loop.get_monotonic_time();
  return std::make_unique<SnifferRole>(context, std::move(options), source, store,
                                       std::move(publisher_factory));
}

}  // namespace callcap
