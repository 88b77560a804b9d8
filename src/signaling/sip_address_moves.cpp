#include "signaling/sip_address_moves.h"

#include "records/gap_reason.h"
#include "signaling/address_moves.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {
namespace {

using Basis = AddressOwner::Basis;

// From the end of a move's range until the registration of the next owner has arrived.
constexpr Duration kSuccessorTimeout = 2 * kAddressMoveMargin;

bool has_sip_address(const Leg& leg, const IpAddress& address) {
  return std::ranges::count(leg.sip_addresses, address) != 0;
}

// Returns the sniffers that have or had `address`.
Topology::Owners list_all_owners(const TrackerState& state, const IpAddress& address) {
  Topology::Owners owners = state.topology->list_owners(address, {0, kMaxTimestamp}, Basis::kSendsMedia);
  const auto is_decommissioned = [&](const AddressOwner* owner) {
    return !state.topology->get_sites().contains(owner->node);
  };
  owners.erase(std::ranges::remove_if(owners, is_decommissioned).begin(), owners.end());
  return owners;
}

// True if the registration or release at `time` follows a claim or registration that shows the same move.
bool is_confirmation(const std::vector<AddressOwner>& history, Timestamp time) {
  for (const AddressOwner& owner : history) {
    const auto is_earlier_claim = [&](const AddressOwner& claim) {
      const auto is_between = [&](const AddressOwner& other) {
        return other.node != owner.node && TimeRange{claim.range.start, time}.contains(other.range.start);
      };
      return claim.node == owner.node && claim.basis == Basis::kSendsMedia &&
             claim.range.start + kAddressMoveMargin < time && std::ranges::none_of(history, is_between);
    };
    // An older claim can be that of an earlier move.
    const auto is_successor = [&](const AddressOwner& other) {
      return other.node != owner.node && other.range.start > owner.range.start &&
             other.range.contains(time) &&
             (other.basis == Basis::kRegistered ||
              (other.basis == Basis::kSendsMedia && other.range.start >= time - kAddressMoveMargin));
    };
    if (owner.range.start == time) return std::ranges::any_of(history, is_earlier_claim);
    if (owner.range.end == time) return std::ranges::any_of(history, is_successor);
  }
  return false;
}

// Returns the times at which one of `nodes` registered, claimed or released the address of `history`.
std::set<Timestamp> list_change_times(const std::vector<AddressOwner>& history,
                                      const Topology::Owners& nodes) {
  std::set<Timestamp> times;
  for (const AddressOwner& owner : history) {
    if (owner.basis <= Basis::kSendsMedia && std::ranges::count(nodes, owner.node, &AddressOwner::node) != 0)
      times.insert({owner.range.start, owner.range.end});
  }
  times.erase(0);
  times.erase(kMaxTimestamp);
  return times;
}

bool is_in_setup(const Leg& leg, const TimeRange& range) {
  if (leg.get_attempts().empty()) return false;
  const Timestamp setup_end = leg.get_answer_time() != 0 ? leg.get_answer_time() : leg.get_end();
  return setup_end == 0 || setup_end >= range.start;
}

pb::Record& publish_move_gap(TrackerState& state, const Leg& leg, const TimeRange& range,
                             std::string_view message) {
  publish_gap(state, leg, range, get_gap_reason_name(GapReason::kAddressMoved), message);
  return state.output.records.back();
}

// Applies one move of an address to legs.
class MoveUpdate {
 public:
  MoveUpdate(TrackerState& state, const IpAddress& address, const TimeRange& range)
      : state_(state),
        range_(range),
        owners_(list_all_owners(state, address)),
        successors_(state.topology->list_owners(address, {range.end, range.end + kSuccessorTimeout},
                                                Basis::kSendsMedia)) {}

  void update_leg(Leg& leg) {
    const bool is_over = !leg.is_active() && leg.last_signaling_time + kTransactionTimeout < range_.start;
    if (leg.admission == Admission::kShed || leg.start >= range_.end || is_over) return;
    expect_owners(leg);
    if (leg.has_sip) publish_gaps(leg);
  }

 private:
  void expect_owners(Leg& leg) {
    for (const AddressOwner* owner : owners_) {
      const Expectation expectation{.node = state_.get_node_id(owner->node),
                                    .sees_sip = true,
                                    .unpublished_time = std::max(range_.start, leg.start)};
      if (expectation.node == kThisNode) continue;
      // What other owners captured before the move does not make the successor a standby.
      if (successors_.empty() || (successors_.size() == 1 && successors_[0]->node == owner->node) ||
          range_.contains(owner->range.start))
        state_.add_expectation(leg, expectation);
      state_.add_expectation(leg, expectation, owners_);
    }
  }

