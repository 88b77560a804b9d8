#include "dump/unauthenticated_srtp.h"

#include <absl/strings/str_split.h>

#include "protocol/sdp.h"
#include "protocol/text.h"
#include "records/conversions.h"

namespace callcap {

UnauthenticatedSrtp::UnauthenticatedSrtp(const pb::Manifest& manifest) {
  for (const pb::MediaHop& hop : manifest.media_path()) {
    if (!hop.sdp_address().empty())
      sdp_addresses_[decode_endpoint(hop.source())] = decode_endpoint(hop.sdp_address());
  }
}

void UnauthenticatedSrtp::add_message(std::string_view message) {
  constexpr size_t kMaxPartyCount = 256, kMaxLineCount = 16;
  const std::vector<SdpMedia> media = parse_sdp(message, /*keeps_rtp_maps=*/false).media;
  const std::vector<std::string> sections = absl::StrSplit(std::string(message), "\nm=");
  if (sections.size() != media.size() + 1) return;
  for (size_t index = 0; index < media.size(); ++index) {
    KeysByLine keys;
    for (std::string_view lines = sections[index + 1]; !lines.empty() && keys.size() < kMaxLineCount;) {
      std::string_view line = text::take_line(lines);
      std::vector<SdesKey> line_keys = find_sdes_keys(line);
      std::erase_if(line_keys, std::mem_fn(&SdesKey::is_authenticated));
      if (!line_keys.empty()) keys[std::string(text::take_word(line))] = std::move(line_keys);
    }
    const auto known = parties_.find(media[index].rtp);
    if (known != parties_.end()) {
      if (keys == known->second.keys) continue;
      parties_.erase(known);
    }
    if (!keys.empty() && parties_.size() < kMaxPartyCount) parties_[media[index].rtp].keys = std::move(keys);
  }
}

UnauthenticatedSrtp::Party* UnauthenticatedSrtp::find_party(const Endpoint& address) {
  const auto translation = sdp_addresses_.find(address);
  const auto party = parties_.find(translation == sdp_addresses_.end() ? address : translation->second);
  return party == parties_.end() ? nullptr : &party->second;
}

std::optional<Bytes> UnauthenticatedSrtp::decrypt_packet(const PacketView& view) {
  Party* sender = find_party(view.ip.source);
  const Party* receiver = find_party(view.ip.destination);
  if (!sender || !receiver) return std::nullopt;
  const auto is_common = [&](const auto& entry) { return receiver->keys.contains(entry.first); };
  if (std::ranges::count_if(sender->keys, is_common) != 1) return std::nullopt;
  const auto& [line, keys] = *std::ranges::find_if(sender->keys, is_common);
  // Only a key identifier that is compared distinguishes the keys of one line.
  if (keys.size() > 1 &&
      std::ranges::any_of(keys, [](const SdesKey& sdes) { return sdes.key.mki_size == 0; }))
    return std::nullopt;
  std::vector<SrtpCipher>& ciphers = sender->ciphers[line];
  for (const SdesKey& sdes : std::span(keys).subspan(ciphers.size()))
    ciphers.emplace_back(sdes.key, sdes.variant, sdes.long_mki_size);

  const RtpFixedHeader& header = view.rtp_header.value();
  uint32_t& index =
      sender->last_indexes.try_emplace(load_be32(&header[8]), load_be16(&header[2])).first->second;
  index = extend_sequence_number(header, index);
  Bytes packet(header.begin(), header.end());
  packet.resize(header.size() + view.ip.payload.size());
  for (SrtpCipher& cipher : ciphers) {
    if (!cipher.decrypt_body(header, index, view.ip.payload, packet.data() + header.size())) continue;
    packet.resize(packet.size() - cipher.get_trailer_size());
    return packet;
  }
  return std::nullopt;
}

}  // namespace callcap
