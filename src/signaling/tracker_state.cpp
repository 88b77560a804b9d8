#include "signaling/tracker_state.h"

#include "protocol/text.h"
#include "records/conversions.h"
#include "records/receipts.h"
#include "signaling/binding_delivery.h"

namespace callcap::signaling {
namespace {

// A message and its forwarded copy give one record, and a refusal usually arrives before the first.
constexpr Duration kPublicationDelay = 500 * kMillisecond;

void serialize_scalars(auto& state, auto& archive) {
  archive.serialize_fields(state.now, state.node_names, state.admission, state.hep_coverage,
                           state.last_copy_time, state.signaling_loss_end, state.statistics,
                           state.reported_loss, state.unreadable, state.last_isolation_time,
                           state.link_history, state.removed_legs, state.refused);
}

}  // namespace

uint64_t TrackerState::make_token_key(std::string_view token) const {
  return make_key(text::make_lower_case(token));
}

NodeId TrackerState::get_node_id(const std::string& name) {
  if (name == options.node) return kThisNode;
  const auto [entry, is_new] = node_ids.try_emplace(name, node_names.size());
  if (is_new) node_names.push_back(name);
  return entry->second;
}

bool TrackerState::has_all_copies(Timestamp time) const {
  return std::ranges::all_of(hep_coverage, [&](const auto& entry) { return entry.second.watermark >= time; });
}

bool lacks_dialog_identifiers(const SipMessage& message) {
  const bool may_be_outside_dialog = message.is_initial_invite() || message.method == SipMethod::kOther;
  return message.from.empty() || message.to.empty() ||
         (message.from_tag.empty() && message.to_tag.empty() && !may_be_outside_dialog);
}

Hop TrackerState::resolve_hop(const Endpoint& source, const Endpoint& destination, Direction direction) {
  const auto resolve_end = [&](const Endpoint& endpoint) -> HopEnd {
    const std::vector<AddressOwner>& history = topology->get_history(endpoint.address);
    const AddressOwner* owner = history.empty() ? nullptr : topology->find_owner(endpoint.address, now);
    // In a capture without a topology no address has a node, so every hop is tapped.
    if (!owner && direction != Direction::kUnknown && endpoint.address.is_host_scoped() &&
        !topology->get_sites().empty())
      return {endpoint, kThisNode, kThisNode};
    const bool is_floating = std::ranges::any_of(history, [&](const AddressOwner& other) {
      return owner ? other.basis <= AddressOwner::Basis::kSendsMedia && other.node != owner->node
                   : other.basis == AddressOwner::Basis::kRegistered;
    });
    if (!owner) return {endpoint, kNoNode, make_key(endpoint.address), {}, is_floating};
    const NodeId node = get_node_id(owner->node);
    if (node == kThisNode) return {endpoint, node, node, {}, is_floating};
    return {endpoint, node, node,
            topology->list_owners(endpoint.address, {now, now + 1}, AddressOwner::Basis::kSendsMedia),
            is_floating};
  };
  Hop hop{resolve_end(source), resolve_end(destination)};
  hop.is_tapped = hop.source.node != kThisNode && hop.destination.node != kThisNode;
  hop.send_time = {now, now, now};
  hop.is_egress = direction == Direction::kEgress;
  if (!hop.is_tapped || direction == Direction::kUnknown) return hop;
  // The packet is better evidence of the address's location than the times of its registrations.
  HopEnd& local = hop.is_egress ? hop.source : hop.destination;
  local.is_floating |= local.node != kNoNode;
  if (has_owned_address(*topology, options.node, local.endpoint.address)) {
    local = {local.endpoint, kThisNode, kThisNode, {}, local.is_floating};
    hop.is_tapped = false;
  }
  return hop;
}

Leg* TrackerState::find_dialog_leg(std::string_view call_id, std::string_view from_tag,
                                   std::string_view to_tag) const {
  const auto get_rank = [](const Leg* leg) { return !leg ? 0 : leg->has_sip ? 3 : leg->start != 0 ? 2 : 1; };
  Leg* forward = legs.find_leg(make_id(call_id, from_tag));
  if (forward && forward->has_sip) return forward;
  Leg* reverse = legs.find_leg(make_id(call_id, to_tag));
  return get_rank(reverse) > get_rank(forward) ? reverse : forward;
}

std::vector<Leg*> TrackerState::find_alias_legs(uint64_t alias, bool prefers_relay_session) {
  std::vector<Leg*> matches = legs.get_alias_index().find_legs(alias);
  if (prefers_relay_session && std::ranges::any_of(matches, &Leg::has_relay_session))
    std::erase_if(matches, std::not_fn(&Leg::has_relay_session));
  std::ranges::sort(matches, {}, [](const Leg* leg) {
    return std::tuple(leg->ancestry.root, -leg->last_signaling_time, leg->id);
  });
  const auto duplicates = std::ranges::unique(matches, {}, [](const Leg* leg) { return leg->ancestry.root; });
  matches.erase(duplicates.begin(), duplicates.end());
  return matches;
}

Leg* TrackerState::find_message_leg(const SipMessage& message) {
  if (message.call_id.empty()) return nullptr;
  if (message.is_initial_invite() && !message.from.empty() && !message.to.empty())
    return legs.find_leg(make_id(message.call_id, message.from_tag));
  Leg* leg = find_dialog_leg(message.call_id, message.from_tag, message.to_tag);
  if (leg || !lacks_dialog_identifiers(message)) return leg;
  const std::vector<Leg*> matches = find_alias_legs(hash_call_id(message.call_id, options.hash_key));
  return matches.size() == 1 ? matches[0] : nullptr;
}

Leg* TrackerState::open_leg(const LegId& id) {
  if (Leg* leg = legs.find_leg(id)) return leg;
  if (get_leg_table_fill() >= 1) {
    add_loss({now, now + 1});
    return nullptr;
  }
  return &create_leg(id);
}

Leg& TrackerState::create_leg(const LegId& id) {
  Leg& leg = legs.insert_leg(std::make_unique<Leg>(Leg{.id = id, .last_signaling_time = now}));
  leg.call_start = now;
  leg.ancestry = {id};
  schedule_publication(leg);
  return leg;
}

void TrackerState::schedule_publication(Leg& leg) {
  if (leg.publication_deadline != 0) return;
  leg.publication_deadline = now + kPublicationDelay;
  legs.schedule_timer(leg, leg.publication_deadline);
}

void TrackerState::mark_changed(Leg& leg) {
  if (leg.admission == Admission::kShed) return;
  leg.unpublished_change_time = now;
  schedule_publication(leg);
}

void TrackerState::add_expectation(Leg& leg, Expectation expectation, const Topology::Owners& owners) {
  if (leg.admission == Admission::kShed) return;
  if (expectation.unpublished_time == 0) expectation.unpublished_time = now;
  expectation.start = expectation.unpublished_time;
  const bool is_receipt = expectation.node == kThisNode;
  const bool has_alternative = std::ranges::any_of(
      owners, [&](const AddressOwner* owner) { return owner->node != node_names[expectation.node]; });
  for (const Expectation& other : leg.expectations) {
    // The index needs the alternatives of a SIP address to tell which owner's leg state is outdated.
    if (expectation.sees_sip && has_alternative && other.alternatives.empty()) continue;
    // An expectation without alternatives states that the node is no standby.
    if (!is_receipt && !has_alternative && !other.alternatives.empty()) continue;
    // A receipt does not cover the time before its start.
    if (is_receipt && other.start > expectation.start + kReceiptTolerance) continue;
    if (other.node == expectation.node && other.binding_key == expectation.binding_key &&
        other.sees_sip == expectation.sees_sip)
      return;
  }
  if (leg.expectations.size() >= kMaxBindingCount) {
    std::erase_if(leg.expectations, [](const Expectation& other) { return other.unpublished_time == 0; });
  }
  if (leg.expectations.size() >= kMaxBindingCount) return open_gap(leg, OpenGap::Kind::kLimitExceeded, now);
  for (const AddressOwner* owner : owners) {
    if (owner->node != node_names[expectation.node])
      expectation.alternatives.push_back(get_node_id(owner->node));
  }
  // The engine now releases the packets that waited for the binding. If that output is lost, so is the
  // receipt.
  if (is_receipt && expectation.start + kPublicationDelay < now) {
    set_receipt(add_record(leg.id, std::exchange(expectation.unpublished_time, 0)), expectation.binding_key);
  }
  leg.expectations.push_back(std::move(expectation));
  schedule_publication(leg);
}

void TrackerState::open_gap(Leg& leg, OpenGap::Kind kind, Timestamp start, NodeId node) {
  if (std::ranges::any_of(leg.gaps, [&](const OpenGap& gap) { return gap.kind == kind && gap.node == node; }))
    return;
  leg.gaps.push_back({kind, start, node});
  if (leg.admission == Admission::kShed) return;
  // The time of a LegRecord counts as activity of the call, which a gap is not.
  leg.unpublished_change_time = std::max(leg.unpublished_change_time, leg.last_signaling_time);
  schedule_publication(leg);
}

pb::Record& TrackerState::add_record(const LegId& leg, Timestamp time) {
  return output.records.emplace_back(make_record(leg, options.node, time));
}

void TrackerState::add_loss(const TimeRange& range) {
  signaling_loss_end = std::max(signaling_loss_end, range.end);
  if (range.start >= reported_loss.start && range.end <= reported_loss.end) return;
  reported_loss = {range.start / kSecond * kSecond, (range.end + kSecond - 1) / kSecond * kSecond};
  ++statistics.overflow_count;
  pb::Loss& loss = output.losses.emplace_back();
  *loss.mutable_range() = to_proto(reported_loss);
  loss.set_reason("limit_exceeded");
  loss.set_affects_signaling(true);
}

void TrackerState::save_tables(ArchiveWriter& archive) const {
  serialize_scalars(*this, archive);
  archive(uint64_t{legs.size()});
}

void TrackerState::restore_tables(ArchiveReader& archive) {
  serialize_scalars(*this, archive);
  for (size_t index = 0; index < node_names.size(); ++index) node_ids[node_names[index]] = index;
  uint64_t leg_count = 0;
  for (archive(leg_count); leg_count > 0 && !archive.has_failed(); --leg_count) {
    Leg* leg = legs.restore_leg(archive);
    if (!leg) return;
    admission.set_leg_counted(*leg, std::exchange(leg->is_counted, false));
    index_restored_bindings(*this, *leg);
    legs.repack_idle_leg(*leg, now);
  }
}

}  // namespace callcap::signaling
