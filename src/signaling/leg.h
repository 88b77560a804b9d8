#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/recording_selectors.h"
#include "dialog/dialog_state.h"
#include "protocol/digit_decoders.h"
#include "signaling/leg_limits.h"
#include "signaling/media_changes.h"
#include "signaling/tracker_output.h"
#include "sip_input/node_id.h"

namespace callcap::signaling {

using dialog::Acknowledgement;
using dialog::Attempt;
using dialog::Dialog;
using dialog::DialogRequest;
using dialog::EndReason;
using dialog::HostId;
using dialog::Negotiation;

static_assert(kThisNode == dialog::kLocalHost);

// A node that was given a binding.
struct Delivery {
  NodeId node = kThisNode;
  bool has_watermarks = false;

  void serialize(auto& archive) { archive(node, has_watermarks); }
};

// Binding::media_type and Binding::rtp_maps, which are equal in most bindings of a leg.
struct MediaFormat {
  std::string media_type;
  std::string rtp_maps;

  bool operator==(const MediaFormat&) const = default;
  void serialize(auto& archive) { archive(media_type, rtp_maps); }
};

// The fields of a Binding that are equal on all nodes, with the addresses of the SDP.
struct SdpBinding {
  uint64_t id = 0;
  Endpoint local;
  Endpoint local_rtcp;
  Endpoint peer;
  Endpoint peer_rtcp;
  IpAddress signaling_address;
  TimeRange range;
  Timestamp answer_time = 0;
  HepOrigin hep;
  uint16_t format_index = 0;  // In Leg::media_formats.
  bool is_ended_by_message = false;
  bool is_relay_port = false;
  bool is_originated = false;
  bool is_start_missed = false;
  DialogRole peer_role = DialogRole::kCaller;
  bool is_encrypted = false;
  bool is_tcp = false;

  void serialize(auto& archive) {
    archive(id, local, local_rtcp, peer, peer_rtcp, signaling_address, range, answer_time, hep, format_index,
            is_ended_by_message, is_relay_port, is_originated, is_start_missed, peer_role, is_encrypted,
            is_tcp);
  }
};

// A binding that this node derived, whether or not a node owns its address.
struct DerivedBinding {
  uint64_t address_hash = 0;
  SdpBinding binding;
  bool is_control = false;
  bool is_local_by_default = false;   // This node stands in for the owner of an address that has none.
  bool is_announced_locally = false;  // This node sent the address in SDP, or saw it in relay control.
  absl::InlinedVector<Delivery, 2> deliveries;

  void serialize(auto& archive) {
    archive(address_hash, binding, is_control, is_local_by_default, is_announced_locally, deliveries);
  }
};

// Another node that knows the leg.
struct LegPeer {
  NodeId node = kNoNode;
  bool sees_sdp = false;  // It exchanged unencrypted SIP with this node.

  void serialize(auto& archive) { archive(node, sees_sdp); }
};

// The content of an ExpectationRecord, or of a ReceiptRecord if `node` is kThisNode.
struct Expectation {
  NodeId node = kNoNode;
  uint32_t binding_key = 0;
  bool sees_sip = false;
  Timestamp unpublished_time = 0;  // 0 once it is published.
  std::vector<NodeId> alternatives;
  Timestamp start = 0;  // The initial `unpublished_time`.

  void serialize(auto& archive) {
    archive(node, binding_key, sees_sip, unpublished_time, alternatives, start);
  }
};

// A gap that lasts from `start` to the end of the leg.
struct OpenGap {
  enum class Kind : uint8_t {
    kEncryptedIncomingHop,
    kEncryptedOutgoingHop,
    kLimitExceeded,
    kChildShed,
    kUnreadableSdp,
    kUnknownAddress,
    kReleasedAddress,
    kUnsupportedTransport,
    kMulticast,
    kExpiredTransaction,
    kEncryptedAttempt,
    kGatewayControl,
    kTurn,
    kMissingCopy,
    kEncryptedSession,
    kMissingMessage,
    kUnannouncedPort,
    kLateCopy,
    kUnlinkedChild
  };

  Kind kind = Kind::kLimitExceeded;
  Timestamp start = 0;
  NodeId node = kThisNode;  // The node that lacks packets.
  uint64_t key = 0;         // Its GapRecord.key, while it is published and can be withdrawn.

