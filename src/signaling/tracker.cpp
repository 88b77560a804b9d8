#include "signaling/tracker.h"

#include <fmt/core.h>

#include "base/directory_name.h"
#include "base/prefetch_stages.h"
#include "protocol/channel_message.h"
#include "records/conversions.h"
#include "signaling/address_moves.h"
#include "signaling/binding_delivery.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/channel_handler.h"
#include "signaling/control_session.h"
#include "signaling/decryption_gaps.h"
#include "signaling/dialog_tags.h"
#include "signaling/early_refusal.h"
#include "signaling/inherited_dialogs.h"
#include "signaling/late_reuse.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/media_linking.h"
#include "signaling/mgcp_handler.h"
#include "signaling/outside_b2bua.h"
#include "signaling/previous_calls.h"
#include "signaling/questions.h"
#include "signaling/recording_evidence.h"
#include "signaling/recording_selection.h"
#include "signaling/refer_subscription.h"
#include "signaling/relay_handler.h"
#include "signaling/remote_invites.h"
#include "signaling/session_instances.h"
#include "signaling/shared_gaps.h"
#include "signaling/sip_address_moves.h"
#include "signaling/sip_handler.h"
#include "signaling/turn_monitor.h"
#include "signaling/unbound_streams.h"
#include "signaling/undecoded_traffic.h"
#include "sip_input/packet_history.h"

namespace callcap {

using namespace signaling;

constexpr uint32_t kStateVersion = 1;

class Tracker::Implementation : public SignalingSink {
 public:
  Implementation(TrackerOptions options, std::shared_ptr<const Topology> topology)
      : state_{std::move(options), std::move(topology)} {}

  TrackerState& get_state() { return state_; }
  UndecodedTraffic& get_undecoded_traffic() { return undecoded_; }
  DecryptionGaps& get_decryption_gaps() { return decryption_gaps_; }
  SipInput& get_input() { return input_; }
  TurnMonitor& get_turn_monitor() { return turn_; }
  SipAddressMoves& get_sip_address_moves() { return sip_moves_; }

  bool add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                  uint16_t tie_rank) {
    recount_legs_after_loss(state_, std::exchange(state_.now, std::max(state_.now, observation.time)));
    evict_shed_legs(state_);
    const bool is_signaling = input_.add_packet(observation, packet, link_type, tie_rank);
    report_hidden_delays();
    if (is_signaling) return true;
    const std::optional<IcmpError> error = decode_icmp_error(observation.frame, packet);
    const std::optional<MessageOwner> owner = error ? resolve_quoted_owner(error->quoted) : std::nullopt;
    if (!owner || owner->kind != MessageOwner::Kind::kCall) return owner.has_value();
    assign_packet(state_, *state_.legs.find_leg(owner->leg), *owner,
                  CapturedPacket::from_observation(observation, link_type, tie_rank), {});
    return true;
  }

