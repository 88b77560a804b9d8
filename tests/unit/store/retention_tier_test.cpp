#include "store/retention_tiers.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

void set_retentions(StoreCluster& cluster, Duration payload_retention, Duration rtp_header_retention) {
  for (const auto& [name, node] : cluster.get_nodes()) {
    node->get_context().payload_retention = payload_retention;
    node->get_context().rtp_header_retention = rtp_header_retention;
  }
}

pb::BlockLocation write_block(StoreCluster& cluster) {
  cluster.write_slices(1, 1, 300);
  return cluster.get_writes().back().location->value();
}

bool is_readable(StoreCluster& cluster, const pb::BlockLocation& location) {
  return cluster.run_task(cluster.get_client().read_block(location)).ok();
}

TEST(RetentionTierTest, WritesOneBlockPerDistinctRetention) {
  StoreCluster cluster(4, {.retention = kHour});
  const auto list_tiers = [&](Duration payload_retention, Duration rtp_header_retention) {
    set_retentions(cluster, payload_retention, rtp_header_retention);
    const pb::BlockLocation first = write_block(cluster);
    std::string text;
    for (const pb::BlockLocation* location = &first;; location = &location->successor()) {
      text += pb::BlockLocation::Content_Name(location->content());
      if (!location->has_successor()) return text;
      text += ' ' + std::to_string(location->retention_seconds()) + ' ';
    }
  };
  EXPECT_EQ(list_tiers(0, 0), "COMPLETE");
  EXPECT_EQ(list_tiers(kHour, kHour), "COMPLETE");
  EXPECT_EQ(cluster.get_segments().size(), 1);
  EXPECT_EQ(list_tiers(kMinute, 0), "COMPLETE 60 RTP_HEADERS");
  EXPECT_EQ(list_tiers(0, kMinute), "COMPLETE 60 SIGNALING");
  EXPECT_EQ(list_tiers(kMinute, 2 * kMinute), "COMPLETE 60 RTP_HEADERS 120 SIGNALING");

  pb::NodeInfo old_release = *cluster.get_membership().get_view()->find_node("gateway");
  old_release.clear_storage_format_version();
  cluster.get_membership().register_node(old_release);
  EXPECT_EQ(list_tiers(kMinute, 2 * kMinute), "COMPLETE");
}

TEST(RetentionTierTest, FreesEachTierInTimeAfterARepairAndWithoutTheOptions) {
  StoreCluster cluster(7, {.retention = kHour});
  set_retentions(cluster, 15 * kMinute, 30 * kMinute);
  const pb::BlockLocation complete = write_block(cluster);
  const pb::BlockLocation& headers = complete.successor();
  cluster.run_for(10 * kSecond);
  EXPECT_NEAR(cluster.sum_metric("store_early_expiry_bytes_per_second") /
                  cluster.sum_metric("store_write_bytes_per_second"),
              0.75, 0.02);
  set_retentions(cluster, 0, 0);
  for (const size_t index : {0, 1}) {
    cluster.get_store(index).lose_power();
    cluster.get_store(index).get_disk().restore_snapshot({});
    cluster.get_store(index).start_process();
  }
  cluster.run_for(15 * kMinute);
  EXPECT_GT(cluster.sum_metric("store_rebuilt_chunks_total"), 0);
  EXPECT_EQ(cluster.sum_metric("store_chunks"), 18);
  EXPECT_TRUE(is_readable(cluster, complete));

  cluster.run_for(15 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_chunks"), 12);
  EXPECT_FALSE(is_readable(cluster, complete));
  const pb::BlockLocation kept = cluster.run_task(cluster.get_client().keep_block(complete)).value();
  EXPECT_EQ(kept.content(), pb::BlockLocation::RTP_HEADERS);
  EXPECT_FALSE(kept.has_successor());

  cluster.run_for(15 * kMinute);
  EXPECT_FALSE(is_readable(cluster, headers));
  EXPECT_TRUE(is_readable(cluster, headers.successor()));
  EXPECT_TRUE(is_readable(cluster, kept));
  EXPECT_EQ(cluster.get_segments().size(), 2);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
}

}  // namespace
}  // namespace callcap
