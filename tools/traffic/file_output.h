#pragma once

#include <filesystem>

#include "traffic/traffic_model.h"

namespace callcap::traffic {

struct TrafficVolume {
  uint64_t observation_count = 0;
  uint64_t wire_bytes = 0;  // The sum of the frame sizes.

  void add_frame(std::string_view frame) {
    ++observation_count;
    wire_bytes += frame.size();
  }
};

// Writes topology.json and <node>/<interface>.pcap, with each node's timestamps on its own clock.
TrafficVolume write_capture_directory(const TrafficModel& model,
                                      const std::filesystem::path& output_directory);

// Writes one pcap file with each packet once per hop, as a mirror port of the fabric would see it.
TrafficVolume write_capture_file(const TrafficModel& model, const std::filesystem::path& output_file);

}  // namespace callcap::traffic
