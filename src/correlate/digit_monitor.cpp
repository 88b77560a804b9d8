#include "correlate/digit_monitor.h"

#include "protocol/dtmf.h"
#include "protocol/key_hash.h"
#include "protocol/payload_format.h"
#include "protocol/text.h"

namespace callcap {
namespace {

constexpr uint8_t kFirstDynamicPayloadType = 96;
// Allows for a header extension, padding, and several events.
constexpr uint16_t kEventSizeLimit = 128;
// For a payload type that no SDP has named: one event, and as many zeros.
constexpr uint16_t kUnnamedEventSizeLimit = 2 * kDtmfEventSize + 1;
constexpr size_t kMaxDecoderCount = 50'000;
constexpr size_t kMaxPendingDigitCount = 100'000;
// Of one endpoint.
constexpr size_t kMaxExaminedBindingCount = 8;
constexpr Duration kDecoderTimeout = kMinute;
// After this time, every call that may own a stream gets its digits.
constexpr Duration kAttributionTimeout = 500 * kMillisecond;
constexpr Duration kMaxPendingTime = 5 * kMinute;

void add_formats(std::string_view rtp_maps, EventFormats& formats) {
  while (!rtp_maps.empty()) {
    const std::string_view line = text::take_line(rtp_maps);
    std::string_view value = line;
    const std::optional<uint8_t> type = text::parse_number<uint8_t>(text::take_word(value));
    if (!type || *type >= formats.event_types.size()) continue;
    const PayloadFormat format = find_payload_format(line, *type, /*is_sent=*/false);
    (format.is_event()                                 ? formats.event_types
     : text::equals_ignoring_case(format.codec, "red") ? formats.redundancy_types
                                                       : formats.audio_types)
        .set(*type);
  }
}

}  // namespace

void DigitMonitor::set_enabled(bool enables) {
  if (!enables) return size_limits_.fill(0);
  for (uint16_t& limit : std::span(size_limits_).subspan(kFirstDynamicPayloadType))
    limit = std::max(limit, kUnnamedEventSizeLimit);
}

void DigitMonitor::add_payload_types(std::string_view rtp_maps) {
  if (!is_enabled()) return;
  EventFormats formats;
  add_formats(rtp_maps, formats);
  for (size_t type = 0; type < size_limits_.size(); ++type) {
    if (formats.event_types[type]) size_limits_[type] = std::max(size_limits_[type], kEventSizeLimit);
    if (formats.redundancy_types[type]) size_limits_[type] = UINT16_MAX;
  }
}

EventFormats DigitMonitor::find_formats(const Stream& stream, uint8_t payload_type,
                                        size_t payload_size) const {
  EventFormats formats;
  add_formats(stream.ranges.back().descriptor.rtp_maps, formats);
  const auto bindings = state_.bindings.find_bindings(stream.get_local_endpoint());
  const auto is_named = [&] {
    return formats.may_have_events(payload_type) || formats.audio_types[payload_type];
  };
  // The descriptor can be older than a re-INVITE.
  for (size_t index = bindings.size() - std::min(bindings.size(), kMaxExaminedBindingCount);
       index < bindings.size(); ++index) {
    const Verdict& verdict = stream.ranges.back().verdict;
    if (!verdict.is_attributed() || verdict.is_attributed_to(bindings[index]->call))
      add_formats(bindings[index]->rtp_maps, formats);
  }
  // The SDP can be late, or be that of another leg whose numbers a relay does not translate.
  if (!is_named() && payload_size < kUnnamedEventSizeLimit) formats.event_types.set(payload_type);
  return formats;
}

void DigitMonitor::add_packet(const Stream& stream, ByteView packet) {
  const uint8_t payload_type = parse_rtp_header(packet).payload_type;
  const EventFormats formats = find_formats(stream, payload_type, get_rtp_payload(packet).size());
  if (!formats.may_have_events(payload_type)) return;
  StreamKey key = stream.key;
  key.sequence_space = 0;
  const TimeRange times = {state_.now, state_.now + 1};
  if (pending_digits_.size() >= kMaxPendingDigitCount ||
      (decoders_.size() >= kMaxDecoderCount && !decoders_.contains(key))) {
    loss_ = enclose_ranges(loss_, times);
    return;
  }
  StreamDecoder& entry = decoders_[key];
  entry.last_time = state_.now;
  // A sender can change its SSRC between the digits of a command.
  key.ssrc = 0;
  const uint64_t channel = hash_values(state_.options.hash_key, key);
  for (const DecodedDigit& digit : entry.decoder.decode_packet(state_.now, packet, formats))
    pending_digits_.push_back({stream.id, {channel, digit.digit, digit.is_new, digit.start, times}});
}

bool DigitMonitor::assign_digit(PendingDigit& pending, Tracker& tracker) const {
  const StreamHistory* stream = state_.streams.find_history(pending.stream);
  if (!stream) return true;
  RtpDigit& digit = pending.digit;
  const StreamRange& range = stream->find_range(digit.packet_times.start);
  if (range.state != StreamRange::State::kPending && range.verdict.is_attributed()) {
    digit.is_uncertain = false;
    if (!range.verdict.is_shed) tracker.add_rtp_digit(range.verdict.get_call().leg, digit);
    return true;
  }
  const bool is_final = range.state == StreamRange::State::kFinal;
  const Duration age = state_.now - digit.packet_times.start;
  if ((is_final || age >= kAttributionTimeout) && !std::exchange(digit.is_uncertain, true)) {
    std::vector<LegId> legs = range.verdict.candidates;
    const auto bindings = state_.bindings.find_bindings(stream->get_local_endpoint());
    if (legs.empty() && !is_final && bindings.size() <= kMaxExaminedBindingCount) {
      for (const MediaBinding* binding : bindings) {
        if (binding->range.contains(digit.start) && std::ranges::count(legs, binding->call.leg) == 0)
          legs.push_back(binding->call.leg);
      }
    }
    for (const LegId& leg : legs) tracker.add_rtp_digit(leg, digit);
  }
  return is_final || age >= kMaxPendingTime;
}

TimeRange DigitMonitor::assign_digits(Tracker& tracker) {
  std::vector<PendingDigit> digits = std::exchange(pending_digits_, {});
  for (PendingDigit& pending : digits) {
    if (!assign_digit(pending, tracker)) pending_digits_.push_back(pending);
  }
  if (state_.now % kSliceDuration == 0) {
    std::erase_if(decoders_,
                  [&](const auto& entry) { return entry.second.last_time + kDecoderTimeout < state_.now; });
  }
  return std::exchange(loss_, {});
}

}  // namespace callcap
