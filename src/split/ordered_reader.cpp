#include "split/ordered_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace callcap {
namespace {

constexpr Duration kMinReorderWindow = 5 * kMillisecond;
constexpr Duration kMaxReorderWindow = 2 * kSecond;
constexpr Duration kMaxBackwardStep = 5 * kSecond;
constexpr size_t kMaxBufferedSize = size_t{256} << 20;

// A median, so that one corrupt timestamp does not move the read position.
Timestamp get_final_time(std::span<const Observation> packets) {
  std::array<Timestamp, 5> times;
  const size_t count = std::min(times.size(), packets.size());
  std::ranges::transform(packets.last(count), times.begin(), &Observation::time);
  std::sort(times.begin(), times.begin() + count);
  return times[count / 2];
}

Status make_step_error(Timestamp from, Timestamp to) {
  return absl::InvalidArgumentError(fmt::format(
      "timestamps go back from {} to {}; sort the file with reordercap", format_time(from), format_time(to)));
}

}  // namespace

OrderedReader::OrderedReader(CaptureFile file, Duration time_shift)
    : file_(std::move(file)), time_shift_(time_shift) {
  // The start of the file gives the first estimate of its disorder.
  read_ahead();
  const Timestamp end = read_time_ + kMaxReorderWindow / 4;
  while (get_horizon() < end && buffered_size_ < kMaxBufferedSize / 4) read_ahead();
}

Timestamp OrderedReader::get_horizon() const {
  if (is_finished_) return kMaxTimestamp;
  const Timestamp horizon = read_time_ - std::clamp(2 * max_disorder_, kMinReorderWindow, kMaxReorderWindow);
  return buffered_size_ < kMaxBufferedSize / 2 ? horizon : std::max(horizon, buffers_.begin()->first + 1);
}

void OrderedReader::read_ahead() {
  StatusOr<PacketBatch> batch = file_.read_batch();
  error_ = batch.status();
  is_finished_ = !batch.ok() || batch->packets.empty();
  if (is_finished_) return;

  error_ = remove_backward_step(batch->packets);
  if (batch->packets.empty()) {
    is_finished_ = true;
    return;
  }
  read_time_ = get_final_time(batch->packets) + time_shift_;
  if (read_time_ < taken_until_ - kMaxBackwardStep) {
    error_ = make_step_error(taken_until_, read_time_);
    std::erase_if(batch->packets,
                  [&](const Observation& packet) { return packet.time + time_shift_ < taken_until_; });
  } else if (buffered_size_ > kMaxBufferedSize) {
    error_ = absl::ResourceExhaustedError(fmt::format("timestamps do not advance beyond {} for {} MiB",
                                                      format_time(read_time_), kMaxBufferedSize >> 20));
  }
  is_finished_ = !error_.ok();
  add_batch(*std::move(batch));
}

Status OrderedReader::remove_backward_step(std::vector<Observation>& packets) {
  for (size_t index = 0; index < packets.size(); ++index) {
    Timestamp& time = packets[index].time;
    // The earlier of two packets, because one corrupt timestamp can be far ahead.
    const Timestamp recent_time = std::ranges::min(recent_file_times_);
    const bool is_behind = time < recent_time - kMaxBackwardStep;
    if (std::exchange(is_previous_behind_, is_behind) && is_behind) {
      const Status error = make_step_error(recent_time + time_shift_, time + time_shift_);
      if (index > 0) --retimed_packet_count_;
      packets.resize(index > 0 ? index - 1 : 0);
      return error;
    }
    if (is_behind) {
      ++retimed_packet_count_;
      time = std::max(std::min(recent_file_times_[1], recent_time + kMaxBackwardStep),
                      taken_until_ - time_shift_);
    } else {
      recent_file_times_ = {recent_file_times_[1], time};
    }
  }
  return absl::OkStatus();
}

void OrderedReader::add_batch(PacketBatch batch) {
  if (2 * taken_count_ >= packets_.size())
    packets_.erase(packets_.begin(), packets_.begin() + std::exchange(taken_count_, 0));
  TimeRange range{kMaxTimestamp, 0};
  bool is_sorted = true;
  for (Observation& packet : batch.packets) {
    const Duration disorder = std::exchange(previous_file_time_, packet.time) - packet.time;
    if (disorder > 0) {
      is_sorted = false;
      if (disorder <= kMaxReorderWindow) max_disorder_ = std::max(max_disorder_, disorder);
    }
    retimed_packet_count_ += packet.time + time_shift_ < taken_until_;
    packet.time = std::max(packet.time + time_shift_, taken_until_);
    range = {std::min(range.start, packet.time), std::max(range.end, packet.time + 1)};
  }
  // The frames of a batch are in file order in one buffer, so their addresses keep equal times in that order.
  if (!is_sorted)
    std::ranges::sort(batch.packets, {},
                      [](const Observation& packet) { return std::pair(packet.time, packet.frame.data()); });
  const auto overlap = std::ranges::upper_bound(packets_.begin() + taken_count_, packets_.end(), range.start,
                                                {}, &Observation::time);
  const std::vector<Observation> later_packets(overlap, packets_.end());
  packets_.erase(overlap, packets_.end());
  std::ranges::merge(later_packets, batch.packets, std::back_inserter(packets_), {}, &Observation::time,
                     &Observation::time);
  buffered_size_ += batch.storage.size();
  buffers_.emplace(range.end - 1, std::move(batch.storage));
}

std::span<Observation> OrderedReader::take_packets(Timestamp until) {
  while (!buffers_.empty() && buffers_.begin()->first < taken_until_)
    buffered_size_ -= buffers_.extract(buffers_.begin()).mapped().size();
  taken_until_ = std::max(taken_until_, until);
  const auto first = packets_.begin() + taken_count_;
  const auto end = std::ranges::lower_bound(first, packets_.end(), until, {}, &Observation::time);
  taken_count_ += end - first;
  return {first, end};
}

Timestamp OrderedReader::get_next_time() const {
  return std::min(get_horizon(),
                  taken_count_ < packets_.size() ? packets_[taken_count_].time : kMaxTimestamp);
}

}  // namespace callcap
