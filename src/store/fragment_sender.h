#pragma once

#include <map>

#include "codec/srtp_key_cache.h"
#include "runtime/synchronization.h"
#include "store/encoder_planner.h"
#include "store/fragment_batch.h"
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
                                                   SerializedFragment fragment, FragmentOrigin origin);

 private:
  // The destination node and the slice.
  using BatchKey = std::pair<std::string, int64_t>;
  struct Batch {
    BatchKey key;
    FragmentBatch content;
    Future<StatusOr<pb::WriteFragmentsResponse>> response;
    // Calls of write_fragment that wait for the response or the failover time, with one timer for all.
    std::vector<std::coroutine_handle<>> first_attempts;
  };
  struct BatchEntry {
    std::shared_ptr<Batch> batch;
    int index = 0;
  };

  Task<StatusOr<pb::BlockLocation>> retry_write(BatchEntry first_attempt, uint64_t placement_key,
                                                SerializedFragment fragment, StoragePolicy policy);
  std::optional<std::string> choose_node(uint64_t placement_key, const std::vector<std::string>& tried_nodes);
  size_t count_signaling_encoders() const;
  Duration get_time_until(int64_t slice, Duration delay_after_end) const;
  Duration get_send_window(int64_t slice) const;
  Duration get_failover_timeout(int64_t slice) const;
  BatchEntry add_to_batch(const BatchKey& key, FragmentBatch::Entry fragment, Duration send_window);
  // Requires the batch's response.
  static StatusOr<pb::BlockLocation> get_location(const BatchEntry& entry);
  static Task<StatusOr<pb::BlockLocation>> wait_for_location(BatchEntry entry);
  Task<> resume_first_attempts(std::shared_ptr<Batch> batch);
  Task<> send_batch(std::shared_ptr<Batch> batch, Duration send_window);
  Task<> expire_srtp_keys();
  Task<> probe_if_overdue(std::shared_ptr<Batch> batch);
  Task<StatusOr<WithAttachments<pb::Empty>>> read_fragments(pb::ReadFragmentsRequest request);

  NodeContext& context_;
  NodeBackoff backoff_;
  EncoderPlanner planner_;
  SrtpKeyCache srtp_keys_;
  std::optional<EncoderRanking> ranking_;
  std::map<BatchKey, std::shared_ptr<Batch>> open_batches_;
  std::map<uint64_t, std::shared_ptr<Batch>> sent_batches_;  // Those without a response, by batch ID.
  uint16_t send_phase_ = 0;  // The position of the latest batch in its send window, in units of 2^-16.
  size_t burst_size_ = 0;    // Of the batches that have `send_phase_`.
};

}  // namespace callcap
