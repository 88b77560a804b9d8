#include "cluster/synchronized_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/time_units.h"
#include "cluster/node_context.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr char kStatePath[] = "cluster/time";
// A node without peers has no other record of the time that does not count towards retention.
constexpr char kStateCopyPath[] = "cluster/time-copy";
constexpr uint32_t kStateFormatVersion = 1;
// Releases up to 0.3.0 saved only the wall offset, in this file.
constexpr char kWallOffsetPath[] = "cluster/clock";
constexpr Duration kSaveInterval = 30 * kSecond;

constexpr Duration kProbeInterval = 2 * kSecond;
constexpr Duration kUnconfirmedProbeInterval = 200 * kMillisecond;
constexpr Duration kProbeTimeout = kSecond;
// Short, because a restarting sniffer's rings fill until there is a time.
constexpr Duration kRestartProbeTimeout = 200 * kMillisecond;
// Only a node's first start waits for kTargetInitialError.
constexpr int kMinRefinementCount = 4;
constexpr int kMaxRefinementCount = 16;
constexpr Duration kRefinementInterval = 250 * kMillisecond;
constexpr Duration kTargetInitialError = 5 * kMillisecond;
// Nodes that lost power together do not start at the same time.
constexpr Duration kWitnessStartTimeout = 30 * kSecond;

constexpr int64_t kFollowerRatePpm = 1000;
// A node that is further from its leader converges faster, and gives its time to no other node meanwhile.
constexpr Duration kMaxConvergedError = 10 * kMillisecond;
constexpr int64_t kConvergenceRatePpm = 10'000;
constexpr int64_t kLeaderRatePpm = 200;
// The leader ignores a smaller difference from the wall clocks, so that cluster time normally has a constant
// rate.
constexpr Duration kLeaderTolerance = 5 * kMillisecond;
// A node without peers steps forward, instead of slewing, when it is this far behind.
constexpr Duration kStandaloneStepThreshold = kSecond;
constexpr int64_t kDriftPpm = 50;
// At kDriftPpm, the error stays below kMaxErrorBound for this long.
constexpr Duration kMaxHoldover = kHour;
// The difference between nodes that attribution allows for.
constexpr Duration kMaxErrorBound = 200 * kMillisecond;
constexpr Duration kMaxNormalWallOffset = kSecond;
// Several probe intervals.
constexpr Duration kMaxAnswerAge = 15 * kSecond;

Duration scale_by_ppm(Duration duration, int64_t ppm) { return duration * ppm / 1'000'000; }

// Leaves in `reading` only the skipped time that `other` has too. A reading without history has no effect.
void merge_skipped_time(pb::ClockProbeResponse& reading, const pb::ClockProbeResponse& other) {
  if (!other.has_skipped_time()) return;
  SkippedTime skipped_time(other.skipped_time());
  if (reading.has_skipped_time()) skipped_time.intersect_with(SkippedTime(reading.skipped_time()));
  *reading.mutable_skipped_time() = skipped_time.make_message(kMaxTimestamp);
}

}  // namespace

Duration SynchronizedClock::Adjustment::get_offset(Timestamp now) const {
  const Duration limit = scale_by_ppm(std::max<Duration>(now - monotonic_time, 0), rate_ppm);
  return start_offset + std::clamp(target_offset - start_offset, -limit, limit);
}

Duration SynchronizedClock::Adjustment::get_target_error(Timestamp now) const {
  return target_error + scale_by_ppm(now - monotonic_time, kDriftPpm);
}

SynchronizedClock::SynchronizedClock(std::string node, EventLoop& loop, Network& network, Disk& disk,
                                     Membership& membership, std::function<void()> request_restart)
    : node_(std::move(node)),
      loop_(loop),
      network_(network),
      disk_(disk),
      membership_(membership),
      request_restart_(std::move(request_restart)),
      monotonic_clock_id_(loop.get_monotonic_clock_id()) {
  register_rpc(network_, kProbeClock,
               [this](pb::Empty /*request*/) -> Task<StatusOr<pb::ClockProbeResponse>> {
                 pb::ClockProbeResponse reading = read_clocks();
                 if (!has_started_ || !is_confirmed() || get_adjustment().rate_ppm == kConvergenceRatePpm)
                   reading.clear_cluster_time();
                 co_return reading;
               });
}

