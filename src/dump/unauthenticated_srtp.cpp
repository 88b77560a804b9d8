#include "dump/unauthenticated_srtp.h"

#include <absl/strings/str_split.h>

#include "protocol/sdp.h"

namespace callcap {

void UnauthenticatedSrtp::add_message(std::string_view message) {
  constexpr size_t kMaxSenderCount = 256;
  const std::vector<SdpMedia> media = parse_sdp(message, /*keeps_rtp_maps=*/false).media;
  const std::vector<std::string> sections = absl::StrSplit(std::string(message), "\nm=");
  if (sections.size() != media.size() + 1) return;
  for (size_t index = 0; index < media.size(); ++index) {
    std::vector<SdesKey> keys = find_sdes_keys(sections[index + 1]);
    std::erase_if(keys, std::mem_fn(&SdesKey::is_authenticated));
    const auto known = senders_.find(media[index].rtp);
    if (known != senders_.end()) {
      if (keys == std::vector{known->second.cipher.get_sdes_key()}) continue;
      senders_.erase(known);
    }
    if (keys.size() == 1 && senders_.size() < kMaxSenderCount)
      senders_.emplace(media[index].rtp,
                       Sender{SrtpCipher(keys[0].key, keys[0].variant, keys[0].long_mki_size)});
  }
}

std::optional<Bytes> UnauthenticatedSrtp::decrypt_packet(const PacketView& view) {
  const auto sender = senders_.find(view.ip.source);
  if (sender == senders_.end() || !senders_.contains(view.ip.destination)) return std::nullopt;
  auto& [cipher, last_indexes] = sender->second;
  const RtpFixedHeader& header = view.rtp_header.value();
  uint32_t& index = last_indexes.try_emplace(load_be32(&header[8]), load_be16(&header[2])).first->second;
  index = extend_sequence_number(header, index);
  Bytes packet(header.begin(), header.end());
  packet.resize(header.size() + view.ip.payload.size());
  if (!cipher.decrypt_body(header, index, view.ip.payload, packet.data() + header.size()))
    return std::nullopt;
  packet.resize(packet.size() - cipher.get_trailer_size());
  return packet;
}

}  // namespace callcap
