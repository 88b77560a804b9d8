#include "fuzz/packet_sequence.h"
#include "signaling/tracker.h"

using namespace callcap;

namespace {

void deliver_items(Tracker& sender, const std::string& sender_name, Tracker& receiver) {
  for (const PeerItem& item : std::exchange(sender.get_output(), {}).peer_items)
    receiver.add_peer_item(sender_name, item.item);
}

}  // namespace

// A proxy gets the packets and a relay gets its peer items, with the addresses of tests/data/real-stack.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  auto topology = std::make_shared<Topology>();
  for (const auto& [address, node] : {std::pair("198.18.0.10", "proxy"),
                                      {"198.18.1.10", "proxy"},
                                      {"198.18.0.11", "relay"},
                                      {"198.18.1.11", "relay"}}) {
    topology->add_address(*parse_ip_address(address), {node, *parse_ip_address(address)});
  }
  Tracker proxy({"proxy"}, topology);
  Tracker relay({"relay"}, topology);
  relay.set_admission(0.7, 100, "test");
  Timestamp time = 0;
  visit_packet_sequence({data, size}, [&](const Observation& observation, const DecodedPacket& packet) {
    time = observation.time;
    proxy.advance_time(time);
    relay.advance_time(time);
    if (!proxy.add_packet(observation, packet, kLinkTypeRawIp, 0))
      relay.add_peer_item("proxy", as_text(packet.payload));
    deliver_items(proxy, "proxy", relay);
    deliver_items(relay, "relay", proxy);
  });

  Tracker restored({"proxy"}, topology);
  const Bytes state = proxy.save_state();
  CALLCAP_CHECK(restored.restore_state(state).ok() && restored.save_state() == state);
  restored.finish_input();
  restored.advance_time(time + 5 * kHour);
  const TrackerStatistics statistics = restored.get_statistics();
  CALLCAP_CHECK(statistics.leg_count == 0 && statistics.active_call_count == 0);
  CALLCAP_CHECK(restored.get_binding_destinations().empty());
  return 0;
}
