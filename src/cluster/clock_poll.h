#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>

#include "cluster/cluster_view.h"

namespace callcap {

// Two cluster times agree if they differ by at most this, plus the errors of their samples.
inline constexpr Duration kClockTolerance = 100 * kMillisecond;
// Two wall clocks, or a wall clock and cluster time, agree if they differ by at most this.
inline constexpr Duration kWallClockTolerance = kMinute;

// The nodes that are asked for the time, in their order of precedence.
struct ClockSources {
  explicit ClockSources(const ClusterView& view);

  bool contains_node(std::string_view name) const;

  std::vector<pb::NodeInfo> references;  // The first index nodes by name of each site.
  std::vector<pb::NodeInfo> witnesses;   // Further nodes, for when the references have no majority.
};

// A source's answer to a probe.
struct ClockSample {
  pb::NodeInfo source;
  Timestamp monotonic_time = 0;  // Of this node, in the middle of the round trip.
  Duration error = 0;            // Half of the round trip.
  pb::ClockProbeResponse reading;

  bool has_cluster_time() const { return reading.cluster_time() != 0; }
  // Offsets are from this node's monotonic clock.
  Duration get_cluster_offset() const { return reading.cluster_time() - monotonic_time; }
  Duration get_wall_offset() const { return reading.wall_time() - monotonic_time; }
  bool agrees_with(Duration offset, Duration offset_error = 0) const;
  // True if the cluster time derives from a leader that still reaches a majority.
  bool is_fresh() const;
};

// The two middle votes for a wall offset. They are equal if the number of votes is odd.
struct MedianOffsets {
  Duration lower = 0;
  Duration upper = 0;

  bool is_precise() const { return upper - lower <= kClockTolerance; }
  Duration find_nearest(Duration offset) const { return std::clamp(offset, lower, upper); }
};

// The answers to one round of probes, and the majorities among them.
class ClockPoll {
 public:
  explicit ClockPoll(const ClockSources& sources);

  // Each takes the answers in the order of their sources. The references come first.
  void add_reference_samples(std::vector<ClockSample> samples);
  void add_witness_samples(std::vector<ClockSample> samples);
  const std::vector<ClockSample>& get_samples() const { return samples_; }

  // True if most references, or most sources, have answered.
  bool has_majority() const;
  // True if as many samples agree on a cluster time as make a majority of the references.
  bool has_agreed_time() const;

  // Each returns the median wall offset, unless no majority answered or the clocks of one failure domain
  // could determine it.
  std::optional<MedianOffsets> find_reference_wall_offset() const;
  std::optional<MedianOffsets> find_source_wall_offset() const;

  // Returns the sample to follow, or null. Of the eligible cluster times with the most agreement, it is the
  // first that is fresh. That of `local_node` counts as fresh if the poll has a majority.
  const ClockSample* choose_leader(std::string_view local_node,
                                   const std::function<bool(Duration offset)>& is_eligible) const;

 private:
  size_t count_agreeing_samples(const ClockSample& sample) const;
  // The machines of a domain can share a wrong time server. With too few domains, each node has a vote.
  bool votes_by_domain() const { return reference_domain_count_ >= 2 && domain_count_ >= 3; }
  std::optional<MedianOffsets> find_median_wall_offset(std::span<const ClockSample> samples,
                                                       size_t voter_count) const;

  size_t reference_count_;
  size_t witness_count_;
  size_t reference_domain_count_;
  size_t domain_count_;
  size_t reference_sample_count_ = 0;
  std::vector<ClockSample> samples_;
};

}  // namespace callcap
