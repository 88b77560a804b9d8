#include "store/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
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

// A nearly full node, or one of unknown capacity, is drawn only when the others do not suffice.
double get_placement_weight(const pb::NodeInfo& node) {
  return std::max(1.0, static_cast<double>(node.disk_total_bytes()) * (node.free_disk_sixteenths() - 1.0));
}

// The block bytes that segments of `chunk_count` chunks can put into `domain_sizes`, which are descending.
double compute_data_capacity(std::span<const double> domain_sizes, size_t chunk_count) {
  double shared_size = std::reduce(domain_sizes.begin(), domain_sizes.end());
  size_t shared_chunk_count = chunk_count;
  for (const double size : domain_sizes) {
    if (size * shared_chunk_count <= shared_size || shared_chunk_count == 1) break;
    // This domain is not full even with a chunk of every segment.
    shared_size -= size;
    --shared_chunk_count;
  }
  return shared_size / shared_chunk_count * get_data_chunk_count(chunk_count);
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

size_t find_densest_chunk_count(const StorePool& pool) {
  size_t best_count = get_target_chunk_count(pool.get_domain_count());
  if (pool.get_domain_count() <= kMinWideChunkCount) return best_count;
  std::map<std::string_view, double> sizes_by_domain;
  for (const pb::NodeInfo* node : pool.get_nodes())
    sizes_by_domain[node->failure_domain()] += node->disk_total_bytes();
  std::vector<double> sizes;
  sizes.reserve(sizes_by_domain.size());
  for (const auto& [domain, size] : sizes_by_domain) sizes.push_back(size);
  std::ranges::sort(sizes, std::greater());
  for (size_t count = kMinWideChunkCount; count <= std::min(kMaxWideChunkCount, sizes.size() - 1); ++count) {
    if (compute_data_capacity(sizes, count) > compute_data_capacity(sizes, best_count)) best_count = count;
  }
  return best_count;
}

size_t get_data_chunk_count(size_t chunk_count) {
  if (chunk_count >= kMinWideChunkCount) return chunk_count - kMaxParityCount;
  return chunk_count > kStandardParityCount ? chunk_count - kStandardParityCount : 1;
}

std::vector<const pb::NodeInfo*> choose_holders(const StorePool& pool, size_t count, uint64_t random_seed,
                                                const NodePredicate& is_eligible) {
  // Sorting by exponential variates with the weights as rates is weighted sampling without replacement.
  using Draw = std::pair<double, const pb::NodeInfo*>;
  std::vector<Draw> draws;
  for (const pb::NodeInfo* node : pool.get_nodes()) {
    if (!is_eligible(*node)) continue;
    const double uniform = std::ldexp((hash_text(node->name(), random_seed) >> 11) + 1, -53);
    draws.emplace_back(-std::log(uniform) / get_placement_weight(*node), node);
  }
  std::ranges::sort(draws, {}, &Draw::first);

  std::vector<const pb::NodeInfo*> holders;
  std::set<std::string_view> domains;
  for (const auto& [variate, node] : draws) {
    if (holders.size() < count && domains.insert(node->failure_domain()).second) holders.push_back(node);
  }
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

EncoderRanking::EncoderRanking(std::shared_ptr<const ClusterView> view, std::string_view sender)
    : view_(std::move(view)) {
  for (const pb::NodeInfo* node : view_->get_store_pool(sender).get_nodes())
    candidates_.push_back({hash_text(node->name()), node});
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
