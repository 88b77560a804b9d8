#pragma once

#include <mutex>
#include <ostream>
#include <string>
#include <vector>

#include "traffic/schedule.h"

namespace callcap::traffic {

// Bounds of the difference between the real and the planned time of an observation.
struct Lateness {
  Microseconds min = 0;
  Microseconds max = 0;
};

Lateness merge_bounds(Lateness first, Lateness second);

// Consecutive observations of one thread, with planned times from `first_time` to `last_time`.
struct SendRange {
  Microseconds first_time = 0;
  Microseconds last_time = 0;
  Lateness lateness;
};

// Records the lateness of each observation of one sending thread. Thread-safe.
class SendRecorder {
 public:
  // The largest width of a range's lateness bounds, unless one send takes longer.
  static constexpr Microseconds kResolution = 2 * kMillisecond;

  // `planned_time` must not decrease. kNever marks the end of the thread's traffic.
  void record_send(Microseconds planned_time, Lateness lateness);
  // Writes and forgets the recorded ranges, each as a line of a send log.
  void write_ranges(int shard_index, std::ostream& output);

 private:
  std::mutex mutex_;
  std::vector<SendRange> ranges_;
};

// Writes the first line of a send log.
void write_send_log_header(Microseconds start_unix_time, int shard_count, std::ostream& output);

// The real send times of one `play`, which may still be running.
class SendLog {
 public:
  // Throws if `text` is malformed, or is the log of a scenario with another `start_unix_time`.
  SendLog(const std::string& text, Microseconds start_unix_time);

  // True if the call's thread has sent everything up to `planned_time`.
  bool contains_time(CallIndex call_index, Microseconds planned_time) const;
  // Returns the lateness of the call's observation at `planned_time`. For another time, returns that of the
  // range which contains or follows it.
  // Without contains_time, returns the bounds of the whole log.
  Lateness get_lateness(CallIndex call_index, Microseconds planned_time) const;
  Microseconds get_max_lateness() const { return max_lateness_; }

 private:
  std::vector<std::vector<SendRange>> ranges_by_shard_;
  Microseconds max_lateness_ = 0;
};

}  // namespace callcap::traffic
