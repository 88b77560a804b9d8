#include "store/store_role.h"

#include <fmt/format.h>

#include "store/audit_requests.h"
#include "store/chunk_maintenance.h"
#include "store/chunk_rebuilder.h"
#include "store/inventory_check.h"
#include "store/placement.h"
#include "store/segment_auditor.h"
#include "store/slice_collector.h"
#include "store/stop_safety.h"

namespace callcap {
namespace {

constexpr Duration kDiskSampleInterval = kSliceDuration;
// Writers return to a full disk once this share of it is free beyond the reserve.
constexpr double kFreeMarginShare = 1.0 / 64;
// After this time, the node serves its other disks without one that has not listed its files.
constexpr Duration kDiskLoadTimeout = kMinute;
constexpr Duration kExaminationTimeout = 5 * kSecond;
// The write rate is the mean over this many intervals.
constexpr size_t kMaxDiskSampleCount = kDay / kDiskSampleInterval;

Task<StatusOr<pb::Empty>> make_empty_response(Task<Status> operation) {
  CO_RETURN_IF_ERROR(co_await operation);
  co_return pb::Empty();
}

Task<StatusOr<ChunkBytes>> make_bytes_response(Task<StatusOr<SharedBytes>> read) {
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await read);
  co_return ChunkBytes{{}, {bytes}};
}

pb::ChunkFile describe_file(const ChunkStore::FileState& state) {
  pb::ChunkFile file;
  file.set_size(state.size);
  file.set_device(state.identity.device);
  file.set_inode(state.identity.inode);
  file.set_change_time_ns(state.identity.change_time_ns);
  return file;
}

class StoreRole final : public DiskOwningRole {
 public:
  StoreRole(NodeContext& context, Catalog& catalog, const StoreOptions& options)
      : context_(context),
        catalog_(catalog),
        chunks_(context, options.directories),
        rebuilder_(context, chunks_, options.repair_rate),
        writer_(context, catalog),
        collector_(context, writer_),
        auditor_(context, catalog, std::max<size_t>(1, options.directories.size())),
        inventory_check_(context, catalog, chunks_),
        disks_changed_(context.loop) {}

  void start_serving() override {
    register_rpc(context_.network, kWriteFragments,
                 [this](auto request) { return collector_.write_fragments(std::move(request)); });
    context_.loop.spawn_task(collector_.expire_srtp_keys());
    context_.loop.spawn_task(serve_chunks());
  }

  void report_status(pb::NodeStatus& status) const override {
    report_problems(status);
    report_metrics(status);
    std::set<std::string> incomplete_holders = auditor_.list_incomplete_holders();
    const auto is_stalled = [](const ChunkDisk& disk) { return !disk.check_write_progress().ok(); };
    if (!unverified_disks_.empty() || !inventory_check_.is_complete() ||
        std::ranges::any_of(chunks_.get_disks(), is_stalled))
      incomplete_holders.insert(context_.name);
    for (const std::string& node : incomplete_holders) status.add_incomplete_holders(node);
  }

  Task<Status> examine_disks() override {
    const uint64_t request_number = ++examination_request_count_;
    disks_changed_.notify_all();
    // The status already shows a disk that is not loaded or not verified.
    const auto is_examined = [&](const ChunkDisk& disk) {
      return served_request_counts_[&disk] >= request_number || !disk.get_loaded_id().ok() ||
             unverified_disks_.contains(&disk);
    };
    const auto are_all_examined = [&] { return std::ranges::all_of(chunks_.get_disks(), is_examined); };
    if (co_await disks_changed_.wait_until(are_all_examined, kExaminationTimeout)) co_return absl::OkStatus();
    co_return absl::DeadlineExceededError("a store disk has not returned its label");
  }

 private:
  struct AppendedSize {
    double total = 0;
    double early_expiry = 0;
  };

  Task<> serve_chunks() {
    for (const ChunkDisk& disk : chunks_.get_disks()) unlisted_disks_.insert(&disk);
    unverified_disks_ = unlisted_disks_;
    for (ChunkDisk& disk : chunks_.get_disks()) context_.loop.spawn_task(monitor_disk(disk));
    // The chunks of a disk that is not loaded count as lost.
    co_await disks_changed_.wait_until([this] { return unlisted_disks_.empty(); }, kDiskLoadTimeout);
    co_await disks_changed_.wait_until(
        [this] { return !unlisted_disks_.contains(&chunks_.get_disks().front()); });
    register_chunk_handlers();
    context_.loop.spawn_task(sample_disk_usage());
    if (chunks_.get_disks().size() > 1) context_.loop.spawn_task(unload_hung_disks());
    auditor_.start_serving();
    context_.loop.spawn_task(
        inventory_check_.check_continuously([this] { return unverified_disks_.empty(); }));
    start_chunk_maintenance(context_, catalog_, chunks_);
    is_serving_ = true;
    disks_changed_.notify_all();
  }

