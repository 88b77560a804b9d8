#include "store/store_role.h"

#include <fmt/format.h>

#include "store/chunk_maintenance.h"
#include "store/chunk_rebuilder.h"
#include "store/placement.h"
#include "store/segment_auditor.h"
#include "store/slice_collector.h"

namespace callcap {
namespace {

constexpr Duration kDiskSampleInterval = kSliceDuration;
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

class StoreRole final : public Role {
 public:
  StoreRole(NodeContext& context, Catalog& catalog)
      : context_(context),
        catalog_(catalog),
        chunks_(context),
        rebuilder_(context, chunks_),
        writer_(context, catalog, SegmentWriter::Lifetime::kRetentionPeriod),
        collector_(context, writer_),
        auditor_(context, catalog) {}

  void start_serving() override {
    register_rpc(context_.network, kWriteFragments,
                 [this](auto request) { return collector_.write_fragments(std::move(request)); });
    context_.loop.spawn_task(serve_chunks());
  }

  void report_status(pb::NodeStatus& status) const override {
    report_problems(status);
    report_metrics(status);
  }

 private:
  Task<> serve_chunks() {
    while (!(inventory_status_ = co_await chunks_.load_inventory()).ok())
      co_await sleep_for(context_.loop, kSecond);
    co_await rebuilder_.remove_temporary_file();
    register_chunk_handlers();
    context_.loop.spawn_task(sample_disk_usage());
    auditor_.start_serving();
    start_chunk_maintenance(context_, catalog_, chunks_);
    co_await chunks_.verify_recent_chunks();
    co_await chunks_.load_file_sizes();
    // Only the auditors can tell whether this disk is old or was replaced.
    co_await request_all_audits(context_);
    is_inventory_verified_ = true;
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
    register_rpc(network, kCheckChunks, [this](auto request) -> Task<StatusOr<pb::CheckChunksResponse>> {
      pb::CheckChunksResponse response;
      for (const auto& query : request.queries()) *response.add_states() = chunks_.check_chunk(query);
      co_return response;
    });
    register_rpc(network, kRebuildChunk, [this](auto request) {
      return make_empty_response(rebuilder_.rebuild_chunk(std::move(request)));
    });
  }

  Task<> sample_disk_usage() {
    while (true) {
      if (appended_sizes_.size() > kMaxDiskSampleCount) appended_sizes_.pop_front();
      appended_sizes_.push_back(chunks_.get_appended_size());
      co_await sleep_for(context_.loop, kDiskSampleInterval);
      chunks_.close_idle_files();
      co_await chunks_.refresh_disk_space();
    }
  }

  double get_write_rate() const {
    if (appended_sizes_.size() < 2) return 0;
    const double duration = (appended_sizes_.size() - 1) * kDiskSampleInterval;
    return (appended_sizes_.back() - appended_sizes_.front()) / duration * kSecond;
  }

  void report_problems(pb::NodeStatus& status) const {
    const auto add_problem = [&](const Status& problem) {
      if (!problem.ok()) status.add_problems("store: " + get_message(problem));
    };
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    const bool lacks_domains = !context_.is_standalone && count_store_domains(*view) < 2;
    if (lacks_domains || !inventory_status_.ok()) status.set_is_ready(false);
    if (lacks_domains) {
      status.add_problems(
          "store: the store nodes are in fewer than 2 failure domains; add a node, set --failure-domain or "
          "use --standalone");
    }
    add_problem(inventory_status_.ok() ? chunks_.check_free_space(0) : inventory_status_);
    add_problem(writer_.get_recent_error());
    if (is_cluster_storage_full(*view)) {
      status.add_problems(
          "store: the cluster's disks are full, so new calls are shed; add disks or lower --retention");
    }
    if (const uint64_t count = auditor_.get_statistics().unreadable_count; count > 0) {
      status.add_problems(fmt::format("store: {} segments have too few intact and reachable chunks", count));
    }
    if (const uint64_t count = auditor_.get_statistics().unrepaired_count; count > 0)
      status.add_problems(fmt::format("store: {} segments lack redundancy until they are repaired", count));
    if (!is_inventory_verified_ || auditor_.is_audit_pending())
      status.add_problems(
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
               "Mean append rate over the last day, or since the start.", get_write_rate());
    add_metric(status, "store_disk_free_bytes", "Free space of the data directory.",
               chunks_.get_disk_space().free_bytes);
    add_metric(status, "store_disk_total_bytes", "Capacity of the data directory.",
               chunks_.get_disk_space().total_bytes);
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
    add_metric(status, "store_buffered_bytes", "Received fragment bytes that are not yet durable.",
               input.buffered_size);
    add_metric(status, "store_fragment_bytes_total", "Fragment bytes received for encoding.",
               input.received_size);
    add_metric(status, "store_block_bytes_total", "Block bytes encoded, before parity.", input.encoded_size);
    add_metric(status, "store_fragments_total", "Fragments received.", input.fragment_count);
    add_metric(status, "store_late_fragments_total", "Fragments received after their slice was encoded.",
               input.late_fragment_count);
    add_metric(status, "store_blocks_total", "Blocks encoded.", input.block_count);
    add_metric(status, "store_stripe_retries_total",
               "Stripes written again because a holder failed or lagged.", writer_.get_retry_count());
  }

  NodeContext& context_;
  Catalog& catalog_;
  ChunkStore chunks_;
  ChunkRebuilder rebuilder_;
  SegmentWriter writer_;
  SliceCollector collector_;
  SegmentAuditor auditor_;
  Status inventory_status_ = absl::UnavailableError("listing the chunk files");
  bool is_inventory_verified_ = false;
  std::deque<uint64_t> appended_sizes_;
};

}  // namespace

std::unique_ptr<Role> make_store_role(NodeContext& context, Catalog& catalog) {
  return std::make_unique<StoreRole>(context, catalog);
}

}  // namespace callcap
