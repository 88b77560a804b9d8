#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>

#include "attribution/binding_table.h"
#include "attribution/failure_scope.h"
#include "base/dense_map.h"
#include "base/loss_history.h"
#include "proto/peer.pb.h"
#include "sip_input/hep_coverage.h"

namespace callcap {

// The times for which each source of bindings, this node or another, has delivered all of them. A source's
// coverage starts empty, and only an update that directly follows its previous one extends it without a hole.
class EvidenceCoverage {
 public:
  void add_update(const pb::PeerUpdate& update);
  // `node` counts as an idle proxy until it states its role, for some minutes at most. The caller asks it for
  // an update at `now`.
  void expect_source(const std::string& node, Timestamp now);
  // `node` is in another site. Until it sends an item or periodic watermarks, only covers_all_nodes needs it.
  void expect_remote_source(const std::string& node) {
    sources_.try_emplace(node, Source{.is_unrelated = true});
  }
  // `node` has sent a binding.
  void add_binding_source(const std::string& node);
  FailureScope& get_scope() { return scope_; }
  // This node may have missed any packet in `range`.
  void add_local_signaling_loss(const TimeRange& range) {
    local_signaling_losses_.add_range(range);
    add_local_media_loss(range);
  }
  // This node skipped the SDP of shed calls in `range`. That hides new calls, but not the end of a known one.
  void add_local_omission(const TimeRange& range) { local_omissions_.add_range(range); }
  const LossHistory& get_local_omissions() const { return local_omissions_; }
  // An address left this node in `range`, so the ends of its bindings can go to another node.
  void add_address_release(const TimeRange& range) { local_signaling_losses_.add_range(range); }
  // This node may have missed the media of known calls in `range`.
  void add_local_media_loss(const TimeRange& range) { local_media_losses_.add_range(range); }
  // This node received no media at all in `range`.
  void add_media_silence(const TimeRange& range) { media_silences_.add_range(range); }
  // This node reads the packets of `range` only at its end, so updates for that time can still be queued
  // elsewhere.
  void add_backlog(const TimeRange& range);
  // Call it at every tick, with the coverage of the HEP senders that this node reads.
  void advance_time(Timestamp now, HepCoverageBySender hep_coverage);
  const HepCoverageBySender& get_local_hep_coverage() const { return local_hep_coverage_; }
  // Returns the coverage of the sender of the HEP copy from which `binding` is known.
  const HepCoverage& get_hep_coverage(const MediaBinding& binding) const;
  // Media has shown that the HEP copies of `range` can be later than their timestamps say.
  void add_hidden_hep_delay(const TimeRange& range);
  bool may_hide_hep_delay(Timestamp time) const { return hidden_hep_delays_.overlaps({time, time + 1}); }
  // The watermark of the latest update from `node`, or 0.
  Timestamp get_source_watermark(const std::string& node) const {
    const auto source = sources_.find(node);
    return source == sources_.end() ? 0 : source->second.watermark;
  }
  // Removes the sources that have been silent for an hour, unless `is_member`.
  // The bindings of a removed source are never confirmed.
  void expire_sources(Timestamp now, absl::FunctionRef<bool(const std::string&)> is_member);

  const LossHistory& get_local_signaling_losses() const { return local_signaling_losses_; }
  // Returns the start of this node's earliest loss that overlaps `range`, or kMaxTimestamp.
  Timestamp find_local_loss_start(const TimeRange& range) const;
  bool lacks_media(const TimeRange& range) const { return media_silences_.overlaps(range); }
  // True if the sender of `binding` would have reported an end of the binding in `range`.
  bool covers_binding(const MediaBinding& binding, const TimeRange& range) const;
  // True if `node` has captured all signaling in `range`, and has delivered its bindings.
  bool covers_source(const std::string& node, const TimeRange& range) const;
  // The same for this node, the proxies, and the endpoints that have sent it a binding.
  bool covers_all_sources(const TimeRange& range) const;
  // True if some node that sends bindings here has not delivered those before `time`.
  bool has_silent_source(Timestamp time) const {
    return earliest_watermark_ < time || (!backlog_.is_empty() && backlog_.start < time);
  }
  // The same for the nodes that can forward SIP and send their watermarks only on request.
  bool has_silent_idle_source(Timestamp time) const {
    return std::min(earliest_idle_watermark_, earliest_unused_watermark_) < time;
  }
  // True if this node, the proxies and the nodes that have had no call have delivered the bindings of
  // `range`.
  bool has_all_bindings(const TimeRange& range) const;
  // The same for the nodes of the FailureScope. It suffices only for an address that a call is known to hold.
  bool has_bindings_in_scope(const TimeRange& range) const;
  // The same for all sniffers of the cluster.
  bool covers_all_nodes(const TimeRange& range) const;

