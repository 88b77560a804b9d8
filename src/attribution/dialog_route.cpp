#include "attribution/dialog_route.h"

#include <algorithm>

namespace callcap {
namespace {

// The next call on a port does not start its media within this time after the SDP of the previous one.
constexpr Duration kMinReuseDelay = 500 * kMillisecond;

bool is_equal_binding(const BindingMatch& match, const BindingMatch& other) {
  return other.is_current() && other.address == match.address &&
         other.binding->local == match.binding->local && other.has_same_call(match);
}

// A proxy that is off the route does not state so in an offer that awaits its answer.
bool is_from_route(const BindingMatch& match, const BindingMatch& other) {
  return other.is_current() && !other.binding->is_sender_off_route && other.has_same_call(match) &&
         (!other.binding->is_offer() || other.binding->sender.empty());
}

// True if a binding that equals `match` has a `route_node` that is not itself off the route.
bool has_named_route_node(const BindingMatch& match, const BindingMatches& matches) {
  return std::ranges::any_of(matches, [&](const BindingMatch& other) {
    const std::string& node = other.binding->route_node;
    const auto is_off_route = [&](const BindingMatch& sent) {
      return sent.binding->is_sender_off_route && sent.binding->sender == node;
    };
    return !node.empty() && is_equal_binding(match, other) && std::ranges::none_of(matches, is_off_route);
  });
}

bool is_route_unknown(const BindingMatch& match, const BindingMatches& matches) {
  return match.binding->is_sender_off_route && match.is_current() && !has_named_route_node(match, matches) &&
         std::ranges::none_of(matches,
                              [&](const BindingMatch& other) { return is_from_route(match, other); });
}

}  // namespace

bool is_sender_bypassed(const RangeContext& context, const BindingMatch& match,
                        const BindingMatches& matches) {
  if (!match.binding->is_sender_off_route || context.start <= match.binding->range.start + kMinReuseDelay)
    return false;
  const EvidenceCoverage& coverage = context.coverage;
  const TimeRange hold = {match.binding->range.start, context.start + 1};
  // An equal binding from the route confirms the call by itself.
  const auto prevents_confirmation = [&](const BindingMatch& other) {
    const std::string& node = other.binding->route_node;
    return is_equal_binding(match, other) &&
           (!other.binding->is_sender_off_route || (!node.empty() && !coverage.covers_source(node, hold)));
  };
  if (std::ranges::any_of(matches, prevents_confirmation)) return true;
  if (is_route_unknown(match, matches)) return !coverage.covers_all_sources(hold);
  const auto covers_hold = [&](const BindingMatch& other) {
    return is_from_route(match, other) && coverage.covers_binding(*other.binding, hold);
  };
  return !has_named_route_node(match, matches) && std::ranges::none_of(matches, covers_hold);
}

bool has_unknown_route(const BindingMatches& matches) {
  // On an address that many calls share, the search would be cubic.
  const auto is_off_route = [](const BindingMatch& match) { return match.binding->is_sender_off_route; };
  if (matches.size() > kMaxUnsharedCount) return std::ranges::any_of(matches, is_off_route);
  return std::ranges::any_of(matches,
                             [&](const BindingMatch& match) { return is_route_unknown(match, matches); });
}

}  // namespace callcap
