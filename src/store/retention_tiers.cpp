#include "store/retention_tiers.h"

#include "cluster/storage_format.h"
#include "dump/reduced_fragment.h"

namespace callcap {

static_assert(kStorageFormatVersion >= kBlockFormatVersion);

TierEncoder::TierEncoder(const NodeContext& context)
    : version_(std::min<uint32_t>(kBlockFormatVersion,
                                  get_writable_format_version(*context.membership.get_view()))),
      tiers_(1) {
  if (version_ < 2) return;
  Duration previous_retention = get_payload_retention(context);
  for (const auto& [content, retention] :
       {std::pair(pb::BlockLocation::RTP_HEADERS, get_rtp_header_retention(context)),
        std::pair(pb::BlockLocation::SIGNALING, context.retention.load())}) {
    if (retention == previous_retention) continue;
    tiers_.back().retention_limit = std::exchange(previous_retention, retention);
    tiers_.push_back({content});
  }
}

std::vector<TierBlock> TierEncoder::encode_blocks(std::span<const Fragment> fragments,
                                                  CallKeys srtp_keys) const {
  std::vector<TierBlock> blocks = {
      {tiers_[0], SharedBytes(encode_block(fragments, {version_, std::move(srtp_keys)}))}};
  for (const RetentionTier& tier : std::span(tiers_).subspan(1)) {
    const std::vector<Fragment> reduced = reduce_fragments(fragments, tier.content);
    blocks.push_back(
        {tier, reduced.empty() ? SharedBytes() : SharedBytes(encode_block(reduced, {version_}))});
  }
  return blocks;
}

}  // namespace callcap
