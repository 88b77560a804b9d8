#include "manifest/gaps.h"

#include <fmt/format.h>

#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

// The longest expected interval between two INVITEs of one call: a retransmission, or a retry after a
// failure.
constexpr Duration kRetryInterval = 2 * kSecond;

class GapFinder {
 public:
  GapFinder(const Call& call, const CallEnd& end, const CoverageTable& table, TimeRange window)
      : call_(call), end_(end), table_(table), window_(window) {
    for (const std::string& node : call.get_nodes()) {
      nodes_.try_emplace(node, table, node, call.get_start(), call.get_shards());
    }
  }

  void add_coverage_gaps() {
    for (const auto& [node, coverage] : nodes_) add_uncovered_range(node, window_);
  }

  void add_reported_gaps() {
    const std::set<uint64_t> resolved_keys = call_.find_resolved_gap_keys();
    const auto final_takeover_gaps = find_final_takeover_gaps();
    for (const pb::Record* record : call_.get_records(pb::Record::kGap)) {
      const pb::GapRecord& gap = record->gap();
      if (resolved_keys.contains(gap.key())) continue;
      if (gap.has_holder() && std::ranges::count(call_.legs, from_proto(gap.holder()), &CallLeg::id) > 0)
        continue;
      if (is_log_continued(record->node(), gap.log_end()) &&
          !final_takeover_gaps.contains({gap.key(), gap.log_end()}))
        continue;
      const Timestamp start = gap.range().start();
      if (gap.reason() == kUnlinkedLegReason) {
        if (gap.has_holder() || from_proto(record->leg()) == call_.get_root().id)
          add_call_gap({start, get_hidden_end(!call_.is_answered())}, /*may_hide_leg=*/true, "ambiguous",
                       gap.message());
        continue;
      }
      if (end_.reason == "media_timeout" && start >= window_.end) continue;
      add_gap(record->node(), {start, std::max(gap.range().end(), start + 1)}, gap.reason(), gap.message());
    }
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.records) {
        if (!record->has_shed()) continue;
        // No node reports the end of a leg that it shed.
        add_call_gap({leg.start, get_hidden_end(leg.states.empty() || end_.is_open)},
                     /*may_hide_leg=*/call_.find_refusal() != nullptr, "shed",
                     fmt::format("{} shed a leg of the call: {}", record->node(), record->shed().reason()));
      }
    }
  }

  void add_binding_gaps() {
    std::set<std::pair<std::string_view, uint32_t>> receipts;
    for (const pb::Record* record : call_.get_records(pb::Record::kReceipt)) {
      receipts.emplace(record->node(), record->receipt().binding_key());
    }
    for (const pb::Record* record : call_.get_records(pb::Record::kExpectation)) {
      const pb::ExpectationRecord& expectation = record->expectation();
      const std::string& node = expectation.expected_node();
      if (expectation.binding_key() == 0 || receipts.contains({node, expectation.binding_key()})) continue;
      if (is_log_continued(record->node(), expectation.log_end())) continue;
      const Timestamp binding_end = expectation.range().end() == 0 ? end_.time : expectation.range().end();
      // Media can precede its SDP and trail the end of its binding.
      add_gap(node,
              {std::max(window_.start, expectation.range().start() - kRetryInterval),
               std::min(window_.end, binding_end + kTailDuration)},
              "binding_not_delivered",
              fmt::format("{} did not receive the call's media address from {}", node, record->node()));
      if (expectation.range().end() == 0) unbound_nodes_.insert(node);
    }
  }

  void add_signaling_outage_gaps() {
    const std::set<std::string> signaling_nodes = find_signaling_nodes();
    for (const std::string& node : signaling_nodes) {
      const bool may_forward = may_forward_call(node);
      if (may_forward || may_hide_start(node)) add_outage_before_start(node);
      if (may_forward || signaling_nodes.size() == 1) add_outage_during_call(node, may_forward);
    }
    if (signaling_nodes.empty()) {
      add_call_gap({window_.start - kInactivityTimeout, get_hidden_end(true)}, /*may_hide_leg=*/true,
                   "signaling_outage", "no node has published the signaling of this call");
    }
    if (call_.is_start_missed()) {
      add_call_gap({window_.start - kRetryInterval, window_.start}, /*may_hide_leg=*/false, "start_missed",
                   "the first INVITE of the call was not captured");
    }
    if (end_.is_open) {
      add_call_gap({end_.time, end_.time + kInactivityTimeout}, /*may_hide_leg=*/false, "end_missed",
                   "the end of the call was not captured");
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
          add_call_gap(tail, /*may_hide_leg=*/false, "end_missed",
                       fmt::format("{} missed the end of the media", node));
        continue;
      }
      add_call_gap(tail, /*may_hide_leg=*/true, "relay_outage",
                   fmt::format("{} may have forwarded media that outlasted the call to this node", node));
    }
    for (const std::string& node : unbound_nodes_) {
      if (signaling_nodes.contains(node) && !may_forward_call(node)) continue;
      add_call_gap({end_.time, window_.end}, /*may_hide_leg=*/true, "signaling_outage",
                   fmt::format("{} lacks a media address of the call, and may have forwarded media that "
                               "outlasted it to this node",
                               node));
    }
  }

  // Adds a gap on the call's nodes, or on all nodes if `may_hide_leg`, because a hidden leg can be on any.
  void add_call_gap(TimeRange range, bool may_hide_leg, const std::string& reason,
                    const std::string& message) {
    // The range is not split around other gaps, because its start shows what caused it.
    const auto add_whole_gap = [&](const std::string& node) {
      if (gap_ranges_[node].contains_range(range)) return;
      gaps_[{node, reason, message}].add_range(range);
      gap_ranges_[node].add_range(range);
    };
    for (const auto& [node, coverage] : nodes_) add_whole_gap(node);
    if (!may_hide_leg) return;
    for (const auto& [node, history] : table_) {
      if (history.membership.overlaps(window_)) add_whole_gap(node);
    }
  }

  std::vector<pb::ManifestGap> take_gaps() {
    std::vector<pb::ManifestGap> gaps;
    for (const auto& [key, ranges] : gaps_) {
      const auto& [node, reason, message] = key;
      append_gaps(gaps, node, ranges, reason, message);
    }
    std::ranges::sort(gaps, {}, [](const pb::ManifestGap& gap) {
      return std::pair(gap.range().start(), std::string_view(gap.node()));
    });
    return gaps;
  }

 private:
  // Adds the part of `range` that no earlier gap of `node` contains.
  void add_gap(const std::string& node, TimeRange range, const std::string& reason,
               const std::string& message) {
    RangeSet& existing = gap_ranges_[node];
    gaps_[{node, reason, message}].add_ranges(existing.get_complement(range));
    existing.add_range(range);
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

  void add_uncovered_range(const std::string& node, TimeRange range) {
    for (const pb::ManifestGap& gap : nodes_.at(node).find_gaps(range)) {
      add_gap(node, from_proto(gap.range()), gap.reason(), gap.message());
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
    result.erase("");
    return result;
  }

  std::set<std::string> find_media_nodes() const {
    std::set<std::string> result;
    for (const pb::Record* record : call_.get_records(pb::Record::kReceipt)) result.insert(record->node());
    for (const pb::Record* record : call_.get_records(pb::Record::kExpectation)) {
      if (record->expectation().binding_key() != 0) result.insert(record->expectation().expected_node());
    }
    result.erase("");
    return result;
  }

  bool may_forward_call(const std::string& node) const {
    bool has_completed_setup = false;
    for (const pb::Record* record : call_.get_records(pb::Record::kLegState)) {
      if (record->node() != node) continue;
      const pb::LegRecord& state = record->leg_state();
      if (state.is_transit()) return true;
      has_completed_setup |= state.answered_at() != 0 || state.end() != 0;
    }
    const pb::Coverage::SipRole role = nodes_.at(node).get_sip_role();
    return role == pb::Coverage::UNKNOWN ? !has_completed_setup : role == pb::Coverage::TRANSIT;
  }

  // How long before the first captured packet the call can have reached `node`.
  Duration get_lookback(const std::string& node) const {
    if (may_hide_start(node)) return kInactivityTimeout;
    // A forwarding node that seems to originate a call may have missed the incoming leg.
    const bool may_lack_parent = std::ranges::any_of(call_.get_root().states, [&](const pb::Record* record) {
      return record->node() == node && record->leg_state().is_originated();
    });
    return may_lack_parent ? kRingingTimeout : kRetryInterval;
  }

  bool has_seen_invite(const std::string& node) const {
    return std::ranges::any_of(call_.get_records(pb::Record::kLegState), [&](const pb::Record* record) {
      return record->node() == node && !record->leg_state().is_start_missed();
    });
  }

  bool may_hide_start(const std::string& node) const {
    return call_.is_start_missed() && !has_seen_invite(node);
  }

  void add_outage_before_start(const std::string& node) {
    const CallCoverage& coverage = nodes_.at(node);
    const Duration lookback = get_lookback(node);
    const RangeSet missing = coverage.get_signaling_ranges().get_complement(
        {window_.start - std::max(lookback, kRingingTimeout), window_.start});
    for (const TimeRange& outage : missing.get_ranges()) {
      if (outage.end <= window_.start - lookback) continue;
      const bool is_before_first_capture =
          coverage.get_published_ranges().get_intersection({0, outage.end}).is_empty();
      const bool includes_start =
          outage.end == window_.start &&
          !coverage.get_signaling_ranges().contains_range({window_.start, window_.start + 1});
      const bool explains_missed_start = may_hide_start(node) && missing.get_ranges().size() == 1;
      if (is_before_first_capture && !includes_start && !explains_missed_start) continue;
      add_uncovered_range(node, outage);
      const bool is_call_incomplete = lookback > kRetryInterval || !has_seen_invite(node);
      const Timestamp hidden_end = is_call_incomplete ? get_hidden_end(!call_.is_answered()) : window_.start;
      // A hidden parent leg may have been ringing before the outage.
      const Timestamp hidden_start = outage.start - (is_call_incomplete ? kRingingTimeout : 0);
      if (is_call_incomplete || includes_start) add_hidden_range(node, {hidden_start, hidden_end}, true);
    }
  }

  void add_outage_during_call(const std::string& node, bool may_forward) {
    const RangeSet& captured = nodes_.at(node).get_signaling_ranges();
    const bool is_answered = call_.is_answered();
    const Timestamp signaling_end = end_.time + (is_answered ? 1 : kRetryInterval);
    const RangeSet missing = captured.get_complement({window_.start, signaling_end});
    if (missing.is_empty()) return;
    const Timestamp outage_start = missing.get_ranges().front().start;
    const bool may_continue = end_.is_open || (!is_answered && missing.get_ranges().back().end > end_.time);
    // The missed signaling may be what links a leg that started before the outage.
    const bool may_hide_leg = may_forward && (!is_answered || outage_start <= find_answer_time());
    add_hidden_range(node, {may_hide_leg ? window_.start : outage_start, get_hidden_end(may_continue)},
                     may_hide_leg);
  }

  Timestamp get_hidden_end(bool may_continue) const {
    return may_continue ? end_.time + kInactivityTimeout : window_.end;
  }

  Timestamp find_answer_time() const {
    Timestamp time = 0;
    for (const pb::Record* record : call_.get_records(pb::Record::kLegState)) {
      time = std::max(time, record->leg_state().answered_at());
    }
    return time;
  }

  void add_hidden_range(const std::string& failed_node, TimeRange range, bool may_hide_leg) {
    const std::string message =
        fmt::format("{} missed signaling, which may hide {} of this call", failed_node,
                    may_hide_leg ? "a whole leg or a media address" : "a media address");
    add_call_gap(range, may_hide_leg, "signaling_outage", message);
  }

  const Call& call_;
  const CallEnd& end_;
  const CoverageTable& table_;
  TimeRange window_;
  std::map<std::string, CallCoverage> nodes_;
  std::set<std::string> unbound_nodes_;  // They lack a binding from SDP. Set by add_binding_gaps.
  std::map<std::string, RangeSet> gap_ranges_;
  std::map<std::tuple<std::string, std::string, std::string>, RangeSet>
      gaps_;  // By node, reason and message.
};

}  // namespace