Timestamp SynchronizedClock::get_time() const {
  const Timestamp now = loop_.get_monotonic_time();
  return now + get_adjustment().get_offset(now);
}

Duration SynchronizedClock::get_monotonic_offset() const {
  return get_adjustment().get_offset(loop_.get_monotonic_time());
}

Duration SynchronizedClock::get_wall_offset() const { return loop_.get_wall_time() - get_time(); }

Duration SynchronizedClock::get_error_bound() const {
  const Adjustment adjustment = get_adjustment();
  const Timestamp now = loop_.get_monotonic_time();
  return adjustment.get_target_error(now) + std::abs(adjustment.target_offset - adjustment.get_offset(now));
}

bool SynchronizedClock::is_confirmed() const {
  return loop_.get_monotonic_time() < confirmation_time_ + kMaxHoldover;
}

Timestamp SynchronizedClock::subtract_elapsed_time(Duration duration) const {
  const std::lock_guard lock(mutex_);
  const Timestamp now = loop_.get_monotonic_time();
  return skipped_time_.subtract_elapsed_time(now + adjustment_.get_offset(now), duration);
}

void SynchronizedClock::report_status(pb::NodeStatus& status) const {
  add_metric(status, "clock_error_seconds",
             "Bound on the error of the node's cluster time, if it is confirmed.",
             to_seconds(get_error_bound()));
  add_metric(status, "clock_wall_offset_seconds", "The node's wall clock minus cluster time.",
             to_seconds(get_wall_offset()));
  if (!is_confirmed()) {
    status.set_is_ready(false);
    return raise_alert(status, "clock_unconfirmed",
                       "no majority has confirmed this node's time, so it exchanges no data");
  }
  if (!probe_status_.ok() && loop_.get_monotonic_time() > answer_time_ + kMaxAnswerAge) {
    status.set_is_ready(false);
    raise_alert(status, "peers_unreachable", "no other node answers: " + get_message(probe_status_));
  }
  if (get_error_bound() > kMaxErrorBound) {
    raise_alert(status, "clock_error",
                fmt::format("cluster time may be wrong by {} ms", get_error_bound() / kMillisecond));
  }
  if (std::abs(get_wall_offset()) > kMaxNormalWallOffset) {
    raise_alert(
        status, "wall_clock_wrong",
        fmt::format("the wall clock differs from cluster time by {:+.1f} s", to_seconds(get_wall_offset())));
  }
}

pb::ClockProbeResponse SynchronizedClock::read_clocks() const {
  pb::ClockProbeResponse reading;
  reading.set_wall_time(loop_.get_wall_time());
  reading.set_cluster_time(get_time());
  reading.set_error_bound(get_error_bound());
  reading.set_timeline(timeline_);
  reading.set_holdover(std::min(loop_.get_monotonic_time() - confirmation_time_, kMaxHoldover));
  if (is_measured_ || time_before_boot_)
    *reading.mutable_skipped_time() =
        skipped_time_.make_message(time_before_boot_.value_or(reading.cluster_time()));
  return reading;
}

Task<std::optional<ClockSample>> SynchronizedClock::probe_source(pb::NodeInfo source) {
  const Duration timeout = has_run_before_ && !has_started_ ? kRestartProbeTimeout : kProbeTimeout;
  const Timestamp start = loop_.get_monotonic_time();
  auto reading = co_await call_rpc(network_, decode_endpoint(source.rpc_endpoint()), kProbeClock, {}, timeout,
                                   source.name());
  if (source.name() != node_) {
    probe_status_ = add_context(reading.status(), source.name());
    if (reading.ok()) answer_time_ = loop_.get_monotonic_time();
  }
  const Duration round_trip = loop_.get_monotonic_time() - start;
  if (!reading.ok() || round_trip > timeout) co_return std::nullopt;
  co_return ClockSample{std::move(source), start + round_trip / 2, round_trip / 2 + 1, *std::move(reading)};
}

Task<std::vector<ClockSample>> SynchronizedClock::probe_sources(std::vector<pb::NodeInfo> sources) {
  std::vector<Task<std::optional<ClockSample>>> probes;
  probes.reserve(sources.size());
  for (pb::NodeInfo& source : sources) probes.push_back(probe_source(std::move(source)));
  std::vector<ClockSample> samples;
  for (std::optional<ClockSample>& sample : co_await wait_for_all(loop_, std::move(probes))) {
    if (sample) samples.push_back(*std::move(sample));
  }
  co_return samples;
}

