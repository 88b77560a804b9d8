#pragma once

#include <optional>
#include <vector>

#include "base/range_algebra.h"
#include "proto/manifest.pb.h"

namespace callcap {

// A call as a tree whose edges are legs and whose vertices are user agents. A B2BUA is the vertex of all legs
// that it bridges. Each edge is directed from the side of the call's caller to the side of its callee.
class LegGraph {
 public:
  // Two parties on one side of a B2BUA, and no third one.
  struct SameSidePair {
    RangeSet times;                            // The other side is on hold or has left.
    RangeSet handover_times;                   // It is not, and one of the two then replaces the other.
    std::vector<const pb::ManifestLeg*> legs;  // From the B2BUA to both. A parent precedes its children.
    const pb::ManifestLeg* remaining_leg = nullptr;  // The B2BUA's leg to the party that leaves last.
    bool is_callee_side = false;
  };

  // `manifest` must outlive the graph.
  explicit LegGraph(const pb::Manifest& manifest);

  // True if the caller of `leg` is on the side of the call's callee.
  bool is_reversed_leg(const pb::ManifestLeg& leg) const;
  // StreamRecord::sender is a role in one leg. Returns the role in the call.
  pb::StreamRecord::Party get_call_sender(const pb::Record& record) const;
  // Returns the times at which answered legs that are not on hold lead from a caller to a callee. It is empty
  // if the links do not show which user agent bridges which legs.
  RangeSet find_connected_times() const;
  // Returns the times at which a leg ends or is put on hold.
  std::vector<Timestamp> list_disconnection_times() const;
  std::vector<SameSidePair> list_same_side_pairs() const;

 private:
  struct Edge {
    const pb::ManifestLeg* leg = nullptr;
    size_t caller = 0;  // Vertex indexes.
    size_t callee = 0;
    bool is_reversed = false;
    RangeSet unheld_times;
    RangeSet active_times;  // The part of `unheld_times` after the answer. Empty if no node saw the INVITE.

    Timestamp get_active_end() const { return get_enclosing_range(active_times).end; }
    size_t get_tail() const { return is_reversed ? callee : caller; }
    size_t get_head() const { return is_reversed ? caller : callee; }
  };

  const Edge* find_parent(const pb::ManifestLeg& leg) const;
  void attach_edge(const Edge& parent, Edge& edge);
  bool is_bridged_to_own_side(const Edge& edge) const;
  SameSidePair make_same_side_pair(size_t vertex, const Edge& first, const Edge& second) const;
  void add_same_side_pairs(size_t vertex, bool is_callee_side, std::vector<SameSidePair>& pairs) const;
  const RangeSet& find_times_to_callee(size_t vertex, std::vector<std::optional<RangeSet>>& cache) const;

  const pb::Manifest& manifest_;
  std::vector<Edge> edges_;  // Without recording legs. A parent precedes its children.
  bool has_unknown_bridge_ = false;
};

}  // namespace callcap
