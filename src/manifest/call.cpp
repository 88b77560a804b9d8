#include "manifest/call.h"

#include <algorithm>

#include "fragment/fragment.h"
#include "manifest/deletions.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

constexpr size_t kMaxDialogDepth = 16;

using RecordSpan = std::span<const pb::Record* const>;

// Orders by leg, time and serialized form. That form starts with the node and the fact's tag, so only
// records that tie on those are serialized.
void sort_and_deduplicate(std::vector<const pb::Record*>& records) {
  struct Entry {
    std::tuple<LegId, Timestamp, size_t, std::string_view, pb::Record::FactCase> key;
    const pb::Record* record;
  };
  std::vector<Entry> entries;
  entries.reserve(records.size());
  for (const pb::Record* record : records) {
    const size_t node_rank = record->node().empty() ? SIZE_MAX : record->node().size();
    entries.push_back(
        {{from_proto(record->leg()), record->time(), node_rank, record->node(), record->fact_case()},
         record});
  }
  std::ranges::sort(entries, {}, &Entry::key);
  records.clear();
  for (auto first = entries.begin(), last = first; first != entries.end(); first = last) {
    last =
        std::find_if(first + 1, entries.end(), [&](const Entry& entry) { return entry.key != first->key; });
    if (last == first + 1) {
      records.push_back(first->record);
      continue;
    }
    std::map<std::string, const pb::Record*> ties;
    for (const Entry& entry : std::span(first, last))
      ties.emplace(entry.record->SerializeAsString(), entry.record);
    for (const auto& [bytes, record] : ties) records.push_back(record);
  }
}

std::vector<const pb::Record*> find_latest_states(RecordSpan records) {
  const auto get_recency = [](const pb::Record* record) {
    return std::tuple(record->time(), record->leg_state().end(), record->leg_state().answered_at());
  };
  std::map<std::pair<Timestamp, std::string_view>, const pb::Record*> latest;
  for (const pb::Record* record : records) {
    if (!record->has_leg_state()) continue;
    const pb::Record*& entry = latest[{record->leg_state().start(), record->node()}];
    if (!entry || get_recency(record) >= get_recency(entry)) entry = record;
  }
  std::vector<const pb::Record*> states;
  for (const auto& [key, record] : latest) states.push_back(record);
  return states;
}

// The first SIP message of a leg on one node.
struct LegStart {
  Timestamp time = 0;
  std::string_view node;
  const pb::Record* record = nullptr;  // The node's latest LegRecord, or a ShedRecord.
};

// In order of time. A LegRecord precedes a ShedRecord with the same start.
std::vector<LegStart> list_leg_starts(RecordSpan records) {
  std::vector<LegStart> starts;
  for (const pb::Record* record : find_latest_states(records))
    starts.push_back({record->leg_state().start(), record->node(), record});
  for (const pb::Record* record : records) {
    if (record->shed().invite_time() != 0)
      starts.push_back({record->shed().invite_time(), record->shed().invite_node(), record});
  }
  std::ranges::stable_sort(starts, {}, &LegStart::time);
  return starts;
}

// Decides whether the first of `later_starts` belongs to another call than the shed one with `refusals`.
// The end of a shed call is not published, but each node starts a call only once.
bool is_reuse_after_refusal(std::span<const LegStart> refusals, std::span<const LegStart> later_starts) {
  if (refusals.empty()) return false;
  const Timestamp time = later_starts.front().time;
  const Duration interval = time - refusals.back().time;
  if (interval <= 2 * kScopeMargin) return false;
  for (const LegStart& start : later_starts) {
    if (start.time >= time + std::min(interval, kTailDuration)) break;
    if (!start.record->leg_state().is_start_missed() &&
        std::ranges::count(refusals, start.node, &LegStart::node))
      return true;
  }
  return interval > kRingingTimeout;
}

