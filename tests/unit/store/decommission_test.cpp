#include <gmock/gmock.h>

#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

TEST(StoreDecommissionTest, ReportsProblemUntilNoSegmentNeedsTheNode) {
  StoreCluster cluster(12);
  cluster.write_slices(2, 40);
  const std::string name = cluster.get_segments().at(0).holders(0);
  ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node(name)).ok());
  const auto has_problem = [&](const auto& entry) {
    return cluster.get_status(*entry.second).problems_size() > 0;
  };
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::none_of(cluster.get_nodes(), has_problem); },
                                15 * kMinute));
  for (const pb::Segment& segment : cluster.get_segments()) {
    if (is_segment_empty(segment)) continue;
    EXPECT_THAT(segment.holders(), testing::Not(testing::Contains(name)));
  }
  EXPECT_TRUE(cluster.are_all_readable());
}

}  // namespace
}  // namespace callcap
