#pragma once

#include <span>

#include "dump/packet_queue.h"

namespace callcap {

// Two observations that are further apart than this are never the same packet.
inline constexpr Duration kMaxMatchDistance = kSecond;

// Pairs each received packet with its observation on the sending node.
class PacketMatcher {
 public:
  // Sets sender_queue and sender_index of every packet in `queues`. With `allows_translation`, observations
  // that differ in their IP addresses match if neither has a counterpart with equal addresses.
  void match_packets(std::span<PacketQueue> queues, bool allows_translation);

 private:
  struct Candidate {
    QueuedPacket* packet;
    uint32_t queue;
    uint32_t previous;    // Index of the previous candidate with the same identity.
    bool is_last = true;  // No later candidate has the same identity.
  };

  void link_candidates(std::span<PacketQueue> queues);
  // Takes two observations in either order. Returns false unless one node sent what the other received.
  static bool match_pair(std::span<PacketQueue> queues, Candidate sent, Candidate received);
  void match_group(std::span<PacketQueue> queues, bool allows_translation);
  // Returns false unless `copies` has both a sent and a received packet.
  bool match_copies(std::span<PacketQueue> queues, std::span<const Candidate> copies);
  // Keeps only the first of a node's observations of one copy on several interfaces. `copies` is not empty.
  static void remove_stacked_observations(std::vector<Candidate>& copies);
  // `expected_transit` is the time from sending to receiving, on the nodes' uncorrected clocks.
  static void pair_in_order(std::span<PacketQueue> queues, std::span<const Candidate> sent,
                            std::span<const Candidate> received, Duration expected_transit);

  // The sent and the received copies of each packet that has more of one kind than of the other.
  std::vector<std::pair<std::vector<Candidate>, std::vector<Candidate>>> incomplete_groups_;

  // Kept between calls only to reuse their memory.
  std::vector<uint32_t> slots_;  // A hash table of each identity's last candidate, with linear probing.
  std::vector<Candidate> candidates_;
  std::vector<Candidate> group_;
  std::vector<Candidate> unmatched_;
  std::vector<Candidate> sent_;
  std::vector<Candidate> received_;
};

// Raises the offsets of `queues` by the least amounts with which no matched packet is received before it is
// sent. Leaves them unchanged and returns false if no such amounts exist, as when a clock's error changes
// within the queues.
// A packet may remain received up to `tolerance` before it is sent.
bool raise_offsets(std::span<PacketQueue> queues, Duration tolerance = 0);

}  // namespace callcap
