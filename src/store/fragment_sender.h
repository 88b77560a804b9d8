#pragma once

#include <map>

#include "fragment/fragment.h"
#include "runtime/synchronization.h"
#include "store/node_backoff.h"
#include "store/placement.h"
#include "store/store_rpc.h"

namespace callcap {

// Sends fragments to the store nodes that encode them, in paced batches and with failover. It shares the
// caller's bytes, so the caller bounds the memory. Used on the event loop only.
class FragmentSender {
 public:
  explicit FragmentSender(NodeContext& context);

  Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t placement_key, int64_t slice,
                                                   SerializedFragment fragment);

 private:
  struct Batch {
    WithAttachments<pb::WriteFragmentsRequest> request;
    size_t size = 0;
    Future<StatusOr<pb::WriteFragmentsResponse>> response;
  };
  // The destination node and the slice.
  using BatchKey = std::pair<std::string, int64_t>;

  std::optional<std::string> choose_node(uint64_t placement_key, const std::vector<std::string>& tried_nodes);
  Duration get_time_until(int64_t slice, Duration delay_after_end) const;
  Task<StatusOr<pb::BlockLocation>> send_in_batch(BatchKey key, uint64_t placement_key,
                                                  SerializedFragment fragment, Duration send_window);
  Task<> send_batch(BatchKey key, std::shared_ptr<Batch> batch, Duration send_window);
  Task<> probe_if_overdue(BatchKey key, std::shared_ptr<Batch> batch);

  NodeContext& context_;
  NodeBackoff backoff_;
  std::optional<EncoderRanking> ranking_;
  std::map<BatchKey, std::shared_ptr<Batch>> open_batches_;
  uint16_t send_phase_ = 0;  // The position of the latest batch in its send window, in units of 2^-16.
  size_t burst_size_ = 0;    // Of the batches that have `send_phase_`.
};

}  // namespace callcap
