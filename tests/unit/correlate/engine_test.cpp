#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

SharedBytes take_joined_batch(Engine& engine) {
  Bytes batch;
  for (const SharedBytes& piece : engine.take_log_batch())
    batch.insert(batch.end(), piece.data(), piece.data() + piece.size());
  return SharedBytes(std::move(batch));
}

// Returns the hashes of the fragments from `first_slice` on, in order.
std::vector<uint64_t> hash_fragments(const std::vector<EmittedFragment>& fragments, int64_t first_slice) {
  std::vector<uint64_t> hashes;
  for (const EmittedFragment& emitted : fragments) {
    const pb::Record& record = emitted.record;
    if ((record.has_withheld() ? record.withheld() : record.fragment()).slice() < first_slice) continue;
    const SerializedFragment& serialized = emitted.content;
    hashes.push_back(hash_bytes(serialized.tracks.get_view(),
                                hash_bytes(serialized.payloads.concatenate_pieces().get_view(),
                                           hash_text(emitted.record.SerializeAsString()))));
  }
  return hashes;
}

// The leg, slice, track key, time offset and frame of a packet.
using TrackPacket = std::tuple<LegId, int64_t, uint32_t, uint32_t, Bytes>;

std::set<TrackPacket> list_track_packets(std::span<const EmittedFragment> fragments) {
  std::set<TrackPacket> packets;
  for (const EmittedFragment& emitted : fragments) {
    const Fragment fragment = parse_fragment(emitted.content).value();
    for (const Track& track : fragment.tracks) {
      std::set<TrackPacket> track_packets;
      for (const PacketRecord& packet : track.packets) {
        Bytes frame(get_frame_size(track, packet));
        write_frame(fragment, track, packet, frame.data());
        track_packets.emplace(fragment.leg, fragment.slice, track.key, packet.time_offset, std::move(frame));
      }
      EXPECT_EQ(track_packets.size(), track.packets.size());
      packets.merge(track_packets);
    }
  }
  return packets;
}

// Sends calls that reuse three sets of relay and gateway ports within a second, with NAT and stale senders.
std::vector<Call> send_random_calls(Fabric& fabric, uint32_t seed) {
  std::mt19937 random(seed);
  const auto draw_duration = [&](int maximum_packet_count) {
    return 0.02 * (1 + random() % maximum_packet_count);
  };
  std::vector<Call> calls;
  for (int port_index = 1; port_index <= 3; ++port_index) {
    for (double start = draw_duration(50) + port_index * 0.001; start < 25;) {
      Call call = make_call(port_index);
      call.id = fmt::format("call{}", calls.size());
      call.caller_public = make_endpoint("198.19.1.1", 40000 + 2 * calls.size());
      if (random() % 2 == 0) call.caller = call.caller_public;
      const uint32_t ssrc = 10 * calls.size();
      const double end = start + 0.7 + draw_duration(300);
      fabric.send_call(start, end, call, ssrc);
      start = end + 0.04 + draw_duration(50);
      const double stale_end = random() % 2 == 0 ? end : start + draw_duration(30);
      fabric.send_rtp(end, std::min(stale_end, start + 0.32), {{call.caller_public, call.access}}, ssrc,
                      call.id);
      fabric.send_rtp(start + 0.32, stale_end, get_caller_route(call), ssrc, call.id);
      calls.push_back(call);
    }
  }
  return calls;
}

class RandomTrafficTest : public ::testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(, RandomTrafficTest, ::testing::Range(1u, 6u));

TEST_P(RandomTrafficTest, EveryCallIsExact) {
  for (const Fabric::Layout layout : {Fabric::Layout::kCluster, Fabric::Layout::kSingleFile}) {
    Fabric fabric(layout);
    const std::vector<Call> calls = send_random_calls(fabric, GetParam());
    fabric.run_until(50);
    for (const Call& call : calls) expect_exact_call(fabric, call);
  }
}

TEST_P(RandomTrafficTest, EveryCallIsExactAfterAPartitionOfTheProxy) {
  Fabric fabric;
  const std::vector<Call> calls = send_random_calls(fabric, GetParam());
  fabric.get_node(kProxy).partition = {get_time(8), get_time(22)};
  fabric.run_until(90);
  for (const Call& call : calls) expect_exact_call(fabric, call);
}

