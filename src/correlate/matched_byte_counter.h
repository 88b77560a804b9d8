#pragma once

#include "correlate/engine_state.h"
#include "correlate/filter_manager.h"
#include "slicing/slice_cutter.h"

namespace callcap {

// Estimates the buffered bytes of signaling and of media on an endpoint with a binding. The engine discards
// all other packets first, so they must not count toward the admission of calls.
class MatchedByteCounter {
 public:
  // The arguments must outlive the counter.
  MatchedByteCounter(const EngineState& state, const FilterManager& filters)
      : state_(state), filters_(filters) {}

  // Call it at every tick, with the tracks of the slice of EngineState::now. It classifies each track once.
  void count_tracks(std::span<const LogTrack> tracks);
  void remove_cut_slices(const SliceCutter& cutter);
  // True if the RTP track of `stream` in the slice of EngineState::now is counted. It needs no lookup.
  bool has_rtp_track(const Stream& stream) const {
    return stream.last_time >= classified_range_.start && state_.now < classified_range_.end &&
           stream.rtp_track < is_matched_.size() && is_matched_[stream.rtp_track];
  }
  size_t get_byte_count() const;
  // Returns the peak of get_byte_count() in the last two slices.
  size_t get_peak_byte_count() const { return std::max(peak_byte_count_, previous_peak_byte_count_); }
  // Returns by how much get_byte_count() is below its recent peak, to which it returns before the next cut.
  size_t get_reserved_byte_count() const { return reserved_byte_count_; }

 private:
  const EngineState& state_;
  const FilterManager& filters_;
  std::map<int64_t, size_t> byte_counts_;  // By slice.
  TimeRange classified_range_;
  std::vector<uint8_t> is_matched_;  // By track of that slice.
  size_t peak_byte_count_ = 0;       // In the current slice.
  size_t previous_peak_byte_count_ = 0;
  size_t reserved_byte_count_ = 0;
};

}  // namespace callcap
