#include "signaling/parent_search.h"

#include "signaling/early_refusal.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

using enum LinkRule;
using linking::are_equal_numbers;
using linking::Basis;

bool names_call_id(LinkRule rule) { return rule <= kParentHeader; }

// Counts a child that the node has removed if `counts_removed` is true.
bool has_child(const TrackerState& state, const Leg& parent, const auto& predicate,
               bool counts_removed = false) {
  return std::ranges::any_of(parent.children, [&](const LegId& id) {
    const Leg* child = state.legs.find_leg(id);
    return child ? predicate(*child) : counts_removed;
  });
}

// True if a loss may hide both the end of `parent` and the INVITE of the next call with its Call-ID.
bool may_hide_redial(const TrackerState& state, const Leg& child, const Leg& parent) {
  if (parent.get_answer_time() == 0 && has_address_left(state, parent) && !has_same_numbers(child, parent))
    return true;
  const Timestamp loss_end = std::min(state.signaling_loss_end, child.start);
  if (parent.start >= loss_end) return false;
  const bool has_outlived_loss = parent.is_active() && parent.last_signaling_time > loss_end;
  if (parent.get_answer_time() != 0 && parent.get_answer_time() <= child.start)
    return !has_outlived_loss && child.start < loss_end + kMaxRingingTime;
  return !has_outlived_loss || !has_same_numbers(child, parent);
}

// True if the relay may have freed the address of `parent` and given it to `child`, by commands that another
// node sent. Further attempts of one call keep a number.
bool may_hide_reallocation(const TrackerState& state, const Leg& child, const Leg& parent) {
  const auto shares_number = [&](const Leg& leg) { return has_same_caller_or_callee(leg, child); };
  // The late HEP copy of an earlier call's INVITE can have the address too.
  const bool precedes_parent = child.start_delay != 0 && child.start - child.start_delay + kOrderingMargin <
                                                             parent.start - parent.start_delay;
  return (precedes_parent || child.start >= parent.relay_allocation_time + kRelayReplyWindow) &&
         !shares_number(parent) && !has_child(state, parent, shares_number);
}

// True if `key` is the Call-ID of `leg`, or of the failed first leg of its call.
bool is_named(const TrackerState& state, const LinkKey& key, const Leg& leg) {
  return key.key == state.make_key(kCallId, leg.call_id) || key.key == leg.failed_leg_key;
}

// True if `key` is a value that `parent` and its child merely have in common, so that it may be a constant.
bool is_shared_value(const TrackerState& state, const LinkKey& key, const Leg& parent) {
  return key.rule == kCallId || key.rule == kFromTag || is_header_value(key.rule) ||
         (key.rule == kParentHeader && !is_named(state, key, parent) &&
          key.call_id_hash != parent.ancestry.root.call_id_hash);
}

