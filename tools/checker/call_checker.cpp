#include "checker/call_checker.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>

#include "checker/expected_dump.h"
#include "checker/named_nodes.h"
#include "checker/other_calls.h"
#include "checker/pcapng_reader.h"
#include "traffic/fault_labels.h"

namespace callcap::traffic {
namespace {

// An outage can take the evidence for the streams that start within this time before or after it.
constexpr Microseconds kMaxEvidenceDistance = 10 * kSecond;
constexpr Microseconds kTransactionTimeout = 32 * kSecond;
// A node captures again within this time after its outage.
constexpr Microseconds kMaxResumeDelay = 2 * kSecond;
// The coverage of a node ends within this time before its outage.
constexpr Microseconds kMaxLossWindow = 2 * kSecond;
constexpr Microseconds kMaxUnnoticedMove = 2 * kSecond;
// Possible gaps are within these times before the start and after the end of their call.
constexpr Microseconds kPossibleGapLookback = 300 * kSecond;
constexpr Microseconds kPossibleGapTail = 40 * kSecond;
// A kernel that delays the generator can also defer the capture hook until after the send has returned.
constexpr Microseconds kMaxHookDelay = 100 * kMillisecond;

// True if `gap` states that its own node did not capture.
bool is_capture_loss(const ReportedGap& gap) {
  return gap.reason == "node_down" || gap.reason == "capture_detached" || gap.reason == "capture_overflow";
}

// True if `gap` can follow from an outage of `node`. Some reasons state which node has failed.
bool can_blame_node(const ReportedGap& gap, std::string_view node) {
  if (gap.window.node == node) return true;
  if (is_capture_loss(gap) || gap.reason == "state_lost") return false;
  if (gap.reason != "signaling_outage" && gap.reason != "relay_outage" &&
      gap.reason != "binding_not_delivered")
    return true;
  const std::vector<std::string> words = absl::StrSplit(gap.message, absl::ByAnyChar(" ,"));
  return std::ranges::count(words, node) > 0 || gap.message.starts_with("no node ");
}

class CallChecker {
 public:
  CallChecker(const TrafficModel& model, CallIndex index, const CheckOptions& options)
      : model_(model),
        topology_(model.get_topology()),
        options_(options),
        index_(index),
        plan_(model.plan_call(index)),
        start_time_(model.get_scenario().start_unix_time),
        tolerance_(options.clock_tolerance + model.get_scenario().clock_spread / 2) {}

  const CheckReport& get_report() const { return report_; }

  void add_violation(Violation violation, std::string_view detail) {
    add_occurrence(report_.violations[violation], 1, detail);
  }

  void check_answer(const ReportedCall& answer, std::string_view pcapng) {
    check_send_log(plan_.end);
    if (answer.state != "sealed") return check_state(answer);
    report_.dump_digest = std::hash<std::string_view>()(pcapng);
    const std::vector<DumpedPacket> packets = parse_pcapng(pcapng);
    if (packets.size() != answer.packet_count) {
      add_violation(Violation::kInvalidAnswer, fmt::format("packet_count is {}, but the dump has {} packets",
                                                           answer.packet_count, packets.size()));
    }
    expected_ = list_expected_observations(model_, plan_, options_.is_single_file);
    report_.observation_count = expected_.size();
    if (!expected_.empty())
      check_send_log(std::ranges::max_element(expected_, {}, &ExpectedObservation::time)->time);
    gaps_ = answer.gaps;
    match_packets(packets);
    check_order();
    if (!answer.possible_gaps.empty()) find_named_machines(packets);
    check_possible_gaps(answer);
    if (answer.complete_until) check_early_seal(answer, packets);
    check_losses(answer.gaps, answer.possible_gaps, answer.complete_until.value_or(kNever));
    for (const ReportedGap& gap : answer.gaps) check_gap(gap);
    check_legs(answer.call_ids);
    if (!answer.is_end_confirmed && has_bye() && !has_call_outage())
      add_violation(Violation::kInvalidAnswer,
                    "is_end_confirmed is false for a call with a BYE and no outage");
    check_seal_delay(answer.sealed_at);
    for (std::string_view kind : kLabelledFindingKinds) score_findings(kind, answer);
    report_.exact_call_count = report_.violations.empty() && report_.missing_observation_count == 0;
  }

  bool is_excused_early_seal(const ReportedCall& answer) const {
    return answer.sealed_at < get_earliest_time(plan_.end) && answer.end_reason == "capture_lost" &&
           !answer.gaps.empty() && has_call_outage();
  }

