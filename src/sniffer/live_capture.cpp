#include "sniffer/live_capture.h"

namespace callcap {
namespace {

// Also the longest delay of a peer update or filter. Each poll costs three thread wakeups.
constexpr Duration kMaxPollInterval = 100 * kMillisecond;
// A poll neither drains the rings nor changes the admission, so after a longer one the next reads less.
constexpr Duration kMaxPollDuration = 250 * kMillisecond;
// A packet stays in its ring for two to three intervals. On a busy node the interval shrinks until the rings
// are this full, but a batch keeps this many bytes.
constexpr double kTargetRingFill = 0.2;
constexpr double kMinShortBatchSize = 4 << 20;
constexpr Duration kMinPollInterval = 20 * kMillisecond;
constexpr Duration kMinReadInterval = 10 * kMillisecond;
// The engine allows for this delay from a packet to the effect of its filter without being told.
constexpr Duration kNormalFilterDelay = 400 * kMillisecond;
// An empty batch extends the coverage and tells the mirror that the owner is alive.
constexpr Duration kIdleBatchInterval = kSecond;
// Until this long after a call, coverage that ends before a power loss would give the call a needless gap.
constexpr Duration kCallWindowTail = 40 * kSecond;
// A batch keeps its ring space until it is synced. This bounds the share that a deferred sync takes from a
// restart.
constexpr double kMaxDeferredRingFill = 1.0 / 16;
// Smaller changes of the clock offset would only add jitter.
constexpr Duration kOffsetTolerance = 100;
// The clock offset changes only in this first part of a slice. A mirror can have batches that the local disk
// lacks, and a restarted sniffer reads their packets again. Both must assign a packet to the same slice, or
// the two copies would be different tracks. So the batch that records a change is committed before its slice
// ends.
constexpr Duration kOffsetChangeWindow = kSliceDuration - kCommitTimeout - 500 * kMillisecond;

}  // namespace

LiveCapture::LiveCapture(PacketSource& source, const ClusterClock& clock, LoggedEngine engine,
                         std::optional<CaptureStart> start, std::optional<RingDrain> drain,
                         SnifferOptions options)
    : source_(source),
      clock_(clock),
      engine_(std::move(engine)),
      start_time_(start ? start->monotonic_time : -kMaxTimestamp),
      options_(std::move(options)),
      unfiltered_poll_count_(start ? 2 + (drain ? drain->get_poll_count() : 0) : 0),
      drain_(std::move(drain)),
      monotonic_offset_(start ? start->monotonic_offset : engine_.get_metadata().monotonic_offset()),
      time_(engine_.get_metadata().end_time()) {}

CaptureResult LiveCapture::poll_source(const CaptureInput& input) {
  apply_input(input);
  const Timestamp batch_start = engine_.get_metadata().end_time();
  const Timestamp slice_end = get_slice_start(get_slice(batch_start) + 1);
  const Timestamp now = input.now + monotonic_offset_ - options_.get_read_delay();
  if (drain_ && drain_->get_poll_count() == 0) drain_.reset();
  const bool is_buffered = drain_ || are_rings_filling_;
  if (is_buffered) move_packets(input.now);
  const Timestamp until = std::min(now, get_poll_limit(time_, read_interval_));
  record_read();
  PollResult poll = is_buffered ? read_drained_poll(slice_end) : read_source(until);

  first_poll_time_ = std::min(first_poll_time_, input.now);
  const bool was_hook_inactive = std::ranges::any_of(poll.losses, [&](const CaptureLoss& loss) {
    return loss.scope == CaptureLoss::Scope::kDetached && loss.range.start > first_poll_time_;
  });

  ImmediateOutput output = engine_.take_immediate_output();
  source_.update_filters(output.filter_updates);
  const bool has_backlog = is_buffered || (until < now && time_ >= until);
  // A poll that stopped at a record that the hook was still writing is repeated sooner.
  const Duration interval = std::min(kMaxPollInterval, poll_interval_);
  const Duration delay = has_backlog ? 0 : std::clamp(time_ + interval - now, interval / 10, interval);
  CaptureResult result{.batch_sequence = engine_.get_metadata().sequence() + 1,
                       .time = time_,
                       .next_poll_time = input.now + delay,
                       .ring_fill = poll.ring_fill,
                       .dropped_packet_count = poll.dropped_packet_count,
                       .was_hook_inactive = was_hook_inactive || poll.lacks_interface,
                       .read_pause = std::exchange(read_pause_, 0),
                       .statistics = engine_.get_engine().get_statistics(),
                       .peer_updates = std::move(output.peer_updates)};
  const uint64_t previous_byte_count =
      std::exchange(observed_byte_count_, result.statistics.observed_byte_count);
  update_poll_interval(poll.ring_fill, observed_byte_count_ - previous_byte_count,
                       time_ - previous_poll_start_);
  if (is_buffered) {
    result.moved_size = drain_->get_size();
    result.unspilled_polls = drain_->take_unspilled_polls();
  }
  are_rings_filling_ = !is_buffered && poll.ring_fill > RingDrain::kMaxRingFill;

  // A new log cannot be resumed until its first batch records a ring position.
  const bool has_input = observation_count_ > 0 || peer_update_count_ > 0 || result.batch_sequence == 1;
  if (result.statistics.active_call_count > 0 || result.statistics.active_stream_count > 0)
    last_call_time_ = time_;
  const bool has_calls = time_ <= last_call_time_ + kCallWindowTail;
  result.may_have_calls = has_calls || has_backlog || result.statistics.leg_count > 0;
  const bool is_idle = !has_input && !has_calls;
  const Duration min_batch_duration =
      options_.batch_interval > kMaxPollInterval ? options_.batch_interval : 0;
  if (!are_rings_filling_ && time_ < slice_end &&
      time_ - batch_start < (is_idle ? kIdleBatchInterval : min_batch_duration))
    return result;
  if (!has_backlog && time_ % kSliceDuration < kOffsetChangeWindow) update_offset();
  batch_position_ = poll.position;
  result.batch = finish_batch(std::move(poll.position));
  const BatchOutput& batch_output = result.batch->output;
  // Input waits for one batch at most, so a power loss of both copies also loses under 250 ms.
  const bool can_input_wait = input.has_two_copies && has_calls && min_batch_duration == 0 &&
                              time_ < slice_end && !has_backlog && poll.ring_fill < kMaxDeferredRingFill;
  result.batch->is_deferrable = !has_deferred_input_ && (has_input ? can_input_wait : !is_idle) &&
                                batch_output.fragments.empty() && batch_output.receipts.empty() &&
                                !batch_output.coverage;
  has_deferred_input_ = has_input && result.batch->is_deferrable;
  result.batch->is_buffered = is_buffered;
  result.batch->needs_checkpoint = time_ == slice_end && input.is_checkpoint_due;
  return result;
}

std::vector<BufferedPoll> LiveCapture::drain_rings(Timestamp now,
                                                   const std::optional<std::string>& committed_position) {
  release_position(committed_position);
  move_packets(now);
  return drain_->take_unspilled_polls();
}

void LiveCapture::move_packets(Timestamp now) {
  if (!drain_)
    drain_.emplace(source_, options_, RingDrain::Mode::kWhenHalfFull, time_, monotonic_offset_,
                   batch_position_);
  drain_->set_read_interval(read_interval_);
  drain_->move_packets(now);
}

void LiveCapture::release_position(const std::optional<std::string>& position) {
  if (position && !position->empty()) source_.release_position(*position);
}

void LiveCapture::apply_input(const CaptureInput& input) {
  Engine& engine = engine_.get_engine();
  release_position(input.committed_position);
  const Duration scaled_interval =
      read_interval_ * kMaxPollDuration / std::max(input.previous_busy_time, kMaxPollDuration / 2);
  read_interval_ = std::min(std::max(scaled_interval, kMinReadInterval), poll_interval_);
  const TimeRange filter_delay{std::exchange(previous_poll_start_, time_), input.now + monotonic_offset_};
  if (filter_delay.end - filter_delay.start > kNormalFilterDelay)
    engine.add_capture_loss({CaptureLoss::Scope::kFilterDelay, filter_delay});
  if (input.is_isolated) engine.report_isolation();
  if (input.topology) engine.set_topology(input.topology);
  if (input.selector_filter) engine.set_selector_filter(*input.selector_filter);
  if (input.admission) {
    engine.set_admission(input.admission->level, input.admission->call_limit, input.admission->reason,
                         input.admission->refuses_early);
  }
  for (const pb::PeerUpdate& update : input.peer_updates) engine.add_peer_update(update);
  peer_update_count_ += input.peer_updates.size() + input.skipped_update_count;
}

PollResult LiveCapture::read_source(Timestamp until) {
  PollResult poll =
      source_.poll_packets(until - monotonic_offset_,
                           [this](std::span<Observation> observations) { add_observations(observations); });
  finish_poll(poll, until);
  return poll;
}

PollResult LiveCapture::read_drained_poll(Timestamp slice_end) {
  // The downtime before the drain has no packets and no ring position.
  if (time_ < drain_->get_start_time()) {
    time_ = std::min(drain_->get_start_time(), slice_end);
    engine_.get_engine().advance_time(time_);
    return {};
  }
  BufferedPoll poll = drain_->take_poll();
  add_observations(poll.observations);
  finish_poll(poll.result, poll.until);
  return std::move(poll.result);
}

void LiveCapture::finish_poll(const PollResult& poll, Timestamp until) {
  for (const auto& [scope, range] : poll.losses) {
    // A change of the offset must not leave a hole in a continuing loss.
    const Timestamp start = range.start + std::min(previous_poll_offset_, monotonic_offset_);
    const TimeRange cluster_range{start, range.end + monotonic_offset_};
    engine_.get_engine().add_capture_loss({scope, cluster_range});
    if (scope == CaptureLoss::Scope::kUnmatched && unfiltered_poll_count_ > 0)
      engine_.get_engine().add_capture_loss({CaptureLoss::Scope::kMedia, cluster_range});
  }
  for (DecryptionFailure failure : poll.decryption_failures) {
    failure.range = {failure.range.start + std::min(previous_poll_offset_, monotonic_offset_),
                     failure.range.end + monotonic_offset_};
    engine_.get_engine().add_decryption_failure(failure);
  }
  if (unfiltered_poll_count_ > 0) --unfiltered_poll_count_;
  previous_poll_offset_ = monotonic_offset_;
  time_ = std::max(time_, std::min(poll.watermark + monotonic_offset_, until));
  engine_.get_engine().advance_time(time_);
}

void LiveCapture::add_observations(std::span<Observation> observations) {
  record_read();
  while (!observations.empty() && observations.front().time < start_time_)
    observations = observations.subspan(1);
  const std::vector<CaptureInterface>& interfaces = source_.get_interfaces();
  while (interface_indexes_.size() < interfaces.size()) {
    interface_indexes_.push_back(engine_.get_engine().add_interface(interfaces[interface_indexes_.size()]));
  }
  for (Observation& observation : observations) {
    const Timestamp time = observation.time + monotonic_offset_;
    observation.time = time_ = std::max({time_, time, (time + half_rate_end_) / 2});
    observation.interface_index = interface_indexes_[observation.interface_index];
  }
  engine_.get_engine().add_observations(observations);
  observation_count_ += observations.size();
}

void LiveCapture::update_poll_interval(double ring_fill, uint64_t read_size, Duration read_duration) {
  // Small steps follow the load, and not the bursts of one slice.
  const Duration stepped =
      poll_interval_ + (ring_fill > kTargetRingFill ? -poll_interval_ : poll_interval_) / 16;
  const double size_limited =
      read_size == 0 ? kMaxPollInterval : kMinShortBatchSize * read_duration / read_size;
  const Duration interval = std::max({stepped, static_cast<Duration>(size_limited), kMinPollInterval});
  // A configured interval above the default asks for few syncs.
  poll_interval_ = options_.batch_interval > kMaxPollInterval ? options_.batch_interval
                                                              : std::min(interval, options_.batch_interval);
}

void LiveCapture::record_read() {
  const Timestamp now = clock_.get_time();
  read_pause_ = std::max(read_pause_, now - std::exchange(last_read_time_, now));
}

// A decrease is spread over several batches. Packet times advance at half the rate until it is absorbed,
// because equal times do not order the packets of legs that are linked only later.
void LiveCapture::update_offset() {
  engine_.get_engine().set_clock_offset(clock_.get_wall_offset());
  const Duration change = clock_.get_monotonic_offset() - monotonic_offset_;
  if (std::abs(change) <= kOffsetTolerance) return;
  const Duration step = std::max(change, -options_.batch_interval / 10);
  monotonic_offset_ += step;
  half_rate_end_ = time_ - step;
}

CapturedBatch LiveCapture::finish_batch(std::string ring_position) {
  CapturedBatch batch{.payload_pieces = engine_.get_engine().take_log_batch(),
                      .peer_update_count = std::exchange(peer_update_count_, 0)};
  observation_count_ = 0;
  batch.metadata.set_sequence(engine_.get_metadata().sequence() + 1);
  batch.metadata.set_end_time(time_);
  batch.metadata.set_ring_position(std::move(ring_position));
  batch.metadata.set_monotonic_offset(monotonic_offset_);
  batch.metadata.set_wall_offset(clock_.get_wall_offset());
  batch.metadata.set_clock_error(clock_.get_error_bound() +
                                 std::abs(clock_.get_monotonic_offset() - monotonic_offset_));
  batch.metadata.set_timeline(clock_.get_timeline());
  batch.output = engine_.finish_batch(batch.metadata);
  return batch;
}

}  // namespace callcap