// Asks only as many sources as the decision needs: normally, a node that is no source sends one probe.
Task<ClockPoll> SynchronizedClock::poll_sources(const ClockSources& sources) {
  ClockPoll poll(sources);
  const bool is_follower = has_started_ && is_confirmed() && !sources.contains_node(node_);
  const auto renews_confirmation = [&] {
    return is_follower && std::ranges::any_of(poll.get_samples(), [&](const ClockSample& sample) {
             return sample.agrees_with(get_monotonic_offset()) && sample.is_fresh();
           });
  };
  if (is_follower && !sources.references.empty()) {
    const std::vector first_reference(1, sources.references.front());
    poll.add_reference_samples(co_await probe_sources(first_reference));
    if (renews_confirmation()) co_return poll;
  }
  poll.add_reference_samples(co_await probe_sources(sources.references));
  const bool is_unanimous = poll.get_samples().size() == 1 && renews_confirmation();
  const bool may_start = !has_started_ && is_confirmed();
  if (!poll.has_agreed_time() && !is_unanimous && !may_start &&
      (has_run_before_ || sources.contains_node(node_)))
    poll.add_witness_samples(co_await probe_sources(sources.witnesses));
  co_return poll;
}

// The round trip of `best` included a TLS handshake. When many nodes start at once, the next ones are slow
// too, and slewing removes their error at only kFollowerRatePpm. Returns nothing if the source stops
// answering while its only sample is imprecise: a pause of the source shifts that sample by half its
// duration.
Task<std::optional<ClockSample>> SynchronizedClock::refine_sample(ClockSample best) {
  const int max_probe_count = has_run_before_ ? kMinRefinementCount : kMaxRefinementCount;
  // Equal round trips show the delay of the link, which further probes cannot reduce.
  int equal_count = 0;
  for (int probe_count = 0; probe_count < max_probe_count && equal_count < kMinRefinementCount;
       ++probe_count) {
    if (probe_count >= kMinRefinementCount) {
      if (best.error <= kTargetInitialError) break;
      co_await sleep_for(loop_, kRefinementInterval);
    }
    const std::optional<ClockSample> sample = co_await probe_source(best.source);
    if (!sample && has_run_before_) {
      if (probe_count == 0 && best.error > kMaxConvergedError) co_return std::nullopt;
      break;
    }
    equal_count = sample && std::abs(sample->error - best.error) < kMillisecond ? equal_count + 1 : 0;
    if (sample && sample->agrees_with(best.get_cluster_offset(), best.error) && sample->error < best.error)
      best = *sample;
  }
  co_return best;
}

Task<> SynchronizedClock::synchronize_time(size_t min_reference_count) {
  min_reference_count_ = min_reference_count;
  co_await load_state();
  for (int attempt = 1;; ++attempt) {
    co_await run_round();
    if (has_run_before_ || is_confirmed()) break;
    if (attempt % 100 == 30)
      spdlog::warn("waiting for {} nodes with the index role and agreeing clocks to start",
                   min_reference_count);
    co_await sleep_for(loop_, kUnconfirmedProbeInterval / 2);
  }
  if (!is_confirmed()) spdlog::warn("starting with an unconfirmed time");
  has_run_before_ = has_started_ = true;
  loop_.spawn_task(run_rounds());
}

Task<> SynchronizedClock::run_rounds() {
  for (Timestamp save_time = -kMaxTimestamp; !is_refuted_;) {
    if (const Timestamp now = loop_.get_monotonic_time(); is_measured_ && now >= save_time) {
      save_time = now + kSaveInterval;
      // The next process would not know that the offset had yet to converge.
      pb::ClockProbeResponse reading = read_clocks();
      reading.set_cluster_time(now + get_adjustment().target_offset);
      co_await save_state(now, std::move(reading));
    }
    const Duration interval = is_confirmed() ? kProbeInterval : kUnconfirmedProbeInterval;
    co_await sleep_for(loop_, interval / 2 + loop_.generate_random() % interval);
    co_await run_round();
  }
  request_restart_();
}

