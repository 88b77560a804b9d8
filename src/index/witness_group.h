#pragma once

#include "index/replica.h"
#include "proto/witnesses.pb.h"

namespace callcap {

// Stores the local replica's write marks on its witnesses, and replaces those that stop answering. Used on
// the event loop only.
//
// Only the replica's own disk names its witnesses, so an earlier copy of the disk can name an earlier set.
// Before a set is given up, its quorum therefore gets a mark that only a disk with the next set has.
class WitnessGroup {
 public:
  static constexpr size_t kMaxWitnessCount = 6;

  WitnessGroup(NodeContext& context, Replica& replica)
      : context_(context), replica_(replica), changed_(context.loop) {}

  // Call it first. Returns the sets that this disk names.
  Task<pb::WitnessState> load_state();
  // Requires an open replica. Never returns.
  Task<> maintain_witnesses();
  // Returns once a quorum of the witnesses has saved the replica's present marks.
  Task<Status> confirm_marks();
  pb::NodeStatus::Witnesses get_status() const;

 private:
  // A node to which marks are sent. Each round has the marks of its start, or later ones.
  struct Target {
    uint64_t requested_round = 0;
    uint64_t answered_round = 0;  // With success or failure.
    uint64_t stored_round = 0;
    Timestamp failure_time = kMaxTimestamp;  // Monotonic. Of the first request since the last success.
  };

  struct Choice {
    std::vector<std::string> witnesses;
    std::vector<std::string> failed_nodes;  // They rank before a witness, and are tried again.
  };

  uint64_t start_round(const std::vector<std::string>& names);
  Task<> send_marks(std::string name, Target& target);
  size_t count_stored(const std::vector<std::string>& names, uint64_t round) const;
  Choice choose_witnesses();
  std::vector<std::string> list_peers();
  Task<> replace_witnesses(std::vector<std::string> witnesses);
  Task<Status> save_state(const pb::WitnessSet& next);

  NodeContext& context_;
  Replica& replica_;
  Condition changed_;
  pb::WitnessSet current_;
  std::map<std::string, Target> targets_;
  uint64_t round_ = 0;
  std::shared_ptr<const ClusterView> ranked_view_;
  std::vector<std::string> ranked_nodes_;  // Empty unless `ranked_view_` requires witnesses.
};

}  // namespace callcap
