#include <gtest/gtest.h>

#include "manifest/call_end.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp get_time(int64_t seconds) { return (1'800'000'000 + seconds) * kSecond; }

// Has a call with RTP until second 10, which is then put on hold and has no BYE.
class HeldMediaTest : public testing::Test {
 protected:
  HeldMediaTest() {
    for (const char* node : {"proxy", "relay"}) set_coverage_end(node, 1000);
    records.emplace_back(leg.make_state("proxy", get_time(2))).set_time(get_time(11));
    records.back().mutable_leg_state()->set_is_on_hold(true);
    add_media({5, 10}, 250);
  }

  void set_coverage_end(const std::string& node, int second) {
    coverage[node].entries = {make_test_coverage(node, {get_time(-1000), get_time(second)})};
  }

  void add_media(const std::vector<int>& seconds, uint32_t packet_count) {
    for (const int second : seconds) {
      records.push_back(leg.make_fragment("relay", get_time(second), packet_count));
      records.back().mutable_fragment()->set_track_keys(0, 2);
    }
  }

  void add_reports(const std::vector<int>& seconds, const std::string& protocol = "rtcp") {
    add_media(seconds, 1);
    pb::StreamRecord& stream =
        *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_stream();
    stream.set_protocol(protocol);
    *stream.mutable_range() = to_proto(TimeRange{get_time(3), get_time(seconds.back())});
  }

  CallEnd find_end() const {
    std::vector<const pb::Record*> pointers;
    for (const pb::Record& record : records) pointers.push_back(&record);
    return find_call_end(assemble_calls(pointers).at(0), coverage);
  }

  TestLeg leg{"call", get_time(0)};
  std::vector<pb::Record> records;
  CoverageTable coverage;
};

TEST_F(HeldMediaTest, CallEndsAtItsLastReport) {
  add_reports({16, 21, 31, 36});
  EXPECT_EQ(find_end().reason, "media_timeout");
  EXPECT_EQ(find_end().time, get_time(36));
}

TEST_F(HeldMediaTest, CallContinuesUntilTheRelayHasCapturedTheSilence) {
  add_reports({16, 21, 31, 36});
  set_coverage_end("relay", 60);
  EXPECT_TRUE(find_end().is_open);
  EXPECT_EQ(find_end().time, get_time(1000));
}

TEST_F(HeldMediaTest, CallContinuesIfItsReportsStopWithTheMusic) {
  add_reports({16, 21, 26, 31, 36});
  add_media({15, 20, 25, 30}, 250);
  EXPECT_TRUE(find_end().is_open);
}

TEST_F(HeldMediaTest, CallContinuesIfItsReportsAreRare) {
  add_reports({16, 36, 56, 76, 96});
  EXPECT_TRUE(find_end().is_open);
}

TEST_F(HeldMediaTest, CallContinuesIfItsLastPacketsAreNotRtcp) {
  add_reports({16, 21, 26, 31, 36}, "stun");
  EXPECT_TRUE(find_end().is_open);
}

TEST_F(HeldMediaTest, CallContinuesIfASipMessageMayHaveStoppedItsReports) {
  add_reports({16, 21, 26, 31, 36});
  records.emplace_back(leg.make_fragment("proxy", get_time(35), 3))
      .mutable_fragment()
      ->clear_last_media_offset();
  EXPECT_TRUE(find_end().is_open);
}

}  // namespace
}  // namespace callcap
