#include "manifest/gaps.h"

#include <fmt/format.h>

#include "base/range_algebra.h"
#include "fragment/fragment.h"
#include "manifest/gap_list.h"
#include "manifest/hidden_signaling.h"
#include "manifest/hidden_traffic.h"
#include "manifest/merged_calls.h"
#include "manifest/standby_nodes.h"
#include "manifest/takeovers.h"
#include "manifest/timeouts.h"
#include "manifest/transfers.h"
#include "records/conversions.h"
#include "records/links.h"
#include "records/receipts.h"
#include "records/unread_tls.h"

namespace callcap {
namespace {

// The longest expected interval between two INVITEs of one call: a retransmission, or a retry after a
// failure.
constexpr Duration kRetryInterval = 2 * kSecond;
// From the first hop of an INVITE to any other.
constexpr Duration kMaxSetupDelay = 900 * kMillisecond;
// The difference between the times of two nodes.
constexpr Duration kMaxClockDifference = 200 * kMillisecond;
// From the end of a slice until a running node has published its coverage, with a margin of 2 s.
constexpr Duration kPublicationDelay = 8 * kSecond;
// How far the gaps of a call extend if an outage hides its start or its end.
constexpr Duration kMaxHiddenDuration = kDay;

class GapFinder {
 public:
  GapFinder(const Call& call, const CallEnd& end, const CoverageTable& table, TimeRange window,
            RangesByNode takeovers)
      : call_(call),
        end_(end),
        table_(table),
        window_(window),
        takeovers_(std::move(takeovers)),
        standby_windows_(find_standby_windows(call, end, window)) {
    for (const std::string& node : call.get_nodes()) {
      nodes_.try_emplace(node, table, node, call.get_start(), call.get_shards());
    }
  }

  // A node that missed the start, or the `start_margin` before it, may be the call's first hop.
  void add_coverage_gaps(Duration start_margin, NodeSelection selection) {
    for (const std::string& node : call_.get_nodes(selection)) {
      const CallCoverage& coverage = nodes_.at(node);
      const bool has_start =
          coverage.get_captured_ranges().contains_range({window_.start - start_margin, window_.start + 1});
      add_uncovered_ranges(
          node, restrict_range(node, {window_.start - (has_start ? 0 : kMaxSetupDelay), window_.end}));
    }
  }

  void add_reported_gaps() {
    const std::set<uint64_t> resolved_keys = call_.find_resolved_gap_keys();
    const auto final_takeover_gaps = find_final_takeover_gaps();
    const Timestamp silence_end = find_final_silence_end();
    std::vector<const pb::GapRecord*> cluster_gaps;
    for (const pb::Record* record : call_.get_records(pb::Record::kGap)) {
      const pb::GapRecord& gap = record->gap();
      if (resolved_keys.contains(gap.key()) || gap.reason() == kUnreadTlsReason) continue;
      if (gap.has_holder() && std::ranges::count(call_.legs, from_proto(gap.holder()), &CallLeg::id) > 0)
        continue;
      if (is_log_continued(record->node(), gap.log_end()) &&
          !final_takeover_gaps.contains({gap.key(), gap.log_end()}))
        continue;
      const Timestamp start = gap.range().start();
      if (gap.affects_all_nodes() || gap.reason() == kUnlinkedLegReason) {
        if (gap.affects_all_nodes() || gap.has_holder() || from_proto(record->leg()) == call_.get_root().id)
          cluster_gaps.push_back(&gap);
        continue;
      }
      if (end_.reason == "media_timeout" && start >= window_.end) continue;
      if (has_reason(gap, GapReason::kAmbiguous) && gap.key() != 0 && start >= silence_end) continue;
      if (has_reason(gap, GapReason::kAddressMoved) && !gap.is_open()) {
        move_gaps_.push_back(record);
        continue;
      }
      // A stream that was bound only after the call's end is not followed beyond that end.
      const bool may_continue = gap.is_open() || (has_reason(gap, GapReason::kLateBinding) &&
                                                  gap.range().end() > end_.time - kSecond);
      gaps_.add_gap(record->node(),
                    {start, std::max({gap.range().end(), start + 1, may_continue ? window_.end : 0})},
                    gap.reason(), gap.message(), gap.excludes_audio());
    }
    for (const pb::GapRecord* gap : cluster_gaps) {
      if (gap->range().start() >= window_.end) continue;
      const bool may_continue =
          has_reason(*gap, GapReason::kShed) ||
          (gap->affects_all_nodes() ? !end_.is_observed() : !call_.is_answered() || gap->is_open());
      add_named_call_gap(
          {gap->range().start(), get_hidden_end(may_continue)}, /*may_hide_leg=*/true,
          gap->affects_all_nodes() ? gap->reason() : get_gap_reason_name(GapReason::kAmbiguous),
          gap->message());
    }
    for (const CallLeg& leg : call_.legs) {
      if (leg.undecided_start && !call_.has_other_use(leg)) {
        add_call_gap({*leg.undecided_start - kRingingTimeout, get_hidden_end(leg.has_undecided_successor)},
                     /*may_hide_leg=*/true, GapReason::kAmbiguous,
                     "a related call with the same Call-ID and From tag may be a part of this one");
      }
      for (const pb::Record* record : leg.records) {
        if (!record->has_shed()) continue;
        // No node reports the end or the parent of a leg that it shed.
        add_call_gap({leg.start - (call_.find_refusal() ? kRingingTimeout : 0),
                      get_hidden_end(leg.states.empty() || end_.is_open || !call_.is_answered())},
                     /*may_hide_leg=*/call_.find_refusal() != nullptr, GapReason::kShed,
                     fmt::format("{} shed a leg of the call: {}", record->node(), record->shed().reason()));
      }
    }
  }

