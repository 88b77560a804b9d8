#pragma once

#include <functional>
#include <optional>

#include "cluster/cluster_view.h"

// Which store nodes encode and hold data. Pure functions of a cluster view.
namespace callcap {

// 18 data and 2 parity chunks. journal/erasure-coding.md compares the widths.
inline constexpr size_t kMaxChunkCount = 20;

using NodePredicate = std::function<bool(const pb::NodeInfo&)>;

inline bool is_active_store(const pb::NodeInfo& node) { return node.is_store() && !node.is_decommissioned(); }

// The number of failure domains that have an active store node.
size_t count_store_domains(const ClusterView& view);

// The number of chunks of a new segment when all of `domain_count` failure domains are available.
size_t get_target_chunk_count(size_t domain_count);
// How many of `chunk_count` chunks hold data. The others hold parity.
size_t get_data_chunk_count(size_t chunk_count);

// Returns up to `count` active store nodes that satisfy `is_eligible`, in distinct failure domains, drawn
// with a probability proportional to their free space. The pointers are into `view`.
std::vector<const pb::NodeInfo*> choose_holders(const ClusterView& view, size_t count, uint64_t random_seed,
                                                const NodePredicate& is_eligible);

// True if too few failure domains have more than 1/16 of their disk free.
bool is_cluster_storage_full(const ClusterView& view);

// Ranks the active store nodes for a placement key by rendezvous hashing, identically on every node.
class EncoderRanking {
 public:
  explicit EncoderRanking(std::shared_ptr<const ClusterView> view);

  const std::shared_ptr<const ClusterView>& get_view() const { return view_; }
  // Returns the name of the highest-ranked node that satisfies `is_eligible`.
  std::optional<std::string> choose_node(uint64_t placement_key, const NodePredicate& is_eligible) const;

 private:
  struct Candidate {
    uint64_t name_hash = 0;
    const pb::NodeInfo* node = nullptr;
  };

  std::shared_ptr<const ClusterView> view_;
  std::vector<Candidate> candidates_;
};

}  // namespace callcap
