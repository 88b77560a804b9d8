#include "sip_input/sip_input.h"

#include <spdlog/spdlog.h>

#include "protocol/derived_packet.h"
#include "protocol/turn.h"

namespace callcap {

using Cause = MissingSignaling::Cause;

SipInput::SipInput(std::string node, uint64_t hash_key, SipInputOptions options,
                   const std::shared_ptr<const Topology>& topology, SignalingSink& sink)
    : node_(std::move(node)),
      options_(std::move(options)),
      topology_(topology),
      sink_(sink),
      extractor_(*this, hash_key),
      tls_records_(hash_key),
      hep_(hash_key) {}

bool SipInput::add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                          uint16_t tie_rank) {
  now_ = std::max(now_, observation.time);
  if (observation.truncated_size != 0) check_truncated_packet(packet);
  if (add_tls_segment(observation, packet)) return true;
  if (add_unreadable_packet(packet, observation.direction) && packet.is_udp()) return true;
  // An allocation can serve several calls, so its control messages are in no dump.
  if (packet.is_udp() && is_turn_control(packet.payload)) return true;
  return extractor_.add_packet(observation, packet, link_type, tie_rank);
}

void SipInput::advance_time(Timestamp time) {
  now_ = std::max(now_, time);
  extractor_.expire_packets(time);
  for (const auto& [hosts, record_time] : hep_.advance_time(now_)) {
    ++statistics_.missing_copy_count;
    sink_.handle_missing_signaling({Cause::kMissingCopy, {record_time - kMaxOnTimeDelay, now_}, hosts});
  }
}

bool SipInput::add_tls_segment(const Observation& observation, const DecodedPacket& packet) {
  const auto has_port = [&](uint16_t port) { return packet.has_port(port); };
  if (packet.protocol != kProtocolTcp || packet.is_fragment() ||
      (!has_port(kSipOverTlsPort) && std::ranges::none_of(options_.sip_tls_ports, has_port)))
    return false;
  // Decrypted messages have the addresses of their connection, also after a record without a key.
  if (starts_with_sip_message(as_text(packet.payload)) ||
      (observation.frame[packet.transport_offset + 13] & kTcpSyn))
    tls_records_.remove_flow(packet);
  const std::optional<TlsRecordReader::PlainTextSizes> sizes =
      tls_records_.add_segment(observation.frame, packet, now_);
  if (!sizes) return false;
  const HostPair hosts = {packet.source.address, packet.destination.address};
  for (const uint32_t size : *sizes) {
    hep_.add_tls_record(hosts, is_local_hop(hosts), size, now_);
    sink_.handle_unreadable_message(UnreadableProtocol::kSipOverTls, packet, observation.direction);
  }
  return true;
}

bool SipInput::add_unreadable_packet(const DecodedPacket& packet, Direction direction) {
  const std::optional<UnreadableProtocol> protocol = identify_unreadable_signaling(packet);
  if (protocol) sink_.handle_unreadable_message(*protocol, packet, direction);
  return protocol.has_value();
}

// A snapshot length also truncates the retransmissions of a message.
void SipInput::check_truncated_packet(const DecodedPacket& packet) {
  const std::optional<SipMessage> sip = parse_sip_message(as_text(packet.payload));
  if (sip && packet.missing_size != 0 && sip->call_id.empty())
    handle_overflow({{now_, now_ + 1}, HostPair{packet.source.address, packet.destination.address}});
}

MessageResult SipInput::handle_message(const TransportMessage& message) {
  if (std::optional<HepPacket> hep = parse_hep_packet(message.text)) {
    // A token without the media scope can fetch a call's HEP packets.
    if (hep->reveals_media || !admit_hep_sender(message)) return {hep->size};
    if (!decompress_hep_payload(*hep, hep_buffer_)) {
      sink_.handle_missing_signaling(
          {Cause::kCompression, {now_, now_ + 1}, HostPair{hep->source.address, hep->destination.address}});
    }
    return {hep->size, handle_hep_payload(*hep, message)};
  }
  const SignalingEvent event{message, parse_sip_message(message.text), {now_, now_, now_}};
  if (event.sip && hep_.has_senders()) {
    hep_.add_plain_message({message.source.address, message.destination.address},
                           is_encrypted_via(event.sip->top_via), now_);
  }
  return sink_.handle_event(event);
}

void SipInput::handle_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) {
  sink_.handle_packet(owner, std::move(packet), is_reframed);
}

void SipInput::handle_other_datagram(Datagram datagram) {
  DecodedPacket packet;
  if (decode_frame(datagram.get_link_type(), datagram.get_frame(), packet) != DecodeResult::kDecoded ||
      !add_unreadable_packet(packet, datagram.packets.front().direction))
    sink_.handle_other_datagram(std::move(datagram));
}

void SipInput::handle_overflow(const Overflow& overflow) {
  sink_.handle_missing_signaling({Cause::kOverflow, overflow.range, overflow.hosts});
}

bool SipInput::is_own_address(const IpAddress& address) const {
  return address.is_host_scoped() || has_owned_address(*topology_, node_, address);
}

// A capture without a topology can be that of any host.
bool SipInput::is_local_hop(const HostPair& hosts) const {
  return topology_->get_sites().empty() || is_own_address(hosts.source) || is_own_address(hosts.destination);
}

