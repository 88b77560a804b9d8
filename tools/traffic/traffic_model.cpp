#include "traffic/traffic_model.h"

#include "traffic/call_script.h"
#include "traffic/fault_labels.h"
#include "traffic/sip_route.h"

namespace callcap::traffic {
namespace {

constexpr Host kFirstFloodHost = 0xc612c801;  // 198.18.200.1
constexpr int kFirstFloodPort = 20100;

Socket draw_flood_source(Random& random) {
  return {static_cast<Host>(kFirstFloodHost + random.draw_integer(0, 250)),
          static_cast<uint16_t>(random.draw_integer(60'000, 64'000))};
}

void send_options_request(CallBuilder& builder, int node_index, Microseconds time) {
  Random& random = builder.random;
  const Hop hop{draw_flood_source(random), builder.get_access_socket(node_index, kSipPort)};
  const Dialog dialog{random.draw_hex(24), random.draw_hex(12), random.draw_hex(12)};
  SipSession session(builder, {{hop, 0, dialog, hop.source, "", random.draw_bits()}});
  const Transaction options{.method = "OPTIONS", .is_initial = true};
  session.send_response(options, 200, session.send_request(options, time).arrival);
}

void send_unrelated_datagram(CallBuilder& builder, int node_index, Microseconds time) {
  Random& random = builder.random;
  const Hop hop{draw_flood_source(random),
                builder.get_access_socket(node_index, kFirstFloodPort + random.draw_integer(0, 100))};
  builder.send_datagram(hop, time, 0, random.draw_bytes(random.draw_integer(20, 400)));
}

// Returns the caller's audio flows in order of time.
std::vector<MediaFlow> select_caller_audio(std::vector<MediaFlow> flows, const CallOutline& call) {
  std::erase_if(flows, [&](const MediaFlow& flow) {
    return flow.source.kind != MediaKind::kAudio ||
           flow.path[0].hop.source.host != get_caller_socket(call).host;
  });
  return flows;
}

// Returns the source whose first packet, at `time`, follows the last packet of `flow`.
MediaSource continue_source(const MediaFlow& flow, Microseconds time) {
  MediaSource source = flow.source;
  source.first_sequence += flow.end_index - flow.skipped_count;
  source.first_timestamp += (time - source.start) / kAudioPeriod * kSamplesPerPacket;
  return source;
}

}  // namespace

TrafficModel::TrafficModel(Scenario scenario)
    : scenario_(std::move(scenario)),
      topology_(scenario_),
      calls_(schedule_calls(scenario_)),
      speech_(SpeechSynthesizer::get_shared(scenario_.speech_directory)) {
  if (scenario_.has_carrier_audio) speech_.get_carrier_audio();
}

CallBuilder TrafficModel::make_builder(CallIndex index) const {
  CallBuilder builder{scenario_, topology_, calls_.at(index)};
  if (builder.has_feature(Feature::kStaleSender) && builder.outline.next_call_of_sender != kNoCall)
    builder.next_call_media_start = get_caller_media_start(builder.outline.next_call_of_sender);
  return builder;
}

Microseconds TrafficModel::get_caller_media_start(CallIndex index) const {
  return select_caller_audio(plan_isolated_flows(index), calls_[index]).front().source.start;
}

CallPlan TrafficModel::plan_call(CallIndex index) const {
  CallBuilder builder = make_builder(index);
  if (const CallIndex previous = builder.outline.previous_call_of_sender; previous != kNoCall) {
    builder.continued_source =
        continue_source(select_caller_audio(plan_isolated_flows(previous), calls_[previous]).back(),
                        get_caller_media_start(index));
  }
  if (builder.has_feature(Feature::kFaultWrongLatch))
    builder.latched_stale_sender = find_stale_sender(builder);
  CallScript(builder).play_call();
  label_faults(builder);
  if (builder.has_feature(Feature::kStaleSender) && !builder.has_feature(Feature::kDirectMedia))
    forward_stale_media(builder);
  return std::move(builder.plan);
}

std::vector<MediaFlow> TrafficModel::plan_isolated_flows(CallIndex index) const {
  if (index == kNoCall) return {};
  CallBuilder builder = make_builder(index);
  CallScript(builder).play_call();
  return std::move(builder.plan.flows);
}

// Returns the sender of the previous call that still sends to the call's relay port after the answer.
std::optional<Socket> TrafficModel::find_stale_sender(const CallBuilder& builder) const {
  const CallOutline& call = builder.outline;
  for (const MediaFlow& flow : plan_isolated_flows(call.previous_port_user)) {
    const Hop& hop = flow.path[0].hop;
    if (hop.destination == builder.get_access_socket(call.relay, call.relay_access_port) &&
        flow.source.get_send_time(flow.end_index - 1) > call.setup_end + kSecond) {
      return hop.source;
    }
  }
  return std::nullopt;
}

// The relay answers a sender that outlives its call with an ICMP error. When the port has a new call, it
// forwards the sender's packets to that call's gateway.
void TrafficModel::forward_stale_media(CallBuilder& builder) const {
  const CallOutline& call = builder.outline;
  std::vector<MediaFlow> next_flows = plan_isolated_flows(call.next_port_user);
  std::erase_if(next_flows, [](const MediaFlow& flow) {
    return flow.path.size() == 1 || flow.path[1].is_transcoded || flow.path[1].rewritten_source;
  });
  std::vector<MediaFlow> flows;
  for (MediaFlow& flow : builder.plan.flows) {
    const Socket relay_socket = flow.path[0].hop.destination;
    if (flow.path.size() == 1 && flow.source.kind == MediaKind::kAudio) {
      builder.send_icmp_error(relay_socket, flow,
                              std::max(flow.first_index, flow.source.get_index_at(call.release_time)));
    }
    // Moves the packets of `flow` before `time` to `flows`.
    const auto split_flow = [&](Microseconds time, const MediaHop* onward_hop) {
      MediaFlow prefix = flow;
      prefix.end_index = flow.first_index =
          std::clamp(flow.source.get_index_at(time), flow.first_index, flow.end_index);
      if (onward_hop != nullptr) prefix.path.emplace_back(*onward_hop).is_of_next_call = true;
      if (prefix.first_index < prefix.end_index) flows.push_back(std::move(prefix));
    };
    for (const MediaFlow& next : next_flows) {
      if (flow.path.size() > 1 || next.path[0].hop.destination != relay_socket) continue;
      split_flow(next.source.get_send_time(next.first_index), nullptr);
      split_flow(next.source.get_send_time(next.end_index - 1), &next.path[1]);
    }
    if (flow.first_index < flow.end_index) flows.push_back(std::move(flow));
  }
  builder.plan.flows = std::move(flows);
}

std::vector<int> TrafficModel::list_call_nodes(CallIndex index) const {
  const CallOutline& call = calls_[index];
  std::vector<int> nodes = {call.edge_proxy, call.second_proxy, call.gateways[0], call.gateways[1]};
  if (!call.has_feature(Feature::kDirectMedia)) nodes.push_back(call.relay);
  if (call.has_feature(Feature::kStaleSender) && call.next_port_user != kNoCall) {
    for (int gateway : calls_[call.next_port_user].gateways) nodes.push_back(gateway);
  }
  return nodes;
}

CallPlan TrafficModel::plan_flood(int node_index, Microseconds start) const {
  const Role role = topology_.get_nodes()[node_index].role;
  if (role == Role::kGateway) return {};
  const CallOutline outline{.seed = mix_seed(mix_seed(~scenario_.seed, node_index), start)};
  CallBuilder builder{scenario_, topology_, outline};
  builder.plan.caller_number = builder.plan.callee_number = "ping";
  const int64_t rate = role == Role::kProxy ? scenario_.options_flood_rate : scenario_.udp_flood_rate;
  for (int64_t count = rate * (start + kFloodInterval) / kSecond - rate * start / kSecond; count > 0;
       --count) {
    const Microseconds time = start + builder.random.draw_integer(0, kFloodInterval);
    (role == Role::kProxy ? send_options_request : send_unrelated_datagram)(builder, node_index, time);
  }
  return std::move(builder.plan);
}

void TrafficModel::build_media_frame(const MediaFlow& flow, uint32_t packet_index, size_t hop_index,
                                     const Tap& tap, std::string& frame) const {
  flow.build_frame(speech_, packet_index, hop_index, is_checksum_offloaded(topology_, tap), frame);
}

Microseconds get_observation_time(const MediaFlow& flow, uint32_t packet_index, size_t hop_index,
                                  const Tap& tap) {
  return tap.direction == PacketDirection::kEgress ? flow.get_departure_time(packet_index, hop_index)
                                                   : flow.get_arrival_time(packet_index, hop_index);
}

}  // namespace callcap::traffic
