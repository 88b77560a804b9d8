#include "store/stripe.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "store/erasure_code.h"

namespace callcap {
namespace {

// Covers the piece's address too, so that a misdirected write or a renamed file is detected.
uint32_t compute_piece_checksum(const ChunkId& chunk, uint64_t stripe_offset, ByteView framed_piece) {
  const std::array<uint64_t, 3> address = {chunk.segment_id, chunk.index, stripe_offset};
  const uint32_t seed = compute_crc32c({reinterpret_cast<const uint8_t*>(address.data()), sizeof(address)});
  return compute_crc32c(framed_piece.subspan(sizeof(uint32_t)), seed);
}

// Encrypts `blocks` into consecutive ranges of `data_pieces` and zeroes the remainder.
std::vector<pb::BlockLocation> fill_data_pieces(pb::BlockLocation location,
                                                std::span<const PlaintextBlock> blocks,
                                                std::span<uint8_t*> data_pieces) {
  const auto get_destinations = [&] {
    std::vector<MutableByteView> destinations;
    for (const BlockExtent& extent : get_block_extents(location)) {
      destinations.emplace_back(data_pieces[extent.chunk_index] + extent.piece_offset, extent.size);
    }
    return destinations;
  };
  std::vector<pb::BlockLocation> locations;
  locations.reserve(blocks.size());
  for (const PlaintextBlock& block : blocks) {
    location.set_size(block.bytes.size() + kBlockTagSize);
    location.set_key(block.key.data(), block.key.size());
    encrypt_block(block.key, block.bytes.get_view(), get_destinations());
    locations.push_back(location);
    location.set_offset(location.offset() + location.size());
  }
  location.set_size(data_pieces.size() * location.piece_size() - location.offset());
  for (const MutableByteView padding : get_destinations()) std::ranges::fill(padding, 0);
  return locations;
}

}  // namespace

void write_piece_header(const ChunkId& chunk, uint64_t stripe_offset, MutableByteView framed_piece) {
  store_unaligned<uint32_t>(&framed_piece[sizeof(uint32_t)], framed_piece.size() - kPieceHeaderSize);
  store_unaligned<uint32_t>(framed_piece.data(), compute_piece_checksum(chunk, stripe_offset, framed_piece));
}

size_t get_framed_piece_size(ByteView bytes) {
  if (bytes.size() < kPieceHeaderSize) return 0;
  const size_t piece_size = load_unaligned<uint32_t>(&bytes[sizeof(uint32_t)]);
  return piece_size == 0 || piece_size > kMaxPieceSize ? 0 : kPieceHeaderSize + piece_size;
}

ValidPrefix find_valid_prefix(const ChunkId& chunk, uint64_t stripe_offset, ByteView bytes) {
  ValidPrefix prefix;
  while (true) {
    const ByteView remaining = bytes.subspan(prefix.size);
    const size_t size = get_framed_piece_size(remaining);
    if (size == 0 || size > remaining.size()) return prefix;
    const uint32_t checksum =
        compute_piece_checksum(chunk, stripe_offset + prefix.size, remaining.first(size));
    if (checksum != load_unaligned<uint32_t>(remaining.data())) return prefix;
    prefix = {.size = prefix.size + size, .last_piece_offset = prefix.size};
  }
}

EncodedStripe encode_stripe(const pb::Segment& segment, const SegmentTail& tail,
                            std::span<const PlaintextBlock> blocks) {
  const size_t data_count = segment.data_chunk_count();
  size_t data_size = 0;
  for (const PlaintextBlock& block : blocks) data_size += block.bytes.size() + kBlockTagSize;
  const size_t piece_size = round_up(data_size, data_count) / data_count;
  CALLCAP_CHECK(piece_size > 0 && piece_size <= kMaxPieceSize);
  const size_t start = tail.offset % kDiskAlignment;
  const size_t end = start + kPieceHeaderSize + piece_size;

  std::vector<Buffer> buffers;
  std::vector<uint8_t*> pieces;
  for (size_t index = 0; index < get_chunk_count(segment); ++index) {
    const Buffer& buffer = buffers.emplace_back(round_up(end, kDiskAlignment));
    if (start > 0) std::ranges::copy(tail.partial_pages[index], buffer.data());
    std::ranges::fill(buffer.get_view().subspan(end), 0);
    pieces.push_back(buffer.data() + start + kPieceHeaderSize);
  }

  pb::BlockLocation first_location;
  first_location.set_segment_id(segment.id());
  first_location.set_stripe_offset(tail.offset);
  first_location.set_piece_size(piece_size);
  EncodedStripe stripe;
  stripe.locations = fill_data_pieces(first_location, blocks, std::span(pieces).first(data_count));
  compute_parity(get_code(segment), pieces, piece_size);

  stripe.tail.offset = tail.offset + end - start;
  for (size_t index = 0; index < buffers.size(); ++index) {
    const Buffer& buffer = buffers[index];
    write_piece_header({segment.id(), index}, tail.offset, buffer.get_view().subspan(start, end - start));
    stripe.pages.push_back(buffer.share_prefix(buffer.size()));
    stripe.tail.partial_pages.emplace_back(buffer.data() + end - end % kDiskAlignment, buffer.data() + end);
  }
  return stripe;
}

Status validate_location(const pb::Segment& segment, const pb::BlockLocation& location) {
  const uint64_t data_size = uint64_t{location.piece_size()} * segment.data_chunk_count();
  if (location.key().size() == sizeof(BlockKey) && location.size() >= kBlockTagSize &&
      location.piece_size() <= kMaxPieceSize && uint64_t{location.offset()} + location.size() <= data_size) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("invalid block location: offset {}, size {}, stripe data size {}, key size {}",
                  location.offset(), location.size(), data_size, location.key().size()));
}

std::vector<BlockExtent> get_block_extents(const pb::BlockLocation& location) {
  std::vector<BlockExtent> extents;
  const size_t piece_size = location.piece_size();
  const size_t end = size_t{location.offset()} + location.size();
  for (size_t offset = location.offset(); offset < end; offset += extents.back().size) {
    const size_t piece_offset = offset % piece_size;
    extents.push_back({offset / piece_size, piece_offset, std::min(end - offset, piece_size - piece_offset)});
  }
  return extents;
}

BlockKey get_block_key(const pb::BlockLocation& location) {
  return load_unaligned<BlockKey>(as_bytes(location.key()).data());
}

}  // namespace callcap
