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

  GeneratedRings(const Scheduler& scheduler, const traffic::TrafficModel& model, int node_index);

  // Attaches the hook if necessary, and returns the reader of a new process.
  std::unique_ptr<PacketSource> open_source(const SimulatedClocks& clocks);
  // As a power loss does.
  void destroy_rings();
  // As the removal and re-creation of the interfaces do.
  void detach_hook(Duration duration);
  // Models the space that other traffic leaves in the rings.
  void set_capacities(const RingSizes& capacities);
  // The true time of the first drop since the previous call, if there was one.
  std::optional<Timestamp> take_first_drop_time() { return std::exchange(first_drop_time_, std::nullopt); }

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
  std::vector<CaptureInterface> interfaces_;
  const SimulatedClocks* clocks_ = nullptr;  // Null while there are no rings.
  Timestamp attach_time_ = 0;                // True time.
  std::deque<Packet> packets_;
  RingSizes capacities_ = kDefaultCapacities;
  RingSizes packet_counts_ = {};
  Filters filters_;
  std::vector<Drop> drops_;
  std::optional<Timestamp> first_drop_time_;
  std::vector<TimeRange> detached_ranges_;
  // A position is the generation of the rings, a monotonic time and a number of drops.
  int64_t generation_ = 0;
  Timestamp released_until_ = 0;
  int64_t released_drop_count_ = 0;
};

}  // namespace callcap
