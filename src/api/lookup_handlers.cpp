#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "findings/findings.h"
#include "manifest/manifest_json.h"
#include "protocol/pasted_text.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxListedOutageCount = 100;

pb::ManifestGap make_lag_gap(const NodeCoverage& node, Timestamp now, const char* reason,
                             const char* message) {
  pb::ManifestGap gap;
  gap.set_node(node.node);
  gap.mutable_range()->set_start(node.covered_until);
  gap.mutable_range()->set_end(now);
  gap.set_reason(reason);
  gap.set_message(message);
  return gap;
}

// Returns the time ranges in which a call could have been missed, newest first.
std::vector<pb::ManifestGap> list_outages(const std::vector<NodeCoverage>& coverage, Timestamp now) {
  std::vector<pb::ManifestGap> outages;
  for (const NodeCoverage& node : coverage) {
    outages.insert(outages.end(), node.outages.begin(), node.outages.end());
    const bool is_lag_listed =
        !node.outages.empty() && node.outages.front().range().end() > node.covered_until;
    if (is_lag_listed || now - node.covered_until <= kMaxNormalIndexLag) continue;
    outages.push_back(
        make_lag_gap(node, now, "index_lag", "the node is down, or its records have not reached the index"));
  }
  std::ranges::stable_sort(outages, std::greater(),
                           [](const pb::ManifestGap& gap) { return gap.range().end(); });
  return outages;
}

// Returns each lag of up to kMaxNormalIndexLag, longest first. It can be the start of an outage.
std::vector<pb::ManifestGap> list_normal_lags(const std::vector<NodeCoverage>& coverage, Timestamp now) {
  std::vector<pb::ManifestGap> lags;
  for (const NodeCoverage& node : coverage) {
    if (now - node.covered_until > kMaxNormalIndexLag) continue;
    lags.push_back(make_lag_gap(node, now, "not_yet_indexed", "the node has not yet published this range"));
  }
  std::ranges::stable_sort(lags, {}, [](const pb::ManifestGap& gap) { return gap.range().start(); });
  return lags;
}

ApiResult report_not_found(ApiBackend& backend, const std::string& identifier) {
  const auto coverage = backend.run_on_loop([&] { return backend.index.get_coverage(); });
  RETURN_IF_ERROR(to_unavailable(coverage.status()));
  const Timestamp now = backend.node.clock.get_time();
  const std::string horizon = format_time(now - backend.node.retention);
  std::vector<pb::ManifestGap> outages = list_outages(*coverage, now);
  const std::vector<pb::ManifestGap> lags = list_normal_lags(*coverage, now);
  std::string message =
      fmt::format("no call with Call-ID \"{}\" was found; calls are retained since {}", identifier, horizon);
  if (!outages.empty()) message += fmt::format("; capture outages that could hide it: {}", outages.size());
  if (!lags.empty()) {
    message += fmt::format("; a call that began after {} may not be indexed yet",
                           format_time(lags.front().range().start()));
  }
  Json body = {{"state", "not_found"},
               {"message", message},
               {"retention_horizon", horizon},
               {"outage_count", outages.size()},
               {"outages", Json::array()}};
  outages.insert(outages.end(), lags.begin(), lags.end());
  for (const pb::ManifestGap& outage :
       std::span(outages).first(std::min(outages.size(), kMaxListedOutageCount))) {
    body["outages"].push_back(make_gap_json(outage));
  }
  return make_json_response(body, 404);
}

HttpResponse report_multiple_matches(const std::vector<pb::Manifest>& manifests) {
  Json calls = Json::array();
  for (const pb::Manifest& manifest : manifests) {
    const Json call = make_manifest_json(manifest);
    Json& summary = calls.emplace_back();
    for (const char* key : {"id", "state", "start", "from", "to"}) summary[key] = call.value(key, Json());
  }
  const std::string message =
      fmt::format("{} calls used this Call-ID: request one by its id", manifests.size());
  return make_json_response({{"state", "multiple_matches"}, {"message", message}, {"calls", calls}}, 300);
}

