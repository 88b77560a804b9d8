#include "dump/derived_packets.h"

#include "base/hash.h"
#include "dump/packet_view.h"
#include "dump/transmission_matcher.h"
#include "protocol/derived_packet.h"
#include "protocol/hep.h"
#include "protocol/sip.h"

namespace callcap {
namespace {

// Removes the first SIP message from `text` and returns it, or returns no text if none follows.
std::string_view take_sip_message(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of("\r\n"), text.size()));
  const std::optional<SipMessage> sip = parse_sip_message(text);
  if (!sip) return {};
  const std::string_view message =
      text.substr(0, sip->header_size == 0 ? text.size() : sip->header_size + sip->body.size());
  text.remove_prefix(message.size());
  return message;
}

}  // namespace

bool is_derived_interface(const CaptureInterface& interface) {
  return interface.name == kDecryptedInterfaceName || interface.name == kHepCopyInterfaceName;
}

DerivedPacket::DerivedPacket(const MergedPacket& origin, std::string_view interface_name, Direction direction,
                             Bytes frame)
    : fragment_{.node = origin.fragment.node, .slice = origin.fragment.slice},
      track_{.interface = {std::string(interface_name), kLinkTypeRawIp},
             .direction = direction,
             .is_signaling = true,
             .comment = interface_name == kHepCopyInterfaceName ? "Derived: this message is from a HEP copy"
                                                                : "Derived: this message was decrypted"},
      record_{.time_offset = origin.record.time_offset, .payload_size = static_cast<uint32_t>(frame.size())},
      node_index_(origin.node_index),
      interface_index_(origin.interface_index),
      time_(origin.time),
      offset_(origin.offset) {
  fragment_.payloads = SharedBytes(std::move(frame));
}

std::optional<DerivedPacket> TcpRenumberer::renumber_packet(const MergedPacket& packet) {
  const std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
  if (!view || view->ip.protocol != kProtocolTcp || view->ip.payload.size() > kMaxDerivedPayloadSize)
    return std::nullopt;
  const DecodedPacket& ip = view->ip;
  const uint32_t received_size = sent_sizes_[{ip.destination, ip.source}];
  uint32_t& sent_size = sent_sizes_[{ip.source, ip.destination}];
  const TcpFields fields = {sent_size + 1, received_size + 1, kTcpPush | kTcpAck};
  // The next message must not seem to continue an incomplete one.
  const bool is_incomplete = ip.payload.size() < kMaxDerivedPayloadSize &&
                             read_stream_frame(as_text(ip.payload)).kind == StreamFrame::Kind::kIncomplete;
  sent_size += ip.payload.size() + is_incomplete;
  return DerivedPacket(packet, packet.track.interface.name, packet.track.direction,
                       build_tcp_packet(ip.source, ip.destination, fields, ip.payload));
}

void HepCopyDeriver::add_tracks(std::span<const SelectedTrack> tracks) {
  for (const auto& [fragment, track, records] : tracks) {
    if (!track->is_signaling) continue;
    for (const PacketRecord& record : records) extract_messages(*fragment, *track, record);
  }
}

std::vector<DerivedPacket> HepCopyDeriver::derive_packets(const MergedPacket& packet) {
  merged_packet_ = &packet;
  extract_messages(packet.fragment, packet.track, packet.record);
  merged_packet_ = nullptr;
  return std::exchange(derived_packets_, {});
}

void HepCopyDeriver::extract_messages(const Fragment& fragment, const Track& track,
                                      const PacketRecord& record) {
  const Observation observation = {
      get_slice_start(fragment.slice) + record.time_offset,
      fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size), track.truncated_size,
      0, track.direction};
  DecodedPacket packet;
  if (decode_frame(track.interface.link_type, observation.frame, packet) != DecodeResult::kDecoded) return;
  MessageExtractor& extractor = extractors_
                                    .try_emplace({merged_packet_ != nullptr, fragment.node, track.interface},
                                                 static_cast<MessageSink&>(*this), 0)
                                    .first->second;
  // The tracks of a slice are not in order of time.
  extractor.expire_packets(get_slice_start(fragment.slice));
  extractor.add_packet(observation, packet, track.interface.link_type, 0);
}

MessageResult HepCopyDeriver::handle_message(const TransportMessage& message) {
  if (const std::optional<HepPacket> hep = parse_hep_packet(message.text)) {
    if (merged_packet_) add_hep_packet(message);
    return {hep->size};
  }
  std::string_view rest = message.text;
  const std::string_view text = take_sip_message(rest);
  if (text.empty()) return {};
  if (!merged_packet_) appearances_[hash_text(text)] = {};
  return {message.text.size() - rest.size()};
}

bool HepCopyDeriver::add_copy(std::string_view text, const IpAddress& sender, Timestamp time) {
  const auto [entry, is_new] = appearances_.try_emplace(hash_text(text), Appearance{sender, time});
  Appearance& appearance = entry->second;
  if (is_new) return true;
  // Both ends of a hop can copy a message, and each to several collectors.
  if (appearance.hep_sender != sender || time <= appearance.time + kMaxInterfaceDelay) return false;
  appearance.time = time;
  return true;
}

void HepCopyDeriver::add_hep_packet(const TransportMessage& message) {
  HepPacket hep = parse_hep_packet(message.text).value();
  std::string decompressed;
  if (hep.is_report || !decompress_hep_payload(hep, decompressed)) return;
  const IpAddress& sender = message.source.address;
  for (Endpoint* end : {&hep.source, &hep.destination}) {
    if (end->address.is_unspecified()) end->address = sender;
  }
  const Direction direction = hep.source.address == sender        ? Direction::kEgress
                              : hep.destination.address == sender ? Direction::kIngress
                                                                  : Direction::kUnknown;
  std::string_view rest = hep.payload;
  for (std::string_view text; !(text = take_sip_message(rest)).empty();) {
    if (!add_copy(text, sender, hep.time != 0 ? hep.time : message.time)) continue;
    // Some senders name UDP as the protocol of every hop.
    const bool is_tcp = hep.is_from_stream || is_encrypted_via(parse_sip_message(text)->top_via) ||
                        text.size() > kMaxDerivedPayloadSize;
    for (size_t offset = 0; offset < text.size(); offset += kMaxDerivedPayloadSize) {
      const ByteView payload = as_bytes(text.substr(offset, kMaxDerivedPayloadSize));
      derived_packets_.emplace_back(*merged_packet_, kHepCopyInterfaceName, direction,
                                    is_tcp ? build_tcp_packet(hep.source, hep.destination, {}, payload)
                                           : build_udp_packet(hep.source, hep.destination, payload));
    }
  }
}

}  // namespace callcap
