#pragma once

#include <array>
#include <map>

#include "correlate/engine_state.h"
#include "protocol/digit_decoders.h"
#include "signaling/tracker.h"

namespace callcap {

// Decodes the DTMF events of all RTP streams while a rule has commands, and gives each digit to the leg of
// its stream. It runs on the capture path, so the call's other nodes have a command before they emit its
// slice.
class DigitMonitor {
 public:
  // `state` must outlive the monitor.
  explicit DigitMonitor(const EngineState& state) : state_(state) {}

  // Call it before the other functions, and after each change.
  void set_enabled(bool enables);
  bool is_enabled() const { return size_limits_.back() != 0; }
  // Notes the payload types in the Binding::rtp_maps of any call.
  void add_payload_types(std::string_view rtp_maps);
  // `size` is that of the bytes after the fixed RTP header.
  bool may_have_event(uint8_t payload_type, size_t size) const { return size < size_limits_[payload_type]; }
  // `packet` starts with its RTP header, and is the latest one of `stream`.
  void add_packet(const Stream& stream, ByteView packet);
  // Call it at every tick, after the attribution. Returns the times of the digits that exceeded a limit.
  TimeRange assign_digits(Tracker& tracker);

  void serialize(auto& archive) { archive(size_limits_, decoders_, pending_digits_, loss_); }

 private:
  struct StreamDecoder {
    RtpDigitDecoder decoder;
    Timestamp last_time = 0;

    void serialize(auto& archive) { archive(decoder, last_time); }
  };
  struct PendingDigit {
    StreamId stream;
    RtpDigit digit;  // Its `is_uncertain` is set once the candidates of the stream have it.

    void serialize(auto& archive) { archive(stream, digit); }
  };

  EventFormats find_formats(const Stream& stream, uint8_t payload_type, size_t payload_size) const;
  // Returns false if the owner of the stream can still become known.
  bool assign_digit(PendingDigit& pending, Tracker& tracker) const;

  const EngineState& state_;
  std::array<uint16_t, 128> size_limits_{};      // By payload type. All are 0 while the monitor is disabled.
  std::map<StreamKey, StreamDecoder> decoders_;  // The keys have no sequence space.
  std::vector<PendingDigit> pending_digits_;
  TimeRange loss_;
};

}  // namespace callcap
