#include "sniffer/mirror_role.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/alerts.h"
#include "sniffer/log_replay.h"
#include "sniffer/log_space.h"
#include "sniffer/log_writer.h"
#include "sniffer/mirror_lag.h"
#include "sniffer/question_takeover.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

constexpr const char* kMirrorDirectory = "mirror-log";
// The unsynced bytes of one copy, and of all copies.
constexpr size_t kMaxWriteBacklog = size_t{512} << 20;
constexpr size_t kMaxTotalWriteBacklog = size_t{1} << 30;
// With a longer delay, the owner would find this mirror slow.
constexpr Duration kMaxSuccessorSyncDelay = kMaxWriteDeferral + MirrorLag::kMaxAcknowledgementDelay;
// After this long without a write, the mirror asks the owner about the copy once per kProbeInterval.
constexpr Duration kSilenceTimeout = 2 * kSecond;
constexpr Duration kProbeInterval = kSecond;
constexpr Duration kProbeTimeout = 500 * kMillisecond;
// Enough that an owner that restarts within 2 s is not taken over.
constexpr int kFailedProbesBeforeTakeover = 3;
// The last file is kept for this many more probes, so that a rebooted owner can restore its state from it.
constexpr int kFailedProbesBeforeRemoval = 600;
constexpr size_t kReadSize = size_t{4} << 20;
// A log that is published on time has no more files than this. They are never removed for lack of space.
constexpr size_t kRecentFileCount = 3;
constexpr Duration kMaxNormalPublishLag = 15 * kSecond;

// What an earlier process left of one copy.
struct StoredCopy {
  FileSizes files;
  std::string owner;  // Empty if no file is readable. No owner answers for such a copy, so it is removed.
  uint64_t incarnation = 0;
  LogProgress log_end;
  int64_t log_end_slice = 0;
};