TEST_P(RandomTrafficTest, StoredFragmentsEqualEmittedFragments) {
  Fabric emitting(Fabric::Layout::kSingleFile);
  Fabric storing(Fabric::Layout::kSingleFile);
  std::vector<SerializedFragment> contents;
  const auto store_fragment = [&](const SerializedFragment& content) {
    contents.push_back(content);
    return contents.size() - 1;
  };
  Fabric::Node& node = storing.get_node(kRelay);
  node.engine = std::make_unique<Engine>(
      EngineOptions{.node = "file", .interfaces = {{"eth0"}}, .store_fragment = store_fragment},
      storing.get_topology());
  node.engine->advance_time(get_time(0));
  for (Fabric* fabric : {&emitting, &storing}) {
    send_random_calls(*fabric, GetParam());
    fabric->run_until(50);
  }

  ASSERT_FALSE(contents.empty());
  ASSERT_EQ(node.fragments.size(), contents.size());
  for (EmittedFragment& emitted : node.fragments) {
    EXPECT_EQ(emitted.get_size(), 0);
    emitted.content = contents.at(emitted.storage_key);
  }
  EXPECT_EQ(hash_fragments(node.fragments, 0), hash_fragments(emitting.get_node(kRelay).fragments, 0));
}

TEST_P(RandomTrafficTest, ReplayFromAnyCheckpointGivesSameFragments) {
  struct CaptureLog {
    std::vector<SharedBytes> batches;
    std::map<Timestamp, std::pair<std::string, size_t>> checkpoints;  // With the index of the next batch.
    std::map<Timestamp, size_t> fragment_counts;                      // At each checkpoint.
  };
  std::map<std::string_view, CaptureLog> logs = {{kProxy, {}}, {kRelay, {}}, {kGateway, {}}};
  Fabric fabric;
  send_random_calls(fabric, GetParam());
  fabric.get_node(GetParam() % 2 == 0 ? kProxy : kRelay).partition = {get_time(8),
                                                                      get_time(8 + 3 * GetParam())};
  const auto write_logs = [&](Timestamp now) {
    for (auto& [address, log] : logs) {
      Engine& engine = *fabric.get_node(address).engine;
      log.batches.push_back(take_joined_batch(engine));
      log.fragment_counts[now] = fabric.get_node(address).fragments.size();
      if (now % kSliceDuration == 0)
        log.checkpoints[now] = {std::string(as_text(engine.save_checkpoint().get_view())),
                                log.batches.size()};
    }
  };
  write_logs(get_time(0));
  fabric.run_until(50, write_logs);

  for (const auto& [address, log] : logs) {
    const std::vector<EmittedFragment>& expected = fabric.get_node(address).fragments;
    ASSERT_FALSE(expected.empty());
    const std::set<TrackPacket> expected_packets = list_track_packets(expected);
    for (const auto& [time, checkpoint] : log.checkpoints) {
      const auto engine = Engine::restore_checkpoint(checkpoint.first);
      ASSERT_TRUE(engine.ok()) << engine.status();
      for (const SharedBytes& batch : std::span(log.batches).subspan(checkpoint.second)) {
        ASSERT_EQ((*engine)->replay_log_batch(batch), absl::OkStatus());
      }
      EXPECT_TRUE((*engine)->take_log_batch().empty());
      const std::vector<EmittedFragment> replayed = (*engine)->take_output().fragments;
      EXPECT_EQ(hash_fragments(replayed, get_slice(time)), hash_fragments(expected, get_slice(time)))
          << address << " from " << format_time(time);
      // The checkpoint has undecided packets of earlier slices. Each must get the same owner and track.
      const std::set<TrackPacket> replayed_packets = list_track_packets(replayed);
      EXPECT_TRUE(std::ranges::includes(expected_packets, replayed_packets))
          << address << " from " << format_time(time);
      // The replay of the previous file cuts the slice before the checkpoint.
      std::set<TrackPacket> later_packets =
          list_track_packets(std::span(expected).subspan(log.fragment_counts.at(time)));
      std::erase_if(later_packets, [slice = get_slice(time)](const TrackPacket& packet) {
        return std::get<1>(packet) == slice - 1;
      });
      EXPECT_TRUE(std::ranges::includes(replayed_packets, later_packets))
          << address << " from " << format_time(time);
    }
  }
}