// Returns how many of the caller and the callee are the same in both legs, in any header.
int count_common_numbers(const Leg& left, const Leg& right) {
  const auto has_common_value = [&](std::string Leg::* number,
                                    std::vector<std::string> Leg::* other_numbers) {
    const auto is_in_right = [&](std::string_view value) {
      const auto is_equal = [&](std::string_view other) { return are_equal_numbers(value, other); };
      return !linking::is_withheld_number(value) &&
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
  if (key.rule == kCallId) return !parent.previous_calls.empty();
  const linking::LinkHistory::FirstUse* use = state.link_history.find_first_use(key.key);
  if (!use) return false;
  const Leg* first = state.legs.find_leg(use->leg);
  if (first && first->start <= use->time && first->ancestry.root == parent.ancestry.root) return false;
  // The children of `parent` can precede the HEP copy of its INVITE.
  const Duration margin = use->caller_key == state.make_key(get_number_suffix(parent.from_number))
                              ? kMaxRingingTime
                          : parent.is_started_by_copy ? kAssumedHepDelay
                                                      : kOrderingMargin;
  return use->time + margin < parent.call_start;
}

bool has_equal_numbers(const Leg& left, const Leg& right) {
  return count_common_numbers(left, right) >= (has_same_numbers(left, right) ? 1 : 2);
}

linking::NumberMatch compare_numbers(const TrackerState& state, const Leg& child, const Leg& parent) {
  using enum linking::NumberMatch;
  if (has_equal_numbers(child, parent)) return parent.has_pending_attempt() ? kEqualInInvite : kEqual;
  const auto is_equal = [&](const Leg& sibling) { return has_equal_numbers(child, sibling); };
  return has_child(state, parent, is_equal) ? kEqual : kUnknown;
}

Basis find_basis(const TrackerState& state, const LinkKey& key, const Leg& parent) {
  if (key.rule == kNumber) return Basis::kUnknown;
  if (key.rule == kSdpOrigin || (key.rule == kPrefixedFromTag && !parent.has_pending_attempt()))
    return Basis::kCopiedValue;
  if (!is_shared_value(state, key, parent)) return Basis::kReference;
  return key.is_unique ? Basis::kUniqueValue : Basis::kCopiedValue;
}

// True if `key` can have come from another call than `parent` that this node has not seen yet.
bool may_be_other_call(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  if (key.is_time_uncertain || awaits_late_copies(state, child, parent, key)) return true;
  if (has_refused_rival(state, child, parent, key)) return true;
  if (names_call_id(key.rule)) return may_hide_redial(state, child, parent);
  return key.rule == kRelaySession && may_hide_reallocation(state, child, parent);
}

// False if a loss or a late HEP copy can hide the end of `leg`, and the INVITE of the next call on its port.
bool holds_media_port(const TrackerState& state, const Leg& leg, const Leg& other) {
  if (leg.last_signaling_time <= state.signaling_loss_end) return false;
  // The copy with the Call-ID that `other` names may be yet to come.
  return !leg.is_started_by_copy ||
         (leg.start_delay == 0 && state.last_copy_time > other.start && !names_unknown_parent(other));
}

bool follows_invite(const Leg& child, Timestamp invite_time) {
  return TimeRange{-kOrderingMargin, kForwardingWindow}.contains(child.start - invite_time);
}

// True if an earlier leg with `key` has no parent, and can be the child of `parent` instead. A wrong clock or
// a delay can give the copy of the parent's INVITE the time of `child`.
bool has_earlier_orphan(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  const SendTime& invite_time = parent.first_copy_time;
  const TimeRange times = {std::min(invite_time.earliest, invite_time.latest - kAssumedHepDelay),
                           std::min(invite_time.latest, child.start) - kOrderingMargin};
  const std::vector<Leg*> uses = state.legs.get_alias_index().find_legs(parent.id.call_id_hash);
  const auto is_unexplained = [&](const Leg* other) {
    // Otherwise one leg without a parent would keep every later one from its own.
    const auto has_copy_before = [&](const Leg* use) {
      return follows_invite(*other, use->first_copy_time.latest) ||
             std::ranges::any_of(use->previous_calls, [&](const PreviousCall& call) {
               return follows_invite(*other, call.copy_time);
             });
    };
    return other->ancestry.depth == 0 && other->admission != Admission::kShed &&
           times.contains(other->start) && std::ranges::none_of(uses, has_copy_before);
  };
  return std::ranges::any_of(std::array{&state.legs.get_link_index(), &state.legs.get_expired_link_index()},
                             [&](const LegIndex* index) {
                               return std::ranges::any_of(index->find_legs(make_orphan_key(key.key)),
                                                          is_unexplained);
                             });
}

linking::Candidate describe_candidate(const TrackerState& state, const Leg& child, const Leg& parent,
                                      const LinkKey& key) {
  linking::CandidateFacts facts{find_basis(state, key, parent), compare_numbers(state, child, parent)};
  if (!is_known_constant(state, parent, key)) facts.value_use = linking::ValueUse::kFirstCall;
  if (!may_be_other_call(state, child, parent, key)) facts.continuity = linking::Continuity::kSameCall;
  return {.root = parent.ancestry.root, .start = parent.start, .facts = facts};
}

// The candidates of all keys of one INVITE.
struct Matches {
  linking::LinkEvidence evidence;
  std::vector<std::pair<Leg*, LinkKey>> sources;  // One for each candidate of `evidence`.
  // If false, a key that more than LegIndex::kMaxLegsPerKey legs have finds none of them.
  bool scans_crowded_keys = false;
  bool has_crowded_key = false;
  std::vector<LegId> unexamined_legs;  // As in ParentChoice.
};

// Returns the latest of `ids` that are in progress, and adds the earlier ones to `matches`.
std::vector<Leg*> select_latest_legs(const TrackerState& state, const std::vector<LegId>& ids,
                                     Matches& matches) {
  std::vector<std::pair<Timestamp, LegId>> starts;
  for (const LegId& id : ids) {
    const LegOutline outline = *state.legs.find_outline(id);
    if (outline.is_active) starts.emplace_back(outline.start, id);
  }
  const auto latest_end = starts.begin() + std::min(starts.size(), LegIndex::kMaxLegsPerKey);
  std::ranges::partial_sort(starts, latest_end, std::greater());
  std::vector<Leg*> legs;
  for (auto entry = starts.begin(); entry != latest_end; ++entry)
    legs.push_back(state.legs.find_leg(entry->second));
  for (auto entry = latest_end; entry != starts.end(); ++entry)
    matches.unexamined_legs.push_back(entry->second);
  return legs;
}

// Finds the candidates of one key.
class ParentSearch {
 public:
  ParentSearch(const TrackerState& state, const Leg& child, const LinkKey& key, const SipEvent& event)
      : state_(state), child_(child), key_(key), event_(event), hop_(event.hop) {}

  void add_matches(uint32_t rank, Matches& matches) const {
    const auto add_candidate = [&](Leg* leg, bool is_time_uncertain = false) -> linking::CandidateFacts& {
      LinkKey& key = matches.sources.emplace_back(leg, key_).second;
      key.is_time_uncertain = is_time_uncertain;
      linking::Candidate candidate = describe_candidate(state_, child_, *leg, key);
      candidate.rank = rank;
      return matches.evidence.candidates.emplace_back(candidate).facts;
    };
    const size_t unexamined_count = matches.unexamined_legs.size();
    const std::vector<Leg*> legs = list_candidates(matches);
    for (Leg* leg : legs) {
      linking::CandidateFacts& facts =
          add_candidate(leg, /*is_time_uncertain=*/matches.unexamined_legs.size() != unexamined_count);
      if (!is_corroborated(*leg)) facts.plausibility = linking::Plausibility::kImplausible;
      // Two outside peers may send the same constant to two hosts, which looks like a B2BUA with two
      // addresses.
      if (facts.basis == Basis::kUniqueValue && key_.rule == kCallId && !has_received_invite(*leg, false))
        facts.basis = Basis::kCopiedValue;
    }
    if (!legs.empty()) return;
    std::vector<Leg*> ended = hop_.is_hep_copy ? list_recently_ended_legs() : std::vector<Leg*>();
    if (ended.empty() && (key_.rule == kCallIdSuffix || key_.rule == kParentHeader))
      ended = list_failed_first_legs();
    for (Leg* leg : ended) {
      const bool is_only_use = is_only_use_of_call_id(state_, *leg, key_, leg->start) &&
                               (!leg->is_started_by_copy || is_failed_first_leg(*leg, hop_.source.host));
      linking::CandidateFacts& facts = add_candidate(leg, !is_only_use);
      if (is_only_use) facts.continuity = linking::Continuity::kSameCall;
    }
  }

 private:
  bool is_crowded(uint64_t key) const {
    return state_.legs.get_link_index().count_legs(key) > LegIndex::kMaxLegsPerKey;
  }

  std::vector<Leg*> list_candidates(Matches& matches) const {
    if (key_.rule == kNumber) return list_legs_with_numbers(matches);
    std::vector<Leg*> legs = state_.legs.get_link_index().find_legs(key_.key);
    // Any other value that so many legs have is a constant.
    if (legs.empty() && names_call_id(key_.rule) && !key_.is_placeholder && is_crowded(key_.key)) {
      matches.has_crowded_key = true;
      if (matches.scans_crowded_keys)
        legs = select_latest_legs(state_, state_.legs.get_link_index().list_all_leg_ids(key_.key), matches);
    }
    std::erase_if(legs, [&](const Leg* leg) { return !leg->is_active() || !may_be_parent(*leg); });
    if (legs.empty() && hop_.send_time.get_nominal_delay() != 0) legs = list_ended_candidates();
    if (legs.empty() && is_from_tag(key_.rule)) return list_answered_legs();
    if (!legs.empty() && names_call_id(key_.rule)) eliminate_other_uses(legs);
    return legs;
  }

  // Returns the calls that the sender of the child has received with its numbers. Unrelated calls of a
  // gateway often share a caller, so one number counts only on a known B2BUA, and only if no call has both.
  std::vector<Leg*> list_legs_with_numbers(Matches& matches) const {
    const LegIndex& index = state_.legs.get_link_index();
    const auto keys = make_number_keys(state_, child_, hop_.source.host);
    std::vector<Leg*> legs;
    const auto add_legs = [&](const std::vector<Leg*>& found) {
      for (Leg* leg : found) {
        if (leg != &child_ && may_lack_child(*leg) && std::ranges::count(legs, leg) == 0) legs.push_back(leg);
      }
    };
    for (const uint64_t key : keys) add_legs(index.find_legs(key));
    const size_t crowded_count =
        std::ranges::count_if(keys, [this](uint64_t key) { return is_crowded(key); });
    matches.has_crowded_key |= crowded_count != 0;
    const size_t unexamined_count = matches.unexamined_legs.size();
    if (matches.scans_crowded_keys && crowded_count != 0 && crowded_count == keys.size()) {
      std::vector<LegId> ids = index.list_all_leg_ids(keys.front());
      std::erase_if(ids, [&](const LegId& id) { return !index.has_entry(keys.back(), id); });
      add_legs(select_latest_legs(state_, ids, matches));
    }
    const auto has_both_numbers = [&](const Leg* leg) { return has_same_numbers(child_, *leg); };
    const bool is_b2bua = state_.link_history.is_unlinking_host(hop_.source.host) ||
                          !state_.options.linking.link_headers.empty();
    const bool requires_both = !is_b2bua || std::ranges::any_of(legs, has_both_numbers) ||
                               matches.unexamined_legs.size() != unexamined_count;
    for (const uint64_t key : keys) {
      if (!requires_both && matches.scans_crowded_keys && is_crowded(key))
        add_legs(select_latest_legs(state_, index.list_all_leg_ids(key), matches));
    }
    std::erase_if(legs, [&](const Leg* leg) {
      return requires_both ? !has_both_numbers(leg) : !has_common_number(child_, *leg);
    });
    return legs;
  }

  // False for a leg that the sender of the child has itself sent, as a proxy or a load generator does, and
  // for one that it has connected to another leg.
  bool may_lack_child(const Leg& leg) const {
    return leg.is_active() && has_received_invite(leg, false) && !has_sent_invite(leg) &&
           (leg.get_answer_time() == 0 || !has_child(state_, leg, [](const Leg& child) {
              return child.is_active() && child.get_answer_time() != 0;
            }));
  }

  // A B2BUA can answer a call for an announcement before it calls the callee. A tag that several calls
  // have is a constant.
  std::vector<Leg*> list_answered_legs() const {
    std::vector<Leg*> legs = state_.legs.get_link_index().find_legs(key_.key);
    std::erase_if(legs, [&](const Leg* leg) {
      return leg == &child_ || !leg->is_active() || leg->get_answer_time() == 0 ||
             !has_received_invite(*leg, false) || !is_corroborated(*leg) ||
             (is_known_constant(state_, *leg, key_) && !has_common_number(child_, *leg));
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
    const Timestamp send_time = hop_.send_time.get_nominal_time();
    std::vector<Leg*> legs;
    for (Leg* leg : list_ended_legs()) {
      const TimeRange lifetime = {leg->start - leg->start_delay - kOrderingMargin, leg->last_send_time};
      if (key_.rule <= kFromTag && lifetime.contains(send_time) && !leg->is_active() && may_be_parent(*leg) &&
          (!is_shared_value(state_, key_, *leg) || has_same_numbers(child_, *leg)))
        legs.push_back(leg);
    }
    return legs;
  }

  // With a wrong clock, a copy can have been sent at any time in the last kAssumedHepDelay.
  std::vector<Leg*> list_recently_ended_legs() const {
    std::vector<Leg*> legs = list_ended_legs();
    std::erase_if(legs, [&](const Leg* leg) {
      return leg == &child_ ||
             leg->get_end() < std::min(hop_.send_time.earliest, state_.now - kAssumedHepDelay) ||
             !has_received_invite(*leg, false) || !may_link_without_times(state_, child_, *leg, key_);
    });
    return legs;
  }

  // A host that originates a call keeps naming its first leg after a failover.
  std::vector<Leg*> list_failed_first_legs() const {
    std::vector<Leg*> legs = list_ended_legs();
    std::erase_if(legs, [&](const Leg* leg) {
      return !is_named(state_, key_, *leg) || !is_failed_first_leg(*leg, hop_.source.host);
    });
    return legs;
  }

  bool has_received_invite(const Leg& leg, bool requires_pending) const {
    // The delay of a HEP copy can be a clock error, so it counts only with equal numbers.
    const auto is_pending = [&](const Attempt& attempt) {
      return attempt.is_pending() || (attempt.was_pending(hop_.send_time) && has_same_numbers(child_, leg));
    };
    return std::ranges::any_of(leg.get_attempts(), [&](const Attempt& attempt) {
      return attempt.destination_host == hop_.source.host && (is_pending(attempt) || !requires_pending) &&
             may_be_forwarded(attempt, hop_.source.endpoint, hop_.destination.endpoint);
    });
  }

  bool has_sent_invite(const Leg& leg) const {
    return std::ranges::count(leg.get_attempts(), hop_.source.host, &Attempt::source_host) != 0;
  }

  // Without a topology, a B2BUA may send from another address than it receives on. A second call from the
  // same sender or to the same receiver is no such case.
  bool may_continue_route(const Leg& leg) const {
    return hop_.source.node == kNoNode && leg.has_pending_attempt() &&
           std::ranges::none_of(leg.get_attempts(), [&](const Attempt& attempt) {
             return attempt.source_host == hop_.source.host ||
                    attempt.destination_host == hop_.destination.host;
           });
  }

  // True if the child has the unique value of `leg`, and repeats the numbers and the SDP origin of another
  // child that has just failed.
  bool is_next_attempt(const Leg& leg) const {
    const std::string_view origin = event_.description.origin;
    const auto is_previous_attempt = [&](const Leg& sibling) {
      return sibling.get_answer_time() == 0 &&
             std::abs(child_.start - sibling.get_end()) <= kForwardingWindow &&
             has_same_numbers(child_, sibling) && sibling.sdp_origin_hash == state_.make_key(origin);
    };
    return is_header_value(key_.rule) && !key_.is_placeholder && !origin.empty() &&
           has_child(state_, leg, is_previous_attempt);
  }

  bool may_be_parent(const Leg& leg) const {
    const LinkRule rule = key_.rule;
    if (&leg == &child_ || !leg.has_sip) return false;
    if (rule >= kRelaySession && has_address_left(state_, leg)) return false;
    if (rule == kRelaySession) {
      return holds_relay_addresses(state_, leg) &&
             ((leg.has_pending_attempt() && !leg.is_transit) ||
              state_.now < leg.relay_allocation_time + kRelayReplyWindow);
    }
    // A loss may hide the end of the leg, whose port is then reused, or another INVITE with the same value.
    const bool is_in_doubt =
        rule == kMediaAddress || (state_.now < state_.signaling_loss_end + kTransactionTimeout &&
                                  !key_.is_unique && !is_next_attempt(leg));
    if (rule > kRelaySession && leg.start < state_.signaling_loss_end && is_in_doubt) return false;
    if (rule == kForwardedOffer) return has_sent_invite(leg) && awaits_answer_of_caller(leg);
    if (rule == kSdpOrigin && has_sent_invite(leg)) return false;
    if (rule >= kFromTag) return has_received_invite(leg, true);
    if (rule != kCallId && has_sent_invite(leg) && (is_named(state_, key_, leg) || key_.is_unique))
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
    const bool has_same_caller = are_equal_numbers(leg.from_number, child_.from_number);
    const bool has_same_callee = are_equal_numbers(leg.to_number, child_.to_number);
    const bool is_forwarded =
        !leg.children.empty() || state_.now <= leg.get_attempts().back().start + kForwardingWindow;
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
    return key_.rule == kCallId ? has_common_number(child_, leg) : key_.is_unique;
  }

  const TrackerState& state_;
  const Leg& child_;
  const LinkKey& key_;
  const SipEvent& event_;
  const Hop& hop_;
};

}  // namespace

ParentChoice choose_parent(const TrackerState& state, const Leg& child, std::span<const LinkKey> keys,
                           const SipEvent& event) {
  Matches matches;
  const auto search_keys = [&] {
    for (uint32_t rank = 0; rank < keys.size(); ++rank)
      ParentSearch(state, child, keys[rank], event).add_matches(rank, matches);
    return linking::decide_parent(matches.evidence);
  };
  linking::Decision decision = search_keys();
  // A scan takes time in proportion to the legs with the key.
  if (!decision.parent && matches.has_crowded_key) {
    matches = {.scans_crowded_keys = true};
    decision = search_keys();
  }
  if (decision.parent) {
    const auto& [parent, key] = matches.sources[decision.parent->get_index()];
    return {.parent = parent, .key = key};
  }
  ParentChoice choice{.unexamined_legs = std::move(matches.unexamined_legs)};
  for (const uint32_t index : decision.related_indexes) {
    const auto& [leg, key] = matches.sources[index];
    if (choice.related.empty()) choice.key = key;
    if (std::ranges::count(choice.related, leg) == 0) choice.related.push_back(leg);
  }
  return choice;
}

Leg* resolve_parent(const TrackerState& state, const Leg& child) {
  const auto& [key, ids] = child.parent_candidates;
  if (ids.empty() || key.rule >= kNumber) return nullptr;
  linking::LinkEvidence evidence;
  for (const LegId& id : ids) {
    const Leg* leg = state.legs.find_leg(id);
    if (!leg || leg->start - leg->start_delay > child.start + (leg->is_started_by_copy ? kOrderingMargin : 0))
      return nullptr;
    evidence.candidates.push_back(describe_candidate(state, child, *leg, key));
  }
  const std::optional<linking::ProvenParent> proven = linking::decide_parent(evidence).parent;
  Leg* parent = proven ? state.legs.find_leg(ids[proven->get_index()]) : nullptr;
  const bool had_failed =
      parent && is_failed_first_leg(*parent, kThisNode) && parent->get_end() <= child.start;
  return had_failed ? nullptr : parent;
}

bool is_bridged_parent(const TrackerState& state, const Leg& child, const Leg& parent, Basis basis) {
  const auto make_candidate = [&](const Leg& leg, Basis leg_basis) {
    return linking::Candidate{.root = leg.ancestry.root,
                              .start = leg.start,
                              .facts = {leg_basis, compare_numbers(state, child, leg)}};
  };
  linking::Candidate bridged = make_candidate(parent, basis);
  // A dialer connects the leg of one agent to many calls in turn. A transfer keeps the caller.
  const bool has_had_partner =
      parent.has_second_partner ||
      has_child(
          state, parent, [](const Leg& leg) { return leg.has_sip && leg.get_answer_time() != 0; },
          /*counts_removed=*/true);
  if (holds_media_port(state, parent, child) && holds_media_port(state, child, parent) &&
      (!has_had_partner || is_caller_of(parent, child)))
    bridged.facts.continuity = linking::Continuity::kSameCall;
  linking::LinkEvidence evidence{{bridged}};
  // The call that began `child` can have transferred it to an established call.
  const bool may_be_transfer = parent.get_answer_time() != 0 && parent.get_answer_time() < child.start &&
                               bridged.facts.numbers == linking::NumberMatch::kUnknown;
  for (const LegId& id : child.parent_candidates.legs) {
    const Leg* other = state.legs.find_leg(id);
    if (other && other->ancestry.root != parent.ancestry.root && has_equal_numbers(child, *other) &&
        (basis != Basis::kReference || may_be_transfer))
      evidence.candidates.push_back(make_candidate(*other, Basis::kUnknown));
  }
  return linking::decide_parent(evidence).parent.has_value();
}

bool is_incoming_parent(const Leg& parent, const Leg& child) {
  return parent.get_attempts().front().source_host != child.get_attempts().front().source_host;
}

bool is_caller_of(const Leg& parent, const Leg& child) {
  return is_incoming_parent(parent, child) && has_same_caller_or_callee(parent, child);
}

bool is_failed_first_leg(const Leg& parent, HostId host) {
  return parent.get_answer_time() == 0 && !parent.is_active() && parent.ancestry.depth == 0 &&
         std::ranges::count(parent.get_attempts(), host, &Attempt::source_host) != 0 &&
         std::ranges::count(parent.get_attempts(), host, &Attempt::destination_host) == 0;
}

bool is_one_call(const std::vector<Leg*>& legs) {
  return std::ranges::all_of(legs,
                             [&](const Leg* leg) { return leg->ancestry.root == legs[0]->ancestry.root; });
}

bool names_unknown_parent(const Leg& leg) {
  return std::ranges::any_of(
      leg.unmatched_keys, [](const LinkKey& key) { return key.rule != kCallId && names_call_id(key.rule); });
}

bool awaits_late_copies(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  if (!names_call_id(key.rule) || !parent.is_started_by_copy || child.is_started_by_copy) return false;
  const SendTime& invite_time = parent.first_copy_time;
  const bool is_reused =
      !parent.previous_calls.empty() || state.legs.get_alias_index().count_legs(parent.id.call_id_hash) > 1;
  const auto is_earlier_child = [&](const LegId& id) {
    const Leg* other = state.legs.find_leg(id);
    return other && other->ancestry.depth == 0 && other->start < child.start - kForwardingWindow;
  };
  const bool follows_copy = follows_invite(child, invite_time.latest) &&
                            std::ranges::none_of(parent.unproved_children, is_earlier_child);
  // Of several calls with the Call-ID, only a matching start selects one whose times prove nothing.
  if (is_reused && has_earlier_orphan(state, child, parent, key)) return true;
  if (parent.has_late_copy && (is_reused || follows_copy))
    return !follows_copy &&
           (follows_invite(child, invite_time.latest) || !follows_invite(child, invite_time.timestamp));
  // If another call turns out to have the Call-ID, shed_overlapping_calls undoes the link.
  if (state.has_all_copies(child.start) || (!is_reused && state.now >= child.start + kAssumedHepDelay))
    return false;
  if (parent.get_answer_time() != 0) return parent.last_send_time < child.start;
  return parent.has_late_copy && parent.last_send_time + kForwardingWindow < child.start;
}

bool may_link_without_times(const TrackerState& state, const Leg& child, const Leg& parent,
                            const LinkKey& key) {
  if (key.rule == kCallId || key.rule == kRelaySession || key.rule >= kPrefixedFromTag) return false;
  return is_named(state, key, parent) || (key.is_generated && has_same_numbers(child, parent));
}

bool is_only_use_of_call_id(const TrackerState& state, const Leg& parent, const LinkKey& key,
                            Timestamp start) {
  return is_named(state, key, parent) && parent.previous_calls.empty() && state.signaling_loss_end < start &&
         state.legs.get_alias_index().count_legs(parent.id.call_id_hash) == 1;
}

bool awaits_answer_of_caller(const Leg& leg) {
  return std::ranges::any_of(leg.get_negotiations(), [](const Negotiation& negotiation) {
    return negotiation.parties[0].media.empty() && !negotiation.parties[1].media.empty();
  });
}

bool holds_relay_addresses(const TrackerState& state, const Leg& leg) {
  return leg.is_active() && leg.relay_allocation_time > state.signaling_loss_end;
}

bool has_same_numbers(const Leg& left, const Leg& right) {
  return are_equal_numbers(left.from_number, right.from_number) &&
         are_equal_numbers(left.to_number, right.to_number);
}

bool has_same_caller_or_callee(const Leg& left, const Leg& right) {
  return are_equal_numbers(left.from_number, right.from_number) ||
         are_equal_numbers(left.to_number, right.to_number);
}

bool may_be_forwarded(const Attempt& received, const Endpoint& source, const Endpoint& destination) {
  if (source == received.destination || source.address != received.source.address) return true;
  return source != received.source && destination != received.destination;
}

}  // namespace callcap::signaling
