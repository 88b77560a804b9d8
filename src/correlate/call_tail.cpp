#include "correlate/call_tail.h"

namespace callcap {
namespace {

bool is_listed_call(const CallReference& call, std::span<const LegId> legs) {
  return std::ranges::any_of(legs, [&](const LegId& leg) { return call.has_leg(leg); });
}

bool has_call_address(const EngineState& state, const StreamKey& key, std::span<const LegId> legs) {
  const auto is_own = [&](const MediaBinding* binding) { return is_listed_call(binding->call, legs); };
  return std::ranges::any_of(std::array{key.source, key.destination}, [&](const Endpoint& endpoint) {
    return std::ranges::any_of(state.bindings.find_bindings(endpoint), is_own) ||
           std::ranges::any_of(state.bindings.find_peer_bindings(endpoint), is_own);
  });
}

// `range` of `stream` has no owner.
bool may_be_of_call(const EngineState& state, const Stream& stream, const StreamRange& range,
                    std::span<const LegId> legs) {
  if (std::ranges::find_first_of(range.verdict.candidates, legs) != range.verdict.candidates.end())
    return true;
  if (range.state == StreamRange::State::kFinal) return false;
  const auto has_call_origin = [&](const Origin& origin) {
    const Stream* source = state.streams.find_stream(origin.stream);
    return source && has_call_address(state, source->key, legs);
  };
  return has_call_address(state, stream.key, legs) || std::ranges::any_of(range.origins, has_call_origin);
}

}  // namespace

std::optional<std::vector<StreamId>> list_silent_streams(const EngineState& state,
                                                         std::span<const LegId> legs, Timestamp start) {
  std::vector<StreamId> streams;
  for (uint32_t slot = 0; slot < state.streams.get_slot_count(); ++slot) {
    const Stream& stream = state.streams.get_slot(slot);
    bool is_own = false;
    for (size_t index = 0; index < stream.ranges.size(); ++index) {
      const StreamRange& range = stream.ranges[index];
      if (range.state == StreamRange::State::kPending || !range.verdict.is_attributed()) {
        if (stream.get_last_packet_time(index) >= start && may_be_of_call(state, stream, range, legs))
          return std::nullopt;
      } else if (const CallReference& call = range.verdict.get_call(); is_listed_call(call, legs)) {
        // The packets of a pinned stream can be deferred.
        if (stream.is_pinned || !range.verdict.is_captured() || std::ranges::count(legs, call.leg) == 0 ||
            stream.get_last_packet_time(index) >= start)
          return std::nullopt;
        is_own = true;
      }
    }
    if (is_own) streams.push_back(stream.id);
  }
  return streams;
}

}  // namespace callcap
