#pragma once

#include <deque>
#include <set>

#include "base/packet_source.h"
#include "simulator/simulated_loop.h"
#include "traffic/observation_stream.h"

namespace callcap {

// The kernel hook and pinned rings of one simulated machine, fed by the traffic generator. They outlive the
// machine's processes.
class GeneratedRings {
 public:
  enum Ring : uint8_t { kSignalingRing, kMediaRing, kUnmatchedRing };
  // In packets, by Ring.
  using RingSizes = std::array<size_t, 3>;
  static constexpr RingSizes kDefaultCapacities = {1 << 15, 1 << 20, 1 << 18};

  // The machine observes the packets of the scenario's node at the true times at which it `has_addresses`.
  GeneratedRings(const Scheduler& scheduler, const traffic::TrafficModel& model, int node_index,
                 std::function<bool(Timestamp)> has_addresses);

  // As the start of a process does. Has no effect if the rings exist.
  void attach_hook(const SimulatedClocks& clocks);
  // Returns the reader of a new process.
  std::unique_ptr<PacketSource> open_source();
  // As a power loss does.
  void destroy_rings();
  // As the removal and re-creation of the interfaces do.
  void detach_hook(Duration duration);
  // Models the space that other traffic leaves in the rings.
  void set_capacities(const RingSizes& capacities);
  // Returns the first time of a drop from `start` on. Both are true times.
  std::optional<Timestamp> find_drop_time(Timestamp start) const;

 private:
  class Source;

  struct Packet {
    Observation observation;  // With monotonic time and without its frame.
    std::string frame;
    Ring ring = kSignalingRing;
  };
  struct Drop {
    Ring ring = kSignalingRing;
    Timestamp time = 0;  // Monotonic.
  };
  struct ShedFilter {
    Timestamp expiry_time = 0;
    uint32_t rtp_timestamp = 0;
  };
  struct Filters {
    void apply_update(const FilterUpdate& update, Timestamp now);

    std::set<Endpoint> captured_endpoints;
    // True time, by local endpoint, remote endpoint and SSRC.
    std::map<std::tuple<Endpoint, Endpoint, uint32_t>, ShedFilter> shed_filters;
  };

  void capture_due_packets();
  // Returns nothing for a packet that matches a shed filter.
  std::optional<Ring> classify_packet(ByteView frame, Direction direction, Timestamp time) const;

  const Scheduler& scheduler_;
  const traffic::TrafficModel& model_;
  traffic::ObservationStream stream_;
  std::function<bool(Timestamp)> has_addresses_;
  std::vector<CaptureInterface> interfaces_;
  const SimulatedClocks* clocks_ = nullptr;  // Null while there are no rings.
  Timestamp attach_time_ = 0;                // True time.
  std::deque<Packet> packets_;
  RingSizes capacities_ = kDefaultCapacities;
  RingSizes packet_counts_ = {};
  Filters filters_;
  std::vector<Drop> drops_;
  std::vector<Timestamp> drop_times_;  // True times, also of earlier rings.
  std::vector<TimeRange> detached_ranges_;
  // A position is the generation of the rings, a monotonic time and a number of drops.
  int64_t generation_ = 0;
  Timestamp released_until_ = 0;
  int64_t released_drop_count_ = 0;
};

}  // namespace callcap