  bool has_capturable_invite() const {
    const std::string header = fmt::format("\nCall-ID: {}\r\n", plan_.call_ids[0]);
    return std::ranges::any_of(plan_.packets, [&](const PlannedPacket& packet) {
      return packet.frame.find("INVITE sip:") != std::string::npos &&
             packet.frame.find(header) != std::string::npos &&
             std::ranges::none_of(options_.outages, [&](const NodeWindow& outage) {
               return may_be_inside({packet.tap, packet.time}, outage);
             });
    });
  }

  bool lists_hiding_outage(const ReportedCall& answer) const {
    return std::ranges::any_of(answer.gaps, [&](const ReportedGap& outage) {
      return may_be_inside({plan_.packets[0].tap, plan_.packets[0].time}, outage.window);
    });
  }

 private:
  // These return the bounds of the Unix time at which the call's packet of `planned_time` was observed.
  Microseconds get_earliest_time(Microseconds planned_time) const {
    return start_time_ + planned_time + get_lateness(index_, planned_time, options_).min;
  }
  Microseconds get_latest_time(Microseconds planned_time) const {
    return start_time_ + planned_time + get_lateness(index_, planned_time, options_).max;
  }

  void check_send_log(Microseconds planned_time) {
    const auto contains_time = [&](const SendLog& log) { return log.contains_time(index_, planned_time); };
    if (std::ranges::all_of(options_.send_logs, contains_time)) return;
    report_.invalid_reason =
        format_example(fmt::format("the send log ends before {:.6f} s", to_seconds(planned_time)));
  }

  void add_occurrence(Occurrences& occurrences, uint64_t count, std::string_view detail) const {
    occurrences.count += count;
    if (std::exchange(occurrences.call_count, 1) == 1) return;
    occurrences.examples.push_back(format_example(detail));
    for (std::string_view feature : model_.get_calls()[index_].features.get_names())
      occurrences.call_counts_by_feature[feature] = 1;
  }

  std::string format_example(std::string_view detail) const {
    return fmt::format("call {} {} [{}]: {}", index_, plan_.call_ids[0],
                       fmt::join(model_.get_calls()[index_].features.get_names(), " "), detail);
  }

  std::string describe_observation(const ExpectedObservation& observation) const {
    return fmt::format("{} {} at {:.6f} s {}", topology_.get_point_name(observation.tap.point_index),
                       observation.tap.direction == PacketDirection::kEgress ? "out" : "in",
                       to_seconds(observation.time), describe_frame(observation.frame));
  }

  bool is_missing(size_t index) const { return dump_positions_[index] == kNoObservation; }

  std::string get_machine(const ExpectedObservation& observation) const {
    return get_machine_name(topology_.get_point_node(observation.tap.point_index).name,
                            start_time_ + observation.time, options_.standby_windows);
  }

  bool is_on_node(const ExpectedObservation& observation, const NodeWindow& window) const {
    return options_.is_single_file || get_machine(observation) == window.node;
  }

  bool is_inside(const ExpectedObservation& observation, const NodeWindow& window) const {
    const Microseconds time = get_earliest_time(observation.time);
    return time >= window.start && time <= window.end && is_on_node(observation, window);
  }

  // Like is_inside, but allows for clock error and the generator's lateness.
  bool may_be_inside(const ExpectedObservation& observation, const NodeWindow& window) const {
    return get_latest_time(observation.time) + tolerance_ >= window.start &&
           get_earliest_time(observation.time) - tolerance_ <= window.end && is_on_node(observation, window);
  }

  bool contains_window(const NodeWindow& outer, const NodeWindow& inner) const {
    return outer.node == inner.node && outer.start - tolerance_ <= inner.start &&
           inner.end <= outer.end + tolerance_;
  }

  bool overlaps_outage(const ReportedGap& gap) const {
    bool has_call_outage = false;
    bool has_blamed_outage = false;
    for (const NodeWindow& outage : options_.outages) {
      if (outage.start > gap.window.end + tolerance_ || gap.window.start - tolerance_ > outage.end) continue;
      has_call_outage |= is_call_machine(model_, index_, outage.node);
      has_blamed_outage |= can_blame_node(gap, outage.node);
    }
    return has_call_outage && has_blamed_outage;
  }

  bool has_call_outage() const {
    return std::ranges::any_of(options_.outages, [&](const NodeWindow& outage) {
      return outage.start <= get_earliest_time(plan_.end) + kMaxSealDelay &&
             outage.end >= get_earliest_time(model_.get_calls()[index_].start) &&
             is_call_machine(model_, index_, outage.node);
    });
  }