  // Loads the disk, and again whenever it has been replaced.
  Task<> monitor_disk(ChunkDisk& disk) {
    bool has_changed = co_await chunks_.load_disk(disk);
    while (disk.get_use() != ChunkDisk::Use::kStoreDirectory && !disk.get_loaded_id().ok()) {
      co_await sleep_for(context_.loop, kSecond);
      has_changed = co_await chunks_.load_disk(disk);
    }
    if (has_changed) co_await rebuilder_.remove_temporary_file(disk);
    unlisted_disks_.erase(&disk);
    disks_changed_.notify_all();
    co_await disks_changed_.wait_until([this] { return is_serving_; });
    context_.loop.spawn_task(refresh_space(disk));
    // A new node had no chunks to lose.
    co_await verify_disk(disk, /*needs_audit=*/!context_.membership.is_new_node());
    while (true) {
      const auto is_requested = [&] { return served_request_counts_[&disk] < examination_request_count_; };
      co_await disks_changed_.wait_until(is_requested, kDiskSampleInterval);
      const uint64_t request_count = examination_request_count_;
      has_changed = co_await chunks_.load_disk(disk);
      if (std::exchange(served_request_counts_[&disk], request_count) < request_count)
        disks_changed_.notify_all();
      if (has_changed) co_await verify_disk(disk, /*needs_audit=*/true);
    }
  }

  Task<> verify_disk(ChunkDisk& disk, bool needs_audit) {
    unverified_disks_.insert(&disk);
    co_await chunks_.verify_recent_chunks(disk);
    co_await chunks_.load_file_sizes(disk);
    // Only the auditors can tell whether a disk is old or was replaced. The last disk asks them for all.
    needs_audit_ |= needs_audit;
    while (unverified_disks_.size() == 1 && std::exchange(needs_audit_, false))
      co_await request_node_audits(context_, std::vector(1, context_.name));
    unverified_disks_.erase(&disk);
  }

  // The other tasks of a disk that hangs are all blocked.
  Task<> unload_hung_disks() {
    while (true) {
      co_await sleep_for(context_.loop, kDiskSampleInterval);
      for (ChunkDisk& disk : chunks_.get_disks()) {
        if (disk.get_use() != ChunkDisk::Use::kStoreDirectory || disk.check_job_progress().ok()) continue;
        // After a pause of the process, the job's completion may only be queued.
        co_await sleep_for(context_.loop, kSecond);
        if (disk.check_job_progress().ok()) continue;
        const bool needs_audit = unverified_disks_.erase(&disk) > 0 || disk.get_loaded_id().ok();
        chunks_.unload_disk(disk, disk.check_job_progress());
        if (needs_audit) co_await request_node_audits(context_, std::vector(1, context_.name));
      }
    }
  }

  Task<> refresh_space(ChunkDisk& disk) {
    while (true) {
      co_await sleep_for(context_.loop, kDiskSampleInterval);
      co_await disk.refresh_space();
    }
  }

  void register_chunk_handlers() {
    Network& network = context_.network;
    register_rpc(network, kAppendPiece, [this](auto request) -> Task<StatusOr<pb::Empty>> {
      if (request.attachments.size() != 1) co_return absl::InvalidArgumentError("expected one attachment");
      co_return co_await make_empty_response(chunks_.append_piece(request.body, request.attachments[0]));
    });
    register_rpc(network, kReadChunkRange, [this](const pb::ReadChunkRequest& request) {
      return make_bytes_response(
          chunks_.read_range(from_proto(request.chunk()), request.offset(), request.size()));
    });
    register_rpc(network, kReadPieces, [this](const auto& request) {
      return make_bytes_response(
          chunks_.read_pieces(from_proto(request.body.chunk()), request.body.offset(), request.body.size()));
    });
    register_rpc(network, kCheckChunks, [this](auto request) { return check_chunks(std::move(request)); });
    register_rpc(network, kGetDiskSpace,
                 [this](pb::Empty /*request*/) -> Task<StatusOr<pb::DiskSpaceResponse>> {
                   pb::DiskSpaceResponse response;
                   response.set_is_nearly_full(chunks_.is_nearly_full());
                   response.set_is_disk_full(is_disk_full());
                   co_return response;
                 });
    register_rpc(network, kRebuildChunk, [this](auto request) {
      return make_empty_response(rebuilder_.rebuild_chunk(std::move(request)));
    });
  }

