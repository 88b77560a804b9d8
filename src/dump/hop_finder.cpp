#include "dump/hop_finder.h"

#include "findings/stream_records.h"

namespace callcap {

RtpStreamKey get_hop_key(const pb::MediaHop& hop) {
  return {decode_endpoint(hop.source()), decode_endpoint(hop.destination()), hop.ssrc()};
}

HopFinder::HopFinder(const pb::Manifest& manifest) {
  for (const pb::MediaHop& hop : manifest.media_path()) {
    keys_.insert(get_hop_key(hop));
    if (hop.has_sent() && hop.has_received()) hops_between_nodes_.emplace(hop.ssrc(), &hop);
  }
}

RtpStreamKey HopFinder::find_hop_key(const MergedPacket& packet, const PacketView& view) const {
  const RtpStreamKey key = get_stream_key(view);
  if (packet.track.direction == Direction::kEgress || keys_.contains(key)) return key;
  RtpStreamKey best = key;
  int best_score = 0;
  for (auto [entry, end] = hops_between_nodes_.equal_range(key.ssrc); entry != end; ++entry) {
    const RtpStreamKey candidate = get_hop_key(*entry->second);
    const int score =
        (candidate.source.port == key.source.port) + (candidate.destination.port == key.destination.port);
    if (score > best_score && includes_node(entry->second->received().node(), packet.fragment.node)) {
      best = candidate;
      best_score = score;
    }
  }
  return best;
}

}  // namespace callcap
