#include <algorithm>

#include "protocol/stream_buffer.h"
#include "protocol/stream_framing.h"

namespace callcap {
namespace {

// Unrecognized bytes may be the end of a message whose start is late. More than this is another protocol.
constexpr size_t kMaxUnknownSize = 16 << 10;
constexpr size_t kScanBudgetPerSegment = 2048;
constexpr size_t kScanBudgetPerByte = 16;
constexpr size_t kMaxScanBudget = kScanBudgetPerByte * kMaxStreamMessageSize;
constexpr size_t kMinScanCost = 8;

}  // namespace

void TcpBuffer::add_bytes(int64_t position, std::string_view bytes, std::vector<StreamRegion>& regions) {
  scan_budget_ =
      std::min(scan_budget_ + kScanBudgetPerSegment + kScanBudgetPerByte * bytes.size(), kMaxScanBudget);
  int64_t start = position;
  Run run;
  const auto append_run = [&](int64_t other_start, std::string_view other,
                              std::span<const int64_t> segment_starts) {
    const int64_t end = start + std::ssize(run.bytes);
    run.bytes.append(other.substr(std::min<size_t>(end - other_start, other.size())));
    run.segment_starts.insert(run.segment_starts.end(), std::ranges::lower_bound(segment_starts, end),
                              segment_starts.end());
  };
  auto next = runs_.upper_bound(position);
  if (next != runs_.begin()) {
    const auto previous = std::prev(next);
    if (previous->first + std::ssize(previous->second.bytes) >= position) {
      start = previous->first;
      run = std::move(runs_.extract(previous).mapped());
    }
  }
  append_run(position, bytes, {&position, 1});
  for (; next != runs_.end() && next->first <= start + std::ssize(run.bytes); next = runs_.erase(next)) {
    append_run(next->first, next->second.bytes, next->second.segment_starts);
  }
  scan_run(start, run, start, regions);
}

void TcpBuffer::remove_positions(int64_t position, int64_t count) {
  if (last_region_end_ > position) last_region_end_ -= count;
  std::map<int64_t, Run> moved_runs;
  for (auto next = runs_.upper_bound(position); next != runs_.end();) {
    auto entry = runs_.extract(next++);
    entry.key() -= count;
    for (int64_t& start : entry.mapped().segment_starts) start -= count;
    moved_runs.insert(std::move(entry));
  }
  runs_.merge(moved_runs);
}

void TcpBuffer::flush_before(int64_t position, std::vector<StreamRegion>& regions) {
  while (!runs_.empty() && runs_.begin()->first < position) {
    const auto entry = runs_.extract(runs_.begin());
    scan_run(entry.key(), entry.mapped(), position, regions);
  }
}

StreamFrame TcpBuffer::read_frame(std::string_view input) {
  StreamFrame frame = read_stream_frame(input);
  scan_budget_ -= std::min(scan_budget_, std::max(frame.scanned_size, kMinScanCost));
  return frame;
}

size_t TcpBuffer::find_inner_message(std::string_view input, size_t end) {
  for (size_t offset = 0, line_end = 0; offset < end; offset = line_end + 1) {
    line_end = std::min(input.find('\n', offset), input.size());
    for (const size_t start : list_inner_start_lines(input.substr(offset, line_end - offset))) {
      if (offset + start >= end || scan_budget_ == 0) return end;
      if (offset + start > 0 && !read_frame(input.substr(offset + start)).payload.empty())
        return offset + start;
    }
  }
  return end;
}

void TcpBuffer::scan_run(int64_t start, const Run& run, int64_t flush_position,
                         std::vector<StreamRegion>& regions) {
  using enum StreamRegion::Kind;
  const std::string_view bytes = run.bytes;
  const auto to_position = [&](size_t offset) { return start + static_cast<int64_t>(offset); };
  // A message can start after a line feed, with a segment, or at a HEP header.
  const auto find_next_candidate = [&](size_t offset) {
    const auto segment = std::ranges::upper_bound(run.segment_starts, to_position(offset));
    const size_t limit = segment == run.segment_starts.end() ? bytes.size() : *segment - start;
    const size_t line_end = std::min(bytes.substr(0, limit).find('\n', offset), limit - 1) + 1;
    const std::string_view line = bytes.substr(0, line_end + 3);
    return std::min({line.find("HEP3", offset + 1), line.find("EEP1", offset + 1), line_end});
  };
  const auto find_next_message = [&](size_t offset) {
    while ((offset = find_next_candidate(offset)) < bytes.size() && scan_budget_ > 0) {
      if (bytes[offset] != '\r' && !read_frame(bytes.substr(offset)).payload.empty()) break;
    }
    return offset;
  };

  for (size_t offset = 0, end = 0; offset < bytes.size(); offset = end) {
    if (scan_budget_ == 0)
      return regions.push_back({kUnscanned, to_position(offset), to_position(bytes.size())});
    const auto may_wait = [&] { return to_position(offset) >= flush_position && scan_budget_ > 0; };
    StreamFrame frame = read_frame(bytes.substr(offset));
    StreamRegion::Kind kind = kMessage;
    end = offset + frame.size;
    if (frame.kind == StreamFrame::Kind::kIncomplete) {
      if (may_wait() && bytes.size() - offset <= kMaxStreamMessageSize)
        return keep_bytes(start, run, offset, bytes.size());
      kind = kIncompleteMessage;
      end = find_next_message(offset);
      frame = read_frame(bytes.substr(offset, end - offset));
    } else if (frame.kind != StreamFrame::Kind::kMessage) {
      StreamFrame next;
      while (frame.size != 0 && (next = read_frame(bytes.substr(end))).kind == StreamFrame::Kind::kKeepAlive)
        end += next.size;
      const size_t message_start = next.payload.empty() ? find_next_message(offset) : end;
      kind = message_start == end ? kKeepAlive : scan_budget_ > 0 ? kUnknown : kUnscanned;
      end = message_start;
      // An empty line that follows no message may be the end of one whose start is late.
      const bool is_delimited = kind == kKeepAlive && (to_position(offset) == last_region_end_ ||
                                                       get_proxy_header_size(bytes.substr(offset)) != 0);
      if (may_wait() && !is_delimited && end - offset <= kMaxUnknownSize) {
        keep_bytes(start, run, offset, end);
        continue;
      }
      // The start of these bytes is lost. If they end a body without a line break, a message follows in its
      // line.
      if (kind == kUnknown) end = offset + find_inner_message(bytes.substr(offset), end - offset);
    }
    last_region_end_ = to_position(end);
    regions.push_back({kind, to_position(offset), last_region_end_, std::move(frame.payload)});
  }
}

void TcpBuffer::keep_bytes(int64_t start, const Run& run, size_t begin_offset, size_t end_offset) {
  const int64_t begin = start + static_cast<int64_t>(begin_offset);
  const int64_t end = start + static_cast<int64_t>(end_offset);
  runs_[begin] = {run.bytes.substr(begin_offset, end_offset - begin_offset),
                  {std::ranges::lower_bound(run.segment_starts, begin),
                   std::ranges::lower_bound(run.segment_starts, end)}};
}

}  // namespace callcap
