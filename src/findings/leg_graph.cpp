#include "findings/leg_graph.h"

#include <set>

#include "base/observation.h"
#include "findings/leg_roles.h"
#include "findings/stream_records.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

// A shorter overlap of two legs can be a change of party.
constexpr Duration kMinBridgeDuration = 2 * kSecond;

bool has_invite(const pb::LegRecord& leg) { return !leg.attempts().empty() && !leg.is_start_missed(); }

IpAddress get_caller_host(const pb::LegRecord& leg) { return get_address(leg.attempts(0).source()); }

IpAddress get_callee_host(const pb::LegRecord& leg) {
  const pb::Attempt* last = &leg.attempts(0);
  for (const pb::Attempt& attempt : leg.attempts()) {
    if (attempt.final_status() / 100 == 2 || last->final_status() / 100 != 2) last = &attempt;
  }
  return get_address(last->destination());
}

// True if one user agent sends both INVITEs. A host that `first` returns to is two user agents.
bool has_same_caller(const pb::ManifestLeg& first, const pb::ManifestLeg& second) {
  if (!has_invite(first.state()) || !has_invite(second.state())) return false;
  const IpAddress host = get_caller_host(second.state());
  const bool has_same_node =
      !first.originating_node().empty() && first.originating_node() == second.originating_node();
  return (has_same_node || get_caller_host(first.state()) == host) &&
         std::ranges::none_of(first.state().attempts(), [&](const pb::Attempt& attempt) {
           return get_address(attempt.destination()) == host;
         });
}

bool replaces_callee(const pb::LegRecord& leg, const pb::LegRecord& replaced) {
  if (leg.replaced_party() != pb::StreamRecord::UNKNOWN)
    return leg.replaced_party() == pb::StreamRecord::CALLEE;
  // Records of release 0.3.0 have only the addresses.
  return has_invite(leg) && has_invite(replaced) && get_callee_host(leg) == get_caller_host(replaced) &&
         get_callee_host(leg) != get_callee_host(replaced);
}

Timestamp find_last_event_time(const pb::Manifest& manifest) {
  Timestamp time = 0;
  for (const pb::ManifestLeg& leg : manifest.legs())
    time = std::max({time, leg.state().start(), leg.state().answered_at(), leg.state().end()});
  for (const pb::Record& record : manifest.streams()) time = std::max(time, record.stream().range().end());
  return time;
}

}  // namespace

LegGraph::LegGraph(const pb::Manifest& manifest) : manifest_(manifest) {
  std::vector<const pb::ManifestLeg*> pending_legs;
  const Timestamp default_end = find_last_event_time(manifest) + 1;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!is_recording_leg(manifest, leg)) pending_legs.push_back(&leg);
  }
  while (!pending_legs.empty()) {
    // Clock errors can list a leg before its parent.
    auto next = std::ranges::find_if(pending_legs,
                                     [&](const auto* leg) { return edges_.empty() || find_parent(*leg); });
    if (next == pending_legs.end()) {
      has_unknown_bridge_ = true;
      return;
    }
    const pb::ManifestLeg& leg = **next;
    pending_legs.erase(next);
    const pb::LegRecord& state = leg.state();
    Edge edge{.leg = &leg, .callee = edges_.size() + 1};
    edge.unheld_times =
        RangeSet({state.start(), get_conversation_end(state, default_end)}) - get_hold_times(state);
    if (state.answered_at() != 0 && has_invite(state) && !is_music_leg(manifest, leg))
      edge.active_times = edge.unheld_times.get_intersection({state.answered_at(), kMaxTimestamp});
    if (const Edge* parent = find_parent(leg)) attach_edge(*parent, edge);
    edges_.push_back(std::move(edge));
  }
}

const LegGraph::Edge* LegGraph::find_parent(const pb::ManifestLeg& leg) const {
  const auto parent = std::ranges::find_if(
      edges_, [&](const Edge& edge) { return from_proto(edge.leg->id()) == from_proto(leg.parent()); });
  return parent == edges_.end() ? nullptr : &*parent;
}

