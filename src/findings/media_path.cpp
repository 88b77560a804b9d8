#include "findings/media_path.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/address.h"
#include "base/observation.h"
#include "findings/stream_quality.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using StreamRecords = std::vector<const pb::Record*>;

bool is_egress(const pb::StreamRecord& stream) {
  return stream.direction() == static_cast<uint32_t>(Direction::kEgress);
}

const char* get_direction_name(const pb::StreamRecord& stream) {
  if (stream.sender() == pb::StreamRecord::CALLER) return kCallerToCallee;
  return stream.sender() == pb::StreamRecord::CALLEE ? kCalleeToCaller : "";
}

void add_to_observation(const pb::Manifest& manifest, const pb::Record& record,
                        pb::HopObservation& observation) {
  const pb::StreamRecord& stream = record.stream();
  if (stream.packet_count() > observation.packet_count()) observation.set_jitter(stream.jitter());
  observation.set_node(record.node());
  observation.set_interface(stream.interface());
  *observation.add_ranges() = stream.range();
  observation.set_packet_count(observation.packet_count() + stream.packet_count());
  observation.set_forwarded_packet_count(observation.forwarded_packet_count() +
                                         stream.forwarded_packet_count());
  observation.set_network_lost_count(observation.network_lost_count() +
                                     get_stream_quality(manifest, record).network_lost_count);
}

// Where several interfaces saw one end of the hop, as with a bond and its member, the busiest one counts.
void set_observations(const pb::Manifest& manifest, const StreamRecords& records, pb::MediaHop& hop) {
  std::map<std::tuple<bool, std::string, std::string>, pb::HopObservation> observations;
  for (const pb::Record* record : records) {
    add_to_observation(
        manifest, *record,
        observations[{is_egress(record->stream()), record->node(), record->stream().interface()}]);
  }
  for (auto& [key, observation] : observations) {
    pb::HopObservation& chosen = std::get<bool>(key) ? *hop.mutable_sent() : *hop.mutable_received();
    if (observation.packet_count() > chosen.packet_count()) chosen = std::move(observation);
  }
}

pb::MediaHop make_hop(const pb::Manifest& manifest, const StreamRecords& records) {
  const pb::StreamRecord& largest = std::ranges::max(records, {}, [](const pb::Record* record) {
                                      return record->stream().packet_count();
                                    })->stream();
  pb::MediaHop hop;
  hop.set_direction(get_direction_name(largest));
  hop.set_source(largest.source());
  hop.set_destination(largest.destination());
  hop.set_ssrc(largest.ssrc());
  hop.set_codec(absl::AsciiStrToUpper(largest.codec()));
  set_observations(manifest, records, hop);
  *hop.mutable_range() = to_proto(get_enclosing_range(get_active_times(hop)));
  for (const pb::Record* record : records) {
    const pb::StreamRecord& stream = record->stream();
    if (hop.direction().empty()) hop.set_direction(get_direction_name(stream));
    if (hop.codec().empty()) hop.set_codec(absl::AsciiStrToUpper(stream.codec()));
    if (stream.is_encrypted()) hop.set_is_encrypted(true);
    if (hop.media_type().empty()) hop.set_media_type(stream.media_type());
    if (!is_egress(stream) && !stream.sdp_address().empty()) hop.set_sdp_address(stream.sdp_address());
    if (stream.icmp_error_count() <= hop.icmp_error_count()) continue;
    hop.set_icmp_error_count(stream.icmp_error_count());
    *hop.mutable_icmp_times() = stream.icmp_times();
  }
  return hop;
}

