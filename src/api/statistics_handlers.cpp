#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>

#include "api/call_record_format.h"
#include "api/handlers.h"
#include "api/statistics_json.h"
#include "base/time_units.h"
#include "index/call_table_keys.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr uint32_t kExportPageSize = 10'000;
constexpr int64_t kDefaultIntervalCount = 100;

Status audit_query(const ApiRequest& request, std::string_view action) {
  return request.write_audit_entry(action,
                                   absl::StrJoin(request.http.parameters, " ", absl::PairFormatter("=")));
}

// Returns 0 for an empty `text`. A number is in seconds.
StatusOr<Duration> parse_interval(std::string text) {
  constexpr double kMaxDayCount = 3660;
  if (text.empty()) return 0;
  std::erase(text, ' ');
  double seconds = 0;
  if (absl::Duration duration; absl::ParseDuration(text, &duration)) {
    seconds = absl::ToDoubleSeconds(duration);
  } else if (text.ends_with('d') && absl::SimpleAtod(text.substr(0, text.size() - 1), &seconds)) {
    seconds *= to_seconds(kDay);
  } else if (!absl::SimpleAtod(text, &seconds)) {
    seconds = 0;
  }
  if (seconds >= 1 && seconds <= kMaxDayCount * to_seconds(kDay) && seconds == std::round(seconds))
    return static_cast<Duration>(seconds) * kSecond;
  return absl::InvalidArgumentError(
      fmt::format("interval is \"{}\", expected whole seconds such as 30s, 5m, 1h or 1d", text));
}

Duration choose_interval(TimeRange range) {
  for (const Duration interval : {kMinute, 5 * kMinute, 15 * kMinute, kHour, 6 * kHour}) {
    if (range.end - range.start <= kDefaultIntervalCount * interval) return interval;
  }
  return kDay;
}

StatusOr<std::vector<std::string>> parse_names(const std::string& text, bool are_peers) {
  std::set<std::string> names;
  for (const auto part : absl::StrSplit(text, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    const std::string name(part);
    const std::optional<IpAddress> address = parse_ip_address(name);
    if (are_peers && !address)
      return absl::InvalidArgumentError(fmt::format("peer is \"{}\", expected an IP address", name));
    names.insert(are_peers ? format_ip_address(*address) : escape_invalid_utf8(name));
  }
  return std::vector(names.begin(), names.end());
}

StatusOr<StatisticsQuery> parse_statistics_query(const ApiRequest& request, Timestamp now) {
  const HttpRequest& http = request.http;
  const std::string dimension = http.get_parameter("by");
  if (dimension != "peer" && dimension != "node")
    return absl::InvalidArgumentError(fmt::format("by is \"{}\", expected peer or node", dimension));
  const bool is_by_peer = dimension == "peer";
  if (const char* other = is_by_peer ? "node" : "peer"; http.parameters.contains(other))
    return absl::InvalidArgumentError(fmt::format("{0} needs by={0}", other));
  StatisticsQuery query{.dimension = is_by_peer ? Dimension::kPeers : Dimension::kNodes};
  ASSIGN_OR_RETURN(query.names, parse_names(http.get_parameter(dimension), is_by_peer));
  ASSIGN_OR_RETURN(query.interval, parse_interval(http.get_parameter("interval")));
  ASSIGN_OR_RETURN(query.range, request.get_time_range());
  query.range.end = std::min(query.range.end, round_down(now, kMinute) + kMinute);
  if (query.range.start == 0) {
    // Seconds need the call records, of which a day has too many.
    query.range.start =
        query.range.end - (query.interval % kMinute == 0 ? kDay : kDefaultIntervalCount * query.interval);
  }
  // After a raised retention, the index's horizon is later than this node's.
  ApiBackend& backend = request.backend;
  const StatusOr<Timestamp> index_horizon =
      backend.run_on_loop([&] { return backend.index.read_retention_horizon(); });
  RETURN_IF_ERROR(to_unavailable(index_horizon.status()));
  query.range.start =
      std::max({query.range.start, backend.node.get_retention_horizon(), *index_horizon, Timestamp{0}});
  query.range.end = std::max(query.range.end, query.range.start);
  if (query.interval == 0) query.interval = choose_interval(query.range);
  return query;
}

}  // namespace

ApiResult get_statistics(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  const Timestamp now = backend.node.clock.get_time();
  ASSIGN_OR_RETURN(const StatisticsQuery query, parse_statistics_query(request, now));
  RETURN_IF_ERROR(audit_query(request, "stats"));
  // No call has started later, and a whole day takes the fewest rollups.
  StatisticsQuery whole_query = query;
  if (query.range.end > now) whole_query.range.end = round_down(now, kDay) + kDay;
  StatusOr<std::vector<NodeCoverage>> coverage;
  ASSIGN_OR_RETURN(const Statistics statistics, backend.run_on_loop([&]() -> Task<StatusOr<Statistics>> {
    const auto coverage_read = start_task(backend.node.loop, backend.index.get_coverage());
    StatusOr<Statistics> result = co_await backend.index.read_statistics(whole_query);
    co_await coverage_read.wait_until_ready();
    coverage = coverage_read.get_value();
    co_return result;
  }));
  RETURN_IF_ERROR(to_unavailable(coverage.status()));
  return make_json_response(make_statistics_json(query, statistics, *coverage, now));
}

ApiResult export_calls(const ApiRequest& request) {
  const HttpRequest& http = request.http;
  const std::string format = http.get_parameter("format");
  if (!format.empty() && format != "ndjson" && format != "csv")
    return absl::InvalidArgumentError(fmt::format("format is \"{}\", expected ndjson or csv", format));
  ExportQuery query{.cursor = http.get_parameter("cursor")};
  ASSIGN_OR_RETURN(query.start_range, request.get_time_range());
  ASSIGN_OR_RETURN(query.follows, http.get_flag("follow"));
  ASSIGN_OR_RETURN(query.page_size, http.get_integer("page_size", 1, kExportPageSize, kExportPageSize));
  ASSIGN_OR_RETURN(const ExportPage page,
                   request.backend.run_on_loop([&] { return request.backend.index.export_calls(query); }));
  auto body = std::async(std::launch::async, format == "csv" ? format_csv_records : format_ndjson_records,
                         std::span(page.calls));
  // A follower asks every second, also if there are no calls.
  if (query.cursor.empty() || !page.calls.empty()) RETURN_IF_ERROR(audit_query(request, "export"));
  HttpResponse response{200, format == "csv" ? "text/csv; charset=utf-8" : "application/x-ndjson",
                        body.get()};
  response.headers = {{"Callcap-Cursor", page.cursor},
                      {"Callcap-Has-More", page.has_more ? "true" : "false"}};
  return response;
}

}  // namespace callcap