void LegGraph::attach_edge(const Edge& parent, Edge& edge) {
  const pb::ManifestLeg& leg = *edge.leg;
  // The user agent that receives a Replaces header keeps its side of the replaced dialog.
  if (leg.evidence() == kReplacesEvidence) {
    const bool is_callee_replaced = replaces_callee(leg.state(), parent.leg->state());
    edge.caller = std::exchange(edge.callee, is_callee_replaced ? parent.caller : parent.callee);
    edge.is_reversed = parent.is_reversed != is_callee_replaced;
    return;
  }
  // Any other leg continues its parent or is a fork of it, unless its caller can only bridge it to that side.
  edge.caller = has_same_caller(*parent.leg, leg) ? parent.caller : parent.callee;
  edge.is_reversed = parent.is_reversed;
  if (!has_invite(leg.state())) return;
  // In a chain of B2BUAs, every leg can name the first one as its parent.
  const auto has_other_caller = [&](const Edge& other) {
    return other.caller == edge.caller && !other.active_times.is_empty() && !has_same_caller(*other.leg, leg);
  };
  if (std::ranges::any_of(edges_, has_other_caller)) {
    has_unknown_bridge_ = true;
  } else if (is_bridged_to_own_side(edge)) {
    edge.is_reversed = !edge.is_reversed;
  }
}

// True if the other parties that the caller of `edge` can connect it to are mostly on the side of its callee.
bool LegGraph::is_bridged_to_own_side(const Edge& edge) const {
  // Two forks can both answer before their caller ends one.
  constexpr Duration kMaxForkOverlap = kSecond;
  const pb::LegRecord& state = edge.leg->state();
  const RangeSet times =
      state.answered_at() == 0 ? RangeSet({state.start(), state.start() + 1}) : edge.active_times;
  RangeSet own_side_times, other_side_times;
  bool may_be_fork = true;
  for (const Edge& other : edges_) {
    if (other.caller != edge.caller && other.callee != edge.caller) continue;
    if ((other.get_head() == edge.caller) != edge.is_reversed) {
      other_side_times.add_ranges(other.unheld_times & times);
    } else if (const RangeSet overlap = other.active_times & times; !overlap.is_empty()) {
      own_side_times.add_ranges(overlap);
      may_be_fork &= state.start() < other.leg->state().answered_at();
    }
  }
  // The target of an attended transfer takes its side in the transferred call, however long the consultation.
  const RangeSet only_own_times = own_side_times - other_side_times;
  const RangeSet only_other_times = other_side_times - own_side_times;
  if (std::min(get_total_duration(only_own_times), get_total_duration(only_other_times)) > kMinBridgeDuration)
    return get_enclosing_range(only_own_times).end > get_enclosing_range(only_other_times).end;
  // The transferor's leg can last until the call ends. The transferred call then follows the consultation.
  const TimeRange later_range = {get_enclosing_range(only_own_times).end, kMaxTimestamp};
  if (get_total_duration(other_side_times.get_intersection(later_range)) > kMinBridgeDuration) return false;
  return get_total_duration(only_own_times) - get_total_duration(other_side_times) >
         (may_be_fork ? kMaxForkOverlap : std::min(kMaxForkOverlap, get_total_duration(times) / 2));
}

bool LegGraph::is_reversed_leg(const pb::ManifestLeg& leg) const {
  const auto edge = std::ranges::find(edges_, &leg, &Edge::leg);
  return edge != edges_.end() && edge->is_reversed;
}

pb::StreamRecord::Party LegGraph::get_call_sender(const pb::Record& record) const {
  const pb::StreamRecord& stream = record.stream();
  // Release 0.3.0 does not name the leg to which a copy is sent.
  if (!stream.has_suppresses_silence() && stream.direction() == static_cast<uint32_t>(Direction::kEgress) &&
      stream.forwarded_packet_count() > 0 && std::ranges::any_of(edges_, &Edge::is_reversed))
    return pb::StreamRecord::UNKNOWN;
  const pb::ManifestLeg* leg = find_stream_leg(manifest_, record);
  if (!leg || stream.sender() == pb::StreamRecord::UNKNOWN || !is_reversed_leg(*leg)) return stream.sender();
  return stream.sender() == pb::StreamRecord::CALLER ? pb::StreamRecord::CALLEE : pb::StreamRecord::CALLER;
}

