#include "manifest/coverage.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp kTimeCount = 64;

TimeRange generate_range(std::mt19937& random) {
  const Timestamp start = random() % kTimeCount;
  return {start, std::min<Timestamp>(kTimeCount, start + random() % 20)};
}

TEST(RangeSetTest, MatchesBitSet) {
  std::mt19937 random(1);
  RangeSet ranges;
  std::bitset<kTimeCount> expected;
  for (int step = 0; step < 2000; ++step) {
    const TimeRange range = generate_range(random);
    const bool is_added = random() % 2;
    is_added ? ranges.add_range(range) : ranges.remove_range(range);
    for (Timestamp time = range.start; time < range.end; ++time) expected[time] = is_added;
    for (Timestamp time = 0; time < kTimeCount; ++time)
      ASSERT_EQ(ranges.contains_range({time, time + 1}), expected[time]);
    ASSERT_EQ(ranges.get_ranges().size(), (expected & ~(expected << 1)).count());
  }
}

TEST(CoverageTest, MergingInAnyGroupingKeepsCapturedTimes) {
  std::mt19937 random(2);
  for (int iteration = 0; iteration < 300; ++iteration) {
    CoverageTable original;
    CoverageTable merged;
    for (int index = 0; index < 12; ++index) {
      pb::Coverage entry = make_test_coverage("node", generate_range(random));
      entry.set_state_start(random() % 2);
      entry.set_lagging_shards(random() % 3);
      *entry.add_losses()->mutable_range() = to_proto(generate_range(random));
      original["node"].entries.push_back(entry);
      merged["node"].entries.push_back(entry);
      if (random() % 2) merged["node"].entries = merge_coverage(merged["node"].entries);
    }
    for (const Timestamp call_start : {0, 1}) {
      for (const ShardMask shards : {1, 2, 3}) {
        ASSERT_EQ(CallCoverage(merged, "node", call_start, shards).get_captured_ranges().get_ranges(),
                  CallCoverage(original, "node", call_start, shards).get_captured_ranges().get_ranges());
      }
    }
  }
}

TEST(CoverageTest, ContiguousEntriesMergeIntoOne) {
  std::vector<pb::Coverage> entries;
  for (Timestamp start = 0; start < 100; start += 5)
    entries.push_back(make_test_coverage("node", {start, start + 5}));
  entries.push_back(make_test_coverage("node", {10, 20}));
  entries.back().set_lagging_shards(4);
  entries = merge_coverage(entries);
  ASSERT_EQ(entries.size(), 1u);
  EXPECT_EQ(from_proto(entries[0].range()), (TimeRange{0, 100}));
}

}  // namespace
}  // namespace callcap
