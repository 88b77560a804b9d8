#include "store/store_client.h"

#include "store/block_reader.h"
#include "store/fragment_sender.h"
#include "store/segment_writer.h"
#include "store/space_monitor.h"

namespace callcap {
namespace {

class ClusterStoreClient final : public StoreClient {
 public:
  ClusterStoreClient(NodeContext& context, Catalog& catalog)
      : context_(context), catalog_(catalog), sender_(context), reader_(context, catalog) {}

  Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t placement_key, int64_t slice,
                                                   SerializedFragment fragment,
                                                   FragmentOrigin origin) override {
    return sender_.write_fragment(placement_key, slice, std::move(fragment), std::move(origin),
                                  /*is_replayed=*/false);
  }

  Task<StatusOr<pb::BlockLocation>> write_replayed_fragment(uint64_t placement_key, int64_t slice,
                                                            SerializedFragment fragment,
                                                            FragmentOrigin origin) override {
    return sender_.write_fragment(placement_key, slice, std::move(fragment), std::move(origin),
                                  /*is_replayed=*/true);
  }

  Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation location) override {
    return reader_.read_block(std::move(location));
  }

  Task<std::vector<size_t>> find_unreadable_blocks(std::vector<pb::BlockLocation> locations) override {
    return reader_.find_unreadable_blocks(std::move(locations));
  }

  Task<StatusOr<pb::BlockLocation>> keep_block(pb::BlockLocation location) override {
    if (location.size() == 0) co_return location;
    StatusOr<SharedBytes> block = co_await reader_.read_block(location);
    if (absl::IsNotFound(block.status()) && location.has_successor())
      co_return co_await keep_block(location.successor());
    CO_RETURN_IF_ERROR(block.status());
    co_return co_await write_copy(std::move(location), *std::move(block), SegmentWriter::Lifetime::kPermanent,
                                  0);
  }

  Task<StatusOr<pb::BlockLocation>> extend_block_retention(pb::BlockLocation location,
                                                           Duration retention) override {
    CO_ASSIGN_OR_RETURN(SharedBytes block, co_await reader_.read_block(location));
    const Duration limit = retention < context_.retention ? retention : 0;
    CO_ASSIGN_OR_RETURN(
        pb::BlockLocation copy,
        co_await write_copy(location, std::move(block), SegmentWriter::Lifetime::kRetentionPeriod, limit));
    copy.set_retention_seconds(limit / kSecond);
    if (limit != 0) *copy.mutable_successor() = location.successor();
    co_return copy;
  }

  bool is_storage_full() const override { return space_.is_full(); }
  StoreLoad get_store_load() const override { return sender_.get_store_load(); }

 private:
  Task<StatusOr<pb::BlockLocation>> write_copy(pb::BlockLocation original, SharedBytes block,
                                               SegmentWriter::Lifetime lifetime, Duration retention_limit) {
    CO_ASSIGN_OR_RETURN(const std::string site, co_await reader_.find_segment_site(original.segment_id()));
    SegmentWriter& writer = copy_writers_
                                .try_emplace({site, lifetime, retention_limit}, context_, catalog_, lifetime,
                                             site, retention_limit)
                                .first->second;
    const SegmentWriter::PendingLocation location = writer.add_block(std::move(block));
    co_await location.wait_until_ready();
    CO_ASSIGN_OR_RETURN(pb::BlockLocation copy, location.get_value());
    copy.set_content(original.content());
    co_return copy;
  }

  NodeContext& context_;
  Catalog& catalog_;
  FragmentSender sender_;
  BlockReader reader_;
  // By site, lifetime and retention limit.
  std::map<std::tuple<std::string, SegmentWriter::Lifetime, Duration>, SegmentWriter> copy_writers_;
  mutable SpaceMonitor space_{context_};
};

}  // namespace

std::unique_ptr<StoreClient> make_store_client(NodeContext& context, Catalog& catalog) {
  return std::make_unique<ClusterStoreClient>(context, catalog);
}

}  // namespace callcap
