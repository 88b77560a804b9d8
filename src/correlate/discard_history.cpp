#include "correlate/discard_history.h"

#include "base/loss_history.h"

namespace callcap {

void DiscardHistory::add_discard(const Endpoint& endpoint, const Discard& discard) {
  if (generations_.empty() || generations_.back().discards.size() >= kMaxGenerationSize)
    generations_.emplace_back();
  if (generations_.size() > kMaxGenerationCount) evict_oldest_generation();
  Generation& generation = generations_.back();
  generation.extent = enclose_ranges(generation.extent, discard.range);
  std::vector<Discard>& discards = generation.discards[endpoint];
  if (discards.size() == kMaxDiscardCount) {
    discards[1] = {.range = enclose_ranges(discards[0].range, discards[1].range)};
    discards.erase(discards.begin());
  }
  discards.push_back(discard);
}

TimeRange DiscardHistory::find_overlap(const Endpoint& endpoint, const TimeRange& window,
                                       Predicate is_relevant, Duration trail_duration) const {
  const TimeRange limit = {window.start, window.end + trail_duration};
  TimeRange overlap = evicted_range_.overlaps(window) ? intersect_ranges(evicted_range_, limit) : TimeRange{};
  for (const Generation& generation : generations_) {
    if (!generation.extent.overlaps(window)) continue;
    const auto entry = generation.discards.find(endpoint);
    if (entry == generation.discards.end()) continue;
    for (const Discard& discard : entry->second) {
      if (discard.range.overlaps(window) && is_relevant(discard))
        overlap = enclose_ranges(overlap, intersect_ranges(discard.range, limit));
    }
  }
  return overlap;
}

void DiscardHistory::expire_streams(Timestamp time) {
  while (generations_.size() > 1 && generations_.front().extent.end < time) evict_oldest_generation();
}

void DiscardHistory::evict_oldest_generation() {
  evicted_range_ = enclose_ranges(evicted_range_, generations_.front().extent);
  generations_.pop_front();
}

}  // namespace callcap
