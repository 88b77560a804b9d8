#include "store/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "base/hash.h"
#include "store/erasure_code.h"
#include "store/segment.h"

namespace callcap {
namespace {

// A cluster that can just hold 8+2 chunks uses all of its failure domains.
constexpr size_t kDomainCountWithoutSpare = 10;
// In smaller clusters, leaving a failure domain for repair would cost over 10% of the disk.
constexpr size_t kMinDomainCountForSpare = 7;

// With fewer, three groups of 20 do not fit.
constexpr size_t kMinGroupedMachineCount = 64;
// A segment with groups leaves one in this many machines, and one more, for its repair.
constexpr size_t kSpareMachineDivisor = 32;

// A nearly full node, or one of unknown capacity, is drawn only when the others do not suffice. Free space
// has little weight, because expiry evens it out within one retention period.
double get_placement_weight(const pb::NodeInfo& node) {
  if (node.free_disk_sixteenths() <= 1) return 1;
  return std::max(1.0, static_cast<double>(node.disk_total_bytes()) * (node.free_disk_sixteenths() + 12));
}

// Sorting by exponential variates with the weights as rates is weighted sampling without replacement.
std::vector<const pb::NodeInfo*> shuffle_nodes(const StorePool& pool, uint64_t random_seed,
                                               const NodePredicate& is_eligible) {
  using Draw = std::pair<double, const pb::NodeInfo*>;
  std::vector<Draw> draws;
  for (const pb::NodeInfo* node : pool.get_nodes()) {
    if (!is_eligible(*node)) continue;
    const double uniform = std::ldexp((hash_text(node->name(), random_seed) >> 11) + 1, -53);
    draws.emplace_back(-std::log(uniform) / get_placement_weight(*node), node);
  }
  std::ranges::sort(draws, {}, &Draw::first);
  const auto nodes = std::views::values(draws);
  return {nodes.begin(), nodes.end()};
}

struct DomainCapacity {
  double size = 0;
  std::set<std::string> machines;
};

// Divides each domain evenly among the chunks that it can hold of a segment. The sizes are descending.
std::vector<double> list_chunk_capacities(const std::map<std::string_view, DomainCapacity>& domains,
                                          size_t group_count) {
  std::vector<double> sizes;
  for (const auto& [name, domain] : domains) {
    const size_t chunk_count = std::min(group_count, domain.machines.size());
    sizes.insert(sizes.end(), chunk_count, domain.size / chunk_count);
  }
  std::ranges::sort(sizes, std::greater());
  return sizes;
}

// The block bytes that segments of `code` can put into a result of list_chunk_capacities.
double compute_data_capacity(std::span<const double> sizes, const ErasureCode& code) {
  double shared_size = std::reduce(sizes.begin(), sizes.end());
  size_t shared_chunk_count = code.chunk_count;
  for (const double size : sizes) {
    if (size * shared_chunk_count <= shared_size || shared_chunk_count == 1) break;
    // This space is not full even with a chunk of every segment.
    shared_size -= size;
    --shared_chunk_count;
  }
  return shared_size / shared_chunk_count * code.data_count;
}

}  // namespace

size_t get_target_chunk_count(size_t domain_count) {
  const bool has_spare_domain =
      domain_count >= kMinDomainCountForSpare && domain_count != kDomainCountWithoutSpare;
  return std::min(has_spare_domain ? domain_count - 1 : domain_count, kMaxStandardChunkCount);
}

size_t get_min_chunk_count(size_t target_count) {
  // Two parity chunks are required wherever they are still possible after the loss of two failure domains.
  return target_count > 2 * kStandardParityCount ? 1 + kStandardParityCount : 2;
}

ErasureCode make_standard_code(size_t chunk_count) {
  return {chunk_count > kStandardParityCount ? chunk_count - kStandardParityCount : 1, chunk_count};
}

bool uses_parity_groups(const StorePool& pool) {
  return pool.get_machine_count() >= kMinGroupedMachineCount &&
         pool.get_domain_count() >= kMinParityGroupSize;
}

std::optional<ErasureCode> find_densest_code(const StorePool& pool, size_t max_chunk_count) {
  std::map<std::string_view, DomainCapacity> domains;
  for (const pb::NodeInfo* node : pool.get_nodes()) {
    domains[node->failure_domain()].size += std::max<uint64_t>(node->disk_total_bytes(), 1);
    domains[node->failure_domain()].machines.insert(get_machine(*node));
  }
  const size_t spare_count = 1 + pool.get_machine_count() / kSpareMachineDivisor;
  std::optional<ErasureCode> best_code;
  double best_capacity = 0;
  for (size_t group_count = 1; group_count * kMinParityGroupSize <= max_chunk_count; ++group_count) {
    const std::vector<double> sizes = list_chunk_capacities(domains, group_count);
    for (size_t group_size = kMinParityGroupSize; group_size <= kMaxParityGroupSize; ++group_size) {
      const ErasureCode code = make_grouped_code(group_count, group_size);
      if (code.chunk_count > std::min(max_chunk_count, sizes.size()) ||
          code.chunk_count + spare_count > pool.get_machine_count())
        break;
      const double capacity = compute_data_capacity(sizes, code);
      if (capacity <= best_capacity) continue;
      best_code = code;
      best_capacity = capacity;
    }
  }
  return best_code;
}

std::vector<const pb::NodeInfo*> choose_holders(const StorePool& pool, size_t count, uint64_t random_seed,
                                                const NodePredicate& is_eligible) {
  std::vector<const pb::NodeInfo*> holders;
  std::set<std::string_view> domains;
  for (const pb::NodeInfo* node : shuffle_nodes(pool, random_seed, is_eligible)) {
    if (holders.size() < count && domains.insert(node->failure_domain()).second) holders.push_back(node);
  }
  return holders;
}

std::vector<const pb::NodeInfo*> choose_grouped_holders(const StorePool& pool, const ErasureCode& code,
                                                        uint64_t random_seed) {
  std::vector<const pb::NodeInfo*> holders;
  std::map<std::string_view, std::set<std::string>> machines_by_domain;
  for (const pb::NodeInfo* node :
       shuffle_nodes(pool, random_seed, [](const pb::NodeInfo&) { return true; })) {
    if (holders.size() == code.chunk_count) break;
    std::set<std::string>& machines = machines_by_domain[node->failure_domain()];
    if (machines.size() < code.group_count && machines.insert(get_machine(*node)).second)
      holders.push_back(node);
  }
  // Consecutive chunks are in different groups.
  std::ranges::stable_sort(holders, {}, [&](const pb::NodeInfo* node) {
    return std::pair(hash_text(node->failure_domain(), ~random_seed),
                     std::string_view(node->failure_domain()));
  });
  return holders;
}

bool is_nearly_full(const pb::NodeInfo& node) {
  return node.disk_total_bytes() > 0 && node.free_disk_sixteenths() <= 1;
}

bool is_pool_full(const StorePool& pool, const std::map<std::string, bool>& is_nearly_full_by_node,
                  const std::set<std::string>& unreachable_nodes) {
  const size_t chunk_count = get_target_chunk_count(pool.get_domain_count());
  const size_t required_count =
      std::max(std::min(chunk_count, get_min_chunk_count(chunk_count)), chunk_count / 2);
  std::vector<const pb::NodeInfo*> nodes = pool.get_nodes();
  std::erase_if(nodes, [&](const pb::NodeInfo* node) { return unreachable_nodes.contains(node->name()); });
  if (StorePool(nodes).get_domain_count() < required_count) nodes = pool.get_nodes();
  std::erase_if(nodes, [&](const pb::NodeInfo* node) {
    const auto entry = is_nearly_full_by_node.find(node->name());
    return entry == is_nearly_full_by_node.end() ? is_nearly_full(*node) : entry->second;
  });
  return StorePool(std::move(nodes)).get_domain_count() < required_count;
}

EncoderRanking::EncoderRanking(std::shared_ptr<const ClusterView> view, const StorePool& pool)
    : view_(std::move(view)), pool_(&pool) {
  for (const pb::NodeInfo* node : pool.get_nodes()) candidates_.push_back({hash_text(node->name()), node});
}

std::optional<std::string> EncoderRanking::choose_node(uint64_t placement_key,
                                                       const NodePredicate& is_eligible) const {
  const pb::NodeInfo* best_node = nullptr;
  uint64_t best_score = 0;
  for (const Candidate& candidate : candidates_) {
    const uint64_t score = hash_integer(placement_key ^ candidate.name_hash);
    if (score >= best_score && is_eligible(*candidate.node)) {
      best_node = candidate.node;
      best_score = score;
    }
  }
  return best_node ? std::optional(best_node->name()) : std::nullopt;
}

}  // namespace callcap
