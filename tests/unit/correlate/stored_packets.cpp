#include "unit/correlate/stored_packets.h"

#include "dump/packet_view.h"
#include "rules/recording_filter.h"

namespace callcap::testing {

void set_rules(Fabric& fabric, const RuleSet& rules) {
  for (const std::string_view address : {kProxy, kOtherProxy, kRelay, kOtherRelay, kGateway})
    fabric.get_node(address).engine->set_selector_filter(rules.make_filter());
}

std::vector<EmittedFragment> list_stored_fragments(Fabric& fabric, std::string_view address,
                                                   const RuleSet& rules, Duration default_retention) {
  std::vector<EmittedFragment> fragments;
  for (EmittedFragment fragment : fabric.get_node(address).fragments) {
    if (fragment.origin.recording) apply_rules(rules, default_retention, fragment);
    if (fragment.get_size() != 0) fragments.push_back(std::move(fragment));
  }
  return fragments;
}

PayloadTimes list_payload_times(Fabric& fabric, std::string_view address, const RuleSet& rules) {
  std::map<Timestamp, bool> packets;  // Whether the payload is stored.
  for (const EmittedFragment& emitted : list_stored_fragments(fabric, address, rules)) {
    const Fragment fragment = parse_fragment(emitted.content).value();
    for (const Track& track : fragment.tracks) {
      for (const PacketRecord& record : track.packets) {
        const std::optional<PacketView> view = view_packet(fragment, track, record);
        if (track.is_signaling || !view || !view->rtp_header) continue;
        const bool is_stored = std::ranges::any_of(view->ip.payload, std::identity());
        // A withheld packet can be attributed later.
        if (is_stored || emitted.record.has_fragment())
          packets[get_slice_start(fragment.slice) + record.time_offset] |= is_stored;
      }
    }
  }
  PayloadTimes times;
  for (const auto& [time, is_stored] : packets)
    (is_stored ? times.stored : times.erased).push_back(static_cast<double>(time - get_time(0)) / kSecond);
  return times;
}

}  // namespace callcap::testing