Task<> SynchronizedClock::run_round(std::optional<Duration> proposed_offset) {
  const ClockSources sources(*membership_.get_view());
  const ClockPoll poll = co_await poll_sources(sources);
  for (const ClockSample& sample : poll.get_samples()) {
    if (sample.reading.timeline() <= timeline_ || !sample.agrees_with(get_monotonic_offset())) continue;
    timeline_ = sample.reading.timeline();
    if (is_measured_) co_await save_state(loop_.get_monotonic_time(), read_clocks());
  }
  if (is_confirmed()) follow_skipped_time(poll);
  const ClockSample* leader =
      poll.choose_leader(node_, [&](Duration offset) { return !is_overruled(offset, poll); });
  if (leader && leader->source.name() != node_) {
    const bool is_agreement = leader->agrees_with(get_monotonic_offset());
    if (has_started_ && is_confirmed() && is_agreement) {
      follow_sample(*leader);
    } else if (!is_confirmed() || is_agreement || poll.has_majority()) {
      if (std::optional<ClockSample> sample = co_await refine_sample(*leader))
        co_await adopt_sample(*std::move(sample));
    }
  } else if (is_confirmed() && (is_step_deferred() || !is_overruled(get_monotonic_offset(), poll))) {
    if (poll.has_majority()) follow_wall_clocks(poll);
  } else if (has_run_before_ || sources.references.size() >= min_reference_count_) {
    // A delayed answer shifts a wall clock by half the delay, so two consecutive polls must agree.
    std::optional<ClockSample> sample = define_time(poll);
    if (sample && !proposed_offset) {
      co_await run_round(sample->get_cluster_offset());
    } else if (sample && std::abs(sample->get_cluster_offset() - *proposed_offset) <= kMaxConvergedError) {
      co_await adopt_sample(*std::move(sample));
    }
  }
}

// Until the roles have started, the capture log may have calls in progress.
bool SynchronizedClock::is_step_deferred() const {
  return (has_calls_ || !has_started_) && membership_.get_view()->get_nodes().size() == 1;
}

// True if the references' wall clocks are far from the cluster time with `offset`, and it may step to them.
bool SynchronizedClock::is_overruled(Duration offset, const ClockPoll& poll) const {
  const std::optional<MedianOffsets> medians = poll.find_reference_wall_offset();
  const auto is_near = [&](Duration other) {
    return std::abs(other - medians->lower) <= kWallClockTolerance;
  };
  if (!medians || is_near(offset)) return false;
  const Timestamp now = loop_.get_monotonic_time();
  return offset < medians->lower || skipped_time_.is_reverted_step(now + offset, now + medians->lower) ||
         (is_confirmed() && is_near(get_monotonic_offset())) ||
         std::ranges::any_of(
             poll.get_samples(),
             [&](const ClockSample& sample) {
               return sample.has_cluster_time() && is_near(sample.get_cluster_offset());
             });
}

// All nodes must expire a call together, so time counts as elapsed if any polled source has measured it, and
// not if only this node has.
void SynchronizedClock::follow_skipped_time(const ClockPoll& poll) {
  pb::ClockProbeResponse reading;
  Timestamp sample_time = kMaxTimestamp;
  for (const ClockSample& sample : poll.get_samples()) {
    if (sample.source.name() != node_ && !sample.agrees_with(get_monotonic_offset())) continue;
    merge_skipped_time(reading, sample.reading);
    sample_time = std::min(sample_time, sample.monotonic_time + get_monotonic_offset());
  }
  if (!reading.has_skipped_time()) return;
  SkippedTime skipped_time(reading.skipped_time());
  skipped_time.truncate_at(sample_time);
  set_skipped_time(std::move(skipped_time));
}

// Requires that `sample` agrees with this node's time.
void SynchronizedClock::follow_sample(const ClockSample& sample) {
  pb::ClockProbeResponse reading = read_clocks();
  merge_skipped_time(reading, sample.reading);
  set_skipped_time(SkippedTime(reading.skipped_time()));
  // A sample with a long round trip is used only if it contradicts the current estimate.
  const Adjustment current = get_adjustment();
  const Duration error = sample.error + sample.reading.error_bound();
  if (!is_measured_ || error <= current.get_target_error(sample.monotonic_time) ||
      current.rate_ppm == kConvergenceRatePpm ||
      std::abs(sample.get_cluster_offset() - current.target_offset) > sample.error) {
    const bool has_drifted = current.rate_ppm == kConvergenceRatePpm ||
                             current.get_target_error(sample.monotonic_time) > error + kMaxConvergedError;
    const bool is_converged = std::abs(sample.get_cluster_offset() - get_monotonic_offset()) <=
                              kMaxConvergedError + (has_drifted ? 0 : sample.error);
    slew_offset(sample.get_cluster_offset(), error, is_converged ? kFollowerRatePpm : kConvergenceRatePpm);
  }
  is_measured_ = true;
  time_before_boot_.reset();
  confirmation_time_ = std::max(confirmation_time_.load(), sample.monotonic_time - sample.reading.holdover());
}

