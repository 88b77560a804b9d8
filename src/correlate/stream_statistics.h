#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "correlate/window_statistics.h"
#include "protocol/media_packet.h"

// What the findings need to know about a stream, beyond its counters. None of it affects attribution.
namespace callcap {

namespace pb {
class RtcpSummary;
class StreamRecord;
}  // namespace pb

// A longer interval between two RTP packets is no packetization time.
inline constexpr Duration kMinPauseDuration = 200 * kMillisecond;

// Returns the duration of one tick of an RTP clock, in 1/256 microseconds.
uint16_t get_tick_duration(uint32_t clock_rate);

// The irregular events of an RTP stream. A packet that follows its predecessor in every way needs no call.
class RtpStatistics {
 public:
  // No packet arrived in `range`, while the RTP clock advanced by `media_duration` and the sequence number
  // skipped `skipped_count` values. Returns the number of lost packets that no interruption accounts for.
  uint32_t add_interruption(TimeRange range, Duration media_duration, uint32_t skipped_count);
  // The `skipped_count` packets before `sequence_number` have not arrived.
  void add_missing_packets(uint16_t sequence_number, uint32_t skipped_count);
  // A packet arrives that does not advance the sequence. Returns false if it is a duplicate.
  bool remove_missing_packet(uint16_t sequence_number);
  void add_repeated_timestamp() { ++repeated_timestamp_count_; }
  // The stream stops using `payload_type`, whose last packet was its `packet_count`th, at `time`.
  void end_payload_run(uint8_t payload_type, uint32_t packet_count, Timestamp time);
  // Returns the tick duration of the standard clock rate at which `rtp_timestamp` advanced since an earlier
  // call, or else `tick_duration`.
  uint16_t measure_tick_duration(Timestamp time, uint32_t rtp_timestamp, uint16_t tick_duration);

  WindowStatistics& get_windows() { return windows_; }

  // True if sequence numbers are missing beyond those that add_interruption has returned.
  bool has_skipped_packets() const {
    return std::ranges::any_of(interruptions_,
                               [](const Interruption& item) { return item.skipped_count > 0; });
  }
  // Sets the interruptions, loss, payload type and codec for the range of `record`. `lost_count` is the loss
  // outside the interruptions, less the late packets. `rtp_maps` and `is_sent` are as for
  // find_payload_format. The last payload run must have been ended.
  void fill_record(std::string_view rtp_maps, bool is_sent, int64_t lost_count,
                   pb::StreamRecord& record) const;

  void serialize(auto& archive) {
    archive(interruptions_, payload_uses_, counted_packet_count_, last_pause_time_, clock_time_,
            clock_timestamp_, missing_end_, missing_bits_, windows_, repeated_timestamp_count_);
  }

 private:
  struct Interruption {
    TimeRange range;
    uint64_t skipped_count = 0;
  };
  struct PayloadUse {
    Timestamp last_time = 0;
    uint32_t packet_count = 0;
    uint32_t payload_type = 0;
    uint64_t repeated_timestamp_count = 0;
  };

  std::vector<Interruption> interruptions_;  // The longest ones, by start.
  absl::InlinedVector<PayloadUse, 1> payload_uses_;
  uint32_t counted_packet_count_ = 0;      // In `payload_uses_`.
  uint32_t repeated_timestamp_count_ = 0;  // Not yet in `payload_uses_`.
  Timestamp last_pause_time_ = 0;          // The sender paused on purpose, as silence suppression does.
  Timestamp clock_time_ = 0;
  uint32_t clock_timestamp_ = 0;
  uint16_t missing_end_ = 0;
  uint64_t missing_bits_ = 0;  // Bit N is set if sequence number `missing_end_` - 1 - N is missing.
  WindowStatistics windows_;
};

// The progress that the reports of an RTCP stream state.
class RtcpStatistics {
 public:
  void add_reports(const RtcpReports& reports, Timestamp time);
  // Sets all fields but the counts of reports and blocks. `range` is that of the record.
  void fill_summary(TimeRange range, pb::RtcpSummary& summary) const;

  void serialize(auto& archive) {
    archive(last_block_, stalled_report_count_, sent_packet_count_, last_time_, reception_time_,
            sending_time_, loss_intervals_);
  }

 private:
  struct LossInterval {
    TimeRange range;
    int64_t lost_count = 0;
  };

  void add_loss_interval(const RtcpReportBlock& block, Timestamp time);

  std::vector<LossInterval> loss_intervals_;
  RtcpReportBlock last_block_;
  uint32_t stalled_report_count_ = 0;
  uint32_t sent_packet_count_ = 0;
  Timestamp last_time_ = 0;
  Timestamp reception_time_ = 0;
  Timestamp sending_time_ = 0;
};

}  // namespace callcap