  // True if a late message or HEP copy can yet show the messages or the link that it stands for.
  bool can_be_disproved() const {
    using enum Kind;
    return kind == kEncryptedIncomingHop || kind == kEncryptedOutgoingHop || kind == kMissingCopy ||
           kind == kMissingMessage || kind == kEncryptedSession || kind == kUnlinkedChild;
  }
  void serialize(auto& archive) { archive(kind, start, node, key); }
};

struct Ancestry {
  LegId root;
  Timestamp link_time = 0;
  uint32_t depth = 0;  // 0 if the leg is its own root.

  void serialize(auto& archive) { archive(root, link_time, depth); }
};

// When a call last took a relay command with SDP, or a child.
struct SetupTime {
  Timestamp timestamp = 0;  // That a HEP copy would have had then, or 0 without a setup.
  Duration clock_lead = 0;  // Of the HEP sender, as far as the first setup shows it.
};

// An earlier call with the id of a leg. On a relay it is an earlier session, which may be of the same call.
struct PreviousCall {
  LegIdentity identity;
  TimeRange range;  // From its Leg::start to the first message of the next call.
  // The lower halves of the hashes of its callee tags, its SIP transactions and its late control
  // transactions.
  std::vector<uint32_t> keys;
  bool is_answered = false;
  bool is_merged = false;  // It stands for several shed calls, and has the keys of only the last.
  Timestamp last_signaling_time = 0;
  std::string open_state;  // Its serialized pb::LegRecord, unless it has ended.
  // Unless kNoNode, the next call began during the setup of this one, and is a part of it if this host
  // continues one of its dialogs.
  HostId caller_host = kNoNode;
  // For late_reuse.h.
  SetupTime last_setup;
  Timestamp copy_time = 0;  // When the HEP copy of its INVITE was captured, or 0.
  bool lacks_sip = false;
  std::vector<uint32_t> missing_forwarded_keys;  // As in CopyEvidence.
  uint64_t incoming_gap_key = 0;                 // Of its OpenGap::Kind::kEncryptedIncomingHop, or 0.

  void serialize(auto& archive) {
    archive(identity, range, keys, is_merged, last_signaling_time, lacks_sip, last_setup, copy_time,
            missing_forwarded_keys, incoming_gap_key, is_answered, open_state, caller_host);
  }
};

// In order of precedence.
enum class LinkRule : uint8_t {
  kCallId,
  kCallIdSuffix,
  kParentHeader,
  kRelaySession,
  kIcid,
  kSessionId,
  kCiscoGuid,
  kIdentity,
  kLinkHeader,
  kPrefixedFromTag,
  kFromTag,
  kMediaAddress,
  kForwardedOffer,
  kSdpOrigin,
  kNumber,
  // No INVITE has a key for these.
  kDirectMedia,
  kCopiedMedia,
};

struct LinkKey {
  LinkRule rule = LinkRule::kCallId;
  uint64_t key = 0;
  bool is_placeholder = false;  // The value does not look generated, as with "<null>" or "unknown".
  bool is_generated = false;    // The value has a long random part.
  bool is_unique = false;       // See linking::Basis::kUniqueValue.
  bool is_time_uncertain =
      false;                   // The matching leg had ended, and another call may have had the value since.
  bool is_from_relay = false;  // The named Call-ID is that of the relay session with the leg's address.
  uint64_t call_id_hash = 0;   // The Call-ID that it names, if any, hashed like LegId::call_id_hash.

  auto operator<=>(const LinkKey&) const = default;
  void serialize(auto& archive) {
    archive(rule, key, is_placeholder, is_generated, is_unique, is_time_uncertain, is_from_relay,
            call_id_hash);
  }
};

// The legs that `key` matched, if it proved none to be the parent.
struct ParentCandidates {
  LinkKey key;
  std::vector<LegId> legs;

  void serialize(auto& archive) { archive(key, legs); }
};

// A message that its receiver may forward on another leg.
struct ReceivedMessage {
  uint64_t message_hash = 0;  // Of the receiver, the tags, the CSeq and the status.
  uint64_t route_hash = 0;    // Of the client and server of its transaction.
  Timestamp time = 0;

  void serialize(auto& archive) { archive(message_hash, route_hash, time); }
};

enum class Admission : uint8_t { kUndecided, kAdmitted, kShed };
// The names of a leg. Set by its first SIP or control message, and by initial INVITEs.
struct LegParties {
  std::string call_id;
  std::string from_tag;
  std::string from_number;
  std::string to_number;
  std::vector<std::string> other_from_numbers;  // Asserted identities.
  std::vector<std::string> other_to_numbers;    // From Request-URIs.
  std::vector<std::string> user_agents;
  std::vector<std::string> indexed_headers;

