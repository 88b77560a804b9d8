#include "dump/key_masker.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "dump/checksum_masker.h"
#include "dump/message_summary.h"
#include "protocol/media_keys.h"

namespace callcap {
namespace {

constexpr char kMaskCharacter = 'X';
// A shorter part of a key at the edge of a packet would also match other text, and reveals at most 18 bits.
constexpr size_t kMinPartSize = 4;
constexpr size_t kWebSocketMaskSize = 4;

// Returns the parts of `message` that can hold DTMF digits.
std::vector<std::string_view> find_dtmf_digits(std::string_view message) {
  constexpr auto kNone = std::string::npos;
  const std::string text = absl::AsciiStrToLower(std::string(message));
  std::vector<std::string_view> parts;
  for (const std::string_view type :
       {"application/dtmf", "application/kpml-response", "audio/telephone-event"}) {
    for (size_t offset = 0; (offset = text.find(type, offset)) != kNone; ++offset) {
      const size_t headers_end = text.find("\r\n\r\n", offset);
      if (headers_end == kNone || text.compare(text.rfind('\n', offset) + 1, 6, "accept") == 0) continue;
      // A part of a multipart body ends at the next boundary.
      const std::string_view body = message.substr(headers_end + 4);
      parts.push_back(body.substr(0, body.find("\r\n--")));
    }
  }
  const auto add_values = [&](std::string_view marker, size_t max_size) {
    for (size_t start = 0; (start = text.find(marker, start)) != kNone;) {
      start += marker.size();
      parts.push_back(message.substr(start, std::min(max_size, text.find_first_of("\r\n", start) - start)));
    }
  };
  // The observed events of MGCP, and the digit of ng's "play DTMF".
  if (text.starts_with("ntfy ")) add_values("\no:", kNone);
  if (text.find("play dtmf") == kNone) return parts;
  for (const std::string_view marker : {"4:code", "5:digit", "\"code\":", "\"digit\":"})
    add_values(marker, 3);
  return parts;
}

// Masks `part`, after `context_size` bytes, in `copy` if `bytes` starts with it. A WebSocket mask cancels out
// between bytes that are 4 apart.
void mask_part(std::string_view part, size_t context_size, const uint8_t* bytes, uint8_t* copy) {
  const auto get_difference = [&](size_t index) { return bytes[index] ^ static_cast<uint8_t>(part[index]); };
  const bool may_be_masked = part.size() >= kMinPartSize + kWebSocketMaskSize;
  for (size_t index = may_be_masked ? kWebSocketMaskSize : 0; index < part.size(); ++index) {
    if (get_difference(index) != (may_be_masked ? get_difference(index - kWebSocketMaskSize) : 0)) return;
  }
  for (size_t index = context_size; index < part.size(); ++index)
    copy[index] = get_difference(index) ^ kMaskCharacter;
}

// The key may start before `payload` or end after it.
void mask_key(std::string_view key, ptrdiff_t context_size, ByteView payload, uint8_t* copy) {
  const auto payload_size = std::ssize(payload);
  for (ptrdiff_t offset = -std::ssize(key); offset < payload_size; ++offset) {
    const ptrdiff_t start = std::max<ptrdiff_t>(offset, 0);
    const std::string_view part = key.substr(start - offset, payload_size - start);
    if (part.size() >= kMinPartSize)
      mask_part(part, std::max<ptrdiff_t>(0, context_size + offset - start), &payload[start], copy + start);
  }
}

}  // namespace

std::string mask_media_keys(std::string_view message) {
  std::string masked(message);
  for (const auto& secrets : {find_media_keys(message), find_dtmf_digits(message)}) {
    for (const std::string_view secret : secrets)
      masked.replace(secret.data() - message.data(), secret.size(), secret.size(), kMaskCharacter);
  }
  return masked;
}

std::vector<Fragment> KeyMasker::exchange_slice(std::vector<Fragment> fragments) {
  previous_keys_ = std::exchange(keys_, {});
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) {
      if (track.is_signaling) collect_keys(fragment, track);
    }
  }
  previous_keys_.insert(keys_.begin(), keys_.end());
  for (Fragment& fragment : previous_slice_) mask_fragment(fragment);
  return std::exchange(previous_slice_, std::move(fragments));
}

void KeyMasker::add_secrets(std::string_view text) {
  // A digit alone would match anywhere.
  constexpr size_t kContextSize = 12;
  for (const std::string_view key : find_media_keys(text)) keys_.emplace(key, 0);
  for (const std::string_view digits : find_dtmf_digits(text)) {
    const size_t context_size = std::min<size_t>(kContextSize, digits.data() - text.data());
    if (!digits.empty())
      keys_.emplace(std::string(digits.data() - context_size, context_size + digits.size()), context_size);
  }
}

void KeyMasker::collect_keys(const Fragment& fragment, const Track& track) {
  MessageExtractor& extractor =
      extractors_.try_emplace({fragment.node, track.interface}, static_cast<MessageSink&>(*this), 0)
          .first->second;
  for (const PacketRecord& record : track.packets) {
    const ByteView frame = fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
    const Observation observation = {get_slice_start(fragment.slice) + record.time_offset, frame,
                                     track.truncated_size, 0, track.direction};
    DecodedPacket packet;
    if (decode_frame(track.interface.link_type, frame, packet) != DecodeResult::kDecoded) continue;
    // The packet's message may never be complete.
    add_secrets(as_text(packet.payload));
    extractor.expire_packets(observation.time);
    extractor.add_packet(observation, packet, track.interface.link_type, 0);
  }
}

void KeyMasker::mask_fragment(Fragment& fragment) const {
  if (previous_keys_.empty() || std::ranges::none_of(fragment.tracks, &Track::is_signaling)) return;
  const ByteView original = fragment.payloads.get_view();
  Bytes payloads(original.begin(), original.end());
  for (const Track& track : fragment.tracks) {
    if (!track.is_signaling) continue;
    for (const PacketRecord& record : track.packets) {
      const ByteView frame = original.subspan(record.payload_offset, record.payload_size);
      DecodedPacket packet;
      const ByteView payload =
          decode_frame(track.interface.link_type, frame, packet) == DecodeResult::kDecoded ? packet.payload
                                                                                           : frame;
      if (payload.empty()) continue;
      for (const auto& [key, context_size] : previous_keys_)
        mask_key(key, context_size, payload, payloads.data() + (payload.data() - original.data()));
      const MutableByteView copy =
          MutableByteView(payloads).subspan(record.payload_offset, record.payload_size);
      // A first fragment has the checksum of the later ones.
      if (packet.has_more_fragments || !std::ranges::equal(frame, copy))
        mask_payload_checksums(track.interface.link_type, copy);
    }
  }
  fragment.payloads = SharedBytes(std::move(payloads));
}

MessageResult KeyMasker::handle_message(const TransportMessage& message) {
  const std::optional<MessageSummary> summary = summarize_message(message.text);
  const size_t size = summary ? summary->size : message.text.size();
  add_secrets(message.text.substr(0, size));
  return {size};
}

}  // namespace callcap