HttpResponse report_not_yet_sealed(const pb::Manifest& manifest, Timestamp now) {
  constexpr Duration kShortestSealDelay = 40 * kSecond;
  constexpr Duration kMaxRetryDelay = 10 * kSecond;

  Json body = make_manifest_json(manifest);
  const bool has_ended = manifest.end() != 0;
  body["message"] =
      has_ended ? fmt::format("the call is not yet sealed: it ended at {} and is sealed within 60 s of that",
                              format_time(manifest.end()))
                : "the call is not yet sealed: it is in progress and is sealed within 60 s of its end";
  const Duration delay = has_ended ? manifest.end() + kShortestSealDelay - now : kMaxRetryDelay;
  HttpResponse response = make_json_response(body, 409);
  response.headers["Retry-After"] = std::to_string(std::clamp(delay, kSecond, kMaxRetryDelay) / kSecond);
  return response;
}

HttpResponse report_not_captured(const pb::Manifest& manifest) {
  const pb::Record& record = manifest.shed();
  Json body = make_manifest_json(manifest);
  body.update({{"message", fmt::format("the call was not captured: node {} shed it at {} ({})", record.node(),
                                       format_time(record.time()), record.shed().reason())},
               {"node", record.node()},
               {"time", format_time(record.time())},
               {"reason", record.shed().reason()}});
  return make_json_response(body, 410);
}

StatusOr<SearchQuery> parse_search_query(const ApiRequest& request) {
  const HttpRequest& http = request.http;
  SearchQuery query{.from_number = parse_pasted_number(http.get_parameter("from")),
                    .to_number = parse_pasted_number(http.get_parameter("to")),
                    .node = http.get_parameter("node"),
                    .finding = http.get_parameter("finding"),
                    .page_token = http.get_parameter("page_token")};
  ASSIGN_OR_RETURN(query.start_range, request.get_time_range());
  ASSIGN_OR_RETURN(query.final_status, http.get_integer("status", 200, 699, 0));
  ASSIGN_OR_RETURN(query.page_size, http.get_integer("page_size", 1, kMaxPageSize, kDefaultPageSize));
  if (!query.finding.empty() && std::ranges::count(kFindingKinds, query.finding) == 0) {
    return absl::InvalidArgumentError(
        fmt::format("finding is \"{}\", expected one of {}", query.finding, fmt::join(kFindingKinds, ", ")));
  }
  return query;
}

Json make_summary_json(const CallSummary& call) {
  return {{"id", call.id},
          {"call_id", call.call_id},
          {"state", get_state_name(call.state)},
          {"from", call.from_number},
          {"to", call.to_number},
          {"start", format_time(call.start)},
          {"end", call.end == 0 ? Json() : Json(format_time(call.end))},
          {"final_status", call.final_status},
          {"nodes", call.nodes},
          {"findings", call.finding_kinds}};
}

}  // namespace

ApiResult handle_call_request(const ApiRequest& request, CallHandler handler) {
  ApiBackend& backend = request.backend;
  const std::string identifier = parse_pasted_call_id(request.argument);
  auto manifests = backend.run_on_loop([&] { return backend.index.find_calls(identifier); });
  RETURN_IF_ERROR(to_unavailable(manifests.status()));
  if (manifests->empty()) return report_not_found(backend, identifier);
  if (manifests->size() > 1) return report_multiple_matches(*manifests);
  pb::Manifest& manifest = manifests->front();
  if (manifest.state() == pb::Manifest::NOT_YET_SEALED)
    return report_not_yet_sealed(manifest, backend.node.clock.get_time());
  // The record of a shed call holds its numbers, so it can be erased too.
  if (manifest.state() == pb::Manifest::NOT_CAPTURED && handler != delete_call)
    return report_not_captured(manifest);
  return handler(request, std::move(manifest));
}

ApiResult get_manifest(const ApiRequest& request, pb::Manifest manifest) {
  RETURN_IF_ERROR(request.write_audit_entry("show", manifest.id()));
  return make_json_response(make_manifest_json(manifest));
}

ApiResult search_calls(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const SearchQuery query, parse_search_query(request));
  RETURN_IF_ERROR(request.write_audit_entry(
      "search", absl::StrJoin(request.http.parameters, " ", absl::PairFormatter("="))));
  ASSIGN_OR_RETURN(const SearchPage page,
                   backend.run_on_loop([&] { return backend.index.search_calls(query); }));
  Json calls = Json::array();
  for (const CallSummary& call : page.calls) calls.push_back(make_summary_json(call));
  return make_page_response("calls", calls, page.next_page_token);
}

}  // namespace callcap