  void serialize(auto& archive) {
    archive(call_id, from_tag, from_number, to_number, other_from_numbers, other_to_numbers, user_agents,
            indexed_headers);
  }
};

// See encrypted_dialog.h. The times are those of relay commands, or 0.
struct EncryptedDialog {
  Timestamp answer_time = 0;  // Of the first answer that no SIP in plain text explains.
  Timestamp delete_time = 0;
  Timestamp first_offer_time = 0;
  bool has_first_offer = false;           // This node began the leg with an offer command.
  bool has_record_before_delete = false;  // It sent a TLS record between the last failure and `delete_time`.
  bool is_outcome_unknown = false;
  bool is_setup_checked = false;  // For possible gaps.

  void serialize(auto& archive) {
    archive(answer_time, delete_time, first_offer_time, has_first_offer, has_record_before_delete,
            is_outcome_unknown, is_setup_checked);
  }
};

// The state of relay and gateway control, which control_session.h and relay_session.h maintain.
struct LegControl {
  Timestamp relay_allocation_time = 0;  // Of the latest address from a control session. 0 after its deletion.
  Timestamp relay_sdp_time = 0;         // Of the latest relay command with SDP.
  Timestamp session_start = 0;     // Of the latest session that may be of another call. No fragment spans it.
  bool has_relay_session = false;  // From an offer or answer command until the deletion of its last fork.
  bool is_relayed_locally = false;      // This node has received a relay command with SDP.
  bool has_outside_controller = false;  // No other node reports the leg of this control session.
  bool has_own_relay_party = false;     // This node has given another relay a local port that is in no SIP.
  uint32_t relay_tag_hash = 0;          // Of the callee's tag in the command at `relay_sdp_time`, or 0.
  std::vector<std::string> published_relay_flags;
  std::vector<uint64_t> relay_address_keys;  // The link keys of the addresses that its session allocated.
  EncryptedDialog encrypted_dialog;

  void serialize(auto& archive) {
    archive(relay_allocation_time, relay_sdp_time, has_relay_session, is_relayed_locally,
            has_outside_controller, published_relay_flags, relay_address_keys, has_own_relay_party,
            encrypted_dialog, relay_tag_hash, session_start);
  }
};

// What can link a leg to others. linking.h and late_linking.h maintain it.
struct LegLinkEvidence {
  ParentCandidates parent_candidates;
  std::vector<LegId> unproved_children;  // The latest legs whose `parent_candidates` are all in this call.
  std::vector<LinkKey> unmatched_keys;   // Of a sent INVITE, whose parent a late HEP copy may yet show.
  ReceivedMessage last_received;
  bool has_link_gap = false;        // It has a gap unless it gets a parent.
  uint64_t sdp_origin_hash = 0;     // Of the "o=" line in the first or latest received initial INVITE.
  bool has_constant_media = false;  // Another call has had the same pair of media addresses at the same time.
  bool has_shared_tags = false;     // Another leg has had both tags of one of its dialogs.
  bool has_retry = false;           // Its INVITE was repeated with another From tag.
  bool is_recording_session = false;
  uint8_t replaced_party = 0;  // As in pb::LegRecord.
  uint64_t failed_leg_key =
      0;                // The LinkKey::key that names the failed first leg whose call it has continued.
  LegId media_partner;  // The first leg that a host has connected to this one, if any.
  bool has_second_partner = false;
  // Unless kCallId, it links this leg to `media_partner` if the two end together.
  LinkRule partner_rule = LinkRule::kCallId;

  void serialize(auto& archive) {
    archive(parent_candidates, unproved_children, unmatched_keys, last_received, has_link_gap,
            sdp_origin_hash, has_constant_media, has_shared_tags, is_recording_session, replaced_party,
            has_retry, failed_leg_key, media_partner, has_second_partner, partner_rule);
  }
};

// The call of a leg and its admission, which call_identity.h maintains.
struct LegMembership {
  Timestamp call_start = 0;
  Ancestry ancestry;
  std::vector<LegId> parents;  // At most one. Like `children`, only links that this node made.
  std::vector<LegId> children;
  std::vector<LegPeer> peers;
  Admission admission = Admission::kUndecided;
  bool is_refusable = true;              // The leg began during the setup of its call.
  bool is_counted = false;               // It counts as an active leg of its root.
  bool has_reported_media_stop = false;  // Of this node's media.
  bool is_media_stopped = false;  // According to the latest report of any node, from `media_state_time`.
  Timestamp media_state_time = 0;
  NodeId refusing_node = kNoNode;
  std::string refusal_reason;

