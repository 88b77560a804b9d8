#include "correlate/discard_history.h"

#include "correlate/loss_history.h"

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
                                       Predicate is_relevant) const {
  TimeRange overlap = intersect_ranges(evicted_range_, window);
  for (const Generation& generation : generations_) {
    if (!generation.extent.overlaps(window)) continue;
    const auto entry = generation.discards.find(endpoint);
    if (entry == generation.discards.end()) continue;
    for (const Discard& discard : entry->second) {
      if (is_relevant(discard)) overlap = enclose_ranges(overlap, intersect_ranges(discard.range, window));
    }
  }
  return overlap;
}

void DiscardHistory::expire_streams(Timestamp time) {
  while (!generations_.empty() && generations_.front().extent.end < time) evict_oldest_generation();
}

void DiscardHistory::evict_oldest_generation() {
  evicted_range_ = enclose_ranges(evicted_range_, generations_.front().extent);
  generations_.pop_front();
}

}  // namespace callcap
