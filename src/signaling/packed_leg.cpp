#include "signaling/packed_leg.h"

#include "fragment/compact_archive.h"

namespace callcap::signaling {
namespace {

void add_unique(auto& values, const auto& value) {
  if (std::ranges::find(values, value) == values.end()) values.push_back(value);
}

}  // namespace

LegOutline::LegOutline(const Leg& leg)
    : id(leg.id),
      start(leg.start),
      call_start(leg.call_start),
      end(leg.get_end()),
      setup_end(leg.get_setup_end()),
      timer(leg.timer),
      has_sip(leg.has_sip),
      is_admitted(leg.admission == Admission::kAdmitted),
      is_active(leg.is_active() || leg.is_counted),
      is_in_route(leg.get_acknowledgement() != Acknowledgement::kBypassing),
      has_selectors(!leg.selection.selectors.empty()),
      has_unpublished_change(leg.unpublished_change_time != 0),
      is_publication_scheduled(leg.publication_deadline != 0) {
  leg.visit_hops([&](const RouteHop& hop) { last_hop_start = std::max(last_hop_start, hop.start); });
}

uint16_t EndpointFilter::make_key(const IpAddress& address) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t prefix = load_unaligned<uint64_t>(&address.bytes[0]) * kMultiplier;
  return (prefix ^ std::rotl(load_unaligned<uint64_t>(&address.bytes[8]), 32)) * kMultiplier >> 48;
}

MediaNodeIds list_media_node_ids(const Leg& leg) {
  MediaNodeIds nodes;
  for (const Expectation& expectation : leg.expectations) {
    if (expectation.binding_key != 0 && expectation.node != kThisNode) add_unique(nodes, expectation.node);
  }
  return nodes;
}

PackedLeg::PackedLeg(const Leg& leg) : outline_(leg), media_nodes_(list_media_node_ids(leg)) {
  const auto add_addresses = [&](const auto&... addresses) {
    (add_unique(endpoint_keys_, EndpointFilter::make_key(addresses)), ...);
  };
  leg.visit_hops(
      [&](const RouteHop& hop) { add_unique(hops_, std::pair(hop.source_host, hop.destination_host)); });
  for (const Attempt& attempt : leg.get_attempts())
    add_addresses(attempt.source.address, attempt.destination.address);
  for (const IpAddress& address : leg.sip_addresses) add_addresses(address);
  for (const auto& bindings : {std::span(leg.derived_bindings), std::span(leg.ended_bindings)}) {
    for (const DerivedBinding& derived : bindings) {
      add_addresses(derived.binding.local.address, derived.binding.local_rtcp.address,
                    derived.binding.signaling_address);
      add_unique(endpoint_keys_, derived.binding.local.port);
    }
  }
  for (const DerivedBinding& ended : leg.ended_bindings) add_unique(endpoint_keys_, ended.binding.peer.port);
  for (const Binding& binding : leg.local_bindings) {
    add_addresses(binding.local.address, binding.local_rtcp.address, binding.peer.address,
                  binding.peer_rtcp.address);
  }

  bytes_ = write_compact_archive(leg, leg.last_signaling_time);
}

std::unique_ptr<Leg> PackedLeg::unpack_leg(ByteView bytes) {
  auto leg = std::make_unique<Leg>();
  return read_compact_archive(bytes, *leg) ? std::move(leg) : nullptr;
}

size_t PackedLeg::get_memory_size() const {
  return sizeof(*this) + bytes_.size() + sizeof(hops_[0]) * hops_.size() +
         sizeof(endpoint_keys_[0]) * endpoint_keys_.size();
}

bool PackedLeg::may_match(const EndpointFilter& filter) const {
  return std::ranges::any_of(endpoint_keys_, [&](uint16_t key) { return filter.keys_[key]; });
}

}  // namespace callcap::signaling
