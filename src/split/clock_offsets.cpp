#include "split/clock_offsets.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"
#include "protocol/frame.h"
#include "split/node_reader.h"

namespace callcap {
namespace {

constexpr Duration kReadStep = 100 * kMillisecond;
// In each step, only a sample of a node's packets beyond this count is matched. All nodes choose the same
// sample.
constexpr size_t kUnsampledPacketCount = 200;
constexpr uint64_t kSamplingDivisor = 64;
constexpr size_t kMaxGenerationSize = 200'000;
constexpr size_t kMaxSampleCount = 256;
constexpr size_t kSufficientSampleCount = 4;
// Pairing a retransmission with the original, whose other copy precedes the file, errs by at least SIP's T1.
constexpr Duration kMaxDeviationFromMedian = 100 * kMillisecond;

// Sets of nodes whose clocks are known relative to each other.
class ClockGroups {
 public:
  explicit ClockGroups(size_t node_count) : groups_(node_count), offsets_(node_count) {
    std::iota(groups_.begin(), groups_.end(), 0);
  }

  // `difference` is the clock of `second` minus that of `first`. Has no effect within one group.
  void connect_nodes(size_t first, size_t second, Duration difference) {
    const size_t moved_group = groups_[second];
    if (moved_group == groups_[first]) return;
    shift_group(moved_group, offsets_[first] + difference - offsets_[second]);
    std::ranges::replace(groups_, moved_group, groups_[first]);
  }

  bool is_connected() const {
    return std::ranges::adjacent_find(groups_, std::not_equal_to()) == groups_.end();
  }

  std::vector<Duration> take_centered_offsets() {
    std::map<size_t, std::vector<Duration>> offsets_by_group;
    for (size_t node = 0; node < groups_.size(); ++node)
      offsets_by_group[groups_[node]].push_back(offsets_[node]);
    for (auto& [group, offsets] : offsets_by_group) {
      std::ranges::sort(offsets);
      shift_group(group, -offsets[offsets.size() / 2]);
    }
    return std::move(offsets_);
  }

 private:
  void shift_group(size_t group, Duration shift) {
    for (size_t node = 0; node < groups_.size(); ++node) offsets_[node] += groups_[node] == group ? shift : 0;
  }

  std::vector<size_t> groups_;
  std::vector<Duration> offsets_;
};

// Returns 0 for a packet that may not be unique.
uint64_t hash_packet(uint16_t link_type, ByteView frame) {
  DecodedPacket packet;
  if (decode_frame(link_type, frame, packet) != DecodeResult::kDecoded || packet.payload.size() < 12)
    return 0;
  // Addresses are omitted because one-to-one NAT changes them, and ports tell the hops of a payload apart.
  return hash_bytes(packet.payload, uint64_t{packet.ip_id} << 32 | uint64_t{packet.source.port} << 16 |
                                        packet.destination.port);
}

class PacketMatcher {
 public:
  void add_packet(size_t node, const Observation& packet, uint64_t hash) {
    if (generations_[0].size() == kMaxGenerationSize) generations_[1] = std::exchange(generations_[0], {});
    const Occurrence current{packet.time, node, packet.direction};
    Occurrence& first = generations_[generations_[1].contains(hash)].try_emplace(hash, current).first->second;
    if (first.node == node || first.direction == packet.direction || std::exchange(first.is_matched, true))
      return;
    const Occurrence& sent = packet.direction == Direction::kEgress ? current : first;
    const Occurrence& received = packet.direction == Direction::kEgress ? first : current;
    std::vector<Duration>& samples = transit_times_[{sent.node, received.node}];
    if (samples.size() < kMaxSampleCount) samples.push_back(received.time - sent.time);
  }

  bool has_sufficient_samples(size_t node_count) const {
    ClockGroups groups(node_count);
    for (const auto& [link, samples] : transit_times_) {
      const auto reverse = transit_times_.find({link.second, link.first});
      if (reverse != transit_times_.end() &&
          std::min(samples.size(), reverse->second.size()) >= kSufficientSampleCount) {
        groups.connect_nodes(link.first, link.second, 0);
      }
    }
    return groups.is_connected();
  }

  const TransitTimes& get_transit_times() const { return transit_times_; }

 private:
  struct Occurrence {
    Timestamp time = 0;
    size_t node = 0;
    Direction direction = Direction::kUnknown;
    bool is_matched = false;
  };

  std::array<absl::flat_hash_map<uint64_t, Occurrence>, 2>
      generations_;  // The current one and its predecessor.
  TransitTimes transit_times_;
};

Duration find_min_transit_time(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  return *std::ranges::lower_bound(samples, samples[samples.size() / 2] - kMaxDeviationFromMedian);
}

}  // namespace

TransitTimes measure_transit_times(const std::vector<InputNode>& nodes) {
  if (nodes.size() < 2) return {};
  std::vector<NodeReader> readers;
  for (const InputNode& node : nodes) readers.emplace_back(node, 0);
  PacketMatcher matcher;
  while (!matcher.has_sufficient_samples(nodes.size())) {
    const Timestamp time = std::ranges::min_element(readers, {}, &NodeReader::get_next_time)->get_next_time();
    if (time == kMaxTimestamp) break;
    for (size_t node = 0; node < readers.size(); ++node) {
      size_t packet_count = 0;
      readers[node].read_packets(time + kReadStep, [&](std::span<const Observation> packets) {
        for (const Observation& packet : packets) {
          if (packet.direction == Direction::kUnknown) continue;
          const uint64_t hash =
              hash_packet(readers[node].get_interfaces()[packet.interface_index].link_type, packet.frame);
          if (hash != 0 && (++packet_count <= kUnsampledPacketCount || hash % kSamplingDivisor == 0))
            matcher.add_packet(node, packet, hash);
        }
      });
    }
  }
  return matcher.get_transit_times();
}

std::vector<Duration> estimate_clock_offsets(const TransitTimes& transit_times, size_t node_count) {
  struct Estimate {
    Duration uncertainty = 0;
    size_t sender = 0;
    size_t receiver = 0;
    Duration difference = 0;
  };
  std::vector<Estimate> estimates;
  for (const auto& [link, samples] : transit_times) {
    const auto [sender, receiver] = link;
    const Duration forward = find_min_transit_time(samples);
    if (const auto reverse = transit_times.find({receiver, sender}); reverse == transit_times.end()) {
      estimates.push_back({kMaxTimestamp, sender, receiver, std::min<Duration>(forward, 0)});
    } else {
      const Duration backward = find_min_transit_time(reverse->second);
      const bool is_causal = forward >= 0 && backward >= 0;
      estimates.push_back(
          {std::abs(forward + backward), sender, receiver, is_causal ? 0 : (forward - backward) / 2});
    }
  }
  std::ranges::sort(estimates, {}, &Estimate::uncertainty);
  ClockGroups groups(node_count);
  for (const Estimate& estimate : estimates)
    groups.connect_nodes(estimate.sender, estimate.receiver, estimate.difference);
  return groups.take_centered_offsets();
}

}  // namespace callcap
