#include "store/store_client.h"

#include "store/block_reader.h"
#include "store/fragment_sender.h"
#include "store/segment_writer.h"

namespace callcap {
namespace {

class ClusterStoreClient final : public StoreClient {
 public:
  ClusterStoreClient(NodeContext& context, Catalog& catalog)
      : context_(context),
        sender_(context),
        reader_(context, catalog),
        permanent_writer_(context, catalog, SegmentWriter::Lifetime::kPermanent) {}

  Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t placement_key, int64_t slice,
                                                   SerializedFragment fragment) override {
    return sender_.write_fragment(placement_key, slice, std::move(fragment));
  }

  Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation location) override {
    return reader_.read_block(std::move(location));
  }

  Task<StatusOr<pb::BlockLocation>> keep_block(pb::BlockLocation location) override {
    CO_ASSIGN_OR_RETURN(SharedBytes block, co_await reader_.read_block(std::move(location)));
    const SegmentWriter::PendingLocation kept_location = permanent_writer_.add_block(std::move(block));
    co_await kept_location.wait_until_ready();
    co_return kept_location.get_value();
  }

  bool is_storage_full() const override {
    if (auto view = context_.membership.get_view(); view != evaluated_view_) {
      is_full_ = is_cluster_storage_full(*view);
      evaluated_view_ = std::move(view);
    }
    return is_full_;
  }

 private:
  NodeContext& context_;
  FragmentSender sender_;
  BlockReader reader_;
  SegmentWriter permanent_writer_;
  mutable std::shared_ptr<const ClusterView> evaluated_view_;
  mutable bool is_full_ = false;
};

}  // namespace

std::unique_ptr<StoreClient> make_store_client(NodeContext& context, Catalog& catalog) {
  return std::make_unique<ClusterStoreClient>(context, catalog);
}

}  // namespace callcap
