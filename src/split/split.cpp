#include "split/split.h"

#include <fmt/format.h>

#include "base/directory_name.h"
#include "base/files.h"
#include "correlate/engine.h"
#include "proto/questions.pb.h"
#include "records/timeouts.h"
#include "split/call_writer.h"
#include "split/clock_offsets.h"
#include "split/input_coverage.h"
#include "split/node_decryptor.h"
#include "split/node_reader.h"

namespace callcap {
namespace {

// Capture files have no index that could name the nodes for the questions in `update`.
pb::PeerUpdate route_to_all_nodes(const pb::PeerUpdate& update) {
  pb::PeerUpdate routes;
  routes.set_sender(kDirectoryName);
  for (const std::string& question : update.signaling()) {
    pb::RoutedQuestion route;
    route.mutable_question()->ParseFromString(question);
    route.set_is_for_all_nodes(true);
    routes.add_signaling(route.SerializeAsString());
  }
  return routes;
}

// The engines exchange updates at this interval, as live sniffers do.
constexpr Duration kStepDuration = 100 * kMillisecond;
// This long after the last packet, the engines have emitted it, and steps may grow.
constexpr Duration kIdleDelay = 2 * kSliceDuration + kAttributionDelay;
// Bounds the memory of the manifests that wait for their dumps.
constexpr size_t kMaxQueuedGroupCount = 256;
constexpr uint64_t kProgressPacketCount = 50'000;

class Splitter {
 public:
  // `known_losses` is empty, or the result of get_input_losses after an earlier pass over the same input.
  Splitter(const SplitOptions& options, const InputLayout& layout, SpillFile spill_file,
           std::vector<InputLoss> known_losses)
      : options_(options),
        layout_(layout),
        spill_file_(std::move(spill_file)),
        coverage_(layout.topology),
        report_{.total_size = layout.total_size, .warnings = layout.warnings},
        writer_(options, spill_file_, report_),
        has_known_losses_(!known_losses.empty()) {
    coverage_.set_input_losses(std::move(known_losses));
  }

  // `tls_keys` has the lines of all key logs.
  void add_node(const std::string& name, NodeReader reader, Duration clock_offset,
                std::string_view tls_keys) {
    const EngineOptions engine_options{.node = name,
                                       .hash_key = kSplitHashKey,
                                       .linking = options_.linking,
                                       .input = {{{.bit_count = 0}}, options_.sip_tls_ports},
                                       .store_fragment = std::bind_front(&Splitter::spill_fragment, this),
                                       .stores_withheld_packets = false,
                                       .expects_site_peers = false};
    nodes_.emplace(name, Node{std::move(reader), std::make_unique<Engine>(engine_options, layout_.topology)});
    Node& node = nodes_.at(name);
    node.engine->set_clock_offset(clock_offset);
    if (!options_.tls_key_logs.empty())
      node.decryptor = std::make_unique<NodeDecryptor>(*node.engine, options_.sip_tls_ports, tls_keys);
    coverage_.add_node(name, clock_offset);
  }

  StatusOr<SplitReport> split_input() {
    for (Timestamp next_time = get_next_time(); next_time < kMaxTimestamp; next_time = get_next_time()) {
      RETURN_IF_ERROR(run_step(choose_step_end(next_time)));
      RETURN_IF_ERROR(write_finished_calls());
      RETURN_IF_ERROR(finish_groups(kMaxQueuedGroupCount));
      report_progress();
    }
    // The last packets' bindings and attributions need some steps to reach the other nodes.
    const Timestamp end = time_ + kIdleDelay;
    while (report_.read_packet_count > 0 && time_ < end) RETURN_IF_ERROR(run_step(time_ + kStepDuration));
    for (auto& [name, node] : nodes_) {
      if (node.decryptor) node.decryptor->finish_input();
      node.engine->finish_input();
      node.is_finished = true;
      RETURN_IF_ERROR(collect_output(name, node));
    }
    for (const auto& [name, node] : nodes_) add_warnings(name, node);
    update_input_losses();
    nodes_.clear();  // The engines' memory becomes the page cache of the remaining dumps.
    const TimeRange range = coverage_.get_input_range();
    RETURN_IF_ERROR(write_groups(collector_.take_all_groups(), coverage_.build_table(range.end), range));
    RETURN_IF_ERROR(finish_groups(0));
    return report_;
  }

  const std::vector<InputLoss>& get_input_losses() const { return coverage_.get_input_losses(); }

 private:
  struct Node {
    NodeReader reader;
    std::unique_ptr<Engine> engine;
    std::unique_ptr<NodeDecryptor> decryptor;  // Null without a key log.
    size_t interface_count = 0;                // That the engine knows.
    uint64_t truncated_packet_count = 0;
    Timestamp complete_until = 0;
    bool is_finished = false;
  };

