#include "attribution/former_port.h"

#include <algorithm>

namespace callcap {
namespace {

// A binding stays open if the capture lacks its end, but the port's next call shows that end.
Timestamp find_release_time(const BindingTable& bindings, const MediaBinding& binding) {
  Timestamp time = binding.range.end;
  const auto others = bindings.find_bindings(binding.local);
  if (others.size() > kMaxUnsharedCount) return time;
  for (const MediaBinding* other : others) {
    if (other->range.start > binding.range.start && !other->call.is_same_call(binding.call))
      time = std::min(time, other->range.start);
  }
  return time;
}

}  // namespace

Timestamp find_last_use_time(const BindingTable& bindings, const DialogEndFinder& find_dialog_end,
                             const MediaBinding& binding) {
  Timestamp time = binding.range.end;
  if (time == kMaxTimestamp || binding.is_offer()) return time;
  const auto is_later = [&](const MediaBinding* other) { return other->range.end > time + kTimeTolerance; };
  const BindingList call_bindings = bindings.list_call_bindings(binding.call);
  if (call_bindings.size() > kMaxUnsharedCount ||
      std::ranges::any_of(bindings.find_bindings(binding.local), is_later))
    return time;
  for (const LegId& leg : {binding.call.leg, binding.call.root})
    time = std::max(time, find_dialog_end(leg, binding.range.end));
  for (const MediaBinding* other : call_bindings) time = std::max(time, find_release_time(bindings, *other));
  return time;
}

}  // namespace callcap