  void serialize(auto& archive) {
    archive(call_start, ancestry, parents, children, peers, admission, is_refusable, is_counted,
            refusing_node, refusal_reason, has_reported_media_stop, is_media_stopped, media_state_time);
  }
};

// Maintained by bindings.h and binding_delivery.h.
struct LegBindings {
  std::vector<DerivedBinding> derived_bindings;  // The open ones.
  std::vector<DerivedBinding> ended_bindings;
  std::vector<MediaFormat> media_formats;
  std::vector<Binding> local_bindings;  // The open ones on this node's addresses, from any sender.
  std::vector<uint64_t> ended_binding_ids;
  std::vector<NodeId> media_nodes;
  MediaChanges media_changes;
  // Of the open dialogs of one of Leg::previous_calls. Their bindings keep that call's identity.
  std::vector<Negotiation> inherited_negotiations;
  bool has_direct_media = false;
  bool has_direct_candidates = false;

  void serialize(auto& archive) {
    archive(derived_bindings, ended_bindings, media_formats, local_bindings, ended_binding_ids, media_nodes,
            media_changes, has_direct_media, has_direct_candidates, inherited_negotiations);
  }
};

// What leg_records.h publishes besides the state of a leg, and when.
struct LegPublication {
  std::vector<Expectation> expectations;
  std::vector<OpenGap> gaps;
  Timestamp unpublished_change_time = 0;
  Timestamp publication_deadline = 0;  // Also the deadline of the admission decision.

  void serialize(auto& archive) {
    archive(expectations, gaps, unpublished_change_time, publication_deadline);
  }
};

// How late HEP copies describe a leg. The other times of a leg are those of capture.
struct LegCopyTimes {
  bool is_started_by_copy = false;  // Its first SIP message was a HEP copy.
  Duration start_delay = 0;         // See LegRecord.start_delay_milliseconds.
  SendTime first_copy_time;         // If `is_started_by_copy`.
  Duration min_clock_lead = 0;      // That earlier calls with its Call-ID have shown.
  bool has_late_copy = false;
  Timestamp last_send_time = 0;  // Of any SIP message, if the clock of the HEP sender is right.

  void serialize(auto& archive) {
    archive(is_started_by_copy, start_delay, first_copy_time, min_clock_lead, has_late_copy, last_send_time);
  }
};

// See missing_copies.h. A key identifies a request or a final response that this node sent or received.
struct CopyEvidence {
  std::vector<uint32_t> captured_keys;           // The latest on encrypted hops.
  std::vector<uint32_t> missing_keys;            // A message on the same hop implies them.
  std::vector<uint32_t> missing_forwarded_keys;  // A message on the other side of this node implies them.
  bool has_copy = false;                         // Of a message on an encrypted hop.
  bool has_encrypted_answer = false;
  bool has_sent_bye = false;
  bool has_accepted_bye = false;

  void serialize(auto& archive) {
    archive(captured_keys, missing_keys, missing_forwarded_keys, has_copy, has_encrypted_answer, has_sent_bye,
            has_accepted_bye);
  }
};

struct FirstMessage {
  Timestamp loss_end = 0;        // See LegRecord.signaling_loss_end.
  uint32_t caller_tag_hash = 0;  // As in pb::FirstMessage.
  HostId client_host = 0;        // Of its transaction, as is `server_host`.
  HostId server_host = 0;
  uint32_t sequence_number = 0;
  bool is_ack = false;
  bool is_from_callee = false;  // The callee started its transaction.

  void serialize(auto& archive) {
    archive(loss_end, caller_tag_hash, client_host, server_host, sequence_number, is_ack, is_from_callee);
  }
};

// Two hosts that can exchange messages of a leg, in either direction. See dialog_route.h.
struct RouteHop {
  HostId source_host = 0;
  HostId destination_host = 0;
  Timestamp start = 0;  // Since when this node knows that.

  void serialize(auto& archive) { archive(source_host, destination_host, start); }
};

// The entries of a leg in the indexes and queues of LegTable.
struct LegTableEntries {
  std::vector<uint64_t> link_keys;
  std::vector<uint64_t> expired_link_keys;
  std::vector<uint64_t> aliases;
  Timestamp eviction_time = 0;  // See LegTable::set_evictable. 0 unless it is evictable.
  Timestamp timer = 0;
  uint64_t measured_size = 0;  // See LegTable::update_size.

