#pragma once

#include <vector>

#include "base/time.h"

namespace callcap {

namespace pb {
class StreamRecord;
}

// The source of StreamRecord::windows. A flawless stream has no window, and causes no call.
class WindowStatistics {
 public:
  struct Packet {
    Timestamp time = 0;
    uint32_t rtp_timestamp = 0;
  };

  // `count` is negative for a late packet that was counted as lost.
  void add_loss(Timestamp time, int32_t count);
  void add_jitter(Timestamp time, Duration jitter);
  // Takes two consecutive packets between which the stream is irregular in any way.
  void add_interval(Packet previous, Packet next, uint16_t tick_duration);
  // Counts the latest delay as a stall if the stream has made it up by `last`, its latest packet.
  void confirm_stall(Packet last, uint16_t tick_duration);

  // Sets the windows for the range of `record`.
  void fill_record(pb::StreamRecord& record) const;

  void serialize(auto& archive) { archive(windows_, delay_start_, delay_timestamp_, delay_); }

 private:
  struct Window {
    Timestamp time = 0;  // Of its latest event.
    uint16_t lost_count = 0;
    uint16_t stall_count = 0;
    uint16_t stall_milliseconds = 0;
    uint16_t jitter_milliseconds = 0;
  };

  Window& find_or_add_window(Timestamp time);

  std::vector<Window> windows_;  // The worst ones, by time.
  // A sender that pauses without advancing its RTP clock also has a delay, but never makes it up.
  Timestamp delay_start_ = 0;
  uint32_t delay_timestamp_ = 0;  // Of the packet at `delay_start_`.
  Duration delay_ = 0;            // 0 if none awaits its confirmation.
};

}  // namespace callcap
