#include "signaling/parent_search.h"

#include "protocol/text.h"
#include "signaling/forwarded_outcome.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

using enum LinkRule;

bool names_call_id(LinkRule rule) { return rule <= kParentHeader; }

bool is_from_tag(LinkRule rule) { return rule == kPrefixedFromTag || rule == kFromTag; }

// True if a loss may hide both the end of `parent` and the INVITE of the next call with its Call-ID.
bool may_hide_redial(const TrackerState& state, const Leg& child, const Leg& parent) {
  if (parent.answered_at == 0 && has_address_left(state, parent) && !has_same_numbers(child, parent))
    return true;
  const Timestamp loss_end = std::min(state.signaling_loss_end, child.start);
  if (parent.start >= loss_end) return false;
  const bool has_outlived_loss = parent.is_active() && parent.last_signaling_time > loss_end;
  if (parent.answered_at != 0 && parent.answered_at <= child.start)
    return !has_outlived_loss && child.start < loss_end + kMaxRingingTime;
  return !has_outlived_loss || !has_same_numbers(child, parent);
}

// True if the relay may have freed the address of `parent` and given it to `child`, by commands that another
// node sent. Further attempts of one call keep a number.
bool may_hide_reallocation(const TrackerState& state, const Leg& child, const Leg& parent) {
  const auto shares_number = [&](const LegId& id) {
    const Leg* leg = state.legs.find_leg(id);
    return leg && (get_number_suffix(leg->from_number) == get_number_suffix(child.from_number) ||
                   get_number_suffix(leg->to_number) == get_number_suffix(child.to_number));
  };
  // The late HEP copy of an earlier call's INVITE can have the address too.
  const bool precedes_parent = child.start_delay != 0 && child.start - child.start_delay + kOrderingMargin <
                                                             parent.start - parent.start_delay;
  return (precedes_parent || child.start >= parent.relay_allocation_time + kRelayReplyWindow) &&
         !shares_number(parent.id) && std::ranges::none_of(parent.children, shares_number);
}

// True if `key` is the Call-ID of `leg`, or of the failed first leg of its call.
bool is_named(const TrackerState& state, const LinkKey& key, const Leg& leg) {
  return key.key == state.make_key(kCallId, leg.call_id) || key.key == leg.failed_leg_key;
}

bool is_withheld_number(std::string_view number) {
  constexpr std::array kPlaceholders = {"", "anonymous", "private", "restricted", "unavailable", "unknown"};
  return std::ranges::any_of(kPlaceholders, [&](std::string_view placeholder) {
    return text::equals_ignoring_case(number, placeholder);
  });
}

// Returns how many of the caller and the callee are the same in both legs, in any header.
int count_common_numbers(const Leg& left, const Leg& right) {
  const auto has_common_value = [&](std::string Leg::* number,
                                    std::vector<std::string> Leg::* other_numbers) {
    const auto is_in_right = [&](std::string_view value) {
      const auto is_equal = [&](std::string_view other) {
        return get_number_suffix(value) == get_number_suffix(other);
      };
      return !is_withheld_number(value) &&
             (is_equal(right.*number) || std::ranges::any_of(right.*other_numbers, is_equal));
    };
    return is_in_right(left.*number) || std::ranges::any_of(left.*other_numbers, is_in_right);
  };
  return has_common_value(&Leg::from_number, &Leg::other_from_numbers) +
         has_common_value(&Leg::to_number, &Leg::other_to_numbers);
}

bool has_common_number(const Leg& left, const Leg& right) { return count_common_numbers(left, right) != 0; }

// True if an earlier call than that of `parent` had the shared value `key`. A redial can repeat the value
// with the same caller.
bool is_known_constant(const TrackerState& state, const Leg& parent, const LinkKey& key) {
  const LinkValueHistory::FirstUse* use = state.link_values.find_first_use(key.key);
  if (!use || !is_shared_value(state, key, parent)) return false;
  const Leg* first = state.legs.find_leg(use->leg);
  if (first && first->start <= use->time && first->ancestry.root == parent.ancestry.root) return false;
  // The children of `parent` can precede the HEP copy of its INVITE.
  const Duration margin = use->caller_key == state.make_key(get_number_suffix(parent.from_number))
                              ? kMaxRingingTime
                          : parent.is_started_by_copy ? kMaxHepDelay
                                                      : kOrderingMargin;
  return use->time + margin < parent.call_start;
}

