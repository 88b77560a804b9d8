#include "signaling/recording_evidence.h"

#include "signaling/call_members.h"

namespace callcap::signaling {
namespace {

// Covers the error of cluster time, and the tick in which a node assigns a digit to its call.
constexpr Duration kWatermarkMargin = 300 * kMillisecond;
// The packets of a call can trail the end of its leg by this long.
constexpr Duration kMaxTrailingTime = 10 * kSecond;

// Returns the time of the earliest response whose sender has not contributed the selectors of its own
// INVITEs, for the packets from `time` on.
Timestamp find_unconfirmed_response(const Leg& leg, Timestamp time) {
  const Timestamp call_start = leg.get_packet_identity().call_start;
  Timestamp earliest_time = kMaxTimestamp;
  for (const ResponseConfirmation& confirmation : leg.selection.confirmations) {
    const bool is_of_previous_call = confirmation.time + kOrderingMargin < call_start && call_start <= time;
    if (!confirmation.is_confirmed && !is_of_previous_call)
      earliest_time = std::min(earliest_time, confirmation.time);
  }
  return earliest_time;
}

// True if the leg of the packets in `range` was removed, and a later call has created `leg`.
bool is_of_later_call(const Leg& leg, const TimeRange& range) {
  const auto is_earlier = [&](const ResponseConfirmation& entry) { return entry.time < leg.call_start; };
  return range.end + kEndedLegTimeout < leg.call_start && leg.previous_calls.empty() &&
         std::ranges::none_of(leg.selection.confirmations, is_earlier);
}

// Returns the time of the earliest command of an undecided stream on which the packets in `range` depend, or
// kMaxTimestamp.
Timestamp find_uncertain_command(const std::vector<RecordingSelector>& selectors, const TimeRange& range) {
  Timestamp earliest_time = kMaxTimestamp;
  for (const RecordingSelector& command : selectors) {
    const auto replaces_command = [&](const RecordingSelector& other) {
      const bool is_copy = other.key == command.key && std::abs(other.time - command.time) < kMaxDigitDelay;
      return other.is_command() && !other.is_uncertain &&
             (is_copy || (command.time < other.time && other.time <= range.start));
    };
    if (command.is_uncertain && command.time < range.end && std::ranges::none_of(selectors, replaces_command))
      earliest_time = std::min(earliest_time, command.time);
  }
  return earliest_time;
}

void append_losses(const LossHistory& history, const TimeRange& window, std::vector<TimeRange>& losses) {
  for (const TimeRange& loss : history.get_ranges()) {
    if (const TimeRange overlap = intersect_ranges(loss, window); !overlap.is_empty())
      losses.push_back(overlap);
  }
}

// Adds what the members of a call can have missed or not yet reported, for the packets in one range.
class EvidenceBuilder {
 public:
  EvidenceBuilder(const TrackerState& state, const TimeRange& range, RecordingEvidence& evidence)
      : state_(state), range_(range), evidence_(evidence) {}

  // True if some of the evidence that is missing can still arrive.
  bool is_waiting() const { return is_waiting_; }

  void wait_for_selectors(Timestamp known_until) {
    limit_selectors(known_until);
    is_waiting_ |= known_until < range_.end;
  }

  void wait_for_commands(CommandCoverage& commands, Timestamp known_until) {
    commands.known_until = std::min(commands.known_until, known_until);
    is_waiting_ |= known_until < range_.end;
  }

  void add_transferring_member(const CallMember& member, const ReportedCoverage& coverage) {
    const HepCoverage* copies = find_copies(member, coverage);
    // A sender that is not verified has no watermark while it is idle.
    const Timestamp known_until = get_known_until(member, coverage, copies && copies->is_verified);
    if (known_until < member.range.end) wait_for_selectors(known_until);
    for (const LossHistory* losses : {&coverage.lost_updates, &coverage.signaling_losses}) {
      if (const TimeRange loss = losses->find_overlap(member.range); !loss.is_empty())
        limit_selectors(loss.start);
    }
  }

  void add_commanding_member(const CallMember& member, const ReportedCoverage& coverage) {
    CommandCoverage& commands = member.is_media ? evidence_.rtp_commands : evidence_.sip_commands;
    const Timestamp known_until = get_known_until(member, coverage, member.hep_sender_key != 0);
    if (known_until < member.range.end && member.range.end <= range_.start) {
      // A node that has left the call may never report, so a later command ends the doubt.
      commands.losses.push_back({known_until, member.range.end});
    } else if (known_until < member.range.end) {
      wait_for_commands(commands, known_until);
    }
    for (const LossHistory* losses : {&coverage.lost_updates, &coverage.signaling_losses,
                                      member.is_media ? &coverage.media_losses : &coverage.decryption_losses})
      append_losses(*losses, member.range, commands.losses);
    if (const HepCoverage* copies = find_copies(member, coverage))
      append_losses(copies->outages, member.range, commands.losses);
  }

