#include "findings/signaling_delay.h"

#include "findings/stream_records.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// No finding results from a smaller error in the talk time.
constexpr Duration kMinDelay = 400 * kMillisecond;

Duration get_end_delay(const pb::ManifestLeg& leg) {
  return leg.state().end_delay_milliseconds() * kMillisecond;
}

// Only the delays of the first and the last message are known. The others are chosen for the least talk time.
void subtract_delay(pb::ManifestLeg& leg) {
  pb::LegRecord& state = *leg.mutable_state();
  const Duration end_delay = get_end_delay(leg);
  const auto [min_delay, max_delay] =
      std::minmax({state.start_delay_milliseconds() * kMillisecond, end_delay});
  state.set_start(state.start() - max_delay);
  if (state.answered_at() != 0) state.set_answered_at(state.answered_at() - min_delay);
  if (state.last_sdp_time() != 0) state.set_last_sdp_time(state.last_sdp_time() - min_delay);
  if (state.end() != 0) state.set_end(state.end() - end_delay);
  if (state.conversation_end() != 0) state.set_conversation_end(state.conversation_end() - end_delay);
  for (pb::TimeRange& hold : *state.mutable_holds()) {
    hold.set_start(hold.start() - max_delay);
    if (hold.end() != 0) hold.set_end(hold.end() - min_delay);
  }
}

// Returns the talk time that has neither RTP nor a gap.
Duration measure_empty_talk_time(const pb::Manifest& manifest) {
  RangeSet times = get_talk_times(manifest);
  for (const pb::Record& record : manifest.streams()) {
    if (record.stream().protocol() == "rtp") times.remove_range(from_proto(record.stream().range()));
  }
  for (const pb::ManifestGap& gap : manifest.gaps()) {
    if (!gap.excludes_audio()) times.remove_range(from_proto(gap.range()));
  }
  return get_total_duration(times);
}

}  // namespace

SignalingDelayCorrection::SignalingDelayCorrection(pb::Manifest& manifest) : manifest_(manifest) {
  const auto is_late = [](const pb::ManifestLeg& leg) { return get_end_delay(leg) >= kMinDelay; };
  if (std::ranges::none_of(manifest.legs(), is_late)) return;
  const Duration empty_duration = measure_empty_talk_time(manifest);
  captured_legs_ = manifest.legs();
  for (pb::ManifestLeg& leg : *manifest.mutable_legs()) {
    if (is_late(leg)) subtract_delay(leg);
  }
  if (measure_empty_talk_time(manifest) > empty_duration - kMinDelay) restore_legs();
}

void SignalingDelayCorrection::restore_legs() {
  if (!captured_legs_.empty()) *manifest_.mutable_legs() = std::exchange(captured_legs_, {});
}

}  // namespace callcap
