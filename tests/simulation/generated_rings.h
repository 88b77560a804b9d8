#pragma once

#include <deque>

#include "base/packet_source.h"
#include "simulator/simulated_loop.h"
#include "traffic/observation_stream.h"

namespace callcap {

// The kernel hook and pinned rings of one simulated machine, fed by the traffic generator. They outlive the
// machine's processes. Filters have no effect, and the rings never overflow.
class GeneratedRings {
 public:
  GeneratedRings(const Scheduler& scheduler, const traffic::TrafficModel& model, int node_index);

  // Attaches the hook if necessary, and returns the reader of a new process.
  std::unique_ptr<PacketSource> open_source(const SimulatedClocks& clocks);
  // As a power loss does.
  void destroy_rings();
  // As the removal and re-creation of the interfaces do.
  void detach_hook(Duration duration);

 private:
  class Source;

  struct Packet {
    Observation observation;  // With monotonic time and without its frame.
    std::string frame;
  };

  void capture_due_packets();

  const Scheduler& scheduler_;
  const traffic::TrafficModel& model_;
  traffic::ObservationStream stream_;
  std::vector<CaptureInterface> interfaces_;
  const SimulatedClocks* clocks_ = nullptr;  // Null while there are no rings.
  Timestamp attach_time_ = 0;                // True time.
  std::deque<Packet> packets_;
  std::vector<TimeRange> detached_ranges_;
  // A position is the generation of the rings and a monotonic time.
  int64_t generation_ = 0;
  Timestamp released_until_ = 0;
};

}  // namespace callcap
