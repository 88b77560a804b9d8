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

TEST_F(EvidenceCoverageTest, ExpiryConfirmsNoBinding) {
  add_update(0, 10);
  coverage.expire_sources(kDay, [](const std::string&) { return true; });
  EXPECT_FALSE(coverage.has_all_bindings(get_range(11, 12)));
  coverage.expire_sources(kDay, [](const std::string&) { return false; });
  EXPECT_FALSE(coverage.covers_binding(binding, get_range(11, 12)));
}

}  // namespace
}  // namespace callcap