// With advertised addresses, the two ends of a hop see different IP addresses but the same ports.
void join_translated_hops(std::vector<pb::MediaHop>& hops) {
  const auto get_key = [](const pb::MediaHop& hop) {
    return std::tuple(hop.ssrc(), decode_endpoint(hop.source()).port,
                      decode_endpoint(hop.destination()).port);
  };
  std::map<std::tuple<uint32_t, uint16_t, uint16_t>, pb::MediaHop*> unreceived_hops;
  for (pb::MediaHop& hop : hops) {
    if (!hop.has_received()) unreceived_hops[get_key(hop)] = &hop;
  }
  for (pb::MediaHop& hop : hops) {
    pb::MediaHop* first_half = hop.has_sent() ? nullptr : unreceived_hops[get_key(hop)];
    if (!first_half || first_half->has_received() || first_half->sent().node() == hop.received().node())
      continue;
    first_half->set_allocated_received(hop.release_received());
  }
  std::erase_if(hops, [](const pb::MediaHop& hop) { return !hop.has_sent() && !hop.has_received(); });
}

// Relays keep the SSRC, so hops with one SSRC have one direction, unless both parties use it.
void infer_directions(std::vector<pb::MediaHop>& hops) {
  std::map<uint32_t, std::string> directions;
  for (const pb::MediaHop& hop : hops) {
    if (hop.direction().empty()) continue;
    std::string& direction = directions.try_emplace(hop.ssrc(), hop.direction()).first->second;
    if (direction != hop.direction()) direction.clear();
  }
  for (pb::MediaHop& hop : hops) {
    if (hop.direction().empty()) hop.set_direction(directions[hop.ssrc()]);
  }
}

// A stream from a port that is in no SDP has no codec of its own.
void infer_codecs(std::vector<pb::MediaHop>& hops) {
  for (pb::MediaHop& hop : hops) {
    for (const pb::MediaHop& other : hops) {
      if (!hop.codec().empty()) break;
      if (other.ssrc() != hop.ssrc() || other.codec().empty()) continue;
      hop.set_codec(other.codec());
      hop.set_media_type(other.media_type());
      hop.set_is_encrypted(other.is_encrypted());
    }
  }
}

// RTCP that a relay forwards describes another hop, and an early report precedes the first packet.
bool is_receiver_rtcp(const pb::Record& record, const pb::MediaHop& hop, bool is_destination_a_sender) {
  constexpr Duration kMinReceptionDuration = 2 * kSecond;
  const pb::StreamRecord& stream = record.stream();
  if (stream.range().start() >= hop.range().end() ||
      stream.range().end() < hop.range().start() + kMinReceptionDuration)
    return false;
  if (hop.has_received())
    return record.node() == hop.received().node() && stream.forwarded_packet_count() == 0;
  return !is_destination_a_sender ||
         decode_endpoint(stream.source()).address == decode_endpoint(hop.destination()).address;
}

// A hop's receiver sends RTCP to the hop's source port or the next one.
void add_receiver_rtcp(const pb::Manifest& manifest, std::vector<pb::MediaHop>& hops) {
  std::multimap<Endpoint, const pb::Record*> reports;
  std::set<std::string_view> senders;
  for (const pb::Record& record : manifest.streams()) {
    senders.insert(record.stream().source());
    if (record.stream().has_rtcp()) reports.emplace(decode_endpoint(record.stream().destination()), &record);
  }
  for (const pb::Record& record : manifest.events()) senders.insert(record.event().source());
  for (pb::MediaHop& hop : hops) {
    const Endpoint source = decode_endpoint(hop.source());
    for (auto report = reports.lower_bound(source); report != reports.end(); ++report) {
      const auto& [destination, record] = *report;
      if (destination.address != source.address || destination.port > source.port + 1) break;
      if (is_receiver_rtcp(*record, hop, senders.contains(hop.destination())) &&
          record->stream().rtcp().report_count() > hop.receiver_rtcp().report_count()) {
        *hop.mutable_receiver_rtcp() = record->stream().rtcp();
      }
    }
  }
}

