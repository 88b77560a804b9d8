#include "cluster/synchronized_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr RpcMethod<pb::Empty, pb::ClockProbeResponse> kProbeClock{"clock.probe"};
constexpr char kStatePath[] = "cluster/clock";
constexpr uint32_t kStateFormatVersion = 1;

constexpr size_t kMaxReferenceCount = 5;
constexpr Duration kProbeInterval = 2 * kSecond;
constexpr Duration kProbeTimeout = kSecond;
// Short, because a restarting sniffer's rings fill until the clock is known.
constexpr Duration kRestartProbeTimeout = 200 * kMillisecond;
constexpr Duration kInitialRetryDelay = 100 * kMillisecond;
// Only a node's first start waits for kTargetInitialError.
constexpr int kMinRefinementCount = 4;
constexpr int kMaxRefinementCount = 16;
constexpr Duration kRefinementInterval = 250 * kMillisecond;
constexpr Duration kTargetInitialError = 5 * kMillisecond;
// Assumed error of the saved wall offset, when no reference answers.
constexpr Duration kWallClockError = 100 * kMillisecond;
// Cluster time steps forward, instead of slewing, when it is this far behind.
constexpr Duration kStepThreshold = kSecond;

constexpr int64_t kFollowerRatePpm = 1000;
constexpr int64_t kLeaderRatePpm = 200;
// The leader ignores a smaller difference from the wall clocks, so that cluster time normally has a constant
// rate.
constexpr Duration kLeaderTolerance = 5 * kMillisecond;
constexpr int64_t kDriftPpm = 50;

Duration scale_by_ppm(Duration duration, int64_t ppm) { return duration * ppm / 1'000'000; }

}  // namespace

Duration SynchronizedClock::Adjustment::get_offset(Timestamp now) const {
  const Duration limit = scale_by_ppm(std::max<Duration>(now - monotonic_time, 0), rate_ppm);
  return start_offset + std::clamp(target_offset - start_offset, -limit, limit);
}

Duration SynchronizedClock::Adjustment::get_target_error(Timestamp now) const {
  return target_error + scale_by_ppm(now - monotonic_time, kDriftPpm);
}

