#include "sniffer/mirror_role.h"

#include <spdlog/spdlog.h>

#include "sniffer/log_replay.h"
#include "sniffer/log_writer.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

constexpr const char* kMirrorDirectory = "mirror-log";
constexpr size_t kMaxWriteBacklog = size_t{512} << 20;
// After this long without a write, the mirror asks the owner about the copy once per kProbeInterval.
constexpr Duration kSilenceTimeout = 2 * kSecond;
constexpr Duration kProbeInterval = kSecond;
constexpr Duration kProbeTimeout = 500 * kMillisecond;
// Enough that an owner that restarts within 2 s is not taken over.
constexpr int kFailedProbesBeforeTakeover = 3;
// The last file is kept for this many more probes, so that a rebooted owner can restore its state from it.
constexpr int kFailedProbesBeforeRemoval = 600;
constexpr size_t kReadSize = size_t{4} << 20;

class MirrorRole final : public Role {
 public:
  MirrorRole(NodeContext& context, StoreClient& store, PublisherFactory publisher_factory)
      : context_(context),
        store_(store),
        publisher_factory_(std::move(publisher_factory)),
        is_loaded_(context.loop) {}

  void start_serving() override {
    register_rpc(context_.network, kWriteMirror, [this](WithAttachments<pb::MirrorWriteRequest> request) {
      return write_chunk(std::move(request));
    });
    register_rpc(context_.network, kGetLogTail,
                 [this](pb::LogTailRequest request) { return get_log_tail(std::move(request)); });
    register_rpc(context_.network, kReadMirror,
                 [this](pb::MirrorReadRequest request) { return read_chunk(std::move(request)); });
    context_.loop.spawn_task(load_copies());
  }

  void report_status(pb::NodeStatus& status) const override {
    add_metric(status, "mirror_logs", "Capture logs of other nodes that this node holds.", copies_.size());
    add_metric(status, "mirror_written_bytes_total", "Bytes written to mirrored capture logs.",
               written_size_);
    add_metric(status, "mirror_takeovers_total", "Mirrored logs published for their owner.", takeover_count_);
  }

 private:
  struct LogCopy {
    LogCopy(NodeContext& context, uint64_t session_id)
        : writer(context.loop, context.disk, {kMirrorDirectory, session_id}, kMaxWriteBacklog),
          generation(context.loop.generate_random()),
          last_write_time(context.loop.get_monotonic_time()) {}

    void remove_files_before(int64_t slice) {
      while (*files.begin() < slice) writer.remove_file(files.extract(files.begin()).value());
    }

    LogWriter writer;
    const uint64_t generation;
    Timestamp last_write_time;
    std::string owner;
    uint64_t incarnation = 0;
    FileSlices files;  // Never empty.
    int64_t first_retained_slice = 0;
    LogProgress published;
    LogProgress log_end;  // Zero if an earlier process received the copy, which may therefore be stale.
    bool is_closed = false;
  };

  LogCopy& add_copy(uint64_t session_id, const std::string& owner, uint64_t incarnation, FileSlices files) {
    LogCopy& copy = copies_.try_emplace(session_id, context_, session_id).first->second;
    copy.owner = owner;
    copy.incarnation = incarnation;
    copy.files = std::move(files);
    context_.loop.spawn_task(supervise_copy(copy));
    return copy;
  }

  Task<> load_copies() {
    const auto logs = co_await run_in_worker(context_.loop, WorkerPool::kLog,
                                             [this] { return list_logs(context_.disk, kMirrorDirectory); });
    if (!logs.ok()) spdlog::error("cannot list the mirrored capture logs: {}", get_message(logs.status()));
    for (const auto& [session_id, files] : logs.value_or(std::map<uint64_t, FileSlices>())) {
      const pb::LogCheckpoint checkpoint = co_await run_in_worker(context_.loop, WorkerPool::kLog, [&] {
        return read_any_checkpoint({kMirrorDirectory, session_id}, files);
      });
      add_copy(session_id, checkpoint.node(), checkpoint.incarnation(), files);
    }
    is_loaded_.set_value(true);
  }

  // Returns an empty checkpoint if no file is readable. No owner answers for such a copy, so it is removed.
  pb::LogCheckpoint read_any_checkpoint(const LogName& log, const FileSlices& files) const {
    for (const int64_t file_slice : files) {
      const StatusOr<BatchReader> reader = BatchReader::open_file(context_.disk, log.get_path(file_slice));
      if (reader.ok()) return reader->get_checkpoint().metadata.checkpoint();
    }
    return {};
  }

  Task<StatusOr<pb::MirrorWriteResponse>> write_chunk(WithAttachments<pb::MirrorWriteRequest> message) {
    const pb::MirrorWriteRequest& request = message.body;
    if (message.attachments.size() != 1 || request.file_slice() < request.first_retained_slice()) {
      co_return absl::InvalidArgumentError(
          "a mirror write needs one attachment and file_slice >= first_retained_slice");
    }
    co_await is_loaded_.wait_until_ready();
    const auto entry = copies_.find(request.session_id());
    LogCopy& copy = entry != copies_.end() ? entry->second
                                           : add_copy(request.session_id(), request.node(),
                                                      request.incarnation(), {request.file_slice()});
    if (copy.is_closed) co_return absl::FailedPreconditionError("the mirror has taken over this copy");
    copy.last_write_time = context_.loop.get_monotonic_time();
    copy.published.advance_to(from_proto(request.published()));
    copy.log_end.advance_to(from_proto(request.log_end()));
    copy.first_retained_slice = std::max(copy.first_retained_slice, request.first_retained_slice());

    pb::MirrorWriteResponse response;
    response.set_copy_generation(copy.generation);
    if (request.file_slice() < copy.first_retained_slice) co_return response;
    copy.files.insert(request.file_slice());
    const Future<Status> result = copy.writer.write_chunk(
        {request.file_slice(), request.offset(), message.attachments[0], request.is_deferrable()});
    copy.remove_files_before(copy.first_retained_slice);
    co_await result.wait_until_ready();
    CO_RETURN_IF_ERROR(result.get_value());
    written_size_ += message.attachments[0].size();
    co_return response;
  }