const RangeSet& LegGraph::find_times_to_callee(size_t vertex,
                                               std::vector<std::optional<RangeSet>>& cache) const {
  std::optional<RangeSet>& cached = cache[vertex];
  if (cached) return *cached;
  if (std::ranges::count(edges_, vertex, &Edge::get_tail) == 0)
    return cached.emplace(TimeRange{0, kMaxTimestamp});
  RangeSet& times = cached.emplace();
  for (const Edge& edge : edges_) {
    if (edge.get_tail() == vertex)
      times.add_ranges(edge.active_times & find_times_to_callee(edge.get_head(), cache));
  }
  return times;
}

RangeSet LegGraph::find_connected_times() const {
  if (has_unknown_bridge_) return {};
  std::vector<std::optional<RangeSet>> cache(edges_.size() + 1);
  RangeSet times;
  for (const Edge& edge : edges_) {
    if (std::ranges::count(edges_, edge.get_tail(), &Edge::get_head) == 0)
      times.add_ranges(find_times_to_callee(edge.get_tail(), cache));
  }
  return times;
}

std::vector<Timestamp> LegGraph::list_disconnection_times() const {
  std::vector<Timestamp> times;
  for (const Edge& edge : edges_) {
    for (const TimeRange& range : edge.active_times.get_ranges()) times.push_back(range.end);
  }
  return times;
}

// Returns the pair without its times.
LegGraph::SameSidePair LegGraph::make_same_side_pair(size_t vertex, const Edge& first,
                                                     const Edge& second) const {
  SameSidePair pair{.remaining_leg =
                        first.get_active_end() > second.get_active_end() ? first.leg : second.leg};
  std::set<size_t> vertexes = {first.caller, first.callee, second.caller, second.callee};
  vertexes.erase(vertex);
  const auto is_included = [&](const Edge& edge) {
    return vertexes.contains(edge.caller) || vertexes.contains(edge.callee);
  };
  for (size_t previous_count = 0; std::exchange(previous_count, vertexes.size()) != vertexes.size();) {
    for (const Edge& edge : edges_) {
      if (edge.caller != vertex && edge.callee != vertex && is_included(edge))
        vertexes.insert({edge.caller, edge.callee});
    }
  }
  for (const Edge& edge : edges_) {
    if (is_included(edge)) pair.legs.push_back(edge.leg);
  }
  return pair;
}

void LegGraph::add_same_side_pairs(size_t vertex, bool is_callee_side,
                                   std::vector<SameSidePair>& pairs) const {
  std::vector<const Edge*> edges;
  // The times at which at least 1, 2 and 3 of `edges` are active.
  RangeSet single_times, double_times, triple_times, other_side_times;
  for (const Edge& edge : edges_) {
    if ((is_callee_side ? edge.get_head() : edge.get_tail()) == vertex)
      other_side_times.add_ranges(edge.unheld_times);
    if ((is_callee_side ? edge.get_tail() : edge.get_head()) != vertex) continue;
    edges.push_back(&edge);
    triple_times.add_ranges(double_times & edge.active_times);
    double_times.add_ranges(single_times & edge.active_times);
    single_times.add_ranges(edge.active_times);
  }
  double_times.remove_ranges(triple_times);
  std::erase_if(edges, [&](const Edge* edge) { return (edge->active_times & double_times).is_empty(); });
  for (auto first = edges.begin(); first != edges.end(); ++first) {
    for (auto second = first + 1; second != edges.end(); ++second) {
      const RangeSet times = (*first)->active_times & (*second)->active_times & double_times;
      if (get_total_duration(times) <= kMinBridgeDuration) continue;
      SameSidePair& pair = pairs.emplace_back(make_same_side_pair(vertex, **first, **second));
      pair.is_callee_side = is_callee_side;
      if (get_total_duration(times - other_side_times) > kMinBridgeDuration)
        pair.times = times - other_side_times;
      if (std::abs((*first)->get_active_end() - (*second)->get_active_end()) > kMinBridgeDuration)
        pair.handover_times = times & other_side_times;
    }
  }
}

std::vector<LegGraph::SameSidePair> LegGraph::list_same_side_pairs() const {
  std::vector<SameSidePair> pairs;
  for (size_t vertex = 0; vertex <= edges_.size() && !has_unknown_bridge_; ++vertex) {
    for (const bool is_callee_side : {false, true}) add_same_side_pairs(vertex, is_callee_side, pairs);
  }
  return pairs;
}

}  // namespace callcap
