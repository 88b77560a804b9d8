#pragma once

#include "dialog/dialog_role.h"
#include "protocol/key_hash.h"
#include "protocol/sdp.h"
#include "sip_input/send_time.h"

namespace callcap::dialog {

// Identifies a fabric node, or an IP address outside the fabric.
using HostId = uint64_t;
inline constexpr HostId kLocalHost = 0;

// One initial INVITE transaction on one hop.
struct Attempt {
  uint64_t transaction = 0;  // A hash of the Via branch and the CSeq number.
  Endpoint source;
  Endpoint destination;
  HostId source_host = 0;
  HostId destination_host = 0;
  Timestamp start = 0;
  Timestamp end = 0;         // 0 while pending.
  Timestamp deadline = 0;    // If not 0, it times out then.
  uint16_t status = 0;       // Of the latest response.
  bool has_request = false;  // False if only responses were seen.
  bool is_repeated = false;  // The INVITE was sent again after its rejection.
  uint32_t sequence_number = 0;
  uint64_t rejection_tag_hash = 0;       // Of the To tag in a final response other than 2xx.
  uint64_t answer_tag_hash = 0;          // Of the To tag in the first 2xx.
  std::vector<SdpMedia> repeated_offer;  // If `is_repeated`, or if a 2xx can outlast its negotiation.
  Duration end_delay = 0;                // The nominal delay of the final response.
  Timestamp bye_time = 0;                // Of the first BYE between its hosts in the dialog of its answer.
  uint64_t contact_hash = 0;             // Of the INVITE's Contact, or 0.
  uint32_t branch_key = 0;               // See get_branch_key.
  uint8_t side = 0;                      // Equal on the hops of one dialog, and higher after each B2BUA.
  bool has_ack = false;                  // Between its hosts, in the dialog of its answer.
  bool outlasts_dialogs = false;    // Its server ended a dialog of its own while this attempt was pending.
  bool is_side_terminated = false;  // A BYE has ended this side of a B2BUA with the same tags on both.
  Timestamp alerting_time = 0;      // Of the first 18x response.
  bool is_bye_accepted = false;     // A BYE between its hosts in the dialog of its answer has had a 2xx.

  bool is_pending() const { return end == 0; }
  bool was_pending(const SendTime& time) const {
    return is_pending() || (time.get_nominal_delay() != 0 && time.get_nominal_time() < end - end_delay);
  }
  void serialize(auto& archive) {
    archive(transaction, source, destination, source_host, destination_host, start, end, deadline, status,
            has_request, is_repeated, sequence_number, rejection_tag_hash, answer_tag_hash, repeated_offer,
            end_delay, bye_time, contact_hash, branch_key, side, has_ack, outlasts_dialogs,
            is_side_terminated, alerting_time, is_bye_accepted);
  }
};

// Returns the Negotiation::origin of the dialogs that `attempt` starts.
inline uint64_t get_origin(const Attempt& attempt) {
  // A stateless hop or a NAT keeps the Via branch, so the addresses count too.
  return hash_values(attempt.transaction, attempt.source.address, attempt.destination);
}

// A dialog that was answered or terminated.
struct Dialog {
  uint64_t tag_hash = 0;
  bool is_terminated = false;
  bool is_bye_rejected = false;  // The other party may continue the dialog.
  bool is_acknowledged = false;  // The caller has sent a request or a 2xx in it.
  bool may_be_early = false;     // Only messages that an early dialog can have too have shown it.
  // A B2BUA has ended one side with these tags, and the other has had no request since. Only its media stays
  // bound.
  bool is_dormant = false;
  bool is_adopted = false;  // A previous instance has its attempts.

  void serialize(auto& archive) {
    archive(tag_hash, is_terminated, is_bye_rejected, is_acknowledged, may_be_early, is_dormant, is_adopted);
  }
};

// A request inside a dialog.
struct DialogRequest {
  uint64_t tag_hash = 0;     // Of the callee's tag.
  uint32_t transaction = 0;  // The lower half of an Attempt::transaction.
  DialogRole requester = DialogRole::kCaller;

  void serialize(auto& archive) { archive(tag_hash, transaction, requester); }
};

// Of the answer. A later request in the dialog counts as an ACK.
enum class Acknowledgement : uint8_t {
  kAwaited,
  kReceived,
  kTimedOut,
  kBypassing,  // This node is a proxy that is not in the route of the dialog.
};
enum class EndReason : uint8_t { kBye, kCancelled, kRejected, kNoResponse, kRelayDelete };

}  // namespace callcap::dialog
