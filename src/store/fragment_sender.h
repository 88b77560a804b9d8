#pragma once

#include <deque>
#include <map>

#include "codec/srtp_key_cache.h"
#include "runtime/synchronization.h"
#include "store/backlog_window.h"
#include "store/encoder_planner.h"
#include "store/fragment_batch.h"
#include "store/node_backoff.h"
#include "store/placement.h"
#include "store/store_client.h"
#include "store/store_rpc.h"

namespace callcap {

// Sends fragments to the store nodes that encode them, in paced batches and with failover. Replayed
// and late fragments, and repetitions that may be duplicates, are backlog: they pass a BacklogWindow, and
// take only the capacity that live fragments leave. It shares the caller's bytes, so the caller bounds the
// memory. Used on the event loop only.
class FragmentSender {
 public:
  explicit FragmentSender(NodeContext& context);

  Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t placement_key, int64_t slice,
                                                   SerializedFragment fragment, FragmentOrigin origin,
                                                   bool is_replayed);
  StoreLoad get_store_load() const;

 private:
  struct BatchKey {
    std::string node;
    int64_t slice = 0;
    bool is_backlog = false;

    auto operator<=>(const BatchKey&) const = default;
  };
  struct Batch {
    BatchKey key;
    FragmentBatch content;
    Future<StatusOr<pb::WriteFragmentsResponse>> response;
    // Ready with the response, or as soon as the node is unreachable or overdue.
    Future<bool> has_ended;
    // Calls of write_fragment that wait for the response or the failover time, with one timer for all.
    std::vector<std::coroutine_handle<>> first_attempts;
    bool is_overtaken = false;  // Another node has stored one of its fragments.
  };
  struct BatchEntry {
    std::shared_ptr<Batch> batch;
    int index = 0;
  };
  // The attempts to store one fragment, of which the first that succeeds gives the result.
  struct Write {
    FragmentBatch::Entry content;
    int64_t slice = 0;
    bool is_replayed = false;
    Future<StatusOr<pb::BlockLocation>> result;
    std::vector<std::string> tried_nodes;
  };
  struct UtilizationSample {
    Timestamp time = 0;  // Monotonic.
    size_t size = 0;
    StoreLoad load;
  };

  Task<StatusOr<pb::BlockLocation>> retry_write(BatchEntry first_attempt, std::shared_ptr<Write> write);
  // Sets the result of `write`. The first of its attempts is live if `starts_live`.
  Task<> try_further_nodes(std::shared_ptr<Write> write, BatchEntry previous_attempt, bool starts_live);
  Task<> penalize_if_unanswered(std::shared_ptr<Batch> batch);
  BacklogWindow& get_window(const std::string& node);
  std::optional<std::string> choose_node(uint64_t placement_key, const std::vector<std::string>& tried_nodes);
  size_t count_signaling_encoders() const;
  Duration get_time_until(int64_t slice, Duration delay_after_end) const;
  Duration get_send_window(int64_t slice) const;
  Duration get_failover_timeout(const BatchKey& key) const;
  BatchEntry add_to_batch(const BatchKey& key, FragmentBatch::Entry fragment, Duration send_window);
  // Requires the batch's response.
  static StatusOr<pb::BlockLocation> get_location(const BatchEntry& entry);
  // Sets the result of `write` if the attempt's status is final.
  static Task<Status> finish_attempt(BatchEntry attempt, std::shared_ptr<Write> write);
  Task<> resume_first_attempts(std::shared_ptr<Batch> batch);
  Task<> send_batch(std::shared_ptr<Batch> batch, Duration send_window);
  Task<> expire_srtp_keys();
  void record_response(const Batch& batch);
  Task<> monitor_batch(std::shared_ptr<Batch> batch);
  Task<StatusOr<WithAttachments<pb::Empty>>> read_fragments(pb::ReadFragmentsRequest request);

  NodeContext& context_;
  NodeBackoff backoff_;
  EncoderPlanner planner_;
  SrtpKeyCache srtp_keys_;
  std::optional<EncoderRanking> ranking_;
  std::map<std::string, BacklogWindow> windows_;  // By node.
  RecentMaximum acknowledgement_delays_{3 *
                                        kSliceDuration};  // Of live batches, from the ends of their slices.
  std::deque<UtilizationSample> utilization_samples_;
  std::map<BatchKey, std::shared_ptr<Batch>> open_batches_;
  std::map<uint64_t, std::shared_ptr<Batch>> sent_batches_;  // Those without a response, by batch ID.
  uint16_t send_phase_ = 0;  // The position of the latest batch in its send window, in units of 2^-16.
  size_t burst_size_ = 0;    // Of the batches that have `send_phase_`.
};

}  // namespace callcap
