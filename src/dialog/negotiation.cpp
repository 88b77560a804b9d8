#include "dialog/negotiation.h"

#include <utility>

#include "protocol/key_hash.h"

namespace callcap::dialog {
namespace {

// A party that holds a call with the address 0.0.0.0 (RFC 2543) keeps its socket and may send music from it.
void keep_held_addresses(const std::vector<SdpMedia>& previous, std::vector<SdpMedia>& media) {
  for (size_t index = 0; index < media.size(); ++index) {
    if (!media[index].rtp.address.is_unspecified() || !media[index].candidates.empty()) continue;
    // With ICE, the address is a placeholder until a candidate is known.
    media[index].is_sendrecv &= media[index].ice_session_hash != 0;
    if (index >= previous.size()) continue;
    media[index].rtp.address = previous[index].rtp.address;
    media[index].rtcp.address = previous[index].rtcp.address;
  }
}

// Parties match sections by type, also if a description reorders or omits some, against RFC 3264. Moves each
// enabled section of `media` to the index of its counterpart in the latest description of `peer`.
void align_sections(const Negotiation::Party& peer, std::vector<SdpMedia>& media) {
  const std::vector<SdpMedia>& reference = peer.offered_media.empty() ? peer.media : peer.offered_media;
  const auto is_pair = [&](size_t index, size_t reference_index) {
    return index < media.size() && reference_index < reference.size() && media[index].rtp.port != 0 &&
           reference[reference_index].rtp.port != 0 && media[index].type == reference[reference_index].type;
  };
  for (size_t target = 0; target < reference.size(); ++target) {
    for (size_t index = 0; index < media.size() && !is_pair(target, target); ++index) {
      if (!is_pair(index, target) || is_pair(index, index)) continue;
      media.resize(std::max(media.size(), target + 1));
      std::swap(media[index], media[target]);
    }
  }
}

// A value of 0 is unknown.
bool may_be_equal(uint32_t left_hash, uint32_t right_hash) {
  return left_hash == 0 || right_hash == 0 || left_hash == right_hash;
}

bool copy_candidates(const SdpMedia& source, SdpMedia& target) {
  return std::ranges::all_of(source.candidates,
                             [&](const IceCandidate& candidate) { return target.add_candidate(candidate); });
}

// Returns false if a section has too many candidates.
bool apply_ice_fragments(const std::vector<SdpMedia>& fragments, std::vector<SdpMedia>& media) {
  bool is_within_limit = true;
  for (const SdpMedia& fragment : fragments) {
    for (SdpMedia& section : media) {
      if (may_be_equal(fragment.id_hash, section.id_hash) &&
          may_be_equal(fragment.ice_session_hash, section.ice_session_hash))
        is_within_limit &= copy_candidates(fragment, section);
    }
  }
  return is_within_limit;
}

uint64_t hash_addresses(const std::vector<SdpMedia>& media) {
  uint64_t hash = 0;
  for (const SdpMedia& section : media) hash = hash_values(hash, section.rtp);
  return hash;
}

// Has one bit for each section, which is SdpMedia::is_sendrecv.
uint32_t get_direction_mask(const std::vector<SdpMedia>& media) {
  uint32_t mask = 0;
  for (const SdpMedia& section : media) mask = mask << 1 | section.is_sendrecv;
  return mask;
}

// `media` is the SDP of a response to the pending INVITE of `requester`.
void add_invite_answer(Negotiation& negotiation, DialogRole requester, std::vector<SdpMedia> media,
                       bool is_final) {
  if (media.empty()) return;
  const DialogRole responder = get_opposite(requester);
  align_sections(negotiation.get_party(requester), media);
  const uint64_t hash = hash_addresses(media);
  const bool is_repeated = std::exchange(negotiation.get_party(requester).invite_answer_hash, hash) == hash;
  const uint32_t directions = get_direction_mask(media);
  // A repetition does not suspend media that an UPDATE has activated.
  if (std::exchange(negotiation.get_party(requester).invite_answer_directions, directions) == directions &&
      is_repeated) {
    const std::vector<SdpMedia>& current = negotiation.get_party(responder).media;
    for (size_t index = 0; index < std::min(media.size(), current.size()); ++index)
      media[index].is_sendrecv |= current[index].is_sendrecv;
  }
  if (!is_repeated || hash == hash_addresses(negotiation.get_party(responder).media))
    return negotiation.add_answer(responder, std::move(media));
  // An UPDATE has replaced this answer. A party may ignore the repetition (RFC 6337) or return to it.
  if (is_final) negotiation.add_offer(responder, std::move(media));
}

// A re-INVITE that fails leaves the session as it was (RFC 3261, section 14.1).
void add_invite_response(Negotiation& negotiation, DialogRole requester, uint16_t status,
                         std::vector<SdpMedia> media) {
  Negotiation::Party& party = negotiation.get_party(requester);
  auto& previous_media = party.media_before_invite;
  const bool is_final = status >= 200;
  if (!is_final && negotiation.is_confirmed && !media.empty() && previous_media.empty())
    previous_media = {negotiation.parties[0].media, negotiation.parties[1].media};
  if (status < 300) {
    add_invite_answer(negotiation, requester, std::move(media), is_final);
  } else {
    for (size_t index = 0; index < previous_media.size(); ++index)
      negotiation.parties[index].media = std::move(previous_media[index]);
  }
  if (!is_final) return;
  party.pending_invite_number = -1;
  previous_media.clear();
}

// `message` has the CSeq of the rejected transaction of `requester`, and the SDP `media`.
void retry_transaction(Negotiation& negotiation, DialogRole requester, const SipMessage& message,
                       const std::vector<SdpMedia>& media) {
  Negotiation::Party& party = negotiation.get_party(requester);
  if (message.is_request()) {
    party.rejected_offer = media;
  } else if (message.status / 100 == 2 || (message.status < 200 && !media.empty())) {
    party.is_transaction_complete = party.is_transaction_rejected = false;
    if (message.method == SipMethod::kInvite) {
      party.pending_invite_number = message.sequence_number;
      party.invite_answer_hash = 0;
    }
    negotiation.add_offer(requester, std::exchange(party.rejected_offer, {}));
  }
}

// A party that lost its state in a failover restarts its CSeq, and its peer may accept that. Only the Via
// branch distinguishes such a request from a retransmission. Returns false if `transaction` preceded a
// restart.
bool record_transaction(Negotiation::Party& party, const SipMessage& message, uint32_t transaction,
                        bool can_offer) {
  constexpr size_t kMaxTransactionCount = 16;
  auto& transactions = party.transactions;
  if (const auto known = std::ranges::find(transactions, transaction); known != transactions.end())
    return known - transactions.begin() >= party.obsolete_transaction_count;
  const bool is_number_used = message.sequence_number < party.sequence_number ||
                              (message.sequence_number == party.sequence_number &&
                               party.is_transaction_complete && !party.is_transaction_rejected);
  if (can_offer && is_number_used) {
    party.obsolete_transaction_count = transactions.size();
    party.sequence_number = party.pending_invite_number = -1;
  }
  if (transactions.size() == kMaxTransactionCount) {
    transactions.erase(transactions.begin());
    party.obsolete_transaction_count -= party.obsolete_transaction_count != 0;
  }
  transactions.push_back(transaction);
  return true;
}

void accept_offer(Negotiation::Party& offerer) {
  if (!offerer.offered_media.empty()) offerer.media = std::exchange(offerer.offered_media, {});
}

}  // namespace

void Negotiation::add_offer(DialogRole sender, std::vector<SdpMedia> media) {
  Party& party = get_party(sender);
  align_sections(get_party(get_opposite(sender)), media);
  keep_held_addresses(party.media, media);
  apply_ice_fragments(party.ice_fragments, media);
  party.offered_media = std::move(media);
}

bool Negotiation::add_candidates(DialogRole sender, const std::vector<SdpMedia>& fragments) {
  Party& party = get_party(sender);
  bool is_within_limit = apply_ice_fragments(fragments, party.media);
  is_within_limit &= apply_ice_fragments(fragments, party.offered_media);
  for (const SdpMedia& fragment : fragments) {
    const auto known = std::ranges::find_if(party.ice_fragments, [&](const SdpMedia& other) {
      return other.id_hash == fragment.id_hash && other.ice_session_hash == fragment.ice_session_hash;
    });
    if (known != party.ice_fragments.end()) {
      is_within_limit &= copy_candidates(fragment, *known);
      continue;
    }
    if (party.ice_fragments.size() == kMaxSdpMediaCount)
      party.ice_fragments.erase(party.ice_fragments.begin());
    party.ice_fragments.push_back(fragment);
  }
  return is_within_limit;
}

void Negotiation::add_answer(DialogRole sender, std::vector<SdpMedia> media) {
  if (media.empty()) return;
  add_offer(sender, std::move(media));
  for (Party& party : parties) accept_offer(party);
}

void Negotiation::add_sip_message(const SipMessage& message, uint64_t transaction, DialogRole requester,
                                  std::vector<SdpMedia> media) {
  using enum SipMethod;
  Party& party = get_party(requester);
  if (message.method == kAck) {
    if (message.sequence_number < party.sequence_number || media.empty()) return;
    party.ack_number = message.sequence_number;
    party.ack_transaction = static_cast<uint32_t>(transaction);
    return add_answer(requester, std::move(media));
  }
  if (message.method != kInvite && message.method != kUpdate && message.method != kPrack) return;
  const bool can_offer = is_confirmed && message.is_request() &&
                         (message.method == kInvite || (message.method == kUpdate && !media.empty()));
  const auto hash = static_cast<uint32_t>(transaction);
  if (can_offer && message.sequence_number < party.sequence_number &&
      std::ranges::count(party.transactions, hash) == 0 &&
      (!party.is_transaction_complete || party.pending_invite_number != -1)) {
    party.overlapping_transaction = hash;
    party.overlapping_offer = std::move(media);
    return;
  }
  if (hash == party.overlapping_transaction) {
    if (message.status / 100 != 2) return;
    party.overlapping_transaction = 0;
    party.is_transaction_complete = true;
    party.pending_invite_number = -1;
    SipMessage request = message;
    request.status = 0;
    add_sip_message(request, transaction, requester, std::exchange(party.overlapping_offer, {}));
  }
  if (!record_transaction(party, message, hash, can_offer)) return;
  const bool is_later = message.sequence_number > party.sequence_number;
  if (is_later && (!media.empty() || message.method == kInvite)) {
    party.sequence_number = message.sequence_number;
    party.is_transaction_complete = party.is_transaction_rejected = false;
    party.rejected_offer.clear();
    if (message.method == kInvite) {
      party.pending_invite_number = message.sequence_number;
      party.invite_answer_hash = 0;
    }
  }
  if (party.is_transaction_rejected && message.sequence_number == party.sequence_number)
    retry_transaction(*this, requester, message, media);
  if (message.method == kInvite && !message.is_request() &&
      message.sequence_number == party.pending_invite_number)
    add_invite_response(*this, requester, message.status, std::exchange(media, {}));
  if (message.sequence_number != party.sequence_number || party.is_transaction_complete) return;

  if (message.is_request()) {
    if (!is_later) return;
    if (message.method == kPrack) return add_answer(requester, std::move(media));
    return add_offer(requester, std::move(media));
  }
  party.is_transaction_complete = message.status >= 200;
  if (message.status >= 300) {
    party.is_transaction_rejected = true;
    party.rejected_offer = std::exchange(party.offered_media, {});
    return;
  }
  add_answer(get_opposite(requester), std::move(media));
  if (party.is_transaction_complete) accept_offer(party);
}

bool Negotiation::is_on_hold() const {
  if (has_two_way_media() || has_two_way_media("image")) return false;
  const auto is_accepted = [](const SdpMedia& media) { return media.type.empty() && media.rtp.port != 0; };
  return std::ranges::any_of(parties[0].media, is_accepted) &&
         std::ranges::any_of(parties[1].media, is_accepted);
}

bool Negotiation::has_two_way_media(std::string_view type) const {
  const auto is_active = [&](const SdpMedia& media) {
    return media.type == type && media.is_sendrecv && media.rtp.port != 0;
  };
  for (size_t index = 0; index < std::min(parties[0].media.size(), parties[1].media.size()); ++index) {
    if (is_active(parties[0].media[index]) && is_active(parties[1].media[index])) return true;
  }
  return false;
}

}  // namespace callcap::dialog
