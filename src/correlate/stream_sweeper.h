#pragma once

#include "correlate/discard_history.h"
#include "correlate/filter_manager.h"
#include "correlate/stream_reporter.h"

namespace callcap {

// A stream is reported and removed after this time without a packet. Its slices have all been cut by then.
inline constexpr Duration kStreamIdleTimeout = 15 * kSecond;

// Reports and removes the ranges that have ended, within a second.
class StreamSweeper {
 public:
  // The arguments must outlive the sweeper.
  StreamSweeper(EngineState& state, FilterManager& filters, StreamReporter& reporter,
                DiscardHistory& discards)
      : state_(state), filters_(filters), reporter_(reporter), discards_(discards) {}

  // Call it at every tick.
  void sweep_streams();
  void remove_all_streams();
  // Removes the bindings and upstream attributions that no undecided range needs. Call it once per slice.
  void expire_evidence();

 private:
  // Reports the ranges that ended before `horizon`, and returns their number.
  size_t report_ended_ranges(Stream& stream, Timestamp horizon);
  bool is_first_range_needed(const Stream& stream) const;
  bool is_binding_needed(const MediaBinding& binding) const;
  void record_discard(const Stream& stream);
  void remove_first_range(Stream& stream);

  EngineState& state_;
  FilterManager& filters_;
  StreamReporter& reporter_;
  DiscardHistory& discards_;
};

}  // namespace callcap
