#include <gmock/gmock.h>
#include <opencore-amrnb/interf_enc.h>
#include <vo-amrwbenc/enc_if.h>

#include <complex>
#include <numbers>
#include <random>

#include "dump/audio_decoder.h"
#include "protocol/amr.h"

namespace callcap {
namespace {

constexpr double kAmplitude = 6000;
constexpr size_t kFrameCount = 60;

// Returns frames in the storage format.
std::vector<Bytes> encode_tone(bool is_wideband, int mode, double frequency) {
  const std::unique_ptr<void, void (*)(void*)> state(is_wideband ? E_IF_init() : Encoder_Interface_init(0),
                                                     is_wideband ? E_IF_exit : Encoder_Interface_exit);
  std::vector<int16_t> samples(is_wideband ? 320 : 160);
  std::vector<Bytes> frames;
  for (double phase = 0; frames.size() < kFrameCount;) {
    for (int16_t& sample : samples)
      sample = static_cast<int16_t>(
          kAmplitude * std::sin(phase += 2 * std::numbers::pi * frequency / 50 / samples.size()));
    Bytes& frame = frames.emplace_back(64);
    frame.resize(is_wideband ? E_IF_encode(state.get(), mode, samples.data(), frame.data(), 0)
                             : Encoder_Interface_Encode(state.get(), static_cast<Mode>(mode), samples.data(),
                                                        frame.data(), 0));
  }
  return frames;
}

Bytes pack_frames(std::span<const Bytes> frames, AmrFormat format, size_t frame_bit_count) {
  const bool is_aligned = format != AmrFormat::kBandwidthEfficient;
  std::vector<bool> bits;
  const auto append_bits = [&](ByteView bytes, size_t count) {
    for (size_t index = 0; index < (is_aligned ? round_up(count, 8) : count); ++index)
      bits.push_back(bytes[index / 8] >> (7 - index % 8) & 1);
  };
  append_bits(Bytes{0xf0}, 4);
  for (const Bytes& frame : frames)
    append_bits(Bytes{static_cast<uint8_t>(frame[0] | (&frame != &frames.back()) << 7)}, 6);
  if (format == AmrFormat::kOctetAlignedWithCrc) append_bits(Bytes(frames.size(), 0x5a), 8 * frames.size());
  for (const Bytes& frame : frames) append_bits(ByteView(frame).subspan(1), frame_bit_count);
  Bytes payload(round_up(bits.size(), 8) / 8);
  for (size_t index = 0; index < bits.size(); ++index) payload[index / 8] |= bits[index] << (7 - index % 8);
  return payload;
}

// In bits per 20 ms, from the rates in the modes' names.
size_t get_frame_bit_count(bool is_wideband, int mode) {
  constexpr int kNarrowbandRates[] = {4750, 5150, 5900, 6700, 7400, 7950, 10200, 12200};
  constexpr int kWidebandRates[] = {6600, 8850, 12650, 14250, 15850, 18250, 19850, 23050, 23850};
  return (is_wideband ? kWidebandRates[mode] : kNarrowbandRates[mode]) / 50;
}

std::vector<int16_t> decode_frames(const std::vector<Bytes>& frames, bool is_wideband, int mode,
                                   AmrFormat format, size_t frames_per_packet) {
  const auto decoder = create_audio_decoder(is_wideband ? "amr-wb" : "AMR").value();
  std::vector<int16_t> samples;
  for (size_t index = 0; index < frames.size(); index += frames_per_packet) {
    const Bytes payload = pack_frames(std::span(frames).subspan(index, frames_per_packet), format,
                                      get_frame_bit_count(is_wideband, mode));
    std::ranges::copy(decoder->decode_payload(payload), std::back_inserter(samples));
  }
  return samples;
}

double measure_amplitude(const std::vector<int16_t>& samples, double frequency) {
  std::complex<double> sum;
  for (size_t index = 0; index < samples.size(); ++index)
    sum += std::polar(1.0, 2 * std::numbers::pi * frequency * index / 8000) *
           static_cast<double>(samples[index]);
  return 2 * std::abs(sum) / samples.size();
}

TEST(AmrDecoderTest, DecodesEachModeInEachFormatAndPacketTime) {
  for (const bool is_wideband : {false, true}) {
    for (int mode = 0; mode < 8 + is_wideband; ++mode) {
      SCOPED_TRACE(testing::Message() << "is_wideband " << is_wideband << ", mode " << mode);
      const std::vector<Bytes> frames = encode_tone(is_wideband, mode, 430);
      const std::vector<int16_t> expected =
          decode_frames(frames, is_wideband, mode, AmrFormat::kOctetAligned, 1);
      ASSERT_EQ(expected.size(), 160 * kFrameCount);
      EXPECT_NEAR(measure_amplitude(expected, 430), kAmplitude, kAmplitude / 4);
      for (const AmrFormat format :
           {AmrFormat::kOctetAligned, AmrFormat::kBandwidthEfficient, AmrFormat::kOctetAlignedWithCrc}) {
        for (const size_t frames_per_packet : {1, 2, 3, 12})
          EXPECT_TRUE(decode_frames(frames, is_wideband, mode, format, frames_per_packet) == expected)
              << static_cast<int>(format) << ' ' << frames_per_packet;
      }
    }
  }
}

TEST(AmrDecoderTest, UpperBandCausesNoAlias) {
  const std::vector<int16_t> samples =
      decode_frames(encode_tone(true, 8, 5000), true, 8, AmrFormat::kOctetAligned, 1);
  EXPECT_LT(measure_amplitude(samples, 3000), kAmplitude / 100);
}

TEST(AmrDecoderTest, SurvivesRandomFramesAndRefusesCutOffOnes) {
  std::mt19937 random(1);
  for (const char* codec : {"AMR", "AMR-WB"}) {
    const auto decoder = create_audio_decoder(codec).value();
    EXPECT_THAT(decoder->decode_payload({}), testing::IsEmpty());
    EXPECT_THAT(decoder->decode_payload(Bytes{0xf0, 0x3c, 1, 2}), testing::IsEmpty());
    EXPECT_THAT(decoder->decode_payload(Bytes(1400, 0xff)), testing::IsEmpty());
    size_t sample_count = 0;
    for (int count = 0; count < 50'000; ++count) {
      Bytes payload(random() % 64);
      std::ranges::generate(payload, std::ref(random));
      sample_count += decoder->decode_payload(payload).size();
    }
    EXPECT_GT(sample_count, 100 * 160);
  }
}

}  // namespace
}  // namespace callcap