  bool has_bye() const {
    return !lacks_bye() && std::ranges::any_of(plan_.packets, [](const PlannedPacket& packet) {
      return packet.frame.find("BYE sip:") != std::string::npos;
    });
  }

  bool lacks_bye() const { return model_.get_calls()[index_].has_feature(Feature::kMissingBye); }

  // True if an outage has left a node without the call's state at `time`. Other gaps can interrupt its
  // `state_lost` gap.
  bool is_state_lost(Microseconds time) const {
    return std::ranges::any_of(gaps_, [&](const ReportedGap& first) {
      const auto is_continuation = [&](const ReportedGap& last) {
        return last.reason == first.reason && last.window.node == first.window.node &&
               time <= last.window.end;
      };
      return first.reason == "state_lost" && first.window.start <= time && is_caused_by_outage(first) &&
             std::ranges::any_of(gaps_, is_continuation);
    });
  }

  // A manifest divides a gap around other gaps on its node. Returns the range of all its pieces.
  NodeWindow join_gap_pieces(const ReportedGap& gap) const {
    NodeWindow contiguous = gap.window;
    NodeWindow joined = gap.window;
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (const ReportedGap& other : gaps_) {
        if (other.window.node != gap.window.node || other.window.start == other.window.end) continue;
        const bool follows = other.window.start == contiguous.end;
        if (!follows && other.window.end != contiguous.start) continue;
        const auto edge = follows ? &NodeWindow::end : &NodeWindow::start;
        contiguous.*edge = other.window.*edge;
        if (other.reason == gap.reason) joined.*edge = other.window.*edge;
        has_grown = true;
      }
    }
    return joined;
  }

  bool is_caused_by_outage(ReportedGap gap) const {
    if (gap.reason == "binding_not_delivered") gap.window = join_gap_pieces(gap);
    // A node without the call's state can neither name the owner of a stream that it sends, nor follow a
    // sender that outlasts the call.
    if ((gap.reason == "ambiguous" || gap.reason == "relay_outage" || gap.reason == "end_missed") &&
        is_state_lost(gap.window.start))
      return true;
    if (gap.reason == "ambiguous")
      return overlaps_outage({{.start = gap.window.start - kMaxEvidenceDistance,
                               .end = gap.window.start + kMaxEvidenceDistance}});
    // An outage can make any node a possible carrier of the call, whose own downtime is then a gap too.
    const auto is_enclosing_gap = [&](const ReportedGap& other) {
      return other.reason == "signaling_outage" && contains_window(other.window, gap.window) &&
             is_caused_by_outage(other);
    };
    const auto is_enclosing_outage = [&](const NodeWindow& outage) {
      return contains_window(outage, gap.window);
    };
    if (gap.reason == "node_down" && std::ranges::any_of(options_.outages, is_enclosing_outage) &&
        std::ranges::any_of(gaps_, is_enclosing_gap))
      return true;
    // A node that an outage has left without a binding can forward a sender that outlasts the call.
    const auto is_missing_binding = [&](const ReportedGap& other) {
      return other.reason == "binding_not_delivered" &&
             gap.message.starts_with(other.window.node + " lacks") && is_caused_by_outage(other);
    };
    if (gap.reason == "signaling_outage" && std::ranges::any_of(gaps_, is_missing_binding)) return true;
    // These gaps outlast an outage during the call, because it took evidence or state.
    if (gap.reason == "signaling_outage" || gap.reason == "state_lost" ||
        (gap.reason == "end_missed" && lacks_bye()))
      gap.window.start = std::min(gap.window.start, get_earliest_time(plan_.packets[0].time));
    return overlaps_outage(gap);
  }

  // An outage explains its node's loss of capture only while it lasts.
  bool explains_observation(const ReportedGap& gap, const ExpectedObservation& observation) const {
    return !is_capture_loss(gap) || std::ranges::any_of(options_.outages, [&](NodeWindow outage) {
      outage.end = std::min(outage.end, kNever - kMaxResumeDelay) + kMaxResumeDelay;
      return may_be_inside(observation, outage);
    });
  }

