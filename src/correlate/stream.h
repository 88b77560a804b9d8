#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "attribution/stream_history.h"
#include "correlate/fax_statistics.h"
#include "correlate/stream_statistics.h"
#include "slicing/log_format.h"

namespace callcap {

inline constexpr uint32_t kNoIndex = UINT32_MAX;

// With the last fields of StreamHistory, these are all that an RTP packet uses. With an IPv4 header, they
// occupy two cache lines.
struct PacketState : StreamHistory {
  uint16_t tick_duration = 125 << 8;  // Of the RTP clock, in 1/256 microseconds.
  uint16_t recent_position = 0;       // Of the previous packet in the CopyDetector.
  uint16_t range_packet_count = 0;    // Saturates.
  log_format::PrefixPredictor predictor;
  uint32_t rtp_track = kNoIndex;     // In the slice of `last_time`.
  uint32_t origin_index = kNoIndex;  // The stream that the previous packet was a copy of.
  uint32_t scaled_jitter = 0;        // In 1/16 microseconds.
  uint8_t header_size = 0;
  uint8_t ip_offset = 0;
  bool needs_new_range = true;
  bool needs_shed_filter = false;                            // Some range belongs to a shed call.
  std::array<uint8_t, log_format::kMaxHeaderSize> header{};  // The template of `rtp_track`.

  void serialize(auto& archive) {
    archive(static_cast<StreamHistory&>(*this), predictor, rtp_track, origin_index, scaled_jitter,
            tick_duration, recent_position, range_packet_count, header_size, ip_offset, needs_new_range,
            needs_shed_filter, header);
  }
};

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

  bool is_queued = false;      // For evaluation of its ranges.
  bool is_pinned = false;      // See StreamOwners.
  Timestamp needed_until = 0;  // As evidence for a provisional range.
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
            is_in_hash_index);
  }
};

}  // namespace callcap
