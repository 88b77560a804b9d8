#include "rules/pause_ranges.h"

#include "protocol/digit_decoders.h"

namespace callcap {
namespace {

struct Command {
  Timestamp time = 0;
  bool is_pause = false;
  bool is_dtmf = false;

  auto operator<=>(const Command&) const = default;
};

// A command within a loss can precede one that is lost, so it resumes nothing.
std::vector<Command> list_commands(const pb::Rule& rule, const RecordingEvidence& evidence) {
  std::vector<TimeRange> ranges = evidence.sip_commands.losses;
  if (!rule.pause_dtmf().empty())
    ranges.insert(ranges.end(), evidence.rtp_commands.losses.begin(), evidence.rtp_commands.losses.end());
  const RangeSet losses = RangeSet::from_ranges(std::move(ranges));
  std::vector<Command> commands;
  for (const TimeRange& loss : losses.get_ranges()) commands.push_back({loss.start, /*is_pause=*/true});
  const std::array pause_keys = {make_header_key(rule.pause_header()), make_dtmf_key(rule.pause_dtmf())};
  const std::array resume_keys = {make_header_key(rule.resume_header()), make_dtmf_key(rule.resume_dtmf()),
                                  kCallStartKey};
  for (const RecordingSelector& selector : evidence.selectors) {
    if (!selector.is_command()) continue;
    const bool is_pause = std::ranges::count(pause_keys, selector.key) > 0;
    const bool is_resume = std::ranges::count(resume_keys, selector.key) > 0 && !selector.is_uncertain &&
                           !losses.contains_range({selector.time, selector.time + 1});
    if (is_pause || is_resume) commands.push_back({selector.time, is_pause, selector.key == resume_keys[1]});
  }
  std::ranges::sort(commands);
  return commands;
}

}  // namespace

RangeSet list_pauses(const pb::Rule& rule, const RecordingEvidence& evidence) {
  const std::vector<Command> commands = list_commands(rule, evidence);
  RangeSet pauses;
  for (size_t index = 0; index < commands.size(); ++index) {
    if (!commands[index].is_pause) continue;
    size_t end_index = index + 1;
    // A later hop has the digits before the resume command until its own copy of that command.
    while (end_index + 1 < commands.size() && commands[end_index].is_dtmf &&
           commands[end_index + 1].is_dtmf &&
           commands[end_index + 1].time < commands[index + 1].time + kMaxDigitDelay)
      ++end_index;
    pauses.add_range(
        {commands[index].time, end_index < commands.size() ? commands[end_index].time : kMaxTimestamp});
  }
  // Repeated and redundant packets carry a digit beyond the resume command.
  RangeSet result = pauses;
  for (const DigitPackets& packets : evidence.digit_packets) {
    if (pauses.contains_range({packets.start, packets.start + 1})) result.add_range(packets.times);
  }
  return result;
}

}  // namespace callcap