  void add_undecoded_traffic_gaps() {
    for (const pb::Record* record : call_.get_records(pb::Record::kEvent)) {
      if (!is_undecoded_traffic_event(*record) || !may_hide_packets(call_, *record)) continue;
      gaps_.add_gap(record->node(), {record->event().range().start(), window_.end}, record->event().kind(),
                    is_turn_event(*record) ? "media of the call may be between a TURN client and its server"
                                           : "part of the call may be in an encrypted or unknown tunnel; "
                                             "capture the tunnel's inner interface");
    }
  }

  // True if `record` expects the receipt for a stream, and its receiver has attributed every packet that its
  // sender sent to it.
  bool has_received_stream(const pb::Record& record) const {
    const pb::ExpectationRecord& expectation = record.expectation();
    if (expectation.range().end() == 0) return false;
    const std::vector<const pb::Record*> streams = call_.get_records(pb::Record::kStream);
    bool has_stream = false;
    for (const pb::Record* sent : streams) {
      if (sent->node() != record.node() || sent->time() != record.time() ||
          sent->stream().direction() != static_cast<uint32_t>(Direction::kEgress))
        continue;
      has_stream = std::ranges::any_of(streams, [&](const pb::Record* received) {
        const pb::StreamRecord& stream = received->stream();
        return received->node() == expectation.expected_node() &&
               stream.source() == sent->stream().source() &&
               stream.destination() == sent->stream().destination() &&
               stream.ssrc() == sent->stream().ssrc() && stream.protocol() == sent->stream().protocol() &&
               stream.packet_count() == sent->stream().packet_count() &&
               from_proto(expectation.range()).contains(received->time());
      });
      if (!has_stream) return false;
    }
    return has_stream;
  }

