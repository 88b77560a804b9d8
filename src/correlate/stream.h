#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <string>
#include <vector>

#include "base/address.h"
#include "correlate/log_format.h"
#include "correlate/stream_id.h"
#include "correlate/verdict.h"

namespace callcap {

// Of a range without a final verdict.
inline constexpr Duration kEvaluationInterval = kSecond;
// RTP that stopped longer ago than this says nothing about the owner of other packets on its addresses.
inline constexpr Duration kRelatedStreamTimeout = 10 * kSecond;

enum class StreamKind : uint8_t { kRtp, kRtcp, kStun, kDtls, kZrtp, kUdp, kIcmp };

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
};

// A stream whose packets a range copies or quotes.
struct Origin {
  StreamId stream;
  bool has_equal_header = false;  // Otherwise only the payloads were equal.

  void serialize(auto& archive) { archive(stream, has_equal_header); }
};

// What a range's binding says about its content.
struct MediaDescriptor {
  std::string codec;
  std::string media_type;
  Endpoint sdp_address;
  bool is_encrypted = false;
  bool is_signaled = false;  // The call's binding has both addresses.

  void serialize(auto& archive) { archive(codec, media_type, sdp_address, is_encrypted, is_signaled); }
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
  // The sequence numbers missing before the range. They are a loss only if the owner still holds the
  // addresses.
  uint16_t skipped_packet_count = 0;
  // Nothing in the packets indicates that their sender differs from the previous range's.
  bool is_continuous = false;
  // The stream reached its range limit, so the range may hold the packets of several senders.
  bool is_mixed = false;
  absl::InlinedVector<Origin, 1> origins;

  State state = State::kPending;
  Timestamp next_evaluation_time = 0;
  bool needs_request = true;  // If the upstream attribution is missing.
  bool has_sent_request = false;
  // A stream that may have prevented an attribution is no longer known, so local evidence is incomplete.
  bool has_lost_evidence = false;
  bool has_lost_rival = false;   // That stream could be the range's predecessor or competitor.
  bool has_lost_origin = false;  // That stream is one of `origins`.
  LegId rival_owner;             // The root of the call that owned all lost rivals and origins, if one did.
  LegId unconfirmed_owner;       // See Assessment. From the last evaluation with complete evidence.
  TimeRange released;            // Contains the packets that are already emitted or discarded.
  Verdict verdict;
  MediaDescriptor descriptor;

  void serialize(auto& archive) {
    archive(start, previous_packet_time, first_prefix, start_counters, start_errors, skipped_packet_count,
            is_continuous, is_mixed, origins, state, next_evaluation_time, needs_request, has_sent_request,
            has_lost_evidence, has_lost_rival, has_lost_origin, rival_owner, unconfirmed_owner, released,
            verdict, descriptor);
  }
};

inline constexpr uint32_t kNoIndex = UINT32_MAX;

// The fields of a stream that every RTP packet uses. With an IPv4 header, they occupy two cache lines.
struct PacketState {
  Timestamp last_time = 0;
  uint64_t last_prefix = 0;
  log_format::PrefixPredictor predictor;
  StreamCounters counters;
  uint32_t rtp_track = kNoIndex;      // In the slice of `last_time`.
  uint32_t origin_index = kNoIndex;   // The stream that the previous packet was a copy of.
  uint32_t scaled_jitter = 0;         // In 1/16 microseconds.
  uint16_t tick_duration = 125 << 8;  // Of the RTP clock, in 1/256 microseconds.
  uint16_t recent_position = 0;       // Of the previous packet in the CopyDetector.
  uint16_t range_packet_count = 0;    // Saturates.
  uint8_t header_size = 0;
  uint8_t ip_offset = 0;
  bool is_received = false;  // Both flags are set if the direction is unknown.
  bool is_sent = false;
  bool needs_new_range = true;
  bool needs_shed_filter = false;                            // Some range belongs to a shed call.
  std::array<uint8_t, log_format::kMaxHeaderSize> header{};  // The template of `rtp_track`.
};

struct alignas(64) Stream : PacketState {
  StreamId id;
  StreamKey key;
  uint32_t header_hash = 0;  // The key of the stream in the index of StreamTable::find_slot.
  uint32_t verbatim_track = kNoIndex;
  uint32_t verbatim_truncated_size = 0;
  ErrorCounters errors;
  int32_t reported_loss = 0;  // From the last RTCP report block, as is `reported_jitter`.
  uint32_t reported_jitter = 0;
  std::vector<Timestamp> icmp_times;

  Timestamp first_time = 0;
  // Identifies the sequence space between nodes: the first sequence number that the receiving node saw.
  uint16_t first_sequence_number = 0;
  std::vector<StreamRange> ranges;              // By start. Never empty after the first packet.
  absl::InlinedVector<StreamId, 2> dependents;  // The streams that have this one as an origin.
  bool is_queued = false;                       // For evaluation of its ranges.
  Timestamp evicted_until = 0;  // Some packets before this time were discarded without a final verdict.
  uint32_t deferred_track_count = 0;
  bool has_shed_filter = false;
  Timestamp shed_until = 0;  // A shed filter may have hidden packets before this time.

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

  void serialize(auto& archive) {
    archive(id);
    if (id.generation == 0) return;
    archive(static_cast<PacketState&>(*this), key, errors, reported_loss, reported_jitter, icmp_times,
            first_time, first_sequence_number, ranges, dependents, is_queued, evicted_until,
            deferred_track_count, has_shed_filter, shed_until);
  }
};

// True if a range of `later` continues the RTP of `earlier`, which has stopped, after a change of one
// address.
bool is_successor(const Stream& earlier, const Stream& later, size_t range_index);

}  // namespace callcap
