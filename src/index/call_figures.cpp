#include "index/call_figures.h"

#include "findings/stream_records.h"

namespace callcap {
namespace {

using Counts = google::protobuf::RepeatedPtrField<pb::Figures::Count>;

void add_sum(Sum sum, int64_t value, pb::Figures& figures) {
  const int index = static_cast<int>(sum);
  auto& sums = *figures.mutable_sums();
  if (sums.size() <= index) sums.Resize(index + 1, 0);
  sums[index] += value;
  while (!sums.empty() && sums[sums.size() - 1] == 0) sums.RemoveLast();
}

// `counts` is sorted by name.
void add_count(const std::string& name, int64_t count, Counts& counts) {
  const int index = std::ranges::lower_bound(counts, name, {}, &pb::Figures::Count::name) - counts.begin();
  if (index == counts.size() || counts[index].name() != name) {
    counts.Add()->set_name(name);
    std::rotate(counts.pointer_begin() + index, counts.pointer_end() - 1, counts.pointer_end());
  }
  counts[index].set_count(counts[index].count() + count);
  if (counts[index].count() == 0) counts.DeleteSubrange(index, 1);
}

int64_t round_to_milliseconds(Duration duration) { return (duration + kMillisecond / 2) / kMillisecond; }

void add_attempt(const pb::CallRecord::Attempt& attempt, pb::Figures& figures) {
  add_sum(Sum::kAttemptCount, 1, figures);
  add_sum(Sum::kAnsweredCount, attempt.final_status() / 100 == 2, figures);
  add_sum(Sum::kDurationMilliseconds, round_to_milliseconds(attempt.duration()), figures);
  add_sum(Sum::kAlertedCount, attempt.post_dial_delay() != 0, figures);
  add_sum(Sum::kPostDialMilliseconds, round_to_milliseconds(attempt.post_dial_delay()), figures);
  add_count(attempt.final_status() == 0 ? "none" : std::to_string(attempt.final_status()), 1,
            *figures.mutable_statuses());
}

void add_quality(const pb::CallRecord::Quality& quality, pb::Figures& figures) {
  for (const std::string& finding : quality.findings()) add_count(finding, 1, *figures.mutable_findings());
  if (quality.mos_tenths() == 0) return;
  add_sum(Sum::kRatedCount, 1, figures);
  add_sum(Sum::kMosTenths, quality.mos_tenths(), figures);
  add_sum(Sum::kPoorAudioCount, quality.mos_tenths() < kMinFairMosTenths, figures);
}

// A mirror port sees attempts between two peers, which count for both.
Rollups list_peer_figures(const pb::CallRecord& record) {
  Rollups rollups;
  for (const pb::CallRecord::Attempt& attempt : record.attempts()) {
    for (const bool is_outbound : {false, true}) {
      if (!(is_outbound ? attempt.destination_node() : attempt.source_node()).empty()) continue;
      const IpAddress peer = get_address(is_outbound ? attempt.destination() : attempt.source());
      pb::Figures& figures = rollups[{0, format_ip_address(peer), is_outbound}];
      add_attempt(attempt, figures);
      add_quality(attempt.quality(), figures);
    }
  }
  return rollups;
}

// A node that carries only media has the call's quality, as inbound, and no attempts.
Rollups list_node_figures(const pb::CallRecord& record) {
  Rollups rollups;
  for (const pb::CallRecord::Attempt& attempt : record.attempts()) {
    if (!attempt.destination_node().empty())
      add_attempt(attempt, rollups[{0, attempt.destination_node(), false}]);
    if (!attempt.source_node().empty()) add_attempt(attempt, rollups[{0, attempt.source_node(), true}]);
  }
  for (const std::string& node : record.nodes()) {
    if (!rollups.contains({0, node, true})) rollups.try_emplace({0, node, false});
  }
  for (auto& [key, figures] : rollups) add_quality(record.quality(), figures);
  return rollups;
}

}  // namespace

int64_t get_sum(const pb::Figures& figures, Sum sum) {
  const int index = static_cast<int>(sum);
  return index < figures.sums_size() ? figures.sums(index) : 0;
}

void add_figures(const pb::Figures& figures, int factor, pb::Figures& total) {
  for (int index = figures.sums_size() - 1; index >= 0; --index)
    add_sum(static_cast<Sum>(index), factor * figures.sums(index), total);
  for (const pb::Figures::Count& entry : figures.statuses())
    add_count(entry.name(), factor * entry.count(), *total.mutable_statuses());
  for (const pb::Figures::Count& entry : figures.findings())
    add_count(entry.name(), factor * entry.count(), *total.mutable_findings());
}

Rollups list_call_figures(const pb::CallRecord& record, Dimension dimension) {
  Rollups rollups;
  if (dimension == Dimension::kCalls) {
    add_sum(record.is_shed() ? Sum::kShedCount : Sum::kAttemptCount, 1, rollups[{}]);
    return rollups;
  }
  rollups = dimension == Dimension::kPeers ? list_peer_figures(record) : list_node_figures(record);
  std::erase_if(rollups, [](const auto& entry) { return entry.second.ByteSizeLong() == 0; });
  return rollups;
}

}  // namespace callcap
