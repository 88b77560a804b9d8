#pragma once

#include "signaling/sip_event.h"

namespace callcap::signaling {

// Notes that `end` is a SIP hop of `leg`, or the controller of its relay session.
void add_sip_address(TrackerState& state, Leg& leg, const HopEnd& end);

// True if this node's SIP address has moved since the start of `leg`.
bool has_address_moved(const TrackerState& state, const Leg& leg);
// True if the address at which `leg` arrived has since left this node, which may hide the end of the leg.
bool has_address_left(const TrackerState& state, const Leg& leg);

// Follows the moves of SIP addresses. The nodes of such an address share no call state, so a leg that spans a
// move expects all of them, and has a gap if its setup or a transaction may be divided among them. See
// docs/design/addresses.md.
class SipAddressMoves {
 public:
  explicit SipAddressMoves(TrackerState& state) : state_(state) {}

  // Notes a SIP message, whether or not it has a leg.
  void add_message(const Hop& hop);
  // Returns the addresses of other nodes, present or former, from which this node has sent messages since the
  // previous call, with the times of those messages.
  std::map<IpAddress, TimeRange> take_sending_addresses() { return std::exchange(sending_addresses_, {}); }

  // `previous` is the topology before `change`.
  void add_topology_change(const Topology& previous, const TopologyChange& change);
  // Applies each move to its legs, once the legs and the next owner are known at `time`.
  void apply_due_moves(Timestamp time);

  void serialize(auto& archive) { archive(moves_, sending_addresses_, routing_times_); }

 private:
  struct Move {
    IpAddress address;
    TimeRange range;  // Contains the move, and the transactions that it divides.

    void serialize(auto& archive) { archive(address, range); }
  };

  TrackerState& state_;
  std::vector<Move> moves_;
  std::map<IpAddress, TimeRange> sending_addresses_;
  // By source address, the last time at which a message for another host arrived.
  std::map<IpAddress, Timestamp> routing_times_;
};

// Gives `leg` a gap on every node, because each owner of a SIP address may have seen only a part
// of its setup, and may have started a leg that it cannot link.
void report_divided_setup(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling
