#include "codec/g711_coder.h"

#include <algorithm>
#include <deque>

#include "codec/g711_filters.h"
#include "codec/g711_lanes.h"
#include "codec/g711_ranks.h"
#include "codec/g711_unused_codes.h"
#include "codec/scratch_array.h"

namespace callcap::codec {
namespace {

constexpr size_t kMinSampleCount = kLaneSeedSize + kLaneCount * kLaneCount;
constexpr size_t kTrailerCapacity = 64;

size_t get_lane_size(size_t sample_count) { return (sample_count - kLaneSeedSize) / kLaneCount; }

}  // namespace

G711Coder::G711Coder(const G711Parameters& parameters, const LaneKernels& kernels)
    : parameters_(parameters), kernels_(kernels), quantiles_(compute_quantiles(parameters.shape)) {}

Bytes G711Coder::encode_samples(G711Law law, ByteView samples) const {
  if (samples.size() >= kMinSampleCount) {
    const size_t lane_size = get_lane_size(samples.size());
    const ScratchArray<uint8_t> ranks(lane_size * kLaneCount);
    convert_codes_to_ranks(law, &samples[kLaneSeedSize], ranks.get_view());
    const bool has_unused_codes = parameters_.structure.has_unused_codes();
    Bytes encoded;
    LaneFilters filters;
    if (parameters_.structure.has_stored_filters())
      filters = append_fitted_filters(law, ranks.get_view(), encoded);
    const LaneModel model{parameters_, law,
                          has_unused_codes ? find_unused_codes(ranks.get_view()) : UnusedCodes{}, &filters};
    const ScratchArray<uint16_t> buffer(ranks.get_view().size() + kStatesSize / sizeof(uint16_t));
    const ByteView words = kernels_.encode_lanes(model, ranks.get_view(), samples.data(), buffer.data());
    encoded.reserve(encoded.size() + words.size() + kTrailerCapacity);
    encoded.insert(encoded.end(), words.begin(), words.end());
    if (has_unused_codes) append_unused_codes(model.unused_codes, encoded);
    const ByteView remainder = samples.last(samples.size() % kLaneCount);
    encoded.insert(encoded.end(), remainder.begin(), remainder.end());
    if (encoded.size() < samples.size()) return encoded;
  }
  return {samples.begin(), samples.end()};
}

bool G711Coder::decode_inputs(std::span<const Decoding> inputs) {
  constexpr size_t kPaddingSize = 2 * kLaneCount;
  std::vector<LaneDecoding> lane_inputs;
  std::vector<Buffer> buffers;
  std::deque<LaneFilters> filters;
  for (const auto& [coder, law, encoded, samples] : inputs) {
    if (encoded.size() == samples.size()) {
      std::copy(encoded.begin(), encoded.end(), samples.data());
      continue;
    }
    const size_t remainder_size = samples.size() % kLaneCount;
    if (samples.size() < kMinSampleCount || encoded.size() < remainder_size) return false;
    std::ranges::copy(encoded.last(remainder_size), samples.last(remainder_size).begin());
    ByteView words = encoded.first(encoded.size() - remainder_size);
    const std::optional<UnusedCodes> unused_codes =
        coder->parameters_.structure.has_unused_codes() ? pop_unused_codes(words) : UnusedCodes{};
    if (!unused_codes) return false;
    const bool has_filters = coder->parameters_.structure.has_stored_filters();
    if (has_filters && !take_filters(words, filters.emplace_back())) return false;
    const size_t rank_count = get_lane_size(samples.size()) * kLaneCount;
    const MutableByteView buffer = buffers.emplace_back(rank_count + kPaddingSize + words.size()).get_view();
    std::ranges::copy(words, std::fill_n(&buffer[rank_count], kPaddingSize, 0));
    lane_inputs.push_back({{coder->parameters_, law, *unused_codes, has_filters ? &filters.back() : nullptr},
                           &coder->quantiles_,
                           buffer.last(words.size()),
                           buffer.first(rank_count),
                           samples.data()});
  }
  if (!lane_inputs.empty() && !inputs[0].coder->kernels_.decode_lanes(lane_inputs)) return false;
  for (const LaneDecoding& input : lane_inputs)
    convert_ranks_to_codes(input.model.law, input.ranks, input.seed + kLaneSeedSize);
  return true;
}

}  // namespace callcap::codec
