#include "traffic/fault_labels.h"

#include "traffic/sip_route.h"

namespace callcap::traffic {
namespace {

using enum Feature;

constexpr const char* kToCallee = "caller_to_callee";
constexpr const char* kToCaller = "callee_to_caller";

// Plans the rate-limited ICMP errors that `reporter` sends for the media to `destination`.
void reject_media(CallBuilder& builder, const Socket& destination, const Socket& reporter) {
  constexpr uint32_t kPacketsPerError = 50;
  for (const MediaFlow& flow : builder.plan.flows) {
    if (flow.path.back().hop.destination != destination) continue;
    for (uint32_t index = flow.first_index; index < flow.end_index; index += kPacketsPerError) {
      builder.send_icmp_error(reporter, flow, index);
    }
  }
}

}  // namespace

void label_faults(CallBuilder& builder) {
  const CallOutline& call = builder.outline;
  const std::string& relay = builder.topology.get_nodes()[call.relay].name;
  std::vector<FaultLabel>& faults = builder.plan.faults;
  if (call.has_feature(kFaultNoAudio)) {
    faults = {{"no_audio"}};
  } else if (call.has_feature(kFaultSilentGateway)) {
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
}

}  // namespace callcap::traffic
