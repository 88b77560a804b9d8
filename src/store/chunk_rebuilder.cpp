#include "store/chunk_rebuilder.h"

#include <spdlog/spdlog.h>

#include "store/chunk_reader.h"

namespace callcap {
namespace {

constexpr char kTemporaryPath[] = "segments/rebuild.tmp";
// Of received bytes. Repair shares its links with voice.
constexpr uint64_t kRepairBytesPerSecond = uint64_t{32} << 20;
constexpr size_t kReadSize = size_t{1} << 20;
// Bounds the bytes that all holders of a segment send at once.
constexpr size_t kMaxBurstSize = size_t{20} << 20;
constexpr uint64_t kMaxQueuedRebuildCount = 4;

Duration get_transfer_duration(uint64_t size) { return size * kSecond / kRepairBytesPerSecond; }

}  // namespace

Duration get_rebuild_timeout(const pb::Segment& segment) {
  return kMinute +
         2 * kMaxQueuedRebuildCount * get_transfer_duration(segment.chunk_size() * get_chunk_count(segment));
}

Task<> ChunkRebuilder::remove_temporary_file() {
  const Status status = co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                               [&] { return context_.disk.remove_file(kTemporaryPath); });
  if (!status.ok()) spdlog::warn("cannot remove a partial chunk: {}", get_message(status));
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
  CO_RETURN_IF_ERROR(chunks_.check_free_space(segment->chunk_size()));
  if (accepted_count_ - finished_count_ == kMaxQueuedRebuildCount) {
    co_return absl::ResourceExhaustedError(fmt::format("{} rebuilds are queued", kMaxQueuedRebuildCount));
  }
  const uint64_t sequence = accepted_count_++;
  co_await finished_.wait_until([&] { return finished_count_ == sequence; });
  const Status status = co_await write_chunk(segment, request.index());
  if (!status.ok()) co_await remove_temporary_file();
  ++finished_count_;
  finished_.notify_all();
  // A source's Unavailable would make the caller suspect this node.
  if (!status.ok()) co_return absl::AbortedError(status.message());
  ++rebuilt_chunk_count_;
  co_return absl::OkStatus();
}

Task<Status> ChunkRebuilder::write_chunk(std::shared_ptr<const pb::Segment> segment, size_t index) {
  const auto run_on_disk = [&](auto function) {
    return run_in_worker(context_.loop, WorkerPool::kDisk, function);
  };
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await run_on_disk([&] {
                        return context_.disk.open_file(kTemporaryPath, Disk::OpenMode::kCreateIfMissing);
                      }));
  CO_RETURN_IF_ERROR(co_await run_on_disk([&] { return file->truncate_to(0); }));

  const ChunkName name = get_chunk_name(*segment, index);
  const size_t read_size = std::min(kReadSize, kMaxBurstSize / get_chunk_count(*segment));
  ValidPrefix content;
  // A damaged or decommissioned holder still supplies its valid pieces, without reads of the other chunks.
  bool is_holder_readable = !context_.peers.is_suspected(segment->holders(index));
  // The size of a recovered segment can grow, so the holder's pieces beyond it are preserved.
  const bool may_grow = segment->state() == pb::Segment::RECOVERED;
  while (content.size < segment->chunk_size() || may_grow) {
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
    CO_RETURN_IF_ERROR(
        co_await run_on_disk([&] { return file->write_at(content.size, pieces->get_view()); }));
    const ValidPrefix added = find_valid_prefix(name.id, content.size, pieces->get_view());
    content = {content.size + added.size, content.size + added.last_piece_offset};
    co_await sleep_for(context_.loop, get_transfer_duration(received_size));
  }
  CO_RETURN_IF_ERROR(co_await run_on_disk([&] { return file->sync_data(); }));
  co_return co_await chunks_.install_chunk(name, kTemporaryPath, content);
}

}  // namespace callcap
