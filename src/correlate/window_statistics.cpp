#include "correlate/window_statistics.h"

#include <algorithm>

#include "records/conversions.h"
#include "records/quality_windows.h"

namespace callcap {
namespace {

void add_saturating(uint16_t& value, int64_t increment) {
  value = static_cast<uint16_t>(std::clamp<int64_t>(value + increment, 0, UINT16_MAX));
}

// Returns how much later `packet` arrives than the RTP clock predicts from `reference`.
Duration measure_delay(WindowStatistics::Packet reference, WindowStatistics::Packet packet,
                       uint16_t tick_duration) {
  const auto tick_count = static_cast<int32_t>(packet.rtp_timestamp - reference.rtp_timestamp);
  return packet.time - reference.time - (int64_t{tick_count} * tick_duration >> 8);
}

}  // namespace

WindowStatistics::Window& WindowStatistics::find_or_add_window(Timestamp time) {
  const auto find_window = [&] {
    return std::ranges::lower_bound(windows_, get_window_start(time), {}, &Window::time);
  };
  if (const auto window = find_window();
      window != windows_.end() && get_window_start(window->time) == get_window_start(time)) {
    window->time = std::max(window->time, time);
    return *window;
  }
  if (windows_.size() == kMaxWindowCount) {
    constexpr int kUsualPacketMilliseconds = 20;
    windows_.erase(std::ranges::min_element(windows_, {}, [](const Window& window) {
      return window.lost_count * kUsualPacketMilliseconds + window.stall_milliseconds +
             window.jitter_milliseconds;
    }));
  }
  return *windows_.insert(find_window(), {time});
}

void WindowStatistics::add_loss(Timestamp time, int32_t count) {
  if (count > 0) add_saturating(find_or_add_window(time).lost_count, count);
  if (count >= 0 || windows_.empty()) return;
  Window& window = windows_.back();
  add_saturating(window.lost_count, count);
  if (window.lost_count + window.stall_count + window.jitter_milliseconds == 0) windows_.pop_back();
}

void WindowStatistics::add_jitter(Timestamp time, Duration jitter) {
  if (jitter < kMinWindowJitter) return;
  uint16_t& highest = find_or_add_window(time).jitter_milliseconds;
  add_saturating(highest, std::max<int64_t>(0, jitter / kMillisecond - highest));
}

void WindowStatistics::add_interval(Packet previous, Packet next, uint16_t tick_duration) {
  confirm_stall(previous, tick_duration);
  const Duration delay = measure_delay(previous, next, tick_duration);
  if (delay < kMinStallDuration || next.time - previous.time < delay) return;
  // A second stall can precede the packets of the first.
  if (delay_ != 0 && previous.time - delay_start_ - delay_ < kMinStallDuration) {
    delay_ = measure_delay({delay_start_, delay_timestamp_}, next, tick_duration);
    return;
  }
  delay_start_ = previous.time;
  delay_timestamp_ = previous.rtp_timestamp;
  delay_ = delay;
}

void WindowStatistics::confirm_stall(Packet last, uint16_t tick_duration) {
  if (delay_ == 0 ||
      2 * std::abs(measure_delay({delay_start_, delay_timestamp_}, last, tick_duration)) >= delay_)
    return;
  Window& window = find_or_add_window(delay_start_);
  add_saturating(window.stall_count, 1);
  add_saturating(window.stall_milliseconds, std::exchange(delay_, 0) / kMillisecond);
}

void WindowStatistics::fill_record(pb::StreamRecord& record) const {
  const TimeRange range = from_proto(record.range());
  Timestamp previous_start = get_window_start(range.start);
  for (const Window& window : windows_) {
    if (!range.contains(window.time)) continue;
    pb::StreamRecord::Windows& lists = *record.mutable_windows();
    const Timestamp start = get_window_start(window.time);
    lists.add_offsets((start - std::exchange(previous_start, start)) / kQualityWindowDuration);
    lists.add_lost_counts(window.lost_count);
    lists.add_stall_counts(window.stall_count);
    lists.add_stall_milliseconds(window.stall_milliseconds);
    lists.add_jitter_milliseconds(window.jitter_milliseconds);
  }
  if (!record.has_windows()) return;
  pb::StreamRecord::Windows& lists = *record.mutable_windows();
  for (auto* list : {lists.mutable_lost_counts(), lists.mutable_stall_counts(),
                     lists.mutable_stall_milliseconds(), lists.mutable_jitter_milliseconds()}) {
    while (!list->empty() && *list->rbegin() == 0) list->RemoveLast();
  }
}

}  // namespace callcap
