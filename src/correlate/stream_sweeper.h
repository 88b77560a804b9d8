#pragma once

#include "correlate/discard_history.h"
#include "correlate/filter_manager.h"
#include "correlate/stream_reporter.h"

namespace callcap {

// A stream is reported and removed after this time without a packet. Its slices have all been cut by then.
inline constexpr Duration kStreamIdleTimeout = 15 * kSecond;

// Visits every stream once per second, to report and remove the ranges that have ended.
class StreamSweeper {
 public:
  // The arguments must outlive the sweeper.
  StreamSweeper(EngineState& state, FilterManager& filters, StreamReporter& reporter,
                DiscardHistory& discards)
      : state_(state), filters_(filters), reporter_(reporter), discards_(discards) {}

  // Call it at every tick.
  void sweep_streams();
  void remove_all_streams();

 private:
  struct DependentRange {
    const Stream* stream;
    StreamRange* range;
  };

  // Returns the unattributed ranges of other streams for which the first range of `stream` can be evidence.
  std::vector<DependentRange> find_dependent_ranges(const Stream& stream) const;
  bool can_retire_first_range(const Stream& stream, Timestamp horizon) const;
  void record_discard(const Stream& stream);
  void retire_first_range(Stream& stream);

  EngineState& state_;
  FilterManager& filters_;
  StreamReporter& reporter_;
  DiscardHistory& discards_;
};

}  // namespace callcap
