#include "dump/media_context.h"

#include "findings/stream_records.h"
#include "protocol/hep.h"
#include "protocol/media_keys.h"
#include "protocol/sdp.h"
#include "protocol/text.h"

namespace callcap {
namespace {

Bytes copy_rtp_packet(const PacketView& view) {
  const RtpFixedHeader& header = view.rtp_header.value();
  Bytes packet(header.begin(), header.end());
  packet.insert(packet.end(), view.ip.payload.begin(), view.ip.payload.end());
  return packet;
}

}  // namespace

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
  for (const SdesKey& sdes : find_sdes_keys(content)) {
    if (sdes.is_authenticated() && ciphers_.size() < kMaxKeyCount &&
        std::ranges::count(ciphers_, sdes, &SrtpCipher::get_sdes_key) == 0)
      ciphers_.emplace_back(sdes.key, sdes.variant, sdes.long_mki_size);
  }
  unauthenticated_srtp_.add_message(content);
  for (const SdpMedia& media : parse_sdp(content, /*keeps_rtp_maps=*/false).media) {
    srtp_modes_[media.rtp.port] = media.is_encrypted           ? SrtpMode::kRequired
                                  : media.has_crypto_attribute ? SrtpMode::kOptional
                                                               : SrtpMode::kDisabled;
    has_sdp_response_ |= content.starts_with("SIP/");
  }
  for (size_t offset = 0; (offset = content.find(kRtpMap, offset)) != std::string_view::npos;) {
    std::string_view value = content.substr(offset += kRtpMap.size(), kMaxRtpMapSize);
    const std::optional<uint8_t> type = text::parse_number<uint8_t>(text::take_word(value));
    if (!type || payload_types_.size() >= kMaxPayloadTypeCount) continue;
    const std::string codec = text::make_lower_case(normalize_codec(text::take_until(value, '/')));
    payload_types_.emplace(*type, codec);
    if (*type >= event_formats_.event_types.size()) continue;
    if (codec == "red") event_formats_.redundancy_types.set(*type);
    if (codec != "telephone-event") continue;
    event_formats_.event_types.set(*type);
    const uint32_t rate =
        text::parse_number<uint32_t>(value.substr(0, value.find_first_not_of("0123456789"))).value_or(0);
    event_clock_rates_[*type] = event_clock_rates_[*type].value_or(rate) == rate ? rate : 0;
  }
  if (observer_) observer_(message.time, content);
  return {hep ? hep->size : message.text.size()};
}

std::optional<Bytes> MediaContext::read_rtp_packet(const PacketView& view, bool is_encrypted) {
  const std::array modes = {get_srtp_mode(view.ip.source.port), get_srtp_mode(view.ip.destination.port)};
  const auto has_mode = [&](SrtpMode mode) { return std::ranges::count(modes, mode) != 0; };
  if (is_encrypted || has_mode(SrtpMode::kOptional) || has_mode(SrtpMode::kRequired)) {
    if (std::optional<Bytes> packet = decrypt_rtp_packet(view)) return packet;
    if (std::optional<Bytes> packet = unauthenticated_srtp_.decrypt_packet(view)) return packet;
  }
  // Optional SRTP can precede the answer that has its key.
  const bool allows_plaintext =
      !has_mode(SrtpMode::kRequired) &&
      (has_mode(SrtpMode::kDisabled) || (has_mode(SrtpMode::kOptional) && has_sdp_response_));
  if (is_encrypted && !allows_plaintext) return std::nullopt;
  return copy_rtp_packet(view);
}

MediaContext::SrtpMode MediaContext::get_srtp_mode(uint16_t port) const {
  const auto entry = srtp_modes_.find(port);
  return entry == srtp_modes_.end() ? SrtpMode::kUnknown : entry->second;
}

std::optional<Bytes> MediaContext::decrypt_rtp_packet(const PacketView& view) {
  if (ciphers_.empty()) return std::nullopt;
  const RtpFixedHeader& header = view.rtp_header.value();
  Bytes packet = copy_rtp_packet(view);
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
  // Plain RTP can change to SRTP at any packet, with a recent key and a rollover count of 0.
  constexpr size_t kRecentKeyCount = 8;
  const RtpFixedHeader& header = view.rtp_header.value();
  Bytes plaintext(view.ip.payload.size());
  for (size_t index = ciphers_.size() - std::min(ciphers_.size(), kRecentKeyCount); index < ciphers_.size();
       ++index) {
    if (!ciphers_[index].decrypt_body(header, load_be16(&header[2]), view.ip.payload, plaintext.data()))
      continue;
    stream = {index, load_be16(&header[2])};
    return true;
  }
  // While a stream keeps failing, the old keys are tried at doubling intervals.
  if (std::has_single_bit(++stream.failure_count)) stream.tried_cipher_count = 0;
  for (; stream.tried_cipher_count < ciphers_.size(); ++stream.tried_cipher_count) {
    if (const auto index = ciphers_[stream.tried_cipher_count].find_index(header, view.ip.payload)) {
      stream = {stream.tried_cipher_count, *index};
      return true;
    }
  }
  return false;
}

}  // namespace callcap
