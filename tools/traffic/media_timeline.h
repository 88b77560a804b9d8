#pragma once

#include <functional>
#include <map>

#include "traffic/call_plan.h"

namespace callcap::traffic {

// The time from the answer to the gateway's last packet in a call with kFaultAudioStops.
inline constexpr Microseconds kAudioStopDelay = 3 * kSecond;

// One end of a call's media.
struct MediaParty {
  Socket socket;  // The RTP socket as the fabric sees it.
  bool is_sending = false;
  int source_generation = 0;     // Incremented when the party starts a new SSRC.
  uint16_t sequence_offset = 0;  // The sum of the jumps of its audio sequence numbers.
  bool bypasses_relay = false;
};

// Where a call's media flows at one moment.
struct MediaState {
  MediaParty caller;
  MediaParty gateway;
  Socket relay_access;
  Socket relay_core;
  int relay_core_output_offset = 0;  // From relay_core to the port that sends to the gateway.
  Socket caller_target;  // Where media for the caller is sent. Not the caller's socket before NAT latching.
  Socket gateway_target;
  bool forwards_to_gateway = false;
  bool forwards_to_caller = true;
  bool is_muted = false;          // Stops RTP but not RTCP.
  bool is_caller_silent = false;  // Stops the caller's audio.
  bool is_fax = false;
  bool has_video = false;
};

// Returns the distance from an RTP port to its RTCP port. Endpoints, unlike relays, may use a=rtcp.
int get_rtcp_port_offset(const CallOutline& call, bool is_endpoint);

// The changes of a call's MediaState over time. The times of the caller's packets are those at which they
// reach the fabric.
class MediaTimeline {
 public:
  using Change = std::function<void(MediaState&)>;

  // Changes may be scheduled in any order.
  void schedule_change(Microseconds time, Change change) { changes_.emplace(time, std::move(change)); }
  // Adds the resulting flows to the plan. The last changes must stop both parties.
  void build_flows(MediaState state, CallBuilder& builder) const;

 private:
  std::multimap<Microseconds, Change> changes_;
};

}  // namespace callcap::traffic