void SynchronizedClock::follow_wall_clocks(const ClockPoll& poll) {
  const Timestamp now = loop_.get_monotonic_time();
  confirmation_time_ = now;
  const Duration offset = get_monotonic_offset();
  const std::optional<MedianOffsets> medians = poll.find_reference_wall_offset();
  const Duration difference = medians ? medians->find_nearest(offset) - offset : 0;
  if (difference > kStandaloneStepThreshold && membership_.get_view()->get_nodes().size() == 1 &&
      !is_step_deferred()) {
    pb::ClockProbeResponse reading = read_clocks();
    reading.set_cluster_time(now + offset + difference);
    return set_reading(now, reading);
  }
  const Duration limit =
      std::abs(difference) > kLeaderTolerance ? scale_by_ppm(2 * kProbeInterval, kLeaderRatePpm) : 0;
  slew_offset(offset + std::clamp(difference, -limit, limit), 0, kLeaderRatePpm);
}

// Of two middle references that disagree, either may be wrong, so the witnesses decide.
std::optional<Duration> SynchronizedClock::choose_wall_offset(const ClockPoll& poll) const {
  const std::optional<MedianOffsets> references = poll.find_reference_wall_offset();
  const std::optional<MedianOffsets> sources = poll.find_source_wall_offset();
  if (!references) return sources && has_started_ ? std::optional(sources->lower) : std::nullopt;
  if (references->is_precise()) return references->lower;
  if (sources && sources->is_precise()) return references->find_nearest(sources->lower);
  if (loop_.get_monotonic_time() < start_time_ + kWitnessStartTimeout) return std::nullopt;
  return references->lower;
}

// For when no source has a valid cluster time. Only the first one that answers defines it.
std::optional<ClockSample> SynchronizedClock::define_time(const ClockPoll& poll) const {
  const std::optional<Duration> wall_offset = choose_wall_offset(poll);
  if (!wall_offset || poll.get_samples().front().source.name() != node_) return std::nullopt;
  ClockSample result{.monotonic_time = loop_.get_monotonic_time()};
  for (const ClockSample& sample : poll.get_samples()) {
    merge_skipped_time(result.reading, sample.reading);
    result.reading.set_timeline(std::max(result.reading.timeline(), sample.reading.timeline()));
  }
  Timestamp time = result.monotonic_time + *wall_offset;
  // No time is used twice.
  const Timestamp used_until = is_measured_ ? get_time() : time_before_boot_.value_or(0);
  const Duration tolerance = is_measured_ ? kWallClockTolerance : kClockTolerance;
  if ((is_measured_ || has_started_) && std::abs(time - get_time()) <= tolerance) {
    time = get_time();
  } else if (time < used_until && !skipped_time_.is_reverted_step(used_until, time)) {
    time = used_until + (is_measured_ ? 0 : 2 * kSaveInterval);
  }
  result.reading.set_cluster_time(time);
  return result;
}

Task<> SynchronizedClock::adopt_sample(ClockSample sample) {
  const Timestamp used_until = is_measured_ ? get_time() : time_before_boot_.value_or(0);
  const bool is_step_back = sample.reading.cluster_time() < used_until &&
                            skipped_time_.is_reverted_step(used_until, sample.reading.cluster_time());
  const uint32_t used_timeline = is_measured_ ? timeline_.load() : timeline_before_boot_;
  sample.reading.set_timeline(
      std::max({sample.reading.timeline(), timeline_.load(), used_timeline + is_step_back}));
  if (has_started_ && sample.agrees_with(get_monotonic_offset())) {
    timeline_ = sample.reading.timeline();
    co_return follow_sample(sample);
  }
  merge_skipped_time(sample.reading, read_clocks());
  sample.reading.set_error_bound(sample.reading.error_bound() + sample.error);
  if (!has_started_) co_return set_reading(sample.monotonic_time, sample.reading);
  spdlog::warn("restarting the roles, because this node's cluster time must step by {:+.3f} s",
               to_seconds(sample.get_cluster_offset() - get_monotonic_offset()));
  is_refuted_ = true;
  confirmation_time_ = -kMaxTimestamp;
  sample.reading.set_wall_time(loop_.get_wall_time() - loop_.get_monotonic_time() + sample.monotonic_time);
  co_await save_state(sample.monotonic_time, sample.reading);
}