// Decides whether `next`, which starts after all `states`, belongs to another call with the same LegId.
bool is_reuse(RecordSpan states, const LegStart& next) {
  const auto has_same_start = [&](const pb::Record* record) {
    return record->node() == next.node && record->leg_state().start() == next.time;
  };
  if (states.empty() || std::ranges::any_of(states, has_same_start)) return false;
  const auto has_only_dialog = [](const pb::Record* record) {
    return record->leg_state().first_tag_hash() != 0 && record->leg_state().attempts().empty();
  };
  const auto is_on_same_node = [&](const pb::Record* record) { return record->node() == next.node; };
  if (std::ranges::all_of(states, has_only_dialog) && std::ranges::any_of(states, is_on_same_node))
    return true;
  bool is_open = false;
  bool is_final = false;
  Timestamp last_end = 0;
  for (const pb::Record* record : states) {
    const pb::LegRecord& state = record->leg_state();
    if (state.end() > next.time) return false;
    const bool is_same_node = is_on_same_node(record);
    if (state.answered_at() != 0 && (state.end() != 0 || is_same_node)) return true;
    if (state.end() != 0) {
      is_final |= is_same_node;
      last_end = std::max(last_end, state.end());
    } else {
      const Duration timeout = state.answered_at() != 0 ? kInactivityTimeout : kRingingTimeout;
      is_open |= next.time < record->time() + timeout;
    }
  }
  return !is_open && (is_final || next.time > last_end + kTailDuration);
}

Timestamp find_scope_end(const CallLeg& leg, const LegStart& next) {
  const Duration delay = next.record->leg_state().start_delay_milliseconds() * kMillisecond;
  Timestamp last_activity = leg.start;
  for (const pb::Record* record : leg.states) {
    // The node that reports a delay has compared it with the end that it saw, which can be as late.
    const Timestamp end = delay != 0 && record->node() == next.node ? 0 : record->leg_state().end();
    last_activity = std::max({last_activity, record->leg_state().start(), end});
  }
  const Timestamp next_start =
      std::min(next.time, std::max(next.time - delay, last_activity + 2 * kScopeMargin));
  return next_start - std::clamp<Duration>((next_start - last_activity) / 2, 0, kScopeMargin);
}

// True if `record` shows that a relay started another session with the LegId after `leg` was over. That
// call's proxy may be unable to publish a LegRecord.
bool is_reuse_on_relay(const CallLeg& leg, const pb::Record& record) {
  if (record.expectation().call_id().empty() || leg.states.empty()) return false;
  Timestamp last_end = 0;
  bool is_answered = false;
  for (const pb::Record* other : leg.states) {
    if (other->leg_state().end() == 0) return false;
    last_end = std::max(last_end, other->leg_state().end());
    is_answered |= other->leg_state().answered_at() != 0;
  }
  const Timestamp loss_end = record.expectation().lacks_offer_since();
  const bool lacks_offer = record.expectation().lacks_offer() || (loss_end != 0 && loss_end < last_end);
  return record.time() > last_end + (is_answered && !lacks_offer ? kSecond : kTailDuration);
}

// Appends the legs of `records`, which have one LegId.
void split_legs(RecordSpan records, std::vector<CallLeg>& legs) {
  const size_t first_index = legs.size();
  const LegId id = from_proto(records.front()->leg());
  legs.push_back({.id = id, .start = records.front()->time()});
  const std::vector<LegStart> starts = list_leg_starts(records);
  std::vector<LegStart> refusals;  // Of the last leg.
  for (auto start = starts.begin(); start != starts.end(); ++start) {
    const pb::Record* record = start->record;
    const pb::LegRecord& state = record->leg_state();
    if (state.is_start_missed() ? follows_ended_dialog(state, legs.back().find_dialog_end())
                                : is_reuse(legs.back().states, *start) ||
                                      is_reuse_after_refusal(refusals, {start, starts.end()})) {
      const Timestamp boundary = find_scope_end(legs.back(), *start);
      legs.back().scope.end = boundary;
      legs.push_back({.id = id, .start = start->time, .scope = {boundary, kMaxTimestamp}});
      refusals.clear();
    }
    if (record->has_shed()) {
      refusals.push_back(*start);
      continue;
    }
    CallLeg& leg = legs.back();
    if (leg.states.empty()) leg.start = state.start();
    leg.states.push_back(record);
    leg.call_id = state.call_id();
  }
  const auto find_leg = [&](const pb::Record* record) {
    return std::ranges::upper_bound(legs.begin() + first_index, legs.end() - 1, get_scope_time(*record), {},
                                    [](const CallLeg& entry) { return entry.scope.end; });
  };
  for (const pb::Record* record : records) {
    const auto leg = find_leg(record);
    if (!is_reuse_on_relay(*leg, *record)) continue;
    const Timestamp boundary = record->time() - kScopeMargin;
    legs.insert(
        leg + 1,
        {.id = id, .start = record->time(), .scope = {boundary, std::exchange(leg->scope.end, boundary)}});
  }
  for (const pb::Record* record : records) {
    CallLeg& leg = *find_leg(record);
    // A shed leg has no LegRecord, and a gap can precede its start.
    if (leg.states.empty() && record->has_shed() && std::ranges::none_of(leg.records, &pb::Record::has_shed))
      leg.start = record->time();
    leg.records.push_back(record);
    if (leg.call_id.empty()) {
      leg.call_id = record->has_shed() ? record->shed().call_id() : record->expectation().call_id();
    }
  }
}

