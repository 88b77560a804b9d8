#include "store/segment_object.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <deque>

#include "runtime/synchronization.h"
#include "store/chunk_reader.h"
#include "store/stripe.h"

namespace callcap {
namespace {

constexpr size_t kTransferSize = size_t{16} << 20;

Task<StatusOr<SharedBytes>> read_or_reconstruct(NodeContext& context, ChunkRead read) {
  if (!context.peers.is_suspected(read.segment->holders(read.chunk_index))) {
    StatusOr<SharedBytes> pieces = co_await read_from_holder(context, read);
    if (pieces.ok()) co_return pieces;
  }
  co_return co_await reconstruct_from_peers(context, std::move(read));
}

// Produces the bytes of a segment's object in order.
class ObjectBuilder {
 public:
  ObjectBuilder(NodeContext& context, pb::Segment segment)
      : context_(context), segment_(std::make_shared<const pb::Segment>(std::move(segment))) {}

  Task<StatusOr<SharedBytes>> read_part(size_t size) {
    std::vector<SharedBytes> ranges;
    for (size_t remaining_size = size; remaining_size > 0; remaining_size -= ranges.back().size()) {
      if (pieces_.empty()) CO_RETURN_IF_ERROR(co_await read_stripes());
      SharedBytes& piece = pieces_.front();
      const size_t range_size = std::min(remaining_size, piece.size());
      ranges.push_back(piece.get_subrange(0, range_size));
      piece = piece.get_subrange(range_size, piece.size() - range_size);
      if (piece.empty()) pieces_.pop_front();
    }
    co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] {
      const Buffer part(size);
      for (uint8_t* end = part.data(); const SharedBytes& range : ranges)
        end = std::ranges::copy(range.get_view(), end).out;
      return part.share_prefix(size);
    });
  }

 private:
  Task<Status> read_stripes() {
    const size_t data_count = segment_->data_chunk_count();
    const size_t size = std::min(kTransferSize / data_count, segment_->chunk_size() - chunk_offset_);
    std::vector<Task<StatusOr<SharedBytes>>> reads;
    reads.reserve(data_count);
    for (size_t index = 0; index < data_count; ++index)
      reads.push_back(
          read_or_reconstruct(context_, {ChunkRead::Mode::kPieces, segment_, index, chunk_offset_, size}));
    const std::vector<StatusOr<SharedBytes>> chunks = co_await wait_for_all(context_.loop, std::move(reads));
    size_t common_size = SIZE_MAX;
    for (const StatusOr<SharedBytes>& chunk : chunks) {
      CO_RETURN_IF_ERROR(chunk.status());
      common_size = std::min(common_size, chunk->size());
    }
    for (size_t offset = 0; offset < common_size;) {
      const size_t piece_size = get_framed_piece_size(chunks[0]->get_view().subspan(offset));
      if (offset + piece_size > common_size)
        co_return absl::DataLossError("the chunks have different stripes");
      for (const StatusOr<SharedBytes>& chunk : chunks)
        pieces_.push_back(chunk->get_subrange(offset, piece_size));
      offset += piece_size;
    }
    chunk_offset_ += common_size;
    co_return absl::OkStatus();
  }

  NodeContext& context_;
  std::shared_ptr<const pb::Segment> segment_;
  uint64_t chunk_offset_ = 0;
  std::deque<SharedBytes> pieces_;
};

// Checks the pieces of an object in order.
class ObjectVerifier {
 public:
  explicit ObjectVerifier(const pb::Segment& segment) : segment_(segment) {}

  // `bytes` start at get_offset(). Advances past their valid pieces, and returns false if none is.
  bool verify_pieces(ByteView bytes) {
    const uint64_t start = offset_;
    while (true) {
      const ByteView remaining = bytes.subspan(offset_ - start);
      next_piece_size_ = get_framed_piece_size(remaining);
      if (remaining.size() < kPieceHeaderSize) return offset_ > start;
      if (next_piece_size_ > remaining.size()) return offset_ + next_piece_size_ <= segment_.object_size();
      const ChunkId chunk{segment_.id(), chunk_index_};
      if (find_valid_prefix(chunk, stripe_offset_, remaining.first(next_piece_size_)).size == 0) return false;
      offset_ += next_piece_size_;
      chunk_index_ = (chunk_index_ + 1) % segment_.data_chunk_count();
      if (chunk_index_ == 0) stripe_offset_ += next_piece_size_;
    }
  }

