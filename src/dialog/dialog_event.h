#pragma once

#include "dialog/attempt.h"
#include "protocol/sip.h"

namespace callcap::dialog {

// These hashes are keyed with `hash_key`. See Attempt::transaction.
uint64_t get_transaction(uint64_t hash_key, const SipMessage& message);
// Identifies the transaction of the user agent that sent the request, and so is equal on all hops of a proxy.
uint32_t get_branch_key(uint64_t hash_key, const SipMessage& message);

// A SIP message of a leg, and what its node knows apart from that leg's dialogs. It borrows from the packet.
struct DialogEvent {
  struct Party {
    Endpoint endpoint;
    HostId host = 0;
  };
  // In the direction from the caller to the callee.
  struct Hop {
    Party source;
    Party destination;
    bool is_tapped = false;
  };

  const SipMessage& message;
  const SessionDescription& description;    // Without media if the message has no SDP.
  const SessionDescription& early_session;  // RFC 3959.
  Hop hop;
  DialogRole requester = DialogRole::kCaller;
  uint64_t tag_hash = 0;  // Of the callee's tag, or 0 if the message has none.
  uint64_t hash_key = 0;
  uint64_t transaction = get_transaction(hash_key, message);
  Timestamp time = 0;
  Duration copy_delay = 0;  // The nominal delay of a HEP copy.
  Timestamp loss_end = 0;   // Of the node's latest loss of signaling.
  bool is_transit = false;  // The node forwards the leg.
  bool is_start_missed = false;
  bool has_started_in_dialog = false;
  bool may_have_missed_answer = false;  // A loss or the move of an address can have hidden it.
  bool expects_all_messages = false;    // A missing message would be in no other gap.
};

// What the owner of a DialogState must do after a change.
struct DialogChange {
  bool changes_record = false;  // The leg's record must be published again.
  bool forwards_invite = false;
  bool implies_missing_message = false;
  bool exceeds_limit = false;
};

}  // namespace callcap::dialog
