#pragma once

#include <optional>

#include "base/time.h"
#include "proto/cluster.pb.h"
#include "runtime/disk.h"

namespace callcap {

// A node checks its addresses and free disk space at this interval.
inline constexpr Duration kRegistrationInterval = 2 * kSecond;

// Returns the registration of a node that now has the settings and addresses of `current`. It keeps the
// registration time, decommissioning and address history of `stored`, which is empty for a new node.
// Times after `now` are from a wrong clock, and become `now`.
pb::NodeInfo merge_registration(const pb::NodeInfo& stored, pb::NodeInfo current, Timestamp now);

// As merge_registration, but it changes no address.
pb::NodeInfo merge_settings(const pb::NodeInfo& stored, pb::NodeInfo current);

pb::NodeInfo make_decommissioned(pb::NodeInfo node, Timestamp now);

// True if `known` is a later registration of the same node than `node`.
bool is_outdated(const pb::NodeInfo& node, const pb::NodeInfo& known);
// True if the registrations have the same IP address in --listen.
bool is_same_machine(const pb::NodeInfo& left, const pb::NodeInfo& right);

// Returns the time in which the node could have captured calls, or nothing if it never was a sniffer.
std::optional<TimeRange> get_sniffer_range(const pb::NodeInfo& node);

// Sets the disk fields of `node`. It keeps the values of `previous` while they are nearly right, because
// every change is sent to all nodes.
void set_disk_space(pb::NodeInfo& node, const pb::NodeInfo& previous, const DiskSpace& space);
// Both arguments are serialized NodeInfo messages.
bool differ_only_in_disk_space(const std::string& left, const std::string& right);

}  // namespace callcap
