#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "attribution/stream_history.h"
#include "correlate/fax_statistics.h"
#include "correlate/stream_statistics.h"
#include "slicing/log_format.h"
#include "slicing/prefetch.h"

namespace callcap {

inline constexpr uint32_t kNoIndex = UINT32_MAX;

// With the last fields of StreamHistory, these are all that an RTP packet uses. Their order avoids padding.
struct PacketState : StreamHistory {
  // The two cache lines that start at `last_time` include this much of `header`.
  static constexpr size_t kPrefetchedHeaderSize = 56;

  uint8_t header_size = 0;
  uint16_t tick_duration = 125 << 8;  // Of the RTP clock, in 1/256 microseconds.
  uint16_t recent_position = 0;       // Of the previous packet in the CopyDetector.
  uint16_t range_packet_count = 0;    // Saturates.
  uint8_t ip_offset = 0;
  bool needs_new_range = true;
  uint32_t rtp_track = kNoIndex;  // In the slice of `last_time`.
  log_format::PrefixPredictor predictor;
  uint32_t origin_index = kNoIndex;  // The stream that the previous packet was a copy of.
  uint32_t scaled_jitter = 0;        // In 1/16 microseconds.
  std::array<uint8_t, log_format::kMaxHeaderSize> header{};  // The template of `rtp_track`.
  bool needs_shed_filter = false;                            // Some range belongs to a shed call.

  void serialize(auto& archive) {
    archive(static_cast<StreamHistory&>(*this), predictor, rtp_track, origin_index, scaled_jitter,
            tick_duration, recent_position, range_packet_count, header_size, ip_offset, needs_new_range,
            needs_shed_filter, header);
  }
};

// One more cache miss per packet costs 70 ns (journal/cpu-per-observation.md).
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Winvalid-offsetof"
static_assert(offsetof(PacketState, header) + PacketState::kPrefetchedHeaderSize ==
              offsetof(PacketState, last_time) + 2 * kCacheLineSize);
#pragma clang diagnostic pop

struct Stream : PacketState {
  uint32_t header_hash = 0;  // The key of the stream in the index of StreamTable::find_slot.
  bool is_in_hash_index = false;
  uint32_t verbatim_track = kNoIndex;
  uint32_t verbatim_truncated_size = 0;
  ErrorCounters errors;
  RtpStatistics rtp_statistics;
  RtcpStatistics rtcp_statistics;
  FaxStatistics fax_statistics;
  std::vector<Timestamp> icmp_times;

  bool is_queued = false;              // For evaluation of its ranges.
  Timestamp due_time = kMaxTimestamp;  // Of the next evaluation, if it is scheduled.
  bool is_pinned = false;              // See StreamOwners.
  Timestamp needed_until = 0;          // As evidence for a provisional range.
  bool has_shed_filter = false;
  Timestamp shed_until = 0;  // A shed filter may have hidden packets before this time.

  // The jitter so far is void if the duration changes.
  void set_tick_duration(uint16_t duration) {
    if (std::exchange(tick_duration, duration) != duration) scaled_jitter = 0;
  }

  void serialize(auto& archive) {
    archive(id);
    if (id.generation == 0) return;
    archive(static_cast<PacketState&>(*this), errors, rtp_statistics, rtcp_statistics, fax_statistics,
            icmp_times, is_queued, is_pinned, needed_until, has_shed_filter, shed_until, header_hash,
            is_in_hash_index, due_time);
  }
};

}  // namespace callcap
