#include "codec/block.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "unit/codec/fragment_equality.h"
#include "unit/codec/sample_call.h"

namespace callcap {
namespace {

// The jitter of the sample call has 22 bits of entropy per packet.
constexpr size_t kMaxNonPayloadSize = kSamplePacketCount * 23 / 8 + 500;

// Returns the size of the block.
size_t expect_round_trip(std::span<const Fragment> fragments) {
  const Bytes block = encode_block(fragments);
  const StatusOr<std::vector<Fragment>> decoded = decode_block(block);
  EXPECT_TRUE(decoded.ok() && have_same_content(*decoded, fragments)) << decoded.status();
  return block.size();
}

std::vector<Fragment> make_call_with_every_section() {
  std::vector<Fragment> fragments;
  for (const SampleAudio audio :
       {SampleAudio::kMuLaw, SampleAudio::kALaw, SampleAudio::kEncrypted, SampleAudio::kDigitalSilence}) {
    std::ranges::move(make_sample_call(audio, 30), std::back_inserter(fragments));
  }
  return fragments;
}

// Applies one random change that keeps the track valid.
void mutate_track(Track& track, size_t payloads_size, std::mt19937& random) {
  if (track.packets.empty()) return;
  const auto packet = track.packets.begin() + static_cast<ptrdiff_t>(random() % track.packets.size());
  PacketRecord& other = track.packets[random() % track.packets.size()];
  switch (random() % 7) {
    case 0:
      track.packets.erase(packet);
      break;
    case 1:
      track.packets.insert(packet, other);
      break;
    case 2:
      std::swap(*packet, other);
      break;
    case 3:
      packet->payload_offset = other.payload_offset;
      packet->payload_size = other.payload_size;
      break;
    case 4:
      track.ip_offset = random() % 20;
      track.header =
          make_random_bytes(random() % 4 == 0 ? 0 : track.ip_offset + 40 + random() % 2 * 20, random);
      break;
    case 5:
      packet->udp_checksum = packet->ip_checksum = random() % 2 * 0xffff;
      break;
    default:
      *packet = load_unaligned<PacketRecord>(make_random_bytes(sizeof(PacketRecord), random).data());
      packet->payload_offset %= payloads_size;
      packet->payload_size %= payloads_size - packet->payload_offset + 1;
  }
}

TEST(BlockTest, EncodesEmptyInput) {
  expect_round_trip({});
  expect_round_trip(std::vector<Fragment>{{}, {.tracks = {{}, {.packets = {{}}}}}});
}

TEST(BlockTest, StoresAnEncryptedPayloadOnceWithLittleOverhead) {
  EXPECT_LT(expect_round_trip(make_sample_call(SampleAudio::kEncrypted)),
            kSamplePacketCount * 160 + kMaxNonPayloadSize);
}

TEST(BlockTest, CompressesBothG711Laws) {
  for (const SampleAudio audio : {SampleAudio::kMuLaw, SampleAudio::kALaw}) {
    EXPECT_LT(expect_round_trip(make_sample_call(audio)), kSamplePacketCount * 85 + kMaxNonPayloadSize);
  }
}

TEST(BlockTest, MatchesObservationsOfDigitalSilence) {
  EXPECT_LT(expect_round_trip(make_sample_call(SampleAudio::kDigitalSilence)), 160 + kMaxNonPayloadSize);
}

TEST(BlockTest, MatchesPacketsWhoseRtpHeaderARelayRewrote) {
  std::vector<Fragment> fragments = make_sample_call(SampleAudio::kMuLaw);
  const size_t original_size = expect_round_trip(fragments);
  for (PacketRecord& packet : fragments[1].tracks[0].packets) {
    store_be16(&packet.rtp_prefix[2], load_be16(&packet.rtp_prefix[2]) + 1234);
    store_be32(&packet.rtp_prefix[4], load_be32(&packet.rtp_prefix[4]) + 567890);
  }
  EXPECT_LT(expect_round_trip(fragments), original_size + 32);
}

TEST(BlockTest, RoundTripsArbitraryRecords) {
  for (uint32_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<Fragment> fragments = make_sample_call(static_cast<SampleAudio>(seed % 4), 1 + random() % 60);
    std::ranges::shuffle(fragments, random);
    for (Fragment& fragment : fragments) {
      for (Track& track : fragment.tracks) {
        for (size_t count = random() % (1 + seed / 8); count > 0; --count)
          mutate_track(track, fragment.payloads.size(), random);
      }
    }
    expect_round_trip(fragments);
  }
}

TEST(BlockTest, RoundTripsTracksThatExceedTheInlineAndScratchMemory) {
  expect_round_trip(make_sample_call(SampleAudio::kALaw, 40 * kSamplePacketCount));
}

TEST(BlockTest, DistinguishesPayloadsWithEqualHashes) {
  // Permuting the words before the last two keeps the sum and the suffix that the hash uses.
  std::array<uint32_t, 8> words = {1, 2, 3, 4, 5, 6, 7, 8};
  Bytes payloads;
  Track track;
  do {
    track.packets.push_back(
        {.payload_offset = static_cast<uint32_t>(payloads.size()), .payload_size = sizeof(words)});
    payloads.resize(payloads.size() + sizeof(words));
    store_unaligned(&payloads[track.packets.back().payload_offset], words);
  } while (std::next_permutation(words.begin(), words.end() - 2));
  Track reversed_track = track;
  std::ranges::reverse(reversed_track.packets);
  expect_round_trip(
      std::vector<Fragment>{{.tracks = {track, reversed_track}, .payloads = SharedBytes(payloads)}});
}

TEST(BlockTest, ReturnsDataLossOrValidFragmentsAfterAnyBitFlip) {
  Bytes block = encode_block(make_sample_call(SampleAudio::kMuLaw, 8));
  for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block[bit / 8] ^= 1 << bit % 8;
    const StatusOr<std::vector<Fragment>> decoded = decode_block(block);
    ASSERT_TRUE(decoded.ok() || absl::IsDataLoss(decoded.status())) << bit;
    for (const Fragment& fragment : decoded.value_or(std::vector<Fragment>()))
      ASSERT_TRUE(parse_fragment(serialize_fragment(fragment)).ok()) << bit;
    block[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(BlockTest, NoBitFlipGivesOtherPackets) {
  const auto list_packets = [](std::vector<Fragment> fragments) {
    std::vector<std::pair<uint32_t, Bytes>> packets;
    for (const Fragment& fragment : fragments) {
      for (const Track& track : fragment.tracks) {
        for (const PacketRecord& packet : track.packets) {
          packets.emplace_back(packet.time_offset, Bytes(get_frame_size(track, packet)));
          write_frame(fragment, track, packet, packets.back().second.data());
        }
      }
    }
    return packets;
  };
  const std::vector<Fragment> fragments = make_sample_call(SampleAudio::kMuLaw, 8);
  Bytes block = encode_block(fragments);
  for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block[bit / 8] ^= 1 << bit % 8;
    const StatusOr<std::vector<Fragment>> decoded = decode_block(block);
    ASSERT_TRUE(!decoded.ok() || list_packets(*decoded) == list_packets(fragments)) << bit;
    block[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(BlockTest, PadsABlockThatWouldExceedTheDecodingBudget) {
  const Track track{.packets = std::vector<PacketRecord>(100'000, {.payload_size = 1})};
  const std::vector<Fragment> fragments = {{.tracks = {track}, .payloads = SharedBytes(Bytes(1))}};
  const size_t size = expect_round_trip(fragments);
  Bytes block = encode_block(fragments);
  ASSERT_EQ(block[size / 2], 0);
  block.resize(size / 2);
  EXPECT_TRUE(absl::IsDataLoss(decode_block(block).status()));
}

TEST(BlockTest, RejectsEveryTruncationAndAnUnknownVersion) {
  Bytes block = encode_block(make_sample_call(SampleAudio::kMuLaw, 20));
  for (size_t size = 0; size < block.size(); ++size) {
    // Without its checksum, it is a block of release 0.5.0.
    if (size == block.size() - 5) continue;
    EXPECT_TRUE(absl::IsDataLoss(decode_block(ByteView(block).first(size)).status())) << size;
  }
  block[0] = 9;
  EXPECT_EQ(get_message(decode_block(block).status()), "block has format version 9, expected 1 to 3");
}

TEST(BlockTest, DecodesTheCommittedVersion1Block) {
  const std::string block = read_text_file("tests/data/block_v1.bin").value();
  EXPECT_TRUE(have_same_content(decode_block(as_bytes(block)).value(), make_call_with_every_section()));
}

TEST(BlockTest, RoundTripsColumnsThatAreShorterThanWhatTheSectionsCarry) {
  for (size_t packet_count = 1; packet_count <= 4; ++packet_count) {
    std::vector<Fragment> fragments;
    for (const SampleAudio audio : {SampleAudio::kMuLaw, SampleAudio::kALaw}) {
      fragments.push_back(make_sample_call(audio, packet_count)[0]);
      fragments.back().tracks.resize(1);
    }
    expect_round_trip(fragments);
  }
}

TEST(BlockTest, EncodesVersion1AsTheCommittedBlock) {
  const std::string expected = read_text_file("tests/data/block_v1.bin").value();
  EXPECT_TRUE(as_text(encode_block(make_call_with_every_section(), {.version = 1})) == expected);
}

}  // namespace
}  // namespace callcap