  Task<StatusOr<pb::CheckChunksResponse>> check_chunks(pb::CheckChunksRequest request) {
    pb::CheckChunksResponse response;
    for (const auto& query : request.queries()) {
      pb::ChunkState& state = *response.add_states() = chunks_.check_chunk(query);
      if (!query.needs_file()) continue;
      const StatusOr<ChunkStore::FileState> file =
          co_await chunks_.read_file_state(from_proto(query.chunk()));
      if (file.ok()) *state.mutable_file() = describe_file(*file);
    }
    if (request.has_inventory()) {
      *response.mutable_inventory() =
          list_inventory_changes(chunks_.get_inventory(), request.inventory(), context_.clock.get_time());
    }
    response.set_is_disk_full(is_disk_full());
    co_return response;
  }

  bool is_disk_full() const { return !chunks_.check_free_share(kFreeMarginShare).ok(); }

  Task<> sample_disk_usage() {
    while (true) {
      if (appended_sizes_.size() > kMaxDiskSampleCount) appended_sizes_.pop_front();
      appended_sizes_.push_back(
          {static_cast<double>(chunks_.get_appended_size()), chunks_.get_early_expiry_size()});
      co_await sleep_for(context_.loop, kDiskSampleInterval);
      chunks_.close_idle_files();
    }
  }

  double get_write_rate(double AppendedSize::* size) const {
    if (appended_sizes_.size() < 2) return 0;
    const double duration = (appended_sizes_.size() - 1) * kDiskSampleInterval;
    return (appended_sizes_.back().*size - appended_sizes_.front().*size) / duration * kSecond;
  }

  void report_problems(pb::NodeStatus& status) const {
    const auto add_problem = [&](std::string_view kind, const Status& problem) {
      if (!problem.ok()) raise_alert(status, kind, "store: " + get_message(problem));
    };
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    const StorePool& pool = view->get_store_pool(context_.name);
    const bool lacks_domains = !context_.is_standalone && pool.get_domain_count() < 2;
    if (lacks_domains || !is_serving_ ||
        std::ranges::none_of(chunks_.get_disks(), &ChunkDisk::accepts_chunks))
      status.set_is_ready(false);
    if (lacks_domains) {
      raise_alert(
          status, "too_few_failure_domains",
          "store: the store nodes are in fewer than 2 failure domains; add a node, set --failure-domain or "
          "use --standalone");
    }
    if (is_serving_) add_problem("disk_full", chunks_.check_free_share(0));
    for (const ChunkDisk& disk : chunks_.get_disks()) {
      for (const Status& problem : {disk.check_write_progress(), disk.check_errors()}) {
        const bool is_named = disk.get_use() == ChunkDisk::Use::kStoreDirectory;
        add_problem("store_failed", is_named ? add_context(problem, disk.get_name()) : problem);
      }
    }
    add_problem("store_failed", writer_.get_recent_error());
    if (context_.membership.is_view_current() && is_pool_full(pool)) {
      raise_alert(
          status, "disk_full",
          "store: the cluster's disks are full, so new calls are shed; add disks or lower --retention");
    }
    if (const uint64_t count = auditor_.get_statistics().unreadable_count; count > 0) {
      raise_alert(status, "unreadable_segments",
                  fmt::format("store: {} segments have too few intact and reachable chunks", count));
    }
    if (const uint64_t count = auditor_.get_statistics().unrepaired_count; count > 0)
      raise_alert(status, "awaiting_repair",
                  fmt::format("store: {} segments lack redundancy until they are repaired", count));
    if (const uint64_t count = auditor_.get_statistics().no_tolerance_count; count > 0) {
      raise_alert(status, "awaiting_repair",
                  fmt::format("store: {} segments do not survive the loss of one failure domain until their "
                              "chunks are copied to another",
                              count));
    }
    const bool is_unconfirmed = !inventory_check_.is_complete() && !context_.is_decommissioned();
    if (!unverified_disks_.empty() || auditor_.is_audit_pending() || is_unconfirmed)
      raise_alert(status, "awaiting_repair",
                  "store: verifying redundancy, because a node started, left or found a damaged chunk");
  }