  void publish_gaps(Leg& leg) {
    const TimeRange range = {std::max(range_.start, leg.call_start) - kOrderingMargin, range_.end};
    if (std::ranges::count(owners_, state_.options.node, &AddressOwner::node) != 0) {
      if (is_in_setup(leg, range_)) return report_divided_setup(state_, leg);
      if (successors_.empty() && leg.is_active()) {
        publish_move_gap(state_, leg, range, "a SIP address left its node, and no running sniffer reports it")
            .mutable_gap()
            ->set_affects_all_nodes(true);
      }
    }
    if (leg.last_signaling_time < range_.start) return;
    for (const AddressOwner* owner : owners_) {
      publish_move_gap(state_, leg, range, "a SIP address moved to another node during a transaction")
          .set_node(owner->node);
    }
  }

  TrackerState& state_;
  TimeRange range_;
  Topology::Owners owners_;
  Topology::Owners successors_;
};

}  // namespace

void add_sip_address(TrackerState& state, Leg& leg, const HopEnd& end) {
  const IpAddress& address = end.endpoint.address;
  if (end.node == kNoNode && !end.is_floating) return;
  if (!has_sip_address(leg, address) && leg.sip_addresses.size() < kMaxAttemptCount)
    leg.sip_addresses.push_back(address);
  if (end.node != kNoNode) return;
  // The address may have returned to a former owner that cannot register it.
  for (const AddressOwner* owner : list_all_owners(state, address)) {
    if (owner->node != state.options.node)
      state.add_expectation(leg, {.node = state.get_node_id(owner->node), .sees_sip = true});
  }
}

bool has_address_left(const TrackerState& state, const Leg& leg) {
  return state.now > leg.last_signaling_time + kAddressMoveMargin && has_address_moved(state, leg);
}

bool has_address_moved(const TrackerState& state, const Leg& leg) {
  const auto is_later_release = [&](const AddressOwner& owner) {
    const Timestamp time = owner.node == state.options.node ? owner.range.end : owner.range.start;
    return owner.basis <= AddressOwner::Basis::kSendsMedia && time > leg.start - kAddressMoveMargin &&
           time <= state.now;
  };
  return std::ranges::any_of(leg.get_attempts(), [&](const Attempt& attempt) {
    const Endpoint& local = attempt.source_host == kThisNode ? attempt.source : attempt.destination;
    return std::ranges::any_of(state.topology->get_history(local.address), is_later_release);
  });
}

void report_divided_setup(TrackerState& state, Leg& leg) {
  if (std::exchange(leg.is_setup_divided, true) || leg.admission == Admission::kShed) return;
  publish_move_gap(state, leg, {leg.start - kMaxRingingTime, state.now + 1},
                   "a SIP address moved to another node during the setup, which may hide a whole leg")
      .mutable_gap()
      ->set_affects_all_nodes(true);
}

void SipAddressMoves::add_message(const Hop& hop) {
  if (hop.is_hep_copy) return;
  const IpAddress& address = hop.source.endpoint.address;
  if (!hop.is_egress) {
    if (hop.is_tapped && (hop.source.node != kNoNode || hop.source.is_floating))
      routing_times_[address] = state_.now;
    return;
  }
  if (!hop.source.is_floating) return;
  const auto routing_time = routing_times_.find(address);
  if (routing_time != routing_times_.end() && state_.now < routing_time->second + kSecond) return;
  sending_addresses_.try_emplace(address, TimeRange{state_.now}).first->second.end = state_.now;
}

void SipAddressMoves::add_topology_change(const Topology& previous, const TopologyChange& change) {
  for (const auto& [address, history] : change.owners) {
    const Topology::Owners owners = list_all_owners(state_, address);
    const std::set<Timestamp> known_times = list_change_times(previous.get_history(address), owners);
    for (const Timestamp time : list_change_times(history, owners)) {
      const bool is_first_registration = history.size() == 1 && time == history[0].range.start;
      // A claim can repeat an old move with a slightly different time.
      const Duration tolerance = time + kTransactionTimeout < state_.now ? kAddressMoveMargin : 0;
      const bool is_known =
          known_times.lower_bound(time - tolerance) != known_times.upper_bound(time + tolerance);
      if (!is_known && !is_first_registration)
        moves_.push_back({address, {time - kAddressMoveMargin, time + kAddressMoveMargin}});
    }
    if (has_owned_address(*state_.topology, state_.options.node, address) &&
        !has_owned_address(previous, state_.options.node, address)) {
      // The legs that this node originates next continue the attempts that it saw before it was known as an
      // owner.
      state_.legs.visit_legs(EndpointFilter(address), [&](Leg& leg) { leg.adopt_attempts(address); });
    }
  }
}

void SipAddressMoves::apply_due_moves(Timestamp time) {
  std::erase_if(moves_, [&](const Move& move) {
    if (time < move.range.end + kSuccessorTimeout) return false;
    if (is_confirmation(state_.topology->get_history(move.address), move.range.start + kAddressMoveMargin))
      return true;
    MoveUpdate update(state_, move.address, move.range);
    state_.legs.visit_legs(EndpointFilter(move.address), [&](Leg& leg) {
      if (has_sip_address(leg, move.address)) update.update_leg(leg);
    });
    return true;
  });
}

}  // namespace callcap::signaling
