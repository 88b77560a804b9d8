#include <algorithm>

#include "protocol/stream_buffer.h"

namespace callcap {

std::vector<SctpChunk> parse_sctp_chunks(ByteView payload) {
  constexpr size_t kChunkHeaderSize = 4, kDataHeaderSize = 16, kInterleavedHeaderSize = 20;
  constexpr uint8_t kData = 0, kInit = 1, kInitAck = 2, kInterleavedData = 64, kUnorderedFlag = 4;
  std::vector<SctpChunk> chunks;
  for (size_t offset = 0; offset + kChunkHeaderSize <= payload.size(); offset += chunks.back().size) {
    const ByteView bytes = payload.subspan(offset);
    const size_t size = load_be16(&bytes[2]);
    if (size < kChunkHeaderSize) break;
    SctpChunk& chunk = chunks.emplace_back(SctpChunk{offset, std::min(round_up(size, 4), bytes.size())});
    const size_t captured_size = std::min(size, bytes.size());
    const bool is_interleaved = bytes[0] == kInterleavedData;
    const size_t header_size = is_interleaved ? kInterleavedHeaderSize : kDataHeaderSize;
    chunk.starts_association = bytes[0] == kInit || bytes[0] == kInitAck;
    chunk.is_data = (bytes[0] == kData || is_interleaved) && captured_size > header_size;
    if (!chunk.is_data) continue;
    chunk.is_first = (bytes[1] & 2) != 0;
    chunk.is_last = (bytes[1] & 1) != 0 && captured_size == size;
    chunk.sequence_number = load_be32(&bytes[4]);
    chunk.data = bytes.first(captured_size).subspan(header_size);
    if (!is_interleaved) continue;
    const uint64_t stream = load_be16(&bytes[8]) | (bytes[1] & kUnorderedFlag) << 16;
    chunk.message_id = stream << 32 | load_be32(&bytes[12]);
    chunk.fragment_index = chunk.is_first ? 0 : load_be32(&bytes[16]);
  }
  return chunks;
}

void SctpBuffer::add_chunk(int64_t position, const SctpChunk& chunk, std::vector<StreamRegion>& regions) {
  if (chunk.message_id) return add_interleaved_chunk(position, chunk, regions);
  const auto next = runs_.upper_bound(position);
  const auto previous = next == runs_.begin() ? runs_.end() : std::prev(next);
  if (previous != runs_.end() && previous->second.end > position) return;
  auto entry = runs_.emplace_hint(
      next, position, Run{position + 1, chunk.is_first, chunk.is_last, std::string(as_text(chunk.data))});
  merge_with_next(entry);
  if (previous != runs_.end() && merge_with_next(previous)) entry = previous;
  Run& run = entry->second;
  if (!run.has_first || !run.has_last) return;
  regions.push_back({StreamRegion::Kind::kMessage, entry->first, run.end, std::move(run.bytes)});
  runs_.erase(entry);
}

void SctpBuffer::flush_before(int64_t position, std::vector<StreamRegion>& regions) {
  using enum StreamRegion::Kind;
  for (auto entry = runs_.begin(); entry != runs_.end() && entry->first < position;
       entry = runs_.erase(entry)) {
    Run& run = entry->second;
    regions.push_back(
        {run.has_first ? kIncompleteMessage : kUnknown, entry->first, run.end, std::move(run.bytes)});
  }
  std::erase_if(interleaved_, [&](const auto& entry) {
    const bool is_due = std::ranges::any_of(
        entry.second, [&](const auto& chunk) { return chunk.second.position < position; });
    if (is_due) append_regions(entry.second, regions);
    return is_due;
  });
}

void SctpBuffer::add_interleaved_chunk(int64_t position, const SctpChunk& chunk,
                                       std::vector<StreamRegion>& regions) {
  InterleavedMessage& message = interleaved_[*chunk.message_id];
  message.try_emplace(chunk.fragment_index,
                      InterleavedChunk{position, chunk.is_last, std::string(as_text(chunk.data))});
  if (!is_complete(message)) return;
  append_regions(message, regions);
  interleaved_.erase(*chunk.message_id);
}

bool SctpBuffer::is_complete(const InterleavedMessage& message) {
  const auto& [index, chunk] = *message.rbegin();
  return chunk.is_last && index == message.size() - 1;
}

void SctpBuffer::append_regions(const InterleavedMessage& message, std::vector<StreamRegion>& regions) {
  using enum StreamRegion::Kind;
  const size_t first = regions.size();
  size_t joined_count = 0;
  for (const auto& [index, chunk] : message) {
    regions.push_back({kContinuation, chunk.position, chunk.position + 1});
    std::string& payload = regions[first].payload;
    if (index != joined_count || payload.size() + chunk.bytes.size() > kMaxStreamMessageSize) continue;
    payload += chunk.bytes;
    ++joined_count;
  }
  const bool is_whole = joined_count == message.size() && is_complete(message);
  regions[first].kind = is_whole ? kMessage : joined_count > 0 ? kIncompleteMessage : kUnknown;
}

bool SctpBuffer::merge_with_next(std::map<int64_t, Run>::iterator entry) {
  Run& run = entry->second;
  const auto next = std::next(entry);
  if (next == runs_.end() || next->first != run.end || run.has_last || next->second.has_first) return false;
  if (run.bytes.size() + next->second.bytes.size() > kMaxStreamMessageSize) return false;
  run.end = next->second.end;
  run.has_last = next->second.has_last;
  run.bytes += next->second.bytes;
  runs_.erase(next);
  return true;
}

}  // namespace callcap
