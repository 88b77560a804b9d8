#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cluster/cluster_view.h"

// Which store nodes encode and hold data. Pure functions of a cluster view.
namespace callcap {

// A standard segment has up to 18+2 chunks, and a wide one 28+3 to 60+3. No width between them needs less
// disk than 18+2 without being less durable. journal/erasure-coding.md compares the widths.
inline constexpr size_t kMaxStandardChunkCount = 20;
inline constexpr size_t kMinWideChunkCount = 31;
inline constexpr size_t kMaxWideChunkCount = 63;

using NodePredicate = std::function<bool(const pb::NodeInfo&)>;

// The number of chunks of a new standard segment when all of `domain_count` failure domains are available.
size_t get_target_chunk_count(size_t domain_count);
// The fewest chunks with which a cluster writes a segment in place of one with `target_count` chunks.
size_t get_min_chunk_count(size_t target_count);
// The chunk count, standard or wide, with which the disks of `pool` hold the most data. A segment has one
// chunk per failure domain, so a wide one cannot fill a few domains that are much larger than the others.
size_t find_densest_chunk_count(const StorePool& pool);
// How many of `chunk_count` chunks hold data. The others hold parity.
size_t get_data_chunk_count(size_t chunk_count);

// Returns up to `count` nodes of `pool` that satisfy `is_eligible`, in distinct failure domains, drawn
// with a probability proportional to their free space.
std::vector<const pb::NodeInfo*> choose_holders(const StorePool& pool, size_t count, uint64_t random_seed,
                                                const NodePredicate& is_eligible);

// True if too few failure domains have more than 1/16 of their disk free.
// `is_nearly_full_by_node` takes precedence over the nodes' registrations. The space of `unreachable_nodes`
// does not count, unless the other nodes are too few with any amount of space: this node is then probably cut
// off.
bool is_pool_full(const StorePool& pool, const std::map<std::string, bool>& is_nearly_full_by_node = {},
                  const std::set<std::string>& unreachable_nodes = {});
// True if at most 1/16 of the disk was free when `node` last registered.
bool is_nearly_full(const pb::NodeInfo& node);

// Ranks the store pool of `sender` for a placement key by rendezvous hashing, identically throughout its
// site.
class EncoderRanking {
 public:
  EncoderRanking(std::shared_ptr<const ClusterView> view, std::string_view sender);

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
