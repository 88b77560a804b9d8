#include "traffic/sip_route.h"

#include <fmt/core.h>

namespace callcap::traffic {
namespace {

using enum Feature;

constexpr Host kFirstCustomerHost = 0xc612400a;  // 198.18.64.10
constexpr Host kFirstPrivateHost = 0xc613000a;   // 198.19.0.10
constexpr uint16_t kPrivateMediaPort = 7078;
constexpr int kNatSipPortOffset = -11'001;
// For a second SIP service on a node: the return of a spiral, or both attempts on the only gateway.
constexpr int kAlternateSipPort = 5080;

// Gives all hops with the Call-ID of the last hop a new To tag.
void assign_to_tag(CallBuilder& builder, SipRoute& route) {
  const std::string tag = builder.random.draw_hex(12);
  for (SipHop& hop : route) {
    if (hop.dialog.call_id == route.back().dialog.call_id) hop.dialog.to_tag = tag;
  }
}

// Makes the last hop a leg of its own, as the B2BUA before it does.
void start_child_leg(CallBuilder& builder, SipRoute& route, int attempt_number) {
  const std::string& parent_call_id = route.front().dialog.call_id;
  SipHop& hop = route.back();
  hop.dialog.call_id = builder.has_feature(kB2buaSuffix)
                           ? fmt::format("{}-b2b_{}", parent_call_id, attempt_number)
                           : builder.random.draw_hex(32);
  hop.dialog.from_tag = builder.random.draw_hex(12);
  const CallOutline& call = builder.outline;
  if (call.has_asterisk()) hop.sequence_offset = builder.random.draw_integer(1, 32'768);
  if (call.features.contains_any({kB2buaXCid, kB2buaConstantIcid}) ||
      (call.has_asterisk() && !call.has_feature(kAsteriskUnlinked)))
    hop.link_headers = fmt::format("X-CID: {}\r\n", parent_call_id);
  builder.plan.call_ids.push_back(hop.dialog.call_id);
}

// Returns the headers that the caller sends and a B2BUA copies.
std::string format_end_to_end_headers(CallBuilder& builder) {
  const std::string identifier =
      builder.has_feature(kB2buaConstantIcid) ? "1234bc9876e" : builder.random.draw_hex(32);
  if (builder.outline.features.contains_any({kB2buaIcid, kB2buaConstantIcid})) {
    return fmt::format("P-Charging-Vector: icid-value={};icid-generated-at=pcscf.carrier.example\r\n",
                       identifier);
  }
  return builder.has_feature(kB2buaSessionId) ? fmt::format("Session-ID: {};remote={:032}\r\n", identifier, 0)
                                              : "";
}

std::vector<Hop> list_hops(const CallBuilder& builder, int edge_proxy) {
  const CallOutline& call = builder.outline;
  const Socket caller = get_caller_socket(call);
  std::vector<Hop> hops = {
      {call.has_feature(kNat) ? caller.with_port_offset(kNatSipPortOffset) : caller.with_port(kSipPort),
       builder.get_access_socket(edge_proxy, kSipPort)}};
  Socket source = builder.get_core_socket(edge_proxy, kSipPort);
  const auto add_hop = [&](int node_index, int port) {
    hops.push_back({source, builder.get_core_socket(node_index, port)});
    source = hops.back().destination;
  };
  if (call.has_feature(kSecondProxy)) add_hop(call.second_proxy, kSipPort);
  if (call.has_feature(kSpiral)) add_hop(edge_proxy, kAlternateSipPort);
  if (call.has_asterisk()) add_hop(call.relay, kSipPort);
  add_hop(call.gateways[0], kSipPort);
  return hops;
}

}  // namespace

Socket get_caller_socket(const CallOutline& call) {
  constexpr Host kCustomersPerSubnet = 200;
  return {kFirstCustomerHost + call.customer_index / kCustomersPerSubnet * 256 +
              call.customer_index % kCustomersPerSubnet,
          call.caller_port, call.has_feature(kIpv6)};
}

Socket get_announced_caller_socket(const CallOutline& call) {
  if (!call.has_feature(kNat)) return get_caller_socket(call);
  return {kFirstPrivateHost + call.private_host_index, kPrivateMediaPort};
}

SipRoute build_route(CallBuilder& builder, uint64_t call_id_seed, int edge_proxy) {
  const CallOutline& call = builder.outline;
  const Dialog dialog{
      fmt::format("{}@customer{}.example", Random(call_id_seed).draw_hex(24), call.customer_index + 1),
      builder.random.draw_hex(12), builder.random.draw_hex(12)};
  builder.plan.call_ids.push_back(dialog.call_id);
  std::string link_headers = format_end_to_end_headers(builder);
  if (call.has_feature(kOutsideParent))
    link_headers += fmt::format("X-CID: {}@upstream.example\r\n", builder.random.draw_hex(24));
  SipRoute route;
  for (const Hop& hop : list_hops(builder, edge_proxy)) {
    route.push_back(
        {hop, builder.scenario.hop_delay, dialog, hop.source, link_headers, builder.random.draw_bits()});
    route.back().has_route_set = !call.has_feature(kNoRecordRoute);
    route.back().edge_proxy = edge_proxy;
  }
  route.front().delay = call.access_delay;
  if (call.has_feature(kNat)) route.front().sent_by = get_announced_caller_socket(call).with_port(kSipPort);
  if (call.features.contains_any(kB2buaFeatures) || call.has_asterisk()) {
    start_child_leg(builder, route, call.features.contains_any({kFailover, kParallelFork}) ? 2 : 1);
    assign_to_tag(builder, route);
  }
  return route;
}

SipRoute fork_route(CallBuilder& builder, SipRoute route) {
  const CallOutline& call = builder.outline;
  route.back().hop.destination = builder.get_core_socket(
      call.gateways[1], call.gateways[0] == call.gateways[1] ? kAlternateSipPort : kSipPort);
  route.back().branch_seed = builder.random.draw_bits();
  if (call.features.contains_any(kB2buaFeatures)) start_child_leg(builder, route, 1);
  assign_to_tag(builder, route);
  return route;
}

}  // namespace callcap::traffic
