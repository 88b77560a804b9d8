#include <gmock/gmock.h>

#include "store/packed_fragment.h"
#include "store/schedule.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

constexpr uint32_t kPayloadSize = 160;
constexpr uint32_t kPacketCount = 250;
constexpr size_t kStreamSize = size_t{kPacketCount} * kPayloadSize;
constexpr uint64_t kCall = 7;
constexpr int kMaxHopCount = 4;

std::string get_hop_name(int hop) { return "hop" + std::to_string(hop); }

// The stream from `source` to the next hop.
Track make_track(int source, Direction direction) {
  Track track{
      .key = 2U * source, .interface = {"core", kLinkTypeRawIp}, .direction = direction, .header = Bytes(40)};
  track.header[0] = 0x45;
  store_be32(&track.header[12], 0xc6120000 + source);
  store_be32(&track.header[16], 0xc6120000 + source + 1);
  store_be32(&track.header[20], source);
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    PacketRecord& packet =
        track.packets.emplace_back(PacketRecord{index * 20'000, index * kPayloadSize, kPayloadSize});
    packet.rtp_prefix = {0x80, 96};
    store_be16(&packet.rtp_prefix[2], index);
    store_be32(&packet.rtp_prefix[4], index * kPayloadSize);
  }
  return track;
}

// Hops 1 to `hop_count - 1` forward one stream, and the last hop receives it.
std::vector<Fragment> make_fragments(int hop_count, int64_t slice) {
  std::vector<Fragment> fragments;
  for (int hop = 1; hop <= hop_count; ++hop) {
    Fragment& fragment =
        fragments.emplace_back(Fragment{.leg = {kCall, kCall},
                                        .node = get_hop_name(hop),
                                        .slice = slice,
                                        .tracks = {make_track(hop - 1, Direction::kIngress)},
                                        .payloads = SharedBytes(make_random_bytes(kStreamSize, slice))});
    if (hop < hop_count) fragment.tracks.push_back(make_track(hop, Direction::kEgress));
  }
  return fragments;
}

Fragment make_signaling(int64_t slice) {
  Fragment signaling = make_fragments(1, slice).front();
  signaling.node = get_hop_name(kMaxHopCount);
  signaling.tracks = {{.key = 1, .interface = {"core"}, .is_signaling = true, .packets = {{0, 0, 100}}}};
  return signaling;
}

class DataPathTest : public testing::Test {
 protected:
  explicit DataPathTest(const std::set<int>& store_hops = {1, 2, 3, 4}, int remote_hop = 0) {
    for (int hop = 1; hop <= kMaxHopCount; ++hop) {
      pb::NodeInfo info;
      info.set_name(get_hop_name(hop));
      info.set_is_sniffer(true);
      info.add_addresses()->set_address("198.18.0." + std::to_string(hop));
      if (hop == remote_hop) info.set_site("remote");
      if (store_hops.contains(hop)) {
        cluster.add_store(info);
      } else {
        cluster.add_client(info);
      }
    }
    cluster.run_for(2 * kSliceDuration);
  }

  void start_writes(const std::vector<Fragment>& fragments) {
    for (const Fragment& fragment : fragments)
      cluster.start_write(fragment, {.is_live = true, .rtp_routes = list_rtp_routes(fragment.tracks)});
  }

  double get_block_count(int hop) { return cluster.sum_metric("store_blocks_total", get_hop_name(hop)); }

  void expect_one_block_per_slice(int slice_count, int requested_count) {
    cluster.finish_writes();
    EXPECT_TRUE(cluster.are_all_readable());
    EXPECT_LT(cluster.get_max_acknowledgement_delay(), 5 * kSecond);
    EXPECT_EQ(cluster.sum_metric("store_blocks_total"), slice_count);
    EXPECT_LT(cluster.sum_metric("store_block_bytes_total"), 1.1 * kStreamSize * slice_count);
    EXPECT_EQ(cluster.sum_metric("store_requested_fragments_total"), requested_count);
  }

  StoreCluster cluster{8};
};

TEST_F(DataPathTest, NodesOfOneCallAgreeOnAnEncoderAndSendNoPayloads) {
  int slice_count = 0;
  for (int hop_count = 1; hop_count <= kMaxHopCount; ++hop_count) {
    const double initial_size = cluster.sum_metric("store_fragment_bytes_total");
    start_writes(make_fragments(hop_count, cluster.run_until_emission()));
    expect_one_block_per_slice(++slice_count, 0);
    EXPECT_LT(cluster.sum_metric("store_fragment_bytes_total") - initial_size,
              kStreamSize * (1.3 + 0.12 * hop_count));
  }
  EXPECT_EQ(get_block_count(1), 2);
  EXPECT_EQ(get_block_count(2) + get_block_count(3), 2);
  EXPECT_EQ(cluster.sum_metric("store_packed_fragments_total"), 1 + 2 + 3);
}

TEST_F(DataPathTest, SignalingFollowsTheMediaOfItsCall) {
  const std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
  cluster.start_write(make_signaling(fragments[0].slice),
                      {.is_live = true, .media_nodes = {get_hop_name(2)}});
  start_writes(fragments);
  expect_one_block_per_slice(1, 0);
}

TEST_F(DataPathTest, ReorderingAndLossTowardsTheLowerRankNeedNoPayloads) {
  std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
  std::vector<PacketRecord>& packets = fragments[1].tracks[0].packets;
  packets.erase(packets.begin() + 20, packets.begin() + 70);
  std::swap(packets[100], packets[105]);
  std::swap(packets[100].time_offset, packets[105].time_offset);
  start_writes(fragments);
  expect_one_block_per_slice(1, 0);
}

TEST_F(DataPathTest, RequestsPacketThatOnlyTheLowerRankCaptured) {
  std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
  for (Track& track : fragments[0].tracks) track.packets.erase(track.packets.begin() + 100);
  start_writes(fragments);
  expect_one_block_per_slice(1, 1);
}

TEST_F(DataPathTest, RequestsPayloadThatChangedBetweenNodes) {
  std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
  Bytes changed = make_random_bytes(kStreamSize, fragments[1].slice);
  changed[kStreamSize / 2] ^= 1;
  fragments[1].payloads = SharedBytes(changed);
  start_writes(fragments);
  expect_one_block_per_slice(1, 1);
}

TEST_F(DataPathTest, BusyRelayEncodesItsCalls) {
  const std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
  FragmentOrigin origin{.is_live = true, .rtp_routes = list_rtp_routes(fragments[0].tracks)};
  origin.rtp_routes.resize(8000, origin.rtp_routes[0]);
  cluster.start_write(fragments[0], origin);
  start_writes({fragments[1]});
  expect_one_block_per_slice(1, 0);
  EXPECT_EQ(get_block_count(1), 1);
  EXPECT_EQ(cluster.sum_metric("store_packed_fragments_total"), 1);
}

TEST_F(DataPathTest, NewCallOfALateRelayGetsOneBlock) {
  for (const size_t track_count : {4, 8000}) {
    for (const bool has_gateway : {false, true}) {
      const auto start_relay_write = [&](const Fragment& fragment) {
        FragmentOrigin origin{.is_live = true, .rtp_routes = list_rtp_routes(fragment.tracks)};
        origin.rtp_routes.resize(track_count, origin.rtp_routes[0]);
        cluster.start_write(fragment, origin);
      };
      Fragment earlier_call = make_fragments(1, cluster.run_until_emission()).front();
      earlier_call.leg = {kCall + 1, kCall + 1};
      start_relay_write(earlier_call);
      cluster.finish_writes();
      const double block_count = cluster.sum_metric("store_blocks_total");

      const std::vector<Fragment> fragments =
          make_fragments(has_gateway ? 2 : 1, cluster.run_until_emission());
      FragmentOrigin proxy_origin{.is_live = true, .media_nodes = {get_hop_name(1)}};
      if (has_gateway) {
        proxy_origin.media_nodes.push_back(get_hop_name(2));
        start_writes({fragments[1]});
      }
      cluster.start_write(make_signaling(fragments[0].slice), proxy_origin);
      cluster.run_for(kSecond);
      start_relay_write(fragments[0]);
      cluster.finish_writes();
      EXPECT_EQ(cluster.sum_metric("store_blocks_total"), block_count + 1)
          << track_count << " " << has_gateway;
    }
  }
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST_F(DataPathTest, EncoderWaitsForASenderThatWasLateBefore) {
  constexpr int kSliceCount = 6;
  for (int count = 0; count < kSliceCount; ++count) {
    const std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
    start_writes({fragments[0]});
    cluster.run_for(1600 * kMillisecond);
    start_writes({fragments[1]});
  }
  cluster.finish_writes();
  EXPECT_TRUE(cluster.are_all_readable());
  // In the first slice the nodes do not agree on the encoder, and in the second it does not wait yet.
  EXPECT_EQ(cluster.sum_metric("store_blocks_total"), kSliceCount + 2);
}

TEST_F(DataPathTest, EncoderDoesNotWaitForALegThatHasEnded) {
  std::vector<Fragment> fragments = make_fragments(2, cluster.run_until_emission());
  start_writes({fragments[0], fragments[0], fragments[1]});
  start_writes(make_fragments(2, cluster.run_until_emission()));
  cluster.finish_writes();
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), kMaxSliceEncodeDelay);
}

