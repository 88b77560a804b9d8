#include "correlate/tcp_media_table.h"

#include "protocol/media_packet.h"
#include "protocol/sip.h"

namespace callcap {
namespace {

// Covers retransmissions and the closing of the connection.
constexpr Duration kRetention = 32 * kSecond;

// True if `payload` is one packet in the framing of RFC 4571. It can precede its binding.
bool is_media_frame(ByteView payload) {
  return payload.size() > 2 && load_be16(payload.data()) == payload.size() - 2 &&
         classify_media_payload(payload.subspan(2)) != MediaProtocol::kOther;
}

}  // namespace

void TcpMediaTable::store_binding(const Binding& binding) {
  if (!binding.is_tcp) return;
  const auto store_entry = [&](const Endpoint& endpoint, const Endpoint& other_endpoint) {
    Entry& entry = entries_[{endpoint, binding.id}];
    entry = {other_endpoint, binding.range.end, entry.ephemeral_port};
  };
  for (const auto& [local, peer] :
       {std::pair(binding.local_rtcp, binding.peer_rtcp), {binding.local, binding.peer}}) {
    store_entry(local, peer);
    store_entry(peer, local);
  }
}

void TcpMediaTable::expire_bindings(Timestamp now) {
  absl::erase_if(entries_, [&](const auto& entry) { return entry.second.end < now - kRetention; });
}

std::optional<DecodedPacket> TcpMediaTable::match_segment(DecodedPacket packet) {
  const bool is_bound =
      match_endpoint(packet.destination, packet.source) || match_endpoint(packet.source, packet.destination);
  const bool is_media =
      is_bound ? !starts_with_sip_message(as_text(packet.payload)) : is_media_frame(packet.payload);
  return is_media ? std::optional(packet) : std::nullopt;
}

bool TcpMediaTable::match_endpoint(const Endpoint& endpoint, Endpoint& other_endpoint) {
  constexpr uint16_t kDiscardPort = 9;
  bool is_bound = false;
  for (auto item = entries_.lower_bound({endpoint});
       item != entries_.end() && item->first.endpoint == endpoint; ++item) {
    is_bound = true;
    Entry& entry = item->second;
    if (entry.other_endpoint != Endpoint{other_endpoint.address, kDiscardPort}) continue;
    if (entry.ephemeral_port == 0) entry.ephemeral_port = other_endpoint.port;
    if (entry.ephemeral_port != other_endpoint.port) continue;
    other_endpoint.port = kDiscardPort;
    break;
  }
  return is_bound;
}

}  // namespace callcap