  void check_state(const ReportedCall& answer) {
    if (answer.state == "not_found" && !has_capturable_invite() && lists_hiding_outage(answer)) {
      report_.missed_in_outage_call_count = 1;
      return;
    }
    Violation violation = Violation::kFetchFailure;
    if (answer.state == "not_found") violation = Violation::kMissingCall;
    if (answer.state == "not_captured") violation = Violation::kShedCall;
    if (answer.state == "not_yet_sealed") violation = Violation::kLateSeal;
    add_violation(violation, fmt::format("{}: {}", answer.state, answer.message));
  }

  void match_packets(const std::vector<DumpedPacket>& packets) {
    // Retransmissions can have equal bytes, so each key has a linked list of observations.
    std::map<std::pair<int, std::string>, std::string> point_names;
    absl::flat_hash_map<std::pair<std::string_view, std::string_view>, int> list_heads(expected_.size());
    std::vector<int> next_equal(expected_.size());
    for (int index = 0; index < std::ssize(expected_); ++index) {
      const ExpectedObservation& observation = expected_[index];
      const std::string machine = get_machine(observation);
      std::string& name = point_names[{observation.tap.point_index, machine}];
      if (name.empty() && !options_.is_single_file)
        name = machine + "/" + topology_.get_points()[observation.tap.point_index].interface_name;
      next_equal[index] = std::exchange(
          list_heads.try_emplace({name, observation.frame}, kNoObservation).first->second, index);
    }
    dump_positions_.assign(expected_.size(), kNoObservation);
    std::map<std::string, Microseconds> message_times;  // Of each machine's last matched message.
    for (int position = 0; position < std::ssize(packets); ++position) {
      const DumpedPacket& packet = packets[position];
      const auto head = list_heads.find({options_.is_single_file ? "" : packet.interface_name, packet.frame});
      const int index =
          head == list_heads.end()
              ? kNoObservation
              : find_unmatched(head->second, next_equal, std::span(packets).subspan(position), message_times);
      if (index == kNoObservation) {
        add_violation(head == list_heads.end() ? Violation::kForeignPacket : Violation::kDuplicate,
                      fmt::format("frame {}: {} at {:.6f} s {}", position + 1, packet.interface_name,
                                  to_seconds(packet.unix_time - start_time_), describe_frame(packet.frame)));
        continue;
      }
      dump_positions_[index] = position;
      if (!expected_[index].is_media) message_times[get_machine(expected_[index])] = expected_[index].time;
      check_metadata(expected_[index], packet);
    }
  }

  // Returns the earliest unmatched observation of a list, preferring those whose time the first of
  // `remaining_packets` can have, and then those that follow their machine's entry in `message_times`.
  int find_unmatched(int head, const std::vector<int>& next_equal,
                     std::span<const DumpedPacket> remaining_packets,
                     const std::map<std::string, Microseconds>& message_times) const {
    constexpr Microseconds kHalfRetransmissionInterval = 250 * kMillisecond;
    const DumpedPacket& packet = remaining_packets.front();
    // If the dump lacks a copy, a larger tolerance would take a retransmission for its missing original.
    Microseconds tolerance = tolerance_;
    if (tolerance > kHalfRetransmissionInterval && next_equal[head] != kNoObservation) {
      int later_count = 0;
      for (int index = head; index != kNoObservation; index = next_equal[index]) {
        later_count +=
            is_missing(index) &&
            get_latest_time(expected_[index].time) + kHalfRetransmissionInterval >= packet.unix_time;
      }
      const auto is_copy = [&](const DumpedPacket& other) {
        return other.frame == packet.frame && other.interface_name == packet.interface_name;
      };
      if (std::ranges::count_if(remaining_packets, is_copy) == later_count)
        tolerance = kHalfRetransmissionInterval;
    }
    const auto get_rank = [&](int index) {
      const Microseconds time = expected_[index].time;
      const auto previous = message_times.find(get_machine(expected_[index]));
      const bool is_out_of_order = !expected_[index].is_media && previous != message_times.end() &&
                                   expected_[index].time < previous->second;
      const bool is_too_early = get_latest_time(time) + tolerance < packet.unix_time;
      const bool is_too_late = get_earliest_time(time) - tolerance > packet.unix_time;
      return std::tuple(is_too_early, is_too_late, is_out_of_order, time);
    };
    int best = kNoObservation;
    for (int index = head; index != kNoObservation; index = next_equal[index]) {
      if (is_missing(index) && (best == kNoObservation || get_rank(index) < get_rank(best))) best = index;
    }
    return best;
  }

