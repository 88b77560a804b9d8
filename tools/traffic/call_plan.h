#pragma once

#include <optional>
#include <string>
#include <vector>

#include "traffic/media_flow.h"
#include "traffic/schedule.h"
#include "traffic/topology.h"

namespace callcap::traffic {

// The values are those of the pcapng epb_flags direction bits.
enum class PacketDirection : uint8_t { kUnknown = 0, kIngress = 1, kEgress = 2 };

// Where a packet is observed.
struct Tap {
  int point_index = 0;
  PacketDirection direction = PacketDirection::kUnknown;
  bool is_second_on_hop = false;  // The sender of the hop has observed the packet too.
};

// Returns the taps of `hop` in causal order: none, one or two.
std::vector<Tap> get_taps(const Hop& hop);
bool is_checksum_offloaded(const Topology& topology, const Tap& tap);

// One observation of a packet that is not part of a MediaFlow.
struct PlannedPacket {
  Tap tap;
  Microseconds time = 0;
  std::string frame;
};

// A finding that the call's manifest must have.
struct FaultLabel {
  std::string kind;
  std::string node;          // Empty if more than one node could be named.
  std::string direction;     // Of the missing audio. Empty if it does not apply.
  bool is_optional = false;  // The packets justify the finding, although the fault was not injected.
};

// The ground truth of one call.
struct CallPlan {
  std::vector<std::string> call_ids;  // The originator leg first.
  std::string caller_number;
  std::string callee_number;
  Microseconds end = 0;  // When the last leg terminates, or the last packet if there is no BYE.
  // A packet with is_second_on_hop directly follows the sender's observation.
  std::vector<PlannedPacket> packets;
  std::vector<MediaFlow> flows;
  std::vector<FaultLabel> faults;
};

// The state that the parts of a call's script share.
struct CallBuilder {
  const Scenario& scenario;
  const Topology& topology;
  const CallOutline& outline;
  Random random{outline.seed};
  CallPlan plan;
  // The caller of the relay port's previous call, if the relay mistakes it for this call's caller.
  std::optional<Socket> latched_stale_sender;
  // When a stale sender's first packet of its next call reaches the fabric.
  std::optional<Microseconds> next_call_media_start;
  // Has the SSRC, first sequence number and first timestamp with which the caller continues its previous
  // call.
  std::optional<MediaSource> continued_source;
  int relay_controller = outline.edge_proxy;  // The node index of the sender of the next relay command.

  bool has_feature(Feature feature) const { return outline.has_feature(feature); }
  // These return the socket of a node in the address family of the call.
  Socket get_access_socket(int node_index, int port) const;
  Socket get_core_socket(int node_index, int port) const;
  Microseconds draw_processing_delay() { return random.draw_integer(60, 400); }

  // Plans the observations of a datagram that is sent at `time` and returns its arrival time.
  Microseconds send_datagram(const Hop& hop, Microseconds time, Microseconds delay, std::string_view payload);
  // Plans the ICMP error with which `reporter` answers a packet of `flow` on the flow's last hop.
  void send_icmp_error(const Socket& reporter, const MediaFlow& flow, uint32_t packet_index);
};

}  // namespace callcap::traffic
