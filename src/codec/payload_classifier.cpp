#include "codec/payload_classifier.h"

#include <algorithm>

#include "codec/column.h"
#include "codec/g711_coder.h"
#include "codec/payload_chunks.h"

namespace callcap::codec {
namespace {

// The mean absolute difference between neighbouring magnitudes, which is 42.7 for random bytes.
constexpr uint32_t kMaxAudioMeanStep = 33;
// A level is the mean of the 7-bit magnitudes of a payload's G.711 codes, in this fixed point.
constexpr uint32_t kLevelScale = 160;
constexpr uint32_t kMaxNoiseLevel = 32 * kLevelScale;
// Random bytes almost never fall below these, so most audio needs no further test.
constexpr uint32_t kMinRandomLevel = 48 * kLevelScale;
constexpr uint32_t kMinRandomChunkStep = 18;
constexpr uint32_t kNotAudioLevel = INT32_MAX;

CALLCAP_ALWAYS_INLINE uint32_t sum_bytes(const PayloadChunk<uint8_t>& chunk) {
  return __builtin_reduce_add(__builtin_convertvector(chunk.lanes, Vector<uint16_t, kPayloadChunkSize>));
}

// Tests the first `count` of `codes`, which is longer than one chunk.
CALLCAP_ALWAYS_INLINE bool has_random_steps(ByteView codes, uint32_t count, uint8_t magnitude_mask) {
  uint32_t step_sum = 0;
  for (uint32_t offset = 0; offset < count; offset += kPayloadChunkSize) {
    const auto current = (get_chunk<uint8_t>(codes, offset).lanes & 0x7f) ^ magnitude_mask;
    const auto neighbour =
        (get_chunk<uint8_t>(codes, offset == 0 ? 1 : offset - 1).lanes & 0x7f) ^ magnitude_mask;
    step_sum += sum_bytes(
        {__builtin_elementwise_max(current, neighbour) - __builtin_elementwise_min(current, neighbour)});
    if (step_sum < kMinRandomChunkStep * kPayloadChunkSize) return false;
  }
  return step_sum > kMaxAudioMeanStep * count;
}

// `codes` is longer than one chunk.
CALLCAP_ALWAYS_INLINE uint32_t measure_level(ByteView codes, G711Law law) {
  using Sums = decltype(PayloadChunk<uint16_t>::lanes);
  constexpr size_t kMaxMeasuredSize = 512;  // The sum fits in 16 bits.
  const auto magnitude_mask = static_cast<uint8_t>(get_magnitude_mask(law));
  Sums sums{};
  uint32_t count = 0;
  for (; count + kPayloadChunkSize <= std::min(codes.size(), kMaxMeasuredSize); count += kPayloadChunkSize) {
    const auto magnitudes =
        __builtin_bit_cast(Sums, (get_chunk<uint8_t>(codes, count).lanes & 0x7f) ^ magnitude_mask);
    sums += (magnitudes & 0xff) + (magnitudes >> 8);
  }
  const uint32_t level = __builtin_reduce_add(sums) * kLevelScale / count;
  return level >= kMinRandomLevel && has_random_steps(codes, count, magnitude_mask) ? kNotAudioLevel : level;
}

// Returns the level up to which a packet is taken to hold only the stream's background noise.
CALLCAP_ALWAYS_INLINE uint32_t get_noise_threshold(ColumnView levels, size_t audio_count) {
  // A bisection finds the level below which an eighth of the audio is, without unpredictable branches.
  uint32_t noise_floor = 0;
  for (uint32_t step = std::bit_floor(kMaxNoiseLevel); step > 0; step /= 2) {
    uint32_t lower_count = 0;
    for (const uint32_t level : levels) lower_count += level < noise_floor + step;
    noise_floor += lower_count <= audio_count / 8 ? step : 0;
  }
  return std::min(noise_floor * 13 / 10 + kLevelScale / 5, kMaxNoiseLevel);
}

CALLCAP_MULTIVERSIONED void assign_sections(std::span<DistinctPayload> payloads) {
  Column levels(payloads.size());
  size_t audio_count = 0;
  for (size_t index = 0; index < payloads.size(); ++index) {
    DistinctPayload& payload = payloads[index];
    payload.section = payload.rtp_payload_type ? Section::kOpaque : Section::kText;
    const bool is_mu_law = payload.rtp_payload_type == kMuLawPayloadType;
    const bool is_g711 = (is_mu_law || payload.rtp_payload_type == kALawPayloadType) &&
                         payload.bytes.size() > kPayloadChunkSize;
    levels[index] =
        is_g711 ? measure_level(payload.bytes, is_mu_law ? G711Law::kMuLaw : G711Law::kALaw) : kNotAudioLevel;
    audio_count += levels[index] != kNotAudioLevel;
  }
  if (audio_count == 0) return;
  const uint32_t noise_threshold = get_noise_threshold(levels, audio_count);
  static constexpr Section kSections[2][2] = {{Section::kALawNoise, Section::kALawSpeech},
                                              {Section::kMuLawNoise, Section::kMuLawSpeech}};
  for (size_t index = 0; index < payloads.size(); ++index) {
    if (levels[index] == kNotAudioLevel) continue;
    DistinctPayload& payload = payloads[index];
    payload.section =
        kSections[payload.rtp_payload_type == kMuLawPayloadType][levels[index] > noise_threshold];
  }
}

}  // namespace

void classify_payloads(std::span<DistinctPayload> payloads) { assign_sections(payloads); }

}  // namespace callcap::codec
