#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "store/group_encoder.h"
#include "store/store_rpc.h"
#include "store/tier_writer.h"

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
    uint64_t packed_fragment_count = 0;
    uint64_t requested_fragment_count = 0;
    uint64_t block_count = 0;
  };

  SliceCollector(NodeContext& context, TierWriter& writer)
      : context_(context), writer_(writer), fragments_added_(context.loop) {}

  // Returns once all fragments are durable or the request's timeout has elapsed, or ResourceExhausted at once
  // if too many bytes are buffered.
  Task<StatusOr<pb::WriteFragmentsResponse>> write_fragments(
      WithAttachments<pb::WriteFragmentsRequest> request);

  // Never returns.
  Task<> expire_srtp_keys();

  const Statistics& get_statistics() const { return statistics_; }

 private:
  struct StoredGroup {
    pb::BlockLocation location;
    std::vector<FragmentOutcome> outcomes;
  };
  using PendingGroup = Future<StatusOr<StoredGroup>>;
  struct PendingFragment {
    PendingGroup group;
    size_t index = 0;
  };
  struct Group {
    size_t size = 0;  // With the omitted payloads.
    PendingGroup result;
    Timestamp deadline = 0;  // Monotonic. The latest of its requests.
  };
  // The live fragments with RTP that one node has sent for one call and slice.
  struct SenderMedia {
    uint64_t sender_hash = 0;
    size_t track_count = 0;  // Without those of packed fragments.
  };
  using CallMedia = absl::InlinedVector<SenderMedia, 2>;
  using MediaByCall = absl::flat_hash_map<uint64_t, CallMedia>;  // By placement key.
  // The slice, and whether the fragments are backlog.
  using CollectionKey = std::pair<int64_t, bool>;
  struct Collection {
    std::vector<Group> groups;
    std::vector<FragmentGroup> inputs;  // One per group.
    // The latest group of each placement key and StoragePolicy.
    absl::flat_hash_map<std::tuple<uint64_t, int, Duration>, size_t> group_indexes;
    MediaByCall media;
  };

  PendingFragment add_fragment(const pb::WriteFragmentsRequest& request, ReceivedFragment received,
                               Timestamp deadline);
  Task<Status> wait_for_locations(std::span<const PendingFragment> fragments, Timestamp deadline,
                                  pb::WriteFragmentsResponse& response);
  bool is_missing_fragments(const Collection& collection) const;
  Task<> store_collection(CollectionKey key);

  NodeContext& context_;
  TierWriter& writer_;
  std::map<CollectionKey, Collection> collections_;
  std::map<std::string, size_t> backlog_request_counts_;  // By sender. None is 0.
  Condition fragments_added_;
  int64_t last_encoded_slice_ = -1;
  MediaByCall previous_media_;  // Of `last_encoded_slice_`.
  SrtpKeyCache srtp_keys_;
  Statistics statistics_;
};

}  // namespace callcap
