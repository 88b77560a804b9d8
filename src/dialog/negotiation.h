#pragma once

#include <absl/container/inlined_vector.h>

#include <array>

#include "dialog/dialog_role.h"
#include "protocol/sdp.h"
#include "protocol/sip.h"

namespace callcap::dialog {

// The offer/answer state (RFC 3264) of one dialog on one SIP hop, or of one side of a relay or gateway
// session.
struct Negotiation {
  struct Party {
    Endpoint signaling;
    std::vector<SdpMedia> media;
    std::vector<SdpMedia>
        offered_media;  // Valid together with `media` until the offer is answered or rejected.
    // The party's latest transaction that could carry an offer.
    int64_t sequence_number = -1;
    bool is_transaction_complete = false;
    bool is_relay = false;
    std::vector<SdpMedia> ice_fragments;  // Their candidates also apply to later SDP of the same ICE session.
    // The party's INVITE without a final response, during which PRACK and UPDATE can occur.
    int64_t pending_invite_number = -1;
    uint64_t invite_answer_hash = 0;        // Of the media addresses in the latest response to that INVITE.
    uint32_t invite_answer_directions = 0;  // Of that response; see get_direction_mask.
    // Both parties' `media` before a provisional answer to that INVITE changed an established session.
    std::vector<std::vector<SdpMedia>> media_before_invite;
    // A retry on another route has the same CSeq (RFC 3263), so a rejected transaction may yet succeed.
    bool is_transaction_rejected = false;
    std::vector<SdpMedia> rejected_offer;
    // Hashes of the party's latest transactions. The first `obsolete_transaction_count` preceded a restart of
    // its CSeq.
    absl::InlinedVector<uint32_t, 4> transactions;
    uint8_t obsolete_transaction_count = 0;
    // A request with a used CSeq that overlaps another transaction. It counts only if it is accepted.
    uint32_t overlapping_transaction = 0;
    std::vector<SdpMedia> overlapping_offer;
    // The CSeq number and the transaction hash of the party's latest ACK with SDP.
    int64_t ack_number = -1;
    uint32_t ack_transaction = 0;

    void serialize(auto& archive) {
      archive(signaling, media, offered_media, sequence_number, is_transaction_complete, is_relay,
              ice_fragments, pending_invite_number, invite_answer_hash, media_before_invite,
              is_transaction_rejected, rejected_offer, transactions, obsolete_transaction_count,
              overlapping_transaction, overlapping_offer, invite_answer_directions, ack_number,
              ack_transaction);
    }
  };

  uint64_t origin = 0;       // Identifies the initial INVITE transaction or the control session.
  uint64_t tag_hash = 0;     // Of the callee's tag, or 0 before it is known.
  uint64_t branch_hash = 0;  // Of the Via branch in relay control, or 0.
  bool is_control = false;
  bool is_tapped = false;  // See Hop::is_tapped.
  bool is_confirmed = false;
  std::array<Party, 2> parties;

  Party& get_party(DialogRole role) { return parties[static_cast<size_t>(role)]; }
  const Party& get_party(DialogRole role) const { return parties[static_cast<size_t>(role)]; }

  void add_offer(DialogRole sender, std::vector<SdpMedia> media);
  // Also for an offer that cannot be rejected.
  void add_answer(DialogRole sender, std::vector<SdpMedia> media);
  // `fragments` are the sections of a trickle ICE fragment. Returns false if a section has too many
  // candidates.
  bool add_candidates(DialogRole sender, const std::vector<SdpMedia>& fragments);
  // `media` is the SDP of `message`, if any. Retransmissions and messages of earlier transactions have no
  // effect. `transaction` is a result of get_transaction.
  void add_sip_message(const SipMessage& message, uint64_t transaction, DialogRole requester,
                       std::vector<SdpMedia> media);

  bool is_complete() const { return !parties[0].media.empty() && !parties[1].media.empty(); }
  // `type` is an SdpMedia::type.
  bool has_two_way_media(std::string_view type = "") const;
  // True if a party has suspended the audio, other than for a fax.
  bool is_on_hold() const;

  void serialize(auto& archive) {
    archive(origin, tag_hash, branch_hash, is_control, is_tapped, is_confirmed, parties[0], parties[1]);
  }
};

}  // namespace callcap::dialog