  void add_binding_gaps() {
    std::map<std::pair<std::string_view, uint32_t>, Timestamp> receipt_times;
    for (const pb::Record* record : call_.get_records(pb::Record::kReceipt)) {
      Timestamp& time =
          receipt_times.try_emplace({record->node(), record->receipt().binding_key()}, kMaxTimestamp)
              .first->second;
      time = std::min(time, get_receipt_start(*record));
    }
    // The receipt of a later binding on the same endpoint says nothing about the time before it.
    const auto has_receipt = [&](const pb::ExpectationRecord& expectation) {
      const auto receipt = receipt_times.find({expectation.expected_node(), expectation.binding_key()});
      return receipt != receipt_times.end() &&
             (expectation.range().end() != 0 ||
              receipt->second <= expectation.range().start() + kReceiptTolerance);
    };
    for (const pb::Record* record : call_.get_records(pb::Record::kExpectation)) {
      const pb::ExpectationRecord& expectation = record->expectation();
      const std::string& node = expectation.expected_node();
      if (expectation.binding_key() == 0 || has_receipt(expectation) || has_received_stream(*record))
        continue;
      if (expectation.range().start() >= window_.end ||
          is_log_continued(record->node(), expectation.log_end()))
        continue;
      const Timestamp binding_end = expectation.range().end() == 0 ? end_.time : expectation.range().end();
      // Media can precede its SDP and trail the end of its binding.
      const RangeSet ranges =
          restrict_range(node, {std::max(window_.start, expectation.range().start() - kRetryInterval),
                                std::min(window_.end, binding_end + kTailDuration)});
      for (const TimeRange& range : ranges.get_ranges()) {
        gaps_.add_gap(
            node, range, get_gap_reason_name(GapReason::kBindingNotDelivered),
            fmt::format("{} did not receive the call's media address from {}", node, record->node()));
      }
      if (expectation.range().end() == 0 && !standby_windows_.contains(node)) unbound_nodes_.insert(node);
    }
  }

  void add_signaling_outage_gaps() {
    const std::set<std::string> signaling_nodes = find_signaling_nodes();
    for (const std::string& node : signaling_nodes) {
      const bool may_forward = may_forward_call(node);
      if (may_forward || has_first_message(node) || may_hide_start(node) || is_originator_after_outage(node))
        add_outage_before_start(node);
      add_outage_during_call(node, may_forward);
      if (!may_forward) add_missed_offer_gap(node);
    }
    // A relay gets the offer in a control message.
    for (const auto& [node, coverage] : nodes_) {
      if (!signaling_nodes.contains(node) && !standby_windows_.contains(node)) add_missed_offer_gap(node);
    }
    if (signaling_nodes.empty()) {
      add_call_gap({window_.start - kMaxHiddenDuration, get_hidden_end(true)}, /*may_hide_leg=*/true,
                   GapReason::kSignalingOutage, "no node has published the signaling of this call");
    }
    if (call_.is_start_missed()) {
      add_call_gap({window_.start - kRetryInterval, window_.start}, /*may_hide_leg=*/false,
                   GapReason::kStartMissed, "the first INVITE of the call was not captured");
      if (!has_hidden_start_gap_) {
        add_call_gap({window_.start - kRingingTimeout, window_.end}, /*may_hide_leg=*/true,
                     GapReason::kStartMissed, "the missed INVITE may hide a media address of this call");
      }
    }
    if (end_.is_open) {
      add_call_gap({end_.time, end_.time + kMaxHiddenDuration}, /*may_hide_leg=*/false, GapReason::kEndMissed,
                   "the end of the call was not captured");
    }
  }

  void add_hidden_transfer_gaps() {
    for (const auto& [node, time] : find_hidden_transfers(call_, table_, std::min(end_.time, window_.end))) {
      add_call_gap(
          {time, get_hidden_end(true)}, /*may_hide_leg=*/true, GapReason::kSignalingOutage,
          fmt::format("{} missed signaling after a REFER, and may have the leg that continues this call",
                      node));
    }
  }

  // A sender may outlast its call, and a relay then forwards it to the peer of the port's next call, which
  // can be any node. Only the relay can tell that node and the index whose packets they are.
  void add_relay_outage_gaps() {
    if (!call_.is_answered() && end_.last_media == 0) return;
    const std::set<std::string> signaling_nodes = find_signaling_nodes();
    const auto media_nodes = find_media_nodes();
    for (const std::string& node : media_nodes) {
      const RangeSet missing = nodes_.at(node).get_captured_ranges().get_complement({end_.time, window_.end});
      if (missing.is_empty()) continue;
      const Timestamp outage_start = missing.get_ranges().front().start;
      if (outage_start > std::max(end_.time, end_.last_media) + kMediaTrailDuration) continue;
      // After the outage, the node may be unable to recognize the sender, unless a relay names it.
      const TimeRange tail = {outage_start, window_.end};
      if (signaling_nodes.contains(node) && !may_forward_call(node)) {
        if (media_nodes.size() == 1)
          add_call_gap(tail, /*may_hide_leg=*/false, GapReason::kEndMissed,
                       fmt::format("{} missed the end of the media", node));
        continue;
      }
      add_call_gap({outage_start, get_hidden_end(end_.is_open)}, /*may_hide_leg=*/true,
                   GapReason::kRelayOutage,
                   fmt::format("{} may have forwarded media that outlasted the call to this node", node));
    }
    for (const std::string& node : unbound_nodes_) {
      if (signaling_nodes.contains(node) && !may_forward_call(node)) continue;
      add_call_gap({end_.time, window_.end}, /*may_hide_leg=*/true, GapReason::kSignalingOutage,
                   fmt::format("{} lacks a media address of the call, and may have forwarded media that "
                               "outlasted it to this node",
                               node));
    }
  }