TEST_F(DataPathTest, EncoderDoesNotWaitForANodeWhoseStreamHasEnded) {
  start_writes(make_fragments(2, cluster.run_until_emission()));
  start_writes(make_fragments(1, cluster.run_until_emission()));
  cluster.finish_writes();
  EXPECT_EQ(get_block_count(1), 2);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), kMaxSliceEncodeDelay);
}

class DataPathWithoutStoreRoleTest : public DataPathTest {
 protected:
  DataPathWithoutStoreRoleTest() : DataPathTest(std::set<int>()) {}
};

TEST_F(DataPathWithoutStoreRoleTest, OneNodeSendsThePayloads) {
  start_writes(make_fragments(3, cluster.run_until_emission()));
  expect_one_block_per_slice(1, 0);
  EXPECT_LT(cluster.sum_metric("store_fragment_bytes_total"), 1.6 * kStreamSize);
}

class DataPathWithSitesTest : public DataPathTest {
 protected:
  DataPathWithSitesTest() : DataPathTest({1, 2, 3, 4}, 2) {
    pb::NodeInfo info;
    info.set_site("remote");
    for (int count = 0; count < 3; ++count) cluster.add_store(info);
    cluster.run_for(2 * kSliceDuration);
  }
};

TEST_F(DataPathWithSitesTest, NoFragmentLeavesItsSite) {
  start_writes(make_fragments(2, cluster.run_until_emission()));
  cluster.finish_writes();
  EXPECT_TRUE(cluster.are_all_readable());
  for (const int hop : {1, 2}) EXPECT_EQ(cluster.sum_metric("store_fragments_total", get_hop_name(hop)), 1);
  EXPECT_EQ(cluster.sum_metric("store_packed_fragments_total"), 0);
}

