#include "attribution/evidence_coverage.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

TimeRange get_range(int start, int end) { return {start * kSecond, end * kSecond}; }

class EvidenceCoverageTest : public ::testing::Test {
 protected:
  void add_update(int previous_watermark, int watermark) {
    pb::PeerUpdate update;
    update.set_sender(binding.sender);
    update.set_is_periodic(true);
    update.set_previous_watermark(previous_watermark * kSecond);
    update.set_watermark(watermark * kSecond);
    coverage.add_update(update);
  }

  EvidenceCoverage coverage;
  const MediaBinding binding{.range = {kSecond, kMaxTimestamp}, .sender = "proxy"};
};

TEST_F(EvidenceCoverageTest, StartsEmptyAndEndsAtTheWatermark) {
  EXPECT_FALSE(coverage.covers_binding(binding, get_range(1, 2)));
  add_update(0, 10);
  EXPECT_TRUE(coverage.covers_binding(binding, get_range(1, 9)));
  EXPECT_FALSE(coverage.covers_binding(binding, get_range(1, 11)));
  EXPECT_FALSE(coverage.has_all_bindings(get_range(1, 11)));
}

TEST_F(EvidenceCoverageTest, DroppedUpdateLeavesAHoleAndARepeatedOneDoesNot) {
  add_update(0, 10);
  add_update(20, 30);
  add_update(20, 30);
  EXPECT_FALSE(coverage.covers_binding(binding, get_range(15, 16)));
  EXPECT_FALSE(coverage.has_all_bindings(get_range(15, 16)));
  EXPECT_TRUE(coverage.has_all_bindings(get_range(20, 30)));
}

TEST_F(EvidenceCoverageTest, SilentProxyMattersOnceAStreamHasNeededAnotherNodesSignaling) {
  add_update(0, 10);
  for (int index = 0; index < 100; ++index) coverage.get_scope().add_stream(/*needs_remote_signaling=*/false);
  EXPECT_TRUE(coverage.has_bindings_in_scope(get_range(100, 101)));
  EXPECT_FALSE(coverage.has_all_bindings(get_range(100, 101)));
  coverage.get_scope().add_stream(/*needs_remote_signaling=*/true);
  EXPECT_FALSE(coverage.has_bindings_in_scope(get_range(100, 101)));
}

TEST_F(EvidenceCoverageTest, UnknownRouteNeedsOnlyTheEndpointsThatHaveSentABinding) {
  for (const char* node : {"gateway", "relay"}) {
    pb::PeerUpdate update;
    update.set_sender(node);
    update.set_role(pb::PeerUpdate::MEDIA);
    update.set_watermark(kSecond);
    coverage.add_update(update);
  }
  EXPECT_TRUE(coverage.covers_all_sources(get_range(5, 6)));
  coverage.add_binding_source("gateway");
  EXPECT_FALSE(coverage.covers_all_sources(get_range(5, 6)));
  coverage.request_media_node_watermarks(6 * kSecond);
  EXPECT_EQ(coverage.take_watermark_requests(7 * kSecond).sources, std::set<std::string>{"gateway"});
}

TEST_F(EvidenceCoverageTest, NodeThatNeverStatesItsRoleCountsAsAProxyForTenMinutes) {
  for (int index = 0; index < 100; ++index) coverage.get_scope().add_stream(/*needs_remote_signaling=*/true);
  coverage.expect_source("dead", 100 * kSecond);
  for (const int second : {690, 710}) {
    coverage.expire_sources(second * kSecond, [](const std::string&) { return true; });
    EXPECT_EQ(coverage.has_bindings_in_scope(get_range(second - 1, second)), second > 700);
    EXPECT_FALSE(coverage.has_all_bindings(get_range(second - 1, second)));
  }
}

TEST_F(EvidenceCoverageTest, ExpiryConfirmsNoBinding) {
  add_update(0, 10);
  coverage.expire_sources(kDay, [](const std::string&) { return true; });
  EXPECT_FALSE(coverage.has_all_bindings(get_range(11, 12)));
  coverage.expire_sources(kDay, [](const std::string&) { return false; });
  EXPECT_FALSE(coverage.covers_binding(binding, get_range(11, 12)));
}

}  // namespace
}  // namespace callcap
