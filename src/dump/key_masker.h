#pragma once

#include <map>

#include "dump/message_masker.h"
#include "fragment/fragment.h"
#include "protocol/message_extractor.h"

namespace callcap {

// Applies mask_secrets to the signaling tracks of a call, also where a message is divided among IP
// fragments, TCP segments or SCTP chunks, or is inside a masked WebSocket frame. Bytes whose position in a
// message is unknown are masked entirely. So are the checksums of a changed packet.
class KeyMasker : private MessageSink {
 public:
  explicit KeyMasker(MaskedContent content = MaskedContent::kSecrets) : content_(content) {}

  // Takes the slices in increasing order, and an empty one at the end. Returns the previous slice, because a
  // message can continue in the next.
  std::vector<Fragment> exchange_slice(std::vector<Fragment> fragments);

 private:
  // The time of a packet, and its index in the result of list_packets modulo 2^16.
  using PacketId = std::pair<Timestamp, uint16_t>;
  struct MaskedMessage {
    Timestamp time = 0;
    std::string original;  // Empty if the message has no secret, as is `masked`.
    std::string masked;
  };

  void read_slice(const std::vector<Fragment>& fragments);
  void mask_slice(std::vector<Fragment>& fragments);
  void mask_icmp_error(const PacketId& id, uint16_t link_type, ByteView frame, const DecodedPacket& packet);
  void mask_part(const MessageOwner& owner, uint8_t protocol, MutableByteView part) const;

  MessageResult handle_message(const TransportMessage& message) override;
  void handle_parts(const Datagram& datagram, std::span<const PayloadPart> parts) override;
  void handle_packet(const MessageOwner& /*owner*/, CapturedPacket /*packet*/,
                     bool /*is_reframed*/) override {}
  void handle_other_datagram(Datagram /*datagram*/) override {}
  void handle_overflow(const Overflow& /*overflow*/) override {}

  MaskedContent content_;
  std::map<std::pair<std::string, CaptureInterface>, MessageExtractor> extractors_;
  std::map<int64_t, MaskedMessage> messages_;  // By the MessageOwner::leg_start of handle_message.
  int64_t message_count_ = 0;
  std::map<PacketId, Bytes> masked_frames_;
  std::vector<Fragment> previous_slice_;
};

}  // namespace callcap