 private:
  static const HepCoverage* find_copies(const CallMember& member, const ReportedCoverage& coverage) {
    const auto entry = coverage.hep_coverage.find(member.hep_sender_key);
    return entry == coverage.hep_coverage.end() ? nullptr : &entry->second;
  }

  void limit_selectors(Timestamp time) {
    evidence_.selectors_known_until = std::min(evidence_.selectors_known_until, time);
  }

  // The copy of the message that has ended a member shows that the earlier ones were sent.
  Timestamp get_known_until(const CallMember& member, const ReportedCoverage& coverage,
                            bool needs_copies) const {
    Timestamp time =
        member.node == state_.options.node ? kMaxTimestamp : coverage.watermark - kWatermarkMargin;
    if (needs_copies && member.is_open()) {
      const HepCoverage* copies = find_copies(member, coverage);
      time = std::min(time, copies ? copies->watermark : 0);
    }
    return std::max(time, member.range.start);
  }

  const TrackerState& state_;
  const TimeRange range_;
  RecordingEvidence& evidence_;
  bool is_waiting_ = false;
};

}  // namespace

std::shared_ptr<RecordingEvidence> make_recording_evidence(const TrackerState& state, const LegId& id,
                                                           const TimeRange& range,
                                                           CoverageFinder find_coverage) {
  const SelectorFilter& filter = state.selector_filter;
  const Leg* leg = state.legs.find_leg(id);
  if (!leg || is_of_later_call(*leg, range)) {
    if (!filter.needs_confirmation()) return nullptr;
    return std::make_shared<RecordingEvidence>(
        RecordingEvidence{.call_start = {0, state.now}, .is_provisional = filter.has_exclusions});
  }
  const RecordingSelection& selection = leg->selection;
  const Timestamp call_start = std::min(leg->call_start, selection.root_start);
  RecordingEvidence evidence{.is_confirmed = selection.is_confirmed,
                             .is_encrypted = leg->has_encrypted_media,
                             .call_start = {leg->is_start_missed ? 0 : call_start, call_start}};
  EvidenceBuilder builder(state, range, evidence);
  builder.wait_for_selectors(find_unconfirmed_response(*leg, range.start));
  const bool is_pausable = may_be_pausable(state, selection);
  for (const CallMember& member : selection.members) {
    if (member.lacks_invite && range.start - kMaxTrailingTime < member.range.end)
      builder.wait_for_selectors(0);
    if (member.is_complete || range.end <= member.range.start) continue;
    if (member.can_transfer && range.start < member.range.end)
      builder.add_transferring_member(member, find_coverage(member.node));
    if (is_pausable && (!member.is_media || !filter.dtmf_commands.empty()))
      builder.add_commanding_member(member, find_coverage(member.node));
  }
  const bool is_selection_known = selection.is_confirmed && range.end <= evidence.selectors_known_until;
  if (!selection.has_selectors() && (is_selection_known || !filter.needs_confirmation())) return nullptr;
  if (is_pausable) {
    builder.wait_for_commands(evidence.rtp_commands, find_uncertain_command(selection.selectors, range));
    // The call can be older than the node's filter, or than its upgrade from a release that saved no pause.
    const TimeRange undecoded_times = {leg->call_start,
                                       find_coverage(state.options.node).digits_decoded_since};
    if (!undecoded_times.is_empty()) evidence.rtp_commands.losses.push_back(undecoded_times);
  }
  if (is_pausable && std::ranges::all_of(selection.members, &CallMember::is_media)) {
    // No SIP node has joined yet, or they run a release that names no members.
    evidence.sip_commands.known_until = leg->has_sip ? state.now : 0;
    for (const LegPeer& peer : leg->peers) {
      evidence.sip_commands.known_until =
          std::max(evidence.sip_commands.known_until, find_coverage(state.node_names[peer.node]).watermark);
    }
  }
  evidence.selectors = selection.selectors;
  std::ranges::copy_if(
      leg->digit_packets, std::back_inserter(evidence.digit_packets),
      [&](const DigitPackets& packets) { return !intersect_ranges(packets.times, range).is_empty(); });
  evidence.is_provisional = filter.has_exclusions && (builder.is_waiting() || !selection.is_confirmed);
  return std::make_shared<RecordingEvidence>(std::move(evidence));
}

}  // namespace callcap::signaling