  void add_peer_item(const std::string& sender, const pb::SignalingItem& item) {
    if (!item.queries().empty()) return lookup_.answer_queries(state_.get_node_id(sender), item);
    if (item.has_hep_copy())
      return state_.unreadable.add_hep_copy(state_.get_node_id(sender), state_.now,
                                            item.is_invite_of_receiver());
    if (!item.member_legs().empty()) return apply_member_item(state_, item);
    if (item.has_rule_query()) {
      const pb::SignalingItem::RuleQuery& query = item.rule_query();
      return state_.output.rule_queries.push_back(
          {sender, from_proto(query.leg()), intersect_ranges(from_proto(query.range()), {0, kMaxTimestamp}),
           query.is_reply()});
    }
    if (item.has_copied_leg()) return remote_invites_.add_peer_item(item);
    if (!item.channel_keys().empty()) return channels_.add_remote_channels(state_.get_node_id(sender), item);
    if (!item.relayed_addresses().empty()) return turn_.add_peer_item(state_.get_node_id(sender), item);
    if (consume_refused_item(state_, sender, item)) return;
    evict_shed_legs(state_);
    if (item.has_returned_invite() || item.has_replacing_leg())
      return add_remote_invite(state_.get_node_id(sender), item);
    const LegId id = from_proto(item.leg());
    Leg* reversed =
        item.has_reversed_leg() ? find_reversed_leg(id, from_proto(item.reversed_leg())) : nullptr;
    // If both nodes missed the start, the smaller id becomes the parent.
    if (item.has_reversed_leg() && (!reversed || (reversed->is_start_missed && id < reversed->id))) return;
    const bool needs_known_leg = item.has_ended_binding_id() || item.starts_instance() ||
                                 item.is_media_running() || item.has_media_state();
    Leg* leg = needs_known_leg ? state_.legs.find_leg(id) : state_.open_leg(id);
    if (!leg) return;
    // The identity in such an item can be that of a previous call.
    if (item.has_ended_binding_id() &&
        std::ranges::count(leg->local_bindings, item.ended_binding_id(), &Binding::id) == 0)
      return;
    const Timestamp call_start = item.time() - item.call_age();
    const NodeId sender_id = state_.get_node_id(sender);
    if (item.starts_instance()) return inherit_peer_bindings(state_, *leg, call_start);
    leg = &select_call_of_peer_item(state_, *leg, sender_id, call_start);
    if (!leg->has_sip && !item.has_media_state()) {
      leg->last_peer_item_time = std::max(leg->last_peer_item_time, std::min(item.time(), state_.now));
      leg->last_signaling_time = std::max(leg->last_signaling_time, leg->last_peer_item_time);
    }
    if (!item.has_ended_binding_id() || call_start + kOrderingMargin >= leg->call_start)
      apply_peer_identity(state_, *leg, sender_id, item);
    if (reversed) {
      if (leg->call_id.empty()) leg->call_id = reversed->call_id;
      link_legs(state_, *leg, *reversed, "call_id");
    }
    apply_peer_binding(state_, *leg, sender, item);
    if (item.has_binding_start()) check_unreadable_control(state_, *leg);
    if (item.is_media_running()) record_media_activity(state_, *leg, sender_id);
    if (item.has_media_state()) apply_media_state(state_, *leg, item.media_state(), sender_id);
    if (pb::StreamRecord::Party_IsValid(item.replaced_party()) && item.replaced_party() != 0) {
      leg->replaced_party = item.replaced_party();
      state_.mark_changed(*leg);
    }
    if (item.has_answered_query()) lookup_.add_reply(*leg, item);
    commit_leg(state_, *leg);
  }

  void advance_time(Timestamp time) {
    run_leg_timers(state_, time);
    state_.refused.expire_keys(time);
    sip_moves_.apply_due_moves(time);
    relays_.report_missing_replies(time - kSecond);
    input_.advance_time(time);
    report_hidden_delays();
    state_.hep_coverage = input_.get_hep_coverage();
    lookup_.advance_time(time);
    link_early_invites();
    turn_.report_traffic(time);
    shared_gaps_.publish_gaps(time - kSecond);
    decryption_gaps_.publish_gaps(time - kSecond);
    undecoded_.publish_events(time);
  }

  void finish_input() {
    input_.finish_input();
    lookup_.advance_time(kMaxTimestamp);
    link_early_invites();
    turn_.report_traffic(kMaxTimestamp);
    sip_moves_.apply_due_moves(kMaxTimestamp);
    shared_gaps_.publish_gaps(kMaxTimestamp);
    decryption_gaps_.publish_gaps(kMaxTimestamp);
    const auto is_unfinished = [](const PackedLeg& leg) {
      const LegOutline& outline = leg.get_outline();
      return !outline.is_admitted || outline.has_unpublished_change || outline.is_publication_scheduled;
    };
    state_.legs.visit_legs(is_unfinished, [this](Leg& leg) { decide_admission(state_, leg); });
    undecoded_.publish_events(kMaxTimestamp);
    state_.legs.visit_legs(is_unfinished, [this](Leg& leg) { flush_leg(state_, leg); });
  }

  TableUse get_fullest_table() const {
    const size_t transaction_count =
        std::max(relays_.get_transaction_count(), gateways_.get_transaction_count());
    return std::max(state_.get_leg_table_use(), {TableUse::Table::kTransactions, transaction_count,
                                                 kMaxControlTransactionCount * 9 / 10});
  }

  void serialize(auto& archive) {
    archive(input_, relays_, gateways_, history_, shared_gaps_, channels_, undecoded_, sip_moves_, lookup_,
            turn_, remote_invites_, early_invites_, decryption_gaps_, state_.selector_filter);
  }

