#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "signaling/tracker.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test_packets {

// The callers and the carrier are outside the fabric. The relay owns 198.18.1.9, advertised as 198.19.9.9.
inline const Flow kCallerHop = make_flow("198.18.0.1:5060", "198.18.1.1:5060");
inline const Flow kOtherCallerHop = make_flow("198.18.0.2:5060", "198.18.1.1:5060");
inline const Flow kGatewayHop = make_flow("198.18.1.1:5060", "198.18.1.2:5060");
inline const Flow kCarrierHop = make_flow("198.18.1.1:5060", "198.18.0.3:5060");
inline const Flow kControlHop = make_flow("198.18.1.1:40000", "198.18.1.9:2223");

// Returns SDP with one audio section at `endpoint`.
std::string format_sdp(const std::string& endpoint, const std::string& extra_lines = "");

// One dialog on one hop.
struct TestDialog {
  Flow flow;
  std::string call_id = "a";
  std::string from_tag = call_id + "-caller";
  std::string to_tag = "callee";
  int sequence_number = 1;
  std::string headers;

  std::string format_message(const std::string& method, int status, const std::string& sdp = "") const;
  std::string format_invite(const std::string& sdp = "") const;
  // For the transactions that the callee starts.
  TestDialog get_reverse() const { return {flow.get_reverse(), call_id, to_tag, from_tag, sequence_number}; }
  LegId get_leg() const { return make_leg_id(call_id, from_tag, 0); }
};

// Runs the trackers of a proxy, a gateway and a relay, and one named "tap" that has no topology and sees
// every packet. Each is replaced by its checkpoint after every input.
class TrackerFixture : public testing::Test {
 public:
  struct Node {
    std::unique_ptr<Tracker> tracker;
    std::vector<AssignedPacket> packets;
    std::map<uint64_t, Binding> bindings;
    std::vector<pb::Record> records;
    std::vector<PeerItem> sent_items;
    size_t delivered_item_count = 0;
    size_t loss_count = 0;
    bool is_capturing = true;
  };

  TrackerFixture();

  std::unique_ptr<Tracker> make_tracker(const std::string& name) const;
  void send_frame(const Flow& flow, const std::string& frame);
  void send_datagram(const Flow& flow, const std::string& payload) {
    send_frame(flow, flow.build_udp(payload));
  }
  void send_invite(const TestDialog& dialog, const std::string& sdp = "") {
    send_datagram(dialog.flow, dialog.format_invite(sdp));
  }
  void send_request(const TestDialog& dialog, const std::string& method, const std::string& sdp = "") {
    send_datagram(dialog.flow, dialog.format_message(method, 0, sdp));
  }
  void send_response(const TestDialog& dialog, int status, const std::string& sdp = "",
                     const std::string& method = "INVITE") {
    send_datagram(dialog.flow.get_reverse(), dialog.format_message(method, status, sdp));
  }
  // Returns a HEP packet that is on time if it is sent next.
  std::string encode_copy(const Flow& flow, const std::string& payload,
                          const std::string& correlation_id = "", int payload_chunk_type = 15) const {
    return encode_hep(flow, payload, correlation_id, payload_chunk_type, now);
  }
  // The caller and the gateway use port 4000 and 6000, and the relay faces them with 30000 and 30002.
  void offer_call();
  void answer_call();
  void advance_time(Duration duration);
  void add_address(const std::string& node, const IpAddress& address) {
    topology_->add_address(address, {node, address});
  }

  // Adds so many sniffers that questions go through the directory. An item for one of them fails the test.
  void enlarge_cluster();

  // The following return what a node has output, after the delay of its records.
  std::vector<pb::Record> get_records(const std::string& node, pb::Record::FactCase fact);
  pb::LegRecord get_leg_state(const std::string& node, const TestDialog& dialog);
  // Each is "<relation> <Call-ID> <evidence>", for parents and related legs. The suffix " gap" marks a leg
  // that may be of the same call.
  std::vector<std::string> get_links(const std::string& node, const TestDialog& dialog);
  std::set<std::string> get_gap_reasons(const std::string& node, const TestDialog& dialog);
  // Each is "<local port>-<peer port>".
  std::set<std::string> get_open_bindings(const std::string& node);
  size_t count_packets(const std::string& node, const TestDialog& dialog);

  Timestamp now = kDay;
  bool delays_peer_items = false;
  std::map<std::string, Node> nodes;
  TestDialog incoming{kCallerHop};
  TestDialog outgoing{kGatewayHop};

 private:
  void collect_outputs();
  // Routes a question to the nodes that have published one of its legs.
  void route_question(Tracker& sender, const std::string& question);

  std::shared_ptr<Topology> topology_ = std::make_shared<Topology>();
};

}  // namespace callcap::test_packets
