#include "dump/causality.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <optional>

namespace callcap {
namespace {

constexpr uint32_t kNoCandidate = UINT32_MAX;

// Half of SIP's shortest retransmission interval (T1 in RFC 3261).
constexpr Duration kRetransmissionTolerance = 250 * kMillisecond;

// The longest time between the observations of one packet on stacked interfaces, such as a bond and its VLAN.
constexpr Duration kMaxInterfaceDelay = 5 * kMillisecond;

// The least time that a packet took from one node to another, on their uncorrected clocks.
struct Transit {
  size_t sender;
  size_t receiver;
  Duration duration;
};

bool is_sent(const QueuedPacket& packet) { return packet.track->direction == Direction::kEgress; }

std::vector<Transit> find_shortest_transits(std::span<const PacketQueue> queues) {
  std::vector<Transit> transits;
  std::vector<Duration> shortest;
  for (size_t receiver = 0; receiver < queues.size(); ++receiver) {
    shortest.assign(queues.size(), kMaxTimestamp);
    for (const QueuedPacket& packet : queues[receiver].packets) {
      if (packet.sender_queue == QueuedPacket::kNoSender) continue;
      const Duration duration = packet.time - queues[packet.sender_queue].packets[packet.sender_index].time;
      shortest[packet.sender_queue] = std::min(shortest[packet.sender_queue], duration);
    }
    for (size_t sender = 0; sender < queues.size(); ++sender) {
      if (shortest[sender] != kMaxTimestamp) transits.push_back({sender, receiver, shortest[sender]});
    }
  }
  return transits;
}

std::optional<std::vector<Duration>> solve_offsets(std::span<const PacketQueue> queues,
                                                   std::span<const Transit> transits) {
  std::vector<Duration> offsets;
  for (const PacketQueue& queue : queues) offsets.push_back(queue.offset);
  // Bellman-Ford: a solvable system of difference constraints settles within one round per node.
  bool has_changed = true;
  for (size_t round = 0; has_changed && round < queues.size(); ++round) {
    has_changed = false;
    for (const Transit& transit : transits) {
      const Duration required = offsets[transit.sender] - transit.duration;
      if (offsets[transit.receiver] >= required) continue;
      offsets[transit.receiver] = required;
      has_changed = true;
    }
  }
  if (has_changed) return std::nullopt;
  return offsets;
}

}  // namespace

void PacketMatcher::match_packets(std::span<PacketQueue> queues, bool allows_translation) {
  link_candidates(queues);
  for (const Candidate& last : candidates_) {
    if (!last.is_last || last.previous == kNoCandidate) continue;
    if (const Candidate& other = candidates_[last.previous]; other.previous == kNoCandidate) {
      if (allows_translation || last.packet->address_hash == other.packet->address_hash)
        match_pair(queues, last, other);
      continue;
    }
    group_ = {last};
    for (uint32_t index = last.previous; index != kNoCandidate; index = candidates_[index].previous) {
      group_.push_back(candidates_[index]);
    }
    match_group(queues, allows_translation);
  }
  if (incomplete_groups_.empty()) return;
  // The other matches give the transit time of a hop, or at least the clock offsets. With those, the times
  // show which copies are missing.
  const std::vector<Transit> transits = find_shortest_transits(queues);
  const auto offsets = solve_offsets(queues, transits).value_or(std::vector<Duration>(queues.size()));
  for (const auto& [sent, received] : std::exchange(incomplete_groups_, {})) {
    const size_t sender = sent[0].queue;
    const size_t receiver = received[0].queue;
    const auto transit = std::ranges::find_if(
        transits, [&](const Transit& item) { return item.sender == sender && item.receiver == receiver; });
    const Duration expected_transit =
        transit != transits.end() ? transit->duration : offsets[sender] - offsets[receiver];
    // The sender has missed the copies that arrived long before its first one.
    const Timestamp earliest_arrival = sent[0].packet->time + expected_transit - kRetransmissionTolerance;
    const auto first_received = std::ranges::lower_bound(
        received, earliest_arrival, {}, [](const Candidate& copy) { return copy.packet->time; });
    pair_in_order(queues, sent, {first_received, received.end()}, expected_transit);
  }
}

void PacketMatcher::link_candidates(std::span<PacketQueue> queues) {
  size_t packet_count = 0;
  for (const PacketQueue& queue : queues) packet_count += queue.packets.size();
  slots_.assign(std::bit_ceil(4 * packet_count), kNoCandidate);
  const size_t mask = slots_.size() - 1;
  candidates_.clear();
  for (uint32_t queue = 0; queue < queues.size(); ++queue) {
    for (QueuedPacket& packet : queues[queue].packets) {
      packet.sender_queue = QueuedPacket::kNoSender;
      if (packet.identity == 0) continue;
      size_t slot = absl::HashOf(packet.identity) & mask;
      while (slots_[slot] != kNoCandidate && candidates_[slots_[slot]].packet->identity != packet.identity)
        slot = (slot + 1) & mask;
      const uint32_t previous = std::exchange(slots_[slot], candidates_.size());
      if (previous != kNoCandidate) candidates_[previous].is_last = false;
      candidates_.push_back({&packet, queue, previous});
    }
  }
}

bool PacketMatcher::match_pair(std::span<PacketQueue> queues, Candidate sent, Candidate received) {
  if (!is_sent(*sent.packet)) std::swap(sent, received);
  if (!is_sent(*sent.packet) || is_sent(*received.packet) || sent.queue == received.queue ||
      std::abs(sent.packet->time - received.packet->time) > kMaxMatchDistance) {
    return false;
  }
  received.packet->sender_queue = sent.queue;
  received.packet->sender_index = sent.packet - queues[sent.queue].packets.data();
  return true;
}

// One identity can appear on several hops, because a relay may use the same ports on both of its sides.
void PacketMatcher::match_group(std::span<PacketQueue> queues, bool allows_translation) {
  const auto get_addresses = [](const Candidate& candidate) { return candidate.packet->address_hash; };
  std::ranges::sort(group_, {}, get_addresses);
  unmatched_.clear();
  for (auto first = group_.begin(); first != group_.end();) {
    const auto last = std::ranges::upper_bound(first, group_.end(), get_addresses(*first), {}, get_addresses);
    if (!match_copies(queues, {first, last})) unmatched_.insert(unmatched_.end(), first, last);
    first = last;
  }
  if (allows_translation && !unmatched_.empty()) match_copies(queues, unmatched_);
}

bool PacketMatcher::match_copies(std::span<PacketQueue> queues, std::span<const Candidate> copies) {
  sent_.clear();
  received_.clear();
  for (const Candidate& copy : copies) (is_sent(*copy.packet) ? sent_ : received_).push_back(copy);
  if (sent_.empty() || received_.empty()) return false;
  if (copies.size() > 2) {
    const auto get_order = [](const Candidate& copy) {
      return std::tuple(copy.packet->time, copy.queue, copy.packet);
    };
    std::ranges::sort(sent_, {}, get_order);
    std::ranges::sort(received_, {}, get_order);
    // The observations nearest to the link remain, and order the others of their nodes.
    std::ranges::reverse(sent_);
    remove_stacked_observations(sent_);
    std::ranges::reverse(sent_);
    remove_stacked_observations(received_);
  }
  if (sent_.size() == received_.size()) {
    pair_in_order(queues, sent_, received_, 0);
  } else {
    incomplete_groups_.emplace_back(sent_, received_);
  }
  return true;
}

void PacketMatcher::remove_stacked_observations(std::vector<Candidate>& copies) {
  size_t kept_count = 1;
  for (const Candidate& copy : std::span(copies).subspan(1)) {
    const Candidate& kept = copies[kept_count - 1];
    if (copy.queue != kept.queue || copy.packet->interface_index == kept.packet->interface_index ||
        std::abs(copy.packet->time - kept.packet->time) > kMaxInterfaceDelay)
      copies[kept_count++] = copy;
  }
  copies.resize(kept_count);
}

// A copy that was lost, or that only one node captured, is skipped because its successor fits better.
void PacketMatcher::pair_in_order(std::span<PacketQueue> queues, std::span<const Candidate> sent,
                                  std::span<const Candidate> received, Duration expected_transit) {
  const auto get_time = [&](const Candidate& copy) {
    return copy.packet->time + (is_sent(*copy.packet) ? expected_transit : 0);
  };
  while (!sent.empty() && !received.empty()) {
    const bool is_sent_first = get_time(sent[0]) <= get_time(received[0]);
    std::span<const Candidate>& earlier = is_sent_first ? sent : received;
    const Timestamp later_time = get_time(is_sent_first ? received[0] : sent[0]);
    const Duration distance = later_time - get_time(earlier[0]);
    const bool has_better_successor = distance > kRetransmissionTolerance && earlier.size() > 1 &&
                                      get_time(earlier[1]) - later_time <= kRetransmissionTolerance;
    const bool has_closer_surplus = earlier.size() > std::min(sent.size(), received.size()) &&
                                    std::abs(get_time(earlier[1]) - later_time) < distance;
    if (has_better_successor || has_closer_surplus || !match_pair(queues, sent[0], received[0])) {
      earlier = earlier.subspan(1);
      continue;
    }
    sent = sent.subspan(1);
    received = received.subspan(1);
  }
}

bool raise_offsets(std::span<PacketQueue> queues, Duration tolerance) {
  std::vector<Transit> transits = find_shortest_transits(queues);
  for (Transit& transit : transits) transit.duration += tolerance;
  const std::optional<std::vector<Duration>> offsets = solve_offsets(queues, transits);
  if (!offsets) return false;
  for (size_t index = 0; index < queues.size(); ++index) queues[index].offset = (*offsets)[index];
  return true;
}

}  // namespace callcap
