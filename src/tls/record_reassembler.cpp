#include "tls/record_reassembler.h"

#include <utility>

#include "base/range_algebra.h"

namespace callcap::tls {
namespace {

// The receiver has the bytes, so only a capture that reorders packets can still deliver them. The
// attribution of media must know the loss soon.
constexpr Duration kAcknowledgedTimeout = 50 * kMillisecond;
constexpr Duration kRetransmissionTimeout = 8 * kSecond;
// Exceeds the longest interval between two retransmissions.
constexpr Duration kAbandonedRangeLifetime = 128 * kSecond;
// An acknowledgement says nothing about the bytes that are in flight, and they can be this old.
constexpr Duration kMaxFlightTime = kSecond;
constexpr int64_t kMaxWindowSize = 16 << 20;
constexpr size_t kMaxBufferedSize = 4 * kMaxRecordSize;
constexpr size_t kMaxRangeCount = 128;
constexpr size_t kMaxSearchedSize = 1 << 20;

}  // namespace

int64_t RecordReassembler::find_position(uint32_t sequence_number, Timestamp now) {
  if (!std::exchange(is_started_, true)) {
    base_ = sent_end_ = acknowledged_end_ = sequence_number;
    complete_time_ = now;
  }
  return base_ + static_cast<int32_t>(sequence_number - static_cast<uint32_t>(base_));
}

std::vector<Record> RecordReassembler::add_segment(uint32_t sequence_number, ByteView payload,
                                                   Timestamp now) {
  int64_t begin = find_position(sequence_number, now);
  if (std::abs(begin - base_) > kMaxWindowSize) {
    if (payload.empty()) return {};
    // The position keeps increasing, as it does after a long loss.
    if (begin < base_) begin += int64_t{1} << 32;
    sent_end_ = begin;
    runs_.clear();
    abandon_bytes(now);
  }
  const int64_t end = begin + std::ssize(payload);
  if (begin < abandoned_end_ && end > abandoned_begin_ && payload.size() > 1 &&
      now < abandoned_time_ + kAbandonedRangeLifetime) {
    abandoned_time_ = now;
    add_loss({now, now + 1}, /*is_received=*/false);
  }

  const int64_t previous_base = base_;
  const bool was_incomplete = is_incomplete();
  sent_end_ = std::max(sent_end_, end);
  std::vector<Record> records;
  for (int64_t position = std::max(begin, base_); position < end;) {
    const auto next = consumed_.upper_bound(position);
    if (next != consumed_.begin() && std::prev(next)->second > position) {
      position = std::prev(next)->second;
      continue;
    }
    const int64_t part_end = next == consumed_.end() ? end : std::min(end, next->first);
    add_bytes(position, payload.subspan(position - begin, part_end - position), records);
    position = std::max(part_end, base_);
  }
  update_times(previous_base, was_incomplete, now);
  if (end >= base_ && !is_incomplete()) complete_time_ = now;
  if (runs_.empty()) searched_size_ = 0;
  if (searched_size_ > kMaxSearchedSize || get_buffered_size() > kMaxBufferedSize ||
      runs_.size() + consumed_.size() > kMaxRangeCount)
    abandon_bytes(now);
  return records;
}

void RecordReassembler::add_acknowledgement(uint32_t sequence_number, Timestamp now) {
  const int64_t position = find_position(sequence_number, now);
  if (position < base_ || position > base_ + kMaxWindowSize) return;
  const bool was_incomplete = is_incomplete();
  acknowledged_end_ = std::max(acknowledged_end_, position);
  sent_end_ = std::max(sent_end_, position);
  update_times(base_, was_incomplete, now);
  if (!is_incomplete()) complete_time_ = std::max(complete_time_, now - kMaxFlightTime);
}

void RecordReassembler::update_times(int64_t previous_base, bool was_incomplete, Timestamp now) {
  if (!was_incomplete || base_ != previous_base) stall_time_ = now;
  // The next record starts in this segment or later.
  if (base_ != previous_base && !has_hole() && !was_incomplete) complete_time_ = now;
}

void RecordReassembler::add_bytes(int64_t position, ByteView bytes, std::vector<Record>& records) {
  int64_t start = position;
  std::string run;
  auto next = runs_.upper_bound(position);
  if (next != runs_.begin() && std::prev(next)->first + std::ssize(std::prev(next)->second) >= position) {
    auto previous = runs_.extract(std::prev(next));
    start = previous.key();
    run = std::move(previous.mapped());
  }
  const auto append_bytes = [&](int64_t other_start, std::string_view other) {
    run.append(other.substr(std::min<size_t>(start + std::ssize(run) - other_start, other.size())));
  };
  append_bytes(position, as_text(bytes));
  for (; next != runs_.end() && next->first <= start + std::ssize(run); next = runs_.erase(next))
    append_bytes(next->first, next->second);
  scan_run(start, std::move(run), records);
}

void RecordReassembler::scan_run(int64_t start, std::string run, std::vector<Record>& records) {
  constexpr std::string_view kDataHeaderPrefix = "\x17\x03\x03";
  size_t kept_offset = 0;
  for (size_t offset = 0; offset < run.size();) {
    const ByteView rest = as_bytes(run).subspan(offset);
    const size_t size = get_record_size(rest);
    if (size == 0) {
      const size_t next_offset = std::min(run.find(kDataHeaderPrefix, offset + 1), run.size());
      searched_size_ += next_offset - std::exchange(offset, next_offset);
      continue;
    }
    if (size > rest.size()) break;
    // The bytes before the record can be the end of one whose start is late.
    if (offset > kept_offset) runs_[start + kept_offset] = run.substr(kept_offset, offset - kept_offset);
    const int64_t position = start + static_cast<int64_t>(offset);
    records.push_back({position, Bytes(rest.begin(), rest.begin() + size)});
    consume_range(position, position + static_cast<int64_t>(size));
    kept_offset = offset += size;
  }
  if (kept_offset < run.size()) runs_[start + kept_offset] = std::move(run.erase(0, kept_offset));
}

void RecordReassembler::consume_range(int64_t begin, int64_t end) {
  if (const auto next = consumed_.extract(end)) end = next.mapped();
  const auto next = consumed_.lower_bound(begin);
  if (begin == base_) {
    base_ = end;
  } else if (next != consumed_.begin() && std::prev(next)->second == begin) {
    std::prev(next)->second = end;
  } else {
    consumed_[begin] = end;
  }
}

void RecordReassembler::abandon_bytes(Timestamp now) {
  add_loss({complete_time_, now + 1}, lacks_acknowledged_bytes());
  if (now >= abandoned_time_ + kAbandonedRangeLifetime || abandoned_begin_ == abandoned_end_)
    abandoned_begin_ = base_;
  auto last_run = runs_.empty() ? decltype(runs_)::node_type() : runs_.extract(std::prev(runs_.end()));
  runs_.clear();
  consumed_.clear();
  searched_size_ = 0;
  // The newest record can still be arriving.
  const bool keeps_run = last_run && last_run.key() > base_ &&
                         get_record_size(as_bytes(last_run.mapped())) != 0 &&
                         last_run.key() + std::ssize(last_run.mapped()) == sent_end_;
  base_ = abandoned_end_ = keeps_run ? last_run.key() : sent_end_;
  if (keeps_run) runs_.insert(std::move(last_run));
  complete_time_ = stall_time_ = abandoned_time_ = now;
}

bool RecordReassembler::lacks_acknowledged_bytes() const {
  const auto first_run = runs_.find(base_);
  return acknowledged_end_ > base_ + 1 + (first_run == runs_.end() ? 0 : std::ssize(first_run->second));
}

void RecordReassembler::add_loss(const TimeRange& range, bool is_received) {
  loss_ = {enclose_ranges(loss_.range, range), loss_.is_received || is_received};
}

std::optional<RecordReassembler::Loss> RecordReassembler::take_loss(Timestamp now, bool is_final) {
  const Duration timeout = lacks_acknowledged_bytes() ? kAcknowledgedTimeout : kRetransmissionTimeout;
  if (sent_end_ > base_ + 1 && (is_final || now >= stall_time_ + timeout)) abandon_bytes(now);
  return loss_.range.is_empty() ? std::nullopt : std::optional(std::exchange(loss_, {}));
}

size_t RecordReassembler::get_buffered_size() const {
  size_t size = 0;
  for (const auto& [position, run] : runs_) size += run.size();
  return size;
}

}  // namespace callcap::tls
