#include "manifest/manifest_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "attribution/verdict.h"
#include "base/address.h"
#include "base/observation.h"
#include "base/time_units.h"
#include "findings/media_path_json.h"
#include "findings/stream_quality.h"
#include "records/conversions.h"
#include "records/timeouts.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

Json make_time_json(Timestamp time) { return time == 0 ? Json() : Json(format_time(time)); }

template <typename Items, typename Function>
Json make_array_json(const Items& items, Function make_item_json) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(make_item_json(item));
  return array;
}

void set_range(Json& json, const pb::TimeRange& range) {
  json["start"] = make_time_json(range.start());
  json["end"] = make_time_json(range.end());
}

template <typename Message>
void set_hop(Json& json, const Message& message) {
  json["source"] = make_endpoint_json(message.source());
  json["destination"] = make_endpoint_json(message.destination());
}

std::string_view get_direction_name(uint32_t direction) {
  if (direction == static_cast<uint32_t>(Direction::kIngress)) return "ingress";
  return direction == static_cast<uint32_t>(Direction::kEgress) ? "egress" : "unknown";
}

Json make_hold_json(const pb::TimeRange& hold) {
  Json json;
  set_range(json, hold);
  return json;
}

Json make_attempt_json(const pb::Attempt& attempt) {
  Json json;
  set_hop(json, attempt);
  set_range(json, to_proto(TimeRange{attempt.start(), attempt.end()}));
  json["final_status"] = attempt.final_status();
  return json;
}

std::vector<std::string> list_call_ids(const pb::Manifest& manifest) {
  std::vector<std::string> call_ids;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    const std::string& call_id = leg.state().call_id();
    if (!call_id.empty() && !std::ranges::count(call_ids, call_id)) call_ids.push_back(call_id);
  }
  return call_ids;
}

Json make_leg_json(const pb::ManifestLeg& leg) {
  const pb::LegRecord& state = leg.state();
  Json json = make_large_json_object();
  json["call_id"] = state.call_id();
  json["from_tag"] = state.from_tag();
  json["from"] = state.from_number();
  json["to"] = state.to_number();
  json["other_from"] = std::vector(state.other_from_numbers().begin(), state.other_from_numbers().end());
  json["other_to"] = std::vector(state.other_to_numbers().begin(), state.other_to_numbers().end());
  json["user_agents"] = make_array_json(state.user_agents(), std::identity());
  json["indexed_headers"] = make_array_json(state.indexed_headers(), std::identity());
  json["start"] = make_time_json(state.start());
  json["answered_at"] = make_time_json(state.answered_at());
  json["end"] = make_time_json(state.end());
  json["end_reason"] = state.end_reason();
  json["final_status"] = state.final_status();
  json["parent_call_id"] = leg.parent_call_id().empty() ? Json() : Json(leg.parent_call_id());
  json["evidence"] = leg.evidence();
  json["nodes"] = make_array_json(leg.nodes(), std::identity());
  json["possible_b2bua_nodes"] = make_array_json(leg.possible_b2bua_nodes(), std::identity());
  json["attempts"] = make_array_json(state.attempts(), make_attempt_json);
  json["holds"] = make_array_json(state.holds(), make_hold_json);
  return json;
}

void set_rtp_statistics(Json& json, const pb::StreamRecord& stream, const StreamQuality& quality) {
  json["payload_type"] = stream.payload_type();
  json["codec"] = stream.codec();
  json["lost_packet_count"] = quality.network_lost_count;
  json["loss_ratio"] = quality.loss_ratio;
  json["jitter_ms"] = to_milliseconds(quality.jitter);
  json["mos"] = quality.mos ? Json(std::round(*quality.mos * 100) / 100) : Json();
}

Json make_stream_json(const pb::Manifest& manifest, const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  Json json = make_large_json_object();
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (from_proto(leg.id()) == from_proto(record.leg())) json["call_id"] = leg.state().call_id();
  }
  json["node"] = record.node();
  json["interface"] = stream.interface();
  json["direction"] = get_direction_name(stream.direction());
  set_hop(json, stream);
  json["sdp_address"] = make_endpoint_json(stream.sdp_address());
  json["protocol"] = stream.protocol();
  json["ssrc"] = fmt::format("0x{:08x}", stream.ssrc());
  set_range(json, stream.range());
  json["packet_count"] = stream.packet_count();
  json["byte_count"] = stream.byte_count();
  json["forwarded_packet_count"] = stream.forwarded_packet_count();
  json["icmp_error_count"] = stream.icmp_error_count();
  json["evidence"] = stream.evidence();
  json["is_attributed_by_address"] = is_address_evidence(stream.evidence());
  if (stream.protocol() == "rtp") set_rtp_statistics(json, stream, get_stream_quality(manifest, record));
  if (stream.has_rtcp()) {
    Json& rtcp = json["rtcp"];
    rtcp["report_count"] = stream.rtcp().report_count();
    rtcp["report_block_count"] = stream.rtcp().report_block_count();
    rtcp["cumulative_lost"] = stream.rtcp().cumulative_lost();
    rtcp["jitter"] = stream.rtcp().jitter();
  }
  return json;
}

