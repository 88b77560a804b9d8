#include "protocol/digit_decoders.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/dtmf.h"

namespace callcap {
namespace {

constexpr uint8_t kEndBit = 0x80;
// Of each history of a decoder. A packet that follows this many later ones counts as a new digit.
constexpr size_t kMaxHistorySize = 256;
// After these, a sender repeats its request with a new CSeq.
constexpr std::array kRetryStatuses = {401, 407, 408, 491, 500, 503, 504};

template <typename T>
T& append_to_history(std::vector<T>& history, T entry) {
  if (history.size() == kMaxHistorySize) history.erase(history.begin());
  return history.emplace_back(entry);
}

bool has_end_bit(ByteView event) { return (event[1] & kEndBit) != 0; }

bool is_later_packet(uint16_t sequence_number, uint16_t other) {
  return static_cast<int16_t>(sequence_number - other) > 0;
}

// Returns the header and payload of each block of a redundant payload (RFC 2198), or none if it is malformed.
std::vector<std::pair<RtpHeader, ByteView>> list_redundant_blocks(const RtpHeader& header, ByteView payload) {
  constexpr size_t kBlockHeaderSize = 4;
  constexpr uint8_t kFollowsBit = 0x80;
  size_t header_size = 0;
  while (header_size < payload.size() && (payload[header_size] & kFollowsBit) != 0)
    header_size += kBlockHeaderSize;
  if (header_size >= payload.size()) return {};
  std::vector<std::pair<RtpHeader, ByteView>> blocks;
  ByteView data = payload.subspan(header_size + 1);
  for (size_t offset = 0; offset <= header_size; offset += kBlockHeaderSize) {
    RtpHeader block_header = header;
    block_header.payload_type = payload[offset] & ~kFollowsBit;
    size_t size = data.size();
    if (offset < header_size) {
      const uint32_t word = load_be32(&payload[offset]);
      block_header.timestamp -= word >> 10 & 0x3fff;
      block_header.has_marker = false;
      size = word & 0x3ff;
      if (size > data.size()) return {};
    }
    blocks.emplace_back(block_header, data.first(size));
    data = data.subspan(size);
  }
  return blocks;
}

}  // namespace

std::vector<DecodedDigit> RtpDigitDecoder::decode_packet(Timestamp time, ByteView packet,
                                                         const EventFormats& formats) {
  const RtpHeader header = parse_rtp_header(packet);
  const ByteView payload = get_rtp_payload(packet);
  const bool is_redundant = formats.redundancy_types[header.payload_type];
  // Legs can give one payload type to different formats.
  const bool may_be_audio = formats.audio_types[header.payload_type];
  std::vector<DecodedDigit> digits;
  if (payload.size() == kDtmfEventSize || (!is_redundant && !may_be_audio)) {
    if (formats.event_types[header.payload_type]) decode_events(time, header, payload, digits);
  } else if (!may_be_audio) {
    for (const auto& [block_header, block] : list_redundant_blocks(header, payload)) {
      if (formats.event_types[block_header.payload_type]) decode_events(time, block_header, block, digits);
    }
  }
  return digits;
}

// A payload can have consecutive events (RFC 4733, 2.5.1.5), and some senders append zeros.
void RtpDigitDecoder::decode_events(Timestamp time, RtpHeader header, ByteView payload,
                                    std::vector<DecodedDigit>& digits) {
  while (payload.size() > kDtmfEventSize && payload.back() == 0 &&
         (payload.size() % kDtmfEventSize != 0 || load_be32(payload.last(kDtmfEventSize).data()) == 0))
    payload = payload.first(payload.size() - (payload.size() % kDtmfEventSize != 0 ? 1 : kDtmfEventSize));
  if (payload.size() % kDtmfEventSize != 0) return;
  for (size_t offset = kDtmfEventSize; offset < payload.size(); offset += kDtmfEventSize) {
    if (!has_end_bit(payload.subspan(offset - kDtmfEventSize))) return;
  }
  for (; !payload.empty(); payload = payload.subspan(kDtmfEventSize)) {
    const uint16_t duration = load_be16(&payload[2]);
    if (payload[0] < kDtmfDigits.size()) {
      const Segment segment = find_segment(header, payload);
      RtpHeader first_header = header;
      first_header.timestamp = segment.event_timestamp;
      first_header.timestamp = find_event_timestamp(first_header, payload);
      Event* known = find_event(first_header, payload);
      Event& event = known ? *known
                           : append_to_history(events_, {first_header.timestamp, payload[0], event_count_++,
                                                         time, header.sequence_number});
      if (has_end_bit(payload) && !std::exchange(event.has_ended, true))
        event.end_sequence_number = header.sequence_number;
      digits.push_back({kDtmfDigits[payload[0]], event.id, known == nullptr, event.start,
                        segment.earlier_duration + duration, header.payload_type});
    }
    header.timestamp += duration;
  }
}

// An event that has not ended continues with a new timestamp in its next segment (RFC 4733, 2.5.1.3). Some
// senders also advance the timestamp in each packet.
RtpDigitDecoder::Segment RtpDigitDecoder::find_segment(const RtpHeader& header, ByteView payload) {
  // The last packets of a segment can be lost.
  constexpr uint16_t kMinSegmentDuration = 0xe000;
  Segment segment{header.timestamp, payload[0], header.timestamp, 0, load_be16(&payload[2])};
  const Segment* previous = open_segment_.empty() ? nullptr : &open_segment_.front();
  const uint32_t offset = previous ? header.timestamp - previous->timestamp : 0;
  const auto known = std::ranges::find_if(segments_, [&](const Segment& other) {
    return other.timestamp == segment.timestamp && other.code == segment.code;
  });
  if (known != segments_.end()) {
    if (!previous || offset != 0) return *known;
    segment.event_timestamp = known->event_timestamp;
    segment.earlier_duration = known->earlier_duration;
  } else {
    if (previous && !header.has_marker && previous->code == segment.code) {
      const bool is_next_segment = previous->duration >= kMinSegmentDuration &&
                                   segment.duration < previous->duration && offset <= UINT16_MAX + 1;
      if (is_next_segment || (segment.duration >= previous->duration && offset <= segment.duration)) {
        segment.event_timestamp = previous->event_timestamp;
        segment.earlier_duration = previous->earlier_duration + (is_next_segment ? offset : 0);
      }
    }
    append_to_history(segments_, segment);
  }
  open_segment_.assign(has_end_bit(payload) ? 0 : 1, segment);
  return segment;
}

// A transcoder can advance the timestamp of each repeated end packet. No event starts during the previous
// one.
uint32_t RtpDigitDecoder::find_event_timestamp(const RtpHeader& header, ByteView payload) {
  const uint32_t offset = header.timestamp - last_end_.first_timestamp;
  if (!has_end_bit(payload)) {
    if (static_cast<int32_t>(offset) > 0) last_end_ = {};  // The next event has started.
    return header.timestamp;
  }
  const uint32_t last_offset = last_end_.last_timestamp - last_end_.first_timestamp;
  if (load_be32(payload.data()) != last_end_.payload || offset > last_offset + load_be16(&payload[2]) ||
      header.has_marker) {
    last_end_ = {load_be32(payload.data()), header.timestamp, header.timestamp};
  } else if (offset > last_offset) {
    last_end_.last_timestamp = header.timestamp;
  }
  return last_end_.first_timestamp;
}

// The clock of some senders advances only with audio. Only its marker bit then shows that a digit is dialed
// again.
RtpDigitDecoder::Event* RtpDigitDecoder::find_event(const RtpHeader& header, ByteView payload) {
  Event* result = nullptr;
  for (Event& event : events_ | std::views::reverse) {
    if (event.timestamp != header.timestamp || event.code != payload[0]) continue;
    if (!result && header.has_marker && !has_end_bit(payload) && event.has_ended &&
        is_later_packet(header.sequence_number, event.end_sequence_number))
      return nullptr;
    result = &event;
    if (!is_later_packet(event.first_sequence_number, header.sequence_number)) break;
  }
  return result;
}

std::vector<DecodedDigit> InfoDigitDecoder::decode_message(Timestamp time, const SipMessage& message) {
  if (std::ranges::count(kRetryStatuses, message.status) != 0) {
    for (Entry& entry : entries_) {
      if (entry.sequence_number == message.sequence_number && entry.state == State::kSent)
        entry.state = State::kRefused;
    }
  }
  if (!message.is_request()) return {};
  uint32_t duration_ms = 0;
  std::vector<DecodedDigit> digits;
  for (const char digit : parse_info_body(message, duration_ms)) {
    Entry entry{message.sequence_number, static_cast<uint32_t>(digits.size()), digit, digit_count_, time};
    const auto copied = std::ranges::find_if(entries_, [&](const Entry& other) {
      return other.sequence_number == entry.sequence_number && other.index == entry.index;
    });
    if (copied != entries_.end()) {
      digits.push_back({copied->digit, copied->id, /*is_new=*/false, copied->start, duration_ms});
      continue;
    }
    const auto refused = std::ranges::find_if(
        entries_, [&](const Entry& other) { return other.state == State::kRefused && other.digit == digit; });
    const bool is_new = refused == entries_.end();
    if (is_new) {
      ++digit_count_;
    } else {
      refused->state = State::kRepeated;
      entry.id = refused->id;
      entry.start = refused->start;
    }
    append_to_history(entries_, entry);
    digits.push_back({digit, entry.id, is_new, entry.start, duration_ms});
  }
  return digits;
}

}  // namespace callcap