// A row expires in parts, so the last records of a call can outlast its LegRecords. Removes them from `leg`,
// the first remaining use of their LegId.
void remove_expired_remainder(CallLeg& leg, Timestamp removal_horizon) {
  const auto is_earlier = [&](const pb::Record* record) {
    return get_scope_time(*record) < leg.start - kScopeMargin;
  };
  const auto has_invite = [](const pb::Record* record) {
    return record->has_shed() || (record->has_leg_state() && !record->leg_state().is_start_missed());
  };
  bool is_expired = false;
  bool has_fragment = false;
  for (const pb::Record* record : leg.records) {
    if (!is_earlier(record)) continue;
    if (record->has_keep() || record->fragment().is_kept() || record->has_shed()) return;
    is_expired |= !record->has_gap() && get_scope_time(*record) < removal_horizon;
    has_fragment |= record->has_fragment();
  }
  if (!is_expired || std::ranges::none_of(leg.records, has_invite)) return;
  // The early records of a kept call pass the horizon too, but its fragments have kept copies.
  if (!has_fragment && std::ranges::any_of(leg.records, &pb::Record::has_keep)) return;
  std::erase_if(leg.records, is_earlier);
  leg.scope.start = leg.start - kScopeMargin;
}

// Chooses at most one parent for each leg, without cycles.
class LegForest {
 public:
  // `legs` are sorted by id and scope.
  explicit LegForest(std::vector<CallLeg> legs) : legs_(std::move(legs)), ancestors_(legs_.size()) {
    for (size_t index = 0; index < legs_.size(); ++index) {
      ancestors_[index] = index;
      for (const pb::Record* record : legs_[index].records) add_edges(index, *record);
    }
    std::ranges::sort(edges_);
    for (const Edge& edge : edges_) {
      if (!edge.is_only_alias) apply_edge(edge);
    }
    // Both legs are one dialog, so they are in one call also if the child has another parent.
    for (Edge edge : edges_) {
      if (!is_alias(legs_[edge.child], legs_[edge.parent])) continue;
      edge.child = find_root(edge.child);
      apply_edge(edge);
    }
  }

  std::vector<Call> take_calls() {
    std::map<size_t, Call> by_root;
    for (size_t index = 0; index < legs_.size(); ++index) {
      by_root[find_root(index)].legs.push_back(std::move(legs_[index]));
    }
    const auto get_order = [](const CallLeg& leg) {
      return std::tuple(leg.parent.has_value(), leg.start, leg.id);
    };
    std::vector<Call> calls;
    for (auto& [root, call] : by_root) {
      std::ranges::sort(call.legs, {}, get_order);
      calls.push_back(std::move(call));
    }
    std::ranges::sort(calls, {}, [&](const Call& call) { return get_order(call.get_root()); });
    return calls;
  }

 private:
  // In order of precedence. The earliest link is that of the node that originated the child.
  struct Edge {
    bool is_unsealed = true;
    Timestamp time = 0;
    size_t child = 0;
    size_t parent = 0;
    std::string_view evidence;
    bool is_only_alias = false;  // It never displaces another parent.

    auto operator<=>(const Edge&) const = default;
  };

  std::optional<size_t> find_leg(const LegId& id, Timestamp time) const {
    const auto leg = std::ranges::upper_bound(legs_, std::pair(id, time), {}, [](const CallLeg& entry) {
      return std::pair(entry.id, entry.scope.end);
    });
    if (leg == legs_.end() || leg->id != id || time < leg->scope.start) return std::nullopt;
    return leg - legs_.begin();
  }

