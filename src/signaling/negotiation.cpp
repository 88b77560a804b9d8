#include "signaling/negotiation.h"

#include <utility>

namespace callcap::signaling {
namespace {

// A party that holds a call with the address 0.0.0.0 (RFC 2543) keeps its socket and may send music from it.
void keep_held_addresses(const std::vector<SdpMedia>& previous, std::vector<SdpMedia>& media) {
  for (size_t index = 0; index < media.size(); ++index) {
    if (!media[index].rtp.address.is_unspecified() || !media[index].candidates.empty()) continue;
    media[index].is_sendrecv = false;
    if (index >= previous.size()) continue;
    media[index].rtp.address = previous[index].rtp.address;
    media[index].rtcp.address = previous[index].rtcp.address;
  }
}

void accept_offer(Negotiation::Party& offerer) {
  if (!offerer.offered_media.empty()) offerer.media = std::exchange(offerer.offered_media, {});
}

}  // namespace

void Negotiation::add_offer(DialogRole sender, std::vector<SdpMedia> media) {
  Party& party = get_party(sender);
  keep_held_addresses(party.media, media);
  party.offered_media = std::move(media);
}

void Negotiation::add_answer(DialogRole sender, std::vector<SdpMedia> media) {
  if (media.empty()) return;
  add_offer(sender, std::move(media));
  for (Party& party : parties) accept_offer(party);
}

void Negotiation::add_sip_message(const SipMessage& message, DialogRole requester,
                                  std::vector<SdpMedia> media) {
  using enum SipMethod;
  Party& party = get_party(requester);
  const bool is_later = message.sequence_number > party.sequence_number;
  if (message.method == kAck) {
    if (message.sequence_number >= party.sequence_number) add_answer(requester, std::move(media));
    return;
  }
  if (message.method != kInvite && message.method != kUpdate && message.method != kPrack) return;
  if (is_later && (!media.empty() || message.method == kInvite)) {
    party.sequence_number = message.sequence_number;
    party.is_transaction_complete = false;
  }
  if (message.sequence_number != party.sequence_number || party.is_transaction_complete) return;

  if (message.is_request()) {
    if (!is_later) return;
    if (message.method == kPrack) return add_answer(requester, std::move(media));
    return add_offer(requester, std::move(media));
  }
  party.is_transaction_complete = message.status >= 200;
  if (message.status >= 300) return party.offered_media.clear();
  add_answer(get_opposite(requester), std::move(media));
  if (party.is_transaction_complete) accept_offer(party);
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

}  // namespace callcap::signaling
