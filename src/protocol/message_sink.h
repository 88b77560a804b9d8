#pragma once

#include <span>

#include "base/leg_id.h"
#include "protocol/ip_reassembler.h"

namespace callcap {

// A UDP payload, or a reassembled TCP, WebSocket or SCTP message. `text` is valid during the call that gets
// it.
struct TransportMessage {
  Timestamp time = 0;
  Endpoint source;
  Endpoint destination;
  Direction direction = Direction::kUnknown;
  std::string_view text;
  bool is_complete = true;
};

// The hashes of up to two names that a message gives its call. 0 stands for none.
struct LookupKeys {
  uint64_t first = 0;
  uint64_t second = 0;

  auto operator<=>(const LookupKeys&) const = default;
  void serialize(auto& archive) { archive(first, second); }
};

struct MessageOwner {
  enum class Kind : uint8_t {
    kNoCall,     // Or an unknown one, so the bytes must not be in any dump.
    kTransport,  // A keep-alive or acknowledgement, which stays with the other bytes of its packet.
    kCall,
  };

  Kind kind = Kind::kNoCall;
  LegId leg;
  uint64_t call_key = 0;    // Differs between the messages of different calls.
  Timestamp leg_start = 0;  // Selects among consecutive calls with `leg`.
  bool is_media =
      false;  // The message is content of a media section, which a signaling-only token must not read.
  LookupKeys lookup_keys;  // Unless they are 0, `leg` is not known yet.

  void serialize(auto& archive) { archive(kind, leg, call_key, leg_start, is_media, lookup_keys); }
};

struct MessageResult {
  size_t size = 0;  // Of the first message in the text, or 0 if the text is not signaling.
  MessageOwner owner;
};

// A range of a datagram's transport payload.
struct PayloadPart {
  size_t offset = 0;
  size_t size = 0;
  MessageOwner owner;
};

// Receives the results of a MessageExtractor, which it must not call.
class MessageSink {
 public:
  virtual ~MessageSink() = default;

  virtual MessageResult handle_message(const TransportMessage& message) = 0;
  // Precedes the calls of handle_packet for `datagram`.
  virtual void handle_parts(const Datagram& /*datagram*/, std::span<const PayloadPart> /*parts*/) {}
  // `packet` carried messages of `owner`. If `is_reframed`, other bytes were removed from it.
  virtual void handle_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) = 0;
  // `datagram` is fragmented UDP that is not signaling.
  virtual void handle_other_datagram(Datagram datagram) = 0;
  virtual void handle_overflow(const Overflow& overflow) = 0;
};

// Passes the packets of `datagram` to `sink` if its consecutive `parts` belong to one call. Otherwise it
// passes a re-framed copy of each call's parts.
void distribute_datagram(Datagram datagram, std::span<const PayloadPart> parts, MessageSink& sink);

}  // namespace callcap
