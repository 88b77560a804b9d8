#pragma once

#include "cluster/cluster_view.h"

// Which nodes remember what the index must not forget. The choice depends only on the view, and it changes
// little when a node joins or leaves.
namespace callcap {

// True if three nodes remain after the loss of any failure domain. A write that only two replicas have
// acknowledged then needs their witnesses.
bool requires_witnesses(const ClusterView& view);

// Returns the other members in the order in which they become witnesses of `replica`: those of its site
// first, so that it depends on no other site, with the failure domains taking turns.
std::vector<std::string> rank_witnesses(const ClusterView& view, const std::string& replica);

// Returns how many of `witnesses` must save a mark of `replica`. It is at most half of them and, where
// possible, as many as remain after the loss of another failure domain or site. It is at least two, because
// one of them can be the replica that has the other copy of the write.
size_t choose_write_quorum(const ClusterView& view, const std::string& replica,
                           std::span<const std::string> witnesses);

inline constexpr size_t kMaxObserverCount = 16;

// Returns the observers, which are up to kMaxObserverCount members without the index role from all sites and
// failure domains, and then the index nodes. Only these nodes have the deletion log, and a replica asks them
// whether the index was rolled back.
std::vector<std::string> list_observers_and_index_nodes(const ClusterView& view);

// The observers whose release has a deletion log.
struct LogObservers {
  std::vector<std::string> names;
  size_t max_domain_size = 0;  // How many of them one failure domain has.

  // Any read quorum includes one of any write quorum.
  size_t get_write_quorum() const { return names.size() / 2 + 1; }
  size_t get_read_quorum() const { return (names.size() + 1) / 2; }
  // How many must have a request for it to be confirmed. No single failure domain can prevent that.
  size_t get_required_count() const { return std::min(get_write_quorum(), names.size() - max_domain_size); }
};

LogObservers list_log_observers(const ClusterView& view);

}  // namespace callcap