StoredCopy read_stored_copy(Disk& disk, const LogName& log, const FileSlices& files) {
  StoredCopy copy;
  for (const int64_t slice : std::views::reverse(files)) {
    copy.files[slice] = get_file_size(disk, log.get_path(slice)).value_or(0);
    if (!copy.owner.empty()) continue;
    const StatusOr<BatchReader> reader = BatchReader::open_file(disk, log.get_path(slice));
    if (!reader.ok()) continue;
    const pb::LogCheckpoint& checkpoint = reader->get_checkpoint().metadata.checkpoint();
    const pb::BatchMetadata last_batch = reader->peek_last_metadata();
    copy.owner = checkpoint.node();
    copy.incarnation = checkpoint.incarnation();
    copy.log_end = {last_batch.sequence(), last_batch.end_time()};
    copy.log_end_slice = slice;
  }
  return copy;
}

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
    context_.loop.spawn_task(monitor_disk_space());
  }

  void report_status(pb::NodeStatus& status) const override {
    add_metric(status, "mirror_logs", "Capture logs of other nodes that this node holds.", copies_.size());
    add_metric(status, "mirror_written_bytes_total", "Bytes written to mirrored capture logs.",
               written_size_);
    add_metric(status, "mirror_log_bytes", "Size of the mirrored capture logs.", get_total_size());
    add_metric(status, "mirror_takeovers_total", "Mirrored logs published for their owner.", takeover_count_);
    for (const auto& [session_id, copy] : copies_) {
      if (!copy.is_closed || copy.is_publishing) status.add_mirrored_nodes(copy.owner);
      if (!copy.is_publishing) continue;
      raise_alert(status, "publish_lag",
                  fmt::format("the mirrored packets of {} are not yet stored and indexed", copy.owner));
    }
  }

 private:
  struct LogCopy {
    LogCopy(NodeContext& context, uint64_t session_id)
        : writer(context.loop, context.disk, {kMirrorDirectory, session_id}, kMaxWriteBacklog),
          generation(context.loop.generate_random()),
          last_write_time(context.loop.get_monotonic_time()) {}

    void remove_files_before(int64_t slice) {
      first_retained_slice = std::max(first_retained_slice, slice);
      for (; files.begin()->first < slice; files.erase(files.begin())) {
        writer.remove_file(files.begin()->first);
        size -= files.begin()->second;
      }
    }
    void extend_file(int64_t slice, uint64_t end) {
      uint64_t& file_size = files[slice];
      if (end > file_size) size += end - std::exchange(file_size, end);
    }
    // A later file is still incomplete.
    int64_t get_last_readable_slice() const {
      return files.contains(log_end_slice) ? log_end_slice : files.rbegin()->first;
    }
    FileSlices get_file_slices() const {
      FileSlices slices;
      for (const auto& [slice, file_size] : files) slices.insert(slice);
      return slices;
    }

    LogWriter writer;
    const uint64_t generation;
    Timestamp last_write_time;
    Timestamp last_owner_contact = -kMaxTimestamp;
    std::string owner;
    uint64_t incarnation = 0;
    FileSizes files;  // Never empty.
    uint64_t size = 0;
    int64_t first_retained_slice = 0;
    LogProgress published;
    LogProgress log_end;
    int64_t log_end_slice = 0;    // Of the file with that batch.
    Timestamp owner_log_end = 0;  // From the owner's latest answer to a probe.
    bool is_restored = false;     // Only an earlier process received writes for it.
    bool is_closed = false;
    bool is_publishing = false;
  };

  LogCopy& add_copy(uint64_t session_id, const std::string& owner, uint64_t incarnation,
                    const FileSizes& files) {
    LogCopy& copy = copies_.try_emplace(session_id, context_, session_id).first->second;
    copy.owner = owner;
    copy.incarnation = incarnation;
    for (const auto& [slice, size] : files) copy.extend_file(slice, size);
    context_.loop.spawn_task(supervise_copy(copy));
    return copy;
  }

  Task<> load_copies() {
    const auto logs = co_await run_in_worker(context_.loop, WorkerPool::kLog,
                                             [this] { return list_logs(context_.disk, kMirrorDirectory); });
    if (!logs.ok()) spdlog::error("cannot list the mirrored capture logs: {}", get_message(logs.status()));
    for (const auto& [session_id, files] : logs.value_or(std::map<uint64_t, FileSlices>())) {
      const StoredCopy stored = co_await run_in_worker(context_.loop, WorkerPool::kLog, [&] {
        return read_stored_copy(context_.disk, {kMirrorDirectory, session_id}, files);
      });
      LogCopy& copy = add_copy(session_id, stored.owner, stored.incarnation, stored.files);
      copy.log_end = stored.log_end;
      copy.log_end_slice = stored.log_end_slice;
      copy.is_restored = true;
    }
    co_await update_size_limit();
    is_loaded_.set_value(true);
  }

  Task<> monitor_disk_space() {
    while (true) {
      co_await sleep_for(context_.loop, kDiskSpaceInterval);
      co_await update_size_limit();
    }
  }

  uint64_t get_total_size() const {
    uint64_t size = 0;
    for (const auto& [session_id, copy] : copies_) size += copy.size;
    return size;
  }

  Task<> update_size_limit() {
    const StatusOr<DiskSpace> space = co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                                             [this] { return context_.disk.get_space(); });
    if (!space.ok()) co_return;
    size_limit_ = get_mirrored_logs_limit(*space, get_total_size());
    on_time_size_limit_ = get_local_log_limit(*space, get_total_size());
    make_space(0);
  }

  // Removes the oldest files of the largest copies until `size` more bytes fit. Returns false if they do not.
  bool make_space(uint64_t size) {
    const Timestamp now = context_.loop.get_monotonic_time();
    while (get_total_size() + size > size_limit_) {
      LogCopy* largest = nullptr;
      for (auto& [session_id, copy] : copies_) {
        // A copy whose owner does not answer may be the only one.
        const bool has_owner = !copy.is_closed && now < copy.last_owner_contact + 2 * kSilenceTimeout;
        if (has_owner && copy.files.size() > kRecentFileCount && (!largest || copy.size > largest->size))
          largest = &copy;
      }
      if (!largest) return false;
      largest->remove_files_before(std::next(largest->files.begin())->first);
    }
    return true;
  }

  Status check_write_backlog(const pb::MirrorWriteRequest& request) const {
    size_t size = 0;
    Duration delay = 0;
    for (const auto& [session_id, copy] : copies_) {
      size += copy.writer.get_backlog_size();
      delay = std::max(delay, copy.writer.get_sync_delay());
    }
    const bool starts_successor = request.is_successor() && !copies_.contains(request.session_id());
    if (size < kMaxTotalWriteBacklog && !(starts_successor && delay > kMaxSuccessorSyncDelay))
      return absl::OkStatus();
    return absl::ResourceExhaustedError(fmt::format(
        "the disk is too slow: {} bytes have waited for up to {} ms", size, delay / kMillisecond));
  }

  Task<StatusOr<pb::MirrorWriteResponse>> write_chunk(WithAttachments<pb::MirrorWriteRequest> message) {
    const pb::MirrorWriteRequest& request = message.body;
    if (message.attachments.size() != 1 || request.file_slice() < request.first_retained_slice()) {
      co_return absl::InvalidArgumentError(
          "a mirror write needs one attachment and file_slice >= first_retained_slice");
    }
    // The refusal sends the owner to a mirror that can publish its log.
    if (request.format_version() != kCaptureLogVersion) {
      co_return absl::FailedPreconditionError(
          fmt::format("the capture log has format version {}, expected {}",
                      std::max(request.format_version(), 1U), kCaptureLogVersion));
    }
    co_await is_loaded_.wait_until_ready();
    CO_RETURN_IF_ERROR(check_write_backlog(request));
    const size_t size = message.attachments[0].size();
    const bool is_on_time = request.log_end().time() - request.published().time() < kMaxNormalPublishLag;
    if (!make_space(size) && !(is_on_time && get_total_size() + size <= on_time_size_limit_)) {
      co_return absl::ResourceExhaustedError(
          fmt::format("the disk has space for only {} MiB of mirrored capture logs", size_limit_ >> 20));
    }
    const auto entry = copies_.find(request.session_id());
    LogCopy& copy = entry != copies_.end() ? entry->second
                                           : add_copy(request.session_id(), request.node(),
                                                      request.incarnation(), {{request.file_slice(), 0}});
    if (copy.is_closed) co_return absl::FailedPreconditionError("the mirror has taken over this copy");
    // The response to the failed write may have preceded the failure.
    CO_RETURN_IF_ERROR(copy.writer.get_first_error());
    copy.last_owner_contact = copy.last_write_time = context_.loop.get_monotonic_time();
    copy.is_restored = false;
    copy.published.advance_to(from_proto(request.published()));
    if (request.log_end().sequence() > copy.log_end.sequence) copy.log_end_slice = request.file_slice();
    copy.log_end.advance_to(from_proto(request.log_end()));
    copy.first_retained_slice = std::max(copy.first_retained_slice, request.first_retained_slice());

    pb::MirrorWriteResponse response;
    response.set_copy_generation(copy.generation);
    response.set_received_at(context_.clock.get_time());
    response.set_first_retained_slice(copy.first_retained_slice);
    if (request.file_slice() < copy.first_retained_slice) co_return response;
    copy.extend_file(request.file_slice(), request.offset() + message.attachments[0].size());
    const Future<Status> result = copy.writer.write_chunk(
        {request.file_slice(), request.offset(), message.attachments[0], request.is_deferrable()});
    copy.remove_files_before(copy.first_retained_slice);
    const Timestamp start = context_.loop.get_monotonic_time();
    response.set_is_unsynced(!co_await result.wait_until_ready(
        request.sync_timeout() > 0 ? request.sync_timeout() : kMaxTimestamp));
    response.set_sync_duration(context_.loop.get_monotonic_time() - start);
    if (result.is_ready()) CO_RETURN_IF_ERROR(result.get_value());
    written_size_ += size;
    co_return response;
  }

  Task<StatusOr<pb::LogTail>> get_log_tail(pb::LogTailRequest request) {
    co_await is_loaded_.wait_until_ready();
    const LogCopy* newest = nullptr;
    pb::LogTail tail;
    for (const auto& [session_id, copy] : copies_) {
      if (copy.owner != request.node()) continue;
      if (copy.log_end.time > (newest ? newest->log_end.time : 0)) newest = &copy;
      tail.set_owner_log_end(std::max(tail.owner_log_end(), copy.owner_log_end));
    }
    if (!newest) co_return tail;
    tail.set_incarnation(newest->incarnation);
    tail.set_session_id(newest->writer.get_name().id);
    tail.set_file_slice(newest->get_last_readable_slice());
    *(newest->is_restored ? tail.mutable_restored_log_end() : tail.mutable_log_end()) =
        to_proto(newest->log_end);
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
      copy.is_closed = copy.is_publishing = true;
      spdlog::warn("taking over the capture log of {}", copy.owner);
      co_await copy.writer.flush_chunks().wait_until_ready();
      std::vector<pb::Question> questions =
          co_await publish_closed_log(context_, store_, publisher_factory_(context_), copy.writer.get_name(),
                                      copy.get_file_slices(), copy.published);
      broadcast_questions(context_, copy.owner, std::move(questions));
      spdlog::info("published the capture log of {}", copy.owner);
      copy.is_publishing = false;
      ++takeover_count_;
      copy.remove_files_before(copy.get_last_readable_slice());
      co_await wait_for_final_action(copy, kFailedProbesBeforeRemoval);
    }
    copy.is_closed = true;
    co_await remove_log(copy.writer, copy.get_file_slices());
    const uint64_t session_id = copy.writer.get_name().id;
    copies_.erase(session_id);
  }

  Task<pb::CopyActionResponse::Action> wait_for_final_action(LogCopy& copy, int max_failed_probes) {
    EventLoop& loop = context_.loop;
    Timestamp probe_time = loop.get_monotonic_time() + kProbeInterval;
    for (int failed_probe_count = 0; failed_probe_count < max_failed_probes;) {
      co_await sleep_for(loop, std::max<Duration>(0, probe_time - loop.get_monotonic_time()));
      probe_time = copy.last_write_time + kSilenceTimeout;
      if (loop.get_monotonic_time() < probe_time) {
        failed_probe_count = 0;
        continue;
      }
      // The cluster refuses a decommissioned owner's records, also while it runs.
      const pb::NodeInfo* owner = context_.membership.get_view()->find_node(copy.owner);
      if (owner && owner->is_decommissioned() && !copy.is_closed) break;
      probe_time = loop.get_monotonic_time() + kProbeInterval;
      pb::CopyActionRequest request;
      request.set_incarnation(copy.incarnation);
      request.set_session_id(copy.writer.get_name().id);
      request.set_first_slice(copy.files.begin()->first);
      request.set_last_slice(copy.files.rbegin()->first);
      const StatusOr<pb::CopyActionResponse> response =
          co_await context_.peers.call_rpc(copy.owner, kGetCopyAction, request, kProbeTimeout);
      if (response.ok()) copy.owner_log_end = std::max(copy.owner_log_end, response->log_end());
      if (response.ok() && response->action() != pb::CopyActionResponse::KEEP) co_return response->action();
      if (response.ok()) {
        copy.last_owner_contact = loop.get_monotonic_time();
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
    std::vector<const pb::NodeInfo*> nodes;
    for (const pb::NodeInfo& node : view->get_nodes()) {
      if (node.name() != context_.name && node.name() != owner && !node.is_decommissioned())
        nodes.push_back(&node);
    }
    // The owner's failure domain may have failed with it, and each of its nodes would take one timeout.
    if (const pb::NodeInfo* info = view->find_node(owner)) {
      std::ranges::stable_partition(
          nodes, [&](const pb::NodeInfo* node) { return node->failure_domain() != info->failure_domain(); });
    }
    for (const pb::NodeInfo* node : nodes) {
      if (!context_.peers.is_suspected(node->name()))
        co_return (co_await context_.peers.send_probe(node->name())).ok();
    }
    co_return nodes.empty();
  }

  NodeContext& context_;
  StoreClient& store_;
  const PublisherFactory publisher_factory_;
  Future<bool> is_loaded_;
  std::map<uint64_t, LogCopy> copies_;        // By session ID.
  uint64_t size_limit_ = UINT64_MAX;          // Of all copies.
  uint64_t on_time_size_limit_ = UINT64_MAX;  // The same, for a write to a log that is published on time.
  uint64_t written_size_ = 0;
  uint64_t takeover_count_ = 0;
};

}  // namespace

std::unique_ptr<Role> make_mirror_role(NodeContext& context, StoreClient& store,
                                       PublisherFactory publisher_factory) {
  return std::make_unique<MirrorRole>(context, store, std::move(publisher_factory));
}

}  // namespace callcap
