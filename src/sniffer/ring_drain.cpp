#include "sniffer/ring_drain.h"

#include "fragment/fragment.h"
#include "sniffer/admission.h"

namespace callcap {
namespace {

// Beyond this, ring space is released without waiting for the spill.
constexpr double kUrgentRingFill = 0.75;
// The next process takes rings that are released up to its own start for new ones.
constexpr Duration kMinPacketAge = kMillisecond;

void copy_observations(std::span<const Observation> observations, BufferedPoll& poll) {
  size_t size = 0;
  for (const Observation& observation : observations) size += observation.frame.size();
  const Buffer buffer(size);
  uint8_t* cursor = buffer.data();
  for (const Observation& observation : observations) {
    poll.observations.emplace_back(observation).frame = {cursor, observation.frame.size()};
    cursor = std::copy_n(observation.frame.data(), observation.frame.size(), cursor);
  }
  poll.frames.push_back(buffer.share_prefix(size));
}

}  // namespace

Timestamp get_poll_limit(Timestamp time, Duration batch_interval) {
  // The margin lets a poll whose timer fired late read everything.
  return std::min(time + batch_interval * 3 / 2, get_slice_start(get_slice(time) + 1));
}

RingDrain::RingDrain(PacketSource& source, const SnifferOptions& options, Mode mode, Timestamp start_time,
                     Duration monotonic_offset, std::string position)
    : source_(&source),
      mode_(mode),
      batch_interval_(options.batch_interval),
      read_delay_(options.get_read_delay()),
      size_limit_(MemoryLimits(options.memory_budget).moved_packets),
      start_time_(start_time),
      monotonic_offset_(monotonic_offset),
      position_(std::move(position)) {}

bool RingDrain::seek_position(RingSpill& spill, const std::string& position) {
  position_ = position;
  if (source_->seek_position(position)) return true;
  polls_ = spill.load_polls(position);
  if (polls_.empty() || !source_->seek_position(polls_.back().result.position)) return false;
  for (const BufferedPoll& poll : polls_) size_ += poll.get_size();
  position_ = polls_.back().result.position;
  time_ = std::max(time_, std::min(polls_.back().result.watermark + monotonic_offset_, polls_.back().until));
  return true;
}

void RingDrain::move_packets(Timestamp now) {
  if (now < next_move_time_) return;
  next_move_time_ = now + kInterval;
  release_polls();
  // A poll that reads no packet measures the fill.
  is_moving_ = is_moving_ || add_poll(time_) > kMaxRingFill;
  const Timestamp end = now + monotonic_offset_ - read_delay_ - (mode_ == Mode::kAlways ? 0 : kMinPacketAge);
  while (is_moving_ && time_ < end && size_ < size_limit_) {
    const Timestamp until = std::min(get_poll_limit(time_, batch_interval_), end);
    const double ring_fill = add_poll(until);
    // A release makes the earlier positions unusable for a restart.
    has_unreleased_polls_ |= !polls_.back().observations.empty() || ring_fill > kMaxRingFill;
    if (ring_fill > kUrgentRingFill) release_polls();
    if (time_ != until) break;
  }
}

std::vector<BufferedPoll> RingDrain::take_unspilled_polls() {
  return is_moving_ ? std::exchange(unspilled_polls_, {}) : std::vector<BufferedPoll>();
}

void RingDrain::release_polls() {
  if (std::exchange(has_unreleased_polls_, false)) source_->release_position(position_);
}

double RingDrain::add_poll(Timestamp until) {
  BufferedPoll& poll = polls_.emplace_back(BufferedPoll{.start_position = position_, .until = until});
  poll.result = source_->poll_packets(until - monotonic_offset_, [&](std::span<Observation> observations) {
    copy_observations(observations, poll);
  });
  size_ += poll.get_size();
  position_ = poll.result.position;
  time_ = std::max(time_, std::min(poll.result.watermark + monotonic_offset_, until));
  if (mode_ == Mode::kWhenHalfFull) unspilled_polls_.push_back(poll);
  return poll.result.ring_fill;
}

BufferedPoll RingDrain::take_poll() {
  BufferedPoll poll = std::move(polls_.front());
  polls_.pop_front();
  size_ -= poll.get_size();
  return poll;
}

}  // namespace callcap
