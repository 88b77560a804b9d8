#include "checker/manifest_reader.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace callcap::traffic {
namespace {

using nlohmann::json;

Microseconds parse_time(const json& object, const char* key) {
  const std::string text = object.at(key);
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    throw std::runtime_error(fmt::format("{} is \"{}\", which is not an RFC 3339 time", key, text));
  }
  return absl::ToUnixMicros(time);
}

std::string get_optional_text(const json& object, const char* key) {
  return object.contains(key) && !object[key].is_null() ? object[key] : "";
}

std::vector<ReportedGap> parse_gaps(const json& array) {
  std::vector<ReportedGap> gaps;
  for (const json& gap : array)
    gaps.push_back({{gap.at("node"), parse_time(gap, "start"), parse_time(gap, "end")},
                    gap.at("reason"),
                    gap.value("message", "")});
  return gaps;
}

void parse_manifest(const json& manifest, ReportedCall& call) {
  call.id = manifest.at("id");
  call.call_ids = manifest.at("call_ids");
  call.start = parse_time(manifest, "start");
  const bool is_early = manifest.contains("final_sealed_at") && manifest["final_sealed_at"].is_null();
  // Releases up to 0.4.0 have only final seals.
  call.sealed_at = parse_time(
      manifest, is_early || !manifest.contains("final_sealed_at") ? "sealed_at" : "final_sealed_at");
  if (is_early) call.complete_until = parse_time(manifest, "complete_until");
  call.end_reason = manifest.value("end_reason", "");
  call.is_end_confirmed = manifest.value("is_end_confirmed", true);
  call.packet_count = manifest.at("packet_count");
  call.gaps = parse_gaps(manifest.at("gaps"));
  call.possible_gaps = parse_gaps(manifest.value("possible_gaps", json::array()));
  if (!call.possible_gaps.empty()) call.end = parse_time(manifest, "end");
  for (const json& finding : manifest.at("findings")) {
    call.findings.push_back(
        {finding.at("kind"), get_optional_text(finding, "node"), get_optional_text(finding, "direction")});
  }
}

}  // namespace

ReportedCall parse_reported_call(std::string_view json_text) {
  const json answer = json::parse(json_text);
  ReportedCall call{answer.at("state"), get_optional_text(answer, "message")};
  if (call.state == "sealed") parse_manifest(answer, call);
  if (call.state == "not_found" && answer.contains("outages")) call.gaps = parse_gaps(answer["outages"]);
  if (call.state == "multiple_matches") {
    for (const json& match : answer.at("calls"))
      call.matches.push_back({.id = match.at("id"), .start = parse_time(match, "start")});
  }
  return call;
}

size_t find_nearest_call(const std::vector<ReportedCall>& calls, Microseconds start) {
  return std::ranges::min_element(calls, {},
                                  [=](const ReportedCall& call) { return std::abs(call.start - start); }) -
         calls.begin();
}

}  // namespace callcap::traffic
