#pragma once

#include "codec/call_keys.h"
#include "fragment/fragment_origin.h"
#include "runtime/event_loop.h"
#include "store/packed_fragment.h"
#include "store/store_rpc.h"

namespace callcap {

// Returns the `fragment_count` fragments of a received message. See Message for `piece_counts`.
StatusOr<std::vector<SerializedFragment>> take_fragments(std::vector<SharedBytes> attachments,
                                                         std::span<const uint32_t> piece_counts,
                                                         size_t fragment_count);

// Omits invalid keys.
CallKeys from_proto(const pb::CallKeys& message);

StoragePolicy get_storage_policy(const pb::WriteFragmentsRequest& request, uint32_t index);

// The fragments of one WriteFragmentsRequest. Used on the event loop only.
class FragmentBatch {
 public:
  struct Entry {
    uint64_t placement_key = 0;
    SerializedFragment fragment;
    std::vector<uint32_t> peer_track_keys;  // See pack_fragment. Without any, the fragment is sent complete.
    CallKeys srtp_keys;
    StoragePolicy policy;

    bool needs_packing() const { return !peer_track_keys.empty(); }
    size_t get_complete_size() const { return fragment.tracks.size() + fragment.payloads.size(); }
    size_t estimate_sent_size() const {
      return get_complete_size() / (needs_packing() ? kTypicalPackingRatio : 1);
    }
  };

  // Returns the index of `entry`.
  int add_fragment(Entry entry);
  size_t get_size() const { return size_; }

  // Sets the fields that depend on the fragments. Call it once.
  Task<WithAttachments<pb::WriteFragmentsRequest>> build_request(EventLoop& loop) const;
  StatusOr<WithAttachments<pb::Empty>> read_fragments(const pb::ReadFragmentsRequest& request) const;

 private:
  WithAttachments<pb::WriteFragmentsRequest> encode_request(const DigestKey& key) const;

  std::vector<Entry> entries_;
  size_t size_ = 0;
};

}  // namespace callcap
