#include "manifest/call.h"

#include <algorithm>

#include "fragment/fragment.h"
#include "manifest/deletions.h"
#include "manifest/early_seal.h"
#include "manifest/leg_splitting.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

constexpr size_t kMaxDialogDepth = 16;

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

  std::optional<size_t> find_leg(const LegId& id, const pb::Record& record) const {
    auto leg = std::ranges::upper_bound(legs_, std::pair(id, record.time()), {}, [](const CallLeg& entry) {
      return std::pair(entry.id, entry.scope.end);
    });
    if (leg == legs_.end() || leg->id != id || record.time() < leg->scope.start) return std::nullopt;
    while (leg->exceptions.excluded_nodes.contains(record.node()) && leg != legs_.begin() && leg[-1].id == id)
      --leg;
    return leg - legs_.begin();
  }

  // A leg can start before its parent, so the time of its link selects the use of the parent's LegId.
  std::optional<size_t> find_sealed_parent(const CallLeg& leg, const pb::Record& seal) const {
    const LegId parent = from_proto(seal.seal().parent());
    const auto link = std::ranges::find_if(leg.records, [&](const pb::Record* record) {
      return record->has_link() && may_join_legs(record->link()) &&
             from_proto(record->link().other()) == parent;
    });
    return find_leg(parent, link == leg.records.end() ? seal : **link);
  }

  void add_edges(size_t index, const pb::Record& record) {
    if (record.seal().has_parent()) {
      if (const auto parent = find_sealed_parent(legs_[index], record)) {
        edges_.push_back({false, record.seal().sealed_at(), index, *parent});
      }
    }
    const pb::LinkRecord& link = record.link();
    if (!record.has_link() || !may_join_legs(link)) return;
    const std::optional<size_t> other = find_leg(from_proto(link.other()), record);
    if (!other) return;
    if (legs_[*other].call_id.empty()) legs_[*other].call_id = link.other_call_id();
    Edge& edge = edges_.emplace_back(Edge{true, record.time(), index, *other, link.evidence()});
    if (link.relation() == pb::LinkRecord::CHILD) std::swap(edge.child, edge.parent);
    edge.is_only_alias = link.relation() == pb::LinkRecord::RELATED;
    if (edge.is_only_alias && legs_[index].start < legs_[*other].start) std::swap(edge.child, edge.parent);
    const bool is_child_upstream = edge.evidence == "relay_session" &&
                                   is_upstream_session(legs_[edge.child], legs_[edge.parent], record.node());
    if (is_child_upstream || is_later_alias(legs_[edge.parent], legs_[edge.child]) ||
        is_reversed_early_dialog(legs_[edge.parent], legs_[edge.child]))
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

  // True if `leg` is the dialog of `original`, which a node without its state joined at the answer or later.
  static bool is_later_alias(const CallLeg& leg, const CallLeg& original) {
    const bool has_reversed_tags = std::ranges::any_of(leg.records, [&](const pb::Record* record) {
      return record->link().evidence() == kReversedTagsEvidence &&
             from_proto(record->link().other()) == original.id;
    });
    return is_alias(leg, original) && std::ranges::any_of(original.states, [&](const pb::Record* record) {
             const pb::LegRecord& state = record->leg_state();
             return !state.is_start_missed() && state.answered_at() != 0 &&
                    (has_reversed_tags || state.answered_at() < leg.start);
           });
  }

  // True if `leg` began at a callee's request, in an early dialog of a rejected INVITE of `original`.
  static bool is_reversed_early_dialog(const CallLeg& leg, const CallLeg& original) {
    return is_alias(leg, original) && !leg.states.empty() &&
           std::ranges::all_of(leg.states, [](const pb::Record* record) {
             return record->leg_state().end_reason() == "rejected" && record->leg_state().attempts().empty();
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

bool is_related_link(const pb::Record* record) {
  return record->link().relation() == pb::LinkRecord::RELATED;
}

// A node can know the undecided part of a call only by its callee's tag. `legs` are in order of id.
void mark_undecided_aliases(std::vector<CallLeg>& legs) {
  for (const CallLeg& leg : legs) {
    if (!leg.undecided_start || !leg.states.empty()) continue;
    for (const pb::Record* link : leg.records) {
      if (link->link().evidence() != kReversedTagsEvidence) continue;
      for (CallLeg& alias :
           std::ranges::equal_range(legs, from_proto(link->link().other()), {}, &CallLeg::id)) {
        if (alias.start == link->time()) alias.undecided_start = leg.undecided_start;
      }
    }
  }
}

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

std::set<std::string> Call::get_nodes(NodeSelection selection) const {
  std::set<std::string> nodes;
  // A call has many records of few nodes, so most names are among the last ones that were added.
  std::array<std::string_view, 8> recent_nodes;
  const auto add_node = [&](const std::string& node) {
    if (std::ranges::find(recent_nodes, node) != recent_nodes.end()) return;
    const size_t index = nodes.size() % recent_nodes.size();
    nodes.insert(node);
    recent_nodes[index] = node;
  };
  std::optional<std::set<uint64_t>> resolved_keys;
  std::multimap<Timestamp, const pb::Record*> ambiguous_gaps;
  Timestamp last_time = 0;
  for (const CallLeg& leg : legs) {
    for (const pb::Record* record : leg.records) {
      if (record->has_gap()) {
        if (!resolved_keys) resolved_keys = find_resolved_gap_keys();
        if (resolved_keys->contains(record->gap().key())) continue;
        if (has_reason(record->gap(), GapReason::kAmbiguous)) {
          ambiguous_gaps.emplace(record->gap().range().start(), record);
          continue;
        }
      }
      last_time = std::max({last_time, record->time(), record->gap().range().end(),
                            get_slice_start(record->fragment().slice() + 1)});
      if (record->link().relation() != pb::LinkRecord::RELATED) add_node(record->node());
      if (record->has_expectation()) add_node(record->expectation().expected_node());
    }
  }
  nodes.erase("");
  if (selection == NodeSelection::kProven) return nodes;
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
      if (record->fact_case() != fact) continue;
      if (records.empty()) records.reserve(leg.records.size());
      records.push_back(record);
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

bool Call::has_other_use(const CallLeg& leg) const {
  return std::ranges::count(legs, leg.id, &CallLeg::id) > 1;
}

bool Call::is_start_missed() const { return get_root().is_start_missed(); }

bool CallLeg::is_start_missed() const {
  return std::ranges::none_of(records, &pb::Record::has_shed) &&
         std::ranges::all_of(states,
                             [](const pb::Record* record) { return record->leg_state().is_start_missed(); });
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

RecordsByLeg group_by_leg(std::span<const pb::Record* const> records) {
  RecordsByLeg rows;
  for (const pb::Record* record : records) rows[from_proto(record->leg())].push_back(record);
  return rows;
}

std::vector<Call> assemble_calls(std::vector<const pb::Record*> records, Timestamp removal_horizon) {
  std::erase_if(records, [](const pb::Record* record) {
    return is_stream_record(*record) || is_early_seal_input(record);
  });
  const Deletions deletions(records);
  std::erase_if(records, [&](const pb::Record* record) { return deletions.hides_record(*record); });
  sort_and_deduplicate(records);
  const ReversedStarts reversed_starts = find_reversed_starts(records);
  const ChildSpans child_spans = find_child_spans(records);
  std::vector<CallLeg> legs;
  for (auto first = records.begin(); first != records.end();) {
    const LegId id = from_proto((*first)->leg());
    const auto last = std::find_if(first, records.end(),
                                   [&](const pb::Record* record) { return from_proto(record->leg()) != id; });
    if (!std::all_of(first, last, is_related_link)) {
      const size_t first_index = legs.size();
      split_legs({first, last}, reversed_starts, child_spans, legs);
      remove_expired_remainder(legs[first_index], removal_horizon);
    }
    first = last;
  }
  mark_undecided_aliases(legs);
  std::erase_if(legs, [](const CallLeg& leg) { return std::ranges::all_of(leg.records, is_related_link); });
  for (CallLeg& leg : legs) deletions.limit_scope(leg);
  std::vector<Call> calls = LegForest(std::move(legs)).take_calls();
  for (Call& call : calls) {
    deletions.mark_call(call);
    call.unreported_leg_shards = find_unreported_leg_shards(call);
  }
  return calls;
}

}  // namespace callcap
