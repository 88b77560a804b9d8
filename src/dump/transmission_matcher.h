#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/observation.h"

namespace callcap {

// One packet passes the stacked interfaces of a node, such as a VLAN and its parent, within this time.
inline constexpr Duration kMaxInterfaceDelay = 50 * kMillisecond;

struct MessageObservation {
  uint64_t content_hash = 0;
  Timestamp time = 0;  // For a HEP copy, on its sender's clock.
  Endpoint source;
  Endpoint destination;
  std::string node;
  std::string interface;
  Direction direction = Direction::kUnknown;
  std::optional<IpAddress> hep_sender;
};

// Tells which observations of messages with equal bytes show one transmission.
class TransmissionMatcher {
 public:
  struct Transmission {
    size_t index = 0;  // Transmissions are numbered from 0, in the order of their first observations.
    bool is_retransmission = false;
  };

  Transmission match_observation(const MessageObservation& observation);

 private:
  struct Observer {
    MessageObservation last_observation;
    size_t transmission_count = 0;
    std::vector<std::string> interfaces;  // Those that saw the last transmission.
  };
  // One sender and one receiver, whose addresses can differ between observers because of NAT.
  struct Route {
    std::vector<Observer> observers;
    std::vector<size_t> transmission_indexes;
  };

  static int score_route(const Route& route, const MessageObservation& observation);
  Route& find_or_add_route(const MessageObservation& observation);

  absl::flat_hash_map<uint64_t, std::vector<Route>> routes_;  // By content hash.
  size_t transmission_count_ = 0;
};

}  // namespace callcap
