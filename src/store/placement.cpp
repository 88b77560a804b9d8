#include "store/placement.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/hash.h"
#include "store/erasure_code.h"

namespace callcap {
namespace {

// A cluster that can just hold 8+2 chunks uses all of its failure domains.
constexpr size_t kStandardChunkCount = 10;
// In smaller clusters, leaving a failure domain for repair would cost over 10% of the disk.
constexpr size_t kMinDomainCountForSpare = 7;

bool is_nearly_full(const pb::NodeInfo& node) {
  return node.disk_total_bytes() > 0 && node.free_disk_sixteenths() <= 1;
}

// A nearly full node, or one of unknown capacity, is drawn only when the others do not suffice.
double get_placement_weight(const pb::NodeInfo& node) {
  return std::max(1.0, static_cast<double>(node.disk_total_bytes()) * (node.free_disk_sixteenths() - 1.0));
}

size_t count_domains(const ClusterView& view, const NodePredicate& is_counted) {
  std::set<std::string_view> domains;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (is_counted(node)) domains.insert(node.failure_domain());
  }
  return domains.size();
}

}  // namespace

size_t count_store_domains(const ClusterView& view) { return count_domains(view, is_active_store); }

size_t get_target_chunk_count(size_t domain_count) {
  const bool has_spare_domain =
      domain_count >= kMinDomainCountForSpare && domain_count != kStandardChunkCount;
  return std::min(has_spare_domain ? domain_count - 1 : domain_count, kMaxChunkCount);
}

size_t get_data_chunk_count(size_t chunk_count) {
  return chunk_count > kMaxParityCount ? chunk_count - kMaxParityCount : 1;
}

std::vector<const pb::NodeInfo*> choose_holders(const ClusterView& view, size_t count, uint64_t random_seed,
                                                const NodePredicate& is_eligible) {
  // Sorting by exponential variates with the weights as rates is weighted sampling without replacement.
  using Draw = std::pair<double, const pb::NodeInfo*>;
  std::vector<Draw> draws;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (!is_active_store(node) || !is_eligible(node)) continue;
    const double uniform = std::ldexp((hash_text(node.name(), random_seed) >> 11) + 1, -53);
    draws.emplace_back(-std::log(uniform) / get_placement_weight(node), &node);
  }
  std::ranges::sort(draws, {}, &Draw::first);

  std::vector<const pb::NodeInfo*> holders;
  std::set<std::string_view> domains;
  for (const auto& [variate, node] : draws) {
    if (holders.size() < count && domains.insert(node->failure_domain()).second) holders.push_back(node);
  }
  return holders;
}

bool is_cluster_storage_full(const ClusterView& view) {
  const size_t chunk_count = get_target_chunk_count(count_store_domains(view));
  const size_t required_count = std::max(std::min<size_t>(chunk_count, 2), chunk_count / 2);
  const auto has_space = [](const pb::NodeInfo& node) {
    return is_active_store(node) && !is_nearly_full(node);
  };
  return count_domains(view, has_space) < required_count;
}

EncoderRanking::EncoderRanking(std::shared_ptr<const ClusterView> view) : view_(std::move(view)) {
  for (const pb::NodeInfo& node : view_->get_nodes()) {
    if (is_active_store(node)) candidates_.push_back({hash_text(node.name()), &node});
  }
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
