#include "store/repair_plan.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace callcap {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

// A segment with three groups of ten on store000 to store029, in ten racks of eight machines.
class RepairPlanTest : public testing::Test {
 protected:
  RepairPlanTest() {
    pb::ClusterState state;
    for (size_t index = 0; index < 80; ++index) {
      pb::NodeInfo& node = *state.add_nodes();
      node.set_name(get_name(index));
      node.set_failure_domain(fmt::format("rack{}", index < 30 ? index / 3 : index % 10));
      node.set_is_store(true);
    }
    facts_.view = std::make_shared<ClusterView>(state);
    pb::Segment& segment = audited_.entry.segment;
    segment.set_state(pb::Segment::CLOSED);
    segment.set_chunk_size(100);
    segment.set_data_chunk_count(24);
    segment.set_group_count(3);
    for (size_t index = 0; index < 30; ++index) {
      segment.add_holders(get_name(index));
      pb::ChunkState& report = audited_.reports.emplace_back().emplace();
      report.set_exists(true);
      report.set_valid_size(100);
    }
  }

  static std::string get_name(size_t index) { return fmt::format("store{:03}", index); }

  void stop_holders(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      facts_.unreachable_since[get_name(index)] = 0;
      audited_.reports[index].reset();
    }
  }

  std::vector<size_t> list_due_chunks(Timestamp time) {
    facts_.time = time;
    std::vector<size_t> indexes;
    for (const Repair& repair : plan_repairs(facts_, audited_, 1)) indexes.push_back(repair.index);
    return indexes;
  }

  AuditFacts facts_{.retention = 30 * kDay};
  AuditedSegment audited_;
};

TEST_F(RepairPlanTest, WaitsLongerTheMoreParityRemains) {
  EXPECT_THAT(list_due_chunks(kDay), IsEmpty());
  stop_holders({0, 1, 3});
  EXPECT_THAT(list_due_chunks(29 * kMinute), IsEmpty());
  EXPECT_THAT(list_due_chunks(30 * kMinute), ElementsAre(0, 1, 3));
  stop_holders({6});
  EXPECT_THAT(list_due_chunks(4 * kMinute), IsEmpty());
  EXPECT_THAT(list_due_chunks(5 * kMinute), ElementsAre(0, 1, 3, 6));
  stop_holders({9});
  EXPECT_THAT(list_due_chunks(14 * kSecond), IsEmpty());
  EXPECT_THAT(list_due_chunks(15 * kSecond), ElementsAre(0, 1, 3, 6, 9));
}

TEST_F(RepairPlanTest, RepairsOnlyCompleteGroupsOfAnUnreadableSegment) {
  stop_holders({0, 1, 3, 6, 9, 12});
  EXPECT_EQ(assess_segment(facts_, audited_).tolerated_loss_count, -1);
  EXPECT_THAT(list_due_chunks(kMinute), ElementsAre(1));
}

TEST_F(RepairPlanTest, WaitsForMaintenanceUnlessNoParityIsLeft) {
  facts_.is_in_maintenance = [](std::string_view node) { return node < "store030"; };
  stop_holders({0, 3, 6});
  EXPECT_THAT(list_due_chunks(kDay), IsEmpty());
  stop_holders({9});
  EXPECT_THAT(list_due_chunks(kMinute), ElementsAre(0, 3, 6, 9));
}

TEST_F(RepairPlanTest, RebuildsALostChunkAtOnceUnlessItsGroupAwaitsAHolder) {
  audited_.reports[0].emplace();
  stop_holders({4});
  EXPECT_THAT(list_due_chunks(0), ElementsAre(0));
  stop_holders({3});
  EXPECT_THAT(list_due_chunks(0), IsEmpty());
  stop_holders({6});
  EXPECT_THAT(list_due_chunks(0), ElementsAre(0));
}

TEST_F(RepairPlanTest, ChoosesAnUnusedMachineInTheRackThatTheGroupLacks) {
  stop_holders({7});
  facts_.time = kDay;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    EXPECT_THAT(plan_repairs(facts_, audited_, seed).at(0).nodes,
                Each(testing::MatchesRegex("store0[3-7]2")));
  }
}

}  // namespace
}  // namespace callcap