  void check_metadata(const ExpectedObservation& observation, const DumpedPacket& packet) {
    if (!options_.is_single_file && packet.direction != observation.tap.direction) {
      add_violation(Violation::kWrongDirection, describe_observation(observation));
    }
    const Microseconds error = packet.unix_time - get_earliest_time(observation.time);
    if (error < -tolerance_ || packet.unix_time > get_latest_time(observation.time) + tolerance_) {
      add_violation(Violation::kWrongTimestamp,
                    fmt::format("{} is off by {} us", describe_observation(observation), error));
    }
  }

  // If the observations between two are missing, only their times can order them.
  bool can_clocks_order(const ExpectedObservation& earlier, const ExpectedObservation& later) const {
    return get_earliest_time(later.time) - get_latest_time(earlier.time) > options_.clock_tolerance ||
           get_machine(earlier) == get_machine(later);
  }

  // No packet passes between a machine and its standby.
  bool are_divided_by_move(const ExpectedObservation& earlier, const ExpectedObservation& later) const {
    return &topology_.get_point_node(earlier.tap.point_index) ==
               &topology_.get_point_node(later.tap.point_index) &&
           get_machine(earlier) != get_machine(later);
  }

  void check_order() {
    for (size_t index = 0; index < expected_.size(); ++index) {
      if (is_missing(index)) continue;
      for (size_t chain = 0; chain < expected_[index].predecessors.size(); ++chain) {
        int predecessor = expected_[index].predecessors[chain];
        while (predecessor != kNoObservation && is_missing(predecessor))
          predecessor = expected_[predecessor].predecessors[chain];
        if (predecessor == kNoObservation || dump_positions_[predecessor] < dump_positions_[index]) continue;
        const bool is_direct = predecessor == expected_[index].predecessors[chain] &&
                               !are_divided_by_move(expected_[predecessor], expected_[index]);
        if (!is_direct && !can_clocks_order(expected_[predecessor], expected_[index])) continue;
        add_violation(Violation::kCausalOrder,
                      fmt::format("frame {} ({}) precedes frame {} ({})", dump_positions_[index] + 1,
                                  describe_observation(expected_[index]), dump_positions_[predecessor] + 1,
                                  describe_observation(expected_[predecessor])));
      }
    }
  }

  // Only the receiver sees a packet that an outside relay misroutes, and only the proxy knows the port's
  // previous call. See "What no capture can decide" in docs/design/attribution.md.
  bool is_unrecognizable(const ExpectedObservation& observation) const {
    if (!observation.is_misrouted_outside) return false;
    const CallOutline& call = model_.get_calls()[index_];
    const int receiver = topology_.get_points()[observation.tap.point_index].node_index;
    const auto hides_evidence = [&](const NodeWindow& outage) {
      const auto has_outage = [&](int node, Microseconds start) {
        return outage.node.starts_with(topology_.get_nodes()[node].name) &&
               outage.end >= get_earliest_time(start) &&
               outage.start <= get_earliest_time(observation.time) + kMaxEvidenceDistance;
      };
      return has_outage(receiver, observation.time - kMaxEvidenceDistance) ||
             has_outage(call.edge_proxy, call.start);
    };
    return receiver != call.gateways[0] && std::ranges::any_of(options_.outages, hides_evidence);
  }

  // True for the messages of the setup and, in a call with a transfer, for all later ones.
  bool can_link_legs(const ExpectedObservation& observation) const {
    const CallOutline& call = model_.get_calls()[index_];
    return !observation.is_media &&
           (observation.time <= call.setup_end + kSecond || call.has_feature(Feature::kTransfer));
  }

  bool may_be_in_outage(const ExpectedObservation& observation) const {
    return std::ranges::any_of(options_.outages,
                               [&](const NodeWindow& outage) { return may_be_inside(observation, outage); });
  }

  // A captured packet names its nodes even if the dump withholds it. An address names its usual owner, and a
  // standby machine is named only by a packet that it has captured.
  void find_named_machines(std::vector<DumpedPacket> packets) {
    for (size_t index = 0; index < expected_.size(); ++index) {
      if (is_missing(index) && may_be_in_outage(expected_[index])) continue;
      packets.push_back({.frame = expected_[index].frame});
      named_machines_.insert(get_machine(expected_[index]));
    }
    for (const int node : find_named_nodes(topology_, packets))
      named_machines_.insert(topology_.get_nodes()[node].name);
  }

  // A possible gap counts only during a real outage of a machine that no captured packet names.
  bool is_in_possible_gap(const ExpectedObservation& observation, const ReportedGap& gap) const {
    return !named_machines_.contains(get_machine(observation)) && may_be_inside(observation, gap.window) &&
           may_be_in_outage(observation) && !is_in_unreported_move(observation);
  }

