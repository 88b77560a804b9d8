#include <gmock/gmock.h>

#include "unit/store/stored_segments.h"

namespace callcap {
namespace {

void assign_domains(StoreCluster& cluster, size_t store_count, size_t domain_count) {
  for (size_t index = 0; index < store_count; ++index) {
    pb::NodeInfo info = *cluster.get_membership().get_view()->find_node("store" + std::to_string(index));
    info.set_failure_domain("rack" + std::to_string(index % domain_count));
    cluster.get_membership().register_node(info);
  }
}

TEST(StoreFailureDomainTest, SurvivesAnyMergedDomainOnceHealthy) {
  for (const auto& [store_count, domain_count] : {std::pair<size_t, size_t>(9, 3), {21, 3}, {6, 2}}) {
    for (size_t lost_domain = 0; lost_domain < domain_count; ++lost_domain) {
      SCOPED_TRACE(testing::Message() << store_count << " stores, domain " << lost_domain);
      StoreCluster cluster(store_count);
      cluster.write_slices(2, 12);
      ASSERT_TRUE(cluster.are_all_readable());
      assign_domains(cluster, store_count, domain_count);
      EXPECT_FALSE(is_cluster_healthy(cluster));
      ASSERT_TRUE(cluster.run_until([&] { return is_cluster_healthy(cluster); }, kMinute));
      for (size_t index = lost_domain; index < store_count; index += domain_count)
        cluster.get_store(index).lose_power();
      EXPECT_TRUE(cluster.are_all_readable());
      cluster.run_for(10 * kMinute);
      EXPECT_TRUE(cluster.are_all_readable());
      EXPECT_EQ(cluster.sum_metric("store_unreadable_segments"), 0);
    }
  }
}

TEST(StoreFailureDomainTest, ReplacesLostCopiesAndRemovesUnneededOnes) {
  StoreCluster cluster(9);
  cluster.write_slices(2, 30);
  const double original_count = cluster.sum_metric("store_chunks");
  // Each 6+2 segment has three chunks in two of the domains.
  const double expected_count = original_count + 2 * cluster.get_segments().size();
  assign_domains(cluster, 9, 3);
  cluster.run_for(10 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_chunks"), expected_count);

  cluster.get_store(0).lose_power();
  cluster.get_store(0).get_disk().restore_snapshot({});
  cluster.get_store(0).start_process();
  cluster.run_for(10 * kMinute);
  EXPECT_TRUE(is_cluster_healthy(cluster));
  EXPECT_EQ(cluster.sum_metric("store_chunks"), expected_count);

  assign_domains(cluster, 9, 9);
  cluster.run_for(10 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_chunks"), original_count);
  EXPECT_TRUE(cluster.are_all_readable());
}

}  // namespace
}  // namespace callcap
