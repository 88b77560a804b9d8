#include "index/call_figures.h"

#include "base/hash.h"
#include "findings/stream_records.h"

namespace callcap {
namespace {

void add_sum(Sum sum, int64_t value, pb::Figures& figures) {
  if (value == 0) return;
  const int index = static_cast<int>(sum);
  auto& sums = *figures.mutable_sums();
  sums.Reserve(static_cast<int>(Sum::kShedCount) + 1);
  if (sums.size() <= index) sums.Resize(index + 1, 0);
  sums[index] += value;
}

void add_count(uint32_t code, int64_t count, pb::Figures& figures) {
  auto& codes = *figures.mutable_codes();
  auto& counts = *figures.mutable_code_counts();
  const int index = std::ranges::lower_bound(codes, code) - codes.begin();
  if (index == codes.size() || codes[index] != code) {
    codes.Add(code);
    counts.Add(0);
    std::rotate(codes.begin() + index, codes.end() - 1, codes.end());
    std::rotate(counts.begin() + index, counts.end() - 1, counts.end());
  }
  if ((counts[index] += count) != 0) return;
  codes.erase(codes.begin() + index);
  counts.erase(counts.begin() + index);
}

int64_t round_to_milliseconds(Duration duration) { return (duration + kMillisecond / 2) / kMillisecond; }

void add_attempt(const pb::CallRecord::Attempt& attempt, pb::Figures& figures) {
  add_sum(Sum::kAttemptCount, 1, figures);
  add_sum(Sum::kAnsweredCount, attempt.final_status() / 100 == 2, figures);
  add_sum(Sum::kDurationMilliseconds, round_to_milliseconds(attempt.duration()), figures);
  add_sum(Sum::kAlertedCount, attempt.post_dial_delay() != 0, figures);
  add_sum(Sum::kPostDialMilliseconds, round_to_milliseconds(attempt.post_dial_delay()), figures);
  add_count(attempt.final_status(), 1, figures);
}

void add_quality(const pb::CallRecord::Quality& quality, pb::Figures& figures) {
  for (const std::string& finding : quality.findings()) add_count(get_finding_code(finding), 1, figures);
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

uint32_t get_finding_code(std::string_view kind) { return kFirstFindingCode + hash_text(kind) % 1'000'000; }

int64_t get_sum(const pb::Figures& figures, Sum sum) {
  const int index = static_cast<int>(sum);
  return index < figures.sums_size() ? figures.sums(index) : 0;
}

void add_figures(const pb::Figures& figures, int factor, pb::Figures& total) {
  auto& sums = *total.mutable_sums();
  if (sums.size() < figures.sums_size()) sums.Resize(figures.sums_size(), 0);
  for (int index = 0; index < figures.sums_size(); ++index) sums[index] += factor * figures.sums(index);
  while (!sums.empty() && sums[sums.size() - 1] == 0) sums.RemoveLast();
  for (int index = 0; index < std::min(figures.codes_size(), figures.code_counts_size()); ++index)
    add_count(figures.codes(index), factor * figures.code_counts(index), total);
}

Rollups list_call_figures(const pb::CallRecord& record, Dimension dimension) {
  Rollups rollups;
  if (dimension == Dimension::kCalls) {
    add_sum(record.is_shed() ? Sum::kShedCount : Sum::kAttemptCount, 1, rollups[{}]);
    return rollups;
  }
  rollups = dimension == Dimension::kPeers || dimension == Dimension::kPeersByEnd ? list_peer_figures(record)
                                                                                  : list_node_figures(record);
  std::erase_if(
      rollups, [](const auto& entry) { return entry.second.sums().empty() && entry.second.codes().empty(); });
  return rollups;
}

}  // namespace callcap
