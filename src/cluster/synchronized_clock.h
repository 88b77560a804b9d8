#pragma once

#include <mutex>

#include "cluster/clock_poll.h"
#include "cluster/cluster_clock.h"
#include "cluster/peers.h"
#include "cluster/skipped_time.h"
#include "runtime/disk.h"

namespace callcap {

inline constexpr RpcMethod<pb::Empty, pb::ClockProbeResponse> kProbeClock{"clock.probe"};

// Keeps cluster time by probing the ClockSources. docs/design/cluster-time.md has the rules.
class SynchronizedClock : public ClusterClock {
 public:
  // Running roles cannot follow a step of the time. If one is needed, the clock becomes unconfirmed and calls
  // `request_restart`, and its successor starts with the new time.
  SynchronizedClock(std::string node, EventLoop& loop, Network& network, Disk& disk, Membership& membership,
                    std::function<void()> request_restart);

  // Returns once there is a time, and keeps it synchronized from then on. A node that has run before does not
  // wait for unreachable sources, so its time may be unconfirmed. A new cluster waits for
  // `min_reference_count` index nodes.
  Task<> synchronize_time(size_t min_reference_count);

  Timestamp get_time() const override;
  Duration get_monotonic_offset() const override;
  Duration get_wall_offset() const override;
  Duration get_error_bound() const override;
  bool is_confirmed() const override;
  Timestamp subtract_elapsed_time(Duration duration) const override;
  uint32_t get_timeline() const override { return timeline_; }
  void set_has_calls(bool has_calls) override { has_calls_ = has_calls; }
  void report_status(pb::NodeStatus& status) const override;

 private:
  // The offset moves from `start_offset` to `target_offset` at a constant rate.
  struct Adjustment {
    Timestamp monotonic_time = 0;
    Duration start_offset = 0;
    Duration target_offset = 0;
    Duration target_error = 0;
    int64_t rate_ppm = 0;

    Duration get_offset(Timestamp now) const;
    Duration get_target_error(Timestamp now) const;
  };

  pb::ClockProbeResponse read_clocks() const;
  Task<std::optional<ClockSample>> probe_source(pb::NodeInfo source);
  Task<std::vector<ClockSample>> probe_sources(std::vector<pb::NodeInfo> sources);
  Task<ClockPoll> poll_sources(const ClockSources& sources);
  Task<std::optional<ClockSample>> refine_sample(ClockSample best);

  Task<> run_rounds();
  // `proposed_offset` is the new cluster time that the previous poll gave, if any.
  Task<> run_round(std::optional<Duration> proposed_offset = std::nullopt);
  bool is_step_deferred() const;
  bool is_overruled(Duration offset, const ClockPoll& poll) const;
  void follow_skipped_time(const ClockPoll& poll);
  void follow_sample(const ClockSample& sample);
  void follow_wall_clocks(const ClockPoll& poll);
  std::optional<Duration> choose_wall_offset(const ClockPoll& poll) const;
  std::optional<ClockSample> define_time(const ClockPoll& poll) const;
  Task<> adopt_sample(ClockSample sample);

  Task<> load_state();
  Task<> save_state(Timestamp monotonic_time, pb::ClockProbeResponse reading);

  void set_reading(Timestamp monotonic_time, const pb::ClockProbeResponse& reading);
  void set_skipped_time(SkippedTime skipped_time);
  Adjustment get_adjustment() const;
  void slew_offset(Duration target_offset, Duration target_error, int64_t rate_ppm);

  std::string node_;
  EventLoop& loop_;
  Network& network_;
  Disk& disk_;
  Membership& membership_;
  std::function<void()> request_restart_;
  const uint64_t monotonic_clock_id_;
  const Timestamp start_time_ = loop_.get_monotonic_time();
  size_t min_reference_count_ = 0;
  bool has_run_before_ = false;
  bool has_started_ = false;  // synchronize_time has returned.
  bool has_calls_ = false;
  bool is_refuted_ = false;
  // The time was confirmed once, and this monotonic clock has measured it since.
  bool is_measured_ = false;
  std::optional<Timestamp> time_before_boot_;  // The last saved time, unless `is_measured_`.
  uint32_t timeline_before_boot_ = 0;
  // The monotonic time at which the leader is last known to have reached a majority.
  std::atomic<Timestamp> confirmation_time_ = -kMaxTimestamp;
  std::atomic<uint32_t> timeline_ = 0;
  // The monotonic time at which another node last answered a probe, and the error of any later probe.
  Timestamp answer_time_ = -kMaxTimestamp;
  Status probe_status_;

  mutable std::mutex mutex_;  // Guards the next members. Only the event loop modifies them.
  Adjustment adjustment_;
  SkippedTime skipped_time_;
};

}  // namespace callcap