  // These ranges are estimates, so the gaps with exact reasons precede them.
  void add_takeover_gaps() {
    for (const pb::Record* record : move_gaps_) {
      const pb::GapRecord& gap = record->gap();
      gaps_.add_whole_gap(record->node(), from_proto(gap.range()), gap.reason(), gap.message(),
                          gap.excludes_audio());
    }
    for (const auto& [node, ranges] : takeovers_) {
      for (const TimeRange& range : ranges.get_ranges()) {
        gaps_.add_gap(
            node, range, get_gap_reason_name(GapReason::kAddressMoved),
            fmt::format("{} may have carried an address of the call without knowing the call", node));
      }
    }
  }

  // The node that has the address is unknown, and is a possible gap if its sniffer is down.
  void add_released_address_gaps() {
    for (const auto& [node, coverage] : nodes_) {
      const RangeSet released = coverage.get_release_ranges().get_intersection(window_);
      if (released.is_empty()) continue;
      const RangeSet missing =
          released & find_media_silences(call_, node, end_.is_observed() ? end_.time : window_.end);
      for (const TimeRange& range : missing.get_ranges()) {
        gaps_.add_gap(node, range, get_gap_reason_name(GapReason::kAddressMoved),
                      fmt::format("{} released an address, and the call's media stopped there", node));
      }
    }
  }

  // Adds a gap on the call's nodes, or on all nodes if `may_hide_leg`, because a hidden leg can be on any.
  void add_call_gap(TimeRange range, bool may_hide_leg, GapReason reason, const std::string& message) {
    add_named_call_gap(range, may_hide_leg, get_gap_reason_name(reason), message);
  }

  std::vector<pb::ManifestGap> take_gaps() { return gaps_.take_gaps(); }

 private:
  void add_named_call_gap(TimeRange range, bool may_hide_leg, const std::string& reason,
                          const std::string& message) {
    for (const auto& [node, coverage] : nodes_) gaps_.add_whole_gap(node, range, reason, message);
    for (const auto& [node, ranges] : takeovers_) gaps_.add_whole_gap(node, range, reason, message);
    if (!may_hide_leg) return;
    for (const auto& [node, history] : table_) {
      if (history.membership.overlaps(window_)) gaps_.add_whole_gap(node, range, reason, message);
    }
  }

  // Returns the end of the first media timeout without any packet after the call's observed end, if its media
  // nodes captured that. Later withheld packets are those of the ports' next calls.
  Timestamp find_final_silence_end() const {
    if (!end_.is_observed()) return kMaxTimestamp;
    std::vector<TimeRange> activity = {{0, std::max(window_.end, end_.last_media + kMediaTimeout)}};
    for (const pb::Record* record : call_.get_records(pb::Record::kGap))
      activity.push_back({record->gap().range().start(), record->gap().range().end() + kMediaTimeout});
    const RangeSet ranges = RangeSet::from_ranges(std::move(activity));
    if (ranges.get_ranges().size() == 1) return kMaxTimestamp;
    const Timestamp time = ranges.get_ranges().front().end;
    const std::set<std::string> media_nodes = find_media_nodes();
    const auto has_captured_silence = [&](const std::string& node) {
      return nodes_.at(node).get_captured_ranges().contains_range({time - kMediaTimeout, time});
    };
    return !media_nodes.empty() && std::ranges::all_of(media_nodes, has_captured_silence) ? time
                                                                                          : kMaxTimestamp;
  }

