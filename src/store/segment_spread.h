#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "cluster/cluster_view.h"
#include "store/segment.h"

namespace callcap {

// The pool for a rebuilt or added chunk: that of the segment's site. If the entry names none, it is that of a
// holder's site which includes the sites of all holders, or else the cluster's.
const StorePool& get_repair_pool(const ClusterView& view, const pb::Segment& segment);

// How the holders of a segment are spread over machines and failure domains. No I/O.
class SegmentSpread {
 public:
  // `view` must outlive it.
  SegmentSpread(const ClusterView& view, const pb::Segment& segment);

  // These three count the chunks besides chunk `index`, which may be one that is being added.
  size_t count_in_domain(size_t index, const pb::NodeInfo& node) const;
  // Only those of its local group.
  size_t count_in_group_domain(size_t index, const pb::NodeInfo& node) const;
  size_t count_on_machine(size_t index, const pb::NodeInfo& node) const;

  // True if chunk `index` shares its machine with another, or its failure domain with another of its group.
  bool is_colocated(size_t index) const;
  // True if the segment would survive more failures on other nodes of `pool`.
  bool can_improve(const StorePool& pool) const;
  // True if the segment survives the loss of any two failure domains or, with groups, of any two machines.
  bool survives_two_failures() const;

 private:
  template <typename Predicate>
  size_t count_others(size_t index, const pb::NodeInfo& node, Predicate is_counted) const;
  size_t count_machines() const;

  ErasureCode code_;
  std::vector<const pb::NodeInfo*> holders_;  // Null for one that the view lacks.
  absl::flat_hash_map<std::string_view, absl::InlinedVector<uint8_t, 16>> indexes_by_domain_;
};

}  // namespace callcap