  Timestamp get_next_time() const {
    Timestamp time = kMaxTimestamp;
    for (const auto& [name, node] : nodes_) time = std::min(time, node.reader.get_next_time());
    return time;
  }

  Timestamp choose_step_end(Timestamp next_time) const {
    const Timestamp next_step_start = std::max<Timestamp>(0, next_time - next_time % kStepDuration);
    if (time_ == 0) return next_step_start + kStepDuration;
    const Duration idle_duration = time_ - coverage_.get_input_range().end;
    const Timestamp skipped_end =
        idle_duration < kIdleDelay ? 0 : std::min(next_step_start, time_ + idle_duration / 4);
    return std::max(time_ + kStepDuration, skipped_end);
  }

  Status run_step(Timestamp end) {
    time_ = end;
    for (auto& [name, node] : nodes_) {
      node.reader.read_packets(
          end, [&](std::span<const Observation> packets) { add_packets(name, node, packets); });
      node.engine->advance_time(end);
      if (node.decryptor) node.decryptor->advance_time(end);
      for (const auto& [address, range] : node.reader.list_address_ranges())
        coverage_.add_address_range(name, address, range);
    }
    for (auto& [name, node] : nodes_) RETURN_IF_ERROR(collect_output(name, node));
    return absl::OkStatus();
  }

  void add_packets(const std::string& name, Node& node, std::span<const Observation> packets) {
    const std::vector<CaptureInterface>& interfaces = node.reader.get_interfaces();
    while (node.interface_count < interfaces.size())
      node.engine->add_interface(interfaces[node.interface_count++]);
    if (node.decryptor) {
      node.decryptor->add_packets(packets, interfaces);
    } else {
      node.engine->add_observations(packets);
    }
    coverage_.add_packets(name, packets, interfaces);
    report_.read_packet_count += packets.size();
    node.truncated_packet_count += std::ranges::count_if(packets, &Observation::truncated_size);
  }

  uint64_t spill_fragment(const SerializedFragment& content) {
    unemitted_fragments_.emplace(next_storage_key_, spill_file_.write_fragment(content));
    return next_storage_key_++;
  }

  Status collect_output(const std::string& name, Node& node) {
    EngineOutput output = node.engine->take_output();
    node.complete_until = output.complete_until;
    for (const auto& [destination, update, send_time] : output.peer_updates) {
      if (destination == kDirectoryName) node.engine->add_peer_update(route_to_all_nodes(update));
      const auto peer = nodes_.find(destination);
      if (peer != nodes_.end() && !peer->second.is_finished) peer->second.engine->add_peer_update(update);
    }
    for (pb::Loss& loss : output.losses) coverage_.add_loss(name, std::move(loss));
    for (pb::Record& record : output.records) {
      coverage_.add_record(record);
      collector_.add_record(std::move(record), time_);
    }
    for (EmittedFragment& emitted : output.fragments) {
      ASSIGN_OR_RETURN(const SpilledFragment spilled,
                       std::move(unemitted_fragments_.extract(emitted.storage_key).mapped()));
      collector_.add_fragment(std::move(emitted.record), spilled, time_);
    }
    return absl::OkStatus();
  }

  void update_input_losses() {
    if (has_known_losses_) return;
    std::map<std::string, RangeSet> previous_ranges;
    for (const InputLoss& loss : get_input_losses()) previous_ranges[loss.node].add_range(loss.range);
    std::vector<InputLoss> losses;
    for (const auto& [name, node] : nodes_) {
      for (const InputLoss& loss : node.reader.list_losses()) {
        const TimeRange written = {loss.range.start, std::min(loss.range.end, last_write_position_)};
        report_.has_missing_gaps |= !written.is_empty() && !previous_ranges[name].contains_range(written);
        losses.push_back(loss);
      }
    }
    coverage_.set_input_losses(std::move(losses));
  }

  Status write_finished_calls() {
    Timestamp position = kMaxTimestamp;
    for (const auto& [name, node] : nodes_) {
      // A HEP copy can add a leg to a call long after its end.
      const bool expects_copies = node.engine->get_statistics().input.expected_copy_count != 0;
      position = std::min(position, node.complete_until - (expects_copies ? kRingingTimeout : 0));
    }
    if (std::exchange(written_until_, position) == position) return absl::OkStatus();
    update_input_losses();
    const CoverageTable table = coverage_.build_table(position);
    return write_groups(collector_.take_finished_groups(table, position), table,
                        {coverage_.get_input_range().start, position});
  }

  Status write_groups(std::list<CallGroup> groups, const CoverageTable& table, TimeRange range) {
    for (CallGroup& group : groups) {
      writer_.queue_group(std::move(group), table, range);
      last_write_position_ = range.end;
      RETURN_IF_ERROR(finish_groups(kMaxQueuedGroupCount));
    }
    return absl::OkStatus();
  }

