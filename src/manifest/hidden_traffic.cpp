#include "manifest/hidden_traffic.h"

#include "base/address.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

// What one node captured of a call, in relation to the host that ends a tunnel.
struct NodeView {
  bool has_sip = false;
  bool has_open_transaction = false;
  bool is_transit = false;
  bool has_incoming_invite = false;
  bool has_outgoing_invite = false;
  bool carries_media = false;
  bool uses_event_port = false;  // A stream has the source of the event as one end.
  bool has_relay_control = false;
  std::set<int> senders;
  std::set<std::pair<int, uint32_t>> senders_and_directions;

  void add_state(const pb::LegRecord& state, const IpAddress& host) {
    has_open_transaction |= state.is_start_missed() || state.end() == 0;
    is_transit |= state.is_transit();
    for (const pb::Attempt& attempt : state.attempts()) {
      has_sip = true;
      has_open_transaction |= attempt.final_status() == 0;
      has_incoming_invite |= decode_endpoint(attempt.destination()).address == host;
      has_outgoing_invite |= decode_endpoint(attempt.source()).address == host;
    }
  }

  void add_stream(const pb::StreamRecord& stream, const IpAddress& host) {
    if (stream.protocol() != "rtp" && stream.protocol() != "udp" && stream.protocol() != "tcp") return;
    carries_media |= host.is_unspecified() || decode_endpoint(stream.source()).address == host ||
                     decode_endpoint(stream.destination()).address == host;
    if (stream.sender() == pb::StreamRecord::UNKNOWN) return;
    senders.insert(stream.sender());
    if (stream.direction() != 0) senders_and_directions.emplace(stream.sender(), stream.direction());
  }
};

}  // namespace

bool is_undecoded_traffic_event(const pb::Record& record) {
  return record.event().kind() == get_gap_reason_name(GapReason::kUndecodedTraffic);
}

bool is_turn_event(const pb::Record& event) { return !event.event().destination().empty(); }

bool may_hide_packets(const Call& call, const pb::Record& event) {
  const IpAddress host = decode_endpoint(event.event().source()).address;
  NodeView view;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.states) {
      if (record->node() == event.node()) view.add_state(record->leg_state(), host);
    }
    for (const pb::Record* record : leg.records) {
      if (record->node() != event.node()) continue;
      view.carries_media |= record->has_receipt();
      view.has_relay_control |= record->leg_state().is_from_relay() || record->expectation().is_from_relay();
      if (!record->has_stream()) continue;
      const pb::StreamRecord& stream = record->stream();
      view.add_stream(stream, host);
      view.uses_event_port |= stream.protocol() != "stun" && (stream.source() == event.event().source() ||
                                                              stream.destination() == event.event().source());
    }
  }
  const bool forwards_sip = view.is_transit || (view.has_incoming_invite && view.has_outgoing_invite);
  // A relay both receives and sends the media of each party.
  const bool lacks_relayed_hop = (forwards_sip || !view.has_sip) && !view.senders_and_directions.empty() &&
                                 view.senders_and_directions.size() < 2 * view.senders.size();
  const bool lacks_media = call.is_answered() && view.senders.empty();
  if (is_turn_event(event)) {
    const bool is_server = event.event().source() == event.event().destination();
    return is_server ? lacks_relayed_hop && view.uses_event_port && !view.has_relay_control
                     : lacks_media && !forwards_sip;
  }
  if (view.has_open_transaction || (call.is_answered() && view.senders.size() == 1)) return true;
  if (event.event().source().empty()) return false;
  return view.carries_media ? lacks_relayed_hop || lacks_media : !forwards_sip;
}

}  // namespace callcap
