#include "dump/media_context.h"

#include <absl/strings/ascii.h>

#include "protocol/hep.h"
#include "protocol/media_keys.h"
#include "protocol/text.h"

namespace callcap {

void MediaContext::add_signaling_packet(const MergedPacket& packet) {
  const Track& track = packet.track;
  const ByteView frame =
      packet.fragment.payloads.get_view().subspan(packet.record.payload_offset, packet.record.payload_size);
  DecodedPacket decoded;
  if (decode_frame(track.interface.link_type, frame, decoded) != DecodeResult::kDecoded) return;
  MessageExtractor& extractor =
      extractors_.try_emplace({packet.fragment.node, track.interface}, static_cast<MessageSink&>(*this), 0)
          .first->second;
  extractor.expire_packets(packet.time);
  extractor.add_packet({packet.time, frame, track.truncated_size, 0, track.direction}, decoded,
                       track.interface.link_type, 0);
}

MessageResult MediaContext::handle_message(const TransportMessage& message) {
  constexpr size_t kMaxKeyCount = 256, kMaxPayloadTypeCount = 1024, kMaxRtpMapSize = 32;
  constexpr std::string_view kRtpMap = "a=rtpmap:";
  std::optional<HepPacket> hep = parse_hep_packet(message.text);
  std::string decompressed;
  if (hep) decompress_hep_payload(*hep, decompressed);
  const std::string_view content = hep ? hep->payload : message.text;
  for (const SrtpKey& key : find_srtp_keys(content)) {
    if (ciphers_.size() < kMaxKeyCount && std::ranges::count(ciphers_, key, &SrtpCipher::get_key) == 0)
      ciphers_.emplace_back(key);
  }
  for (size_t offset = 0; (offset = content.find(kRtpMap, offset)) != std::string_view::npos;) {
    std::string_view value = content.substr(offset += kRtpMap.size(), kMaxRtpMapSize);
    const std::optional<uint8_t> type = text::parse_number<uint8_t>(text::take_word(value));
    if (!type || payload_types_.size() >= kMaxPayloadTypeCount) continue;
    const std::string codec = absl::AsciiStrToLower(std::string(text::take_until(value, '/')));
    payload_types_.emplace(*type, codec);
    if (codec != "telephone-event") continue;
    const uint32_t rate =
        text::parse_number<uint32_t>(value.substr(0, value.find_first_not_of("0123456789"))).value_or(0);
    event_clock_rates_[*type] = event_clock_rates_[*type].value_or(rate) == rate ? rate : 0;
  }
  if (observer_) observer_(message.time, content);
  return {hep ? hep->size : message.text.size()};
}

std::optional<Bytes> MediaContext::read_rtp_packet(const PacketView& view, bool is_encrypted) {
  const RtpFixedHeader& header = view.rtp_header.value();
  Bytes packet(header.begin(), header.end());
  packet.insert(packet.end(), view.ip.payload.begin(), view.ip.payload.end());
  if (!is_encrypted) return packet;
  if (ciphers_.empty()) return std::nullopt;
  EncryptedStream& stream = streams_[get_stream_key(view)];
  const auto decrypt_packet = [&] {
    return ciphers_[stream.cipher_index].decrypt_body(header,
                                                      extend_sequence_number(header, stream.last_index),
                                                      view.ip.payload, packet.data() + header.size());
  };
  if (!decrypt_packet() && !(synchronize_stream(stream, view) && decrypt_packet())) return std::nullopt;
  stream = {stream.cipher_index, extend_sequence_number(header, stream.last_index)};
  packet.resize(packet.size() - ciphers_[stream.cipher_index].get_trailer_size());
  return packet;
}

bool MediaContext::synchronize_stream(EncryptedStream& stream, const PacketView& view) {
  // While a stream keeps failing, the old keys are tried at doubling intervals.
  if (std::has_single_bit(++stream.failure_count)) stream.tried_cipher_count = 0;
  for (; stream.tried_cipher_count < ciphers_.size(); ++stream.tried_cipher_count) {
    if (const auto index =
            ciphers_[stream.tried_cipher_count].find_index(view.rtp_header.value(), view.ip.payload)) {
      stream = {stream.tried_cipher_count, *index};
      return true;
    }
  }
  return false;
}

}  // namespace callcap
