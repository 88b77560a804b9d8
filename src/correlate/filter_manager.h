#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "correlate/engine_state.h"

namespace callcap {

// Maintains the kernel hook's filters, and reports the calls whose media a missing or stale filter can have
// lost.
class FilterManager {
 public:
  // `state` must outlive the manager.
  explicit FilterManager(EngineState& state) : state_(state) {}

  // Directs `endpoint` to the media ring. Media of `leg` can have used it since `start`.
  void capture_endpoint(const Endpoint& endpoint, const LegId& leg, Timestamp start);
  // During `range`, the answerer can have sent from a port that no SDP announced, and so no filter matched.
  void add_unannounced_port(const MediaBinding& offer, const TimeRange& range);
  // Does so for `slice` and each open offer, whose end the node may miss.
  void add_open_offers(const TimeRange& slice);
  bool is_captured(const Endpoint& endpoint) const { return captured_endpoints_.contains(endpoint); }
  void prefetch_filter(const Endpoint& endpoint) const { captured_endpoints_.prefetch(endpoint); }
  bool is_matched(const StreamKey& key) const {
    return is_captured(key.source) || is_captured(key.destination);
  }
  // Call it for a loss of all media too.
  void add_unmatched_loss(const TimeRange& range) { unmatched_losses_.add_range(range); }
  bool has_media_loss(const TimeRange& range) const { return unmatched_losses_.overlaps(range); }
  // False if report_exposures will emit no gap in `range`.
  bool may_report_gap(const TimeRange& range) const {
    return has_media_loss(range) || !shed_overlaps_.empty();
  }
  // See CaptureLoss::Scope::kFilterDelay.
  void add_filter_delay(const TimeRange& range);
  // Emits the gaps that missing or stale filters caused, for the time ranges that end before `time`.
  void report_exposures(Timestamp time);
  // No gap that report_exposures has yet to emit starts before the result.
  Timestamp get_reported_until() const;
  // Call it at every tick. It checks each filter about once per slice.
  void remove_unused_filters();
  // Call it after the manager was read from an archive.
  void emit_all_filters();

  // Installs, renews or removes the shed filter of `stream`. Call it every second.
  void update_shed_filter(Stream& stream);
  // Removes the shed filter of `stream` because `binding` reuses one of its addresses.
  void yield_shed_filter(Stream& stream, const MediaBinding& binding);

  void serialize(auto& archive) {
    archive(installation_times_, has_had_filter_, next_checked_endpoint_, exposures_, unmatched_losses_,
            shed_overlaps_);
  }

 private:
  // A time in which media of `leg` can have gone to the unmatched ring.
  struct Exposure {
    LegId leg;
    TimeRange range;
    Timestamp request_time = 0;
  };

  // A time in which `call` had the addresses of a stream with a shed filter.
  struct ShedOverlap {
    CallReference call;
    Endpoint local;
    StreamKey key;
    TimeRange range;

    void serialize(auto& archive) { archive(call, local, key, range); }
  };

  // Returns the time at which the source gets an update that is emitted now.
  Timestamp get_update_time() const { return std::max(state_.now, state_.delayed_until); }
  bool can_have_hidden_packets(const ShedOverlap& overlap) const;
  bool would_hide_other_call(const Stream& stream) const;
  bool is_endpoint_in_use(const Endpoint& endpoint) const;
  void emit_capture_filter(const Endpoint& endpoint, Timestamp installation_time);
  void emit_shed_filter(Stream& stream, bool is_installed);

  EngineState& state_;
  absl::btree_map<Endpoint, Timestamp> installation_times_;
  // A copy for lookups, which would take several cache misses in the tree.
  absl::flat_hash_map<Endpoint, Timestamp> captured_endpoints_;
  bool has_had_filter_ = false;  // False on a node that only forwards offers.
  Endpoint next_checked_endpoint_;
  std::vector<Exposure> exposures_;
  LossHistory unmatched_losses_;
  std::vector<ShedOverlap> shed_overlaps_;
};

}  // namespace callcap