// True if `child` began right after an INVITE of `parent`, or right after another child's failure.
bool follows_immediately(const TrackerState& state, const Leg& child, const Leg& parent) {
  const auto is_recent = [&](Timestamp time) { return std::abs(child.start - time) <= kForwardingWindow; };
  const auto has_just_failed = [&](const LegId& id) {
    const Leg* sibling = state.legs.find_leg(id);
    return sibling && sibling->answered_at == 0 && is_recent(sibling->end);
  };
  return parent.answered_at == 0 && (std::ranges::any_of(parent.attempts, is_recent, &Attempt::start) ||
                                     std::ranges::any_of(parent.children, has_just_failed));
}

// True if another call than `parent` may have given `key` to `child`.
bool is_unproved(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  if (may_be_constant(state, child, parent, key) &&
      (!has_forwarded_outcome(state, child, parent, key) ||
       (is_known_constant(state, parent, key) && !has_common_number(child, parent) &&
        !is_wholly_forwarded(state, child, parent))))
    return true;
  if (awaits_late_copies(state, child, parent, key)) return true;
  if (names_call_id(key.rule)) return may_hide_redial(state, child, parent);
  return key.rule == kRelaySession && may_hide_reallocation(state, child, parent);
}

class ParentSearch {
 public:
  ParentSearch(const TrackerState& state, const Leg& child, const LinkKey& key, const SipEvent& event)
      : state_(state), child_(child), key_(key), event_(event), hop_(event.hop) {}

  ParentMatch match_parent() const {
    std::vector<Leg*> candidates = state_.legs.get_link_index().find_legs(key_.key);
    std::erase_if(candidates, [&](const Leg* leg) { return !leg->is_active() || !may_be_parent(*leg); });
    if (candidates.empty() && hop_.copy_delay != 0) candidates = list_ended_candidates();
    if (candidates.empty() && hop_.is_hep_copy) {
      if (std::vector<Leg*> legs = list_recently_ended_legs(); !legs.empty()) {
        if (legs.size() == 1 && !legs[0]->is_started_by_copy &&
            is_only_use_of_call_id(state_, *legs[0], key_, legs[0]->start))
          return {legs[0]};
        return {.candidates = std::move(legs), .needs_outcome = true};
      }
    }
    if (candidates.empty() && is_from_tag(key_.rule))
      return {.candidates = list_answered_legs(), .needs_outcome = true};
    if (candidates.empty() && (key_.rule == kCallIdSuffix || key_.rule == kParentHeader)) {
      std::vector<Leg*> legs = list_failed_first_legs();
      if (legs.size() == 1 && is_only_use_of_call_id(state_, *legs[0], key_, legs[0]->start))
        return {.failed_first_leg = legs[0]};
      return {.candidates = std::move(legs)};
    }
    if (candidates.empty()) return {};
    if (names_call_id(key_.rule)) eliminate_other_uses(candidates);
    Leg* latest = std::ranges::max(candidates, {}, &Leg::start);
    if (is_one_call(candidates) && is_corroborated(*latest) && !is_unproved(state_, child_, *latest, key_))
      return {latest};
    std::erase_if(candidates, [&](const Leg* leg) {
      return key_.rule == kNumber || !is_corroborated(*leg) ||
             !(is_named(state_, key_, *leg) || has_received_invite(*leg, false));
    });
    return {.candidates = std::move(candidates)};
  }

 private:
  // A B2BUA can answer a call for an announcement before it calls the callee. A tag that several calls
  // have is a constant.
  std::vector<Leg*> list_answered_legs() const {
    std::vector<Leg*> legs = state_.legs.get_link_index().find_legs(key_.key);
    std::erase_if(legs, [&](const Leg* leg) {
      return leg == &child_ || !leg->is_active() || leg->answered_at == 0 ||
             !has_received_invite(*leg, false) || !is_corroborated(*leg);
    });
    if (!is_one_call(legs)) legs.clear();
    return legs;
  }

  std::vector<Leg*> list_ended_legs() const {
    std::vector<Leg*> legs = state_.legs.get_link_index().find_legs(key_.key);
    std::ranges::copy(state_.legs.get_expired_link_index().find_legs(key_.key), std::back_inserter(legs));
    std::erase_if(legs, std::mem_fn(&Leg::is_active));
    return legs;
  }

