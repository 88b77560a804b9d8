#include "split/input_coverage.h"

#include "protocol/frame.h"
#include "protocol/mgcp.h"
#include "protocol/relay_control.h"
#include "protocol/sip.h"
#include "protocol/text.h"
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

// Keep-alives do not count, because captures of whole calls often stop a few seconds apart.
bool is_call_signaling(std::string_view payload) {
  if (payload.empty() || !text::is_graphic(payload[0])) return false;
  if (const std::optional<SipMessage> message = parse_sip_message(payload))
    return message->method != SipMethod::kOther;
  const std::optional<ControlDatagram> control = split_control_cookie(payload);
  if (!control) return false;
  for (const auto parse_command : {parse_ng_message, parse_rtpproxy_command}) {
    if (const std::optional<RelayMessage> command = parse_command(control->body))
      return !command->call_id.empty();
  }
  const std::optional<MgcpMessage> command = parse_mgcp_message(payload);
  return command && !command->call_id.empty();
}

}  // namespace

void InputCoverage::add_packets(const std::string& node, std::span<const Observation> packets,
                                std::span<const CaptureInterface> interfaces) {
  extend_range(input_range_, {packets.front().time, packets.back().time + 1});
  if (nodes_.size() == 1) return;
  for (const Observation& observation : packets) {
    DecodedPacket packet;
    if (decode_first_fragment(interfaces[observation.interface_index].link_type, observation.frame, packet) ==
            DecodeResult::kDecoded &&
        is_call_signaling(as_text(packet.payload)))
      add_traffic(node, packet.source, packet.destination, {observation.time, observation.time + 1});
  }
}

void InputCoverage::add_address_range(const std::string& node, const IpAddress& address, TimeRange range) {
  extend_range(nodes_.at(node).addresses[address].packet_range, range);
}

void InputCoverage::add_record(const pb::Record& record) {
  const auto add_hop = [&](const auto& hop, TimeRange range) {
    add_traffic(record.node(), decode_endpoint(hop.source()), decode_endpoint(hop.destination()), range);
  };
  if (record.has_stream()) add_hop(record.stream(), from_proto(record.stream().range()));
  for (const pb::Attempt& attempt : record.leg_state().attempts())
    add_hop(attempt, {attempt.start(), attempt.start() + 1});
}

void InputCoverage::add_traffic(const std::string& observer, const Endpoint& source,
                                const Endpoint& destination, TimeRange range) {
  for (const Endpoint& endpoint : {source, destination}) {
    const Topology::Owners owners = topology_->list_owners(endpoint.address, {range.start, range.start + 1});
    const AddressOwner* owner = topology_->find_owner(endpoint.address, range.start);
    if (!owner) continue;
    Address& address = nodes_.at(owner->node).addresses[owner->local_address];
    // The traffic of an address can use another interface than the one that has the address.
    const bool is_own = std::ranges::count(owners, observer, &AddressOwner::node) != 0;
    extend_range(is_own ? address.packet_range : address.peer_traffic_range, range);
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
    for (const auto& [address, ranges] : node.addresses) {
      if (ranges.peer_traffic_range.start < ranges.packet_range.start - kPeerTimeMargin)
        append_loss(coverage, {0, ranges.packet_range.start}, "start_of_input");
      if (ranges.peer_traffic_range.end > ranges.packet_range.end + kPeerTimeMargin)
        append_loss(coverage, {ranges.packet_range.end, kMaxTimestamp}, "end_of_input");
    }
    add_coverage_entry(table, std::move(coverage));
  }
  return table;
}

}  // namespace callcap
