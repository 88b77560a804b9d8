#include "correlate/inherited_media.h"

#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/inherited_media.h"
#include "signaling/tracker_output.h"

namespace callcap {
namespace {

// Running RTP has a packet within this time after EngineOptions::state_start.
constexpr Duration kMaxStartDelay = 2 * kSecond;
constexpr Duration kMaxReportDuration = 4 * kHour;
// Bounds the coverage row, at about 70 bytes per port.
constexpr size_t kMaxPortCount = 16384;

bool is_inherited(const Stream& stream, Timestamp state_start) {
  return stream.key.kind == StreamKind::kRtp && stream.first_time < state_start + kMaxStartDelay &&
         !stream.ranges.empty() && !stream.ranges.back().verdict.is_attributed();
}

}  // namespace

void report_inherited_media(EngineState& state, TimeRange range) {
  const Timestamp state_start = state.options.state_start;
  if (state_start == 0 || range.start > state_start + kMaxReportDuration) return;
  std::map<uint32_t, Timestamp> last_times;  // By binding key.
  for (uint32_t index = 0; index < state.streams.get_slot_count() && last_times.size() < kMaxPortCount;
       ++index) {
    const Stream& stream = state.streams.get_slot(index);
    if (stream.last_time < range.start || !is_inherited(stream, state_start)) continue;
    Timestamp& time = last_times[make_binding_key(stream.get_local_endpoint(), state.options.hash_key)];
    time = std::max(time, stream.last_time);
  }
  for (const auto& [binding_key, last_time] : last_times) {
    pb::Loss& loss = state.output.losses.emplace_back();
    *loss.mutable_range() = to_proto(TimeRange{range.start, std::min(range.end, last_time + 1)});
    loss.set_reason(get_gap_reason_name(GapReason::kStateLost));
    loss.set_address_owner(make_inherited_media_name(state.options.node));
    loss.set_binding_key(binding_key);
  }
}

}  // namespace callcap
