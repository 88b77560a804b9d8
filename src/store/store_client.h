#pragma once

#include "cluster/catalog.h"
#include "cluster/node_context.h"
#include "fragment/fragment.h"
#include "fragment/fragment_origin.h"
#include "proto/records.pb.h"

namespace callcap {

struct StoreLoad {
  // The share of the time that a node's encoders need for live fragments. Above 1, they fall behind.
  double utilization = 0;
  int64_t slice = 0;  // The one whose traffic that describes.
};

// Writes fragments to the store nodes and reads blocks back. Used on the event loop only.
class StoreClient {
 public:
  virtual ~StoreClient() = default;

  // Returns once the fragment is in a durable, redundant and catalogued segment. Chooses the same store node
  // as the other senders of `placement_key`, batches, paces and fails over. Returns an error only when no
  // store node accepts it in time.
  virtual Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t placement_key, int64_t slice,
                                                           SerializedFragment fragment,
                                                           FragmentOrigin origin) = 0;
  // The same for the output of a replay, which waits for all other fragments.
  virtual Task<StatusOr<pb::BlockLocation>> write_replayed_fragment(uint64_t placement_key, int64_t slice,
                                                                    SerializedFragment fragment,
                                                                    FragmentOrigin origin) {
    return write_fragment(placement_key, slice, std::move(fragment), std::move(origin));
  }

  // Returns the verified input of decode_block. Reconstructs it if a holder is slow, down or corrupt.
  virtual Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation location) = 0;

  // Returns the indexes of `locations` at which read_block would probably fail, with at least one for each
  // chunk that can be neither read nor reconstructed. Reads one byte per chunk.
  virtual Task<std::vector<size_t>> find_unreadable_blocks(std::vector<pb::BlockLocation> /*locations*/) {
    co_return std::vector<size_t>();
  }

  // Copies a block, or its successor if it has expired, to a segment that never expires.
  virtual Task<StatusOr<pb::BlockLocation>> keep_block(pb::BlockLocation location) = 0;

  // Copies a complete block that has a successor to a segment with the retention limit `retention`.
  virtual Task<StatusOr<pb::BlockLocation>> extend_block_retention(pb::BlockLocation /*location*/,
                                                                   Duration /*retention*/) {
    co_return absl::UnimplementedError("this store cannot extend a retention");
  }

  // True if the store nodes have space only for the calls in progress, so that new calls must be shed.
  virtual bool is_storage_full() const = 0;
  virtual StoreLoad get_store_load() const { return {}; }
};

std::unique_ptr<StoreClient> make_store_client(NodeContext& context, Catalog& catalog);

}  // namespace callcap
