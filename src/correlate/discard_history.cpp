#include "correlate/discard_history.h"

#include "correlate/loss_history.h"

namespace callcap {

void DiscardHistory::add_stream(const StreamKey& key, const TimeRange& range) {
  if (generations_.empty() || generations_.back().ranges.size() >= kMaxGenerationSize)
    generations_.emplace_back();
  if (generations_.size() > kMaxGenerationCount) forget_generation();
  Generation& generation = generations_.back();
  generation.extent = enclose_ranges(generation.extent, range);
  for (const Endpoint& endpoint : {key.source, key.destination}) {
    TimeRange& entry = generation.ranges[endpoint];
    entry = enclose_ranges(entry, range);
  }
}

TimeRange DiscardHistory::find_overlap(const Endpoint& endpoint, const TimeRange& window) const {
  TimeRange overlap = intersect_ranges(forgotten_, window);
  for (const Generation& generation : generations_) {
    if (!generation.extent.overlaps(window)) continue;
    const auto entry = generation.ranges.find(endpoint);
    if (entry != generation.ranges.end())
      overlap = enclose_ranges(overlap, intersect_ranges(entry->second, window));
  }
  return overlap;
}

void DiscardHistory::expire_streams(Timestamp time) {
  while (!generations_.empty() && generations_.front().extent.end < time) forget_generation();
}

void DiscardHistory::forget_generation() {
  forgotten_ = enclose_ranges(forgotten_, generations_.front().extent);
  generations_.pop_front();
}

}  // namespace callcap
