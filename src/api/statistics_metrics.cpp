#include "api/statistics_metrics.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/monitoring.h"
#include "api/statistics_json.h"
#include "index/call_statistics.h"
#include "index/call_table_keys.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kWindowDuration = 5 * kMinute;
// The other metrics must not wait for the index.
constexpr Duration kCollectionTimeout = kSecond;

struct Gauge {
  const char* name;
  const char* field;  // Of add_figures_json.
  const char* help;
  const char* item_label = nullptr;  // Set if the field is an object of counts.
};

constexpr Gauge kGauges[] = {
    {"attempts", "attempt_count", "Attempts"},
    {"answered_attempts", "answered_count", "Answered attempts"},
    {"attempts_by_status", "statuses", "Attempts by the class of their final status", "status"},
    {"mean_duration_seconds", "mean_duration_seconds", "Mean duration of the answered attempts"},
    {"mean_post_dial_delay_seconds", "mean_post_dial_delay_seconds", "Mean time from INVITE to 18x or 2xx"},
    {"rated_calls", "rated_count", "Calls with audio"},
    {"poor_audio_calls", "poor_audio_count", "Calls with a MOS below 3.5"},
    {"mean_mos", "mean_mos", "Mean MOS"},
    {"findings", "findings", "Calls by finding", "kind"},
};

Rollups sum_busiest_names(const Rollups& rollups, size_t max_name_count) {
  std::map<std::string, int64_t> counts;
  for (const auto& [key, figures] : rollups)
    counts[key.name] += std::max(get_sum(figures, Sum::kAttemptCount), get_sum(figures, Sum::kRatedCount));
  std::vector<std::pair<std::string, int64_t>> ranking(counts.begin(), counts.end());
  std::ranges::stable_sort(ranking, std::greater(), [](const auto& entry) { return entry.second; });
  for (size_t index = max_name_count; index < ranking.size(); ++index) counts.erase(ranking[index].first);
  Rollups sums;
  for (const auto& [key, figures] : rollups)
    add_figures(figures, 1, sums[{0, counts.contains(key.name) ? key.name : "other", key.is_outbound}]);
  return sums;
}

Json sum_status_classes(const Json& statuses) {
  Json classes = Json::object();
  for (const auto& [status, count] : statuses.items()) {
    const std::string name = status == "none" ? status : status.substr(0, 1) + "xx";
    classes[name] = classes.value(name, int64_t{0}) + count.get<int64_t>();
  }
  return classes;
}

Task<std::string> read_metrics(NodeContext& context, Dimension dimension) {
  QuorumClient quorum(context, kCollectionTimeout);
  const Timestamp minute = round_down(context.clock.get_time(), kMinute);
  const StatisticsQuery query{dimension, {minute - kWindowDuration, minute + kMinute}, kMinute};
  const StatusOr<Statistics> statistics = co_await read_call_statistics(context, quorum, query);
  if (!statistics.ok()) co_return "";
  co_return co_await run_in_worker(context.loop, WorkerPool::kQuery, [&] {
    return dimension == Dimension::kPeersByEnd
               ? format_statistics_metrics("peer", statistics->rollups, kMaxPeerLabelCount)
               : format_statistics_metrics("node", statistics->rollups, kMaxNodeLabelCount);
  });
}

}  // namespace

std::string format_statistics_metrics(const std::string& label, const Rollups& rollups,
                                      size_t max_name_count) {
  std::vector<std::pair<std::string, Json>> series;  // With its labels.
  for (const auto& [key, figures] : sum_busiest_names(rollups, max_name_count)) {
    Json json;
    add_figures_json(figures, json);
    json["statuses"] = sum_status_classes(json["statuses"]);
    series.emplace_back(fmt::format("{},direction=\"{}\"", format_label(label, key.name),
                                    key.is_outbound ? "outbound" : "inbound"),
                        std::move(json));
  }
  std::string text;
  for (const Gauge& gauge : kGauges) {
    const std::string name = fmt::format("{}_{}", label, gauge.name);
    text += format_gauge_header(
        name, fmt::format("{}, of the calls that ended in the last 5 minutes.", gauge.help));
    for (const auto& [labels, json] : series) {
      // The items of a number are that number, and null has none.
      for (const auto& [item, value] : json.at(gauge.field).items()) {
        text += fmt::format("callcap_{}{{{}{}}} {}\n", name, labels,
                            gauge.item_label ? ',' + format_label(gauge.item_label, item) : "", value.dump());
      }
    }
  }
  return text;
}

Task<std::string> collect_statistics_metrics(NodeContext& context) {
  const Timestamp deadline = context.loop.get_monotonic_time() + kCollectionTimeout;
  const std::array reads = {start_task(context.loop, read_metrics(context, Dimension::kPeersByEnd)),
                            start_task(context.loop, read_metrics(context, Dimension::kNodesByEnd))};
  std::string text;
  for (const Future<std::string>& read : reads) {
    const bool is_ready = co_await read.wait_until_ready(deadline - context.loop.get_monotonic_time());
    if (is_ready) text += read.get_value();
  }
  co_return text;
}

}  // namespace callcap