 private:
  void report_hidden_delays() {
    for (const auto& [sender_key, time] : state_.hidden_delays) input_.report_hidden_delay(sender_key, time);
    state_.hidden_delays.clear();
  }

  struct EarlyInvite {
    NodeId sender = kNoNode;
    std::string item;

    void serialize(auto& archive) { archive(sender, item); }
  };

  // A node that reads a backlog gets the item before the INVITE of the parent.
  void add_remote_invite(NodeId sender, const pb::SignalingItem& item) {
    constexpr size_t kMaxEarlyInviteCount = 100'000;
    if (item.time() <= state_.now) return link_remote_invite(sender, item);
    if (early_invites_.size() >= kMaxEarlyInviteCount) return state_.add_loss({item.time(), item.time() + 1});
    early_invites_[item.time()].push_back({sender, item.SerializeAsString()});
  }

  void link_remote_invite(NodeId sender, const pb::SignalingItem& item) {
    (item.has_replacing_leg() ? link_replacing_leg : link_remote_returned_leg)(state_, sender, item);
  }

  void link_early_invites() {
    while (!early_invites_.empty() && early_invites_.begin()->first <= state_.now) {
      const auto entry = early_invites_.extract(early_invites_.begin());
      for (const EarlyInvite& invite : entry.mapped()) {
        if (pb::SignalingItem item; item.ParseFromString(invite.item))
          link_remote_invite(invite.sender, item);
      }
    }
  }

  // A sender that knows only the tag in `id` derives `reversed_id` from an empty tag.
  Leg* find_reversed_leg(const LegId& id, const LegId& reversed_id) {
    if (Leg* leg = state_.legs.find_leg(reversed_id)) return leg;
    const Leg* known = state_.legs.find_leg(id);
    const std::vector<Leg*> legs = state_.find_alias_legs(id.tag_hash);
    return legs.size() == 1 && !(known && known->has_sip) ? legs[0] : nullptr;
  }

  void handle_unreadable_message(UnreadableProtocol protocol, const DecodedPacket& packet,
                                 Direction direction) override {
    const Hop hop = state_.resolve_hop(packet.source, packet.destination, direction);
    state_.unreadable.add_message(protocol, hop.source.node, hop.destination.node, hop.destination.host,
                                  state_.now);
    if (protocol == UnreadableProtocol::kSipOverTls) decryption_gaps_.add_unread_record();
    if (protocol == UnreadableProtocol::kCompressedWebSocket && !state_.unreadable.has_hep_copies(state_.now))
      shared_gaps_.add_hop_gap(SharedGaps::Cause::kCompression,
                               {packet.source.address, packet.destination.address},
                               {state_.now, state_.now + 1});
  }

  void handle_missing_signaling(const MissingSignaling& missing) override {
    if (!missing.hosts) return state_.add_loss(missing.range);
    shared_gaps_.add_hop_gap(missing.cause, *missing.hosts, missing.range);
  }

  std::vector<MessageOwner> find_report_owners(std::string_view call_id) override {
    const uint64_t call_id_hash = hash_call_id(call_id, state_.options.hash_key);
    if (is_refused_call_id(state_, call_id_hash)) return {};
    const std::vector<Leg*> legs = state_.find_alias_legs(call_id_hash);
    // A leg that only an earlier lookup brought here says nothing about later calls with its Call-ID.
    const auto is_local = [](const Leg* leg) {
      return leg->start != 0 || !leg->local_bindings.empty() || !leg->ended_binding_ids.empty();
    };
    if (std::ranges::none_of(legs, is_local))
      return {lookup_.add_message({call_id_hash}, /*is_complete=*/true, /*is_media=*/false)};
    std::vector<MessageOwner> owners;
    for (const Leg* leg : legs) owners.push_back(make_owner(leg));
    return owners;
  }

  void handle_shared_packet(const MessageOwner& owner, Timestamp time) override {
    publish_gap(state_, *state_.legs.find_leg(owner.leg), {time, state_.now + 1}, "ambiguous",
                "a HEP packet also holds a message or the Call-ID of another call");
  }

  bool skip_message(const std::optional<SkippedMessage>& message) {
    if (message) apply_skipped_message(state_, *message);
    return message.has_value();
  }

