#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/early_seal_lookup.h"
#include "api/handlers.h"
#include "api/header_query.h"
#include "api/new_call_lookup.h"
#include "base/hash.h"
#include "dump/dump_writer.h"
#include "findings/findings.h"
#include "manifest/early_seal.h"
#include "manifest/manifest_json.h"
#include "manifest/media_expiry.h"
#include "manifest/timeouts.h"
#include "protocol/pasted_text.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

Json make_summary_json(const CallSummary& call, const Topology& topology) {
  std::vector<std::string> peers;
  for (const IpAddress& address : call.sip_addresses) {
    if (topology.get_history(address).empty()) peers.push_back(format_ip_address(address));
  }
  return {{"id", call.id},
          {"call_id", call.call_id},
          {"state", get_state_name(call.state)},
          {"is_kept", call.is_kept},
          {"from", call.from_number},
          {"to", call.to_number},
          {"start", format_time(call.start)},
          {"end", call.end == 0 ? Json() : Json(format_time(call.end))},
          {"final_status", call.final_status},
          {"nodes", call.nodes},
          {"peers", peers},
          {"mos", call.mos ? Json(*call.mos) : Json()},
          {"loss_percent", call.loss_percent ? Json(*call.loss_percent) : Json()},
          {"findings", call.finding_kinds}};
}

HttpResponse report_multiple_matches(ApiBackend& backend, const std::vector<pb::Manifest>& manifests) {
  const auto topology = backend.get_view()->get_topology();
  Json calls = Json::array();
  for (const pb::Manifest& manifest : manifests)
    calls.push_back(make_summary_json(make_call_summary(manifest), *topology));
  const std::string message =
      fmt::format("{} calls used this Call-ID: request one by its id", manifests.size());
  return make_json_response({{"state", "multiple_matches"}, {"message", message}, {"calls", calls}}, 300);
}

// Applies the header Prefer to the unsealed `manifest`. A modification needs the final seal.
pb::Manifest select_revision(const ApiRequest& request, pb::Manifest manifest) {
  ApiBackend& backend = request.backend;
  if (request.http.has_preference("final-seal")) return manifest;
  if (request.http.method != "GET") {
    return backend.run_on_loop(
        [&] { return wait_for_final_seal(backend.node, backend.index, std::move(manifest)); });
  }
  const bool is_urgent = request.http.has_preference("early-seal");
  manifest = backend.run_on_loop(
      [&] { return request_early_seal(backend.node, backend.index, std::move(manifest), is_urgent); });
  return manifest.has_early_revision() ? manifest.early_revision() : manifest;
}

