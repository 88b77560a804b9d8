#include "store/tier_writer.h"

namespace callcap {
namespace {

struct PendingTier {
  RetentionTier tier;
  std::optional<SegmentWriter::PendingLocation> location;
};

Task<StatusOr<pb::BlockLocation>> link_locations(std::vector<PendingTier> tiers) {
  pb::BlockLocation first;
  pb::BlockLocation* last = nullptr;
  for (const PendingTier& pending : tiers) {
    last = last ? last->mutable_successor() : &first;
    if (pending.location) {
      co_await pending.location->wait_until_ready();
      CO_ASSIGN_OR_RETURN(*last, std::move(pending.location->get_value()));
    }
    last->set_content(pending.tier.content);
    last->set_retention_seconds(pending.tier.retention_limit / kSecond);
  }
  co_return first;
}

}  // namespace

SegmentWriter::PendingLocation TierWriter::add_blocks(std::vector<TierBlock> blocks,
                                                      const BlockWriteOptions& options, size_t writer_index) {
  if (options.measured_slice) latest_slices_[writer_index] = *options.measured_slice;
  const auto add_block = [&](TierBlock& block) {
    const Duration limit = block.tier.retention_limit;
    const std::pair key(limit, writer_index);
    if (!writers_.contains(key)) {
      writers_.try_emplace(key, context_, catalog_, SegmentWriter::Lifetime::kRetentionPeriod,
                           context_.membership.get_view()->get_site(context_.name), limit);
    }
    return writers_.at(key).add_block(std::move(block.bytes), options);
  };
  if (blocks.size() == 1 && blocks[0].tier.content == pb::BlockLocation::COMPLETE)
    return add_block(blocks[0]);
  std::vector<PendingTier> tiers;
  tiers.reserve(blocks.size());
  for (TierBlock& block : blocks)
    tiers.push_back({block.tier, block.bytes.size() == 0 ? std::nullopt : std::optional(add_block(block))});
  return start_task(context_.loop, link_locations(std::move(tiers)));
}

Status TierWriter::get_recent_error() const {
  Status status;
  for (const auto& [key, writer] : writers_) status.Update(writer.get_recent_error());
  return status;
}

uint64_t TierWriter::get_retry_count() const {
  uint64_t count = 0;
  for (const auto& [key, writer] : writers_) count += writer.get_retry_count();
  return count;
}

size_t TierWriter::get_backlog_stripe_size() const {
  size_t size = AdaptiveSizeLimit::kMinSize;
  for (const auto& [key, writer] : writers_) size = std::max(size, writer.get_backlog_stripe_size());
  return size;
}

// The writers run concurrently. The load of an index that the latest slice did not need is outdated.
double TierWriter::get_utilization() const {
  double utilization = 0;
  for (const auto& [key, writer] : writers_) {
    const auto slice = latest_slices_.find(key.second);
    if (slice != latest_slices_.end() && slice->second >= latest_slices_.begin()->second)
      utilization = std::max(utilization, writer.get_utilization());
  }
  return utilization;
}

}  // namespace callcap
