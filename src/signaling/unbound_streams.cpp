#include "signaling/unbound_streams.h"

#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap::signaling {
namespace {

constexpr Duration kMaxDiscoveryDelay = 5 * kMinute;
// A sender outlasts its call by at most this time in the session of the port's next call.
constexpr Duration kMaxForwardingTime = 10 * kSecond;
// With the 15 s after which a node reports the stop, this is the media timeout that ends a call.
constexpr Duration kMinSilenceAfterStop = 15 * kSecond;

// A relay without a sniffer can forward a sender that outlasts `ended` to any node, with any SSRC.
void report_forwarded_sender(TrackerState& state, const Leg& leg, const DerivedBinding& ended,
                             const UnboundStream& stream) {
  const Timestamp end = ended.binding.range.end;
  if (!TimeRange{end - kSecond, end + kMaxForwardingTime}.contains(stream.start) ||
      leg.id == stream.port_holder)
    return;
  pb::Record& record = state.add_record(leg.id, end);
  record.set_node(stream.node);
  pb::GapRecord& gap = *record.mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{stream.start, stream.start + kMaxForwardingTime});
  gap.set_reason(get_gap_reason_name(GapReason::kAmbiguous));
  gap.set_message(format_endpoint(stream.remote) + " may have forwarded media that outlasted the call to " +
                  format_endpoint(stream.local));
  *gap.mutable_holder() = to_proto(stream.port_holder);
}

// An earlier stream can be the early media of a failed attempt on another node. A later one can be of the
// call that follows one without a BYE.
bool is_discovery_time(const DerivedBinding& derived, Timestamp stream_start) {
  const Timestamp start = derived.binding.range.start;
  return TimeRange{start - kSecond, start + kMaxDiscoveryDelay}.contains(stream_start);
}

// True if a node reported that the media of `leg` had stopped. A call without a BYE keeps its bindings.
bool follows_media_end(const Leg& leg, Timestamp stream_start) {
  return leg.is_media_stopped && !leg.is_silence_expected() &&
         TimeRange{leg.last_signaling_time, stream_start - kMinSilenceAfterStop}.contains(
             leg.media_state_time);
}

// Omits the streams on ports whose bindings this node has sent. They are unbound only until those arrive.
std::vector<const UnboundStream*> list_unexplained_streams(TrackerState& state,
                                                           std::span<const UnboundStream> streams) {
  absl::flat_hash_map<Endpoint, std::vector<DerivedBinding>> bindings_by_port;
  EndpointFilter filter;
  for (const UnboundStream& stream : streams) {
    bindings_by_port.try_emplace(stream.local);
    filter.add_port(stream.local.port);
  }
  const auto add_bindings = [&](const auto& bindings) {
    for (const DerivedBinding& derived : bindings) {
      const auto entry = bindings_by_port.find(derived.binding.local);
      if (entry != bindings_by_port.end()) entry->second.push_back(derived);
    }
  };
  state.legs.visit_legs(filter, [&](const Leg& leg) {
    add_bindings(leg.derived_bindings);
    add_bindings(leg.ended_bindings);
  });
  std::vector<const UnboundStream*> unexplained_streams;
  for (const UnboundStream& stream : streams) {
    const auto explains_stream = [&](const DerivedBinding& derived) {
      return derived.binding.range.end > stream.start &&
             std::ranges::count(derived.deliveries, state.get_node_id(stream.node), &Delivery::node) != 0;
    };
    if (stream.has_only_other_bindings ||
        std::ranges::none_of(bindings_by_port.at(stream.local), explains_stream))
      unexplained_streams.push_back(&stream);
  }
  return unexplained_streams;
}

}  // namespace

std::vector<DiscoveredAddress> match_unbound_streams(TrackerState& state,
                                                     std::span<const UnboundStream> streams) {
  absl::flat_hash_map<std::pair<uint16_t, IpAddress>, std::vector<const UnboundStream*>>
      streams_by_port_and_host;
  absl::flat_hash_map<Endpoint, std::vector<const UnboundStream*>> second_streams_by_source;
  absl::flat_hash_map<IpAddress, std::vector<const UnboundStream*>> local_streams_by_host;
  for (const UnboundStream* stream : list_unexplained_streams(state, streams)) {
    if (stream->port_holder != LegId{}) continue;
    if (!stream->has_only_other_bindings)
      streams_by_port_and_host[{stream->local.port, stream->remote.address}].push_back(stream);
    if (stream->node == state.options.node && !stream->has_silent_proxy)
      local_streams_by_host[stream->remote.address].push_back(stream);
  }
  for (const UnboundStream& stream : streams) {
    if (stream.port_holder != LegId{}) second_streams_by_source[stream.remote].push_back(&stream);
  }

  std::vector<DiscoveredAddress> discovered;
  // A caller behind a NAT learns the port from an answer, so the capture lacks that.
  const auto match_offer = [&](Leg& leg, const SdpBinding& binding) {
    const auto entry = local_streams_by_host.find(binding.signaling_address);
    if (entry == local_streams_by_host.end() || binding.peer.address == binding.signaling_address) return;
    for (const UnboundStream* stream : entry->second) {
      if (binding.range.contains(stream->start))
        state.open_gap(leg, OpenGap::Kind::kUnannouncedPort, stream->start - kSecond);
    }
  };
  const auto match_binding = [&](Leg& leg, const DerivedBinding& derived) {
    const SdpBinding& binding = derived.binding;
    if (binding.local.port == 0) return match_offer(leg, binding);
    if (!derived.deliveries.empty()) return;
    for (const IpAddress& host : {binding.peer.address, binding.signaling_address}) {
      const auto entry = streams_by_port_and_host.find({binding.local.port, host});
      if (entry == streams_by_port_and_host.end()) continue;
      for (const UnboundStream* stream : entry->second) {
        if (!TimeRange{leg.call_start, binding.range.end}.contains(stream->start)) continue;
        const bool is_own_address = derived.is_announced_locally && stream->node == state.options.node;
        if (!is_own_address && follows_media_end(leg, stream->start)) continue;
        if (stream->remote == binding.peer) {
          if (!is_own_address && !is_discovery_time(derived, stream->start)) continue;
          discovered.push_back(
              {binding.local.address, {stream->node, stream->local.address, {stream->start}}});
        } else if (is_own_address || (state.topology->get_history(host).empty() &&
                                      state.topology->get_history(binding.local.address).empty())) {
          // A peer behind NAT has another port, and one equal port does not prove the address.
          state.open_gap(leg, OpenGap::Kind::kUnknownAddress, std::min(stream->start, binding.range.start));
        }
      }
    }
  };
  EndpointFilter filter;
  for (const auto& [key, matches] : streams_by_port_and_host) filter.add_port(key.first);
  for (const auto& [source, matches] : second_streams_by_source) filter.add_port(source.port);
  for (const auto& [host, matches] : local_streams_by_host) filter.add_address(host);
  state.legs.visit_legs(filter, [&](Leg& leg) {
    for (const DerivedBinding& derived : leg.derived_bindings) match_binding(leg, derived);
    for (const DerivedBinding& derived : leg.ended_bindings) {
      match_binding(leg, derived);
      const auto entry = second_streams_by_source.find(derived.binding.peer);
      if (entry == second_streams_by_source.end()) continue;
      for (const UnboundStream* stream : entry->second) report_forwarded_sender(state, leg, derived, *stream);
    }
  });
  return discovered;
}

}  // namespace callcap::signaling
