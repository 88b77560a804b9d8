#pragma once

#include <map>

#include "signaling/leg.h"
#include "signaling/leg_limits.h"
#include "signaling/recent_keys.h"

namespace callcap::signaling {

// The calls that a node has shed without creating their legs. early_refusal.h has the rules.
struct RefusedCalls {
  // The sets take at most a quarter of `leg_memory_limit`, or of its default.
  explicit RefusedCalls(size_t leg_memory_limit)
      : max_size(std::min(leg_memory_limit, size_t{2} << 30) / 4) {}

  // True if a leg that this node sends at `now` may be the child of a refused call.
  bool may_have_children(Timestamp now) const {
    return last_refusal_time != 0 && now < last_refusal_time + kMaxRingingTime;
  }
  void expire_keys(Timestamp now) {
    for (RecentKeys* keys : {&call_ids, &setup_keys, &cookies}) keys->expire_keys(now);
  }
  void serialize(auto& archive) {
    archive(is_enabled, call_ids, setup_keys, cookies, last_refusal_time, last_reason, omission_end,
            late_child_times);
  }

  size_t max_size;
  bool is_enabled = false;                                 // If false, every new call gets a leg.
  RecentKeys call_ids{kAnsweredLegTimeout, max_size / 2};  // Both hashes of each LegId.
  // The LegId::tag_hash, the InviteKeys::own_keys, the numbers and the transaction of each INVITE, and each
  // BYE.
  RecentKeys setup_keys{kRetransmissionWindow, max_size / 8 * 3};
  RecentKeys cookies{10 * kSecond, max_size / 8};
  Timestamp last_refusal_time = 0;
  std::string last_reason;
  // The peers have been told that this node may omit the bindings of refused calls until this time.
  Timestamp omission_end = 0;
  // By node name: when it last sent this node a leg that joined an established call without naming it.
  std::map<std::string, Timestamp> late_child_times;
};

}  // namespace callcap::signaling
