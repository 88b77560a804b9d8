#include "cluster/membership.h"

#include <fmt/core.h>

namespace callcap {

Status Membership::check_next_epoch(const pb::ShardMap& stored, const pb::ShardMap& next) {
  if (next.epoch() == stored.epoch() + 1) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("shard map epoch {} does not follow epoch {}", next.epoch(), stored.epoch()));
}

Status Membership::check_next_epoch(const pb::MaintenanceSchedule& stored,
                                    const pb::MaintenanceSchedule& next) {
  if (next.epoch() == stored.epoch() + 1) return absl::OkStatus();
  return absl::AbortedError("the maintenance schedule was modified concurrently");
}

Status Membership::make_unknown_node_error(std::string_view name) {
  return absl::NotFoundError(fmt::format("node '{}' is not registered", name));
}

}  // namespace callcap
