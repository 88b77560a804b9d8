#pragma once

#include "base/range_set.h"
#include "correlate/engine_state.h"

namespace callcap {

// Watches this node's media on addresses that another node owns or has owned. Such an address can move
// without a change of the topology. See docs/design/addresses.md.
class SharedAddressMonitor {
 public:
  explicit SharedAddressMonitor(EngineState& state) : state_(state) {}

  // Call it every second. Tells the other owners when media resumes here.
  void examine_streams();
  // Reports as `address_moved` losses the packets in `range` that have no owner yet, and the part of `range`
  // in which an address that this node has released has no successor. Call it before the node's coverage
  // passes the start of `range`.
  void report_losses(TimeRange range);
  // False if report_losses will report nothing for `range`.
  bool may_report_loss(TimeRange range) const {
    return has_shared_address_ || !unowned_times_.get_intersection(range).is_empty();
  }

  void serialize(auto& archive) { archive(resumption_times_); }

 private:
  void scan_topology();
  bool is_shared(const IpAddress& address) const;
  void announce_resumption(const IpAddress& address, Timestamp time);
  // Without a registration, this node has no release that shows which ends of calls it has missed.
  void invalidate_earlier_signaling(const IpAddress& address, Timestamp resumption_time);
  // True if the nodes that derive bindings may not know that this node carries `address` for `stream`.
  bool may_be_unknown_owner(const Stream& stream, const IpAddress& address) const;
  void report_unattributed_media(TimeRange range);
  void report_released_addresses(TimeRange range);
  void add_losses(const IpAddress& address, std::vector<pb::Loss> losses);

  EngineState& state_;
  std::map<IpAddress, Timestamp> resumption_times_;  // Of the shared addresses that are not idle.
  // The times at which an address that this node has released has no owner in `scanned_topology_`.
  RangeSet unowned_times_;
  bool has_shared_address_ = false;  // In `scanned_topology_`.
  std::shared_ptr<const Topology> scanned_topology_;
};

}  // namespace callcap
