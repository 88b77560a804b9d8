#pragma once

#include <array>
#include <vector>

#include "traffic/scenario.h"

namespace callcap::traffic {

using CallIndex = uint32_t;
inline constexpr CallIndex kNoCall = UINT32_MAX;

inline constexpr int kFirstMediaPort = 23000;
// A port is idle for at least this time between two calls.
inline constexpr Microseconds kMinPortIdleTime = 100 * kMillisecond;

// Kamailio's default fr_timer, after which it answers an INVITE that has no response with 408.
inline constexpr Microseconds kProxyResponseTimeout = 30 * kSecond;

// The properties of a call that depend on other calls or tell which nodes carry it. Each port is the first of
// four: RTP and RTCP, and a second pair for video or moved media.
struct CallOutline {
  uint64_t seed = 0;
  uint64_t call_id_seed = 0;
  FeatureSet features;
  Microseconds start = 0;
  Microseconds setup_end = 0;          // When the call is answered, rejected or cancelled.
  Microseconds hangup_time = 0;        // Equal to setup_end if the call is unanswered.
  Microseconds release_time = 0;       // When its ports become idle.
  Microseconds access_delay = 0;       // One way, between the caller and the fabric.
  CallIndex next_port_user = kNoCall;  // The next call on relay_access_port.
  CallIndex previous_port_user = kNoCall;
  CallIndex next_call_of_sender = kNoCall;  // The call that continues the caller's SSRC and sequence numbers.
  CallIndex previous_call_of_sender = kNoCall;
  bool is_scripted = false;
  uint8_t private_host_index = 0;  // Of a caller behind NAT.
  uint16_t customer_index = 0;
  uint16_t edge_proxy = 0;  // This field and the next three are node indexes.
  uint16_t second_proxy = 0;
  uint16_t relay = 0;
  std::array<uint16_t, 2> gateways{};  // The final attempt, and the attempt that fails or loses the fork.
  uint16_t caller_port = 0;
  uint16_t relay_access_port = 0;
  uint16_t relay_core_port = 0;
  std::array<uint16_t, 2> gateway_ports{};

  bool has_feature(Feature feature) const { return features.contains(feature); }
  bool has_asterisk() const { return features.contains_any(kAsteriskFeatures); }
};

// Returns all calls of `scenario` in order of start time. Takes about 3 us and 100 bytes per call.
std::vector<CallOutline> schedule_calls(const Scenario& scenario);

}  // namespace callcap::traffic