Json make_finding_json(const pb::Finding& finding) {
  Json json;
  json["kind"] = finding.kind();
  json["message"] = finding.message();
  json["node"] = finding.node();
  set_range(json, finding.range());
  json["direction"] = finding.direction();
  set_hop(json, finding);
  json["evidence"] = finding.evidence();
  json["is_certain"] = !finding.is_uncertain();
  return json;
}

Json make_event_json(const pb::Record& record) {
  Json json;
  json["kind"] = record.event().kind();
  json["message"] = record.event().message();
  json["node"] = record.node();
  set_range(json, record.event().range());
  set_hop(json, record.event());
  json["packet_count"] = record.event().packet_count();
  return json;
}

Json make_related_call_json(const pb::LinkRecord& link) {
  return {{"call_id", link.other_call_id()}, {"evidence", link.evidence()}};
}

Json make_clock_offset_json(const pb::ClockOffset& offset) {
  return {{"node", offset.node()}, {"offset_ms", to_milliseconds(offset.offset())}};
}

}  // namespace

std::string_view get_state_name(pb::Manifest::State state) {
  if (state == pb::Manifest::SEALED) return "sealed";
  return state == pb::Manifest::NOT_CAPTURED ? "not_captured" : "not_yet_sealed";
}

Json make_gap_json(const pb::ManifestGap& gap) {
  Json json;
  json["node"] = gap.node();
  set_range(json, gap.range());
  json["reason"] = gap.reason();
  json["message"] = gap.message();
  return json;
}

uint32_t get_final_status(const pb::Manifest& manifest) {
  const uint32_t status = manifest.legs().empty() ? 0 : manifest.legs(0).state().final_status();
  const bool is_in_progress = manifest.state() == pb::Manifest::NOT_YET_SEALED && manifest.end() == 0;
  return is_in_progress && status >= 300 ? 0 : status;
}

Json make_manifest_json(const pb::Manifest& manifest) {
  const pb::LegRecord& root =
      manifest.legs().empty() ? pb::LegRecord::default_instance() : manifest.legs(0).state();
  Json json = make_large_json_object();
  json["id"] = manifest.id();
  json["state"] = get_state_name(manifest.state());
  json["revision"] = manifest.revision();
  json["call_ids"] = list_call_ids(manifest);
  json["from"] = root.from_number();
  json["to"] = root.to_number();
  json["final_status"] = get_final_status(manifest);
  json["start"] = make_time_json(manifest.start());
  json["end"] = make_time_json(manifest.end());
  json["end_reason"] = manifest.end_reason();
  json["is_end_confirmed"] = manifest.is_end_confirmed();
  json["sealed_at"] =
      make_time_json(manifest.early_sealed_at() != 0 ? manifest.early_sealed_at() : manifest.sealed_at());
  json["final_sealed_at"] = make_time_json(manifest.sealed_at());
  json["complete_until"] = make_time_json(
      manifest.complete_until() != 0 ? manifest.complete_until()
                                     : std::min(manifest.end() + kTailDuration, manifest.sealed_at()));
  json["may_include_other_call"] = manifest.may_include_other_call();
  json["is_kept"] = manifest.is_kept();
  if (manifest.keep_state().is_held()) json["is_held"] = true;
  json["packet_count"] = manifest.packet_count();
  json["gaps"] = make_array_json(manifest.gaps(), make_gap_json);
  json["possible_gaps"] = make_array_json(manifest.possible_gaps(), make_gap_json);
  json["other_outages"] = make_array_json(manifest.other_outages(), make_gap_json);
  json["outages_final_at"] = make_time_json(manifest.outages_final_at());
  json["findings"] = make_array_json(manifest.findings(), make_finding_json);
  json["legs"] = make_array_json(manifest.legs(), make_leg_json);
  json["media_path"] = make_media_path_json(manifest);
  json["fax"] = make_fax_json(manifest);
  json["streams"] = make_array_json(
      manifest.streams(), [&](const pb::Record& record) { return make_stream_json(manifest, record); });
  json["events"] = make_array_json(manifest.events(), make_event_json);
  json["related_calls"] = make_array_json(manifest.related_calls(), make_related_call_json);
  json["clock_offsets"] = make_array_json(manifest.clock_offsets(), make_clock_offset_json);
  return json;
}

std::string format_manifest_json(const pb::Manifest& manifest) {
  return make_manifest_json(manifest).dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace callcap