  // Returns the legs that were in progress when the late copy was sent. The delay can be a clock error, so a
  // value that may be a constant needs equal numbers.
  std::vector<Leg*> list_ended_candidates() const {
    const Timestamp send_time = state_.now - hop_.copy_delay;
    std::vector<Leg*> legs;
    for (Leg* leg : list_ended_legs()) {
      const TimeRange lifetime = {leg->start - leg->start_delay - kOrderingMargin, leg->last_send_time};
      if (key_.rule <= kFromTag && lifetime.contains(send_time) && !leg->is_active() && may_be_parent(*leg) &&
          (!is_shared_value(state_, key_, *leg) || has_same_numbers(child_, *leg)))
        legs.push_back(leg);
    }
    return legs;
  }

  // With a wrong clock, a copy can have been sent at any time in the last kMaxHepDelay.
  std::vector<Leg*> list_recently_ended_legs() const {
    std::vector<Leg*> legs = list_ended_legs();
    std::erase_if(legs, [&](const Leg* leg) {
      return leg == &child_ || leg->end + kMaxHepDelay < state_.now || !has_received_invite(*leg, false) ||
             !may_link_without_times(state_, child_, *leg, key_);
    });
    return legs;
  }

  // A host that originates a call keeps naming its first leg after a failover.
  std::vector<Leg*> list_failed_first_legs() const {
    const auto is_active = [&](const LegId& id) {
      const Leg* sibling = state_.legs.find_leg(id);
      return sibling && sibling->is_active();
    };
    std::vector<Leg*> legs = list_ended_legs();
    std::erase_if(legs, [&](const Leg* leg) {
      const bool is_continued = child_.start < leg->end + kForwardingWindow ||
                                std::ranges::any_of(leg->unproved_children, is_active);
      return !is_continued || leg->answered_at != 0 || leg->ancestry.depth != 0 ||
             !is_named(state_, key_, *leg) || !has_sent_invite(*leg) || has_received_invite(*leg, false);
    });
    return legs;
  }

  bool has_received_invite(const Leg& leg, bool requires_pending) const {
    // The delay of a HEP copy can be a clock error, so it counts only with equal numbers.
    const auto is_pending = [&](const Attempt& attempt) {
      return attempt.is_pending() ||
             (attempt.was_pending(state_.now, hop_.copy_delay) && has_same_numbers(child_, leg));
    };
    return std::ranges::any_of(leg.attempts, [&](const Attempt& attempt) {
      return attempt.destination_host == hop_.source.host && (is_pending(attempt) || !requires_pending) &&
             may_be_forwarded(attempt, hop_.source.endpoint, hop_.destination.endpoint);
    });
  }

  bool has_sent_invite(const Leg& leg) const {
    return std::ranges::count(leg.attempts, hop_.source.host, &Attempt::source_host) != 0;
  }

  // Without a topology, a B2BUA may send from another address than it receives on. A second call from the
  // same sender or to the same receiver is no such case.
  bool may_continue_route(const Leg& leg) const {
    return hop_.source.node == kNoNode && leg.has_pending_attempt() &&
           std::ranges::none_of(leg.attempts, [&](const Attempt& attempt) {
             return attempt.source_host == hop_.source.host ||
                    attempt.destination_host == hop_.destination.host;
           });
  }

  // True if the child has the unique value of `leg`, and repeats the numbers and the SDP origin of another
  // child that has just failed.
  bool is_next_attempt(const Leg& leg) const {
    const std::string_view origin = event_.description.origin;
    const auto is_previous_attempt = [&](const LegId& id) {
      const Leg* sibling = state_.legs.find_leg(id);
      return sibling && sibling->answered_at == 0 &&
             std::abs(child_.start - sibling->end) <= kForwardingWindow &&
             has_same_numbers(child_, *sibling) && sibling->sdp_origin_hash == state_.make_key(origin);
    };
    return key_.rule >= kIcid && key_.rule <= kCiscoGuid && !key_.is_placeholder && !origin.empty() &&
           std::ranges::any_of(leg.children, is_previous_attempt);
  }

