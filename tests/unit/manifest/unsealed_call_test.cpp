#include <gtest/gtest.h>

#include "manifest/manifest.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

TEST(UnsealedCall, ByeOfAReplacedDialogIsNoEndReason) {
  const TestLeg first{"a@host", kDay}, replacement{"b@host", kDay + 20 * kSecond};
  std::vector<pb::Record> records = {first.make_state("proxy", kDay + kSecond, kDay + 21 * kSecond),
                                     replacement.make_state("proxy", replacement.start),
                                     replacement.make_link(pb::LinkRecord::PARENT, first)};
  records.back().mutable_link()->set_evidence("replaces");
  const auto get_end_reason = [](const std::vector<const pb::Record*>& selected_records) {
    const Call call = assemble_calls(selected_records).at(0);
    const CoverageTable coverage;
    return build_manifest(call, find_call_end(call, coverage), coverage, /*sealed_at=*/0, kDay + kMinute)
        .end_reason();
  };
  EXPECT_EQ(get_end_reason({&records[0]}), "bye");
  EXPECT_EQ(get_end_reason({&records[0], &records[1], &records[2]}), "");
}

// Returns the gaps of the call of `records` at `now`. "proxy" has published up to 7 s before then.
std::vector<pb::ManifestGap> list_provisional_gaps(const std::vector<pb::Record>& records, TimeRange outage,
                                                   Timestamp now) {
  CoverageTable coverage;
  for (const TimeRange& range : {TimeRange{1, outage.start}, {outage.end, now - 7 * kSecond}})
    add_coverage_entry(coverage, make_test_coverage("proxy", range));
  std::vector<const pb::Record*> pointers;
  for (const pb::Record& record : records) pointers.push_back(&record);
  const Call call = assemble_calls(pointers).at(0);
  const pb::Manifest manifest =
      build_manifest(call, find_call_end(call, coverage), coverage, /*sealed_at=*/0, now);
  return {manifest.gaps().begin(), manifest.gaps().end()};
}

TEST(UnsealedCall, TimeThatARunningProxyHasYetToPublishIsNoGap) {
  const TestLeg leg{"a@host", kDay};
  for (Timestamp now = kDay; now < kDay + kMinute; now += kSecond) {
    // It rings, was just answered, or was just rejected.
    for (const pb::Record& state :
         {leg.make_state("proxy"), leg.make_state("proxy", now), leg.make_state("proxy", 0, now)})
      ASSERT_EQ(list_provisional_gaps({state}, {kHour, kHour}, now).size(), 0) << now - kDay;
  }
}

TEST(UnsealedCall, OutageThatCanHideTheIncomingLegOfANewCallIsAGap) {
  pb::Record state = TestLeg{"a@host", kDay}.make_state("proxy");
  state.mutable_leg_state()->set_is_originated(true);
  const TimeRange outage = {kDay - kMinute, kDay - 20 * kSecond};
  const std::vector<pb::ManifestGap> gaps = list_provisional_gaps({state}, outage, kDay + kSecond);
  EXPECT_TRUE(std::ranges::any_of(
      gaps, [&](const pb::ManifestGap& gap) { return from_proto(gap.range()).contains(outage.start); }));
}

}  // namespace
}  // namespace callcap