  Status finish_groups(size_t max_queued_count) {
    while (writer_.get_queued_count() > max_queued_count || writer_.has_written_group()) {
      RETURN_IF_ERROR(writer_.finish_group());
      report_progress();
    }
    return absl::OkStatus();
  }

  void report_progress() {
    const uint64_t packet_count = report_.read_packet_count + report_.written_packet_count;
    if (!options_.report_progress || packet_count < reported_packet_count_ + kProgressPacketCount) return;
    reported_packet_count_ = packet_count;
    report_.read_size = 0;
    for (const auto& [name, node] : nodes_) report_.read_size += node.reader.get_read_size();
    options_.report_progress(report_);
  }

  void add_warnings(const std::string& name, const Node& node) {
    for (const Status& error : node.reader.get_errors()) {
      report_.warnings.push_back(get_message(error));
      report_.has_unread_input |= !absl::IsOutOfRange(error) && !absl::IsNotFound(error);
    }
    if (const uint64_t count = node.engine->get_statistics().undecoded_packet_count; count > 0) {
      report_.warnings.push_back(fmt::format(
          "{}: {} packets are in an encrypted tunnel or have an unknown link type, EtherType or IP protocol, "
          "which may hide whole calls",
          name, count));
    }
    if (node.decryptor) {
      for (const std::string& warning : node.decryptor->list_warnings())
        report_.warnings.push_back(fmt::format("{}: {}", name, warning));
    }
    if (const uint64_t count = node.reader.get_retimed_packet_count(); count > 0) {
      report_.warnings.push_back(fmt::format(
          "{}: {} packets were too far out of order and got a later timestamp; reordercap avoids this", name,
          count));
    }
    if (const uint64_t count = node.reader.get_dropped_packet_count(); count > 0) {
      report_.warnings.push_back(fmt::format(
          "{}: the capturing program dropped {} packets, so the calls of that time have gaps", name, count));
    }
    if (node.truncated_packet_count > 0) {
      report_.warnings.push_back(
          fmt::format("{}: the capture's snapshot length truncated {} packets; truncated SIP can hide a call "
                      "or its media",
                      name, node.truncated_packet_count));
    }
    if (const uint64_t count = node.engine->get_statistics().malformed_packet_count; count > 0) {
      report_.warnings.push_back(fmt::format("{}: {} packets are malformed", name, count));
    }
  }

  const SplitOptions& options_;
  const InputLayout& layout_;
  SpillFile spill_file_;
  absl::flat_hash_map<uint64_t, StatusOr<SpilledFragment>> unemitted_fragments_;  // By storage key.
  uint64_t next_storage_key_ = 0;
  InputCoverage coverage_;
  SplitReport report_;
  CallWriter writer_;
  bool has_known_losses_;
  CallCollector collector_;
  std::map<std::string, Node> nodes_;
  Timestamp time_ = 0;
  Timestamp written_until_ = 0;
  Timestamp last_write_position_ = 0;  // Every written call ends before it.
  uint64_t reported_packet_count_ = 0;
};

// `losses` holds the result of an earlier pass, if any, and receives that of this one.
StatusOr<SplitReport> run_pass(const SplitOptions& options, const InputLayout& layout,
                               std::string_view tls_keys, std::vector<InputLoss>& losses) {
  ASSIGN_OR_RETURN(SpillFile spill_file, SpillFile::create_file(options.output_directory));
  Splitter splitter(options, layout, std::move(spill_file), losses);
  const std::vector<Duration> offsets =
      estimate_clock_offsets(measure_transit_times(layout.nodes), layout.nodes.size());
  for (size_t index = 0; index < layout.nodes.size(); ++index) {
    NodeReader reader(layout.nodes[index], offsets[index]);
    if (layout.nodes.size() == 1 && !reader.has_open_file()) return reader.get_errors().front();
    splitter.add_node(layout.nodes[index].name, std::move(reader), offsets[index], tls_keys);
  }
  StatusOr<SplitReport> report = splitter.split_input();
  losses = splitter.get_input_losses();
  return report;
}

}  // namespace

StatusOr<SplitReport> split_capture(const SplitOptions& options) {
  ASSIGN_OR_RETURN(const InputLayout layout, read_input_layout(options.input));
  std::string tls_keys;
  for (const std::filesystem::path& path : options.tls_key_logs) {
    ASSIGN_OR_RETURN(const std::string lines, read_text_file(path));
    tls_keys += lines + '\n';
  }
  RETURN_IF_ERROR(make_directories(options.output_directory));
  std::vector<InputLoss> losses;
  ASSIGN_OR_RETURN(SplitReport report, run_pass(options, layout, tls_keys, losses));
  const bool is_pipe = layout.total_size == 0;
  if (!report.has_missing_gaps || is_pipe) return report;
  return run_pass(options, layout, tls_keys, losses);
}

}  // namespace callcap
