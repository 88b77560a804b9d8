#include "store/chunk_rebuilder.h"

#include <spdlog/spdlog.h>

#include "store/chunk_reader.h"

namespace callcap {
namespace {

constexpr char kTemporaryPath[] = "segments/rebuild.tmp";
// A step reads this share of a second's bytes from all holders at once.
constexpr double kBurstSeconds = 0.6;
constexpr size_t kMaxReadSize = size_t{4} << 20;
constexpr uint64_t kMaxQueuedRebuildCount = kDefaultRepairRate / kMinRepairRate;

}  // namespace

Duration get_rebuild_timeout(const pb::Segment& segment) {
  return kMinute + 2 * kSecond * segment.chunk_size() * get_chunk_count(segment) / kMinRepairRate;
}

Task<> ChunkRebuilder::remove_temporary_file(ChunkDisk& disk) {
  const Status status = co_await disk.run_job([&] { return disk.get_files().remove_file(kTemporaryPath); });
  if (!status.ok()) spdlog::warn("cannot remove a partial chunk: {}", get_message(status));
  // A power loss can undo the removal in ChunkDisk::probe_writes.
  (co_await disk.run_job([&] { return disk.get_files().remove_file("cluster/disk-probe"); })).IgnoreError();
}

Task<Status> ChunkRebuilder::rebuild_chunk(pb::RebuildChunkRequest request) {
  const auto segment = std::make_shared<const pb::Segment>(request.segment());
  CO_RETURN_IF_ERROR(validate_segment(*segment));
  if (request.index() >= get_chunk_count(*segment)) {
    co_return absl::InvalidArgumentError(fmt::format("the segment has no chunk {}", request.index()));
  }
  if (is_retention_over(context_, get_retention_start(*segment), segment->retention_limit())) {
    co_return absl::FailedPreconditionError("the segment is older than this node's retention");
  }
  const auto get_queue_length = [this](const ChunkDisk& disk) { return queues_[&disk].get_length(); };
  CO_ASSIGN_OR_RETURN(ChunkDisk* const disk, chunks_.choose_disk({segment->id(), request.index()},
                                                                 segment->chunk_size(), get_queue_length));
  Queue& queue = queues_[disk];
  if (queue.get_length() >= std::min(kMaxQueuedRebuildCount, bytes_per_second_ / kMinRepairRate))
    co_return absl::ResourceExhaustedError(fmt::format("{} rebuilds are queued", queue.get_length()));
  const uint64_t sequence = queue.accepted_count++;
  co_await finished_.wait_until([&] { return queue.finished_count == sequence; });
  const Status status = co_await write_chunk(*disk, segment, request.index());
  if (!status.ok()) co_await remove_temporary_file(*disk);
  ++queue.finished_count;
  finished_.notify_all();
  // A source's Unavailable would make the caller suspect this node.
  if (!status.ok()) co_return absl::AbortedError(status.message());
  ++rebuilt_chunk_count_;
  co_return absl::OkStatus();
}

Task<Status> ChunkRebuilder::write_chunk(ChunkDisk& disk, std::shared_ptr<const pb::Segment> segment,
                                         size_t index) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await disk.run_job([&] {
    return disk.get_files().open_file(kTemporaryPath, Disk::OpenMode::kCreateIfMissing);
  }));
  CO_RETURN_IF_ERROR(co_await disk.run_job([&] { return file->truncate_to(0); }));

  const ChunkName name = get_chunk_name(*segment, index);
  const size_t source_count = get_group_chunks(get_code(*segment), index).count();
  const size_t read_size = std::min<size_t>(kMaxReadSize, kBurstSeconds * bytes_per_second_ / source_count);
  ValidPrefix content;
  // A damaged or decommissioned holder still supplies its valid pieces, without reads of the other chunks.
  bool is_holder_readable = !context_.peers.is_suspected(segment->holders(index));
  // The size of a recovered segment can grow, so the holder's pieces beyond it are preserved.
  const bool may_grow = segment->state() == pb::Segment::RECOVERED;
  while (content.size < segment->chunk_size() || may_grow) {
    const Timestamp start = context_.loop.get_monotonic_time();
    const bool is_complete = content.size >= segment->chunk_size();
    const ChunkRead read{ChunkRead::Mode::kPieces, segment, index, content.size,
                         is_complete ? read_size : std::min(read_size, segment->chunk_size() - content.size)};
    StatusOr<SharedBytes> pieces;
    if (is_holder_readable) pieces = co_await read_from_holder(context_, read);
    if (is_complete && !pieces.ok()) break;
    is_holder_readable = pieces.ok() || absl::IsDataLoss(pieces.status());
    uint64_t received_size = pieces.ok() ? pieces->size() : 0;
    if (!pieces.ok()) pieces = co_await reconstruct_from_peers(context_, read, &received_size);
    CO_RETURN_IF_ERROR(pieces.status());
    received_size_ += received_size;
    co_await disk.yield_to_writes();
    CO_RETURN_IF_ERROR(
        co_await disk.run_job([&] { return file->write_at(content.size, pieces->get_view()); }));
    const ValidPrefix added = find_valid_prefix(name.id, content.size, pieces->get_view());
    content = {content.size + added.size, content.size + added.last_piece_offset};
    const Timestamp end = start + received_size * kSecond / bytes_per_second_;
    co_await sleep_for(context_.loop, std::max<Duration>(0, end - context_.loop.get_monotonic_time()));
  }
  CO_RETURN_IF_ERROR(co_await disk.run_job([&] { return file->sync_data(); }));
  co_return co_await chunks_.install_chunk(name, disk, kTemporaryPath, content);
}

}  // namespace callcap