SynchronizedClock::SynchronizedClock(std::string node, EventLoop& loop, Network& network, Disk& disk,
                                     Membership& membership)
    : node_(std::move(node)), loop_(loop), network_(network), disk_(disk), membership_(membership) {
  register_rpc(network_, kProbeClock,
               [this](pb::Empty /*request*/) -> Task<StatusOr<pb::ClockProbeResponse>> {
                 pb::ClockProbeResponse response;
                 response.set_wall_time(loop_.get_wall_time());
                 if (is_synchronized_) response.set_cluster_time(get_time());
                 co_return response;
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

SynchronizedClock::Adjustment SynchronizedClock::get_adjustment() const {
  const std::lock_guard lock(mutex_);
  return adjustment_;
}

void SynchronizedClock::adjust_offset(Duration target_offset, Duration target_error, int64_t rate_ppm) {
  const std::lock_guard lock(mutex_);
  const Timestamp now = loop_.get_monotonic_time();
  const Duration offset = adjustment_.get_offset(now);
  const bool is_step =
      !std::exchange(is_synchronized_, true) || target_offset - offset > kStepThreshold + target_error;
  adjustment_ = {now, is_step ? target_offset : offset, target_offset, target_error, rate_ppm};
}

Task<> SynchronizedClock::synchronize_time(size_t min_reference_count) {
  saved_wall_offset_ = co_await load_wall_offset();
  for (int attempt = 1; !co_await try_initialize(min_reference_count); ++attempt) {
    if (saved_wall_offset_) {
      adjust_offset(loop_.get_wall_time() - *saved_wall_offset_ - loop_.get_monotonic_time(), kWallClockError,
                    0);
      break;
    }
    if (attempt % 100 == 30)
      spdlog::warn("waiting for {} nodes with the index role to start", min_reference_count);
    co_await sleep_for(loop_, kInitialRetryDelay);
  }
  loop_.spawn_task(follow_references());
}

Task<bool> SynchronizedClock::try_initialize(size_t min_reference_count) {
  const std::vector<pb::NodeInfo> references = get_references();
  const std::vector<std::optional<Sample>> samples = co_await probe_references(references);
  for (size_t index = 0; index < samples.size(); ++index) {
    if (!samples[index] || !samples[index]->cluster_offset) continue;
    const Sample best = co_await refine_sample(references[index], *samples[index]);
    adjust_offset(*best.cluster_offset, best.error, 0);
    co_return true;
  }
  // No reference has cluster time. Only the first one that is up defines it.
  const std::optional<Duration> median = get_median_wall_offset(samples);
  const auto first = std::ranges::find_if(samples, [](const auto& sample) { return sample.has_value(); });
  if (references.size() < min_reference_count || !median ||
      references[first - samples.begin()].name() != node_)
    co_return false;
  adjust_offset(*median, 0, 0);
  co_return true;
}

// The round trip of `best` included a TLS handshake. When many nodes start at once, the next ones are slow
// too, and slewing removes their error at only kFollowerRatePpm.
Task<SynchronizedClock::Sample> SynchronizedClock::refine_sample(pb::NodeInfo reference, Sample best) {
  const int max_probe_count = saved_wall_offset_ ? kMinRefinementCount : kMaxRefinementCount;
  for (int probe_count = 0; probe_count < max_probe_count; ++probe_count) {
    if (probe_count >= kMinRefinementCount) {
      if (best.error <= kTargetInitialError) break;
      co_await sleep_for(loop_, kRefinementInterval);
    }
    const std::optional<Sample> sample = co_await probe_reference(reference);
    if (!sample && saved_wall_offset_) break;
    if (sample && sample->cluster_offset && sample->error < best.error) best = *sample;
  }
  co_return best;
}

Task<> SynchronizedClock::follow_references() {
  while (true) {
    co_await save_wall_offset();
    co_await sleep_for(loop_, kProbeInterval / 2 + loop_.generate_random() % kProbeInterval);
    if (!co_await follow_leader()) co_await follow_wall_clocks();
  }
}

// Returns false if this node is the leader.
Task<bool> SynchronizedClock::follow_leader() {
  for (const pb::NodeInfo& reference : get_references()) {
    if (reference.name() == node_) co_return false;
    const std::optional<Sample> sample = co_await probe_reference(reference);
    if (!sample || !sample->cluster_offset) continue;
    // A sample with a long round trip is used only if it contradicts the current estimate.
    const Adjustment current = get_adjustment();
    const Duration current_error = current.get_target_error(sample->monotonic_time);
    const bool is_contradiction = std::abs(*sample->cluster_offset - current.target_offset) > sample->error;
    if (sample->error <= current_error || is_contradiction)
      adjust_offset(*sample->cluster_offset, sample->error, kFollowerRatePpm);
    break;
  }
  co_return true;
}

Task<> SynchronizedClock::follow_wall_clocks() {
  const std::optional<Duration> median = get_median_wall_offset(co_await probe_references(get_references()));
  if (!median) co_return;
  const Duration offset = get_monotonic_offset();
  const Duration difference = std::abs(*median - offset) > kLeaderTolerance ? *median - offset : 0;
  const Duration limit =
      difference > kStepThreshold ? difference : scale_by_ppm(2 * kProbeInterval, kLeaderRatePpm);
  adjust_offset(offset + std::clamp(difference, -limit, limit), 0, kLeaderRatePpm);
}

// Returns nothing unless most references answered. Of two middle values it returns the earlier, because
// cluster time cannot step back from a wrong clock.
std::optional<Duration> SynchronizedClock::get_median_wall_offset(
    const std::vector<std::optional<Sample>>& samples) {
  std::vector<Duration> offsets;
  for (const std::optional<Sample>& sample : samples) {
    if (sample) offsets.push_back(sample->wall_offset);
  }
  if (2 * offsets.size() <= samples.size()) return std::nullopt;
  std::ranges::sort(offsets);
  return offsets[(offsets.size() - 1) / 2];
}

std::vector<pb::NodeInfo> SynchronizedClock::get_references() const {
  std::vector<pb::NodeInfo> references;
  const auto view = membership_.get_view();
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (node.is_index() && !node.is_decommissioned() && references.size() < kMaxReferenceCount)
      references.push_back(node);
  }
  return references;
}

Task<std::optional<SynchronizedClock::Sample>> SynchronizedClock::probe_reference(pb::NodeInfo reference) {
  const Duration timeout = !is_synchronized_ && saved_wall_offset_ ? kRestartProbeTimeout : kProbeTimeout;
  const Timestamp start = loop_.get_monotonic_time();
  const auto response =
      co_await call_rpc(network_, decode_endpoint(reference.rpc_endpoint()), kProbeClock, {}, timeout);
  const Duration round_trip = loop_.get_monotonic_time() - start;
  if (!response.ok() || round_trip > timeout) co_return std::nullopt;
  const Timestamp midpoint = start + round_trip / 2;
  Sample sample{midpoint, round_trip / 2 + 1, response->wall_time() - midpoint};
  if (response->cluster_time() != 0) sample.cluster_offset = response->cluster_time() - midpoint;
  co_return sample;
}

Task<std::vector<std::optional<SynchronizedClock::Sample>>> SynchronizedClock::probe_references(
    std::vector<pb::NodeInfo> references) {
  std::vector<Task<std::optional<Sample>>> probes;
  probes.reserve(references.size());
  for (pb::NodeInfo& reference : references) probes.push_back(probe_reference(std::move(reference)));
  return wait_for_all(loop_, std::move(probes));
}

Task<std::optional<Duration>> SynchronizedClock::load_wall_offset() {
  const auto content = co_await run_in_worker(
      loop_, WorkerPool::kDisk, [this] { return read_checked_file(disk_, kStatePath, kStateFormatVersion); });
  if (!content.ok() || content->size() != sizeof(Duration)) co_return std::nullopt;
  co_return load_unaligned<Duration>(content->data());
}

Task<> SynchronizedClock::save_wall_offset() {
  const Duration offset = get_wall_offset();
  if (saved_wall_offset_ && std::abs(offset - *saved_wall_offset_) < kMillisecond) co_return;
  const auto content = std::bit_cast<std::array<uint8_t, sizeof(Duration)>>(offset);
  const Status status = co_await run_in_worker(loop_, WorkerPool::kDisk, [&] {
    return replace_checked_file(disk_, kStatePath, kStateFormatVersion, content);
  });
  if (status.ok()) saved_wall_offset_ = offset;
}

}  // namespace callcap