  // A leg can start before its parent, so the time of its link selects the use of the parent's LegId.
  std::optional<size_t> find_sealed_parent(const CallLeg& leg, const pb::Record& seal) const {
    const LegId parent = from_proto(seal.seal().parent());
    const auto link = std::ranges::find_if(leg.records, [&](const pb::Record* record) {
      return record->has_link() && may_join_legs(record->link()) &&
             from_proto(record->link().other()) == parent;
    });
    return find_leg(parent, link == leg.records.end() ? seal.time() : (*link)->time());
  }

  void add_edges(size_t index, const pb::Record& record) {
    if (record.seal().has_parent()) {
      if (const auto parent = find_sealed_parent(legs_[index], record)) {
        edges_.push_back({false, record.seal().sealed_at(), index, *parent});
      }
    }
    const pb::LinkRecord& link = record.link();
    if (!record.has_link() || !may_join_legs(link)) return;
    const std::optional<size_t> other = find_leg(from_proto(link.other()), record.time());
    if (!other) return;
    if (legs_[*other].call_id.empty()) legs_[*other].call_id = link.other_call_id();
    Edge& edge = edges_.emplace_back(Edge{true, record.time(), index, *other, link.evidence()});
    if (link.relation() == pb::LinkRecord::CHILD) std::swap(edge.child, edge.parent);
    edge.is_only_alias = link.relation() == pb::LinkRecord::RELATED;
    if (edge.is_only_alias && legs_[index].start < legs_[*other].start) std::swap(edge.child, edge.parent);
    const bool is_child_upstream = edge.evidence == "relay_session" &&
                                   is_upstream_session(legs_[edge.child], legs_[edge.parent], record.node());
    if (is_child_upstream || is_later_alias(legs_[edge.parent], legs_[edge.child]))
      std::swap(edge.child, edge.parent);
  }

  // A B2BUA's `node` that missed the incoming INVITE, or has no HEP copy of it yet, takes its Call-ID for
  // that of a mere relay `session` of the outgoing `leg`.
  static bool is_upstream_session(const CallLeg& session, const CallLeg& leg, const std::string& node) {
    if (has_received_invite(leg, node)) return false;
    const auto has_invite = [&](const CallLeg& candidate, bool is_originated) {
      return std::ranges::any_of(candidate.states, [&](const pb::Record* record) {
        const pb::LegRecord& state = record->leg_state();
        return record->node() == node && !state.is_start_missed() && !state.attempts().empty() &&
               state.is_originated() == is_originated;
      });
    };
    return has_earlier_invite(session, leg) ||
           (has_invite(session, /*is_originated=*/false) && has_invite(leg, /*is_originated=*/true));
  }

  static bool has_received_invite(const CallLeg& leg, const std::string& node) {
    return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
      const pb::LegRecord& state = record->leg_state();
      return record->node() == node && !state.is_start_missed() && !state.is_originated();
    });
  }

  static bool has_earlier_invite(const CallLeg& leg, const CallLeg& other) {
    return !other.states.empty() && !other.states.front()->leg_state().is_start_missed() &&
           std::ranges::any_of(leg.states, [&](const pb::Record* record) {
             const pb::LegRecord& state = record->leg_state();
             return !state.is_start_missed() && !state.attempts().empty() &&
                    state.start() + kScopeMargin < other.start;
           });
  }

  // True if `leg` is the dialog of `original`, which a node without its state joined after the answer.
  static bool is_later_alias(const CallLeg& leg, const CallLeg& original) {
    return is_alias(leg, original) && std::ranges::any_of(original.states, [&](const pb::Record* record) {
             const pb::LegRecord& state = record->leg_state();
             return !state.is_start_missed() && state.answered_at() != 0 && state.answered_at() < leg.start;
           });
  }

  void apply_edge(const Edge& edge) {
    CallLeg& child = legs_[edge.child];
    if (!child.parent && find_root(edge.parent) != edge.child) {
      child.parent = legs_[edge.parent].id;
      ancestors_[edge.child] = edge.parent;
    }
    if (child.parent == legs_[edge.parent].id && child.parent_evidence.empty())
      child.parent_evidence = edge.evidence;
  }

  size_t find_root(size_t index) {
    while (ancestors_[index] != index) index = ancestors_[index] = ancestors_[ancestors_[index]];
    return index;
  }

  std::vector<CallLeg> legs_;
  std::vector<size_t> ancestors_;  // A root is its own ancestor.
  std::vector<Edge> edges_;
};