  MessageResult handle_event(const SignalingEvent& event) override {
    const TransportMessage& message = event.message;
    const bool is_hep_copy = event.is_hep_copy;
    const std::string_view text = message.text;
    if (get_channel_message_size(text) && !is_hep_copy)
      return {text.size(), channels_.handle_message(message, lookup_)};
    const std::optional<SipMessage>& sip = event.sip;
    const std::optional<ControlDatagram> control = sip ? std::nullopt : split_control_cookie(text);
    if (!sip && !control) return {};
    Hop hop = state_.resolve_hop(message.source, message.destination, message.direction);
    hop.is_hep_copy = is_hep_copy;
    hop.send_time = event.send_time;
    hop.hep_sender_key = event.hep_sender_key;
    if (sip) sip_moves_.add_message(hop);
    if (sip) {
      const size_t size = sip->header_size == 0 ? text.size() : sip->header_size + sip->body.size();
      if (is_hep_copy && !hop.is_tapped) {
        state_.unreadable.add_hep_copy(kThisNode, state_.now);
        if (sip->is_request()) report_hep_copy(state_, hop, sip->is_initial_invite());
      }
      if (skip_message(examine_sip_message(state_, *sip, message))) return {size};
      const bool is_complete = message.is_complete || size < text.size();
      const auto& normalized = normalize_dialog_tags(state_, *sip);
      if (Leg* leg = event.is_duplicate() && event.send_time.is_late() ? state_.find_message_leg(normalized)
                                                                       : nullptr)
        return {size, make_owner(leg, find_previous_call(state_, *leg, normalized))};
      const bool is_unmatched_invite =
          is_hep_copy && sip->is_initial_invite() && !join_forwarded_invite(state_, normalized, hop);
      const MessageOwner owner = handle_sip_message(state_, normalized, hop, is_complete);
      if (owner.kind == MessageOwner::Kind::kCall) channels_.add_channels(owner.leg, sip->body);
      if (Leg* leg = sip->method == SipMethod::kRefer || sip->method == SipMethod::kOther
                         ? state_.legs.find_leg(owner.leg)
                         : nullptr;
          leg && leg->start == owner.leg_start)
        update_refer_subscription(state_, *leg, *sip);
      if (Leg* leg = sip->is_initial_invite() ? state_.legs.find_leg(owner.leg) : nullptr) {
        if (is_unmatched_invite && !hop.is_tapped && hop.is_received_locally() &&
            leg->first_copy_time.latest == state_.now)
          shed_overlapping_calls(state_, *leg, hop);
        remote_invites_.add_invite(*leg, *sip, hop);
      }
      if (is_hep_copy) turn_.match_leg(owner.leg);
      if (owner.kind != MessageOwner::Kind::kCall) report_missing_tags(*sip);
      return {size, owner};
    }
    if (skip_message(examine_control_message(state_, *control, message))) return {text.size()};
    if (const std::optional<MessageOwner> owner = relays_.handle_datagram(*control, hop))
      return {text.size(), *owner};
    const std::optional<MgcpMessage> mgcp = parse_mgcp_message(text);
    return mgcp ? MessageResult{mgcp->size, make_owner(gateways_.handle_message(*mgcp, hop))}
                : MessageResult{};
  }