  // Returns the part of `range` in which `node` can have packets of the call.
  RangeSet restrict_range(const std::string& node, TimeRange range) const {
    const auto standby = standby_windows_.find(node);
    return standby == standby_windows_.end() ? RangeSet(range) : standby->second.get_intersection(range);
  }

  void remove_standby_nodes(std::set<std::string>& nodes) const {
    std::erase_if(
        nodes, [this](const std::string& node) { return node.empty() || standby_windows_.contains(node); });
  }

  // See GapRecord.log_end.
  bool is_log_continued(const std::string& node, Timestamp log_end) const {
    const auto entry = nodes_.find(node);
    return log_end != 0 && entry != nodes_.end() &&
           entry->second.get_captured_ranges().contains_range({log_end, log_end + 1});
  }

  // Returns their keys and log ends, which a relay's gap shares with its copy for the stream's receiver.
  std::set<std::pair<uint64_t, Timestamp>> find_final_takeover_gaps() const {
    std::set<std::pair<uint64_t, Timestamp>> gaps;
    for (const pb::Record* record : call_.get_records(pb::Record::kGap)) {
      const pb::GapRecord& gap = record->gap();
      if (gap.key() != 0 && gap.log_end() != 0 && !is_log_continued(record->node(), gap.log_end()))
        gaps.emplace(gap.key(), gap.log_end());
    }
    return gaps;
  }

  void add_uncovered_ranges(const std::string& node, const RangeSet& ranges) {
    for (const pb::ManifestGap& gap : nodes_.at(node).find_gaps(ranges)) {
      gaps_.add_gap(node, from_proto(gap.range()), gap.reason(), gap.message());
    }
  }

  std::set<std::string> find_signaling_nodes() const {
    std::set<std::string> result;
    for (const pb::Record* record : call_.get_records(pb::Record::kLegState)) result.insert(record->node());
    for (const pb::Record* record : call_.get_records(pb::Record::kExpectation)) {
      if (record->expectation().sees_sip()) result.insert(record->expectation().expected_node());
    }
    for (const auto& [node, coverage] : nodes_) {
      if (coverage.get_sip_role() == pb::Coverage::TRANSIT) result.insert(node);
    }
    remove_standby_nodes(result);
    return result;
  }

  std::set<std::string> find_media_nodes() const {
    std::set<std::string> result;
    for (const pb::Record* record : call_.get_records(pb::Record::kReceipt)) result.insert(record->node());
    for (const pb::Record* record : call_.get_records(pb::Record::kExpectation)) {
      if (record->expectation().binding_key() != 0) result.insert(record->expectation().expected_node());
    }
    remove_standby_nodes(result);
    return result;
  }

  bool may_forward_call(const std::string& node) const {
    bool has_completed_setup = false;
    for (const pb::Record* record : call_.get_records(pb::Record::kLegState)) {
      if (record->node() != node) continue;
      const pb::LegRecord& state = record->leg_state();
      // A proxy challenges a call before it forwards it.
      if (state.is_transit() ||
          (!state.is_originated() && (state.final_status() == 401 || state.final_status() == 407)))
        return true;
      has_completed_setup |= !state.is_originated() && !state.is_start_missed() &&
                             (state.answered_at() != 0 || state.end() != 0);
    }
    const pb::Coverage::SipRole role = nodes_.at(node).get_sip_role();
    return role == pb::Coverage::UNKNOWN ? !has_completed_setup : role == pb::Coverage::TRANSIT;
  }

  bool is_originator(const std::string& node) const {
    return std::ranges::any_of(call_.get_root().states, [&](const pb::Record* record) {
      return record->node() == node && record->leg_state().is_originated();
    });
  }

  // Soon after an outage, a proxy that missed the incoming INVITEs is taken for an endpoint.
  bool is_originator_after_outage(const std::string& node) const {
    return is_originator(node) && !nodes_.at(node).get_signaling_ranges().contains_range(
                                      {window_.start - kTailDuration, window_.start});
  }

  // How long before the first captured packet the call can have reached `node`.
  Duration get_lookback(const std::string& node) const {
    if (may_hide_start(node)) return call_.is_start_missed() ? kInactivityTimeout : kRingingTimeout;
    // A forwarding node that seems to originate a call may have missed the incoming leg.
    return is_originator(node) ? kRingingTimeout : kRetryInterval;
  }

