#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

// The tracker of a proxy whose leg table is limited by its memory.
class LegMemoryTest : public testing::Test {
 protected:
  static constexpr size_t kMemoryLimit = size_t{4} << 20;

  LegMemoryTest() {
    topology->add_address(kCallerHop.destination.address, {"proxy", kCallerHop.destination.address});
    tracker = make_tracker();
  }

  std::unique_ptr<Tracker> make_tracker() const {
    return std::make_unique<Tracker>(TrackerOptions{.node = "proxy", .leg_memory_limit = kMemoryLimit},
                                     topology);
  }

  // Returns true if the message is captured.
  bool send_message(const Flow& flow, const std::string& message) {
    const std::string frame = flow.build_udp(message);
    DecodedPacket packet;
    EXPECT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
    tracker->add_packet({++now, as_bytes(frame)}, packet, kLinkTypeRawIp, 0);
    const TrackerOutput output = std::exchange(tracker->get_output(), {});
    EXPECT_THAT(output.losses, testing::IsEmpty());
    return !output.packets.empty();
  }

  void advance_time(Duration duration) {
    for (const Timestamp end = now + duration; now < end; tracker->get_output() = {})
      tracker->advance_time(now += 100 * kMillisecond);
  }

  // Forwards and answers a call. Returns true if it is admitted.
  bool set_up_call(const std::string& call_id, const std::string& route_header) {
    const TestDialog incoming{.flow = kCallerHop, .call_id = call_id, .headers = route_header};
    const TestDialog outgoing{
        .flow = kCarrierHop, .call_id = call_id, .headers = "Via: SIP/2.0/UDP caller\r\n" + route_header};
    for (const TestDialog& dialog : {incoming, outgoing}) send_message(dialog.flow, dialog.format_invite());
    send_message(kCarrierHop.get_reverse(), outgoing.format_message("INVITE", 200));
    return send_message(kCallerHop.get_reverse(), incoming.format_message("INVITE", 200));
  }

  Timestamp now = kDay;
  std::shared_ptr<Topology> topology = std::make_shared<Topology>();
  std::unique_ptr<Tracker> tracker;
};

TEST_F(LegMemoryTest, LargeLegsAreShedSoonerAndTheStateStaysWithinTheLimit) {
  std::vector<uint64_t> admitted_counts;
  for (const int candidate_count : {0, 32}) {
    tracker = make_tracker();
    std::string candidates;
    for (int index = 0; index < candidate_count; ++index)
      candidates += "a=candidate:1 1 UDP 1 198.19.0." + std::to_string(index + 1) + " 5000 typ host\r\n";
    for (int index = 0; index < 3000; ++index) {
      const TestDialog dialog{kCallerHop, std::to_string(index)};
      send_message(kCallerHop, dialog.format_invite(format_sdp("198.18.0.1:4000", candidates)));
      send_message(kCallerHop.get_reverse(), dialog.format_message("INVITE", 100));
    }
    const TrackerStatistics statistics = tracker->get_statistics();
    EXPECT_GT(statistics.shed_call_count, 0u);
    EXPECT_STREQ(statistics.fullest_table.get_name(), "leg_table");
    admitted_counts.push_back(statistics.admitted_call_count);

    const Bytes state = tracker->save_state();
    EXPECT_LT(state.size(), kMemoryLimit * 5 / 4);
    tracker = make_tracker();
    ASSERT_TRUE(tracker->restore_state(state).ok());
    EXPECT_EQ(tracker->get_statistics().fullest_table.size, statistics.fullest_table.size);
    advance_time(kHour);
    EXPECT_EQ(tracker->get_statistics().fullest_table.size, 0u);
  }
  EXPECT_GT(admitted_counts[0], 2 * admitted_counts[1]);
}

TEST_F(LegMemoryTest, ProxyWithoutRecordRouteShedsNothingAndKeepsLegsWhileItHasSpace) {
  ASSERT_TRUE(set_up_call("first", ""));
  advance_time(kHour);
  EXPECT_EQ(tracker->get_statistics().leg_count, 1u);
  // The table holds the calls of less than 10 minutes.
  for (int index = 0; index < 5000; ++index) {
    ASSERT_TRUE(set_up_call(std::to_string(index), "")) << index;
    ASSERT_LT(tracker->get_statistics().fullest_table.get_utilization(), 0.8) << index;
    advance_time(300 * kMillisecond);
  }
}

TEST_F(LegMemoryTest, ProxyWithRecordRouteKeepsItsDialogsInAFullTable) {
  for (int index = 0; set_up_call(std::to_string(index), "Record-Route: <sip:198.18.1.1;lr>\r\n"); ++index)
    ASSERT_LT(index, 5000);
  advance_time(kHour);
  EXPECT_EQ(tracker->get_statistics().leg_count, tracker->get_statistics().admitted_call_count + 1);
}

TEST_F(LegMemoryTest, IdleLegsTakeLessThanHalfTheMemoryAndStillGetTheirMessages) {
  constexpr int kCallCount = 100;
  for (int index = 0; index < kCallCount; ++index)
    ASSERT_TRUE(set_up_call(std::to_string(index), "Record-Route: <sip:198.18.1.1;lr>\r\n"));
  const size_t active_size = tracker->get_statistics().fullest_table.size;
  advance_time(kSecond);
  const size_t idle_size = tracker->get_statistics().fullest_table.size;
  EXPECT_LT(idle_size, active_size / 2);

  const Bytes state = tracker->save_state();
  tracker = make_tracker();
  ASSERT_TRUE(tracker->restore_state(state).ok());
  EXPECT_EQ(tracker->get_statistics().fullest_table.size, idle_size);
  EXPECT_EQ(tracker->save_state(), state);
  for (int index = 0; index < kCallCount; ++index) {
    const TestDialog dialog{.flow = kCallerHop, .call_id = std::to_string(index), .sequence_number = 2};
    EXPECT_EQ(tracker->find_dialog_end(dialog.get_leg(), now), kMaxTimestamp);
    EXPECT_TRUE(send_message(kCallerHop, dialog.format_message("BYE", 0)));
    EXPECT_TRUE(send_message(kCallerHop.get_reverse(), dialog.format_message("BYE", 200)));
  }
  EXPECT_EQ(tracker->get_statistics().leg_count, kCallCount);
  EXPECT_EQ(tracker->get_statistics().active_call_count, 0u);
}

}  // namespace
}  // namespace callcap::test_packets