  bool may_be_parent(const Leg& leg) const {
    const LinkRule rule = key_.rule;
    if (&leg == &child_ || !leg.has_sip) return false;
    if (rule >= kRelaySession && has_address_left(state_, leg)) return false;
    if (rule == kRelaySession) {
      return holds_relay_addresses(state_, leg) &&
             (leg.has_pending_attempt() || state_.now < leg.relay_allocation_time + kRelayReplyWindow);
    }
    // A loss may hide the end of the leg, whose port is then reused, or another INVITE with the same value.
    const bool is_in_doubt =
        rule == kMediaAddress ||
        (state_.now < state_.signaling_loss_end + kTransactionTimeout && !is_next_attempt(leg));
    if (rule > kRelaySession && leg.start < state_.signaling_loss_end && is_in_doubt) return false;
    if (rule == kForwardedOffer) return has_sent_invite(leg) && awaits_answer_of_caller(leg);
    if (rule >= kFromTag) return has_received_invite(leg, true);
    if ((rule == kCallIdSuffix || rule == kParentHeader) && has_sent_invite(leg) &&
        is_named(state_, key_, leg))
      return true;
    return has_received_invite(leg, rule == kCallId || rule == kPrefixedFromTag) || may_continue_route(leg);
  }

  // Of several calls with one Call-ID, a B2BUA continues a pending one, and keeps the numbers if any has
  // them.
  void eliminate_other_uses(std::vector<Leg*>& candidates) const {
    const auto has_other_numbers = [&](const Leg* leg) {
      return !leg->has_pending_attempt() || !has_same_numbers(child_, *leg);
    };
    const bool is_reused =
        std::ranges::count(candidates, candidates[0]->call_id, &Leg::call_id) == std::ssize(candidates);
    if (is_reused && !std::ranges::all_of(candidates, has_other_numbers))
      std::erase_if(candidates, has_other_numbers);
    const Leg* latest = std::ranges::max(candidates, {}, &Leg::start);
    std::erase_if(candidates, [&](const Leg* leg) {
      return leg->call_id == latest->call_id && !leg->has_pending_attempt() && latest->has_pending_attempt();
    });
  }

  bool is_sender_of_media() const {
    return std::ranges::any_of(event_.description.media, [&](const SdpMedia& media) {
      const AddressOwner* owner = state_.topology->find_owner(media.rtp.address, state_.now);
      return media.rtp.address == hop_.source.endpoint.address ||
             (owner && owner->node == state_.options.node);
    });
  }

  // The caller of `leg` may have given up without a CANCEL, and passed its port to another call.
  bool excludes_port_reuse(const Leg& leg) const {
    const bool has_same_origin = leg.sdp_origin_hash == state_.make_key(event_.description.origin);
    const bool has_same_caller = get_number_suffix(leg.from_number) == get_number_suffix(child_.from_number);
    const bool has_same_callee = get_number_suffix(leg.to_number) == get_number_suffix(child_.to_number);
    const bool is_forwarded =
        !leg.children.empty() || state_.now <= leg.attempts.back().start + kForwardingWindow;
    if (is_forwarded) return has_same_origin || has_same_caller || has_same_callee;
    if (is_sender_of_media()) return has_same_origin && has_same_caller && has_same_callee;
    return has_same_origin || (has_same_caller && has_same_callee);
  }

  // False if unrelated calls could share the key.
  bool is_corroborated(const Leg& leg) const {
    if (key_.rule == kMediaAddress) return excludes_port_reuse(leg);
    if (!is_shared_value(state_, key_, leg) || has_same_numbers(child_, leg)) return true;
    if (key_.is_placeholder && key_.rule == kParentHeader) return false;
    if (has_received_invite(leg, false)) return !key_.is_placeholder || has_common_number(child_, leg);
    // Two outside peers may send the same constant to two hosts, which looks like a B2BUA with two addresses.
    return key_.rule == kCallId && has_common_number(child_, leg) && follows_immediately(state_, child_, leg);
  }

  const TrackerState& state_;
  const Leg& child_;
  const LinkKey& key_;
  const SipEvent& event_;
  const Hop& hop_;
};

}  // namespace

ParentMatch match_parent(const TrackerState& state, const Leg& child, const LinkKey& key,
                         const SipEvent& event) {
  return ParentSearch(state, child, key, event).match_parent();
}

Leg* find_better_parent(const TrackerState& state, const Leg& child, const Leg& parent,
                        std::span<const LinkKey> keys, const SipEvent& event) {
  const auto is_forwarded = [&](const Leg& leg) {
    return leg.has_pending_attempt() && has_same_numbers(child, leg);
  };
  if (!is_shared_value(state, keys.front(), parent) || is_forwarded(parent)) return nullptr;
  for (const LinkKey& key : keys.subspan(1)) {
    Leg* other = match_parent(state, child, key, event).parent;
    if (other && other->ancestry.root != parent.ancestry.root && is_forwarded(*other)) return other;
  }
  return nullptr;
}

