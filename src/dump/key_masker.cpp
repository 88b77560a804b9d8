#include "dump/key_masker.h"

#include <algorithm>

#include "dump/checksum_masker.h"
#include "protocol/hep.h"
#include "protocol/ng_framing.h"
#include "protocol/sip.h"

namespace callcap {
namespace {

constexpr size_t kWebSocketMaskSize = 4;
// A shorter part of a message can match other text by chance.
constexpr size_t kMinPartSize = 4;
constexpr size_t kMinMaskedPartSize = 16;

struct SignalingPacket {
  Timestamp time = 0;
  size_t fragment_index = 0;
  const Track* track = nullptr;
  const PacketRecord* record = nullptr;
};

// In order of time.
std::vector<SignalingPacket> list_packets(const std::vector<Fragment>& fragments) {
  std::vector<SignalingPacket> packets;
  for (size_t index = 0; index < fragments.size(); ++index) {
    for (const Track& track : fragments[index].tracks) {
      if (!track.is_signaling) continue;
      for (const PacketRecord& record : track.packets)
        packets.push_back(
            {get_slice_start(fragments[index].slice) + record.time_offset, index, &track, &record});
    }
  }
  std::ranges::stable_sort(packets, {}, &SignalingPacket::time);
  return packets;
}

// `part` points into `original`, of which `copy` is a copy.
MutableByteView get_copied_part(ByteView original, ByteView part, MutableByteView copy) {
  return part.empty() ? MutableByteView() : copy.subspan(part.data() - original.data(), part.size());
}

// A WebSocket mask cancels out between bytes that are 4 apart.
std::string cancel_websocket_mask(std::string_view input) {
  std::string result(input.substr(std::min(kWebSocketMaskSize, input.size())));
  for (size_t index = 0; index < result.size(); ++index) result[index] ^= input[index];
  return result;
}

std::optional<size_t> find_only_occurrence(std::string_view text, std::string_view part) {
  const auto find_from = [&](size_t offset) {
    return static_cast<const char*>(
        memmem(text.data() + offset, text.size() - offset, part.data(), part.size()));
  };
  const char* first = find_from(0);
  if (!first || find_from(first - text.data() + 1)) return std::nullopt;
  return first - text.data();
}

// Changes the bytes of `part` that differ between `original` and `masked`. Returns false if `part` is not
// known to be a contiguous piece of `original` with its framing.
bool copy_mask(std::string_view original, std::string_view masked, MutableByteView part) {
  const auto apply_mask = [&](MutableByteView bytes, size_t offset) {
    for (size_t index = 0; index < bytes.size(); ++index)
      bytes[index] ^= original[offset + index] ^ masked[offset + index];
    return true;
  };
  if (const std::optional<size_t> offset = find_only_occurrence(as_text(part), original))
    return apply_mask(part.subspan(*offset, original.size()), 0);
  if (part.size() < kMinPartSize) return false;
  if (const std::optional<size_t> offset = find_only_occurrence(original, as_text(part)))
    return apply_mask(part, *offset);
  const std::string differences = cancel_websocket_mask(original);
  for (const size_t websocket_header_size : {0, 2, 4, 6, 8, 10, 14}) {
    if (part.size() < websocket_header_size + kMinMaskedPartSize) break;
    const MutableByteView content = part.subspan(websocket_header_size);
    const std::optional<size_t> offset =
        find_only_occurrence(differences, cancel_websocket_mask(as_text(content)));
    if (offset && (*offset == 0 || websocket_header_size == 0)) return apply_mask(content, *offset);
  }
  return false;
}

// Returns the IP payload of `fragment` as a range of the reassembled `frame`, whose last `payload_size` bytes
// are its IP payload. The result is empty if the frame has other bytes there.
ByteView find_fragment_bytes(ByteView frame, size_t payload_size, const DecodedPacket& fragment) {
  if (fragment.fragment_offset + fragment.payload.size() > payload_size) return {};
  const ByteView bytes = frame.last(payload_size).subspan(fragment.fragment_offset, fragment.payload.size());
  return std::ranges::equal(bytes, fragment.payload) ? bytes : ByteView();
}

}  // namespace

std::vector<Fragment> KeyMasker::exchange_slice(std::vector<Fragment> fragments) {
  read_slice(fragments);
  const Timestamp end = fragments.empty() ? kMaxTimestamp : get_slice_start(fragments.front().slice + 1);
  for (auto& [point, extractor] : extractors_) extractor.expire_packets(end);
  mask_slice(previous_slice_);
  // A segment can be retransmitted this long after its message.
  while (!messages_.empty() && messages_.begin()->second.time < end - 2 * StreamFlow::kIdleTimeout)
    messages_.erase(messages_.begin());
  return std::exchange(previous_slice_, std::move(fragments));
}

void KeyMasker::read_slice(const std::vector<Fragment>& fragments) {
  uint16_t next_index = 0;
  for (const auto& [time, fragment_index, track, record] : list_packets(fragments)) {
    const uint16_t index = next_index++;
    const Fragment& fragment = fragments[fragment_index];
    const ByteView frame = fragment.payloads.get_view().subspan(record->payload_offset, record->payload_size);
    DecodedPacket packet;
    if (decode_frame(track->interface.link_type, frame, packet) != DecodeResult::kDecoded) continue;
    MessageExtractor& extractor =
        extractors_.try_emplace({fragment.node, track->interface}, static_cast<MessageSink&>(*this), 0)
            .first->second;
    extractor.expire_packets(time);
    if (!extractor.add_packet({time, frame, track->truncated_size, 0, track->direction}, packet,
                              track->interface.link_type, index))
      mask_icmp_error({time, index}, track->interface.link_type, frame, packet);
  }
}

void KeyMasker::mask_slice(std::vector<Fragment>& fragments) {
  std::map<size_t, Bytes> payloads;  // By fragment index.
  uint16_t index = 0;
  for (const auto& [time, fragment_index, track, record] : list_packets(fragments)) {
    const ByteView original = fragments[fragment_index].payloads.get_view();
    const ByteView frame = original.subspan(record->payload_offset, record->payload_size);
    const auto masked = masked_frames_.extract({time, index++});
    const bool is_known = masked && masked.mapped().size() == frame.size();
    if (is_known && std::ranges::equal(masked.mapped(), frame)) continue;
    const MutableByteView copy =
        get_copied_part(original, frame,
                        payloads.try_emplace(fragment_index, original.begin(), original.end()).first->second);
    if (is_known) {
      std::ranges::copy(masked.mapped(), copy.begin());
    } else {
      DecodedPacket packet;
      const bool is_decoded =
          decode_first_fragment(track->interface.link_type, frame, packet) == DecodeResult::kDecoded;
      std::ranges::fill(is_decoded ? get_copied_part(frame, packet.payload, copy) : copy, kMaskCharacter);
    }
    mask_payload_checksums(track->interface.link_type, copy);
  }
  for (auto& [fragment_index, bytes] : payloads)
    fragments[fragment_index].payloads = SharedBytes(std::move(bytes));
}

void KeyMasker::mask_icmp_error(const PacketId& id, uint16_t link_type, ByteView frame,
                                const DecodedPacket& packet) {
  const std::optional<IcmpError> error = decode_icmp_error(frame, packet);
  if (!error) return;
  const ByteView quote = error->quoted.payload;
  Bytes& copy = masked_frames_[id] = Bytes(frame.begin(), frame.end());
  const bool starts_with_message =
      error->quoted.fragment_offset == 0 &&
      (error->quoted.protocol == kProtocolUdp || starts_with_sip_message(as_text(quote)));
  std::ranges::copy(starts_with_message ? mask_secrets(as_text(quote), content_)
                                        : std::string(quote.size(), kMaskCharacter),
                    get_copied_part(frame, quote, copy).begin());
  // The quoted checksum also covers the bytes that the quote lacks.
  mask_payload_checksums(link_type, copy);
}

MessageResult KeyMasker::handle_message(const TransportMessage& message) {
  std::string_view text = message.text;
  if (const std::optional<HepPacket> hep = parse_hep_packet(text)) text = text.substr(0, hep->size);
  MaskedMessage& entry = messages_[++message_count_] = {message.time};
  if (const std::string masked = mask_secrets(text, content_); masked != text) {
    const size_t cookie_size = text.starts_with(kImplicitNgCookie) ? kImplicitNgCookie.size() + 1 : 0;
    entry.original = text.substr(std::min(cookie_size, text.size() - 1));
    entry.masked = masked.substr(masked.size() - entry.original.size());
  }
  return {text.size(), {.kind = MessageOwner::Kind::kCall, .leg_start = message_count_}};
}

void KeyMasker::mask_part(const MessageOwner& owner, uint8_t protocol, MutableByteView part) const {
  if (owner.kind == MessageOwner::Kind::kTransport) return;
  if (protocol == kProtocolSctp) {
    const std::vector<SctpChunk> chunks = parse_sctp_chunks(part);
    if (chunks.size() == 1) part = get_copied_part(part, chunks[0].data, part);
  }
  const auto entry = messages_.find(owner.leg_start);
  if (entry == messages_.end() ||
      (!entry->second.original.empty() && !copy_mask(entry->second.original, entry->second.masked, part)))
    std::ranges::fill(part, kMaskCharacter);
}

void KeyMasker::handle_parts(const Datagram& datagram, std::span<const PayloadPart> parts) {
  const ByteView frame = datagram.get_frame();
  DecodedPacket packet;
  if (decode_frame(datagram.get_link_type(), frame, packet) != DecodeResult::kDecoded) return;
  Bytes copy(frame.begin(), frame.end());
  const MutableByteView payload = get_copied_part(frame, packet.payload, copy);
  for (const PayloadPart& part : parts) {
    if (part.offset + part.size > payload.size()) return;
    mask_part(part.owner, packet.protocol, payload.subspan(part.offset, part.size));
  }
  // The checksum of an incomplete datagram also covers its missing bytes.
  if (!datagram.is_complete || packet.missing_size != 0 || !std::ranges::equal(frame, copy))
    mask_payload_checksums(datagram.get_link_type(), copy);
  if (datagram.reassembled_frame.empty()) {
    masked_frames_[{datagram.packets[0].time, datagram.packets[0].tie_rank}] = std::move(copy);
    return;
  }
  std::vector<DecodedPacket> fragments(datagram.packets.size());
  size_t payload_size = 0;
  for (size_t index = 0; index < fragments.size(); ++index) {
    DecodedPacket& fragment = fragments[index];
    decode_frame(datagram.get_link_type(), datagram.packets[index].frame, fragment);
    if (fragment.fragment_offset <= payload_size)
      payload_size = std::max(payload_size, fragment.fragment_offset + fragment.payload.size());
  }
  for (size_t index = 0; index < fragments.size() && payload_size <= frame.size(); ++index) {
    const CapturedPacket& captured = datagram.packets[index];
    const ByteView bytes = find_fragment_bytes(frame, payload_size, fragments[index]);
    if (bytes.empty()) continue;
    Bytes& masked = masked_frames_[{captured.time, captured.tie_rank}] = captured.frame;
    std::ranges::copy(get_copied_part(frame, bytes, copy),
                      get_copied_part(captured.frame, fragments[index].payload, masked).begin());
  }
}

}  // namespace callcap