  // The INVITE of a transfer says nothing about the start of the call. Nor does that of a further leg, if the
  // node is on the root leg.
  bool has_seen_invite(const std::string& node) const {
    const bool is_on_root = std::ranges::count(call_.get_root().states, node, &pb::Record::node) != 0;
    return std::ranges::any_of(std::span(call_.legs).first(is_on_root ? 1 : call_.legs.size()),
                               [&](const CallLeg& leg) {
                                 const auto has_invite = [&](const pb::Record* record) {
                                   return record->node() == node && !record->leg_state().is_start_missed() &&
                                          !record->leg_state().has_missed_invite();
                                 };
                                 return std::ranges::any_of(leg.states, has_invite) &&
                                        &call_.find_dialog_root(leg) == &call_.get_root();
                               });
  }

  bool has_first_message(const std::string& node) const {
    const auto& states = call_.get_root().states;
    return !states.empty() && states.front()->node() == node;
  }

  // True if `node` has missed an INVITE of the root leg that no other node can have sent or received.
  bool has_missed_outside_invite(const std::string& node) const {
    const CallLeg& root = call_.get_root();
    const auto is_adjacent = [&](const pb::Record* record) { return expects_sip_on(*record, node); };
    return std::ranges::any_of(root.states, [&](const pb::Record* record) {
      const pb::LegRecord& state = record->leg_state();
      return record->node() == node &&
             (state.has_missed_invite() ||
              (state.is_start_missed() && std::ranges::none_of(root.records, is_adjacent)));
    });
  }

  // An INVITE that was captured later can be a retry or another fork.
  bool may_hide_start(const std::string& node) const {
    return (call_.is_start_missed() || has_first_message(node) || has_missed_outside_invite(node)) &&
           !has_seen_invite(node);
  }

  void add_outage_before_start(const std::string& node) {
    const CallCoverage& coverage = nodes_.at(node);
    const Duration lookback = get_lookback(node);
    // An outage that hid the INVITE or prevented a link can be dated just after the start.
    const Timestamp start =
        window_.start + (has_seen_invite(node) && !is_originator(node) ? 0 : kMaxClockDifference);
    const RangeSet missing = coverage.get_signaling_ranges().get_complement(
        {window_.start - std::max(lookback, kRingingTimeout), start});
    const bool is_start_missing =
        !coverage.get_signaling_ranges().contains_range({window_.start, window_.start + 1});
    const bool explains_missed_start =
        call_.is_start_missed() && may_hide_start(node) && missing.get_ranges().size() == 1;
    const TimeRange published = get_enclosing_range(coverage.get_published_ranges());
    // The coverage before a long outage is not in the table.
    const auto history = table_.find(node);
    const Timestamp registration_time = history == table_.end() ? 0 : history->second.membership.start;
    RangeSet outages;
    for (const TimeRange& outage : missing.get_ranges()) {
      if (outage.end <= window_.start - lookback) continue;
      const bool follows_first_capture = (!published.is_empty() && published.start < outage.end) ||
                                         (registration_time != 0 && registration_time < outage.start);
      const bool includes_start = outage.end >= window_.start && is_start_missing;
      if (follows_first_capture || includes_start || explains_missed_start) outages.add_range(outage);
    }
    if (outages.is_empty()) return;
    add_uncovered_ranges(node, outages);
    if (lookback > kRetryInterval || !has_seen_invite(node)) {
      // A hidden parent leg may have been ringing before the outage, which may have begun before the
      // lookback.
      const Timestamp outage_start = outages.get_ranges().front().start;
      const bool is_truncated = outage_start == window_.start - kInactivityTimeout;
      const bool may_continue = !call_.is_answered() || end_.is_open || end_.reason == "no_response";
      has_hidden_start_gap_ = true;
      add_hidden_range(node, {outage_start - (is_truncated ? kMaxHiddenDuration : kRingingTimeout),
                              get_hidden_end(may_continue)});
    } else if (outages.get_ranges().back().end == window_.start && is_start_missing) {
      add_hidden_range(node, outages.get_ranges().back());
    }
  }