TEST_P(RandomTrafficTest, EngineContinuesItsLogAfterEveryRestart) {
  Fabric fabric;
  const std::vector<Call> calls = send_random_calls(fabric, GetParam());
  Fabric::Node& relay = fabric.get_node(kRelay);
  relay.engine->take_log_batch();
  const std::string checkpoint = std::string(as_text(relay.engine->save_checkpoint().get_view()));
  std::vector<SharedBytes> batches;
  fabric.run_until(50, [&](Timestamp) {
    batches.push_back(take_joined_batch(*relay.engine));
    if (batches.size() % (70 + GetParam()) != 0) return;
    relay.engine = *Engine::restore_checkpoint(checkpoint);
    for (const SharedBytes& batch : batches)
      ASSERT_EQ(relay.engine->replay_log_batch(batch), absl::OkStatus());
    relay.fragments.clear();
  });
  for (const Call& call : calls) expect_exact_call(fabric, call);
}

TEST(EngineTest, RelayStoresForwardedPayloadOnce) {
  Fabric fabric;
  fabric.send_call(1, 20, make_call(1), 10);
  fabric.run_until(10);
  Fabric::Node& relay = fabric.get_node(kRelay);
  EXPECT_TRUE(relay.engine->take_log_batch().empty());
  fabric.run_until(15);
  EXPECT_LT(take_joined_batch(*relay.engine).size(), 1000 * (80 + 16));
  fabric.run_until(17);
  ASSERT_EQ(relay.fragments.size(), 3);
  EXPECT_EQ(relay.fragments.back().content.payloads.size(), 500 * 160 + 4 * 74);
}

TEST(EngineTest, LargeSliceIsCutOverSeveralTicks) {
  Fabric fabric(Fabric::Layout::kSingleFile);
  for (int number = 1; number <= 20; ++number) {
    const Call call = make_call(number);
    fabric.start_call(0, call);
    for (uint32_t index = 0; index < 2000; ++index) {
      fabric.send_udp(1 + index * 0.001, get_caller_route(call), make_rtp_packet(number, index, number, 500),
                      call.id);
    }
  }
  fabric.run_until(7);
  EXPECT_EQ(fabric.get_node(kRelay).complete_times.back(), get_time(0));
  fabric.run_until(8);
  EXPECT_EQ(fabric.get_node(kRelay).complete_times.back(), get_time(5));
  for (const int number : {1, 20}) expect_exact_call(fabric, make_call(number));
}

TEST(EngineTest, StreamRecordsHoldStatisticsAndEvidence) {
  Fabric fabric;
  Call call = make_call(1);
  call.caller_public = make_endpoint("198.19.1.1", 40000);
  fabric.start_call(1, call);
  fabric.send_rtp(2, 4, get_caller_route(call), 10, call.id);
  fabric.send_rtp(4.1, 6, get_caller_route(call), 10, call.id);
  fabric.send_udp(5, {{make_endpoint("198.19.1.1", 45555), make_endpoint(kRelay, call.access.port + 1)}},
                  make_rtcp_packet(10, 7), call.id);
  fabric.run_until(7);
  fabric.finish_input();
  expect_exact_call(fabric, call);

  const std::vector<pb::Record> records = fabric.get_records(call, kRelay, pb::Record::kStream);
  ASSERT_EQ(records.size(), 3);
  const pb::StreamRecord& ingress = records[0].stream();
  EXPECT_EQ(ingress.packet_count(), 195);
  EXPECT_EQ(ingress.byte_count(), 195 * 214);
  EXPECT_EQ(ingress.lost_packet_count(), 5);
  EXPECT_EQ(ingress.forwarded_packet_count(), 195);
  EXPECT_EQ(ingress.jitter(), 0);
  EXPECT_THAT(ingress.codec(), ::testing::StartsWith("PCMU"));
  EXPECT_EQ(ingress.sender(), pb::StreamRecord::CALLER);
  EXPECT_EQ(decode_endpoint(ingress.sdp_address()), call.caller);
  EXPECT_EQ(ingress.evidence(), "signaling_address");
  EXPECT_EQ(records[1].stream().evidence(), "forwarded_copy");
  EXPECT_EQ(records[2].stream().rtcp().cumulative_lost(), 7);
  const std::vector<pb::Record> downstream = fabric.get_records(call, kGateway, pb::Record::kStream);
  ASSERT_EQ(downstream.size(), 1);
  EXPECT_EQ(downstream[0].stream().evidence(), "upstream");
  EXPECT_EQ(downstream[0].stream().sender(), pb::StreamRecord::CALLER);
}

