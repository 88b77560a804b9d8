#include "store/retention_tiers.h"

#include "cluster/storage_format.h"
#include "dump/reduced_fragment.h"

namespace callcap {

static_assert(kStorageFormatVersion >= kBlockFormatVersion);

TierEncoder::TierEncoder(const NodeContext& context)
    : version_(std::min<uint32_t>(kBlockFormatVersion,
                                  get_writable_format_version(*context.membership.get_view()))),
      retentions_{get_payload_retention(context), get_rtp_header_retention(context), context.retention} {}

std::vector<RetentionTier> TierEncoder::list_tiers(const StoragePolicy& policy) const {
  if (version_ < 2) return {{}};
  std::vector<RetentionTier> tiers;
  Duration previous_retention = 0;
  for (int content = std::clamp<int>(policy.content, 0, pb::BlockLocation::SIGNALING);
       content < std::ssize(retentions_); ++content) {
    const Duration retention = content == pb::BlockLocation::COMPLETE && policy.payload_retention > 0
                                   ? std::min(policy.payload_retention, retentions_.back())
                                   : retentions_[content];
    if (retention <= previous_retention) continue;
    if (!tiers.empty()) tiers.back().retention_limit = previous_retention;
    previous_retention = retention;
    tiers.push_back({static_cast<pb::BlockLocation::Content>(content)});
  }
  return tiers;
}

std::vector<TierBlock> TierEncoder::encode_blocks(std::span<const Fragment> fragments, CallKeys srtp_keys,
                                                  const StoragePolicy& policy) const {
  std::vector<TierBlock> blocks;
  for (const RetentionTier& tier : list_tiers(policy)) {
    if (tier.content == pb::BlockLocation::COMPLETE) {
      blocks.push_back(
          {tier, SharedBytes(encode_block(fragments, {version_, std::exchange(srtp_keys, {})}))});
      continue;
    }
    const std::vector<Fragment> reduced = reduce_fragments(fragments, tier.content);
    blocks.push_back(
        {tier, reduced.empty() ? SharedBytes() : SharedBytes(encode_block(reduced, {version_}))});
  }
  return blocks;
}

}  // namespace callcap