HttpResponse report_not_yet_sealed(const HttpRequest& http, pb::Manifest manifest, Timestamp now) {
  constexpr Duration kShortestSealDelay = 40 * kSecond;
  constexpr Duration kMaxRetryDelay = 10 * kSecond;

  manifest.clear_gaps();
  manifest.clear_possible_gaps();
  manifest.clear_other_outages();
  manifest.clear_packet_count();
  manifest.clear_revision();
  Json body = make_manifest_json(manifest);
  const bool has_ended = manifest.end() != 0;
  body["message"] =
      has_ended ? fmt::format("the call is not yet sealed: it ended at {} and is sealed within 60 s of that",
                              format_time(manifest.end()))
                : "the call is not yet sealed: it is in progress and is sealed within 60 s of its end";
  Duration delay = has_ended ? manifest.end() + kShortestSealDelay - now : kMaxRetryDelay;
  // Records that are yet to be published can make an end clean.
  const bool may_seal_early =
      manifest.has_early_seal_wait() ||
      (http.has_preference("early-seal") && (!has_ended || now < manifest.end() + kMaxPublishLag));
  if (may_seal_early && !http.has_preference("final-seal")) delay = 0;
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

// A duration may also be "1h30m", or "1:30:00" as search results show it. The result is then in seconds.
std::optional<double> parse_bound(std::string text, bool is_duration) {
  std::erase(text, ' ');
  if (absl::Duration duration; is_duration && absl::ParseDuration(text, &duration))
    return absl::ToDoubleSeconds(duration);
  double value = 0;
  for (const auto part :
       absl::StrSplit(absl::StripSuffix(text, "%"), absl::MaxSplits(':', is_duration ? 2 : 0))) {
    double part_value = 0;
    if (!absl::SimpleAtod(part, &part_value) || std::signbit(part_value)) return std::nullopt;
    value = 60 * value + part_value;
  }
  return value;
}

StatusOr<ValueBounds> parse_bounds(const HttpRequest& http, const std::string& name) {
  const bool is_duration = name == "duration";
  ValueBounds bounds;
  for (const auto& [prefix, bound] :
       {std::pair("min_", &bounds.minimum), std::pair("max_", &bounds.maximum)}) {
    const std::string text = http.get_parameter(prefix + name);
    if (text.empty()) continue;
    *bound = parse_bound(text, is_duration);
    if (!(*bound >= 0))
      return absl::InvalidArgumentError(fmt::format("{}{} is \"{}\", expected a number such as {}", prefix,
                                                    name, text, is_duration ? "90, 1:30 or 1m30s" : "3.5"));
  }
  return bounds;
}

// `text` is a list such as "486, 5xx".
StatusOr<std::vector<std::string>> parse_statuses(const std::string& text) {
  std::set<std::string> statuses;
  for (const auto status : absl::StrSplit(text, absl::ByAnyChar(", \t"), absl::SkipEmpty())) {
    const bool is_class = absl::EndsWithIgnoreCase(status, "xx");
    if (status.size() != 3 || status[0] < '2' || status[0] > '6' ||
        !(is_class || std::ranges::all_of(status, absl::ascii_isdigit)))
      return absl::InvalidArgumentError(fmt::format(
          "status is \"{}\", expected codes from 200 to 699 or their classes, such as 486,5xx", text));
    statuses.emplace(status.substr(0, is_class ? 1 : 3));
  }
  return std::vector(statuses.begin(), statuses.end());
}

StatusOr<SearchQuery> parse_search_query(const ApiRequest& request) {
  const HttpRequest& http = request.http;
  SearchQuery query{.from_number = parse_pasted_number(http.get_parameter("from")),
                    .to_number = parse_pasted_number(http.get_parameter("to")),
                    .either_number = parse_pasted_number(http.get_parameter("number")),
                    .node = http.get_parameter("node"),
                    .finding = http.get_parameter("finding"),
                    .user_agent = escape_invalid_utf8(http.get_parameter("user_agent")),
                    .codec = escape_invalid_utf8(http.get_parameter("codec")),
                    .page_token = http.get_parameter("page_token")};
  if (!std::ranges::all_of(query.node, absl::ascii_isgraph))
    return absl::InvalidArgumentError(fmt::format("node is \"{}\", expected a node name", query.node));
  ASSIGN_OR_RETURN(query.start_range, request.get_time_range());
  ASSIGN_OR_RETURN(query.statuses, parse_statuses(http.get_parameter("status")));
  if (const std::string peer = http.get_parameter("peer"); !peer.empty()) {
    ASSIGN_OR_RETURN(query.peer, parse_ip_prefix(peer));
  }
  if (const std::string header = http.get_parameter("header"); !header.empty()) {
    ASSIGN_OR_RETURN(query.header, parse_header_query(header, *request.backend.get_view()));
  }
  ASSIGN_OR_RETURN(query.duration_seconds, parse_bounds(http, "duration"));
  ASSIGN_OR_RETURN(query.mos, parse_bounds(http, "mos"));
  ASSIGN_OR_RETURN(query.loss_percent, parse_bounds(http, "loss"));
  ASSIGN_OR_RETURN(query.lists_worst_first, http.get_flag("worst"));
  ASSIGN_OR_RETURN(query.page_size, http.get_integer("page_size", 1, kMaxPageSize, kDefaultPageSize));
  if (!query.finding.empty() && std::ranges::count(kFindingKinds, query.finding) == 0) {
    return absl::InvalidArgumentError(
        fmt::format("finding is \"{}\", expected one of {}", query.finding, fmt::join(kFindingKinds, ", ")));
  }
  return query;
}

}  // namespace

