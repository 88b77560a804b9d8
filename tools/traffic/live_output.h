#pragma once

#include <map>
#include <string>

#include "traffic/file_output.h"
#include "traffic/packet_socket.h"

namespace callcap::traffic {

// A capture point is one end of a veth pair. Egress frames are sent on it, and ingress frames on its peer.
struct VethPair {
  LiveInterface captured;
  LiveInterface peer;
};

struct LiveOptions {
  // By "<node>/<interface>". Only the nodes named here get traffic, so a machine produces only its own share.
  std::map<std::string, VethPair> pairs;
  int thread_count = 1;
  // How far this machine's wall clock is ahead of the clock that the scenario's start time refers to.
  Microseconds clock_correction = 0;
  std::string send_log_file;  // If not empty, receives the text of a SendLog while the traffic runs.
};

struct LiveResult {
  TrafficVolume volume;
  uint64_t failed_send_count =
      0;  // Observations that did not happen, because an interface was down or missing.
  Microseconds max_lateness = 0;
  double cpu_seconds =
      0;  // Of the sending threads, which includes the capture hooks that the kernel runs for them.
};

// Sends each observation at its time and returns after the last one. However late the process runs, the
// observations of a call stay in order, and a port's next call starts after its previous call has ended.
LiveResult play_traffic(const TrafficModel& model, const LiveOptions& options);

Microseconds get_unix_time();

}  // namespace callcap::traffic
