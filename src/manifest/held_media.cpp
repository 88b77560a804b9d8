#include "manifest/held_media.h"

#include <ranges>

#include "fragment/fragment.h"

namespace callcap {
namespace {

// The last slices with packets that must have only reports, and the longest distance between two of them.
constexpr size_t kMinReportSliceCount = 4;
constexpr int64_t kMaxReportSliceDistance = 2;
// Per track and slice. RTP has more.
constexpr uint32_t kMaxReportCount = 10;

bool has_only_reports(const pb::FragmentRecord& fragment) {
  const auto is_message_key = [](uint32_t key) { return key % 2 != 0; };
  return std::ranges::none_of(fragment.track_keys(), is_message_key) &&
         std::ranges::all_of(fragment.track_packet_counts(),
                             [](uint32_t count) { return count <= kMaxReportCount; });
}

}  // namespace

bool ends_with_periodic_rtcp(const Call& call) {
  std::map<int64_t, bool, std::greater<>> has_only_reports_by_slice;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment)) {
    has_only_reports_by_slice.try_emplace(record->fragment().slice(), true).first->second &=
        has_only_reports(record->fragment());
  }
  if (has_only_reports_by_slice.size() < kMinReportSliceCount) return false;
  const int64_t last_slice = has_only_reports_by_slice.begin()->first;
  int64_t first_slice = last_slice;
  for (const auto& [slice, is_control] : has_only_reports_by_slice | std::views::take(kMinReportSliceCount)) {
    if (!is_control || slice < first_slice - kMaxReportSliceDistance) return false;
    first_slice = slice;
  }
  return std::ranges::any_of(call.get_records(pb::Record::kStream), [&](const pb::Record* record) {
    const pb::TimeRange& range = record->stream().range();
    return record->stream().protocol() == "rtcp" && get_slice(range.start()) <= first_slice &&
           get_slice(range.end()) >= last_slice - kMaxReportSliceDistance &&
           get_slice(range.end()) > first_slice;
  });
}

}  // namespace callcap