ShardMask find_unreported_leg_shards(const Call& call) {
  std::set<LegId> reported_legs;
  for (const CallLeg& leg : call.legs) {
    if (!leg.states.empty()) reported_legs.insert(leg.id);
  }
  ShardMask shards = 0;
  for (const pb::Record* record : call.get_records(pb::Record::kLink)) {
    const LegId other = from_proto(record->link().other());
    if (record->link().relation() != pb::LinkRecord::RELATED && !reported_legs.contains(other))
      shards |= get_leg_shard(other);
  }
  return shards;
}

}  // namespace

Timestamp Call::get_start() const { return std::ranges::min_element(legs, {}, &CallLeg::start)->start; }

TimeRange Call::find_record_range() const {
  TimeRange range = {kMaxTimestamp, 0};
  for (const CallLeg& leg : legs) {
    for (const pb::Record* record : leg.records) {
      const Timestamp scope_time = get_scope_time(*record);
      range = {std::min({range.start, scope_time, record->time()}),
               std::max({range.end, scope_time + 1, record->time() + 1})};
    }
  }
  return range;
}

ShardMask Call::get_shards() const {
  ShardMask shards = unreported_leg_shards;
  for (const CallLeg& leg : legs) shards |= get_leg_shard(leg.id);
  return shards;
}

std::set<std::string> Call::get_nodes() const {
  std::set<std::string> nodes;
  const std::set<uint64_t> resolved_keys = find_resolved_gap_keys();
  std::multimap<Timestamp, const pb::Record*> ambiguous_gaps;
  Timestamp last_time = 0;
  for (const CallLeg& leg : legs) {
    for (const pb::Record* record : leg.records) {
      if (resolved_keys.contains(record->gap().key())) continue;
      if (has_reason(record->gap(), GapReason::kAmbiguous)) {
        ambiguous_gaps.emplace(record->gap().range().start(), record);
        continue;
      }
      last_time = std::max({last_time, record->time(), record->gap().range().end(),
                            get_slice_start(record->fragment().slice() + 1)});
      if (record->link().relation() != pb::LinkRecord::RELATED) nodes.insert(record->node());
      if (record->has_expectation()) nodes.insert(record->expectation().expected_node());
    }
  }
  nodes.erase("");
  for (const auto& [start, record] : ambiguous_gaps) {
    if (!nodes.empty() && start > last_time + kTailDuration) break;
    last_time = std::max(last_time, record->gap().range().end());
    nodes.insert(record->node());
  }
  return nodes;
}

std::vector<const pb::Record*> Call::get_records(pb::Record::FactCase fact) const {
  std::vector<const pb::Record*> records;
  for (const CallLeg& leg : legs) {
    for (const pb::Record* record : leg.records) {
      if (record->fact_case() == fact) records.push_back(record);
    }
  }
  return records;
}

std::set<uint64_t> Call::find_resolved_gap_keys() const {
  const auto is_own_leg = [&](const pb::LegId& leg) {
    return std::ranges::count(legs, from_proto(leg), &CallLeg::id) > 0;
  };
  std::set<uint64_t> keys;
  for (const CallLeg& leg : legs) {
    for (const pb::Record* record : leg.records) {
      if (record->gap().is_resolved() && std::ranges::none_of(record->gap().owners(), is_own_leg))
        keys.insert(record->gap().key());
      for (const uint64_t key : record->fragment().resolved_gap_keys()) keys.insert(key);
    }
  }
  keys.erase(0);  // A gap without a key is never resolved.
  return keys;
}

Timestamp Call::find_answer_time() const {
  Timestamp time = 0;
  for (const pb::Record* record : get_records(pb::Record::kLegState))
    time = std::max(time, record->leg_state().answered_at());
  return time;
}

