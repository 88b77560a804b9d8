#include "signaling/tracker.h"

#include <fmt/core.h>

#include "protocol/hep.h"
#include "protocol/message_extractor.h"
#include "records/conversions.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/control_session.h"
#include "signaling/hop_overflows.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/mgcp_handler.h"
#include "signaling/packet_history.h"
#include "signaling/previous_calls.h"
#include "signaling/relay_handler.h"
#include "signaling/sip_handler.h"

namespace callcap {

using namespace signaling;

constexpr uint32_t kStateVersion = 1;

class Tracker::Implementation : public MessageSink {
 public:
  Implementation(TrackerOptions options, std::shared_ptr<const Topology> topology)
      : state_{std::move(options), std::move(topology)} {}

  TrackerState& get_state() { return state_; }

  bool add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                  uint16_t tie_rank) {
    recount_legs_after_loss(state_, std::exchange(state_.now, std::max(state_.now, observation.time)));
    if (extractor_.add_packet(observation, packet, link_type, tie_rank)) return true;
    const std::optional<IcmpError> error = decode_icmp_error(observation.frame, packet);
    const MessageOwner owner = error ? find_quoted_owner(error->quoted) : MessageOwner{};
    if (owner.kind != MessageOwner::Kind::kCall) return false;
    assign_packet(state_, *state_.legs.find_leg(owner.leg), owner,
                  CapturedPacket::from_observation(observation, link_type, tie_rank), {});
    return true;
  }

  void add_peer_item(const std::string& sender, const pb::SignalingItem& item) {
    const LegId id = from_proto(item.leg());
    Leg* reversed = item.has_reversed_leg() ? state_.legs.find_leg(from_proto(item.reversed_leg())) : nullptr;
    // If both nodes missed the start, the smaller id becomes the parent.
    if (item.has_reversed_leg() && (!reversed || (reversed->is_start_missed && id < reversed->id))) return;
    const bool needs_known_leg = item.has_ended_binding_id() || item.is_media_running();
    Leg* leg = needs_known_leg ? state_.legs.find_leg(id) : state_.open_leg(id);
    if (!leg) return;
    // The identity in such an item can be that of a previous call.
    if (item.has_ended_binding_id() &&
        std::ranges::count(leg->local_bindings, item.ended_binding_id(), &Binding::id) == 0)
      return;
    const Timestamp call_start = item.time() - item.call_age();
    if (is_superseded(*leg, call_start)) leg = &restart_leg(state_, *leg);
    const NodeId sender_id = state_.get_node_id(sender);
    separate_control_session(state_, *leg, sender_id, call_start);
    if (!leg->has_sip)
      leg->last_signaling_time = std::max(leg->last_signaling_time, std::min(item.time(), state_.now));
    apply_peer_identity(state_, *leg, sender_id, item);
    if (reversed) {
      leg->call_id = reversed->call_id;
      link_legs(state_, *leg, *reversed, "call_id");
    }
    apply_peer_binding(state_, *leg, sender, item);
    if (item.is_media_running()) record_media_activity(state_, *leg, sender_id);
    commit_leg(state_, *leg);
  }

  void advance_time(Timestamp time) {
    run_leg_timers(state_, time);
    extractor_.expire_packets(time);
    overflows_.publish_gaps(time - kSecond);
  }

  void finish_input() {
    extractor_.expire_packets(kMaxTimestamp);
    overflows_.publish_gaps(kMaxTimestamp);
    const std::vector<Leg*> legs = state_.legs.list_legs();
    for (Leg* leg : legs) decide_admission(state_, *leg);
    for (Leg* leg : legs) flush_leg(state_, *leg);
  }

  void serialize(auto& archive) { archive(extractor_, relays_, gateways_, history_, overflows_); }

 private:
  MessageResult handle_message(const TransportMessage& message) override {
    const std::optional<HepPacket> hep = parse_hep_packet(message.text);
    if (!hep) return handle_plain_message(message, false);
    // A token without the media scope can fetch a call's HEP packets.
    return {hep->size, hep->reveals_media ? MessageOwner{} : handle_hep_payload(*hep, message)};
  }

  // The payload can be a TCP segment with several messages.
  MessageOwner handle_hep_payload(const HepPacket& hep, const TransportMessage& message) {
    std::vector<MessageOwner> owners;
    std::string_view remaining = hep.payload;
    while (!remaining.empty()) {
      const auto [size, owner] = handle_plain_message(
          {message.time, hep.source, hep.destination, message.direction, remaining}, true);
      if (size == 0) break;
      if (owner.kind == MessageOwner::Kind::kCall &&
          std::ranges::count(owners, owner.call_key, &MessageOwner::call_key) == 0) {
        owners.push_back(owner);
      }
      remaining.remove_prefix(std::min(remaining.find_first_not_of("\r\n", size), remaining.size()));
    }
    // Other payloads, such as RTCP reports and logs, name their call.
    if (remaining.size() == hep.payload.size())
      return make_owner(state_.legs.find_only_leg(hash_call_id(hep.correlation_id, state_.options.hash_key)));
    if (owners.size() == 1) return owners[0];
    for (const MessageOwner& owner : owners) {
      publish_gap(state_, *state_.legs.find_leg(owner.leg), {message.time, state_.now + 1}, "ambiguous",
                  "a HEP packet also holds a message of another call");
    }
    return {};
  }

