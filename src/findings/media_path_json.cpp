#include "findings/media_path_json.h"

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/time_units.h"
#include "findings/fax.h"
#include "findings/media_path.h"
#include "findings/quality_timeline.h"
#include "findings/reported_loss.h"
#include "records/conversions.h"
#include "records/quality_windows.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

double round_to_hundredths(double value) { return std::round(value * 100) / 100; }

void add_window_figures(const pb::MediaHop& hop, const pb::HopObservation& observation,
                        const pb::QualityWindow& window, Json& json) {
  const Rating rating = rate_window(hop, observation, window);
  json["loss_percent"] = round_to_hundredths(100 * rating.loss_ratio);
  json["late_percent"] = round_to_hundredths(100 * rating.late_ratio);
  json["jitter_ms"] = window.jitter() == 0 ? Json() : Json(to_milliseconds(window.jitter()));
  json["mos"] = round_to_hundredths(rating.mos);
}

Json make_windows_json(const pb::MediaHop& hop, const pb::HopObservation& observation) {
  Json windows = Json::array();
  for (const pb::QualityWindow& window : observation.windows())
    add_window_figures(hop, observation, window,
                       windows.emplace_back(Json{{"start", format_time(window.start())}}));
  return windows;
}

Json make_range_json(TimeRange range) {
  return {{"start", format_time(range.start)}, {"end", format_time(range.end)}};
}

Json make_timeline_json(const pb::Manifest& manifest, const pb::MediaHop& hop) {
  constexpr const char* kStateNames[] = {"measured", "no_packets", "broken", "unknown"};
  Json periods = Json::array();
  for (const QualityPeriod& period : make_quality_timeline(manifest, hop)) {
    Json& json = periods.emplace_back(make_range_json(period.range));
    json["state"] = kStateNames[static_cast<size_t>(period.state)];
    if (period.state == QualityPeriod::State::kMeasured)
      add_window_figures(hop, get_last_observation(hop), period.window, json);
  }
  return periods;
}

// Adds `loss_percent`, `mos` and `windows`.
void add_quality(const pb::MediaHop& hop, const pb::HopObservation& observation, Json& json) {
  json["loss_percent"] = round_to_hundredths(100 * get_loss_ratio(observation));
  json["mos"] = hop.media_type().empty() && !hop.is_broken()
                    ? Json(round_to_hundredths(rate_observation(hop, observation).mos))
                    : Json();
  if (hop.media_type().empty() && !observation.windows().empty())
    json["windows"] = make_windows_json(hop, observation);
}

Json make_observation_json(const pb::MediaHop& hop, const pb::HopObservation& observation) {
  if (observation.node().empty()) return nullptr;
  Json json = make_large_json_object();
  json["node"] = observation.node();
  json["interface"] = observation.interface();
  json["is_tapped"] = observation.is_tapped();
  json["packet_count"] = observation.packet_count();
  json["network_lost_count"] = observation.network_lost_count();
  json["jitter_ms"] = round_to_hundredths(to_milliseconds(observation.jitter()));
  add_quality(hop, observation, json);
  return json;
}

Json make_rtcp_json(const pb::MediaHop& hop) {
  const pb::RtcpSummary& rtcp = hop.receiver_rtcp();
  if (rtcp.report_count() == 0) return nullptr;
  const TimeRange range = from_proto(hop.receiver_rtcp_range());
  Json intervals = Json::array();
  for (const pb::RtcpSummary::LossInterval& interval : rtcp.loss_intervals())
    intervals.emplace_back(make_range_json(get_loss_range(range.start, interval)))["lost_count"] =
        interval.lost_count();
  // The first report is about the time before it.
  return {{"start", format_time(range.start - kQualityWindowDuration)},
          {"end", rtcp.reception_time() == 0 ? Json() : Json(format_time(rtcp.reception_time()))},
          {"report_count", rtcp.report_count()},
          {"report_block_count", rtcp.report_block_count()},
          {"cumulative_lost", rtcp.cumulative_lost()},
          {"jitter", rtcp.jitter()},
          {"loss_intervals", std::move(intervals)}};
}

}  // namespace

Json make_large_json_object() {
  constexpr size_t kCapacity = 24;
  Json json = Json::object();
  json.get_ref<Json::object_t&>().reserve(kCapacity);
  return json;
}

Json make_endpoint_json(const std::string& encoded) {
  return encoded.empty() ? Json() : Json(format_endpoint(decode_endpoint(encoded)));
}

Json make_media_path_json(const pb::Manifest& manifest) {
  Json hops = Json::array();
  std::vector<pb::MediaHop> path(manifest.media_path().begin(), manifest.media_path().end());
  if (manifest.state() == pb::Manifest::SEALED)
    std::ranges::move(build_fax_path(manifest), std::back_inserter(path));
  for (const pb::MediaHop& hop : path) {
    Json json = make_large_json_object();
    json["direction"] = hop.direction().empty() ? "unknown" : hop.direction();
    json["source"] = make_endpoint_json(hop.source());
    json["destination"] = make_endpoint_json(hop.destination());
    json["sdp_address"] = make_endpoint_json(hop.sdp_address());
    json["ssrc"] = hop.ssrc();
    json["codec"] = hop.codec();
    json["media_type"] = hop.media_type().empty() ? "audio" : hop.media_type();
    json["start"] = format_time(hop.range().start());
    json["end"] = format_time(hop.range().end());
    json["sent"] = make_observation_json(hop, hop.sent());
    json["received"] = make_observation_json(hop, hop.received());
    json["icmp_error_count"] = hop.icmp_error_count();
    json["receiver_rtcp"] = make_rtcp_json(hop);
    if (hop.media_type().empty() && !is_event_codec(hop.codec()))
      json["timeline"] = make_timeline_json(manifest, hop);
    if (hop.has_reported()) add_quality(hop, hop.reported(), json["reported"]);
    json["is_broken"] = hop.is_broken();
    json["is_not_forwarded"] = hop.is_not_forwarded();
    json["is_encrypted"] = hop.is_encrypted();
    json["is_playable"] = is_playable(hop);
    if (is_playable(hop) && !list_unplayable_codecs(hop).empty())
      json["unplayable_codecs"] = list_unplayable_codecs(hop);
    if (hop.is_recording()) json["is_recording"] = true;
    hops.push_back(std::move(json));
  }
  return hops;
}

Json make_fax_json(const pb::Manifest& manifest) {
  constexpr const char* kOutcomeNames[] = {"completed", "failed", "unknown"};
  const std::optional<FaxOutcome> fax = find_fax_outcome(manifest);
  if (!fax) return nullptr;
  return {{"outcome", kOutcomeNames[static_cast<size_t>(fax->kind)]},
          {"page_count", fax->page_count},
          {"message", fax->message}};
}

}  // namespace callcap
