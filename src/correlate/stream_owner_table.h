#pragma once

#include "correlate/engine_state.h"
#include "slicing/interface.h"
#include "slicing/ownership_summary.h"

namespace callcap {

// Gives fragment building its view of the engine's streams.
class StreamOwnerTable final : public StreamOwners {
 public:
  // `state` must outlive the table.
  explicit StreamOwnerTable(EngineState& state) : state_(state) {}

  const StreamHistory* find_stream(StreamId id) const override { return state_.streams.find_stream(id); }
  void prefetch_stream(StreamId id) const override { state_.streams.prefetch_history(id); }
  void set_pinned(StreamId id, bool is_pinned) override {
    state_.streams.find_stream(id)->is_pinned = is_pinned;
  }
  void mark_released(StreamId id, const TimeRange& time_range) override {
    visit_ranges(*state_.streams.find_stream(id), time_range,
                 [](StreamRange& range, const TimeRange& overlap) {
                   range.released = enclose_ranges(range.released, overlap);
                 });
  }
  std::vector<ChangedRange> take_changed_ranges() override {
    return std::exchange(state_.changed_ranges, {});
  }
  const std::string* find_remote_owner(const IpAddress& address, Timestamp time) const override {
    return state_.find_remote_owner(address, time);
  }

 private:
  EngineState& state_;
};

}  // namespace callcap
