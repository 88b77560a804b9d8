#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <vector>

#include "attribution/stream_id.h"
#include "attribution/verdict.h"
#include "base/address.h"
#include "base/bytes.h"
#include "base/observation.h"

namespace callcap {

// The shortest interval between two evaluations of a provisional range whose evidence is unchanged.
inline constexpr Duration kEvaluationInterval = kSecond;
// RTP that stopped longer ago than this says nothing about the owner of other packets on its addresses.
inline constexpr Duration kRelatedStreamTimeout = 10 * kSecond;

enum class StreamKind : uint8_t { kRtp, kRtcp, kStun, kDtls, kZrtp, kUdp, kIcmp, kTcp };

// In a stream of ICMP errors, the addresses and the SSRC are those of the quoted packet.
struct StreamKey {
  Endpoint source;
  Endpoint destination;
  uint32_t ssrc = 0;
  uint32_t vlan = 0;
  // Separates senders whose RTP has equal addresses and SSRC but unrelated sequence numbers.
  uint32_t sequence_space = 0;
  uint16_t interface_index = 0;
  Direction direction = Direction::kUnknown;
  StreamKind kind = StreamKind::kRtp;

  // An aggregate holds one slice of the packets of all senders for which `destination` has no room.
  static StreamKey make_aggregate(StreamKey key, int64_t slice) {
    key.source = {IpAddress{}, key.destination.port};
    key.kind = StreamKind::kUdp;
    key.ssrc = 0;
    key.sequence_space = static_cast<uint32_t>(slice) | 1U << 31;
    return key;
  }
  bool is_aggregate() const { return kind == StreamKind::kUdp && sequence_space != 0; }
  bool has_same_addresses(const StreamKey& other) const {
    return source == other.source && destination == other.destination;
  }
  bool has_same_capture_point(const StreamKey& other) const {
    return interface_index == other.interface_index && vlan == other.vlan && direction == other.direction;
  }
  bool has_ssrc() const { return kind == StreamKind::kRtp || kind == StreamKind::kRtcp; }
  auto operator<=>(const StreamKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const StreamKey& key) {
    return State::combine_contiguous(std::move(state), reinterpret_cast<const uint8_t*>(&key), sizeof(key));
  }
};
static_assert(std::has_unique_object_representations_v<StreamKey>);

// A prefix is the first 8 bytes of an RTP header in host byte order.
inline uint64_t load_rtp_prefix(const uint8_t* header) {
  return __builtin_bswap64(load_unaligned<uint64_t>(header));
}
inline uint8_t get_payload_type(uint64_t prefix) { return (prefix >> 48) & 0x7f; }
inline int get_sequence_delta(uint64_t earlier, uint64_t later) {
  return static_cast<int16_t>((later >> 32) - (earlier >> 32));
}
inline int32_t get_timestamp_delta(uint64_t earlier, uint64_t later) {
  return static_cast<int32_t>(later - earlier);
}
inline bool is_next_rtp_packet(uint64_t earlier, uint64_t later) {
  return get_sequence_delta(earlier, later) == 1 &&
         static_cast<uint32_t>(get_timestamp_delta(earlier, later)) <= 0xffff;
}
// True if one sender can have sent the prefix `later` at `elapsed` after the prefix `earlier`.
bool is_rtp_continuation(uint64_t earlier, uint64_t later, Duration elapsed);

// Totals since the start of the stream.
struct StreamCounters {
  uint64_t byte_count = 0;
  uint32_t packet_count = 0;
  uint32_t forwarded_packet_count = 0;
};

struct ErrorCounters {
  int32_t lost_packet_count = 0;
  uint32_t icmp_error_count = 0;
  uint32_t report_count = 0;
  uint32_t report_block_count = 0;
  uint32_t duplicate_packet_count = 0;
};

// A stream as an evaluation read it.
struct StreamVersion {
  StreamId id;
  Timestamp first_range_start = 0;  // It changes when the first range is removed.

  auto operator<=>(const StreamVersion&) const = default;
};

// A stream whose packets a range copies or quotes.
struct Origin {
  StreamId stream;
  bool has_equal_header = false;  // Otherwise only the payloads were equal.
  bool is_translated = false;     // It has the same datagrams, on the public side of this node's NAT.

  void serialize(auto& archive) { archive(stream, has_equal_header, is_translated); }
};

// What a range's binding says about its content.
struct MediaDescriptor {
  std::string rtp_maps;
  std::string media_type;
  Endpoint sdp_address;
  bool is_encrypted = false;
  bool is_signaled = false;        // The call's binding has both addresses.
  bool is_source = false;          // The binding's local address is the stream's source.
  Party sender = Party::kUnknown;  // Known if `is_signaled`, or if the port has only one party.
  LegId leg;                       // `sender` is a role in this leg.

  void serialize(auto& archive) {
    archive(rtp_maps, media_type, sdp_address, is_encrypted, is_signaled, is_source, sender, leg);
  }
};

// Consecutive packets of a stream that get one verdict. A range ends at the start of the next one.
struct StreamRange {
  enum class State : uint8_t {
    kPending,      // `verdict` is not valid yet.
    kProvisional,  // `verdict` attributes nothing, but evidence that is still missing can change it.
    kFinal,
  };