Leg* resolve_parent(const TrackerState& state, const Leg& child) {
  std::vector<Leg*> candidates;
  for (const LegId& id : child.parent_candidates.legs) {
    Leg* leg = candidates.emplace_back(state.legs.find_leg(id));
    if (!leg || leg->start - leg->start_delay > child.start + (leg->is_started_by_copy ? kOrderingMargin : 0))
      return nullptr;
  }
  if (candidates.empty() || !is_one_call(candidates)) return nullptr;
  Leg* latest = std::ranges::max(candidates, {}, &Leg::start);
  const bool is_failed_first_leg = latest->is_originated && latest->answered_at == 0 && latest->end != 0 &&
                                   latest->end <= child.start - child.start_delay;
  return is_failed_first_leg || is_unproved(state, child, *latest, child.parent_candidates.key) ? nullptr
                                                                                                : latest;
}

bool is_shared_value(const TrackerState& state, const LinkKey& key, const Leg& parent) {
  return key.rule == kCallId || key.rule == kFromTag || (key.rule >= kIcid && key.rule <= kCiscoGuid) ||
         (key.rule == kParentHeader && !is_named(state, key, parent));
}

bool is_one_call(const std::vector<Leg*>& legs) {
  return std::ranges::all_of(legs,
                             [&](const Leg* leg) { return leg->ancestry.root == legs[0]->ancestry.root; });
}

bool awaits_late_copies(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  if (!names_call_id(key.rule) || !parent.is_started_by_copy || child.is_started_by_copy ||
      state.now >= child.start + kMaxHepDelay)
    return false;
  if (parent.answered_at != 0) return parent.last_send_time < child.start;
  const bool is_late = parent.start_delay != 0;
  return is_late && parent.last_send_time + kForwardingWindow < child.start;
}

bool may_be_constant(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  if (key.needs_outcome || !is_shared_value(state, key, parent)) return key.needs_outcome;
  // Devices with a constant icid or Session-ID violate its specification, and are rare.
  const bool looks_unique = state.link_values.has_other_value(key) ||
                            (key.is_generated && (key.rule == kIcid || key.rule == kSessionId ||
                                                  follows_immediately(state, child, parent)));
  const bool is_unique = looks_unique && !is_known_constant(state, parent, key);
  const auto has_enough_numbers = [&](const Leg& leg) {
    return count_common_numbers(child, leg) >= (is_unique || has_same_numbers(child, leg) ? 1 : 2);
  };
  // A child that its outcome linked can have a constant, and then shares its numbers with other calls'
  // children.
  const auto shares_number = [&](const LegId& id) {
    const Leg* sibling = state.legs.find_leg(id);
    return sibling && !sibling->is_linked_by_outcome && has_enough_numbers(*sibling);
  };
  return !has_enough_numbers(parent) && std::ranges::none_of(parent.children, shares_number);
}

bool may_link_without_times(const TrackerState& state, const Leg& child, const Leg& parent,
                            const LinkKey& key) {
  if (key.rule == kCallId || key.rule == kRelaySession || key.rule > kCiscoGuid) return false;
  return is_named(state, key, parent) || (key.is_generated && has_same_numbers(child, parent));
}

bool is_only_use_of_call_id(const TrackerState& state, const Leg& parent, const LinkKey& key,
                            Timestamp start) {
  return is_named(state, key, parent) && parent.previous_calls.empty() && state.signaling_loss_end < start &&
         state.legs.get_alias_index().count_legs(parent.id.call_id_hash) == 1;
}

bool awaits_answer_of_caller(const Leg& leg) {
  return std::ranges::any_of(leg.negotiations, [](const Negotiation& negotiation) {
    return negotiation.parties[0].media.empty() && !negotiation.parties[1].media.empty();
  });
}

bool holds_relay_addresses(const TrackerState& state, const Leg& leg) {
  return leg.is_active() && leg.relay_allocation_time > state.signaling_loss_end;
}

bool has_same_numbers(const Leg& left, const Leg& right) {
  return get_number_suffix(left.from_number) == get_number_suffix(right.from_number) &&
         get_number_suffix(left.to_number) == get_number_suffix(right.to_number);
}

bool may_be_forwarded(const Attempt& received, const Endpoint& source, const Endpoint& destination) {
  if (source == received.destination || source.address != received.source.address) return true;
  return source != received.source && destination != received.destination;
}

}  // namespace callcap::signaling
