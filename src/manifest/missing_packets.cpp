#include "manifest/missing_packets.h"

#include "base/address.h"
#include "base/range_algebra.h"
#include "fragment/fragment.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Exceeds the transit time and the clock difference between two nodes.
constexpr Duration kHopMargin = 100 * kMillisecond;
// A move can extend this far beyond the packets that reveal it.
constexpr Duration kMoveMargin = kSecond;

TimeRange widen_range(TimeRange range, Duration margin) { return {range.start - margin, range.end + margin}; }

// The records of one stream on one node.
class HopEnd {
 public:
  // A recovered log can publish a record again with a longer range. The longest counts.
  void add_record(const pb::StreamRecord& stream) {
    const pb::StreamRecord*& longest =
        records_[{stream.interface(), stream.direction()}][stream.range().start()];
    if (!longest || longest->packet_count() < stream.packet_count()) longest = &stream;
    is_sender_ |= stream.direction() == static_cast<uint32_t>(Direction::kEgress);
    has_exact_counts_ &= stream.has_exact_count();
    times_.add_range(from_proto(stream.range()));
    losses_.add_ranges(find_sequence_losses(stream));
  }

  bool is_sender() const { return is_sender_; }
  // The stream's address has moved between nodes that captured it.
  void mark_several_senders() { has_several_senders_ = true; }

  // Returns the times at which this end can lack packets that `other` has.
  RangeSet find_missing_times(const HopEnd& other, bool is_rtp) const {
    const Counts counts = count_packets();
    const Counts other_counts = other.count_packets();
    if (counts.captured >= other_counts.captured) return {};
    if (!is_rtp) return RangeSet(widen_range(get_enclosing_range(other.times_), kHopMargin));
    RangeSet missing = losses_;
    if (counts.captured + counts.lost == other_counts.captured + other_counts.lost) return missing;
    // Sequence numbers reveal no loss before the first packet of a record or after its last.
    RangeSet unseen = other.times_;
    for (const TimeRange& range : times_.get_ranges()) {
      if (range.end - range.start > 2 * kHopMargin) unseen.remove_range(widen_range(range, -kHopMargin));
    }
    for (const TimeRange& range : unseen.get_ranges()) missing.add_range(widen_range(range, kMoveMargin));
    return missing;
  }

  // As find_missing_times, but empty unless the records prove a loss.
  RangeSet find_proven_losses(const HopEnd& other, bool is_rtp) const {
    if (has_several_senders_ || has_several_routes()) return {};
    if (has_exact_counts_ && other.has_exact_counts_) return find_missing_times(other, is_rtp);
    const bool lacks_sequence_number =
        count_packets().lost > other.count_packets().lost && !(losses_ & other.times_).is_empty();
    return lacks_sequence_number ? losses_ : RangeSet();
  }

 private:
  struct Counts {
    uint64_t captured = 0;
    uint64_t lost = 0;

    auto operator<=>(const Counts&) const = default;
  };

  // A packet can pass several interfaces of a node, so the interface with the most packets counts.
  Counts count_packets() const {
    Counts maximum;
    for (const auto& [interface, streams] : records_) {
      Counts sum;
      for (const auto& [start, stream] : streams) {
        sum.captured += stream->packet_count() - stream->duplicate_packet_count();
        sum.lost += stream->lost_packet_count();
      }
      maximum = std::max(maximum, sum);
    }
    return maximum;
  }

  // True if the stream was not on the same interfaces all the time, so that none of them has all packets.
  bool has_several_routes() const {
    const TimeRange core = widen_range(get_enclosing_range(times_), -kHopMargin);
    return std::ranges::any_of(records_, [&](const auto& entry) {
      const auto& streams = entry.second;
      return streams.begin()->first > core.start || streams.rbegin()->second->range().end() < core.end;
    });
  }

  // By interface and direction, and then by start.
  std::map<std::pair<std::string_view, uint32_t>, std::map<Timestamp, const pb::StreamRecord*>> records_;
  RangeSet times_;
  RangeSet losses_;
  bool is_sender_ = false;
  bool has_several_senders_ = false;
  bool has_exact_counts_ = true;
};

// Calls `visitor` with each node that sent a stream, its end, each other node's end, and whether it is RTP. A
// network can lose packets, but it cannot deliver one that was not sent.
void visit_hops(const Call& call, const auto& visitor) {
  using StreamKey = std::tuple<std::string_view, std::string_view, std::string_view, uint32_t>;
  std::map<StreamKey, std::map<std::string, HopEnd>> hops;
  for (const pb::Record* record : call.get_records(pb::Record::kStream)) {
    const pb::StreamRecord& stream = record->stream();
    const StreamKey key = {stream.protocol(), stream.source(), stream.destination(), stream.ssrc()};
    hops[key][record->node()].add_record(stream);
  }
  for (auto& [key, ends] : hops) {
    if (std::ranges::count_if(ends, [](const auto& entry) { return entry.second.is_sender(); }) > 1) {
      for (auto& [node, end] : ends) end.mark_several_senders();
    }
    for (const auto& [node, end] : ends) {
      for (const auto& [other_node, other] : ends) {
        if (node != other_node && end.is_sender()) visitor(node, end, other, std::get<0>(key) == "rtp");
      }
    }
  }
}

bool is_egress(const pb::StreamRecord& stream) {
  return stream.direction() == static_cast<uint32_t>(Direction::kEgress);
}

