#pragma once

#include <deque>
#include <functional>
#include <map>

#include "correlate/engine.h"
#include "unit/correlate/packet_builder.h"

namespace callcap::testing {

inline constexpr std::string_view kProxy = "198.18.0.1";
inline constexpr std::string_view kOtherProxy = "198.18.0.2";
inline constexpr std::string_view kRelay = "198.18.1.1";
inline constexpr std::string_view kOtherRelay = "198.18.1.2";
inline constexpr std::string_view kGateway = "198.18.2.1";
inline constexpr std::string_view kCarrier = "198.19.2.1";  // Outside the fabric.

// Converts the seconds since the start of a test, which is the start of a slice.
inline Timestamp get_time(double seconds) {
  return 1'800'000'000 * kSecond + std::llround(seconds * kSecond);
}

// A call through a proxy and a relay whose control traffic is not visible.
struct Call {
  std::string id;
  Endpoint caller;         // The address in the caller's SDP.
  Endpoint caller_public;  // The address that the caller's packets have.
  Endpoint access;         // The relay's port for the caller.
  Endpoint core;           // The relay's port for the callee.
  Endpoint callee;
  std::string_view proxy = kProxy;
  std::string reused_id;            // If not empty, the call has the Call-ID and tags of this earlier call.
  int caller_number = 100;          // The number of the callee is twice as large.
  std::string b2bua_suffix;         // If not empty, the proxy appends it to the Call-ID of the callee's leg.
  bool is_proxy_off_route = false;  // The messages show that the proxy adds no Record-Route.
  TimeRange scope = {0, kMaxTimestamp};  // The time in which the index gives the LegId to this call.

  const std::string& get_call_id() const { return reused_id.empty() ? id : reused_id; }
};

// Returns a call whose addresses are distinct for each `number`.
Call make_call(int number);

struct Hop {
  Endpoint source;
  Endpoint destination;
};
using Route = std::vector<Hop>;

inline Route get_caller_route(const Call& call) {
  return {{call.caller_public, call.access}, {call.core, call.callee}};
}
inline Route get_callee_route(const Call& call) {
  return {{call.callee, call.core}, {call.access, call.caller_public}};
}
Route get_rtcp_route(Route route);

// The differences between one call's output and its packets.
struct CallResult {
  size_t captured_count = 0;
  size_t foreign_count = 0;   // Includes duplicates.
  size_t withheld_count = 0;  // Missing, inside a gap.
  size_t lost_count = 0;      // Missing, outside every gap.
  size_t gap_count = 0;
};

// One engine per node, connected by channels with a delay. A test describes traffic, calls run_until, and
// compares the output with the true owner of each packet.
class Fabric {
 public:
  enum class Layout { kCluster, kSingleFile };

  struct Node {
    std::unique_ptr<Engine> engine;
    std::vector<EmittedFragment> fragments;
    std::vector<pb::Record> records;
    std::vector<FilterUpdate> filter_updates;
    std::vector<pb::Loss> losses;
    std::vector<AddressedPeerUpdate> sent_updates;
    std::vector<Timestamp> complete_times;  // After each step.
    Duration clock_error = 0;  // Is added to the times of the packets that are described after it is set.
    TimeRange partition;       // The node's peer updates are delayed until its end.
    TimeRange outage;          // The node sees no packet, and reports a loss at its end.
    CaptureLoss::Scope outage_scope = CaptureLoss::Scope::kDetached;
    std::deque<std::pair<Timestamp, AddressedPeerUpdate>> outbox;
  };

  struct Packet {
    std::string node;
    Direction direction;
    Bytes frame;
    std::string owner;
  };

  explicit Fabric(Layout layout = Layout::kCluster, size_t memory_limit = EngineOptions{}.memory_limit);

  // Call these before run_until.
  void add_node(const std::string& address);
  void move_to_site(std::string_view address, const std::string& site);
  // `node` observes the packets of `address` that are described after this call, whatever the topology
  // states.
  void locate_address(std::string_view address, std::string_view node);
  // `owner` is the Call-ID of the call that the packet belongs to, or empty.
  void send_frame(double time, const IpAddress& source, const IpAddress& destination, const Bytes& frame,
                  const std::string& owner);
  void send_udp(double time, const Route& route, ByteView payload, const std::string& owner);
  // Sends a packet every 20 ms. The sequence number depends on the time since `sequence_origin`.
  void send_rtp(double start, double end, const Route& route, uint32_t ssrc, const std::string& owner,
                double sequence_origin = 0);
  void send_sip(double time, const Call& call, SipStep step, int invite_number = 1);
  // Sends the INVITE at `start`, and its answer 0.3 s later.
  void start_call(double start, const Call& call, int invite_number = 1);
  void end_call(double time, const Call& call);
  // Sends a whole call, with RTP and RTCP of `ssrc` from the caller and of `ssrc + 1` from the callee.
  void send_call(double start, double end, const Call& call, uint32_t ssrc);

  // Removes packets as a network loss would.
  void drop_ingress_packets(std::string_view address, double start, double end);

  // Runs in steps of 100 ms, and calls `after_step` with the time after each.
  void run_until(double time, const std::function<void(Timestamp)>& after_step = {});
  void finish_input();
  // Publishes what the engine of `address` holds, and replaces it with one that has no state.
  void replace_engine(std::string_view address);

  Node& get_node(std::string_view address) { return nodes_.at(get_node_name(address)); }
  CallResult check_call(const Call& call) const;
  std::vector<pb::Record> get_records(const Call& call, std::string_view address,
                                      pb::Record::FactCase fact) const;
  const std::multimap<Timestamp, Packet>& get_packets() const { return packets_; }
  std::shared_ptr<const Topology> get_topology() const { return topology_; }

 private:
  std::string get_node_name(std::string_view address) const;
  void run_step();
  void collect_output(Node& node) const;

  Layout layout_;
  std::shared_ptr<Topology> topology_ = std::make_shared<Topology>();
  Topology locations_;
  std::map<std::string, Node> nodes_;
  std::multimap<Timestamp, Packet> packets_;
  Timestamp now_ = get_time(0);
  uint16_t next_ip_id_ = 1;
};

void expect_exact_call(const Fabric& fabric, const Call& call);
// Expects that some packets are withheld in gaps, and that there is no foreign packet and no silent loss.
void expect_call_with_gaps(const Fabric& fabric, const Call& call);

inline std::vector<Track> parse_tracks(const EmittedFragment& emitted) {
  return parse_fragment(emitted.content).value().tracks;
}

}  // namespace callcap::testing
