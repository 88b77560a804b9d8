#include "split/call_collector.h"

#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "split/input_coverage.h"
#include "unit/split/capture_builder.h"

namespace callcap {
namespace {

class CallCollectorTest : public testing::Test {
 protected:
  static constexpr Timestamp kStart = kDay;

  void add_leg(uint64_t leg, Timestamp end) {
    pb::Record record = make_record({leg, leg}, "proxy", std::max(kStart, end));
    record.mutable_leg_state()->set_start(kStart);
    record.mutable_leg_state()->set_answered_at(kStart);
    record.mutable_leg_state()->set_end(end);
    collector_.add_record(record, record.time());
  }

  void add_link(uint64_t leg, uint64_t other, pb::LinkRecord::Relation relation) {
    pb::Record record = make_record({leg, leg}, "proxy", kStart);
    record.mutable_link()->set_relation(relation);
    *record.mutable_link()->mutable_other() = to_proto(LegId{other, other});
    collector_.add_record(record, kStart);
  }

  std::vector<size_t> take_finished_leg_counts(Timestamp position) {
    InputCoverage coverage(std::make_shared<Topology>());
    coverage.add_node("proxy", 0);
    coverage.add_packets("proxy", std::array{Observation{.time = kStart}, Observation{.time = position - 1}},
                         {});
    std::vector<size_t> counts;
    for (const CallGroup& group : collector_.take_finished_groups(coverage.build_table(position), position))
      counts.push_back(group.legs.size());
    return counts;
  }

  CallCollector collector_;
};

TEST_F(CallCollectorTest, ReleasesLinkedLegsAfterTailAndUnansweredCallAfterTimeout) {
  for (const uint64_t leg : {1, 2, 3}) add_leg(leg, 0);
  pb::Record unanswered = make_record(LegId{4, 4}, "proxy", kStart);
  unanswered.mutable_leg_state()->set_start(kStart);
  collector_.add_record(unanswered, kStart);
  add_link(2, 1, pb::LinkRecord::PARENT);
  add_link(3, 1, pb::LinkRecord::RELATED);
  EXPECT_TRUE(take_finished_leg_counts(kStart + kHour).empty());

  for (const uint64_t leg : {1, 2}) add_leg(leg, kStart + kHour);
  EXPECT_TRUE(take_finished_leg_counts(kStart + kHour + kTailDuration - 1).empty());
  EXPECT_EQ(take_finished_leg_counts(kStart + kHour + kTailDuration), std::vector<size_t>{2});
  EXPECT_EQ(take_finished_leg_counts(kStart + kHour + kInactivityTimeout), std::vector<size_t>{1});
  // The answered call awaits its BYE.
  const std::list<CallGroup> remaining = collector_.take_all_groups();
  ASSERT_EQ(remaining.size(), 1u);
  EXPECT_EQ(remaining.front().legs.at(0), (LegId{3, 3}));
}

using SpillFileTest = TemporaryDirectoryTest;

TEST_F(SpillFileTest, ReusesFreedSlotsWithoutDamagingOthers) {
  const auto make_fragment = [](uint32_t size) {
    return Fragment{.tracks = {{.packets = {{.payload_size = size}}}},
                    .payloads = SharedBytes(Bytes(size, size))};
  };
  SpillFile file = SpillFile::create_file(directory_.get_path()).value();
  SpilledFragment previous = file.write_fragment(serialize_fragment(make_fragment(10'000))).value();
  for (uint32_t size = 10'001; size < 11'000; ++size) {
    const SpilledFragment current = file.write_fragment(serialize_fragment(make_fragment(size))).value();
    ASSERT_EQ(as_text(file.read_fragment(previous).value().payloads.get_view()),
              as_text(make_fragment(size - 1).payloads.get_view()));
    file.free_fragment(std::exchange(previous, current));
  }
  EXPECT_LT(file.get_size(), 50'000);
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
}

}  // namespace
}  // namespace callcap
