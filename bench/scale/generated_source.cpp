#include "generated_source.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <chrono>

#include "base/files.h"
#include "traffic/observation_stream.h"

namespace callcap {

GeneratedSource::GeneratedSource(const traffic::TrafficModel& model, int node_index,
                                 std::filesystem::path start_file)
    : start_file_(std::move(start_file)) {
  const std::vector<traffic::CapturePoint>& points = model.get_topology().get_points();
  for (const traffic::CapturePoint& point : points) {
    if (point.node_index == node_index) interfaces_.push_back({point.interface_name});
  }
  for (traffic::ObservationStream stream(model, {.node_indexes = {node_index}});
       stream.get_next_time() != traffic::kNever;) {
    const traffic::GeneratedObservation generated = stream.take_observation();
    packets_.push_back(
        {{.time = generated.time,
          .interface_index = static_cast<uint16_t>(points[generated.tap.point_index].interface_index),
          .direction = static_cast<Direction>(generated.tap.direction)},
         std::string(generated.frame)});
  }
  watermark_ = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

PollResult GeneratedSource::poll_packets(Timestamp until, const Consumer& consumer) {
  if (Timestamp start = 0;
      !scenario_start_ && absl::SimpleAtoi(read_text_file(start_file_).value_or(""), &start))
    scenario_start_ = start;
  std::vector<Observation> observations;
  for (const Packet& packet : packets_) {
    if (!scenario_start_ || *scenario_start_ + packet.observation.time >= until) break;
    Observation& observation = observations.emplace_back(packet.observation);
    observation.time += *scenario_start_;
    observation.frame = as_bytes(packet.frame);
  }
  if (!observations.empty()) consumer(observations);
  packets_.erase(packets_.begin(), packets_.begin() + std::ssize(observations));
  watermark_ = std::max(watermark_, until);
  return {.watermark = watermark_};
}

}  // namespace callcap
