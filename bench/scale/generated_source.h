#pragma once

#include <deque>
#include <filesystem>

#include "base/packet_source.h"
#include "traffic/traffic_model.h"

namespace callcap {

// One node's packets of a scenario. The constructor generates them all, so that polls measure only the node.
class GeneratedSource : public PacketSource {
 public:
  // The scenario starts at the monotonic time, in microseconds, that another process writes to `start_file`.
  GeneratedSource(const traffic::TrafficModel& model, int node_index, std::filesystem::path start_file);

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  bool seek_position(std::string_view /*position*/) override { return false; }
  Timestamp get_start_time() const override { return watermark_; }
  PollResult poll_packets(Timestamp until, const Consumer& consumer) override;
  void release_position(std::string_view /*position*/) override {}
  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  bool remove_stale_filters() override { return false; }

 private:
  struct Packet {
    Observation observation;  // With the time since the start of the scenario, and without its frame.
    std::string frame;
  };

  std::filesystem::path start_file_;
  std::optional<Timestamp> scenario_start_;
  std::vector<CaptureInterface> interfaces_;
  std::deque<Packet> packets_;
  Timestamp watermark_ = 0;
};

}  // namespace callcap