  // These state that an evaluation lacks coverage until `time`: of `binding`, or of all bindings.
  void request_binding_watermark(const MediaBinding& binding, Timestamp time);
  void request_all_watermarks(Timestamp time) { requested_time_ = std::max(requested_time_, time); }
  // As request_all_watermarks, for covers_all_sources.
  void request_media_node_watermarks(Timestamp time) {
    requested_media_node_time_ = std::max(requested_media_node_time_, time);
  }
  // As request_all_watermarks, for covers_all_nodes.
  void request_all_node_watermarks(Timestamp time) {
    requested_all_node_time_ = std::max(requested_all_node_time_, time);
  }
  // Returns a range that contains the times for which watermarks have arrived since the previous call, if
  // they were periodic or requested.
  TimeRange take_extension() { return std::exchange(extension_, {}); }
  // The sources to ask, because they send no watermark by themselves.
  struct WatermarkRequests {
    std::set<std::string> sources;
    std::vector<std::string> other_nodes;  // See expect_remote_source.
  };
  // Call it in the tick of the requests.
  WatermarkRequests take_watermark_requests(Timestamp now);

  void serialize(auto& archive) {
    archive(sources_, local_signaling_losses_, local_media_losses_, media_silences_, backlog_, scope_,
            earliest_unused_watermark_, earliest_watermark_, earliest_idle_watermark_, last_hole_end_,
            local_hep_coverage_, common_hep_coverage_, hidden_hep_delays_, local_omissions_, peer_omissions_,
            extension_);
  }

 private:
  // Its coverage is the time before `watermark`, without `holes`.
  struct Source {
    Timestamp watermark = 0;
    LossHistory holes;
    bool is_periodic = false;
    pb::PeerUpdate::Role role = pb::PeerUpdate::UNDETERMINED;
    bool has_sent_binding = false;
    Timestamp role_deadline = 0;  // If not 0, it has not stated its role.
    Timestamp request_time = 0;
    HepCoverageBySender hep_coverage;
    bool is_unrelated = false;  // See expect_remote_source.
    bool is_requested = false;  // It has not answered the last request.

    bool covers_range(const TimeRange& range) const {
      return watermark >= range.end && !holes.overlaps(range);
    }
    // If true, it can be the only source of a binding.
    bool may_forward_sip() const { return role != pb::PeerUpdate::MEDIA && !is_unrelated; }
    bool is_idle() const { return may_forward_sip() && !is_periodic; }
    bool is_unused() const { return is_idle() && role == pb::PeerUpdate::UNDETERMINED && role_deadline == 0; }
    void serialize(auto& archive) {
      archive(has_sent_binding, role_deadline);
      archive(watermark, holes, is_periodic, role, request_time, hep_coverage, is_unrelated, is_requested);
    }
  };

  void add_hole(Source& source, const TimeRange& range);
  void update_earliest_watermark();
  bool covers_local_signaling(const TimeRange& range) const;
  bool covers_nodes(FailureScope::Nodes nodes, const TimeRange& range) const;

  DenseMap<std::string, Source> sources_;
  LossHistory local_signaling_losses_;
  LossHistory local_omissions_;
  LossHistory peer_omissions_;
  LossHistory local_media_losses_;
  LossHistory media_silences_;
  TimeRange backlog_;
  TimeRange extension_;
  FailureScope scope_;
  Timestamp earliest_unused_watermark_ = kMaxTimestamp;
  Timestamp earliest_watermark_ = kMaxTimestamp;  // Of the periodic sources.
  Timestamp earliest_idle_watermark_ = kMaxTimestamp;
  Timestamp last_hole_end_ = 0;
  HepCoverageBySender local_hep_coverage_;
  // What the HEP senders of this node and of the sources that can forward SIP all cover.
  HepCoverage common_hep_coverage_{kMaxTimestamp};
  LossHistory hidden_hep_delays_;
  std::set<std::string> requested_sources_;
  Timestamp requested_time_ = 0;
  Timestamp requested_media_node_time_ = 0;
  Timestamp requested_all_node_time_ = 0;
};

}  // namespace callcap