std::vector<pb::ManifestGap> find_live_gaps(const Call& call, const CallEnd& end,
                                            const CoverageTable& coverage) {
  GapFinder finder(call, end, coverage, {call.get_start(), end.time + kTailDuration});
  finder.add_reported_gaps();
  finder.add_coverage_gaps();
  finder.add_binding_gaps();
  finder.add_signaling_outage_gaps();
  finder.add_relay_outage_gaps();
  return finder.take_gaps();
}

std::vector<pb::ManifestGap> find_input_gaps(const Call& call, const CallEnd& end,
                                             const CoverageTable& coverage, TimeRange input_range) {
  const TimeRange window = {std::max(call.get_start(), input_range.start),
                            std::min(end.time + kTailDuration, input_range.end)};
  GapFinder finder(call, end, coverage, window);
  finder.add_reported_gaps();
  finder.add_coverage_gaps();
  finder.add_binding_gaps();
  if (call.is_start_missed()) {
    finder.add_call_gap({input_range.start - kInactivityTimeout, window.end}, /*may_hide_leg=*/true,
                        "start_of_input",
                        "the call is cut off by the start of the input, which may hide a whole leg");
  }
  if (end.is_open) {
    finder.add_call_gap({input_range.end, input_range.end + kInactivityTimeout}, !call.is_answered(),
                        "end_of_input", "the call is cut off by the end of the input");
  }
  return finder.take_gaps();
}

}  // namespace callcap
