#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

using TimedFrame = std::pair<double, Bytes>;
using PacketTimesByKey = std::map<uint32_t, std::vector<uint32_t>>;

std::vector<TimedFrame> make_setup_frames(const Call& call) {
  const Endpoint caller = {call.caller.address, 5060};
  const Endpoint callee = {call.callee.address, 5060};
  return {{0.1, make_udp_frame(caller, callee,
                               as_bytes(make_sip_message(call.id, SipStep::kInvite, call.caller)))},
          {0.2, make_udp_frame(callee, caller,
                               as_bytes(make_sip_message(call.id, SipStep::kAnswer, call.callee)))}};
}

Bytes make_rtp_frame(const Call& call, uint32_t sequence) {
  return make_udp_frame(call.caller, call.callee, make_rtp_packet(7, sequence, 1));
}

PacketTimesByKey cut_tracks(const std::vector<TimedFrame>& frames, size_t block_size) {
  Engine engine({.node = "relay", .interfaces = {{"eth0"}}}, std::make_shared<Topology>());
  std::vector<Observation> block;
  for (const auto& [time, frame] : frames) {
    block.push_back({get_time(time), frame, 0, 0, Direction::kIngress});
    if (block.size() == block_size) engine.add_observations(std::exchange(block, {}));
  }
  engine.add_observations(block);
  engine.finish_input();
  PacketTimesByKey tracks;
  for (const EmittedFragment& fragment : engine.take_output().fragments) {
    if (fragment.record.has_withheld()) continue;
    for (const Track& track : parse_tracks(fragment)) {
      for (const PacketRecord& packet : track.packets) tracks[track.key].push_back(packet.time_offset);
    }
  }
  return tracks;
}

TEST(ReplayEquivalence, TracksDoNotDependOnBlockSize) {
  const Call call = make_call(1);
  std::vector<TimedFrame> frames = make_setup_frames(call);
  for (uint32_t sequence = 0; sequence <= 10; ++sequence)
    frames.emplace_back(1 + 0.02 * sequence, make_rtp_frame(call, sequence));
  // The sender resumes with a repetition of its last packet.
  for (uint32_t sequence = 10; sequence < 20; ++sequence)
    frames.emplace_back(1.5 + 0.001 * sequence, make_rtp_frame(call, sequence));

  const PacketTimesByKey expected = cut_tracks(frames, 1);
  ASSERT_EQ(expected.size(), 3);
  for (const size_t block_size : {2, 3, 32})
    EXPECT_EQ(cut_tracks(frames, block_size), expected) << block_size;
}

TEST(ReplayEquivalence, TrackKeyDoesNotDependOnOtherStreams) {
  const Call call = make_call(1);
  std::vector<TimedFrame> frames = make_setup_frames(call);
  frames.emplace_back(1, make_rtp_frame(call, 0));
  const PacketTimesByKey expected = cut_tracks(frames, 1);
  ASSERT_EQ(expected.size(), 2);

  frames.emplace(frames.end() - 1, 0.5, make_rtp_frame(make_call(2), 0));
  EXPECT_EQ(cut_tracks(frames, 1), expected);
}

TEST(ReplayEquivalence, ReplayHasTheSameBufferSize) {
  Engine engine({.node = "relay", .interfaces = {{"eth0"}}}, std::make_shared<Topology>());
  engine.advance_time(get_time(0));
  engine.take_log_batch();
  const auto restored = *Engine::restore_checkpoint(as_text(engine.save_checkpoint().get_view()));
  const Bytes frame = make_rtp_frame(make_call(1), 0);
  const Observation observation{get_time(1), frame};
  engine.add_observations({&observation, 1});
  engine.set_admission(0.5, 10, "call_limit");
  engine.add_interface({"eth1"});
  engine.advance_time(get_time(2));
  engine.advance_time(get_time(6));

  for (const SharedBytes& piece : engine.take_log_batch())
    ASSERT_TRUE(restored->replay_log_batch(piece).ok());
  EXPECT_EQ(restored->get_statistics().buffered_byte_count, engine.get_statistics().buffered_byte_count);
}

