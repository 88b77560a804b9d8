#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "traffic/files.h"
#include "traffic/live_output.h"
#include "traffic_cli/commands.h"

namespace callcap::traffic {
namespace {

using nlohmann::ordered_json;

ordered_json describe_volume(const TrafficModel& model, const TrafficVolume& volume) {
  return {{"call_count", model.get_calls().size()},
          {"observation_count", volume.observation_count},
          {"wire_bytes", volume.wire_bytes}};
}

void add_generate_command(CLI::App& application) {
  struct Arguments {
    std::string output_directory;
    std::string output_file;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_scenario_command(
      application, "generate", "Write the traffic to capture files", [=](const TrafficModel& model) {
        const TrafficVolume volume = arguments->output_file.empty()
                                         ? write_capture_directory(model, arguments->output_directory)
                                         : write_capture_file(model, arguments->output_file);
        fmt::print("{}\n", describe_volume(model, volume).dump());
      });
  CLI::App& output = *command.add_option_group("Output")->require_option(1);
  output.add_option("--output-directory", arguments->output_directory,
                    "For topology.json and <node>/<interface>.pcap");
  output.add_option("--output-file", arguments->output_file,
                    "For one pcap file with each packet once per hop");
}

std::map<std::string, VethPair> read_veth_pairs(const std::string& cluster_file) {
  const auto cluster = ordered_json::parse(read_file(cluster_file));
  std::map<std::string, VethPair> pairs;
  for (const auto& node : cluster.at("nodes")) {
    for (const auto& interface : node.value("interfaces", ordered_json::array())) {
      const std::string name = interface.at("name");
      pairs[node.at("name").get<std::string>() + "/" + name] = {
          {node.value("namespace", ""), name}, {cluster.at("hub_namespace"), interface.at("peer")}};
    }
  }
  return pairs;
}

void add_play_command(CLI::App& application) {
  struct Arguments {
    std::string cluster_file;
    int thread_count = 1;
    double clock_correction_ms = 0;
    std::string send_log_file;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_scenario_command(
      application, "play", "Send the traffic on veth interfaces in real time",
      [=](const TrafficModel& model) {
        const LiveResult result = play_traffic(
            model, {read_veth_pairs(arguments->cluster_file), arguments->thread_count,
                    from_seconds(arguments->clock_correction_ms / 1000), arguments->send_log_file});
        ordered_json report = describe_volume(model, result.volume);
        report["failed_send_count"] = result.failed_send_count;
        report["max_lateness_ms"] = 1000 * to_seconds(result.max_lateness);
        report["cpu_seconds"] = result.cpu_seconds;
        fmt::print("{}\n", report.dump());
      });
  command
      .add_option("--cluster", arguments->cluster_file,
                  "A cluster.json that lists the interfaces on this machine")
      ->required();
  command.add_option("--threads", arguments->thread_count, "Sending threads")->check(CLI::Range(1, 256));
  command.add_option("--clock-correction-ms", arguments->clock_correction_ms,
                     "How far this machine's clock is ahead of the scenario's");
  command
      .add_option("--send-log", arguments->send_log_file,
                  "Record the real send times in this file, for check")
      ->envname("CALLCAP_SEND_LOG");
}

}  // namespace

void add_generator_commands(CLI::App& application) {
  add_generate_command(application);
  add_play_command(application);
}

}  // namespace callcap::traffic