ApiResult handle_call_request(const ApiRequest& request, CallHandler handler) {
  ApiBackend& backend = request.backend;
  const std::string identifier = parse_pasted_call_id(request.argument);
  ASSIGN_OR_RETURN(bool is_provisional, request.http.get_flag("provisional"));
  is_provisional &= handler == get_manifest || handler == get_messages || handler == download_dump;
  std::optional<DownloadPrefetch> prefetch;
  PreviewHandler start_prefetch;
  if (handler == download_dump && is_plain_fetch(request))
    start_prefetch = [&](pb::Manifest preview) { prefetch = request.start_prefetch(std::move(preview)); };
  StatusOr<CallLookupResult> lookup =
      backend.run_on_loop([&] { return look_up_call(backend.index, identifier, start_prefetch); });
  RETURN_IF_ERROR(to_unavailable(lookup.status()));
  std::vector<pb::Manifest>& manifests = lookup->manifests;
  if (manifests.empty() && !lookup->is_deleted) {
    auto new_calls = backend.run_on_loop(
        [&] { return look_up_new_call(backend.node, backend.index, identifier, lookup->coverage); });
    RETURN_IF_ERROR(to_unavailable(new_calls.status()));
    manifests = *std::move(new_calls);
  }
  if (manifests.empty()) return report_not_found(backend.node, identifier, *lookup);
  if (manifests.size() > 1) {
    RETURN_IF_ERROR(request.write_audit_entry("search", "call_id=" + identifier));
    return report_multiple_matches(backend, manifests);
  }
  pb::Manifest& manifest = manifests.front();
  if (manifest.state() == pb::Manifest::NOT_YET_SEALED)
    manifest = select_revision(request, std::move(manifest));
  if (manifest.state() == pb::Manifest::NOT_YET_SEALED && !is_provisional) {
    RETURN_IF_ERROR(request.write_audit_entry("show", manifest.id()));
    return report_not_yet_sealed(request.http, std::move(manifest), backend.node.clock.get_time());
  }
  // A provisional dump has another comment than the sealed dump of the same packets.
  const std::string prefix = manifest.state() == pb::Manifest::NOT_YET_SEALED ? "provisional " : "";
  manifest.set_revision(make_dump_revision(prefix + format_full_revision(manifest)));
  // The record of a shed call holds its numbers, so it can be erased too.
  if (manifest.state() == pb::Manifest::NOT_CAPTURED && handler != delete_call) {
    RETURN_IF_ERROR(request.write_audit_entry("show", manifest.id()));
    return report_not_captured(manifest);
  }
  skip_expired_blocks(manifest, std::bind_front(&ClusterClock::subtract_elapsed_time, &backend.node.clock));
  // A kept record supersedes its original only for the tracks that it lists.
  if (handler != keep_call) report_expired_media(manifest);
  ApiRequest continued_request = request;
  if (prefetch) continued_request.prefetch = &*prefetch;
  return handler(continued_request, std::move(manifest));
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
  const auto topology = backend.get_view()->get_topology();
  for (const CallSummary& call : page.calls) calls.push_back(make_summary_json(call, *topology));
  Json body = make_page_json("calls", calls, page.next_page_token);
  if (const auto& part = page.missing_part)
    body["missing"] = {{"shards", part->shards}, {"message", part->message}};
  HttpResponse response = make_json_response(body);
  if (query.start_range.start != 0) response.headers["Callcap-Since"] = format_time(query.start_range.start);
  if (query.start_range.end != kMaxTimestamp)
    response.headers["Callcap-Until"] = format_time(query.start_range.end);
  return response;
}

}  // namespace callcap