  void handle_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) override {
    if (owner.lookup_keys != LookupKeys{}) return lookup_.add_packet(owner, std::move(packet), is_reframed);
    Leg* leg = state_.legs.find_leg(owner.leg);
    if (!leg) return;
    constexpr uint32_t kFrameCheckSequenceSize = 4;
    if (packet.truncated_size > kFrameCheckSequenceSize)
      state_.open_gap(*leg, OpenGap::Kind::kUnreadableSdp, packet.time);
    if (!is_reframed) history_.add_packet(leg->id, packet, state_.now);
    assign_packet(state_, *leg, owner, std::move(packet), is_reframed ? kReframedComment : "");
  }

  void handle_other_datagram(Datagram datagram) override {
    DecodedPacket packet;
    if (decode_frame(datagram.get_link_type(), datagram.get_frame(), packet) == DecodeResult::kDecoded) {
      turn_.add_packet(packet);
      if (is_turn_control(packet.payload)) return;
    }
    state_.output.media_datagrams.push_back(
        {std::move(datagram.reassembled_frame), std::move(datagram.packets)});
  }

  // `message` has no owner. Returns false if it has the headers that identify one.
  bool report_missing_tags(const SipMessage& message) {
    if (!lacks_dialog_identifiers(message)) return false;
    shared_gaps_.add_call_id_gap(message.call_id,
                                 {state_.now - StreamFlow::kSegmentTimeout - kSecond, state_.now + 1});
    return true;
  }

  // Returns nothing, and changes no output, unless `quoted` may be a call's signaling. If several calls
  // match, each gets a gap and the owner is no call.
  std::optional<MessageOwner> resolve_quoted_owner(const DecodedPacket& quoted) {
    if (!quoted.payload.empty() && !may_be_signaling(quoted)) return {};
    const std::optional<SipMessage> sip =
        quoted.is_udp() ? parse_sip_message(as_text(quoted.payload)) : std::nullopt;
    if (sip && !sip->call_id.empty()) {
      Leg* leg = state_.find_message_leg(normalize_dialog_tags(state_, *sip));
      if (leg) return make_owner(leg, find_previous_call(state_, *leg, *sip));
      return report_missing_tags(*sip) ? std::optional(MessageOwner{}) : std::nullopt;
    }
    const PacketHistory::Match match = history_.match_quote(quoted, state_.now);
    for (const LegId& id : match.legs) {
      const Leg* leg = state_.legs.find_leg(id);
      if (!leg) continue;
      if (!match.is_ambiguous) return make_owner(leg);
      publish_gap(state_, *leg, {state_.now, state_.now + PacketHistory::kLifetime}, "ambiguous",
                  "an ICMP error quotes too little of a packet to identify one call");
    }
    return match.is_ambiguous ? std::optional(MessageOwner{}) : std::nullopt;
  }

  TrackerState state_;
  SipInput input_{state_.options.node, state_.options.hash_key, state_.options.input, state_.topology, *this};
  SharedGaps shared_gaps_{state_};
  DecryptionGaps decryption_gaps_{state_};
  RelayHandler relays_{state_, shared_gaps_};
  MgcpHandler gateways_{state_};
  ChannelHandler channels_{state_};
  CallLookup lookup_{state_, channels_};
  TurnMonitor turn_{state_};
  RemoteInvites remote_invites_{state_};
  std::map<Timestamp, std::vector<EarlyInvite>> early_invites_;  // By the time of the item.
  UndecodedTraffic undecoded_{state_};
  SipAddressMoves sip_moves_{state_};
  PacketHistory history_{state_.options.hash_key};
};

Tracker::Tracker(TrackerOptions options, std::shared_ptr<const Topology> topology)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(topology))) {}

Tracker::~Tracker() = default;

void Tracker::set_topology(std::shared_ptr<const Topology> topology) {
  TrackerState& state = implementation_->get_state();
  const std::shared_ptr<const Topology> previous = std::exchange(state.topology, std::move(topology));
  const TopologyChange change = state.topology->compute_change_from(*previous);
  implementation_->get_sip_address_moves().add_topology_change(*previous, change);
  apply_address_changes(state, change);
}

std::map<IpAddress, TimeRange> Tracker::take_sending_addresses() {
  return implementation_->get_sip_address_moves().take_sending_addresses();
}

std::vector<DiscoveredAddress> Tracker::match_unbound_streams(std::span<const UnboundStream> streams) {
  return signaling::match_unbound_streams(implementation_->get_state(), streams);
}

void Tracker::prefetch_packet(ByteView frame) {
  static_assert(kPrefetchDistance == LegTable::kPrefetchStepCount);
  TrackerState& state = implementation_->get_state();
  state.legs.prefetch_call(hash_call_id(guess_call_id(as_text(frame)), state.options.hash_key));
}

bool Tracker::add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                         uint16_t tie_rank) {
  return implementation_->add_packet(observation, packet, link_type, tie_rank);
}

std::optional<SkippedMessage> Tracker::examine_datagram(const Observation& observation,
                                                        const DecodedPacket& packet) {
  TrackerState& state = implementation_->get_state();
  if (!state.refused.is_enabled || !packet.is_udp() || packet.missing_size != 0) return std::nullopt;
  return signaling::examine_datagram(state, {observation.time, packet.source, packet.destination,
                                             observation.direction, as_text(packet.payload)});
}