  // The former owner of an address notices a move that lasts, so the manifest needs a gap in that time.
  bool is_in_unreported_move(const ExpectedObservation& observation) const {
    const std::string& node = topology_.get_point_node(observation.tap.point_index).name;
    const Microseconds time = start_time_ + observation.time;
    return std::ranges::any_of(options_.standby_windows, [&](const NodeWindow& move) {
      const auto overlaps_move = [&](const ReportedGap& gap) {
        return gap.window.node.starts_with(move.node) && gap.window.start <= move.end &&
               move.start <= gap.window.end;
      };
      return move.node == node && move.start <= time && time <= move.end &&
             move.end - move.start > kMaxUnnoticedMove && std::ranges::none_of(gaps_, overlaps_move);
    });
  }

  // True if two index nodes had an outage at once after the seal, which can have taken a late record.
  bool has_lost_two_replicas(const ReportedCall& answer) const {
    const auto is_later_index_outage = [&](const NodeWindow& outage) {
      return outage.node.starts_with("index") && outage.end > answer.sealed_at;
    };
    return std::ranges::any_of(options_.outages, [&](const NodeWindow& first) {
      return is_later_index_outage(first) &&
             std::ranges::any_of(options_.outages, [&](const NodeWindow& second) {
               return is_later_index_outage(second) && second.node != first.node &&
                      second.start <= first.end && first.start <= second.end;
             });
    });
  }

  // The fault can be that of another node, which delays the publication of the listed one.
  void check_possible_gaps(const ReportedCall& answer) {
    const Microseconds earliest_start =
        std::min(answer.start, get_earliest_time(plan_.packets[0].time)) - kPossibleGapLookback - tolerance_;
    for (const ReportedGap& gap : answer.possible_gaps) {
      const NodeWindow& window = gap.window;
      // The end of the list's time can leave only the loss window before an outage.
      const bool is_truncated = window.end == answer.end + kPossibleGapTail;
      const auto overlaps_window = [&](const NodeWindow& outage) {
        const Microseconds margin = is_truncated && outage.node == window.node ? kMaxLossWindow : 0;
        return outage.start <= window.end + tolerance_ + margin && window.start - tolerance_ <= outage.end;
      };
      const auto repeats_gap = [&](const ReportedGap& other) {
        return &other < &gap && other.window.node == window.node && other.reason == gap.reason &&
               other.window.start < window.end && window.start < other.window.end;
      };
      if ((gap.reason == "index_rows_lost" ? has_lost_two_replicas(answer)
                                           : std::ranges::any_of(options_.outages, overlaps_window)) &&
          std::ranges::none_of(answer.possible_gaps, repeats_gap) && window.start >= earliest_start &&
          window.end <= answer.end + kPossibleGapTail)
        continue;
      add_violation(
          Violation::kNeedlessGap,
          fmt::format("possible {} gap on {} from {:.6f} to {:.6f} s", gap.reason, window.node,
                      to_seconds(window.start - start_time_), to_seconds(window.end - start_time_)));
    }
  }

  // complete_until excuses later packets, so it must follow the BYE and every packet of the dump by 2 s.
  void check_early_seal(const ReportedCall& answer, const std::vector<DumpedPacket>& packets) {
    if (!options_.accepts_early_seal)
      return add_violation(Violation::kInvalidAnswer, "final_sealed_at is null, expected the final seal");
    constexpr Microseconds kSilence = 2 * kSecond;
    Microseconds last_time = get_earliest_time(plan_.end);
    for (const DumpedPacket& packet : packets) last_time = std::max(last_time, packet.unix_time);
    if (has_bye() && *answer.complete_until >= last_time + kSilence - tolerance_ &&
        *answer.complete_until <= answer.sealed_at + tolerance_)
      return;
    add_violation(
        Violation::kInvalidAnswer,
        fmt::format("an early seal at {:.6f} s has complete_until {:.6f} s, expected a BYE and {:.6f} s",
                    to_seconds(answer.sealed_at - start_time_),
                    to_seconds(*answer.complete_until - start_time_),
                    to_seconds(last_time + kSilence - start_time_)));
  }

