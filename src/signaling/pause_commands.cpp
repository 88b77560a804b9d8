#include "signaling/pause_commands.h"

#include "protocol/dtmf.h"
#include "protocol/text.h"

namespace callcap::signaling {
namespace {

using Kind = RecordingSelector::Kind;

constexpr size_t kMaxChannelCount = 32;
constexpr size_t kMaxDigitPacketsCount = 256;
// The copies of an RTP command that several capture points see within this time are one selector.
constexpr Duration kCommandResolution = 50 * kMillisecond;
// Between the packets of one digit, or of one message.
constexpr Duration kMaxPacketInterval = 200 * kMillisecond;

DigitChannel& open_channel(Leg& leg, uint64_t key) {
  std::vector<DigitChannel>& channels = leg.digit_channels;
  if (const auto known = std::ranges::find(channels, key, &DigitChannel::key); known != channels.end())
    return *known;
  if (channels.size() == kMaxChannelCount) channels.erase(channels.begin());
  return channels.emplace_back(DigitChannel{key});
}

void add_digit_packets(Leg& leg, const DigitPackets& packets) {
  for (DigitPackets& known : leg.digit_packets) {
    if (known.start != packets.start || known.times.end + kMaxPacketInterval < packets.times.start) continue;
    known.times = enclose_ranges(known.times, packets.times);
    return;
  }
  if (leg.digit_packets.size() == kMaxDigitPacketsCount) leg.digit_packets.erase(leg.digit_packets.begin());
  leg.digit_packets.push_back(packets);
}

// Returns the keys of the commands that the digit completes.
std::vector<uint64_t> match_digit(const TrackerState& state, Leg& leg, DigitChannel& channel, char digit,
                                  bool is_new, const DigitPackets& packets) {
  std::vector<uint64_t> keys;
  if (is_new) {
    std::ranges::transform(match_dtmf_digit(channel.prefix, digit, state.selector_filter.dtmf_commands),
                           std::back_inserter(keys), make_dtmf_key);
    if (!keys.empty()) channel.command_time = packets.start;
  }
  if (packets.start != channel.command_time && packets.start + 1 < packets.times.end)
    add_digit_packets(leg, packets);
  return keys;
}

// True if `event` starts a call whose caller has used the LegId before.
bool follows_previous_call(const TrackerState& state, const Leg& leg, const SipEvent& event) {
  return event.message.is_initial_invite() && event.hop.source.node == kNoNode && leg.start == state.now &&
         !leg.previous_calls.empty() && leg.previous_calls.back().open_state.empty() &&
         leg.inherited_negotiations.empty() && leg.parents.empty();
}

}  // namespace

std::vector<RecordingSelector> find_commands(const TrackerState& state, Leg& leg, const SipEvent& event) {
  const SelectorFilter& filter = state.selector_filter;
  const SipMessage& message = event.message;
  std::vector<RecordingSelector> commands;
  if (!filter.has_commands()) return commands;
  const SendTime& send_time = event.hop.send_time;
  const Timestamp time = send_time.is_late() ? std::min(send_time.timestamp, state.now) : state.now;
  const auto add_command = [&](uint64_t key) {
    // Equal for the retransmissions of a message, and on every hop of a proxy. Calls that reuse a LegId can
    // repeat the other values.
    // A transaction can have several provisional responses with one status, of which only the last is
    // repeated.
    const int64_t response_time = message.status / 100 == 1 ? time / kCommandResolution : 0;
    const uint64_t message_id =
        state.make_key(message.call_id, message.from_tag, message.sequence_number, message.status,
                       leg.selection.find_call_start(), response_time);
    commands.push_back({Kind::kCommand, std::to_string(message_id), key, time});
  };
  if (leg.selection.has_commands() && follows_previous_call(state, leg, event)) add_command(kCallStartKey);
  if (message.is_initial_invite() && leg.start == state.now) leg.digit_channels.clear();
  if (!filter.command_keys.empty()) {
    visit_header_keys(message, [&](uint64_t key) {
      if (std::ranges::binary_search(filter.command_keys, key)) add_command(key);
    });
  }
  const uint64_t channel_key = state.make_key(message.from_tag);
  uint32_t duration_ms = 0;
  if (message.is_request() ? parse_info_body(message, duration_ms).empty()
                           : std::ranges::count(leg.digit_channels, channel_key, &DigitChannel::key) == 0)
    return commands;
  DigitChannel& channel = open_channel(leg, channel_key);
  for (const DecodedDigit& digit : channel.decoder.decode_message(time, message)) {
    const TimeRange times = {std::max(digit.start, state.now - kMaxPacketInterval), state.now + 1};
    std::ranges::for_each(match_digit(state, leg, channel, digit.digit, digit.is_new, {digit.start, times}),
                          add_command);
  }
  return commands;
}

std::vector<RecordingSelector> find_commands(const TrackerState& state, Leg& leg, const RtpDigit& digit) {
  DigitChannel& channel = open_channel(leg, digit.channel + digit.is_uncertain);
  std::vector<RecordingSelector> commands;
  for (const uint64_t key :
       match_digit(state, leg, channel, digit.digit, digit.is_new, {digit.start, digit.packet_times})) {
    commands.push_back({.kind = Kind::kCommand,
                        .value = std::to_string(digit.start / kCommandResolution),
                        .key = key,
                        .time = digit.start,
                        .is_uncertain = digit.is_uncertain});
  }
  return commands;
}

void visit_header_keys(const SipMessage& message, absl::FunctionRef<void(uint64_t)> visitor) {
  std::string_view headers = message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (!is_selectable_header(header->name)) continue;
    const std::string_view whole_value = text::trim_space(header->value);
    visitor(make_header_key(header->name, whole_value));
    for (std::string_view values = whole_value; !values.empty();) {
      const std::string_view value = text::trim_space(remove_sip_parameters(take_sip_value(values)));
      if (value != whole_value) visitor(make_header_key(header->name, value));
    }
  }
}

}  // namespace callcap::signaling