void Tracker::add_skipped_message(const SkippedMessage& message) {
  TrackerState& state = implementation_->get_state();
  recount_legs_after_loss(state, std::exchange(state.now, std::max(state.now, message.time)));
  apply_skipped_message(state, message);
}

void Tracker::add_turn_packet(const DecodedPacket& packet) {
  implementation_->get_turn_monitor().add_packet(packet);
}

bool Tracker::add_undecoded_packet(const std::optional<HostPair>& hosts, Timestamp time) {
  return implementation_->get_undecoded_traffic().add_packet(hosts, time);
}

void Tracker::add_peer_item(const std::string& sender, std::string_view item) {
  if (sender == kDirectoryName) {
    pb::RoutedQuestion route;
    if (!route.ParseFromArray(item.data(), static_cast<int>(item.size())) || route.sender() == sender) return;
    if (route.sender().empty()) return forward_question(implementation_->get_state(), route);
    return add_peer_item(route.sender(), route.question().item());
  }
  pb::SignalingItem parsed;
  if (!parsed.ParseFromArray(item.data(), static_cast<int>(item.size()))) return;
  const bool has_valid_times = TimeRange{0, kMaxTimestamp}.contains(parsed.time()) &&
                               TimeRange{0, kMaxTimestamp}.contains(parsed.replacement_time()) &&
                               TimeRange{-kMaxTimestamp, kMaxTimestamp}.contains(parsed.call_age());
  if (has_valid_times) implementation_->add_peer_item(sender, parsed);
}

void Tracker::add_signaling_loss(const TimeRange& range) {
  TrackerState& state = implementation_->get_state();
  state.signaling_loss_end = std::max(state.signaling_loss_end, range.end);
}

void Tracker::add_decryption_failure(const DecryptionFailure& failure) {
  implementation_->get_decryption_gaps().add_failure(failure);
}

TimeRange Tracker::take_undecrypted_range() {
  return implementation_->get_decryption_gaps().take_signaling_loss();
}

void Tracker::refresh_leg(const LegId& leg) {
  TrackerState& state = implementation_->get_state();
  Leg* entry = state.legs.find_leg(leg);
  if (!entry) return;
  record_media_activity(state, *entry, kNoNode);
  report_media_state(state, *entry);
}

void Tracker::refresh_legs(std::span<const LegId> legs) {
  TrackerState& state = implementation_->get_state();
  run_prefetch_stages(
      legs.size(), [&](size_t index) { state.legs.prefetch_id(legs[index]); },
      [&](size_t index) { state.legs.prefetch_object(legs[index]); },
      [&](size_t index) { refresh_leg(legs[index]); });
}

bool Tracker::has_parentless_legs() const {
  return implementation_->get_state().legs.get_link_index().count_legs(kParentlessKey) != 0;
}

void Tracker::add_media_bridge(const MediaBridge& bridge) {
  link_by_media_bridge(implementation_->get_state(), bridge);
}

Timestamp Tracker::find_dialog_end(const LegId& leg, Timestamp time) const {
  const std::optional<LegOutline> outline = implementation_->get_state().legs.find_outline(leg);
  if (!outline || !outline->has_sip || outline->start > time || !outline->is_in_route) return 0;
  return outline->end == 0 ? kMaxTimestamp : outline->end;
}

std::vector<std::string> Tracker::list_media_nodes(const LegId& leg) {
  TrackerState& state = implementation_->get_state();
  std::vector<std::string> nodes;
  for (const NodeId node : state.legs.list_media_nodes(leg)) nodes.push_back(state.node_names[node]);
  return nodes;
}

void Tracker::set_selector_filter(SelectorFilter filter) {
  SelectorFilter& current = implementation_->get_state().selector_filter;
  // A restarted process has no rules until an index node answers, whereas the engine has restored its filter.
  if (filter.stale_since != 0 && filter.keys.empty()) {
    current.stale_since = filter.stale_since;
  } else {
    current = std::move(filter);
  }
}

const SelectorFilter& Tracker::get_selector_filter() const {
  return implementation_->get_state().selector_filter;
}

