#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "cluster/node_context.h"
#include "fragment/fragment_origin.h"
#include "runtime/synchronization.h"
#include "store/node_backoff.h"
#include "store/store_rpc.h"

namespace callcap {

// Makes the nodes that exchange a call's RTP choose the same encoder for a slice: the one with the highest
// rank. A disagreement costs only traffic and disk space. See docs/design/storage.md. Used on the event loop
// only.
class EncoderPlanner {
 public:
  struct Placement {
    std::string encoder;                    // If empty, the placement key selects the encoder.
    std::vector<uint32_t> peer_track_keys;  // See pack_fragment.
    bool lacks_rtp = false;                 // The call has neither RTP nor SRTP keys in this slice.
  };

  // Starts to answer the planners of other nodes. `backoff` must outlive the planner.
  EncoderPlanner(NodeContext& context, const NodeBackoff& backoff);

  // The plan of a slice is made from the fragments that are passed before the caller next suspends. Later
  // ones follow it.
  Task<Placement> place_fragment(uint64_t placement_key, int64_t slice, FragmentOrigin origin);

 private:
  struct Call {
    std::set<std::string> peers;  // Those with which this node exchanges RTP.
    uint32_t rtp_track_count = 0;
    std::string parent;  // The peer with the highest rank, if that is above this node's and has the call.
    bool may_parent_follow = false;  // The parent has other peers.
    std::string encoder;
    std::set<std::string> media_nodes;  // See FragmentOrigin.
    uint32_t remote_rank = 0;           // Of the node from which `encoder` was learned.
    bool has_srtp_keys = false;
  };
  // What one peer has answered to a query for its ranks.
  struct PeerRanks {
    int64_t slice = 0;  // Of the query.
    bool can_encode = false;
    absl::flat_hash_map<uint64_t, uint32_t> ranks;  // By placement key.
  };
  struct Plan {
    enum class Stage { kCollecting, kRanked, kParentsChosen, kComplete };

    uint32_t get_rank(const Call& call) const;
    void advance_stage(Stage next);
    Task<bool> wait_for_stage(Stage expected, Duration timeout = kMaxTimestamp);

    int64_t slice = 0;
    bool can_encode = false;
    absl::flat_hash_map<uint64_t, Call> calls;  // By placement key.
    std::map<std::string, PeerRanks> peer_ranks;
    Stage stage = Stage::kCollecting;
    Condition stage_changed;
    std::vector<std::coroutine_handle<>> placements;  // Calls of place_fragment that wait for kComplete.
  };
  using KeysByPeer = std::map<std::string, std::vector<uint64_t>>;
  using Responses = std::map<std::string, pb::PlanResponse>;

  std::shared_ptr<Plan> get_plan(int64_t slice);
  // Returns the node at the other end of each route, or an empty name.
  std::vector<std::string> find_peers(std::span<const RtpRoute> routes, int64_t slice) const;
  Task<> complete_plan(std::shared_ptr<Plan> plan);
  // Fills Plan::peer_ranks, without the peers that do not answer in time.
  Task<> collect_ranks(Plan& plan, KeysByPeer keys);
  // Returns the answer of `peer` in the previous plan if it most likely holds for `keys` in `plan`, or null.
  const PeerRanks* find_unchanged_ranks(const Plan& plan, const std::string& peer,
                                        std::span<const uint64_t> keys) const;
  void choose_parents(Plan& plan, const KeysByPeer& keys) const;
  // Omits the peers that do not answer in time.
  Task<Responses> query_peers(int64_t slice, const KeysByPeer& keys, bool needs_encoders);
  Task<StatusOr<pb::PlanResponse>> answer_query(pb::PlanRequest request);

  NodeContext& context_;
  const NodeBackoff& backoff_;
  std::map<int64_t, std::shared_ptr<Plan>> plans_;  // Of the latest slices.
  Condition plan_added_;
};

}  // namespace callcap