// HEP is not authenticated, and names any addresses and call that its sender chooses.
bool SipInput::admit_hep_sender(const TransportMessage& message) {
  const IpAddress& sender = message.source.address;
  const auto is_node = [](const AddressOwner& owner) {
    return owner.basis <= AddressOwner::Basis::kSendsMedia;
  };
  if (message.direction == Direction::kEgress || sender.is_host_scoped() ||
      std::ranges::any_of(topology_->get_history(sender), is_node) ||
      std::ranges::any_of(options_.hep_senders,
                          [&](const IpPrefix& prefix) { return prefix.contains_address(sender); }))
    return true;
  ++statistics_.unlisted_hep_packet_count;
  if (now_ >= next_warning_time_) {
    next_warning_time_ = now_ + kMinute;
    spdlog::warn("ignoring HEP from {}, which is neither a node nor in hep-sender",
                 format_ip_address(sender));
  }
  return false;
}

// A server that listens on every address, or on loopback, reports that address as its own.
Endpoint SipInput::resolve_hep_endpoint(Endpoint endpoint, const IpAddress& sender) const {
  const bool is_remote_loopback =
      endpoint.address.is_host_scoped() && !topology_->get_sites().empty() && !is_own_address(sender);
  if (endpoint.address.is_unspecified() || is_remote_loopback) endpoint.address = sender;
  return endpoint;
}

HepMonitor::Timing SipInput::find_copy_timing(const HepPacket& hep, const IpAddress& sender,
                                              const SignalingEvent& event) {
  const HostPair hosts = {event.message.source.address, event.message.destination.address};
  const bool is_local_sender = is_own_address(sender);
  const HepMonitor::Timing timing = hep_.add_copy(
      {.sender = is_local_sender ? HepMonitor::kLocalSender : sender,
       .hosts = hosts,
       .is_encrypted = is_encrypted_via(event.sip->top_via),
       .is_received = is_local_sender ? is_own_address(hosts.destination) : hosts.destination == sender,
       .size = static_cast<uint32_t>(hep.payload.size()),
       .timestamp = hep.time},
      is_local_hop(hosts), now_);
  ++statistics_.expected_copy_count;
  if (!timing.send_time.is_late()) return timing;
  ++statistics_.late_copy_count;
  if (now_ >= next_warning_time_) {
    next_warning_time_ = now_ + kMinute;
    spdlog::warn(
        "a HEP copy from {} with the timestamp {} was captured at {}: it is late, or the sender's clock is "
        "wrong",
        format_ip_address(sender), format_time(hep.time), format_time(now_));
  }
  return timing;
}

// The payload can be a TCP segment with several messages, or with parts of them.
MessageOwner SipInput::handle_hep_payload(const HepPacket& hep, const TransportMessage& message) {
  const IpAddress& sender = message.source.address;
  SignalingEvent event{.message = {message.time, resolve_hep_endpoint(hep.source, sender),
                                   resolve_hep_endpoint(hep.destination, sender), message.direction},
                       .is_hep_copy = true};
  std::optional<HepMonitor::Timing> timing;
  std::vector<MessageOwner> owners;
  bool has_message = false;
  bool has_other_bytes = false;
  for (std::string_view remaining = hep.is_report ? "" : hep.payload; !remaining.empty();) {
    const std::optional<SipMessage>& sip = event.sip = parse_sip_message(remaining);
    if (sip && !timing) timing = find_copy_timing(hep, sender, event);
    const bool is_cut_off =
        sip && hep.is_from_stream && (sip->header_size == 0 || sip->content_length > sip->body.size());
    event.message.text = remaining;
    event.message.is_complete = !hep.is_truncated && !is_cut_off;
    event.send_time = timing ? timing->send_time : SendTime{now_, now_, now_};
    event.hep_sender_key = timing ? timing->sender_key : 0;
    const auto [size, owner] = sink_.handle_event(event);
    has_message |= size != 0;
    if (owner.kind != MessageOwner::Kind::kCall) {
      has_other_bytes |= size != 0 || hep.is_from_stream;
    } else if (std::ranges::count(owners, owner.call_key, &MessageOwner::call_key) == 0) {
      owners.push_back(owner);
    }
    if (size == 0 && !hep.is_from_stream) break;
    remaining.remove_prefix(std::min(remaining.find_first_not_of("\r\n", size), remaining.size()));
    if (size == 0) skip_to_sip_message(remaining);
  }
  // Other payloads, such as RTCP reports and logs, name their call.
  if (!has_message && !hep.correlation_id.empty()) owners = sink_.find_report_owners(hep.correlation_id);
  if (owners.size() == 1 && !(has_message && has_other_bytes)) return owners[0];
  for (const MessageOwner& owner : owners) sink_.handle_shared_packet(owner, message.time);
  return {};
}

bool has_owned_address(const Topology& topology, const std::string& node, const IpAddress& address) {
  return std::ranges::any_of(topology.get_history(address), [&](const AddressOwner& owner) {
    return owner.node == node && owner.basis <= AddressOwner::Basis::kSendsMedia;
  });
}

}  // namespace callcap
