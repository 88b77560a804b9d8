#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "fragment/fragment.h"
#include "store/segment_writer.h"
#include "store/store_rpc.h"

namespace callcap {

// Collects the fragments that sniffers send to this node, and encodes those with equal slice and placement
// key into one block. Used on the event loop only.
class SliceCollector {
 public:
  struct Statistics {
    uint64_t buffered_size = 0;
    uint64_t received_size = 0;
    uint64_t encoded_size = 0;
    uint64_t fragment_count = 0;
    uint64_t late_fragment_count = 0;
    uint64_t block_count = 0;
  };

  SliceCollector(NodeContext& context, SegmentWriter& writer)
      : context_(context), writer_(writer), fragments_added_(context.loop) {}

  // Returns once all fragments are durable, or ResourceExhausted at once if too many bytes are buffered.
  Task<StatusOr<pb::WriteFragmentsResponse>> write_fragments(
      WithAttachments<pb::WriteFragmentsRequest> request);

  const Statistics& get_statistics() const { return statistics_; }

 private:
  struct StoredGroup {
    pb::BlockLocation location;
    std::vector<bool> is_fragment_valid;  // The block lacks the malformed ones.
  };
  using PendingGroup = Future<StatusOr<StoredGroup>>;
  struct PendingFragment {
    PendingGroup group;
    size_t index = 0;
  };
  // The input and the result of one block.
  struct Group {
    std::vector<SerializedFragment> fragments;
    size_t size = 0;
    std::vector<bool> is_fragment_valid;
    PendingGroup result;
  };
  struct Collection {
    std::vector<Group> groups;
    absl::flat_hash_map<uint64_t, size_t> group_indexes;  // The latest group of each placement key.
    absl::flat_hash_map<uint64_t, size_t> media_fragment_counts;
  };

  PendingFragment add_fragment(int64_t slice, uint64_t placement_key, SerializedFragment fragment);
  bool is_missing_fragments(const Collection& collection) const;
  Task<> store_collection(int64_t slice);
  Task<std::vector<SharedBytes>> encode_groups(std::span<Group> groups);
  static Bytes encode_group(Group& group);

  NodeContext& context_;
  SegmentWriter& writer_;
  std::map<int64_t, Collection> collections_;
  Condition fragments_added_;
  int64_t last_encoded_slice_ = -1;
  absl::flat_hash_map<uint64_t, size_t> previous_media_fragment_counts_;  // Of `last_encoded_slice_`.
  Statistics statistics_;
};

}  // namespace callcap