  void check_losses(const std::vector<ReportedGap>& gaps, const std::vector<ReportedGap>& possible_gaps,
                    Microseconds complete_until) {
    std::vector<ReportedGap> explained_gaps;
    std::vector<ReportedGap> unexplained_gaps;
    for (const ReportedGap& gap : gaps)
      (is_caused_by_outage(gap) ? explained_gaps : unexplained_gaps).push_back(gap);
    for (size_t index = 0; index < expected_.size(); ++index) {
      const ExpectedObservation& observation = expected_[index];
      if (get_latest_time(observation.time) + tolerance_ >= complete_until) continue;
      const auto is_in_gap = [&](const ReportedGap& gap) {
        return is_missing(index) ? may_be_inside(observation, gap.window)
                                 : is_inside(observation, gap.window);
      };
      const bool is_explained = std::ranges::any_of(explained_gaps, [&](const ReportedGap& gap) {
        return is_in_gap(gap) && explains_observation(gap, observation);
      });
      report_.gap_observation_count += std::ranges::any_of(unexplained_gaps, is_in_gap) ||
                                       (!is_explained && std::ranges::any_of(explained_gaps, is_in_gap));
      if (!is_missing(index)) continue;
      ++report_.missing_observation_count;
      if (std::ranges::any_of(gaps, is_in_gap)) {
        report_.withheld_observation_count += !is_explained;
        if (!can_link_legs(observation)) continue;
        has_explained_message_gap_ |= is_explained;
        has_signaling_outage_ |= may_be_in_outage(observation);
      } else if (!is_unrecognizable(observation) &&
                 std::ranges::none_of(possible_gaps, [&](const ReportedGap& gap) {
                   return is_in_possible_gap(observation, gap);
                 })) {
        add_violation(Violation::kSilentLoss, describe_observation(observation));
      }
    }
  }

  void check_gap(const ReportedGap& gap) {
    uint64_t missing_count = 0;
    std::string first_missing;
    for (size_t index = 0; index < expected_.size(); ++index) {
      if (!is_missing(index) || !may_be_inside(expected_[index], gap.window)) continue;
      if (missing_count++ == 0) first_missing = ", without " + describe_observation(expected_[index]);
    }
    const std::string detail = fmt::format("{} gap on {} from {:.6f} to {:.6f} s{}", gap.reason,
                                           gap.window.node, to_seconds(gap.window.start - start_time_),
                                           to_seconds(gap.window.end - start_time_), first_missing);
    add_occurrence(report_.gaps_by_reason[gap.reason], missing_count, detail);
    // A call without a BYE might continue after the end of a capture file.
    if (missing_count > 0 || is_caused_by_outage(gap) || (gap.reason == "end_of_input" && lacks_bye()))
      return;
    if (gap.reason == "ambiguous") {
      // An ambiguous packet gives a gap in each candidate call, of which only one lacks it.
      const Microseconds start = gap.window.start - start_time_ - tolerance_ - options_.max_lateness;
      if (has_packet_of_other_call(model_, index_, start, gap.window.end - start_time_ + tolerance_,
                                   gap.message))
        return;
      report_.has_needless_ambiguous_gap = true;
      if (!options_.checks_ambiguous_gaps) return;
    }
    add_violation(Violation::kNeedlessGap, detail);
  }

  void check_legs(const std::vector<std::string>& call_ids) {
    const std::set<std::string> reported(call_ids.begin(), call_ids.end());
    const std::set<std::string> expected(plan_.call_ids.begin(), plan_.call_ids.end());
    // An outage during the setup or shortly before it can hide the INVITE of another possible parent.
    const NodeWindow setup{.start = get_earliest_time(plan_.packets[0].time) - kTransactionTimeout,
                           .end = get_earliest_time(model_.get_calls()[index_].setup_end)};
    const bool may_lack_legs =
        has_signaling_outage_ || (has_explained_message_gap_ && overlaps_outage({setup}));
    if (may_lack_legs ? std::ranges::includes(expected, reported)
                      : reported == expected && call_ids[0] == plan_.call_ids[0])
      return;
    add_violation(Violation::kWrongLegs,
                  fmt::format("call_ids is [{}], expected [{}]", fmt::join(call_ids, ", "),
                              fmt::join(plan_.call_ids, ", ")));
  }

  void check_seal_delay(Microseconds sealed_at) {
    if (!options_.checks_seal_delay) return;
    const Microseconds delay = sealed_at - get_earliest_time(plan_.end);
    report_.seal_delays.push_back(delay);
    if (sealed_at > get_latest_time(plan_.end) + kMaxSealDelay + tolerance_) {
      add_violation(Violation::kLateSeal, fmt::format("sealed {:.3f} s after its end", to_seconds(delay)));
    }
  }