  void report_metrics(pb::NodeStatus& status) const {
    const SliceCollector::Statistics& input = collector_.get_statistics();
    const SegmentAuditor::Statistics& audit = auditor_.get_statistics();
    add_metric(status, "store_stored_bytes", "Size of this node's chunk files, parity included.",
               chunks_.get_stored_size());
    add_metric(status, "store_chunks", "Chunk files on this node.", chunks_.get_inventory().size());
    add_metric(status, "store_written_bytes_total", "Bytes appended to this node's chunks.",
               chunks_.get_appended_size());
    add_metric(status, "store_write_bytes_per_second",
               "Mean append rate over the last day, or since the start.",
               get_write_rate(&AppendedSize::total));
    add_metric(status, "store_early_expiry_bytes_per_second",
               "What shorter payload and RTP header retentions deduct from that rate in the forecast.",
               get_write_rate(&AppendedSize::early_expiry));
    add_metric(status, "store_disk_free_bytes", "Free space of the disks that take new chunks.",
               chunks_.get_disk_space().free_bytes);
    add_metric(status, "store_disk_total_bytes", "Capacity of the disks that take new chunks.",
               chunks_.get_disk_space().total_bytes);
    add_metric(status, kWritableDisksMetric,
               "Disks that take new chunks, and whose writes neither fail nor stall.",
               std::ranges::count_if(chunks_.get_disks(), &ChunkDisk::is_writable));
    add_metric(status, "store_segments", "Segments that this node audits.", audit.segment_count);
    add_metric(status, "store_degraded_segments",
               "Audited segments with a damaged, unreachable or decommissioned chunk.", audit.degraded_count);
    add_metric(status, "store_unreadable_segments",
               "Audited segments with fewer intact chunks than data chunks.", audit.unreadable_count);
    add_metric(status, "store_reduced_tolerance_segments",
               "Audited segments in too few failure domains to survive the loss of any two.",
               audit.reduced_tolerance_count);
    add_metric(status, "store_damaged_chunks_total", "Chunks that failed verification.",
               chunks_.get_damaged_chunk_count());
    add_metric(status, "store_rebuilt_chunks_total", "Chunks rebuilt on this node.",
               rebuilder_.get_rebuilt_chunk_count());
    add_metric(status, "store_repair_received_bytes_total", "Bytes from which this node rebuilt chunks.",
               rebuilder_.get_received_size());
    add_metric(status, "store_buffered_bytes", "Received fragment bytes that are not yet durable.",
               input.buffered_size);
    add_metric(status, "store_fragment_bytes_total", "Fragment bytes received for encoding.",
               input.received_size);
    add_metric(status, "store_block_bytes_total", "Block bytes encoded, before parity.", input.encoded_size);
    add_metric(status, "store_fragments_total", "Fragments received.", input.fragment_count);
    add_metric(status, "store_late_fragments_total", "Fragments received after their slice was encoded.",
               input.late_fragment_count);
    add_metric(status, "store_packed_fragments_total", "Fragments received without their RTP payloads.",
               input.packed_fragment_count);
    add_metric(status, "store_requested_fragments_total",
               "Packed fragments whose payloads had to be requested.", input.requested_fragment_count);
    add_metric(status, "store_blocks_total", "Blocks encoded.", input.block_count);
    add_metric(status, "store_stripe_retries_total",
               "Stripes written again because a holder failed or lagged.", writer_.get_retry_count());
  }

  NodeContext& context_;
  Catalog& catalog_;
  ChunkStore chunks_;
  ChunkRebuilder rebuilder_;
  TierWriter writer_;
  SliceCollector collector_;
  SegmentAuditor auditor_;
  InventoryCheck inventory_check_;
  std::set<const ChunkDisk*> unlisted_disks_;    // Their first load has not ended.
  std::set<const ChunkDisk*> unverified_disks_;  // The auditors have not yet been told of their latest load.
  uint64_t examination_request_count_ = 0;
  // The value of examination_request_count_ at the start of each disk's latest finished examination.
  std::map<const ChunkDisk*, uint64_t> served_request_counts_;
  Condition disks_changed_;
  bool is_serving_ = false;
  bool needs_audit_ = false;
  std::deque<AppendedSize> appended_sizes_;
};

}  // namespace

std::unique_ptr<DiskOwningRole> make_store_role(NodeContext& context, Catalog& catalog,
                                                const StoreOptions& options) {
  return std::make_unique<StoreRole>(context, catalog, options);
}

}  // namespace callcap
