#include "split/input_coverage.h"

#include "records/conversions.h"

namespace callcap {
namespace {

// Covers the transit time and the remaining clock error between two nodes.
constexpr Duration kPeerTimeMargin = 200 * kMillisecond;

void extend_range(TimeRange& range, const TimeRange& other) {
  range = {std::min(range.start, other.start), std::max(range.end, other.end)};
}

void append_loss(pb::Coverage& coverage, TimeRange range, const char* reason) {
  pb::Loss& loss = *coverage.add_losses();
  *loss.mutable_range() = to_proto(range);
  loss.set_reason(reason);
  loss.set_affects_signaling(true);
}

}  // namespace

void InputCoverage::add_packet_range(const std::string& node, TimeRange range) {
  extend_range(nodes_.at(node).packet_range, range);
  extend_range(input_range_, range);
}

void InputCoverage::add_record(const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  if (record.has_stream()) add_traffic(stream.source(), stream.destination(), from_proto(stream.range()));
  for (const pb::Attempt& attempt : record.leg_state().attempts()) {
    add_traffic(attempt.source(), attempt.destination(), {attempt.start(), attempt.start() + 1});
  }
}

void InputCoverage::add_traffic(std::string_view source, std::string_view destination, TimeRange range) {
  for (const std::string_view endpoint : {source, destination}) {
    const AddressOwner* owner = topology_->find_owner(decode_endpoint(endpoint).address, range.start);
    if (owner) extend_range(nodes_.at(owner->node).peer_traffic_range, range);
  }
}

CoverageTable InputCoverage::build_table(Timestamp end) const {
  CoverageTable table;
  for (const auto& [name, node] : nodes_) {
    pb::Coverage coverage;
    coverage.set_node(name);
    *coverage.mutable_range() = to_proto(TimeRange{input_range_.start, end});
    coverage.set_clock_offset(node.clock_offset);
    coverage.mutable_losses()->Assign(node.losses.begin(), node.losses.end());
    for (const InputLoss& loss : input_losses_) {
      if (loss.node == name) append_loss(coverage, loss.range, loss.reason);
    }
    if (node.peer_traffic_range.start < node.packet_range.start - kPeerTimeMargin) {
      append_loss(coverage, {0, node.packet_range.start}, "start_of_input");
    }
    if (node.peer_traffic_range.end > node.packet_range.end + kPeerTimeMargin) {
      append_loss(coverage, {node.packet_range.end, kMaxTimestamp}, "end_of_input");
    }
    add_coverage_entry(table, std::move(coverage));
  }
  return table;
}

}  // namespace callcap