  uint64_t get_offset() const { return offset_; }
  size_t get_read_size() const {
    return std::min(std::max(kTransferSize, next_piece_size_), segment_.object_size() - offset_);
  }
  bool is_complete() const { return offset_ == segment_.object_size() && chunk_index_ == 0; }

 private:
  const pb::Segment& segment_;
  uint64_t offset_ = 0;
  uint64_t stripe_offset_ = 0;
  size_t chunk_index_ = 0;
  size_t next_piece_size_ = 0;  // With its header. 0 if unknown.
};

}  // namespace

pb::Segment make_migrated_segment(const pb::Segment& segment, uint64_t object_size) {
  pb::Segment migrated;
  migrated.set_format_version(1);
  migrated.set_id(segment.id());
  migrated.set_data_chunk_count(segment.data_chunk_count());
  migrated.set_write_deadline(segment.write_deadline());
  migrated.set_retention_limit(segment.retention_limit());
  migrated.set_state(pb::Segment::CLOSED);
  migrated.set_object_size(object_size);
  return migrated;
}

std::string get_object_key(const pb::Segment& segment) {
  return fmt::format("{:016x}-{}-{}-{}.segment", segment.id(), segment.data_chunk_count(),
                     segment.write_deadline(), segment.retention_limit());
}

std::optional<pb::Segment> parse_object_info(const ObjectStore::ObjectInfo& object) {
  const std::vector<std::string> fields = absl::StrSplit(object.key, absl::ByAnyChar("-."));
  uint64_t id = 0;
  uint32_t data_count = 0;
  Timestamp write_deadline = 0;
  Duration retention_limit = 0;
  if (fields.size() != 5 || !absl::SimpleHexAtoi(fields[0], &id) ||
      !absl::SimpleAtoi(fields[1], &data_count) || !absl::SimpleAtoi(fields[2], &write_deadline) ||
      !absl::SimpleAtoi(fields[3], &retention_limit))
    return std::nullopt;
  pb::Segment segment;
  segment.set_id(id);
  segment.set_data_chunk_count(data_count);
  segment.set_write_deadline(write_deadline);
  segment.set_retention_limit(retention_limit);
  if (data_count == 0 || object.size == 0 || get_object_key(segment) != object.key) return std::nullopt;
  return make_migrated_segment(segment, object.size);
}

// '.' follows '-'.
ObjectStore::KeyRange get_object_key_range(uint64_t after_id, uint64_t last_id) {
  return {fmt::format("{:016x}.", after_id), fmt::format("{:016x}.", last_id)};
}

Task<Status> write_segment_object(NodeContext& context, pb::Segment segment) {
  ObjectBuilder builder(context, segment);
  co_return co_await context.object_store->write_object(get_object_key(segment), get_data_size(segment),
                                                        [&](size_t size) { return builder.read_part(size); });
}

Task<Status> verify_segment_object(NodeContext& context, pb::Segment segment) {
  const std::string key = get_object_key(segment);
  ObjectVerifier verifier(segment);
  while (verifier.get_read_size() > 0) {
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await context.object_store->read_range(
                                                     key, verifier.get_offset(), verifier.get_read_size()));
    if (!co_await run_in_worker(context.loop, WorkerPool::kDisk,
                                [&] { return verifier.verify_pieces(bytes.get_view()); }))
      break;
  }
  if (verifier.is_complete()) co_return absl::OkStatus();
  co_return absl::DataLossError(fmt::format("object {} is damaged at offset {}", key, verifier.get_offset()));
}

Task<StatusOr<SharedBytes>> read_block_from_object(NodeContext& context,
                                                   std::shared_ptr<const pb::Segment> segment,
                                                   pb::BlockLocation location) {
  if (!context.object_store) {
    co_return absl::UnavailableError(
        fmt::format("it is in the object store, and node {} has no --object-store", context.name));
  }
  const auto get_offset = [&](const BlockExtent& extent) {
    return location.stripe_offset() * segment->data_chunk_count() +
           extent.chunk_index * (kPieceHeaderSize + location.piece_size()) + kPieceHeaderSize +
           extent.piece_offset;
  };
  const std::vector<BlockExtent> extents = get_block_extents(location);
  const uint64_t start = get_offset(extents.front());
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await context.object_store->read_range(
                                                   get_object_key(*segment), start,
                                                   get_offset(extents.back()) + extents.back().size - start));
  std::vector<SharedBytes> parts;
  parts.reserve(extents.size());
  for (const BlockExtent& extent : extents)
    parts.push_back(bytes.get_subrange(get_offset(extent) - start, extent.size));
  co_return decrypt_block(get_block_key(location), parts);
}

}  // namespace callcap