const CallLeg& Call::find_dialog_root(const CallLeg& leg) const {
  const CallLeg* ancestor = &leg;
  // A reused LegId can be its own ancestor, so the number of steps is bounded.
  for (size_t depth = 0; depth < kMaxDialogDepth && ancestor->parent; ++depth) {
    if (ancestor->parent_evidence == kReplacesEvidence) return *ancestor;
    ancestor = &*std::ranges::find(legs, *ancestor->parent, &CallLeg::id);
  }
  return get_root();
}

const pb::Record* Call::find_refusal() const {
  Timestamp answered_at = kMaxTimestamp;
  for (const pb::Record* record : get_root().states) {
    if (record->leg_state().answered_at() != 0)
      answered_at = std::min(answered_at, record->leg_state().answered_at());
  }
  const pb::Record* refusal = nullptr;
  for (const CallLeg& leg : legs) {
    if (leg.start > answered_at) continue;
    for (const pb::Record* record : leg.records) {
      if (record->has_shed() && (!refusal || record->time() < refusal->time())) refusal = record;
    }
  }
  return refusal;
}

bool Call::is_start_missed() const { return get_root().is_start_missed(); }

bool CallLeg::is_start_missed() const {
  return std::ranges::none_of(records, &pb::Record::has_shed) &&
         std::ranges::all_of(states,
                             [](const pb::Record* record) { return record->leg_state().is_start_missed(); });
}

DialogEnd CallLeg::find_dialog_end() const {
  DialogEnd end;
  bool has_bye = false;
  for (const pb::Record* record : states) {
    const pb::LegRecord& state = record->leg_state();
    if (state.end() == 0) return {};
    end.time = std::max({end.time, state.end(), state.subscription_end()});
    end.tag_hashes.insert(state.dialog_tag_hashes().begin(), state.dialog_tag_hashes().end());
    has_bye |= state.answered_at() != 0 && state.end_reason() == "bye";
  }
  return has_bye ? end : DialogEnd();
}

bool follows_ended_dialog(const pb::LegRecord& state, const DialogEnd& dialog_end) {
  if (dialog_end.has_tag(state.first_tag_hash())) return false;
  return dialog_end.time != 0 && state.start() > dialog_end.time + kTailDuration &&
         (state.answered_at() != 0 || state.signaling_loss_end() > dialog_end.time);
}

bool is_alias(const CallLeg& leg, const CallLeg& original) {
  const auto is_start_missed = [](const pb::Record* record) { return record->leg_state().is_start_missed(); };
  return leg.id.call_id_hash == original.id.call_id_hash && std::ranges::all_of(leg.states, is_start_missed);
}

Timestamp get_scope_time(const pb::Record& record) {
  if (record.has_leg_state()) return record.leg_state().start();
  return record.time() - record.fragment().call_age_milliseconds() * kMillisecond;
}

Timestamp get_signaling_time(const pb::Record& record) {
  const pb::LegRecord& state = record.leg_state();
  return state.is_unacknowledged() && state.end() == 0 ? state.answered_at() : record.time();
}

std::vector<Call> assemble_calls(std::vector<const pb::Record*> records, Timestamp removal_horizon) {
  std::erase_if(records, [](const pb::Record* record) { return record->has_withheld(); });
  const Deletions deletions(records);
  std::erase_if(records, [&](const pb::Record* record) { return deletions.hides_record(*record); });
  sort_and_deduplicate(records);
  std::vector<CallLeg> legs;
  for (auto first = records.begin(); first != records.end();) {
    const LegId id = from_proto((*first)->leg());
    const auto last = std::find_if(first, records.end(),
                                   [&](const pb::Record* record) { return from_proto(record->leg()) != id; });
    const bool is_only_related = std::all_of(first, last, [](const pb::Record* record) {
      return record->link().relation() == pb::LinkRecord::RELATED;
    });
    if (!is_only_related) {
      const size_t first_index = legs.size();
      split_legs({first, last}, legs);
      remove_expired_remainder(legs[first_index], removal_horizon);
    }
    first = last;
  }
  for (CallLeg& leg : legs) deletions.limit_scope(leg);
  std::vector<Call> calls = LegForest(std::move(legs)).take_calls();
  for (Call& call : calls) {
    deletions.mark_call(call);
    call.unreported_leg_shards = find_unreported_leg_shards(call);
  }
  return calls;
}

}  // namespace callcap
