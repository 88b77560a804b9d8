#include "dump/transmission_matcher.h"

#include <algorithm>
#include <span>

namespace callcap {
namespace {

// Bounds the time per observation.
constexpr size_t kMaxSearchedRouteCount = 64;
constexpr size_t kMaxObserverCount = 64;

int count_equal_addresses(const MessageObservation& left, const MessageObservation& right) {
  return (left.source.address == right.source.address) +
         (left.destination.address == right.destination.address);
}

// Returns kEgress if the observer has sent the message, and kIngress if it has received it.
Direction get_role(const MessageObservation& observation) {
  if (!observation.hep_sender) return observation.direction;
  if (observation.hep_sender == observation.source.address) return Direction::kEgress;
  return observation.hep_sender == observation.destination.address ? Direction::kIngress
                                                                   : Direction::kUnknown;
}

bool is_same_observer(const MessageObservation& left, const MessageObservation& right) {
  return left.node == right.node && left.direction == right.direction && left.hep_sender == right.hep_sender;
}

// True if two observations with different addresses can be of one packet, before and after a NAT.
bool may_be_translated(const MessageObservation& left, const MessageObservation& right) {
  if (left.hep_sender.has_value() != right.hep_sender.has_value()) return true;
  if (is_same_observer(left, right)) return false;
  if (get_role(left) == get_role(right) && get_role(left) != Direction::kUnknown) return false;
  // A NAT on a node changes one address, and a program that forwards the message changes both.
  return left.hep_sender || left.node != right.node || count_equal_addresses(left, right) != 0;
}

}  // namespace

// Returns 0 if `observation` cannot be on `route`, and higher values for better agreement.
int TransmissionMatcher::score_route(const Route& route, const MessageObservation& observation) {
  int equal_count = 0;
  bool is_compatible = true;
  for (const Observer& observer : route.observers) {
    equal_count = std::max(equal_count, count_equal_addresses(observer.last_observation, observation));
    is_compatible &= may_be_translated(observer.last_observation, observation);
  }
  return equal_count == 2 || is_compatible ? equal_count + 1 : 0;
}

TransmissionMatcher::Route& TransmissionMatcher::find_or_add_route(const MessageObservation& observation) {
  std::vector<Route>& routes = routes_[observation.content_hash];
  Route* best = nullptr;
  int best_score = 1;
  for (Route& route : std::span(routes).last(std::min(routes.size(), kMaxSearchedRouteCount))) {
    if (const int score = score_route(route, observation); score >= best_score) {
      best = &route;
      best_score = score;
    }
  }
  return best && best->observers.size() < kMaxObserverCount ? *best : routes.emplace_back();
}

// The n-th transmission that any one observer sees on a route is the route's n-th transmission.
TransmissionMatcher::Transmission TransmissionMatcher::match_observation(
    const MessageObservation& observation) {
  Route& route = find_or_add_route(observation);
  auto observer = std::ranges::find_if(route.observers, [&](const Observer& candidate) {
    return is_same_observer(candidate.last_observation, observation);
  });
  if (observer == route.observers.end()) observer = route.observers.insert(observer, {observation});
  // A host reports a message between two of its own programs twice, and may report to several collectors.
  const bool is_copy =
      observer->transmission_count != 0 &&
      std::abs(observation.time - observer->last_observation.time) <= kMaxInterfaceDelay &&
      (observation.hep_sender || std::ranges::count(observer->interfaces, observation.interface) == 0);
  if (!is_copy) *observer = {observation, observer->transmission_count + 1};
  if (!observation.hep_sender) observer->interfaces.push_back(observation.interface);
  if (observer->transmission_count > route.transmission_indexes.size())
    route.transmission_indexes.push_back(transmission_count_++);
  return {route.transmission_indexes[observer->transmission_count - 1], observer->transmission_count > 1};
}

}  // namespace callcap
