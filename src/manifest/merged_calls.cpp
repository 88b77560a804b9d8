#include "manifest/merged_calls.h"

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

// From a message to the start or stop of the media that it causes.
constexpr Duration kMaxMediaDelay = 2 * kSecond;

// True if two RTP senders have packets both before and after `range`. One could be a stale sender.
bool has_continuous_media(const Call& call, TimeRange range) {
  std::map<uint32_t, TimeRange> ranges_by_ssrc;
  for (const pb::Record* record : call.get_records(pb::Record::kStream)) {
    if (record->stream().protocol() != "rtp") continue;
    const TimeRange times = from_proto(record->stream().range());
    TimeRange& known = ranges_by_ssrc.try_emplace(record->stream().ssrc(), times).first->second;
    known = {std::min(known.start, times.start), std::max(known.end, times.end)};
  }
  return std::ranges::count_if(ranges_by_ssrc, [&](const auto& entry) {
           return entry.second.start <= range.start && entry.second.end >= range.end;
         }) >= 2;
}

}  // namespace

bool may_include_other_call(const Call& call, const pb::Manifest& manifest, Timestamp end) {
  const auto has_unproven_join = [](const CallLeg& leg) {
    return leg.may_include_other_call || std::ranges::any_of(leg.states, [](const pb::Record* record) {
             return record->leg_state().may_include_other_call();
           });
  };
  const auto may_hide_redial = [&](const pb::ManifestGap& gap) {
    if (gap.range().start() >= end || gap.message().find(kHiddenRedialMessage) == std::string::npos)
      return false;
    const Timestamp start = std::max(gap.range().start(), call.find_answer_time() + kMaxMediaDelay);
    return !has_continuous_media(call, {start, end - kMaxMediaDelay});
  };
  return std::ranges::any_of(call.legs, has_unproven_join) ||
         std::ranges::any_of(manifest.gaps(), may_hide_redial);
}

}  // namespace callcap
