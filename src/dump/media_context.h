#pragma once

#include <map>
#include <set>

#include "dump/packet_merger.h"
#include "dump/packet_view.h"
#include "dump/unauthenticated_srtp.h"
#include "protocol/digit_decoders.h"
#include "protocol/message_extractor.h"
#include "protocol/srtp.h"

namespace callcap {

// What a call's signaling says about its RTP: the SDES keys and the dynamic payload types.
class MediaContext : private MessageSink {
 public:
  using MessageObserver = std::function<void(Timestamp time, std::string_view message)>;

  explicit MediaContext(const pb::Manifest& manifest, MessageObserver observer = {})
      : observer_(std::move(observer)), unauthenticated_srtp_(manifest) {}

  // Takes the packets of the signaling tracks, in order of time.
  void add_signaling_packet(const MergedPacket& packet);

  // True if an SDP of the call gives `payload_type` to `lower_case_codec`.
  bool has_payload_type(uint8_t payload_type, const std::string& lower_case_codec) const {
    return payload_types_.contains({payload_type, lower_case_codec});
  }
  // Of all SDP of the call. It has no audio types.
  const EventFormats& get_event_formats() const { return event_formats_; }
  // Returns 0 unless all SDP of the call gives one clock rate to the events with `payload_type`.
  uint32_t get_event_clock_rate(uint8_t payload_type) const {
    return event_clock_rates_[payload_type].value_or(0);
  }
  // Returns the header and the plaintext of the RTP packet `view`, or nothing if it must be SRTP and no key
  // so far fits it. `is_encrypted` is that of the hop, whose other SDP exchanges can differ.
  std::optional<Bytes> read_rtp_packet(const PacketView& view, bool is_encrypted);

 private:
  // kOptional is "RTP/AVP" with a key (RFC 8643).
  enum class SrtpMode : uint8_t { kUnknown, kOptional, kDisabled, kRequired };

  struct EncryptedStream {
    size_t cipher_index = 0;
    uint32_t last_index = 0;
    size_t tried_cipher_count = 0;
    size_t failure_count = 0;
  };

  SrtpMode get_srtp_mode(uint16_t port) const;
  // Returns nothing if no key so far authenticates `view`.
  std::optional<Bytes> decrypt_rtp_packet(const PacketView& view);
  // Selects the cipher and index for `view`. Returns false if there is none.
  bool synchronize_stream(EncryptedStream& stream, const PacketView& view);

  MessageResult handle_message(const TransportMessage& message) override;
  void handle_packet(const MessageOwner& /*owner*/, CapturedPacket /*packet*/,
                     bool /*is_reframed*/) override {}
  void handle_other_datagram(Datagram /*datagram*/) override {}
  void handle_overflow(const Overflow& /*overflow*/) override {}

  MessageObserver observer_;
  std::map<std::pair<std::string, CaptureInterface>, MessageExtractor> extractors_;
  std::set<std::pair<uint8_t, std::string>> payload_types_;
  EventFormats event_formats_;
  std::array<std::optional<uint32_t>, 256> event_clock_rates_;  // By payload type.
  std::vector<SrtpCipher> ciphers_;
  UnauthenticatedSrtp unauthenticated_srtp_;
  std::map<uint16_t, SrtpMode> srtp_modes_;  // By port, from its latest SDP. A NAT changes the address.
  bool has_sdp_response_ = false;
  std::map<RtpStreamKey, EncryptedStream> streams_;
};

}  // namespace callcap
