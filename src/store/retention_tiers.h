#pragma once

#include "cluster/node_context.h"
#include "codec/block.h"
#include "fragment/fragment_origin.h"
#include "store/segment.h"

// The copies of a block with which payloads, RTP headers and signaling expire at different times.
namespace callcap {

inline Duration get_rtp_header_retention(const NodeContext& context) {
  return limit_retention(context.retention, context.rtp_header_retention);
}
inline Duration get_payload_retention(const NodeContext& context) {
  return limit_retention(get_rtp_header_retention(context), context.payload_retention);
}

struct RetentionTier {
  pb::BlockLocation::Content content = pb::BlockLocation::COMPLETE;
  Duration retention_limit = 0;  // As in pb::Segment.
};

struct TierBlock {
  RetentionTier tier;
  SharedBytes bytes;  // Empty if the fragments have no packet of the tier.
};

// Encodes blocks as the node's options and the cluster's format version at its construction demand.
class TierEncoder {
 public:
  explicit TierEncoder(const NodeContext& context);

  // Returns the block with the content of `policy`, followed by any with less content and a longer retention.
  // The last has no retention limit. Thread-safe.
  std::vector<TierBlock> encode_blocks(std::span<const Fragment> fragments, CallKeys srtp_keys,
                                       const StoragePolicy& policy = {}) const;

 private:
  std::vector<RetentionTier> list_tiers(const StoragePolicy& policy) const;

  uint32_t version_;
  std::array<Duration, 3> retentions_;  // By content.
};

}  // namespace callcap
