#pragma once

#include <algorithm>

#include "signaling/negotiation.h"

namespace callcap::signaling {

// An index in TrackerState's list of node names.
using NodeId = uint16_t;
inline constexpr NodeId kThisNode = 0;
inline constexpr NodeId kNoNode = 0xffff;

// Identifies a fabric node, or an IP address outside the fabric.
using HostId = uint64_t;

// One initial INVITE transaction on one hop.
struct Attempt {
  uint64_t transaction = 0;  // A hash of the Via branch and the CSeq number.
  Endpoint source;
  Endpoint destination;
  HostId source_host = 0;
  HostId destination_host = 0;
  Timestamp start = 0;
  Timestamp end = 0;       // 0 while pending.
  Timestamp deadline = 0;  // If not 0, it times out then.
  uint16_t status = 0;     // Of the latest response.

  bool is_pending() const { return end == 0; }
  void serialize(auto& archive) {
    archive(transaction, source, destination, source_host, destination_host, start, end, deadline, status);
  }
};

// A dialog that was answered or terminated.
struct Dialog {
  uint64_t tag_hash = 0;
  bool is_terminated = false;

  void serialize(auto& archive) { archive(tag_hash, is_terminated); }
};

// An open binding that this node derived.
struct DerivedBinding {
  uint64_t address_hash = 0;
  uint64_t id = 0;
  NodeId destination = kThisNode;  // The owner of the address.
  bool has_watermarks = false;

  void serialize(auto& archive) { archive(address_hash, id, destination, has_watermarks); }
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

  void serialize(auto& archive) { archive(node, binding_key, sees_sip, unpublished_time); }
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
    kEncryptedAttempt
  };

  Kind kind = Kind::kLimitExceeded;
  Timestamp start = 0;

  void serialize(auto& archive) { archive(kind, start); }
};

// The entry of a leg in TrackerState::legs_by_link_key.
struct LinkKeyEntry {
  uint64_t key = 0;
  uint32_t index = 0;  // Among the legs with that key.

  void serialize(auto& archive) { archive(key); }
};

struct Ancestry {
  LegId root;
  Timestamp link_time = 0;
  uint32_t depth = 0;  // 0 if the leg is its own root.

  void serialize(auto& archive) { archive(root, link_time, depth); }
};

// An earlier call with the id of a leg. On a relay it is an earlier session, which may be of the same call.
struct PreviousCall {
  LegIdentity identity;
  TimeRange range;  // From its Leg::start to the first message of the next call.
  // The hashes of its callee tags, its INVITE transactions and its late control transactions.
  std::vector<uint64_t> keys;

  void serialize(auto& archive) { archive(identity, range, keys); }
};

enum class Admission : uint8_t { kUndecided, kAdmitted, kShed };
enum class EndReason : uint8_t { kBye, kCancelled, kRejected, kNoResponse, kRelayDelete };

// What one node knows of a leg, from its own packets or from other nodes. Times are 0 until they are known.
struct Leg {
  LegId id;
  std::string call_id;
  std::string from_tag;
  std::string from_number;
  std::string to_number;

  Timestamp call_start = 0;
  Timestamp start = 0;  // Of the first SIP or control message on this node.
  Timestamp answered_at = 0;
  Timestamp end = 0;
  Timestamp last_signaling_time = 0;
  Timestamp last_media_time = 0;
  Timestamp relay_allocation_time = 0;  // Of the latest address from a control session. 0 after its deletion.
  EndReason end_reason = EndReason::kNoResponse;
  uint16_t final_status = 0;
  bool has_sip = false;
  bool has_outside_controller = false;  // No other node reports the leg of this control session.
  bool is_entry = false;                // Its SIP did not come from another node.
  bool is_originated = false;
  bool is_transit = false;
  bool is_start_missed = false;
  std::vector<Attempt> attempts;
  std::vector<Dialog> dialogs;
  std::vector<Negotiation> negotiations;
  std::vector<TimeRange> holds;  // The last has an end of 0 during a hold.

  std::vector<PreviousCall> previous_calls;  // TrackerState::save_tables serializes them separately.

  Ancestry ancestry;
  std::vector<LegId> parents;  // At most one. Like `children`, only links that this node made.
  std::vector<LegId> children;
  std::vector<LinkKeyEntry> link_keys;
  std::vector<LegPeer> peers;

  Admission admission = Admission::kUndecided;
  bool is_refusable = true;  // The leg began during the setup of its call.
  bool is_counted = false;   // It counts as an active leg of its root.
  NodeId refusing_node = kNoNode;
  std::string refusal_reason;

  std::vector<DerivedBinding> derived_bindings;
  std::vector<Binding> local_bindings;  // The open ones on this node's addresses, from any sender.
  std::vector<uint64_t> ended_binding_ids;

  std::vector<Expectation> expectations;
  std::vector<NodeId> media_nodes;
  std::vector<OpenGap> gaps;
  std::vector<std::string> published_relay_flags;
  Timestamp unpublished_change_time = 0;
  Timestamp publication_deadline = 0;  // Also the deadline of the admission decision.
  Timestamp timer = 0;

  bool has_pending_attempt() const { return std::ranges::any_of(attempts, &Attempt::is_pending); }
  bool is_on_hold() const { return !holds.empty() && holds.back().end == 0; }
  bool is_active() const { return has_sip ? end == 0 : !local_bindings.empty() || !negotiations.empty(); }
  LegIdentity get_identity() const { return {id, ancestry.root, admission == Admission::kShed, call_start}; }
  // Its `call_start` also follows an earlier session that is not known to be of another call.
  LegIdentity get_packet_identity() const {
    LegIdentity identity = get_identity();
    if (!previous_calls.empty()) identity.call_start = std::max(call_start, previous_calls.back().range.end);
    return identity;
  }

  void serialize(auto& archive) {
    archive(id, call_id, from_tag, from_number, to_number, call_start, start, answered_at, end,
            last_signaling_time, last_media_time, relay_allocation_time, end_reason, final_status, has_sip,
            has_outside_controller, is_entry, is_originated, is_transit, is_start_missed, attempts, dialogs,
            negotiations, holds, ancestry, parents, children, link_keys, peers, admission, is_refusable,
            is_counted, refusing_node, refusal_reason, derived_bindings, local_bindings, ended_binding_ids,
            expectations, media_nodes, gaps, published_relay_flags, unpublished_change_time,
            publication_deadline, timer);
  }
};

}  // namespace callcap::signaling
