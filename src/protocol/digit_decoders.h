#pragma once

#include <bitset>
#include <vector>

#include "base/time.h"
#include "protocol/media_packet.h"
#include "protocol/sip.h"

// The only decoders of DTMF digits, so that a recording rule acts on exactly the digits that a call lists.
namespace callcap {

// A relay or gateway passes a digit on within this time.
inline constexpr Duration kMaxDigitDelay = 2 * kSecond;

// One digit, as one packet or message carries it.
struct DecodedDigit {
  char digit = 0;
  uint32_t id = 0;           // Equal for all packets of the digit in one decoder.
  bool is_new = false;       // This is its first packet.
  Timestamp start = 0;       // The time of its first packet.
  uint32_t duration = 0;     // So far. In RTP clock ticks for an event, and otherwise in milliseconds.
  uint8_t payload_type = 0;  // Of an event.
};

// What SDP says about the payload types of a stream. One type can be in several sets.
struct EventFormats {
  std::bitset<128> event_types;       // RFC 4733.
  std::bitset<128> redundancy_types;  // RFC 2198.
  std::bitset<128> audio_types;

  bool may_have_events(uint8_t payload_type) const {
    return event_types[payload_type] || redundancy_types[payload_type];
  }
};

// Decodes the events (RFC 4733) of one RTP stream. Its packets can be repeated, lost or reordered.
class RtpDigitDecoder {
 public:
  // `packet` starts with its RTP header, and is not encrypted.
  std::vector<DecodedDigit> decode_packet(Timestamp time, ByteView packet, const EventFormats& formats);

  void serialize(auto& archive) { archive(segments_, events_, open_segment_, last_end_, event_count_); }

 private:
  // The packets with one timestamp and code.
  struct Segment {
    uint32_t timestamp = 0;
    uint8_t code = 0;
    uint32_t event_timestamp = 0;   // That of the first segment of its event.
    uint32_t earlier_duration = 0;  // Of the previous segments.
    uint16_t duration = 0;          // Only in `open_segment_`.

    void serialize(auto& archive) { archive(timestamp, code, event_timestamp, earlier_duration, duration); }
  };
  // The latest packet that has the end bit.
  struct EventEnd {
    uint32_t payload = 0;
    uint32_t first_timestamp = 0;  // Of its event.
    uint32_t last_timestamp = 0;
  };
  struct Event {
    uint32_t timestamp = 0;
    uint8_t code = 0;
    uint32_t id = 0;
    Timestamp start = 0;
    uint16_t first_sequence_number = 0;
    uint16_t end_sequence_number = 0;  // If `has_ended`.
    bool has_ended = false;

    void serialize(auto& archive) {
      archive(timestamp, code, id, start, first_sequence_number, end_sequence_number, has_ended);
    }
  };

  void decode_events(Timestamp time, RtpHeader header, ByteView payload, std::vector<DecodedDigit>& digits);
  Segment find_segment(const RtpHeader& header, ByteView payload);
  uint32_t find_event_timestamp(const RtpHeader& header, ByteView payload);
  // `header` has the timestamp of the event. Returns null if the packet starts another event.
  Event* find_event(const RtpHeader& header, ByteView payload);

  std::vector<Segment> segments_;  // The latest ones, as in `events_`.
  std::vector<Event> events_;
  std::vector<Segment> open_segment_;  // That of the latest packet, if it has no end bit.
  EventEnd last_end_;
  uint32_t event_count_ = 0;
};

// Decodes the digits in the requests of one party of a dialog. A request can be retransmitted, appear on
// several hops, or be repeated with a new CSeq after a refusal.
class InfoDigitDecoder {
 public:
  // `message` is a request of the party, or a response to one.
  std::vector<DecodedDigit> decode_message(Timestamp time, const SipMessage& message);

  void serialize(auto& archive) { archive(entries_, digit_count_); }

 private:
  enum class State : uint8_t { kSent, kRefused, kRepeated };
  struct Entry {
    uint64_t sequence_number = 0;
    uint32_t index = 0;  // In its body.
    char digit = 0;
    uint32_t id = 0;
    Timestamp start = 0;
    State state = State::kSent;

    void serialize(auto& archive) { archive(sequence_number, index, digit, id, start, state); }
  };

  std::vector<Entry> entries_;  // The latest ones.
  uint32_t digit_count_ = 0;
};

}  // namespace callcap
