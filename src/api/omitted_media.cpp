#include "api/omitted_media.h"

#include "findings/stream_records.h"
#include "index/peer_attempts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

bool is_outside_cluster(const pb::HopObservation& end) { return end.node().empty() || end.is_tapped(); }

}  // namespace

std::set<IpAddress> list_omitted_media_addresses(const pb::Manifest& manifest, const IpPrefix& peer) {
  const PeerAttempts attempts(manifest, peer);
  std::set<IpAddress> party_addresses;
  std::set<IpAddress> all_addresses;
  std::set<IpAddress> private_addresses;
  bool has_peer_media = false;
  for (const pb::MediaHop& hop : manifest.media_path()) {
    const IpAddress source = get_address(hop.source());
    const IpAddress destination = get_address(hop.destination());
    const bool is_included = peer.contains_address(source) || peer.contains_address(destination);
    has_peer_media |= is_included;
    if (is_included && !hop.sdp_address().empty()) private_addresses.insert(get_address(hop.sdp_address()));
    if (is_included || !attempts.includes_media(from_proto(hop.range()))) continue;
    all_addresses.insert({source, destination});
    const bool may_be_sender =
        hop.direction() != (attempts.is_caller() ? "callee_to_caller" : "caller_to_callee");
    if (is_outside_cluster(hop.sent()) && may_be_sender) party_addresses.insert(source);
    if (is_outside_cluster(hop.received()) && (!may_be_sender || hop.direction().empty()))
      party_addresses.insert(destination);
  }
  // Until it latches, a relay sends to the address in the SDP of a peer behind NAT. The peer never gets that.
  for (const IpAddress& address : private_addresses) party_addresses.erase(address);
  // The peer can also be a node, whose media is on another of its addresses.
  return party_addresses.empty() && !has_peer_media ? all_addresses : party_addresses;
}

}  // namespace callcap