  Task<StatusOr<pb::LogTail>> get_log_tail(pb::LogTailRequest request) {
    pb::LogTail tail;
    for (const auto& [session_id, copy] : copies_) {
      if (copy.owner != request.node() || copy.log_end.time <= tail.log_end().time()) continue;
      tail.set_incarnation(copy.incarnation);
      tail.set_session_id(session_id);
      tail.set_file_slice(*copy.files.rbegin());
      *tail.mutable_log_end() = to_proto(copy.log_end);
    }
    co_return tail;
  }

  Task<StatusOr<WithAttachments<pb::Empty>>> read_chunk(pb::MirrorReadRequest request) {
    const LogName log{kMirrorDirectory, request.session_id()};
    if (const auto entry = copies_.find(log.id); entry != copies_.end() && !entry->second.is_closed)
      co_await entry->second.writer.flush_chunks().wait_until_ready();
    CO_ASSIGN_OR_RETURN(SharedBytes bytes, co_await run_in_worker(context_.loop, WorkerPool::kLog, [&] {
                          return read_log_range(context_.disk, log.get_path(request.file_slice()),
                                                request.offset(), kReadSize);
                        }));
    co_return WithAttachments<pb::Empty>{.attachments = {std::move(bytes)}};
  }

  Task<> supervise_copy(LogCopy& copy) {
    if (co_await wait_for_final_action(copy, kFailedProbesBeforeTakeover) ==
        pb::CopyActionResponse::TAKE_OVER) {
      copy.is_closed = true;
      spdlog::warn("taking over the capture log of {}", copy.owner);
      co_await publish_closed_log(context_, store_, publisher_factory_(context_), copy.writer.get_name(),
                                  copy.files, copy.published);
      spdlog::info("published the capture log of {}", copy.owner);
      ++takeover_count_;
      copy.remove_files_before(*copy.files.rbegin());
      co_await wait_for_final_action(copy, kFailedProbesBeforeRemoval);
    }
    copy.is_closed = true;
    co_await remove_log(copy.writer, copy.files);
    const uint64_t session_id = copy.writer.get_name().id;
    copies_.erase(session_id);
  }

  Task<pb::CopyActionResponse::Action> wait_for_final_action(const LogCopy& copy, int max_failed_probes) {
    EventLoop& loop = context_.loop;
    Timestamp probe_time = loop.get_monotonic_time() + kProbeInterval;
    for (int failed_probe_count = 0; failed_probe_count < max_failed_probes;) {
      co_await sleep_for(loop, std::max<Duration>(0, probe_time - loop.get_monotonic_time()));
      probe_time = copy.last_write_time + kSilenceTimeout;
      if (loop.get_monotonic_time() < probe_time) {
        failed_probe_count = 0;
        continue;
      }
      probe_time = loop.get_monotonic_time() + kProbeInterval;
      pb::CopyActionRequest request;
      request.set_incarnation(copy.incarnation);
      request.set_session_id(copy.writer.get_name().id);
      request.set_first_slice(*copy.files.begin());
      request.set_last_slice(*copy.files.rbegin());
      const StatusOr<pb::CopyActionResponse> response =
          co_await context_.peers.call_rpc(copy.owner, kGetCopyAction, request, kProbeTimeout);
      if (response.ok() && response->action() != pb::CopyActionResponse::KEEP) co_return response->action();
      if (response.ok()) {
        failed_probe_count = 0;
      } else if (co_await is_other_node_reachable(copy.owner)) {
        ++failed_probe_count;
        // An owner that restarts refuses the probe instead.
        if (!copy.is_closed && absl::IsDeadlineExceeded(response.status())) probe_time = 0;
      }
    }
    co_return pb::CopyActionResponse::TAKE_OVER;
  }

  // A mirror that is itself cut off would later publish gaps for calls that the owner has completed.
  Task<bool> is_other_node_reachable(std::string owner) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    bool has_other_node = false;
    for (const pb::NodeInfo& node : view->get_nodes()) {
      if (node.name() == context_.name || node.name() == owner || node.is_decommissioned()) continue;
      has_other_node = true;
      if (context_.peers.is_suspected(node.name())) continue;
      co_return (co_await context_.peers.send_probe(node.name())).ok();
    }
    co_return !has_other_node;
  }

  NodeContext& context_;
  StoreClient& store_;
  const PublisherFactory publisher_factory_;
  Future<bool> is_loaded_;
  std::map<uint64_t, LogCopy> copies_;  // By session ID.
  uint64_t written_size_ = 0;
  uint64_t takeover_count_ = 0;
};

}  // namespace

std::unique_ptr<Role> make_mirror_role(NodeContext& context, StoreClient& store,
                                       PublisherFactory publisher_factory) {
  return std::make_unique<MirrorRole>(context, store, std::move(publisher_factory));
}

}  // namespace callcap
