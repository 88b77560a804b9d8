#include "traffic/file_output.h"

#include "traffic/files.h"
#include "traffic/observation_stream.h"

namespace callcap::traffic {
namespace {

class PcapWriter {
 public:
  explicit PcapWriter(const std::filesystem::path& path) : file_(create_file(path)) {
    constexpr uint32_t kMagic = 0xa1b2c3d4;
    constexpr uint32_t kVersion = 2 | 4 << 16;
    constexpr uint32_t kSnapshotLength = 262'144;
    constexpr uint32_t kLinkTypeEthernet = 1;
    write_words({kMagic, kVersion, 0, 0, kSnapshotLength, kLinkTypeEthernet});
  }

  void write_packet(Microseconds unix_time, std::string_view frame) {
    const auto size = static_cast<uint32_t>(frame.size());
    write_words(
        {static_cast<uint32_t>(unix_time / kSecond), static_cast<uint32_t>(unix_time % kSecond), size, size});
    file_.write(frame.data(), size);
  }

  void close_file() { file_.close(); }

 private:
  void write_words(std::initializer_list<uint32_t> words) {
    file_.write(reinterpret_cast<const char*>(words.begin()), words.size() * sizeof(uint32_t));
  }

  std::ofstream file_;
};

}  // namespace

TrafficVolume write_capture_directory(const TrafficModel& model,
                                      const std::filesystem::path& output_directory) {
  const Topology& topology = model.get_topology();
  create_file(output_directory / "topology.json")
      << topology.format_json(TopologyFormat::kCaptureFiles) << std::flush;
  std::vector<PcapWriter> writers;
  for (size_t index = 0; index < topology.get_points().size(); ++index) {
    writers.emplace_back(output_directory / (topology.get_point_name(index) + ".pcap"));
  }
  TrafficVolume volume;
  for (ObservationStream stream(model); stream.get_next_time() != kNever;) {
    const GeneratedObservation observation = stream.take_observation();
    const int point_index = observation.tap.point_index;
    const Microseconds node_start =
        model.get_scenario().start_unix_time + topology.get_point_node(point_index).clock_offset;
    writers[point_index].write_packet(node_start + observation.time, observation.frame);
    volume.add_frame(observation.frame);
  }
  for (PcapWriter& writer : writers) writer.close_file();
  return volume;
}

TrafficVolume write_capture_file(const TrafficModel& model, const std::filesystem::path& output_file) {
  PcapWriter writer(output_file);
  TrafficVolume volume;
  for (ObservationStream stream(model); stream.get_next_time() != kNever;) {
    const GeneratedObservation observation = stream.take_observation();
    if (observation.tap.is_second_on_hop) continue;
    writer.write_packet(model.get_scenario().start_unix_time + observation.time, observation.frame);
    volume.add_frame(observation.frame);
  }
  writer.close_file();
  return volume;
}

}  // namespace callcap::traffic
