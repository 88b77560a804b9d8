#include "findings/media_path_json.h"

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/time_units.h"
#include "findings/media_path.h"
#include "findings/stream_quality.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

double round_to_hundredths(double value) { return std::round(value * 100) / 100; }

Json make_observation_json(const pb::MediaHop& hop, const pb::HopObservation& observation) {
  if (observation.node().empty()) return nullptr;
  const double loss_ratio = get_loss_ratio(observation);
  const double mos = estimate_mos(hop.codec(), loss_ratio, observation.jitter());
  return {{"node", observation.node()},
          {"interface", observation.interface()},
          {"packet_count", observation.packet_count()},
          {"network_lost_count", observation.network_lost_count()},
          {"loss_percent", round_to_hundredths(100 * loss_ratio)},
          {"jitter_ms", round_to_hundredths(to_milliseconds(observation.jitter()))},
          {"mos", hop.media_type().empty() ? Json(round_to_hundredths(mos)) : Json()}};
}

Json make_rtcp_json(const pb::RtcpSummary& rtcp) {
  if (rtcp.report_count() == 0) return nullptr;
  return {{"report_count", rtcp.report_count()},
          {"report_block_count", rtcp.report_block_count()},
          {"cumulative_lost", rtcp.cumulative_lost()},
          {"jitter", rtcp.jitter()}};
}

}  // namespace

Json make_endpoint_json(const std::string& encoded) {
  return encoded.empty() ? Json() : Json(format_endpoint(decode_endpoint(encoded)));
}

Json make_media_path_json(const pb::Manifest& manifest) {
  Json hops = Json::array();
  for (const pb::MediaHop& hop : manifest.media_path()) {
    hops.push_back({{"direction", hop.direction().empty() ? "unknown" : hop.direction()},
                    {"source", make_endpoint_json(hop.source())},
                    {"destination", make_endpoint_json(hop.destination())},
                    {"sdp_address", make_endpoint_json(hop.sdp_address())},
                    {"ssrc", hop.ssrc()},
                    {"codec", hop.codec()},
                    {"media_type", hop.media_type().empty() ? "audio" : hop.media_type()},
                    {"start", format_time(hop.range().start())},
                    {"end", format_time(hop.range().end())},
                    {"sent", make_observation_json(hop, hop.sent())},
                    {"received", make_observation_json(hop, hop.received())},
                    {"icmp_error_count", hop.icmp_error_count()},
                    {"receiver_rtcp", make_rtcp_json(hop.receiver_rtcp())},
                    {"is_broken", hop.is_broken()},
                    {"is_playable", is_playable(hop)}});
  }
  return hops;
}

}  // namespace callcap
