#include <gtest/gtest.h>

#include "base/files.h"
#include "codec/block.h"
#include "codec/srtp_key_cache.h"
#include "corpus.h"
#include "protocol/srtp.h"
#include "traffic/g711.h"
#include "unit/codec/fragment_equality.h"
#include "unit/codec/sample_call.h"

namespace callcap {
namespace {

constexpr size_t kSamplesPerSlice = 40'000;
constexpr Duration kSampleDuration = kSliceDuration / kSamplesPerSlice;
constexpr SrtpKey kCounterModeKey = {.cipher_key_size = 16, .tag_size = 10, .key_and_salt = {1, 2, 3}};
constexpr SrtpKey kGcmKey = {
    .cipher_key_size = 32, .tag_size = 16, .mki_size = 1, .mki = {7}, .key_and_salt = {4}};

// Returns the size of the block.
double expect_round_trip(std::span<const Fragment> fragments,
                         const BlockOptions& options = {.srtp_keys = {{kCounterModeKey, kGcmKey}}}) {
  const Bytes block = encode_block(fragments, options);
  const StatusOr<std::vector<Fragment>> decoded = decode_block(block);
  EXPECT_TRUE(decoded.ok() && have_same_content(*decoded, fragments)) << decoded.status();
  return static_cast<double>(block.size());
}

Corpus load_relay_mode(const std::string& mode) {
  return load_recording("tests/data/relay-modes/" + mode + ".pcap");
}

double measure_relay_mode(const std::string& mode) {
  const Corpus corpus = load_relay_mode(mode);
  EXPECT_EQ(corpus.groups.size(), 1);
  return expect_round_trip(corpus.groups[0], {.srtp_keys = corpus.srtp_keys[0]});
}

struct StreamFormat {
  uint8_t payload_type = 0;
  size_t payload_size = 160;
  std::optional<SrtpKey> key;
  Duration delay = 0;
  uint32_t first_sequence_number = 65200;
};

// Returns codes for three slices.
Bytes make_audio(bool is_a_law, unsigned seed = 1) {
  std::mt19937 random(seed);
  return make_g711_samples(3 * kSamplesPerSlice, is_a_law, random);
}

Bytes transcode_audio(Bytes codes, bool is_input_a_law, bool is_output_a_law) {
  traffic::transcode_g711({reinterpret_cast<char*>(codes.data()), codes.size()}, is_input_a_law,
                          is_output_a_law);
  return codes;
}

// Returns the second slice of a stream of `codes`.
Fragment packetize_audio(ByteView codes, const StreamFormat& format) {
  Track track = make_sample_call(SampleAudio::kMuLaw, 1)[0].tracks[0];
  track.packets.clear();
  std::optional<SrtpCipher> cipher(format.key);
  Bytes payloads;
  uint32_t number = format.first_sequence_number;
  for (uint32_t end = format.payload_size; end <= codes.size(); end += format.payload_size, ++number) {
    const Timestamp time = end * kSampleDuration + format.delay;
    if (get_slice(time) != 1) continue;
    const auto header = std::bit_cast<RtpFixedHeader>(
        std::array{__builtin_bswap32(0x80000000 | format.payload_type << 16 | (number & 0xffff)),
                   __builtin_bswap32(end), load_unaligned<uint32_t>(ByteView(track.header).last(4).data())});
    const ByteView plaintext = codes.first(end).last(format.payload_size);
    Bytes body(plaintext.begin(), plaintext.end());
    if (cipher) {
      body.resize(body.size() + cipher->get_trailer_size());
      cipher->encrypt_body(header, number, plaintext, body.data());
    }
    track.packets.push_back({.time_offset = static_cast<uint32_t>(time % kSliceDuration),
                             .payload_offset = static_cast<uint32_t>(payloads.size()),
                             .payload_size = static_cast<uint32_t>(body.size()),
                             .rtp_prefix = load_unaligned<std::array<uint8_t, 8>>(header.data())});
    payloads.insert(payloads.end(), body.begin(), body.end());
  }
  return {.slice = 1, .tracks = {track}, .payloads = SharedBytes(payloads)};
}

Fragment drop_packets(Fragment fragment, size_t interval) {
  size_t count = 0;
  std::erase_if(fragment.tracks[0].packets, [&](const PacketRecord&) { return ++count % interval == 0; });
  return fragment;
}

Fragment corrupt_payloads(Fragment fragment, size_t byte_interval) {
  Bytes payloads(fragment.payloads.get_view().begin(), fragment.payloads.get_view().end());
  for (size_t offset = 0; offset < payloads.size(); offset += byte_interval) payloads[offset] ^= 1;
  fragment.payloads = SharedBytes(payloads);
  return fragment;
}

TEST(DerivationTest, RtpengineCallsTakeLittleMoreThanAnUnchangedCall) {
  const double unchanged_size = measure_relay_mode("unchanged");
  for (const char* mode : {"law_conversion", "ptime_10", "ptime_30", "srtp_forwarded", "srtp_to_rtp",
                           "srtp_reencrypted", "srtp_law_conversion"}) {
    EXPECT_LE(measure_relay_mode(mode), 1.15 * unchanged_size) << mode;
  }
  // These calls have audio in one direction.
  for (const char* mode : {"aes_256", "aes_gcm"})
    EXPECT_LE(measure_relay_mode(mode), 0.7 * unchanged_size) << mode;
}

std::vector<Fragment> load_committed_fragments() {
  std::vector<Fragment> fragments;
  for (const char* mode : {"srtp_law_conversion", "ptime_30", "aes_gcm"})
    fragments.push_back(load_relay_mode(mode).groups[0][0]);
  return fragments;
}

TEST(DerivationTest, DecodesTheCommittedBlocksOfVersions2And3) {
  for (const char* path : {"tests/data/block_v2.bin", "tests/data/block_v3.bin"}) {
    const std::string block = read_text_file(path).value();
    EXPECT_TRUE(have_same_content(decode_block(as_bytes(block)).value(), load_committed_fragments())) << path;
  }
}

// Release 0.4.0 must read what is written during an upgrade.
TEST(DerivationTest, EncodesVersion2AsTheCommittedBlock) {
  const std::vector<Fragment> fragments = load_committed_fragments();
  const Bytes block = encode_block(fragments, {2, SrtpKeyCache().collect_keys(0, fragments)});
  EXPECT_TRUE(as_text(block) == read_text_file("tests/data/block_v2.bin").value());
}

// The laws of the input and the output, the output's payload size, and which of the two are encrypted.
class RelayModeTest : public testing::TestWithParam<std::tuple<bool, bool, size_t, bool, bool>> {};

TEST_P(RelayModeTest, StoresAudioOnceDespiteLossAndDelayInEitherOrder) {
  const auto [is_input_a_law, is_output_a_law, size, is_input_encrypted, is_output_encrypted] = GetParam();
  const Bytes audio = make_audio(is_input_a_law);
  StreamFormat input_format = {static_cast<uint8_t>(8 * is_input_a_law)};
  StreamFormat output_format = {static_cast<uint8_t>(8 * is_output_a_law), size, {}, 108 * kMillisecond};
  const double single_size = expect_round_trip({{packetize_audio(audio, input_format)}});
  if (is_input_encrypted) input_format.key = kCounterModeKey;
  if (is_output_encrypted) output_format.key = kGcmKey;
  const Fragment input = drop_packets(packetize_audio(audio, input_format), 71);
  const Fragment output = drop_packets(
      packetize_audio(transcode_audio(audio, is_input_a_law, is_output_a_law), output_format), 53);
  EXPECT_LE(expect_round_trip({{input, output}}), 1.12 * single_size);
  EXPECT_LE(expect_round_trip({{output, input}}), 1.12 * single_size);
}

INSTANTIATE_TEST_SUITE_P(AllModes, RelayModeTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Values(80, 160, 240),
                                          testing::Bool(), testing::Bool()));

TEST(DerivationTest, DerivesAChainOfRelaysInEveryOrder) {
  const Bytes audio = make_audio(false);
  const Bytes converted = transcode_audio(audio, false, true);
  const std::array hops = {
      packetize_audio(audio, {}), packetize_audio(converted, {8, 240, {}, kMillisecond}),
      packetize_audio(transcode_audio(converted, true, false), {0, 80, kGcmKey, 40 * kMillisecond})};
  const double single_size = expect_round_trip({{hops[0]}});
  std::array order = {0, 1, 2};
  do {
    EXPECT_LE(expect_round_trip({{hops[order[0]], hops[order[1]], hops[order[2]]}}), 1.12 * single_size);
  } while (std::ranges::next_permutation(order).found);
}

TEST(DerivationTest, LearnsAMapThatNoStandardDefines) {
  Bytes audio = make_audio(false);
  const Fragment input = packetize_audio(audio, {});
  for (uint8_t& code : audio) code = (code & 0x80) | (code * 37 % 101);
  EXPECT_LE(expect_round_trip({{input, packetize_audio(audio, {8})}}), 1.03 * expect_round_trip({{input}}));
}

TEST(DerivationTest, DerivesRepacketizedAndEncryptedFramesOfOtherCodecs) {
  std::mt19937 random(1);
  const Bytes frames = make_random_bytes(3 * kSamplesPerSlice, random);
  const Fragment input = packetize_audio(frames, {18, 20});
  EXPECT_LE(expect_round_trip({{input, packetize_audio(frames, {18, 30, kGcmKey})}}),
            1.03 * expect_round_trip({{input}}));
}

TEST(DerivationTest, StoresPayloadsThatDifferFromTheirDerivation) {
  const Bytes audio = make_audio(false);
  const Fragment input = packetize_audio(audio, {});
  for (const std::optional<SrtpKey>& key : {std::optional<SrtpKey>(), {kCounterModeKey}, {kGcmKey}}) {
    const Fragment output = packetize_audio(transcode_audio(audio, false, true), {8, 160, key});
    // An interval of one more than the payload size hits every position of the samples, tag and MKI.
    expect_round_trip({{input, corrupt_payloads(output, output.tracks[0].packets[0].payload_size + 1)}});
    EXPECT_LE(expect_round_trip({{input, corrupt_payloads(output, 10'007)}}),
              1.2 * expect_round_trip({{input}}));
  }
}

TEST(DerivationTest, StoresCiphertextWithoutItsKeyAndInVersion1) {
  const std::array fragments = {packetize_audio(make_audio(false), {.key = kGcmKey})};
  EXPECT_GT(expect_round_trip(fragments, {.srtp_keys = {{kCounterModeKey}}}), kSamplesPerSlice);
  EXPECT_GT(expect_round_trip(fragments, {.version = 1, .srtp_keys = {{kGcmKey}}}), kSamplesPerSlice);
  EXPECT_EQ(encode_block(fragments, {.srtp_keys = {{kCounterModeKey}}}), encode_block(fragments));
}

TEST(DerivationTest, FindsTheRolloverCountOfALongCall) {
  const std::array fragments = {
      packetize_audio(make_audio(false), {.key = kGcmKey, .first_sequence_number = 11 << 16})};
  EXPECT_LT(expect_round_trip(fragments, {.srtp_keys = {{kGcmKey}, 240 * kMinute}}), kSamplesPerSlice);
}

TEST(DerivationTest, FollowsAKeyChangeWithinATrack) {
  const Bytes audio = make_audio(false);
  SrtpKey new_key = kCounterModeKey;
  ++new_key.key_and_salt[0];
  Fragment fragment = packetize_audio(audio, {.key = kCounterModeKey});
  const double single_key_size = expect_round_trip({{fragment}});
  const SharedBytes new_payloads = packetize_audio(audio, {.key = new_key}).payloads;
  Bytes payloads(new_payloads.get_view().begin(), new_payloads.get_view().end());
  std::copy_n(fragment.payloads.data(), fragment.tracks[0].packets[100].payload_offset, payloads.begin());
  fragment.payloads = SharedBytes(payloads);
  EXPECT_LE(expect_round_trip({{fragment}}, {.srtp_keys = {{new_key, kCounterModeKey}}}),
            single_key_size + 100);
}

TEST(DerivationTest, ReturnsDataLossOrValidFragmentsAfterAnyBitFlip) {
  Bytes audio = make_audio(false);
  audio.resize(kSamplesPerSlice + 400);
  const std::array fragments = {packetize_audio(audio, {0, 80, kCounterModeKey}),
                                packetize_audio(transcode_audio(audio, false, true), {8, 40, kGcmKey})};
  Bytes block = encode_block(fragments, {.srtp_keys = {{kCounterModeKey, kGcmKey}}});
  ASSERT_LT(block.size(), encode_block(fragments).size() - 200);
  for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block[bit / 8] ^= 1 << bit % 8;
    const StatusOr<std::vector<Fragment>> decoded = decode_block(block);
    ASSERT_TRUE(decoded.ok() || absl::IsDataLoss(decoded.status())) << bit;
    for (const Fragment& fragment : decoded.value_or(std::vector<Fragment>()))
      ASSERT_TRUE(parse_fragment(serialize_fragment(fragment)).ok()) << bit;
    block[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(SrtpKeyCacheTest, KeepsKeysForTheirOwnCallUntilItIsIdle) {
  const std::vector<Fragment> media = make_sample_call(SampleAudio::kEncrypted, 1);
  SrtpKeyCache cache;
  const std::vector<SrtpKey> keys = cache.collect_keys(1, load_relay_mode("srtp_to_rtp").groups[0]).keys;
  ASSERT_EQ(keys.size(), 2);
  EXPECT_TRUE(cache.collect_keys(2, media).keys.empty());
  const auto collect_after_idle_slices = [&](size_t slice_count) {
    for (size_t index = 0; index < slice_count; ++index) cache.erase_idle_calls();
    return cache.collect_keys(1, media).keys;
  };
  EXPECT_EQ(collect_after_idle_slices(SrtpKeyCache::kMaxIdleSliceCount), keys);
  EXPECT_EQ(collect_after_idle_slices(SrtpKeyCache::kMaxIdleSliceCount), keys);
  EXPECT_TRUE(collect_after_idle_slices(SrtpKeyCache::kMaxIdleSliceCount + 1).empty());
}

}  // namespace
}  // namespace callcap
