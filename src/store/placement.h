#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cluster/cluster_view.h"
#include "store/erasure_code.h"

// Which store nodes encode and hold data. Pure functions of a cluster view.
namespace callcap {

// A standard segment has up to 18+2 chunks. A large pool writes local parity groups instead, of up to 111+9
// chunks in all. journal/local-parity-groups.md compares the codes.
inline constexpr size_t kMaxStandardChunkCount = 20;
inline constexpr size_t kMaxGroupedChunkCount = 120;

using NodePredicate = std::function<bool(const pb::NodeInfo&)>;

// The number of chunks of a new standard segment when all of `domain_count` failure domains are available.
size_t get_target_chunk_count(size_t domain_count);
// The fewest chunks with which a cluster writes a segment in place of one with `target_count` chunks.
size_t get_min_chunk_count(size_t target_count);
// The code of a standard segment with `chunk_count` chunks.
ErasureCode make_standard_code(size_t chunk_count);
// True if `pool` has so many machines that several are often down, and groups need no more disk than 18+2.
bool uses_parity_groups(const StorePool& pool);
// The code with groups and at most `max_chunk_count` chunks with which the disks of `pool` hold the most
// data, if it has enough failure domains. A wide code cannot fill a few domains that are much larger than the
// others.
std::optional<ErasureCode> find_densest_code(const StorePool& pool, size_t max_chunk_count);

// Returns up to `count` nodes of `pool` that satisfy `is_eligible`, in distinct failure domains, drawn in
// proportion to their capacity. An empty node is at most twice as likely as a fuller one.
std::vector<const pb::NodeInfo*> choose_holders(const StorePool& pool, size_t count, uint64_t random_seed,
                                                const NodePredicate& is_eligible);
// Returns the holders by chunk index for a result of find_densest_code, drawn in the same way. They are on
// distinct machines, and those of a group are in distinct failure domains.
std::vector<const pb::NodeInfo*> choose_grouped_holders(const StorePool& pool, const ErasureCode& code,
                                                        uint64_t random_seed);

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
  // `pool` is that of the sender, and points into `view`.
  EncoderRanking(std::shared_ptr<const ClusterView> view, const StorePool& pool);
  EncoderRanking(const std::shared_ptr<const ClusterView>& view, std::string_view sender)
      : EncoderRanking(view, view->get_store_pool(sender)) {}

  const std::shared_ptr<const ClusterView>& get_view() const { return view_; }
  const StorePool& get_pool() const { return *pool_; }
  // Returns the name of the highest-ranked node that satisfies `is_eligible`.
  std::optional<std::string> choose_node(uint64_t placement_key, const NodePredicate& is_eligible) const;

 private:
  struct Candidate {
    uint64_t name_hash = 0;
    const pb::NodeInfo* node = nullptr;
  };

  std::shared_ptr<const ClusterView> view_;
  const StorePool* pool_;
  std::vector<Candidate> candidates_;
};

}  // namespace callcap