  void score_findings(std::string_view kind, const ReportedCall& answer) {
    const auto label = std::ranges::find(plan_.faults, kind, &FaultLabel::kind);
    const bool is_expected = label != plan_.faults.end();
    FindingScore score;
    for (const FaultLabel& finding : answer.findings) {
      if (finding.kind != kind) continue;
      if (is_expected && (label->node.empty() || label->node == finding.node || options_.is_single_file) &&
          (label->direction.empty() || label->direction == finding.direction)) {
        score.true_positive_count = 1;
      } else {
        score.false_positive_count = 1;
        score.examples = {format_example(fmt::format("unexpected finding on node \"{}\" in direction \"{}\"",
                                                     finding.node, finding.direction))};
      }
    }
    if (is_expected && label->is_optional) {
      score.true_positive_count = 0;
    } else if (is_expected && score.true_positive_count == 0) {
      score.false_negative_count = 1;
      score.examples.push_back(format_example(
          fmt::format("no finding on node \"{}\" in direction \"{}\"", label->node, label->direction)));
    }
    if (is_expected || score.false_positive_count > 0) report_.findings[std::string(kind)] = score;
  }

  const TrafficModel& model_;
  const Topology& topology_;
  const CheckOptions& options_;
  CallIndex index_;
  CallPlan plan_;
  Microseconds start_time_;
  Microseconds tolerance_;

  std::vector<ReportedGap> gaps_;
  std::set<std::string> named_machines_;  // Set only if the manifest has possible gaps.
  std::vector<ExpectedObservation> expected_;
  std::vector<int> dump_positions_;  // Of each expected observation.
  // A message was lost in an outage and is inside a gap. The manifest may then lack a leg.
  bool has_signaling_outage_ = false;
  bool has_explained_message_gap_ = false;  // A message is missing inside a gap that an outage explains.
  CheckReport report_{.call_count = 1};
};

}  // namespace

Lateness get_lateness(CallIndex index, Microseconds planned_time, const CheckOptions& options) {
  if (options.send_logs.empty()) return {0, options.max_lateness};
  Lateness lateness{.min = kNever};
  for (const SendLog& log : options.send_logs)
    lateness = merge_bounds(lateness, log.get_lateness(index, planned_time));
  return {lateness.min, std::min(lateness.max + kMaxHookDelay, options.max_lateness)};
}

std::string get_machine_name(const std::string& node, Microseconds unix_time,
                             const std::vector<NodeWindow>& standby_windows) {
  const bool is_on_standby = std::ranges::any_of(standby_windows, [&](const NodeWindow& window) {
    return window.start <= unix_time && unix_time <= window.end && window.node == node;
  });
  return is_on_standby ? node + kStandbySuffix : node;
}

bool is_call_machine(const TrafficModel& model, CallIndex index, std::string_view machine) {
  return std::ranges::any_of(model.list_call_nodes(index), [&](int node) {
    return model.get_topology().get_nodes()[node].name == machine.substr(0, machine.find(kStandbySuffix));
  });
}

bool has_capturable_invite(const TrafficModel& model, CallIndex index, const CheckOptions& options) {
  return CallChecker(model, index, options).has_capturable_invite();
}

bool is_excused_early_seal(const TrafficModel& model, CallIndex index, const ReportedCall& answer,
                           const CheckOptions& options) {
  return !answer.is_end_confirmed && CallChecker(model, index, options).is_excused_early_seal(answer);
}

bool lists_hiding_outage(const TrafficModel& model, CallIndex index, const ReportedCall& answer,
                         const CheckOptions& options) {
  return CallChecker(model, index, options).lists_hiding_outage(answer);
}

CheckReport check_call(const TrafficModel& model, CallIndex index, std::string_view answer_json,
                       std::string_view pcapng, const CheckOptions& options) {
  CallChecker checker(model, index, options);
  try {
    checker.check_answer(parse_reported_call(answer_json), pcapng);
  } catch (const std::exception& error) {
    checker.add_violation(Violation::kInvalidAnswer, error.what());
  }
  if (options.on_violation && !checker.get_report().violations.empty())
    options.on_violation(index, answer_json, pcapng);
  return checker.get_report();
}

CheckReport report_failed_call(const TrafficModel& model, CallIndex index, Violation violation,
                               std::string_view detail) {
  const CheckOptions options;
  CallChecker checker(model, index, options);
  checker.add_violation(violation, detail);
  return checker.get_report();
}

}  // namespace callcap::traffic
