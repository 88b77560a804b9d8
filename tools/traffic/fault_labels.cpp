#include "traffic/fault_labels.h"

#include <map>

#include "traffic/sip_route.h"

namespace callcap::traffic {
namespace {

using enum Feature;

constexpr const char* kToCallee = "caller_to_callee";
constexpr const char* kToCaller = "callee_to_caller";

// Plans the rate-limited ICMP errors that `reporter` sends for the media to `destination`.
void reject_media(CallBuilder& builder, const Socket& destination, const Socket& reporter) {
  constexpr uint32_t kPacketsPerError = 200;
  for (const MediaFlow& flow : builder.plan.flows) {
    if (flow.path.back().hop.destination != destination) continue;
    for (uint32_t index = flow.first_index; index < flow.end_index; index += kPacketsPerError) {
      builder.send_icmp_error(reporter, flow, index);
    }
  }
}

// In a short flow, benign loss can reach the documented threshold of 2% and 5 packets by chance.
bool has_reportable_loss(const std::vector<MediaFlow>& flows) {
  struct Counts {
    uint32_t packet_count = 0;
    uint32_t lost_count = 0;
    bool is_reportable() const { return lost_count >= 5 && lost_count * 50 >= packet_count; }
  };
  std::map<uint64_t, Counts> totals_by_source;
  for (const MediaFlow& flow : flows) {
    if (flow.source.loss_probability == 0) continue;
    Counts counts{flow.end_index - flow.first_index};
    for (uint32_t index = flow.first_index; index < flow.end_index; ++index)
      counts.lost_count += flow.source.is_lost(index);
    Counts& total = totals_by_source[flow.source.seed];
    total = {total.packet_count + counts.packet_count, total.lost_count + counts.lost_count};
    if (counts.is_reportable() || total.is_reportable()) return true;
  }
  return false;
}

}  // namespace

void label_faults(CallBuilder& builder) {
  const CallOutline& call = builder.outline;
  const std::string& relay = builder.topology.get_nodes()[call.relay].name;
  std::vector<FaultLabel>& faults = builder.plan.faults;
  if (call.has_feature(kFaultNoAudio)) {
    faults = {{"no_audio"}};
  } else if (call.features.contains_any({kFaultSilentGateway, kFaultAudioStops})) {
    faults = {{"one_way_audio", "", kToCaller}};
  } else if (call.has_feature(kFaultPacketLoss)) {
    faults = {{"packet_loss", "", kToCallee}};
  } else if (call.has_feature(kFaultNotForwarded)) {
    faults = {{"one_way_audio", relay, kToCallee}, {"media_not_forwarded", relay, kToCallee}};
  } else if (call.has_feature(kFaultLostBetweenNodes)) {
    faults = {{"one_way_audio", "", kToCallee}, {"media_lost_between_nodes", "", kToCallee}};
  } else if (builder.latched_stale_sender) {
    faults = {{"one_way_audio", relay, kToCaller}, {"wrong_latch", relay, kToCaller}};
  } else if (call.has_feature(kFaultPortUnreachable)) {
    faults = {{"one_way_audio", "", kToCallee}, {"icmp_unreachable", "", kToCallee}};
    const Socket gateway = builder.get_core_socket(call.gateways[0], call.gateway_ports[0]);
    reject_media(builder, gateway, gateway);
  } else if (call.has_feature(kFaultPrivateAddress)) {
    faults = {{"one_way_audio", relay, kToCaller},
              {"media_to_private_address", relay, kToCaller},
              {"icmp_unreachable", relay, kToCaller}};
    reject_media(builder, get_announced_caller_socket(call), {kRouterHost});
  }
  if (call.has_feature(kNetworkLoss) && has_reportable_loss(builder.plan.flows))
    faults.push_back({.kind = "packet_loss", .direction = kToCallee, .is_optional = true});
}

}  // namespace callcap::traffic