Task<> SynchronizedClock::load_state() {
  const auto [content, has_wall_offset] = co_await run_in_worker(loop_, WorkerPool::kDisk, [this] {
    StatusOr<SharedBytes> bytes = read_checked_file(disk_, kStatePath, kStateFormatVersion);
    if (!bytes.ok()) bytes = read_checked_file(disk_, kStateCopyPath, kStateFormatVersion);
    return std::pair(std::move(bytes), read_file(disk_, kWallOffsetPath).ok());
  });
  pb::ClockState state;
  const bool has_state =
      content.ok() && state.ParseFromArray(content->data(), static_cast<int>(content->size()));
  has_run_before_ = has_state || has_wall_offset;
  const pb::ClockProbeResponse& reading = state.reading();
  if (has_state && state.monotonic_clock_id() == monotonic_clock_id_)
    co_return set_reading(state.monotonic_time(), reading);
  if (has_state) time_before_boot_ = reading.cluster_time();
  timeline_ = timeline_before_boot_ = reading.timeline();
  const Timestamp now = loop_.get_monotonic_time();
  const Duration offset = loop_.get_wall_time() - (reading.wall_time() - reading.cluster_time()) - now;
  const std::lock_guard lock(mutex_);
  adjustment_ = {now, offset, offset, kClockTolerance};
  skipped_time_ = SkippedTime(reading.skipped_time());
}

// After a failure, the next process starts from an earlier state, which is as safe.
Task<> SynchronizedClock::save_state(Timestamp monotonic_time, pb::ClockProbeResponse reading) {
  pb::ClockState state;
  state.set_monotonic_clock_id(monotonic_clock_id_);
  state.set_monotonic_time(monotonic_time);
  *state.mutable_reading() = std::move(reading);
  const std::string bytes = state.SerializeAsString();
  const bool has_peers = membership_.get_view()->get_nodes().size() > 1;
  co_await run_in_worker(loop_, WorkerPool::kDisk, [&] {
    replace_checked_file(disk_, kStatePath, kStateFormatVersion, as_bytes(bytes)).IgnoreError();
    if (!has_peers)
      replace_checked_file(disk_, kStateCopyPath, kStateFormatVersion, as_bytes(bytes)).IgnoreError();
  });
}

// Steps to the time of which `reading` was taken at `monotonic_time`.
void SynchronizedClock::set_reading(Timestamp monotonic_time, const pb::ClockProbeResponse& reading) {
  is_measured_ = true;
  time_before_boot_.reset();
  confirmation_time_ = monotonic_time - reading.holdover();
  timeline_ = reading.timeline();
  const Duration offset = reading.cluster_time() - monotonic_time;
  const std::lock_guard lock(mutex_);
  adjustment_ = {monotonic_time, offset, offset, reading.error_bound()};
  skipped_time_ = SkippedTime(reading.skipped_time());
  skipped_time_.truncate_at(reading.cluster_time());
}

void SynchronizedClock::set_skipped_time(SkippedTime skipped_time) {
  skipped_time.truncate_at(get_time());
  const std::lock_guard lock(mutex_);
  skipped_time_ = std::move(skipped_time);
}

SynchronizedClock::Adjustment SynchronizedClock::get_adjustment() const {
  const std::lock_guard lock(mutex_);
  return adjustment_;
}

void SynchronizedClock::slew_offset(Duration target_offset, Duration target_error, int64_t rate_ppm) {
  const std::lock_guard lock(mutex_);
  const Timestamp now = loop_.get_monotonic_time();
  adjustment_ = {now, adjustment_.get_offset(now), target_offset, target_error, rate_ppm};
}

}  // namespace callcap