// Returns how many nodes `hop`'s stream has passed through. Start times are too close to show that.
size_t count_upstream_hops(
    const pb::MediaHop* hop,
    const std::map<std::tuple<std::string, uint32_t, std::string>, const pb::MediaHop*>& arrivals) {
  constexpr size_t kMaxDepth = 16;
  size_t depth = 0;
  while (hop->has_sent() && depth < kMaxDepth) {
    const auto upstream = arrivals.find({hop->direction(), hop->ssrc(), hop->sent().node()});
    if (upstream == arrivals.end()) break;
    hop = upstream->second;
    ++depth;
  }
  return depth;
}

std::vector<pb::MediaHop> sort_hops(const std::vector<pb::MediaHop>& hops) {
  std::map<std::tuple<std::string, uint32_t, std::string>, const pb::MediaHop*> arrivals;
  std::map<uint32_t, Timestamp> ssrc_starts;
  for (const pb::MediaHop& hop : hops) {
    if (hop.has_received()) arrivals[{hop.direction(), hop.ssrc(), hop.received().node()}] = &hop;
    Timestamp& start = ssrc_starts.try_emplace(hop.ssrc(), kMaxTimestamp).first->second;
    start = std::min(start, hop.range().start());
  }
  std::multimap<std::tuple<bool, bool, Timestamp, size_t, Timestamp>, const pb::MediaHop*> order;
  for (const pb::MediaHop& hop : hops) {
    order.insert({{hop.direction().empty(), hop.direction() == kCalleeToCaller, ssrc_starts[hop.ssrc()],
                   count_upstream_hops(&hop, arrivals), hop.range().start()},
                  &hop});
  }
  std::vector<pb::MediaHop> sorted;
  for (const auto& [key, hop] : order) sorted.push_back(*hop);
  return sorted;
}

// Bounds the time of the analysis, which compares hops pairwise.
void keep_largest_hops(std::vector<pb::MediaHop>& hops) {
  constexpr size_t kMaxHopCount = 256;
  if (hops.size() <= kMaxHopCount) return;
  std::ranges::stable_sort(hops, std::greater(), [](const pb::MediaHop& hop) {
    return std::max(hop.sent().packet_count(), hop.received().packet_count());
  });
  hops.resize(kMaxHopCount);
}

}  // namespace

std::vector<pb::MediaHop> build_media_path(const pb::Manifest& manifest) {
  std::map<std::tuple<std::string_view, std::string_view, uint32_t>, StreamRecords> groups;
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (stream.protocol() != "rtp" || stream.packet_count() == 0) continue;
    groups[{stream.source(), stream.destination(), stream.ssrc()}].push_back(&record);
  }
  std::vector<pb::MediaHop> hops;
  for (const auto& [key, records] : groups) hops.push_back(make_hop(manifest, records));
  join_translated_hops(hops);
  keep_largest_hops(hops);
  infer_directions(hops);
  infer_codecs(hops);
  add_receiver_rtcp(manifest, hops);
  return sort_hops(hops);
}

RangeSet get_active_times(const pb::HopObservation& observation) {
  RangeSet times;
  for (const pb::TimeRange& range : observation.ranges()) times.add_range(from_proto(range));
  // Consecutive ranges of a running stream are a packet time apart.
  constexpr Duration kMaxPacketInterval = 200 * kMillisecond;
  const RangeSet pauses = times.get_complement(get_enclosing_range(times));
  for (const TimeRange& pause : pauses.get_ranges()) {
    if (pause.end - pause.start <= kMaxPacketInterval) times.add_range(pause);
  }
  return times;
}

RangeSet get_active_times(const pb::MediaHop& hop) {
  RangeSet times = get_active_times(hop.sent());
  times.add_ranges(get_active_times(hop.received()));
  return times;
}

double get_loss_ratio(const pb::HopObservation& observation) {
  const auto lost_count = static_cast<double>(observation.network_lost_count());
  return lost_count == 0 ? 0 : lost_count / (lost_count + static_cast<double>(observation.packet_count()));
}

}  // namespace callcap
