#include "slicing/log_scatter.h"

#include <gtest/gtest.h>

#include <random>

#include "fragment/header_layout.h"

namespace callcap {
namespace {

// The time offset, tie rank and payload.
using Packets = std::vector<std::tuple<uint32_t, uint16_t, std::string>>;

// The parameters are the number of tracks, the number of threads, and the longest distance of a copy.
class LogScatterTest : public ::testing::TestWithParam<std::tuple<uint32_t, size_t, uint32_t>> {
 protected:
  static constexpr uint32_t kTracksPerBuilder = 4;

  // A third of the packets repeat an earlier payload, mostly one of another builder.
  void encode_packets(uint32_t track_count, uint32_t max_distance) {
    const Bytes header(header_layout::kIpv4Size + header_layout::kUdpAndRtpSize);
    for (uint32_t track = 0; track < track_count; ++track) encoder.add_track({}, header, {});
    expected.resize(track_count);
    std::vector<log_format::PrefixPredictor> predictors(track_count);
    std::vector<std::pair<std::string, LogEncoder::PayloadLocation>> history;
    std::mt19937 random(1);
    for (uint32_t index = 0; index < 60'000; ++index) {
      const uint32_t track = index < track_count ? index : random() % track_count;
      auto [payload, location] = decltype(history)::value_type{std::to_string(index), {}};
      payload.resize(20 + random() % 200, 'x');
      if (index > 0 && random() % 3 == 0)
        std::tie(payload, location) = history[index - 1 - random() % std::min(index, max_distance)];
      if (index - location.ordinal > max_distance) location = {};
      history.emplace_back(payload, encoder.append_rtp(track, index / 3, {.prefix = index}, predictors[track],
                                                       as_bytes(payload), location));
      expected[track].emplace_back(index / 3, index % 3, payload);
    }
  }

  BufferPool pool;
  LogEncoder encoder{pool};
  std::vector<Packets> expected;  // By track.
};

TEST_P(LogScatterTest, EachTrackGetsItsPackets) {
  const auto [track_count, thread_count, max_distance] = GetParam();
  encode_packets(track_count, max_distance);
  const std::vector<CaptureInterface> interfaces = {{"eth0"}};
  LogScatter scatter(encoder.finish_slice(0), interfaces);
  BufferArena arena(pool);
  std::vector<FragmentBuilder> builders(track_count / kTracksPerBuilder);
  for (FragmentBuilder& builder : builders) builder.payloads.set_arena(arena);
  // Track 0 is discarded, but can have the originals of copies.
  for (uint32_t track = 1; track < track_count; ++track)
    scatter.set_builder(track, track, builders[track / kTracksPerBuilder], LogScatter::Role::kDeferred);
  scatter.add_tracks();
  scatter.scatter_log(thread_count);

  std::vector<Packets> actual(track_count);
  for (FragmentBuilder& builder : builders) {
    const SharedBytes payloads = builder.payloads.take_payloads().concatenate_pieces();
    for (const Track& track : builder.tracks) {
      for (const PacketRecord& packet : track.packets) {
        actual[track.key].emplace_back(
            packet.time_offset, packet.tie_rank,
            as_text(payloads.get_view().subspan(packet.payload_offset, packet.payload_size)));
      }
    }
  }
  expected[0].clear();
  EXPECT_TRUE(actual == expected);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LogScatterTest,
                         ::testing::Combine(::testing::Values(40, 8000), ::testing::Values(1, 3),
                                            ::testing::Values(64, 32'000)));

}  // namespace
}  // namespace callcap
