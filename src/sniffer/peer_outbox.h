#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "base/partition_limit.h"
#include "cluster/node_context.h"
#include "correlate/engine.h"
#include "proto/sniffer.pb.h"
#include "sniffer/site_monitor.h"

namespace callcap {

// The oldest updates are dropped beyond these bounds. A dropped binding has no receipt, which gives a gap.
inline constexpr size_t kMaxPeerBacklogSize = size_t{32} << 20;
inline constexpr Duration kMaxPeerUpdateAge = kMaxPartitionDuration;

std::vector<pb::QueuedPeerUpdate> make_queued_updates(std::vector<AddressedPeerUpdate> updates,
                                                      uint64_t batch_sequence, Timestamp time);
// Extends the peer cursors of `metadata` to `updates`, which are from its batch and not yet in the outbox.
void add_missing_cursors(std::span<const AddressedPeerUpdate> updates, pb::BatchMetadata& metadata);
// Keeps the `updates` that the peer cursors of `metadata` show as unacknowledged.
void remove_delivered_updates(const pb::BatchMetadata& metadata, std::vector<pb::QueuedPeerUpdate>& updates);

// The sending side of the peer channel: in order and at least once to each destination, with any number of
// requests in flight. Used on the event loop only, and destroyed after the loop has stopped.
class PeerOutbox {
 public:
  explicit PeerOutbox(NodeContext& context)
      : context_(context), session_id_(context.loop.generate_random()) {}

  // Queues `updates`, and sends one request to each destination that has an update whose send_time is at most
  // `engine_time`.
  void send_updates(std::vector<pb::QueuedPeerUpdate> updates, Timestamp engine_time = kMaxTimestamp);

  // The updates for kDirectoryName go to `handler`, with consecutive numbers, and stay until they are
  // acknowledged.
  using DirectoryHandler = std::function<void(uint64_t, const pb::QueuedPeerUpdate&)>;
  void set_directory_handler(DirectoryHandler handler) { directory_handler_ = std::move(handler); }
  void acknowledge_directory_updates(uint64_t last_number);

  // These record the unacknowledged updates in the capture log.
  void save_cursors(pb::BatchMetadata& metadata) const;
  void save_updates(pb::LogCheckpoint& checkpoint) const;

  // True if requests fail, and none has been acknowledged for several seconds, or if another site is cut off.
  bool is_isolated() const;
  // True if the requests to some destination fail.
  bool has_unreachable_peer() const;
  size_t get_backlog_size() const { return backlog_size_; }
  void report_status(pb::NodeStatus& status) const;

 private:
  struct Channel {
    std::deque<pb::QueuedPeerUpdate> updates;  // Unacknowledged.
    size_t size = 0;
    uint64_t first_number = 0;  // Of updates.front().
    uint64_t next_unsent_number = 0;
    uint64_t sent_end_number = 0;  // No request has had this update or a later one.
    // Later updates may be in a bundle. The next request repeats them, because it can overtake that bundle.
    uint64_t direct_end_number = 0;
    uint64_t last_received_number = 0;    // The receiver has the updates up to this one, but not in its log.
    Timestamp send_time = kMaxTimestamp;  // The earliest of the updates that wait.
    bool is_retrying = false;
    bool is_periodic = false;  // As the latest update.
    // The receiver can be waiting for one of the updates without asking, which would add a new one.
    bool is_urgent = false;
    // The updates only request a watermark from another site, whose failure must not isolate this node.
    bool is_optional = false;
    Timestamp next_idle_retry_time = 0;  // Monotonic.
  };

  void send_unsent(Channel& channel);
  Task<> send_or_retry(Channel& channel);
  Task<bool> send_request(Channel& channel, size_t size_limit);
  void subtract_size(Channel& channel, const pb::QueuedPeerUpdate& update);
  void remove_first_update(Channel& channel);
  void drop_first_update(Channel& channel);

  NodeContext& context_;
  const uint64_t session_id_;
  DirectoryHandler directory_handler_;
  SiteMonitor sites_{context_};
  absl::node_hash_map<std::string, Channel> channels_;
  // Those with updates. Keys are those of `channels_`.
  std::map<std::string_view, Channel*> busy_channels_;
  std::vector<Channel*> waiting_channels_;  // Those with a `send_time`.
  size_t backlog_size_ = 0;
  Timestamp last_acknowledgement_time_ = 0;  // Monotonic.
  uint64_t dropped_count_ = 0;
  RecentEvents recent_drops_;
  std::string last_drop_destination_;
};

}  // namespace callcap
