#pragma once

#include <absl/container/node_hash_map.h>

#include "cluster/node_context.h"
#include "proto/sniffer.pb.h"
#include "runtime/synchronization.h"

namespace callcap {

// The receiving side of the peer channel. Restores each sender's order, drops repeated updates, and answers a
// request once its updates are committed. Used on the event loop only.
class PeerInbox {
 public:
  explicit PeerInbox(EventLoop& loop) : arrival_(loop), commit_(loop) {}

  void start_serving(Network& network);

  std::vector<pb::PeerUpdate> take_updates() { return std::exchange(updates_, {}); }
  // Adds an update that this process has made.
  void add_local_update(pb::PeerUpdate update);
  // Returns once all updates that were added or received before the call are committed.
  Task<> wait_for_commit();
  // Acknowledges the next `update_count` of the taken updates.
  void commit_updates(size_t update_count);

 private:
  struct SenderState {
    uint64_t session_id = 0;
    uint64_t next_number = 0;
  };

  Task<StatusOr<pb::Empty>> receive_updates(pb::PeerDeliveryRequest request);

  absl::node_hash_map<std::string, SenderState> senders_;
  std::vector<pb::PeerUpdate> updates_;
  uint64_t received_count_ = 0;
  uint64_t committed_count_ = 0;
  Condition arrival_;
  Condition commit_;
};

}  // namespace callcap