  void add_outage_during_call(const std::string& node, bool may_forward) {
    const RangeSet& captured = nodes_.at(node).get_signaling_ranges();
    const bool is_answered = call_.is_answered();
    // An open end can be the last packet before the outage that prevented a media timeout.
    const Duration dialog_margin = end_.is_open ? kMediaTimeout : 1;
    const Timestamp signaling_end = end_.time + (is_answered ? dialog_margin : kRetryInterval);
    const TimeRange window = {window_.start, signaling_end};
    const RangeSet missing = may_forward ? captured.get_complement(window)
                                         : find_unobserved_dialog_times(call_, table_, node, window);
    if (missing.is_empty()) return;
    const Timestamp outage_start = missing.get_ranges().front().start;
    const Timestamp outage_end = missing.get_ranges().back().end;
    // Missed signaling can have held the call or moved its media, which then looks like a timeout.
    const bool may_hide_cause = !end_.is_observed() && outage_end > end_.time - kMediaTrailDuration;
    const bool may_continue = end_.is_open || may_hide_cause || (!is_answered && outage_end > end_.time);
    // The missed signaling may be what links a leg that started before the outage.
    const bool may_hide_link = may_forward && (!is_answered || outage_start <= call_.find_answer_time());
    add_hidden_range(node, {may_hide_link ? window_.start : outage_start, get_hidden_end(may_continue)},
                     is_answered ? kHiddenRedialMessage : "");
  }

  // A node that missed the offer cannot recognize the early media that it sends without SDP.
  void add_missed_offer_gap(const std::string& node) {
    const Timestamp setup_end = call_.is_answered() ? call_.find_answer_time() : end_.time;
    const RangeSet missing =
        nodes_.at(node).get_signaling_ranges().get_complement({window_.start, setup_end});
    if (missing.is_empty()) return;
    gaps_.add_gap(node, {missing.get_ranges().front().start, setup_end + kRetryInterval},
                  get_gap_reason_name(GapReason::kSignalingOutage),
                  fmt::format("{} missed signaling, which may hide the address of early media", node));
  }

  Timestamp get_hidden_end(bool may_continue) const {
    return may_continue ? end_.time + kMaxHiddenDuration : window_.end;
  }

  // A missed SDP or INVITE can name any node.
  void add_hidden_range(const std::string& failed_node, TimeRange range, std::string_view other_risks = "") {
    const std::string message =
        fmt::format("{} missed signaling, which may hide a whole leg or a media address of this call{}",
                    failed_node, other_risks);
    add_call_gap(range, /*may_hide_leg=*/true, GapReason::kSignalingOutage, message);
  }

