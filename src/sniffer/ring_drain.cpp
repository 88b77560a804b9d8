#include "sniffer/ring_drain.h"

#include "fragment/fragment.h"
#include "sniffer/admission.h"

namespace callcap {
namespace {

constexpr double kMaxRingFill = 0.5;

// Returns the number of bytes that it added to `poll`.
size_t copy_observations(std::span<const Observation> observations, BufferedPoll& poll) {
  size_t size = 0;
  for (const Observation& observation : observations) size += observation.frame.size();
  const Buffer buffer(size);
  uint8_t* cursor = buffer.data();
  for (const Observation& observation : observations) {
    poll.observations.emplace_back(observation).frame = {cursor, observation.frame.size()};
    cursor = std::copy_n(observation.frame.data(), observation.frame.size(), cursor);
  }
  poll.frames.push_back(buffer.share_prefix(size));
  return size + observations.size_bytes();
}

}  // namespace

Timestamp get_poll_limit(Timestamp time, Duration batch_interval) {
  // The margin lets a poll whose timer fired late read everything.
  return std::min(time + batch_interval * 3 / 2, get_slice_start(get_slice(time) + 1));
}

RingDrain::RingDrain(PacketSource& source, const SnifferOptions& options, Mode mode, Timestamp start_time,
                     Duration monotonic_offset)
    : source_(&source),
      mode_(mode),
      batch_interval_(options.batch_interval),
      size_limit_(MemoryLimits(options.memory_budget).unstored_fragments),
      start_time_(start_time),
      monotonic_offset_(monotonic_offset) {}

bool RingDrain::seek_position(Disk& disk, const std::string& position) {
  spill_.emplace(disk, position);
  if (source_->seek_position(position)) return true;
  polls_ = spill_->load_polls();
  if (polls_.empty() || !source_->seek_position(polls_.back().result.position)) return false;
  time_ = std::max(time_, std::min(polls_.back().result.watermark + monotonic_offset_, polls_.back().until));
  return true;
}

void RingDrain::move_packets(Timestamp now) {
  if (now < next_move_time_ || moved_size_ >= size_limit_) return;
  next_move_time_ = now + kInterval;
  // A poll that reads no packet measures the fill.
  bool must_move = mode_ == Mode::kAlways || add_poll(time_) > kMaxRingFill;
  while (must_move && time_ < now + monotonic_offset_ && moved_size_ < size_limit_) {
    const Timestamp until = std::min(get_poll_limit(time_, batch_interval_), now + monotonic_offset_);
    const double ring_fill = add_poll(until);
    // A release makes the earlier positions unusable for a restart.
    if (!polls_.back().observations.empty() || ring_fill > kMaxRingFill) release_polls();
    must_move = time_ == until && (mode_ == Mode::kAlways || ring_fill > kMaxRingFill);
  }
}

void RingDrain::release_polls() {
  for (; spill_ && unspilled_count_ > 0; --unspilled_count_)
    spill_->append_poll(polls_[polls_.size() - unspilled_count_]);
  source_->release_position(polls_.back().result.position);
}

double RingDrain::add_poll(Timestamp until) {
  ++unspilled_count_;
  BufferedPoll& poll = polls_.emplace_back(BufferedPoll{.until = until});
  poll.result = source_->poll_packets(until - monotonic_offset_, [&](std::span<Observation> observations) {
    moved_size_ += copy_observations(observations, poll);
  });
  time_ = std::max(time_, std::min(poll.result.watermark + monotonic_offset_, until));
  return poll.result.ring_fill;
}

BufferedPoll RingDrain::take_poll() {
  // The spill must have no hole.
  if (spill_ && unspilled_count_ == polls_.size()) spill_->append_poll(polls_.front());
  unspilled_count_ = std::min(unspilled_count_, polls_.size() - 1);
  BufferedPoll poll = std::move(polls_.front());
  polls_.pop_front();
  return poll;
}

}  // namespace callcap