  MessageResult handle_plain_message(const TransportMessage& message, bool is_hep_copy) {
    const std::string_view text = message.text;
    const std::optional<SipMessage> sip = parse_sip_message(text);
    const std::optional<ControlDatagram> control = sip ? std::nullopt : split_control_cookie(text);
    if (!sip && !control) return {};
    Hop hop = state_.resolve_hop(message.source, message.destination, message.direction);
    hop.is_hep_copy = is_hep_copy;
    if (sip) {
      const size_t size = sip->header_size == 0 ? text.size() : sip->header_size + sip->body.size();
      return {size, handle_sip_message(state_, *sip, hop, message.is_complete || size < text.size())};
    }
    if (const std::optional<MessageOwner> owner = relays_.handle_datagram(*control, hop))
      return {text.size(), *owner};
    const std::optional<MgcpMessage> mgcp = parse_mgcp_message(text);
    return mgcp ? MessageResult{mgcp->size, make_owner(gateways_.handle_message(*mgcp, hop))}
                : MessageResult{};
  }

  void handle_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) override {
    const Leg* leg = state_.legs.find_leg(owner.leg);
    if (!leg) return;
    if (!is_reframed) history_.add_packet(leg->id, packet, state_.now);
    assign_packet(state_, *leg, owner, std::move(packet),
                  is_reframed ? "re-framed: bytes that are not of this call were removed" : "");
  }

  void handle_other_datagram(Datagram datagram) override {
    state_.output.media_datagrams.push_back(
        {std::move(datagram.reassembled_frame), std::move(datagram.packets)});
  }

  void handle_overflow(const Overflow& overflow) override {
    if (overflow.hosts) return overflows_.add_overflow(*overflow.hosts, overflow.range);
    state_.add_loss(overflow.range);
  }

  MessageOwner find_quoted_owner(const DecodedPacket& quoted) {
    if (!quoted.payload.empty() && !may_be_signaling(quoted)) return {};
    const std::optional<SipMessage> sip =
        quoted.is_udp() ? parse_sip_message(as_text(quoted.payload)) : std::nullopt;
    if (sip && !sip->call_id.empty()) {
      Leg* leg = state_.find_message_leg(*sip);
      return make_owner(leg, leg ? find_previous_call(state_, *leg, *sip) : nullptr);
    }
    const std::optional<LegId> id = history_.find_leg(quoted, state_.now);
    return make_owner(id ? state_.legs.find_leg(*id) : nullptr);
  }

  TrackerState state_;
  MessageExtractor extractor_{*this, state_.options.hash_key};
  RelayHandler relays_{state_};
  MgcpHandler gateways_{state_};
  HopOverflows overflows_{state_};
  PacketHistory history_{state_.options.hash_key};
};

Tracker::Tracker(TrackerOptions options, std::shared_ptr<const Topology> topology)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(topology))) {}

Tracker::~Tracker() = default;

void Tracker::set_topology(std::shared_ptr<const Topology> topology) {
  implementation_->get_state().topology = std::move(topology);
}

bool Tracker::add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                         uint16_t tie_rank) {
  return implementation_->add_packet(observation, packet, link_type, tie_rank);
}

void Tracker::add_peer_item(const std::string& sender, std::string_view item) {
  pb::SignalingItem parsed;
  if (!parsed.ParseFromArray(item.data(), static_cast<int>(item.size()))) return;
  const bool has_valid_times = TimeRange{0, kMaxTimestamp}.contains(parsed.time()) &&
                               TimeRange{-kMaxTimestamp, kMaxTimestamp}.contains(parsed.call_age());
  if (has_valid_times) implementation_->add_peer_item(sender, parsed);
}

void Tracker::add_signaling_loss(const TimeRange& range) {
  TrackerState& state = implementation_->get_state();
  state.signaling_loss_end = std::max(state.signaling_loss_end, range.end);
}

void Tracker::refresh_leg(const LegId& leg) {
  TrackerState& state = implementation_->get_state();
  if (Leg* entry = state.legs.find_leg(leg)) record_media_activity(state, *entry, kNoNode);
}

void Tracker::set_admission(double level, uint64_t call_limit, std::string_view reason) {
  TrackerState& state = implementation_->get_state();
  state.admission_level = level;
  state.call_limit = call_limit;
  state.admission_reason = reason;
}

void Tracker::advance_time(Timestamp time) { implementation_->advance_time(time); }

void Tracker::finish_input() { implementation_->finish_input(); }

TrackerOutput& Tracker::get_output() { return implementation_->get_state().output; }

TrackerStatistics Tracker::get_statistics() const {
  const TrackerState& state = implementation_->get_state();
  TrackerStatistics statistics = state.statistics;
  statistics.active_call_count = state.active_leg_counts.size();
  statistics.leg_count = state.legs.size();
  return statistics;
}

std::vector<std::string> Tracker::get_binding_destinations() const {
  const TrackerState& state = implementation_->get_state();
  std::vector<std::string> names;
  for (const auto& [node, count] : state.watermarked_binding_counts) names.push_back(state.node_names[node]);
  std::ranges::sort(names);
  return names;
}

Bytes Tracker::save_state() const {
  Bytes bytes;
  append_state(bytes);
  return bytes;
}

void Tracker::append_state(Bytes& output) const {
  constexpr size_t kTypicalLegSize = 1024;
  const size_t expected_size = output.size() + implementation_->get_state().legs.size() * kTypicalLegSize;
  if (output.capacity() < expected_size) reserve_huge_pages(output, 2 * expected_size);
  ArchiveWriter archive(output);
  archive(kStateVersion, *implementation_);
  implementation_->get_state().save_tables(archive);
}

Status Tracker::restore_state(ByteView state) {
  ArchiveReader archive(state);
  uint32_t version = 0;
  archive(version);
  if (version != kStateVersion) {
    return absl::DataLossError(
        fmt::format("signaling state has version {}, expected {}", version, kStateVersion));
  }
  archive(*implementation_);
  implementation_->get_state().restore_tables(archive);
  return archive.has_failed() ? absl::DataLossError("signaling state is truncated") : absl::OkStatus();
}

}  // namespace callcap
