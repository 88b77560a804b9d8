#include "protocol/stream_buffer.h"

namespace callcap {

std::vector<SctpChunk> parse_sctp_chunks(ByteView payload) {
  constexpr size_t kChunkHeaderSize = 4, kDataHeaderSize = 16;
  std::vector<SctpChunk> chunks;
  for (size_t offset = 0; offset + kChunkHeaderSize <= payload.size(); offset += chunks.back().size) {
    const ByteView bytes = payload.subspan(offset);
    const size_t size = load_be16(&bytes[2]);
    if (size < kChunkHeaderSize) break;
    SctpChunk& chunk = chunks.emplace_back(SctpChunk{offset, std::min(round_up(size, 4), bytes.size())});
    const size_t captured_size = std::min(size, bytes.size());
    chunk.is_data = bytes[0] == 0 && captured_size > kDataHeaderSize;
    if (!chunk.is_data) continue;
    chunk.is_first = (bytes[1] & 2) != 0;
    chunk.is_last = (bytes[1] & 1) != 0 && captured_size == size;
    chunk.sequence_number = load_be32(&bytes[4]);
    chunk.data = bytes.first(captured_size).subspan(kDataHeaderSize);
  }
  return chunks;
}

void SctpBuffer::add_chunk(int64_t position, const SctpChunk& chunk, std::vector<StreamRegion>& regions) {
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