// True if `owner` captured the stream of `record` on another port of the same address. A NAT between two
// nodes changes the port if another flow has it, even where it keeps the address.
bool has_translated_port(std::span<const pb::Record* const> records, std::string_view owner,
                         const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  // The endpoints of the owner and of the hop's other end.
  const auto get_endpoints = [&](const pb::StreamRecord& other) {
    const std::pair endpoints(decode_endpoint(other.source()), decode_endpoint(other.destination()));
    return is_egress(stream) ? std::pair(endpoints.second, endpoints.first) : endpoints;
  };
  const auto [owner_endpoint, peer_endpoint] = get_endpoints(stream);
  // By the owner's port.
  std::map<uint16_t, RangeSet> captured_times;
  std::map<uint16_t, RangeSet> paired_times;
  for (const pb::Record* other_record : records) {
    const pb::StreamRecord& other = other_record->stream();
    if (other.protocol() != stream.protocol() || other.ssrc() != stream.ssrc()) continue;
    const auto [endpoint, other_peer_endpoint] = get_endpoints(other);
    if (endpoint.address != owner_endpoint.address || other_peer_endpoint.port != peer_endpoint.port)
      continue;
    if (is_egress(other) == is_egress(stream)) {
      paired_times[endpoint.port].add_range(widen_range(from_proto(other.range()), kHopMargin));
    } else if (other_record->node() == owner && other.lost_packet_count() <= stream.lost_packet_count()) {
      captured_times[endpoint.port].add_range(from_proto(other.range()));
    }
  }
  RangeSet unpaired_times;
  for (auto& [port, times] : captured_times) {
    times.remove_ranges(paired_times[port]);
    for (const TimeRange& range : times.get_ranges())
      unpaired_times.add_range(widen_range(range, 2 * kHopMargin));
  }
  return unpaired_times.contains_range(from_proto(stream.range()));
}

// Returns each node that lacks a stream entirely in `direction`, with a record of the hop's other end.
std::multimap<std::string, const pb::StreamRecord*> list_absent_streams(const Call& call,
                                                                        Direction direction) {
  const bool is_sender = direction == Direction::kEgress;
  // It omits the other endpoint, which a NAT between the two nodes can change.
  const auto get_key = [&](const pb::StreamRecord& stream) {
    return std::tuple<std::string_view, std::string_view, uint32_t>(
        stream.protocol(), is_sender ? stream.source() : stream.destination(), stream.ssrc());
  };
  const std::vector<const pb::Record*> records = call.get_records(pb::Record::kStream);
  std::set<std::tuple<std::string_view, std::string_view, uint32_t>> captured_keys;
  std::set<std::pair<IpAddress, std::string_view>> nodes_by_address;
  for (const pb::Record* record : records) {
    const pb::StreamRecord& stream = record->stream();
    if (is_egress(stream) == is_sender) captured_keys.insert(get_key(stream));
    const std::string& local_endpoint = is_egress(stream) ? stream.source() : stream.destination();
    // Withheld packets have a gap, and no stream record.
    if (!local_endpoint.empty() && !has_withheld_packets(call, record->node()))
      nodes_by_address.emplace(decode_endpoint(local_endpoint).address, record->node());
  }
  std::multimap<std::string, const pb::StreamRecord*> streams;
  for (const pb::Record* record : records) {
    const pb::StreamRecord& stream = record->stream();
    const std::string& remote_endpoint = is_sender ? stream.source() : stream.destination();
    if (remote_endpoint.empty() || is_egress(stream) == is_sender || captured_keys.contains(get_key(stream)))
      continue;
    for (const auto& [address, owner] : nodes_by_address) {
      if (address == decode_endpoint(remote_endpoint).address && owner != record->node() &&
          !has_translated_port(records, owner, *record))
        streams.emplace(owner, &stream);
    }
  }
  return streams;
}

}  // namespace

bool has_withheld_packets(const Call& call, const std::string& node) {
  return std::ranges::any_of(call.get_records(pb::Record::kGap), [&](const pb::Record* record) {
    return record->node() == node && record->gap().key() != 0;
  });
}

RangeSet find_sequence_losses(const pb::StreamRecord& stream) {
  RangeSet losses;
  uint64_t listed_count = 0;
  for (const pb::StreamRecord::Interruption& interruption : stream.interruptions()) {
    if (interruption.skipped_count() == 0) continue;
    losses.add_range(widen_range(from_proto(interruption.range()), kHopMargin));
    listed_count += interruption.skipped_count();
  }
  // The record has no time for a loss outside its interruptions.
  if (stream.lost_packet_count() > listed_count)
    losses.add_range(widen_range(from_proto(stream.range()), kHopMargin));
  return losses;
}

RangeSet find_absent_streams(const Call& call, const std::set<std::string>& nodes, Direction direction) {
  RangeSet times;
  for (const auto& [node, stream] : list_absent_streams(call, direction)) {
    if (nodes.contains(node)) times.add_range(widen_range(from_proto(stream->range()), kHopMargin));
  }
  return times;
}

RangeSet find_hop_mismatches(const Call& call, const std::set<std::string>& nodes) {
  RangeSet mismatches = find_absent_streams(call, nodes, Direction::kEgress);
  visit_hops(call, [&](const std::string& node, const HopEnd& sender, const HopEnd& other, bool is_rtp) {
    if (nodes.contains(node)) mismatches.add_ranges(sender.find_missing_times(other, is_rtp));
  });
  return mismatches;
}

RangesByNode find_sender_losses(const Call& call) {
  RangesByNode losses;
  visit_hops(call, [&](const std::string& node, const HopEnd& sender, const HopEnd& other, bool is_rtp) {
    losses[node].add_ranges(sender.find_proven_losses(other, is_rtp));
  });
  for (const auto& [node, stream] : list_absent_streams(call, Direction::kEgress)) {
    if (stream->has_exact_count())
      losses[node].add_range(widen_range(from_proto(stream->range()), kHopMargin));
  }
  return losses;
}

}  // namespace callcap