  void serialize(auto& archive) {
    archive(link_keys, expired_link_keys, aliases, eviction_time, timer, measured_size);
  }
};

// A response to an initial INVITE can stem from further INVITEs that only its sender saw. The receiver adds
// an entry, and the sender confirms it in an item that has its selectors.
struct ResponseConfirmation {
  uint64_t key = 0;
  Timestamp time = 0;
  bool is_confirmed = false;
  // If not 0, the hash of the sender's name. It then confirms on request, because it may be unable to derive
  // `key`: the hop is encrypted, or passes a host outside the cluster.
  uint64_t node_key = 0;

  void serialize(auto& archive) { archive(key, time, is_confirmed, node_key); }
};

// A node that has the SIP or the media of a leg during `range`. See call_members.h.
struct CallMember {
  std::string node;
  LegId leg;
  uint64_t reporter_key = 0;  // The hash of the name of the node that adds the entry.
  bool is_media = false;
  TimeRange range;  // Any node can end it.
  // The remaining fields are for SIP. Only the node itself sets them, each time with a higher version.
  uint32_t version = 0;
  bool can_transfer = false;
  bool lacks_invite = false;    // A hop is unread, or the leg may be part of a selected call.
  bool is_complete = false;     // The node has left the call without a loss, so no watermark is needed.
  uint32_t hep_sender_key = 0;  // As in LegRecording.

  bool is_open() const { return range.end == kMaxTimestamp; }
  bool is_same_entry(const CallMember& other) const {
    return node == other.node && leg == other.leg && reporter_key == other.reporter_key &&
           is_media == other.is_media && range.start == other.range.start;
  }
  bool operator==(const CallMember&) const = default;
  void serialize(auto& archive) {
    archive(node, leg, reporter_key, is_media, range, version, can_transfer, lacks_invite, is_complete,
            hep_sender_key);
  }
};

// Equal in all legs of a call, on all its nodes, once recording_selection.h has propagated it.
struct RecordingSelection {
  std::vector<RecordingSelector> selectors;
  bool is_confirmed = false;  // As in RecordingEvidence.
  std::vector<ResponseConfirmation> confirmations;
  std::vector<CallMember> members;
  Timestamp root_start = kMaxTimestamp;  // Set only if the call was not confirmed when it got a further leg.

  bool is_empty() const {
    return selectors.empty() && !is_confirmed && confirmations.empty() && members.empty() &&
           root_start == kMaxTimestamp;
  }
  bool has_commands() const { return std::ranges::any_of(selectors, &RecordingSelector::is_command); }
  // Other than commands.
  bool has_selectors() const { return !std::ranges::all_of(selectors, &RecordingSelector::is_command); }
  // Returns the time of the latest kCallStartKey, or 0.
  Timestamp find_call_start() const {
    Timestamp start = 0;
    for (const RecordingSelector& selector : selectors) {
      if (selector.is_command() && selector.key == kCallStartKey) start = std::max(start, selector.time);
    }
    return start;
  }
  void serialize(auto& archive) { archive(selectors, is_confirmed, confirmations, members, root_start); }
};

// The digits of one party in SIP, or of one RTP flow at one capture point.
struct DigitChannel {
  uint64_t key = 0;
  std::string prefix;          // For match_dtmf_digit.
  Timestamp command_time = 0;  // Of the latest digit that completed a command.
  InfoDigitDecoder decoder;

  void serialize(auto& archive) { archive(key, prefix, command_time, decoder); }
};

// Maintained by recording_selection.h. It outlasts a reuse of the LegId, because the packets of the earlier
// call may not be emitted yet.
struct LegRecording {
  RecordingSelection selection;
  bool has_encrypted_media = false;
  std::vector<DigitChannel> digit_channels;
  std::vector<DigitPackets> digit_packets;  // The latest ones.
  uint32_t hep_sender_key = 0;              // Of the latest HEP copy that is no duplicate, or 0.
  Timestamp retained_until = 0;             // See Tracker::retain_leg.

