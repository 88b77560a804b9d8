#include "sniffer/sniffer_role.h"

#include <spdlog/spdlog.h>

#include "sniffer/capture_loop.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// A restarted sniffer reads its rings no earlier than this, so that its peers can first deliver the bindings
// for those packets.
constexpr Duration kPeerRedeliveryDelay = 150 * kMillisecond;

class SnifferRole final : public Role {
 public:
  SnifferRole(NodeContext& context, SnifferOptions options, PacketSource& source, StoreClient& store,
              PublisherFactory publisher_factory)
      : context_(context),
        options_(std::move(options)),
        source_(source),
        store_(store),
        publisher_factory_(std::move(publisher_factory)),
        inbox_(context.loop) {
    CALLCAP_CHECK(options_.batch_interval > 0 && (!options_.cpu_budget || options_.get_process_cpu_time));
  }

  void start_serving() override {
    publisher_ = publisher_factory_(context_);
    inbox_.start_serving(context_.network);
    register_rpc(context_.network, kGetCopyAction,
                 [this](pb::CopyActionRequest request) -> Task<StatusOr<pb::CopyActionResponse>> {
                   pb::CopyActionResponse response;
                   if (capture_) response.set_action(capture_->get_mirror().get_copy_action(request));
                   co_return response;
                 });
    context_.loop.spawn_task(run_sniffer());
  }

  void report_status(pb::NodeStatus& status) const override {
    if (capture_) return capture_->report_status(status);
    status.set_is_ready(false);
    status.add_problems("the sniffer is replaying its capture log");
  }

 private:
  Task<> run_sniffer() {
    EventLoop& loop = context_.loop;
    const Timestamp process_start = loop.get_monotonic_time();
    const std::shared_ptr<const Topology> topology = context_.membership.get_view()->get_topology();
    std::map<uint64_t, FileSlices> logs;
    Timestamp capture_start = std::numeric_limits<Timestamp>::min();
    RecoveredLog log = co_await run_in_worker(loop, WorkerPool::kCapture, [&] {
      logs = list_logs(context_.disk, kLocalLogDirectory).value_or(logs);
      StatusOr<RecoveredLog> recovered = resume_local_log(context_.disk, logs, topology, source_);
      if (!recovered.ok()) {
        spdlog::info("starting a new capture log: {}", get_message(recovered.status()));
        // Earlier packets in the rings may also be in a mirror's copy of the previous log.
        capture_start = std::max(process_start, source_.get_start_time());
        recovered = create_log(topology, capture_start);
      }
      source_.remove_stale_filters();
      return *std::move(recovered);
    });

    const bool is_resumed = logs.erase(log.engine.get_incarnation()) > 0;
    loop.spawn_task(publish_abandoned_logs(std::move(logs)));
    capture_.emplace(context_, options_, source_, store_, *publisher_, inbox_, std::move(log), capture_start);
    if (is_resumed) {
      const Duration elapsed = loop.get_monotonic_time() - process_start;
      spdlog::info("resumed the capture log in {} ms", elapsed / kMillisecond);
      co_await sleep_for(loop, std::max<Duration>(0, kPeerRedeliveryDelay - elapsed));
    }
    co_await capture_->run_capture();
  }

  // `start_time` is monotonic.
  RecoveredLog create_log(std::shared_ptr<const Topology> topology, Timestamp start_time) const {
    pb::BatchMetadata metadata;
    metadata.set_monotonic_offset(context_.clock.get_monotonic_offset());
    metadata.set_end_time(start_time + metadata.monotonic_offset());
    LoggedEngine engine({.node = context_.name,
                         .incarnation = context_.loop.generate_random(),
                         .hash_key = context_.hash_key,
                         .interfaces = source_.get_interfaces(),
                         .extra_parent_headers = options_.extra_parent_headers,
                         .extra_call_id_suffixes = options_.extra_call_id_suffixes,
                         .memory_limit = MemoryLimits(options_.memory_budget).engine},
                        std::move(topology), std::move(metadata));
    const LogProgress start = engine.get_progress();
    return {.engine = std::move(engine), .published = start, .live_start = start};
  }

  // Publishes and removes the logs of earlier processes that this one does not continue.
  Task<> publish_abandoned_logs(std::map<uint64_t, FileSlices> logs) {
    for (const auto& [incarnation, files] : logs) {
      LogWriter writer(context_.loop, context_.disk, {kLocalLogDirectory, incarnation}, 0);
      co_await publish_and_remove_log(context_, store_, publisher_factory_(context_), writer, files, {});
    }
  }

  NodeContext& context_;
  const SnifferOptions options_;
  PacketSource& source_;
  StoreClient& store_;
  const PublisherFactory publisher_factory_;
  std::unique_ptr<Publisher> publisher_;
  PeerInbox inbox_;
  std::optional<CaptureLoop> capture_;
};

}  // namespace

std::unique_ptr<Role> make_sniffer_role(NodeContext& context, SnifferOptions options, PacketSource& source,
                                        StoreClient& store, PublisherFactory publisher_factory) {
  return std::make_unique<SnifferRole>(context, std::move(options), source, store,
                                       std::move(publisher_factory));
}

}  // namespace callcap
