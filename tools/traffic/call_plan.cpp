#include "traffic/call_plan.h"

namespace callcap::traffic {

std::vector<Tap> get_taps(const Hop& hop) {
  std::vector<Tap> taps;
  if (hop.source.point_index != kNotCaptured)
    taps.push_back({hop.source.point_index, PacketDirection::kEgress});
  if (hop.destination.point_index != kNotCaptured) {
    taps.push_back({hop.destination.point_index, PacketDirection::kIngress, !taps.empty()});
  }
  return taps;
}

bool is_checksum_offloaded(const Topology& topology, const Tap& tap) {
  return tap.direction == PacketDirection::kEgress &&
         topology.get_points()[tap.point_index].offloads_checksums;
}

Socket CallBuilder::get_access_socket(int node_index, int port) const {
  const Socket& socket = topology.get_nodes()[node_index].access;
  return {socket.host, static_cast<uint16_t>(port), has_feature(Feature::kIpv6), socket.point_index};
}

Socket CallBuilder::get_core_socket(int node_index, int port) const {
  const Socket& socket = topology.get_nodes()[node_index].core;
  return {socket.host, static_cast<uint16_t>(port), has_feature(Feature::kIpv6), socket.point_index};
}

Microseconds CallBuilder::send_datagram(const Hop& hop, Microseconds time, Microseconds delay,
                                        std::string_view payload) {
  constexpr Microseconds kFragmentInterval = 12;
  const auto identification = static_cast<uint16_t>(random.draw_bits());
  const std::vector<Tap> taps = get_taps(hop);
  std::vector<std::vector<std::string>> frames_by_tap;
  for (const Tap& tap : taps) {
    frames_by_tap.push_back(
        build_udp_frames(hop, {identification, 0, is_checksum_offloaded(topology, tap)}, payload));
  }
  const size_t fragment_count = taps.empty() ? 0 : frames_by_tap[0].size();
  for (size_t fragment = 0; fragment < fragment_count; ++fragment, time += kFragmentInterval) {
    for (size_t index = 0; index < taps.size(); ++index) {
      const bool is_egress = taps[index].direction == PacketDirection::kEgress;
      plan.packets.push_back(
          {taps[index], is_egress ? time : time + delay, std::move(frames_by_tap[index][fragment])});
    }
  }
  return time + delay;
}

void CallBuilder::send_icmp_error(const Socket& reporter, const MediaFlow& flow, uint32_t packet_index) {
  if (packet_index >= flow.end_index || flow.source.is_lost(packet_index)) return;
  const size_t hop_index = flow.path.size() - 1;
  std::string rejected_frame;
  flow.build_frame(SpeechSynthesizer::get_shared(scenario.speech_directory), packet_index, hop_index, false,
                   rejected_frame);
  const Hop hop{reporter, flow.path.back().hop.source};
  const std::string frame =
      build_icmp_frame(hop, {static_cast<uint16_t>(random.draw_bits())}, rejected_frame);
  const Microseconds time = flow.get_arrival_time(packet_index, hop_index) + draw_processing_delay();
  for (const Tap& tap : get_taps(hop))
    plan.packets.push_back({tap, time + (tap.is_second_on_hop ? scenario.hop_delay : 0), frame});
}

}  // namespace callcap::traffic