class DataPathFaultTest : public DataPathTest,
                          public testing::WithParamInterface<std::tuple<std::string, int>> {};

TEST_P(DataPathFaultTest, StoresTheFragmentsOfTheSurvivors) {
  const auto& [failed_node, delay_milliseconds] = GetParam();
  std::vector<Fragment> fragments = make_fragments(3, cluster.run_until_emission());
  // The encoder has to request this packet from hop 3.
  std::vector<PacketRecord>& packets = fragments[1].tracks[1].packets;
  packets.erase(packets.begin() + 100);
  start_writes(fragments);
  cluster.run_for(delay_milliseconds * kMillisecond);
  cluster.get_node(failed_node).lose_power();
  cluster.get_writes().remove_if([&](const StoreCluster::Write& write) {
    return write.fragment.node == std::get<std::string>(GetParam()) && !write.location;
  });
  cluster.finish_writes();
  EXPECT_TRUE(cluster.are_all_readable());
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 12 * kSecond);
}

// The encoder, hop2, has all fragments after 1.1 s, and starts to encode after 1.4 s.
INSTANTIATE_TEST_SUITE_P(AtEachStep, DataPathFaultTest,
                         testing::Combine(testing::Values("hop1", "hop2", "hop3"),
                                          testing::Values(0, 100, 300, 700, 1300, 1401, 1403, 1410, 1500,
                                                          1700)));

TEST(PackedFragmentTest, RestoresEveryFieldAndRefusesTruncatedInput) {
  Fragment fragment = make_fragments(2, 5).front();
  for (Track& track : fragment.tracks) {
    for (PacketRecord& packet : track.packets) {
      packet = load_unaligned<PacketRecord>(
          make_random_bytes(sizeof(packet), packet.time_offset % 3'000'000).data());
      packet.payload_offset %= kStreamSize / 2;
      packet.payload_size %= 20;
    }
  }
  SerializedFragment packed = pack_fragment(serialize_fragment(fragment), {}, {1}).value();
  Fragment restored = restore_fragments({&packed, 1}).at(0).value();
  const auto take_payloads = [](Fragment& source) {
    std::vector<std::string> payloads;
    for (Track& track : source.tracks) {
      for (PacketRecord& packet : track.packets)
        payloads.emplace_back(as_text(source.payloads.get_view())
                                  .substr(std::exchange(packet.payload_offset, 0), packet.payload_size));
    }
    return payloads;
  };
  EXPECT_EQ(take_payloads(restored), take_payloads(fragment));
  EXPECT_EQ(restored.tracks, fragment.tracks);
  while (packed.tracks.size() > 1) {
    packed.tracks = packed.tracks.get_subrange(0, packed.tracks.size() * 9 / 10);
    EXPECT_FALSE(restore_fragments({&packed, 1}).at(0).ok());
  }
}

}  // namespace
}  // namespace callcap