  Timestamp start = 0;
  Timestamp previous_packet_time = 0;  // Upper bound on the time of the last packet before the range.
  uint64_t first_prefix = 0;
  StreamCounters start_counters;
  ErrorCounters start_errors;
  // Nothing in the packets indicates that their sender differs from the previous range's.
  bool is_continuous = false;
  // The stream reached its range limit, so the range may hold the packets of several senders.
  bool is_mixed = false;
  absl::InlinedVector<Origin, 1> origins;
  // The received RTP whose last sequence number and timestamp were those of the first packet, which is no
  // copy.
  std::vector<StreamId> numbering_sources;

  State state = State::kPending;
  Timestamp next_evaluation_time = 0;  // It is 0 if the range has new evidence.
  bool needs_request = true;           // If the upstream attribution is missing.
  bool has_sent_request = false;
  // A stream that may have prevented an attribution is no longer known, so local evidence is incomplete.
  bool has_lost_evidence = false;
  bool follows_takeover = false;                // See Evaluation.
  bool is_relayed = false;                      // See Evaluation.
  bool is_reported = false;                     // Its StreamRecord is published.
  std::vector<StreamVersion> evidence_streams;  // See Evaluation.
  LegId previous_owner;  // The root of the call that owned the last attributed range of the run, if any.
  TimeRange released;    // Contains the packets that are already emitted or discarded.
  Verdict verdict;
  MediaDescriptor descriptor;
  uint8_t remaining_evaluation_count = 0;  // Before it can become final, after late evidence.
  bool may_be_media = false;               // Set only while the node is isolated, and the range has no owner.
  // When this range, or one that is evidence for it, last awaited an overdue verdict of the sending node.
  Timestamp upstream_wait_time = 0;
  Timestamp evaluation_time = 0;  // Of the last evaluation.
  Timestamp change_time = 0;      // When the evidence or the verdict last changed.

  void serialize(auto& archive) {
    archive(start, previous_packet_time, first_prefix, start_counters, start_errors, is_continuous, is_mixed,
            origins, numbering_sources, state, next_evaluation_time, needs_request, has_sent_request,
            has_lost_evidence, follows_takeover, is_relayed, is_reported, evidence_streams, previous_owner,
            released, verdict, descriptor, remaining_evaluation_count, may_be_media, upstream_wait_time,
            evaluation_time, change_time);
  }
};

// What attribution knows about a stream. The data path that records the packets fills it.
struct StreamHistory {
  StreamId id;
  StreamKey key;
  // Identifies the sequence space between nodes: the first sequence number that the receiving node saw.
  uint16_t first_sequence_number = 0;
  Timestamp first_time = 0;
  std::vector<StreamRange> ranges;              // By start. Never empty after the first packet.
  absl::InlinedVector<StreamId, 2> dependents;  // The streams that have this one as an origin.

  // Every packet uses the following fields, so they share a cache line with the first of a derived class.
  alignas(64) Timestamp last_time = 0;
  uint64_t last_prefix = 0;
  StreamCounters counters;
  bool is_received = false;  // Both flags are set if the direction is unknown.
  bool is_sent = false;
  bool has_codec_payload = false;  // Some RTP payload is larger than that of a keep-alive or an event.

  const Endpoint& get_local_endpoint() const { return is_received ? key.destination : key.source; }
  const Endpoint& get_remote_endpoint() const { return is_received ? key.source : key.destination; }
  // Returns the index of the range that contains `time`, or 0 if `time` precedes all ranges.
  size_t find_range_index(Timestamp time) const;
  const StreamRange& find_range(Timestamp time) const { return ranges[find_range_index(time)]; }
  // Upper bound on the time of the last packet of a range.
  Timestamp get_last_packet_time(size_t range_index) const;
  // Like get_last_packet_time, but includes the continuous ranges that follow.
  Timestamp get_run_end(size_t range_index) const;
  // The time of the last discontinuity before a range.
  Timestamp get_run_start(size_t range_index) const;
  // Joins a range and the next one, if both have the same owner and no StreamRecord. Returns whether it did.
  bool merge_next_range(size_t range_index);

  void serialize(auto& archive) {
    archive(key, first_sequence_number, first_time, ranges, dependents, last_time, last_prefix, counters,
            is_received, is_sent, has_codec_payload);
  }
};

// Most streams have one range.
inline void prefetch_first_range(const StreamHistory& stream) {
  if (!stream.ranges.empty()) prefetch_memory(stream.ranges.data(), sizeof(StreamRange));
}

// True if a range of `later` continues the RTP of `earlier`, which has stopped, after a change of one
// address.
bool is_successor(const StreamHistory& earlier, const StreamHistory& later, size_t range_index);

using StreamList = absl::InlinedVector<const StreamHistory*, 16>;

// The streams of one node.
class StreamIndex {
 public:
  // Returns null if the stream was removed.
  virtual const StreamHistory* find_history(StreamId id) const = 0;
  // These concern the streams from or to `endpoint`, the oldest first.
  virtual size_t count_streams(const Endpoint& endpoint) const = 0;
  virtual StreamList list_streams(const Endpoint& endpoint) const = 0;
  virtual StreamList list_streams(const Endpoint& endpoint, uint32_t ssrc) const = 0;
  // Returns the streams between the addresses of `key`, in either direction, and possibly others.
  virtual StreamList list_flow_streams(const StreamKey& key) const = 0;

 protected:
  ~StreamIndex() = default;
};

}  // namespace callcap