  const Call& call_;
  const CallEnd& end_;
  const CoverageTable& table_;
  TimeRange window_;
  RangesByNode takeovers_;
  std::map<std::string, RangeSet> standby_windows_;
  std::map<std::string, CallCoverage> nodes_;
  std::set<std::string> unbound_nodes_;       // They lack a binding from SDP. Set by add_binding_gaps.
  std::vector<const pb::Record*> move_gaps_;  // Set by add_reported_gaps.
  bool has_hidden_start_gap_ = false;         // An outage before the start is a gap for the whole call.
  GapList gaps_;
};

std::vector<pb::ManifestGap> find_gaps_until(const Call& call, const CallEnd& end,
                                             const CoverageTable& coverage, Timestamp window_end) {
  GapFinder finder(call, end, coverage, {call.get_start(), window_end},
                   find_possible_takeovers(call, end, coverage));
  finder.add_reported_gaps();
  finder.add_coverage_gaps(kMaxClockDifference, NodeSelection::kProven);
  finder.add_binding_gaps();
  finder.add_undecoded_traffic_gaps();
  finder.add_signaling_outage_gaps();
  finder.add_hidden_transfer_gaps();
  finder.add_relay_outage_gaps();
  // The outage of a node that may not have carried the call needs no entry inside a gap on all nodes.
  finder.add_coverage_gaps(kMaxClockDifference, NodeSelection::kPossible);
  finder.add_takeover_gaps();
  finder.add_released_address_gaps();
  if (call.has_deleted_leg) {
    finder.add_call_gap({call.get_start() - kMaxHiddenDuration, end.time + kMaxHiddenDuration},
                        /*may_hide_leg=*/true, GapReason::kDeleted, "a leg of the call was deleted");
  }
  std::vector<pb::ManifestGap> gaps = finder.take_gaps();
  // A call whose end and following silence were captured completely gets no further packets. A node that
  // missed the end can still name it as a candidate for the later calls of its ports.
  const Timestamp silence_end = std::max(end.time + kTailDuration, end.last_media + kMediaTimeout);
  if (end.is_observed() && !gaps.empty() && gaps.front().range().start() >= silence_end) gaps.clear();
  return gaps;
}

}  // namespace

std::vector<pb::ManifestGap> find_live_gaps(const Call& call, const CallEnd& end,
                                            const CoverageTable& coverage) {
  std::vector<pb::ManifestGap> gaps = find_gaps_until(call, end, coverage, end.time + kTailDuration);
  const size_t known_count = gaps.size();
  for (const auto& [node, ranges] : find_bypassed_nodes(call, end, coverage)) {
    // Another node's gap during the call can be that of the address's other owner.
    const auto explains_loss = [&](const pb::ManifestGap& gap) {
      return gap.node() == node || (gap.range().start() <= end.time &&
                                    !ranges.get_intersection(from_proto(gap.range())).is_empty());
    };
    if (std::ranges::any_of(std::span(gaps).first(known_count), explains_loss)) continue;
    append_gaps(gaps, node, ranges, get_gap_reason_name(GapReason::kAddressMoved),
                fmt::format("{} lacks packets that another node exchanged with its address", node));
  }
  if (gaps.size() > known_count)
    std::ranges::stable_sort(gaps, {}, [](const pb::ManifestGap& gap) { return gap.range().start(); });
  return gaps;
}

std::vector<pb::ManifestGap> find_provisional_gaps(const Call& call, CallEnd end,
                                                   const CoverageTable& coverage, Timestamp now) {
  const Timestamp due_time = get_slice_start(get_slice(now - kPublicationDelay));
  // The time that is not due is no outage, although an outage in it could hide earlier packets.
  CoverageTable expected_coverage = coverage;
  for (const std::string& node : call.get_nodes()) {
    const CallCoverage published(coverage, node, call.get_start(), call.get_shards());
    *expected_coverage[node].entries.emplace_back().mutable_range() =
        to_proto(TimeRange{std::max(due_time, published.get_published_until()), kMaxTimestamp});
  }
  // A call whose first record is not due has earlier packets if its setup was missed.
  const Timestamp window_end = std::max(due_time, call.get_start() + 1);
  if (end.is_open) end.time = window_end;
  std::vector<pb::ManifestGap> gaps =
      find_gaps_until(call, end, expected_coverage, std::min(window_end, end.time + kTailDuration));
  std::erase_if(gaps, [&](const pb::ManifestGap& gap) { return gap.range().start() >= due_time; });
  return gaps;
}

std::vector<pb::ManifestGap> find_input_gaps(const Call& call, const CallEnd& end,
                                             const CoverageTable& coverage, TimeRange input_range) {
  const TimeRange window = {std::max(call.get_start(), input_range.start),
                            std::min(end.time + kTailDuration, input_range.end)};
  GapFinder finder(call, end, coverage, window, find_reported_takeovers(call, end, coverage));
  finder.add_reported_gaps();
  finder.add_coverage_gaps(0, NodeSelection::kPossible);
  finder.add_binding_gaps();
  finder.add_undecoded_traffic_gaps();
  finder.add_takeover_gaps();
  if (call.is_start_missed()) {
    finder.add_call_gap({input_range.start - kInactivityTimeout, window.end}, /*may_hide_leg=*/true,
                        GapReason::kStartOfInput,
                        "the call is cut off by the start of the input, which may hide a whole leg");
  }
  if (end.is_open) {
    finder.add_call_gap({input_range.end, input_range.end + kInactivityTimeout}, !call.is_answered(),
                        GapReason::kEndOfInput, "the call is cut off by the end of the input");
  }
  return finder.take_gaps();
}

}  // namespace callcap
