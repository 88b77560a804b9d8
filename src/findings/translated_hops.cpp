#include "findings/translated_hops.h"

#include <set>
#include <tuple>

#include "findings/media_path.h"
#include "findings/quality_windows.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// With advertised addresses, the two ends of a hop see different IP addresses and, unless the source port is
// taken, the same ports.
bool is_translated_hop(const pb::MediaHop& first_half, const pb::MediaHop& second_half) {
  const auto get_key = [](const pb::MediaHop& hop) {
    return std::tuple(hop.ssrc(), decode_endpoint(hop.source()).port,
                      decode_endpoint(hop.destination()).port);
  };
  // The NAT in front of the sender can also have changed the port onto which it latched.
  const bool has_latched =
      first_half.source() != second_half.source() &&
      decode_endpoint(first_half.source()).port == decode_endpoint(second_half.source()).port &&
      decode_endpoint(first_half.destination()).address == decode_endpoint(second_half.destination()).address;
  const bool has_translated_port = first_half.ssrc() == second_half.ssrc() &&
                                   (first_half.destination() == second_half.destination() || has_latched);
  return first_half.has_sent() &&
         (!first_half.has_received() || first_half.received().node() == second_half.received().node()) &&
         (get_key(first_half) == get_key(second_half) || has_translated_port) &&
         first_half.sent().node() != second_half.received().node() &&
         (first_half.direction() == second_half.direction() || first_half.direction().empty() ||
          second_half.direction().empty()) &&
         from_proto(first_half.range()).overlaps(from_proto(second_half.range()));
}

// True if the stream that `arrival` brings to its node travels on to the node that sends `departure`.
bool is_upstream(const std::vector<pb::MediaHop>& hops, const pb::MediaHop& arrival,
                 const pb::MediaHop& departure) {
  std::set<std::string_view> nodes = {arrival.received().node()};
  for (size_t previous_size = 0; previous_size < nodes.size();) {
    previous_size = nodes.size();
    for (const pb::MediaHop& hop : hops) {
      if (hop.direction() == arrival.direction() && hop.has_received() && nodes.contains(hop.sent().node()))
        nodes.insert(hop.received().node());
    }
  }
  return nodes.contains(departure.sent().node());
}

// A NAT can change a stream's source port, which divides it only at the receiver.
void merge_observation(const pb::HopObservation& part, pb::HopObservation& total) {
  pb::HopObservation smaller = part;
  if (smaller.packet_count() > total.packet_count()) total.Swap(&smaller);
  total.mutable_ranges()->MergeFrom(smaller.ranges());
  total.set_packet_count(total.packet_count() + smaller.packet_count());
  total.set_forwarded_packet_count(total.forwarded_packet_count() + smaller.forwarded_packet_count());
  total.set_network_lost_count(total.network_lost_count() + smaller.network_lost_count());
  merge_windows(get_windows(smaller), total);
}

// Returns the sender's half that agrees best with `hop`, or null. Two hosts can use the same port.
pb::MediaHop* find_first_half(std::vector<pb::MediaHop>& hops, const pb::MediaHop& hop) {
  const auto get_difference = [&](const pb::MediaHop& other) {
    // Equal counts and times identify a half even if a NAT has changed both of its addresses.
    const bool has_same_packets = other.sent().packet_count() == hop.received().packet_count() &&
                                  std::abs(other.range().start() - hop.range().start()) < kMaxPathDelay;
    return std::tuple(
        !has_same_packets, other.source() != hop.source() && other.destination() != hop.destination(),
        decode_endpoint(other.source()).port != decode_endpoint(hop.source()).port,
        std::abs(static_cast<int64_t>(other.sent().packet_count() - hop.received().packet_count())));
  };
  pb::MediaHop* best = nullptr;
  for (pb::MediaHop& other : hops) {
    if (!is_translated_hop(other, hop) || (best && get_difference(*best) <= get_difference(other))) continue;
    if (other.source() == hop.source() ||
        decode_endpoint(other.destination()).address == decode_endpoint(hop.destination()).address ||
        !is_upstream(hops, hop, other))
      best = &other;
  }
  return best;
}

}  // namespace

void join_translated_hops(std::vector<pb::MediaHop>& hops) {
  for (pb::MediaHop& hop : hops) {
    pb::MediaHop* first_half = hop.has_sent() ? nullptr : find_first_half(hops, hop);
    if (!first_half) continue;
    merge_observation(hop.received(), *first_half->mutable_received());
    hop.clear_received();
  }
  std::erase_if(hops, [](const pb::MediaHop& hop) { return !hop.has_sent() && !hop.has_received(); });
}

}  // namespace callcap