TEST(EngineTest, OnlyProxiesWithRecentBindingsSendWatermarks) {
  Fabric fabric;
  // The nodes announce their roles at their start and in the first call.
  fabric.send_call(1, 2, make_call(2), 20);
  fabric.run_until(100);
  for (const std::string_view node : {kProxy, kOtherProxy, kRelay, kGateway})
    fabric.get_node(node).sent_updates.clear();
  fabric.send_call(101, 160, make_call(1), 10);
  fabric.run_until(400);
  EXPECT_LT(fabric.get_node(kRelay).sent_updates.size(), 10);
  EXPECT_LT(fabric.get_node(kGateway).sent_updates.size(), 10);
  EXPECT_TRUE(fabric.get_node(kOtherProxy).sent_updates.empty());
  const std::vector<AddressedPeerUpdate>& updates = fabric.get_node(kProxy).sent_updates;
  EXPECT_EQ(std::ranges::count(updates, kOtherRelay, &AddressedPeerUpdate::destination), 0);
  EXPECT_NEAR(std::ranges::count(updates, kRelay, &AddressedPeerUpdate::destination), 90, 30);
}

TEST(EngineTest, EqualTimesKeepCaptureOrder) {
  Fabric fabric(Fabric::Layout::kSingleFile);
  const Call call = make_call(1);
  fabric.start_call(1, call);
  for (uint32_t index = 0; index < 6; ++index) {
    fabric.send_udp(6, {{call.caller, call.access}}, make_rtp_packet(index % 2, index / 2, index, index),
                    call.id);
  }
  fabric.run_until(20);
  std::map<uint16_t, uint32_t> sizes_by_rank;
  for (const Track& track : parse_tracks(fabric.get_node(kRelay).fragments.back())) {
    for (const PacketRecord& packet : track.packets) sizes_by_rank[packet.tie_rank] = packet.payload_size;
  }
  ASSERT_EQ(sizes_by_rank.size(), 6);
  for (const auto& [rank, size] : sizes_by_rank) EXPECT_EQ(rank, size);
}

TEST(EngineTest, EqualTimesKeepCaptureOrderAcrossLegs) {
  Fabric fabric;
  Call root = make_call(1);
  root.access.address = root.core.address = *parse_ip_address(kOtherRelay);
  fabric.send_sip(1, root, SipStep::kInvite);
  fabric.send_sip(1.3, root, SipStep::kAnswer);
  for (uint32_t index = 0; index < 2; ++index) {
    Call child = make_call(2 + static_cast<int>(index));
    child.id = root.id + "-b2b_" + std::to_string(index);
    fabric.start_call(2 + index, child);
    fabric.drop_ingress_packets(kProxy, 2 + index, 2.001 + index);
    fabric.send_udp(6, {{child.core, child.callee}}, make_rtp_packet(index, 0, index, index), child.id);
  }
  fabric.run_until(20);
  const std::vector<EmittedFragment>& fragments = fabric.get_node(kRelay).fragments;
  ASSERT_EQ(fragments.size(), 2);
  for (const EmittedFragment& emitted : fragments) {
    const PacketRecord packet = parse_tracks(emitted).at(0).packets.at(0);
    EXPECT_EQ(packet.tie_rank, packet.payload_size);
  }
}

TEST(EngineTest, TimeJumpEmitsEverything) {
  Fabric fabric(Fabric::Layout::kSingleFile);
  fabric.send_call(1, 3, make_call(1), 10);
  fabric.run_until(4);
  Engine& engine = *fabric.get_node(kRelay).engine;
  const Timestamp later = get_time(0) + 10000 * kDay;
  engine.advance_time(later);
  const EngineOutput output = engine.take_output();
  EXPECT_EQ(output.fragments.size(), 1);
  EXPECT_EQ(output.complete_until, later - kSliceDuration);
  EXPECT_EQ(engine.get_statistics().active_stream_count, 0);
}

TEST(EngineTest, DamagedCheckpointAndBatchAreRefused) {
  Fabric fabric;
  Engine& engine = *fabric.get_node(kRelay).engine;
  engine.take_log_batch();
  std::string checkpoint = std::string(as_text(engine.save_checkpoint().get_view()));
  fabric.send_call(1, 3, make_call(1), 10);
  fabric.run_until(4);
  const SharedBytes batch = take_joined_batch(engine);
  const auto restored = Engine::restore_checkpoint(checkpoint);
  EXPECT_FALSE((*restored)->replay_log_batch(batch.get_subrange(0, batch.size() - 1)).ok());
  checkpoint[checkpoint.size() / 2] ^= 1;
  EXPECT_FALSE(Engine::restore_checkpoint(checkpoint).ok());
  EXPECT_FALSE(Engine::restore_checkpoint("").ok());
}

}  // namespace
}  // namespace callcap::testing