  void serialize(auto& archive) {
    std::string unused_text;
    uint64_t unused_key = 0;
    archive(selection, unused_text, unused_key, has_encrypted_media, digit_channels, digit_packets,
            hep_sender_key, retained_until);
  }
};

// What one node knows of a leg, from its own packets or from other nodes. Times are 0 until they are known.
struct Leg : LegParties,
             dialog::DialogState,
             LegControl,
             LegLinkEvidence,
             LegMembership,
             LegBindings,
             LegPublication,
             LegCopyTimes,
             LegRecording,
             LegTableEntries {
  LegId id;
  Timestamp start = 0;                // Of the first SIP or control message on this node.
  Timestamp last_peer_item_time = 0;  // Unless `has_sip`.
  Timestamp last_signaling_time = 0;
  Timestamp last_media_time = 0;
  Timestamp last_sdp_time = 0;
  absl::InlinedVector<uint32_t, 4> sdp_message_hashes;  // Of the latest complete messages with SDP.
  bool has_srtp_keys = false;
  bool has_sip = false;
  bool is_entry = false;  // Its SIP did not come from another node.
  bool is_originated = false;
  bool is_transit = false;
  bool is_off_route = false;    // This node forwarded the INVITE without adding a Record-Route.
  NodeId route_node = kNoNode;  // A party's node, or else the adjacent node that last continued the setup.
  NodeId route_hop = kNoNode;   // The sender of the message that set `route_node`. Its rejection resets that.
  NodeId caller_node = kNoNode;      // The owner of the INVITE's Contact.
  uint64_t received_route_hash = 0;  // Of the Record-Route values in the latest received initial INVITE.
  bool is_start_missed = false;
  bool has_missed_invite = false;                   // As in pb::LegRecord.
  bool is_setup_divided = false;                    // See report_divided_setup.
  absl::InlinedVector<IpAddress, 3> sip_addresses;  // See add_sip_address. Only those of nodes.
  std::vector<PreviousCall> previous_calls;
  uint32_t first_tag_hash = 0;          // As in LegRecord.
  bool is_started_by_offer = false;     // `start` is the time of a relay offer without a callee tag.
  bool may_include_other_call = false;  // As in pb::LegRecord.
  Timestamp subscription_end = 0;       // See update_refer_subscription. 0 without a subscription.
  CopyEvidence copy_evidence;
  // Maintained by leg_history.h.
  FirstMessage first_message;
  bool has_accepted_request = false;  // As in pb::LegRecord.
  absl::InlinedVector<uint32_t, 4> callee_tag_hashes;
  absl::InlinedVector<uint64_t, 4> transaction_keys;
  // Maintained by dialog_route.h.
  std::vector<RouteHop> route_hops;  // Other than those of its attempts.
  uint32_t sent_route_count = 0;     // Of the Record-Route values in the latest request that this node sent.

  // Calls `visit` with a RouteHop for each attempt, and with each of `route_hops`.
  void visit_hops(const auto& visit) const {
    for (const Attempt& attempt : get_attempts())
      visit(RouteHop{attempt.source_host, attempt.destination_host, attempt.start});
    for (const RouteHop& hop : route_hops) visit(hop);
  }
  bool is_active() const {
    return has_sip ? get_end() == 0 : !local_bindings.empty() || !get_negotiations().empty();
  }
  LegIdentity get_identity() const { return {id, ancestry.root, admission == Admission::kShed, call_start}; }
  // Its `call_start` also follows an earlier session that is not known to be of another call.
  LegIdentity get_packet_identity() const {
    LegIdentity identity = get_identity();
    identity.call_start =
        std::max({call_start, session_start, previous_calls.empty() ? 0 : previous_calls.back().range.end});
    return identity;
  }

  void serialize(auto& archive) {
    archive(static_cast<LegParties&>(*this), static_cast<dialog::DialogState&>(*this),
            static_cast<LegControl&>(*this), static_cast<LegLinkEvidence&>(*this),
            static_cast<LegMembership&>(*this), static_cast<LegBindings&>(*this),
            static_cast<LegPublication&>(*this), static_cast<LegCopyTimes&>(*this),
            static_cast<LegTableEntries&>(*this), id, start, last_peer_item_time, last_signaling_time,
            last_media_time, last_sdp_time, sdp_message_hashes, has_srtp_keys, has_sip, is_entry,
            is_originated, is_transit, is_start_missed, is_setup_divided, sip_addresses, previous_calls,
            first_tag_hash, has_accepted_request, subscription_end, is_off_route, route_node, route_hop,
            caller_node, copy_evidence, received_route_hash, has_missed_invite, first_message,
            callee_tag_hashes, transaction_keys, is_started_by_offer, may_include_other_call,
            static_cast<LegRecording&>(*this), route_hops, sent_route_count);
  }
};

}  // namespace callcap::signaling
