#include "cluster/clock_poll.h"

#include <algorithm>
#include <set>

namespace callcap {
namespace {

constexpr size_t kMaxReferenceCount = 5;
constexpr size_t kMaxWitnessCount = 6;
// Several probe intervals.
constexpr Duration kMaxFreshHoldover = 15 * kSecond;
// Of two clocks that differ by more, either could be the wrong one.
constexpr Duration kMaxPairDifference = kSecond;

size_t count_failure_domains(std::span<const pb::NodeInfo> nodes,
                             std::span<const pb::NodeInfo> further_nodes = {}) {
  std::set<std::string_view> domains;
  for (const auto& list : {nodes, further_nodes}) {
    for (const pb::NodeInfo& node : list) domains.insert(node.failure_domain());
  }
  return domains.size();
}

}  // namespace

ClockSources::ClockSources(const ClusterView& view) {
  // Sites take turns, and so do the failure domains of each, so that no site or domain of three or more has a
  // majority of the references.
  std::map<std::string_view, size_t> domain_counts;
  std::multimap<size_t, const pb::NodeInfo*> domain_turns;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (node.is_index() && !node.is_decommissioned())
      domain_turns.emplace(domain_counts[node.failure_domain()]++, &node);
  }
  std::map<std::string_view, size_t> index_counts;
  std::multimap<size_t, const pb::NodeInfo*> turns;
  for (const auto& [turn, node] : domain_turns) turns.emplace(index_counts[node->site()]++, node);
  for (const auto& [turn, node] : turns) {
    if (references.size() < kMaxReferenceCount) references.push_back(*node);
  }

  std::vector<const pb::NodeInfo*> others;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (!node.is_decommissioned() && !contains_node(node.name())) others.push_back(&node);
  }
  // Nodes of one site, and nodes with adjacent names, tend to fail together.
  std::ranges::sort(others, {},
                    [](const pb::NodeInfo* node) { return std::tie(node->site(), node->name()); });
  const size_t witness_count = std::min(others.size(), kMaxWitnessCount);
  for (size_t index = 0; index < witness_count; ++index)
    witnesses.push_back(*others[index * others.size() / witness_count]);
}

bool ClockSources::contains_node(std::string_view name) const {
  const auto has_name = [&](const pb::NodeInfo& node) { return node.name() == name; };
  return std::ranges::any_of(references, has_name) || std::ranges::any_of(witnesses, has_name);
}

bool ClockSample::agrees_with(Duration offset, Duration offset_error) const {
  return has_cluster_time() &&
         std::abs(get_cluster_offset() - offset) <= kClockTolerance + error + offset_error;
}

bool ClockSample::is_fresh() const { return reading.holdover() <= kMaxFreshHoldover; }

ClockPoll::ClockPoll(const ClockSources& sources)
    : reference_count_(sources.references.size()),
      witness_count_(sources.witnesses.size()),
      reference_domain_count_(count_failure_domains(sources.references)),
      domain_count_(count_failure_domains(sources.references, sources.witnesses)) {}

void ClockPoll::add_reference_samples(std::vector<ClockSample> samples) {
  samples_ = std::move(samples);
  reference_sample_count_ = samples_.size();
}

void ClockPoll::add_witness_samples(std::vector<ClockSample> samples) {
  std::ranges::move(samples, std::back_inserter(samples_));
}

bool ClockPoll::has_majority() const {
  return 2 * reference_sample_count_ > reference_count_ ||
         2 * samples_.size() > reference_count_ + witness_count_;
}

bool ClockPoll::has_agreed_time() const {
  return std::ranges::any_of(samples_, [&](const ClockSample& sample) {
    return 2 * count_agreeing_samples(sample) > reference_count_;
  });
}

std::optional<MedianOffsets> ClockPoll::find_reference_wall_offset() const {
  return find_median_wall_offset(std::span(samples_).first(reference_sample_count_),
                                 votes_by_domain() ? reference_domain_count_ : reference_count_);
}

std::optional<MedianOffsets> ClockPoll::find_source_wall_offset() const {
  return find_median_wall_offset(samples_,
                                 votes_by_domain() ? domain_count_ : reference_count_ + witness_count_);
}

std::optional<MedianOffsets> ClockPoll::find_median_wall_offset(std::span<const ClockSample> samples,
                                                                size_t voter_count) const {
  std::map<std::string_view, std::vector<Duration>> voter_offsets;
  for (const ClockSample& sample : samples) {
    const pb::NodeInfo& source = sample.source;
    voter_offsets[votes_by_domain() ? source.failure_domain() : source.name()].push_back(
        sample.get_wall_offset());
  }
  if (2 * voter_offsets.size() <= voter_count) return std::nullopt;
  std::vector<Duration> votes;
  for (auto& [voter, offsets] : voter_offsets) {
    std::ranges::sort(offsets);
    votes.push_back(offsets[(offsets.size() - 1) / 2]);
  }
  std::ranges::sort(votes);
  const Duration tolerance =
      votes.size() == 2 && witness_count_ > 0 ? kMaxPairDifference : kWallClockTolerance;
  const MedianOffsets medians{votes[(votes.size() - 1) / 2], votes[votes.size() / 2]};
  if (medians.upper - medians.lower > tolerance) return std::nullopt;
  return medians;
}

const ClockSample* ClockPoll::choose_leader(std::string_view local_node,
                                            const std::function<bool(Duration)>& is_eligible) const {
  const ClockSample* leader = nullptr;
  std::tuple<size_t, bool, bool> leader_rank;
  for (const ClockSample& sample : samples_) {
    if (!sample.has_cluster_time() || !is_eligible(sample.get_cluster_offset())) continue;
    // A node that was cut off has drifted, so it leads only if no other is fresh.
    const bool can_lead = sample.source.name() == local_node ? has_majority() : sample.is_fresh();
    const std::tuple rank(count_agreeing_samples(sample), can_lead, can_lead && sample.is_fresh());
    if (rank > leader_rank) std::tie(leader, leader_rank) = std::pair(&sample, rank);
  }
  return leader;
}

size_t ClockPoll::count_agreeing_samples(const ClockSample& sample) const {
  if (!sample.has_cluster_time()) return 0;
  return std::ranges::count_if(samples_, [&](const ClockSample& other) {
    return other.agrees_with(sample.get_cluster_offset(), sample.error);
  });
}

}  // namespace callcap
