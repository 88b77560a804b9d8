#include "signaling/tracker_state.h"

#include "records/conversions.h"
#include "signaling/leg_prefetch.h"

namespace callcap::signaling {
namespace {

// A message and its forwarded copy give one record, and a refusal usually arrives before the first.
constexpr Duration kPublicationDelay = 500 * kMillisecond;
// A leg is assumed to stay in the CPU cache this long.
constexpr Duration kCacheLifetime = 10 * kMillisecond;

void serialize_scalars(auto& state, auto& archive) {
  archive(state.now, state.node_names, state.admission_level, state.call_limit, state.admission_reason,
          state.signaling_loss_end, state.statistics);
}

}  // namespace

NodeId TrackerState::get_node_id(const std::string& name) {
  if (name == options.node) return kThisNode;
  const auto [entry, is_new] = node_ids.try_emplace(name, node_names.size());
  if (is_new) node_names.push_back(name);
  return entry->second;
}

Hop TrackerState::resolve_hop(const Endpoint& source, const Endpoint& destination, Direction direction) {
  const auto resolve_end = [&](const Endpoint& endpoint) -> HopEnd {
    if (const AddressOwner* owner = topology->find_owner(endpoint.address, now)) {
      const NodeId node = get_node_id(owner->node);
      return {endpoint, node, node};
    }
    if (direction != Direction::kUnknown && endpoint.address.is_host_scoped())
      return {endpoint, kThisNode, kThisNode};
    return {endpoint, kNoNode, make_key(endpoint.address)};
  };
  Hop hop{resolve_end(source), resolve_end(destination)};
  hop.is_tapped = hop.source.node != kThisNode && hop.destination.node != kThisNode;
  return hop;
}

Leg* TrackerState::find_dialog_leg(std::string_view call_id, std::string_view from_tag,
                                   std::string_view to_tag) const {
  const auto get_rank = [](const Leg* leg) { return !leg ? 0 : leg->has_sip ? 3 : leg->start != 0 ? 2 : 1; };
  Leg* forward = legs.find_leg(make_id(call_id, from_tag));
  if (forward) prefetch_leg<0>(*forward);
  if (forward && now > forward->last_signaling_time + kCacheLifetime) prefetch_leg<1>(*forward);
  if (forward && forward->has_sip) return forward;
  Leg* reverse = legs.find_leg(make_id(call_id, to_tag));
  return get_rank(reverse) > get_rank(forward) ? reverse : forward;
}

Leg* TrackerState::find_message_leg(const SipMessage& message) const {
  if (message.call_id.empty()) return nullptr;
  if (message.is_initial_invite() && !message.from.empty() && !message.to.empty())
    return legs.find_leg(make_id(message.call_id, message.from_tag));
  Leg* leg = find_dialog_leg(message.call_id, message.from_tag, message.to_tag);
  if (leg || (!message.from.empty() && !message.to.empty())) return leg;
  return legs.find_only_leg(hash_call_id(message.call_id, options.hash_key));
}

Leg* TrackerState::open_leg(const LegId& id) {
  if (Leg* leg = legs.find_leg(id)) return leg;
  if (legs.size() >= options.max_leg_count) {
    add_loss({now, now + 1});
    return nullptr;
  }
  Leg& leg = legs.insert_leg({.id = id, .call_start = now, .last_signaling_time = now, .ancestry = {id}});
  schedule_publication(leg);
  return &leg;
}

void TrackerState::index_link_key(Leg& leg, LinkKeyEntry& entry) {
  auto& sharing_legs = legs_by_link_key[entry.key];
  entry.index = sharing_legs.size();
  sharing_legs.push_back(&leg);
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

void TrackerState::add_expectation(Leg& leg, NodeId node, uint32_t binding_key, bool sees_sip) {
  if (leg.admission == Admission::kShed) return;
  for (const Expectation& other : leg.expectations) {
    if (other.node == node && other.binding_key == binding_key && other.sees_sip == sees_sip) return;
  }
  if (leg.expectations.size() >= kMaxBindingCount) {
    std::erase_if(leg.expectations, [](const Expectation& other) { return other.unpublished_time == 0; });
  }
  if (leg.expectations.size() >= kMaxBindingCount) return open_gap(leg, OpenGap::Kind::kLimitExceeded, now);
  leg.expectations.push_back({node, binding_key, sees_sip, now});
  schedule_publication(leg);
}

void TrackerState::open_gap(Leg& leg, OpenGap::Kind kind, Timestamp start) {
  if (std::ranges::count(leg.gaps, kind, &OpenGap::kind) != 0) return;
  leg.gaps.push_back({kind, start});
  mark_changed(leg);
}

pb::Record& TrackerState::add_record(const LegId& leg, Timestamp time) {
  return output.records.emplace_back(make_record(leg, options.node, time));
}

void TrackerState::add_loss(const TimeRange& range) {
  if (output.losses.empty()) {
    pb::Loss& loss = output.losses.emplace_back();
    *loss.mutable_range() = to_proto(range);
    loss.set_reason("limit_exceeded");
    loss.set_affects_signaling(true);
  }
  pb::TimeRange& merged = *output.losses.back().mutable_range();
  merged.set_start(std::min(merged.start(), range.start));
  merged.set_end(std::max(merged.end(), range.end));
  signaling_loss_end = std::max(signaling_loss_end, range.end);
}

void TrackerState::save_tables(ArchiveWriter& archive) const {
  serialize_scalars(*this, archive);
  archive(uint64_t{legs.size()});
  std::map<LegId, std::vector<PreviousCall>> previous_calls;
  const std::vector<Leg*> sorted = legs.list_legs();
  for (size_t index = 0; index < sorted.size(); ++index) {
    if (index + 8 < sorted.size()) {
      prefetch_leg<0>(*sorted[index + 8]);
      prefetch_leg<1>(*sorted[index + 6]);
      prefetch_leg<2>(*sorted[index + 4]);
      prefetch_leg<3>(*sorted[index + 2]);
    }
    const Leg* leg = sorted[index];
    archive(*leg);
    if (!leg->previous_calls.empty()) previous_calls[leg->id] = leg->previous_calls;
  }
  archive(previous_calls);
}

void TrackerState::restore_tables(ArchiveReader& archive) {
  serialize_scalars(*this, archive);
  for (size_t index = 0; index < node_names.size(); ++index) node_ids[node_names[index]] = index;
  uint64_t leg_count = 0;
  for (archive(leg_count); leg_count > 0 && !archive.has_failed(); --leg_count) {
    Leg restored;
    archive(restored);
    Leg& leg = legs.insert_leg(std::move(restored));
    for (LinkKeyEntry& entry : leg.link_keys) index_link_key(leg, entry);
    if (leg.is_counted) ++active_leg_counts[leg.ancestry.root];
    for (const DerivedBinding& binding : leg.derived_bindings) {
      if (binding.has_watermarks) ++watermarked_binding_counts[binding.destination];
    }
  }
  // This section is optional in version 1.
  std::map<LegId, std::vector<PreviousCall>> previous_calls;
  if (!archive.is_at_end()) archive(previous_calls);
  for (auto& [id, calls] : previous_calls) {
    if (Leg* leg = legs.find_leg(id)) leg->previous_calls = std::move(calls);
  }
}

}  // namespace callcap::signaling
