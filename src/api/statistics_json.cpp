#include "api/statistics_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/range_algebra.h"
#include "findings/findings.h"
#include "findings/media_path_json.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

// A running sniffer publishes its coverage sooner.
constexpr Duration kMaxCoverageDelay = 20 * kSecond;
constexpr size_t kMaxCauseCount = 1000;

Json make_mean_json(double sum, int64_t count) {
  return count <= 0 ? Json() : Json(std::round(sum / count * 1e4) / 1e4);
}

std::string get_code_name(uint32_t code) {
  if (code < kFirstFindingCode) return code == 0 ? "none" : std::to_string(code);
  const auto* kind = std::ranges::find(kFindingKinds, code, get_finding_code);
  return std::string(kind == std::end(kFindingKinds) ? "unknown" : *kind);
}

Json make_counts_json(const pb::Figures& figures, bool has_findings) {
  Json json = Json::object();
  for (int index = 0; index < figures.codes_size(); ++index) {
    if ((figures.codes(index) >= kFirstFindingCode) == has_findings)
      json[get_code_name(figures.codes(index))] = figures.code_counts(index);
  }
  return json;
}

// The times in which the statistics can lack calls.
class IncompleteTimes {
 public:
  IncompleteTimes(const StatisticsQuery& query, const Statistics& statistics,
                  const std::vector<NodeCoverage>& coverage, Timestamp now)
      : query_range_(query.range) {
    RangeSet unsealed_times;
    for (const Timestamp start : statistics.unsealed_intervals)
      unsealed_times.add_range({start, start + query.interval});
    for (const NodeCoverage& node : coverage) {
      // The index does not know the calls that a running sniffer has yet to publish.
      if (node.sniffer_until > now && node.covered_until + kMaxCoverageDelay >= now)
        unsealed_times.add_range({node.covered_until, now});
    }
    for (const TimeRange& range : unsealed_times.get_ranges())
      add_cause(range, "not_yet_sealed", "calls that started then count once they have ended and are sealed");
    for (const TimeRange& range : statistics.lost_times.get_ranges())
      add_cause(range, "index_rows_lost", "the index may have lost calls");
    add_cause({0, statistics.first_recorded_time}, "not_recorded", "an earlier release sealed the calls");
    for (const auto& [key, figures] : statistics.totals) {
      if (const int64_t count = get_sum(figures, Sum::kShedCount))
        add_cause({key.start, key.start + query.interval}, "shed", fmt::format("{} calls were shed", count));
    }
    for (const NodeCoverage& node : coverage) {
      for (const pb::ManifestGap& outage : node.outages)
        add_cause(from_proto(outage.range()), "outage", fmt::format("{}: {}", node.node, outage.reason()));
      if (const Timestamp end = std::min(now, node.sniffer_until);
          node.covered_until != 0 && node.covered_until + kMaxCoverageDelay < end)
        add_cause({node.covered_until, end}, "outage", node.node + ": node_down");
    }
  }

  bool overlaps_range(TimeRange range) const { return !times_.get_intersection(range).is_empty(); }
  Json take_causes() { return std::move(causes_); }

 private:
  void add_cause(TimeRange range, const char* reason, const std::string& message) {
    range = intersect_ranges(range, query_range_);
    if (range.is_empty()) return;
    times_.add_range(range);
    if (causes_.size() == kMaxCauseCount) return;
    causes_.push_back({{"start", format_time(range.start)},
                       {"end", format_time(range.end)},
                       {"reason", reason},
                       {"message", message}});
  }

  TimeRange query_range_;
  RangeSet times_;
  Json causes_ = Json::array();
};

}  // namespace

void add_figures_json(const pb::Figures& figures, Json& json) {
  const auto get_value = [&](Sum sum) { return get_sum(figures, sum); };
  const int64_t answered_count = get_value(Sum::kAnsweredCount);
  const double duration_seconds = get_value(Sum::kDurationMilliseconds) / 1e3;
  json["attempt_count"] = get_value(Sum::kAttemptCount);
  json["answered_count"] = answered_count;
  json["answer_ratio"] = make_mean_json(answered_count, get_value(Sum::kAttemptCount));
  json["total_duration_seconds"] = duration_seconds;
  json["mean_duration_seconds"] = make_mean_json(duration_seconds, answered_count);
  json["alerted_count"] = get_value(Sum::kAlertedCount);
  json["mean_post_dial_delay_seconds"] =
      make_mean_json(get_value(Sum::kPostDialMilliseconds) / 1e3, get_value(Sum::kAlertedCount));
  json["statuses"] = make_counts_json(figures, /*has_findings=*/false);
  json["rated_count"] = get_value(Sum::kRatedCount);
  json["mean_mos"] = make_mean_json(get_value(Sum::kMosTenths) / 10.0, get_value(Sum::kRatedCount));
  json["poor_audio_count"] = get_value(Sum::kPoorAudioCount);
  json["findings"] = make_counts_json(figures, /*has_findings=*/true);
}

Json make_statistics_json(const StatisticsQuery& query, const Statistics& statistics,
                          const std::vector<NodeCoverage>& coverage, Timestamp now) {
  const char* dimension = query.dimension == Dimension::kPeers ? "peer" : "node";
  IncompleteTimes incomplete_times(query, statistics, coverage, now);
  Json rows = Json::array();
  for (const auto& [key, figures] : statistics.rollups) {
    Json& row = rows.emplace_back(make_large_json_object());
    row["start"] = format_time(key.start);
    row[dimension] = key.name;
    row["direction"] = key.is_outbound ? "outbound" : "inbound";
    add_figures_json(figures, row);
    row["is_incomplete"] = incomplete_times.overlaps_range({key.start, key.start + query.interval});
  }
  Json json = make_large_json_object();
  json["by"] = dimension;
  json["since"] = format_time(query.range.start);
  json["until"] = format_time(query.range.end);
  json["interval_seconds"] = query.interval / kSecond;
  json["incomplete"] = incomplete_times.take_causes();
  json["rows"] = std::move(rows);
  return json;
}

}  // namespace callcap
