#include "rules/pause_tracker.h"

#include "protocol/dtmf.h"
#include "protocol/media_packet.h"

namespace callcap {
namespace {

// Exceeds the time for which a sniffer tracks a call without packets.
constexpr Duration kIdleTimeout = 5 * kHour;
constexpr uint8_t kFirstDynamicPayloadType = 96;
// With a header extension and padding.
constexpr size_t kMaxEventPayloadSize = 64;

// Returns the RTP timestamp and the digit if `record` is a DTMF event.
std::optional<std::pair<uint32_t, char>> parse_event(const Fragment& fragment, const Track& track,
                                                     const PacketRecord& record) {
  if (track.header.empty() || record.payload_size > kMaxEventPayloadSize) return std::nullopt;
  Bytes frame(get_frame_size(track, record));
  write_frame(fragment, track, record, frame.data());
  const ByteView packet = ByteView(frame).last(kRtpFixedHeaderSize + record.payload_size);
  const RtpHeader header = parse_rtp_header(packet);
  const ByteView event = get_rtp_payload(packet);
  if (header.payload_type < kFirstDynamicPayloadType || event.size() != kDtmfEventSize ||
      event[0] >= kDtmfDigits.size())
    return std::nullopt;
  return std::pair(header.timestamp, kDtmfDigits[event[0]]);
}

}  // namespace

std::array<PauseTracker::CallKey, 2> PauseTracker::list_keys(const pb::Rule& rule,
                                                             const EmittedFragment& emitted) {
  return {CallKey(rule.id(), emitted.record.leg().call_id_hash()), CallKey(rule.id(), emitted.placement_key)};
}

void PauseTracker::add_fragment(const pb::Rule& rule, const EmittedFragment& emitted,
                                const Fragment& fragment, Timestamp known_since) {
  if (rule.pause_dtmf().empty() || !emitted.record.fragment().has_last_media_offset()) return;
  const std::array<CallKey, 2> keys = list_keys(rule, emitted);
  const Timestamp slice_start = get_slice_start(fragment.slice);
  const std::vector<std::string> sequences = {rule.pause_dtmf(), rule.resume_dtmf()};
  std::vector<Command> commands;
  for (const Track& track : fragment.tracks) {
    for (const PacketRecord& record : track.packets) {
      const auto event = parse_event(fragment, track, record);
      if (!event) continue;
      TrackDigits& state = tracks_[keys[0]][track.key];
      // The last packets of an event can arrive after the first of the next.
      if (state.event_timestamp && *state.event_timestamp - event->first < UINT16_MAX) continue;
      state.event_timestamp = event->first;
      for (const std::string& sequence : match_dtmf_digit(state.digits, event->second, sequences))
        commands.push_back({slice_start + record.time_offset, sequence == rule.pause_dtmf()});
    }
  }
  for (const CallKey& key : keys) {
    Call& call = calls_[key];
    call.last_time = std::max(call.last_time, slice_start);
    if (emitted.origin.recording->call_start.start < known_since &&
        std::exchange(call.known_since, known_since) != known_since)
      call.commands.push_back({slice_start, /*is_pause=*/true});
    call.commands.insert(call.commands.end(), commands.begin(), commands.end());
  }
}

RangeSet PauseTracker::get_pauses(const pb::Rule& rule, const EmittedFragment& emitted) const {
  std::vector<Command> commands;
  for (const CallKey& key : list_keys(rule, emitted)) {
    if (const auto call = calls_.find(key); call != calls_.end())
      commands.insert(commands.end(), call->second.commands.begin(), call->second.commands.end());
  }
  const std::array pause_keys = {make_header_key(rule.pause_header()), make_dtmf_key(rule.pause_dtmf())};
  const std::array resume_keys = {make_header_key(rule.resume_header()), make_dtmf_key(rule.resume_dtmf())};
  for (const RecordingSelector& selector : emitted.origin.recording->selectors) {
    const bool is_pause = std::ranges::count(pause_keys, selector.key) > 0;
    if (selector.kind == RecordingSelector::Kind::kCommand &&
        (is_pause || std::ranges::count(resume_keys, selector.key) > 0))
      commands.push_back({selector.time, is_pause});
  }
  std::ranges::sort(commands);
  RangeSet pauses;
  for (size_t index = 0; index < commands.size(); ++index) {
    if (commands[index].is_pause)
      pauses.add_range(
          {commands[index].time, index + 1 < commands.size() ? commands[index + 1].time : kMaxTimestamp});
  }
  return pauses;
}

void PauseTracker::erase_idle_calls(Timestamp now) {
  absl::erase_if(calls_, [&](const auto& entry) { return entry.second.last_time + kIdleTimeout < now; });
  absl::erase_if(tracks_, [&](const auto& entry) { return !calls_.contains(entry.first); });
}

}  // namespace callcap