void Tracker::add_rtp_digit(const LegId& leg, const RtpDigit& digit) {
  TrackerState& state = implementation_->get_state();
  Leg* entry = state.legs.find_leg(leg);
  if (!entry) return;
  select_by_digit(state, *entry, digit);
  state.legs.update_size(*entry);
}

void Tracker::send_rule_query(const RuleQuery& query) {
  pb::SignalingItem item;
  *item.mutable_rule_query()->mutable_leg() = to_proto(query.leg);
  *item.mutable_rule_query()->mutable_range() = to_proto(query.range);
  item.mutable_rule_query()->set_is_reply(query.is_reply);
  item.set_is_media_running(true);  // As in broadcast_peer_item.
  TrackerState& state = implementation_->get_state();
  send_peer_item(state, state.get_node_id(query.node), item);
}

void Tracker::retain_leg(const LegId& leg, Timestamp time) {
  if (Leg* entry = implementation_->get_state().legs.find_leg(leg)) entry->retained_until = time;
}

std::shared_ptr<RecordingEvidence> Tracker::get_recording_evidence(const LegId& leg, const TimeRange& range,
                                                                   CoverageFinder find_coverage) const {
  const TrackerState& state = implementation_->get_state();
  // Without rules, no leg needs to be unpacked.
  if (!state.selector_filter.needs_confirmation() && !state.legs.has_selectors(leg)) return nullptr;
  return make_recording_evidence(state, leg, range, find_coverage);
}

void Tracker::report_isolation() {
  auto& state = implementation_->get_state();
  state.last_isolation_time = state.now;
}

void Tracker::set_admission(double level, uint64_t call_limit, std::string_view reason, bool refuses_early) {
  TrackerState& state = implementation_->get_state();
  state.admission.set_limits(level, call_limit, reason);
  state.refused.is_enabled = refuses_early;
}

void Tracker::advance_time(Timestamp time) { implementation_->advance_time(time); }

void Tracker::finish_input() { implementation_->finish_input(); }

TrackerOutput& Tracker::get_output() { return implementation_->get_state().output; }

const HepCoverageBySender& Tracker::get_hep_coverage() const {
  return implementation_->get_state().hep_coverage;
}

void Tracker::set_clock_offset(Duration offset) { implementation_->get_input().set_clock_offset(offset); }

Duration Tracker::get_clock_offset() const { return implementation_->get_input().get_clock_offset(); }

bool Tracker::has_unpublished_leg(uint64_t call_id_hash) const {
  const LegTable& legs = implementation_->get_state().legs;
  return std::ranges::any_of(legs.get_alias_index().find_leg_ids(call_id_hash),
                             [&](const LegId& id) { return legs.find_outline(id)->has_unpublished_change; });
}

bool Tracker::has_clean_end(const LegId& leg) const {
  const Leg* state = implementation_->get_state().legs.find_leg(leg);
  if (!state || !state->has_sip) return true;
  const auto is_closed = [](const Attempt& attempt) {
    return attempt.answer_tag_hash != 0 ? attempt.is_bye_accepted : !attempt.is_pending();
  };
  return !state->is_active() && state->subscription_end == 0 &&
         std::ranges::all_of(state->get_attempts(), is_closed);
}

TrackerStatistics Tracker::get_statistics() const {
  const TrackerState& state = implementation_->get_state();
  TrackerStatistics statistics = state.statistics;
  statistics.active_call_count = state.admission.get_active_call_count();
  statistics.admitted_call_count = state.admission.get_admitted_call_count();
  statistics.shed_call_count = state.admission.get_shed_call_count();
  statistics.input = implementation_->get_input().get_statistics();
  statistics.input.expected_copy_count += state.statistics.input.expected_copy_count;
  statistics.leg_count = state.legs.size();
  statistics.fullest_table = implementation_->get_fullest_table();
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
  const SharedBytes state = take_snapshot()().concatenate_pieces();
  return {state.get_view().begin(), state.get_view().end()};
}

DeferredBytes Tracker::take_snapshot() const {
  Bytes tables;
  ArchiveWriter archive(tables);
  archive(kStateVersion, *implementation_);
  const TrackerState& state = implementation_->get_state();
  state.save_tables(archive);
  return [tables = SharedBytes(std::move(tables)), save_legs = state.legs.take_snapshot()]() mutable {
    ByteChain pieces = tables;
    pieces.append_chain(save_legs());
    return pieces;
  };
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