// A checkpoint omits some packets, so the streams of a flood can expire at other times in a replay.
TEST(ReplayEquivalence, ContinuedLogIsReadableIfTheReplayHadOtherTracks) {
  const Call call = make_call(1);
  std::vector<SharedBytes> log;
  const auto add_frame = [](Engine& engine, double time, const Bytes& frame, Direction direction) {
    const Observation observation{get_time(time), frame, 0, 0, direction};
    engine.add_observations({&observation, 1});
  };
  const auto resume_engine = [&](uint32_t extra_track_count) {
    auto engine = std::make_unique<Engine>(EngineOptions{.node = "relay", .interfaces = {{"eth0"}}},
                                           std::make_shared<Topology>());
    for (uint32_t index = 0; index < extra_track_count; ++index)
      add_frame(*engine, 0, make_rtp_frame(make_call(2 + index), 0), Direction::kIngress);
    engine->take_log_batch();
    for (const SharedBytes& piece : log) EXPECT_TRUE(engine->replay_log_batch(piece).ok());
    return engine;
  };
  const auto list_rtp_packets = [](Engine& engine) {
    std::multiset<std::pair<uint32_t, std::array<uint8_t, 8>>> packets;
    engine.finish_input();
    for (const EmittedFragment& fragment : engine.take_output().fragments) {
      for (const Track& track : parse_tracks(fragment)) {
        if (fragment.record.has_withheld() || track.is_signaling) continue;
        for (const PacketRecord& packet : track.packets)
          packets.emplace(packet.time_offset, packet.rtp_prefix);
      }
    }
    return packets;
  };

  std::unique_ptr<Engine> engine;
  uint32_t packet_count = 0;
  for (const uint32_t extra_track_count : {0, 2, 1}) {
    engine = resume_engine(extra_track_count);
    if (log.empty()) {
      for (const auto& [time, frame] : make_setup_frames(call))
        add_frame(*engine, time, frame, Direction::kIngress);
    }
    // The first restart separates a received packet from its forwarded copy.
    for (const uint32_t end = packet_count + 11; packet_count < end; ++packet_count) {
      add_frame(*engine, 1 + 0.01 * packet_count, make_rtp_frame(call, packet_count / 2),
                packet_count % 2 == 0 ? Direction::kIngress : Direction::kEgress);
    }
    std::ranges::copy(engine->take_log_batch(), std::back_inserter(log));
  }
  const auto expected = list_rtp_packets(*engine);
  ASSERT_EQ(expected.size(), packet_count);
  EXPECT_TRUE(list_rtp_packets(*resume_engine(0)) == expected);
}

class RestartInPartitionTest : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, RestartInPartitionTest, ::testing::Values(15, 25, 45));

CallResult restart_relay_in_partition(double restart_time, size_t memory_limit) {
  Fabric fabric(Fabric::Layout::kCluster, memory_limit);
  Call call = make_call(2);
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(1, 4, make_call(1), 100);
  fabric.send_call(14, 48, call, 200);
  fabric.get_node(kProxy).partition = {get_time(5), get_time(50)};
  fabric.run_until(restart_time);

  Fabric::Node& relay = fabric.get_node(kRelay);
  relay.engine = *Engine::restore_checkpoint(as_text(relay.engine->save_checkpoint().get_view()));
  fabric.run_until(100);
  const CallResult result = fabric.check_call(call);
  EXPECT_GT(result.captured_count, 0);
  EXPECT_EQ(result.foreign_count + result.lost_count, 0);
  return result;
}

TEST_P(RestartInPartitionTest, CheckpointKeepsPacketsThatAwaitTheirBinding) {
  const CallResult result = restart_relay_in_partition(GetParam(), EngineOptions{}.memory_limit);
  EXPECT_EQ(result.withheld_count + result.gap_count, 0);
}

TEST_P(RestartInPartitionTest, PacketsThatExceedTheCheckpointAreStoredEarly) {
  const CallResult result = restart_relay_in_partition(GetParam(), 16 << 20);
  EXPECT_EQ(result.withheld_count + result.gap_count, 0);
}

TEST(ReplayEquivalence, OwnerVoidsGapOfLogCopyThatEndsBeforeVerdict) {
  const Call call = make_call(1);
  Fabric owner;
  Fabric mirror;
  for (Fabric* fabric : {&owner, &mirror}) fabric->send_call(9.2, 15, call, 100);
  mirror.run_until(10.1);
  Engine& copy = *mirror.get_node(kGateway).engine;
  copy.finish_input();
  owner.run_until(50);

  // The owner's coverage voids the gaps after the checkpoint at 10 s, through their `log_end`.
  std::ranges::copy_if(copy.take_output().records, std::back_inserter(owner.get_node(kGateway).records),
                       [](const pb::Record& record) {
                         return record.has_gap() && record.gap().range().start() < get_time(10);
                       });
  ASSERT_FALSE(owner.get_records(call, kGateway, pb::Record::kGap).empty());
  expect_exact_call(owner, call);
}

}  // namespace
}  // namespace callcap::testing
