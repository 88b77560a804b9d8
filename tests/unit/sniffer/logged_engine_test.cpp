#include "sniffer/logged_engine.h"

#include <gtest/gtest.h>

#include "unit/correlate/packet_builder.h"

namespace callcap::testing {
namespace {

// The parameter is the number of slices between kFirstSlice and the last checkpoint.
class LoggedEngineTest : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, LoggedEngineTest, ::testing::Values(0, 1));

TEST_P(LoggedEngineTest, OnlyGapsAfterTheLastCheckpointDependOnTheEndOfTheLog) {
  constexpr int64_t kFirstSlice = 360'000'000;
  constexpr Timestamp kBoundary = get_slice_start(kFirstSlice + 1);
  const Endpoint local_media = make_endpoint("198.18.0.1", 30000);
  const auto topology = std::make_shared<Topology>();
  topology->add_address(local_media.address, {"gateway", local_media.address});
  pb::BatchMetadata metadata;
  metadata.set_end_time(get_slice_start(kFirstSlice));
  LoggedEngine engine({.node = "gateway", .interfaces = {{"eth0"}}}, topology, metadata);
  const auto add_packet = [&](Timestamp time, Direction direction, const Bytes& frame) {
    const Observation observation{.time = time, .frame = frame, .direction = direction};
    engine.get_engine().add_observations({&observation, 1});
  };

  add_packet(kBoundary - 2 * kSecond, Direction::kEgress,
             make_udp_frame(make_endpoint("198.18.0.1", 5060), make_endpoint("198.18.9.9", 5060),
                            as_bytes(make_sip_message("call", SipStep::kInvite, local_media))));
  // Nothing links the sender of these packets to the call.
  for (const uint32_t sequence : {0, 1}) {
    add_packet(
        kBoundary - 10 * kMillisecond + sequence * 20 * kMillisecond, Direction::kIngress,
        make_udp_frame(make_endpoint("198.18.7.7", 4000), local_media, make_rtp_packet(1, sequence, 1)));
  }
  metadata.set_end_time(kBoundary + 100 * kMillisecond);
  engine.take_immediate_output();
  engine.finish_batch(metadata);

  std::map<int64_t, Timestamp> log_ends_by_slice;
  for (const pb::Record& record : engine.finish_input(get_slice_start(kFirstSlice + GetParam())).records) {
    if (record.has_gap()) log_ends_by_slice[get_slice(record.gap().range().start())] = record.gap().log_end();
  }
  EXPECT_EQ(log_ends_by_slice,
            (std::map<int64_t, Timestamp>{{kFirstSlice, GetParam() == 0 ? metadata.end_time() : 0},
                                          {kFirstSlice + 1, metadata.end_time()}}));
}

}  // namespace
}  // namespace callcap::testing
