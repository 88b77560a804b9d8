#include "codec/section_coder.h"

#include <zstd.h>

#include <algorithm>
#include <optional>

#include "base/status.h"
#include "codec/g711_lanes.h"
#include "codec/g711_spectrum.h"
#include "codec/text_dictionary.h"

namespace callcap::codec {
namespace {

constexpr int kTextLevel = 3;
constexpr int kOpaqueLevel = 1;

template <typename T>
using ZstdHandle = std::unique_ptr<T, size_t (*)(T*)>;

// True if a sample of `content` has more equal pairs of bytes than 7.8 bits of entropy per byte would give.
bool is_compressible(ByteView content) {
  constexpr size_t kSampleSize = 1024;
  const size_t stride = content.size() / kSampleSize | 1;
  std::array<uint32_t, 256> counts{};
  size_t sample_size = 0;
  size_t equal_pair_count = 0;
  for (size_t index = 0; index < content.size(); index += stride, ++sample_size)
    equal_pair_count += counts[content[index]]++;
  return equal_pair_count * 223 > sample_size * (sample_size - 1) / 2;
}

struct TextDictionary {
  explicit TextDictionary(const std::string& bytes)
      : compression(ZSTD_createCDict(bytes.data(), bytes.size(), kTextLevel), ZSTD_freeCDict),
        decompression(ZSTD_createDDict(bytes.data(), bytes.size()), ZSTD_freeDDict) {}

  ZstdHandle<ZSTD_CDict> compression;
  ZstdHandle<ZSTD_DDict> decompression;
};

const TextDictionary& get_text_dictionary(TextDictionaryId id) {
  static const std::array dictionaries = {TextDictionary(make_text_dictionary(kVersion1DictionaryId)),
                                          TextDictionary(make_text_dictionary(kMediaDictionaryId)),
                                          TextDictionary(make_text_dictionary(kSignalingDictionaryId))};
  return dictionaries[id];
}

const ZSTD_CDict* select_compression_dictionary(ByteView content, uint32_t version) {
  return get_text_dictionary(version >= 3 ? select_text_dictionary(content) : kVersion1DictionaryId)
      .compression.get();
}

Bytes compress_with_zstd(Section section, ByteView content, uint32_t version) {
  thread_local const ZstdHandle<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const Buffer output(ZSTD_compressBound(content.size()));
  const size_t size =
      section == Section::kText
          ? ZSTD_compress_usingCDict(context.get(), output.data(), output.size(), content.data(),
                                     content.size(), select_compression_dictionary(content, version))
          : ZSTD_compressCCtx(context.get(), output.data(), output.size(), content.data(), content.size(),
                              kOpaqueLevel);
  CALLCAP_CHECK(!ZSTD_isError(size));
  const ByteView result = size < content.size() ? ByteView(output.data(), size) : content;
  return {result.begin(), result.end()};
}

bool decompress_with_zstd(ByteView encoded, MutableByteView content) {
  thread_local const ZstdHandle<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const unsigned id = ZSTD_getDictID_fromFrame(encoded.data(), encoded.size());
  if (id > kSignalingDictionaryId) return false;
  return ZSTD_decompress_usingDDict(
             context.get(), content.data(), content.size(), encoded.data(), encoded.size(),
             get_text_dictionary(static_cast<TextDictionaryId>(id)).decompression.get()) == content.size();
}

G711Law get_law(Section section) {
  return section == Section::kMuLawNoise || section == Section::kMuLawSpeech ? G711Law::kMuLaw
                                                                             : G711Law::kALaw;
}

bool is_noise(Section section) { return section == Section::kMuLawNoise || section == Section::kALawNoise; }

const G711Coder& get_g711_coder(size_t model_index) {
  static const auto coders = std::apply(
      [](const auto&... parameters) { return std::array{G711Coder(parameters)...}; }, kAllG711Parameters);
  return coders[model_index];
}

G711Model get_version1_model(Section section) {
  return is_noise(section) ? kVersion1NoiseModel : kVersion1SpeechModel;
}

G711Model select_model(Section section, ByteView content, uint32_t version) {
  static const bool has_fused_multiply_add = list_supported_kernels().front()->has_fused_multiply_add;
  if (version == 1 || !has_fused_multiply_add) return get_version1_model(section);
  if (is_noise(section)) return select_noise_model(get_law(section), content, version);
  return version == 2 ? kVersion2SpeechModel : kSpeechModel;
}

Bytes encode_g711_section(Section section, ByteView content, uint32_t version) {
  const size_t model_index = select_model(section, content, version);
  Bytes encoded = get_g711_coder(model_index).encode_samples(get_law(section), content);
  if (version >= 2) encoded.push_back(static_cast<uint8_t>(model_index));
  if (encoded.size() >= content.size()) encoded.assign(content.begin(), content.end());
  return encoded;
}

std::optional<G711Coder::Decoding> parse_g711_section(Section section, SectionDecoding input,
                                                      uint32_t version) {
  size_t model_index = get_version1_model(section);
  if (version >= 2) {
    if (input.encoded.empty() || input.encoded.back() >= kAllG711Parameters.size()) return std::nullopt;
    model_index = input.encoded.back();
    input.encoded = input.encoded.first(input.encoded.size() - 1);
  }
  return G711Coder::Decoding{&get_g711_coder(model_index), get_law(section), input.encoded, input.content};
}

}  // namespace

Bytes encode_section(Section section, ByteView content, uint32_t version) {
  if (is_g711(section)) return encode_g711_section(section, content, version);
  if (section == Section::kText || is_compressible(content))
    return compress_with_zstd(section, content, version);
  return {content.begin(), content.end()};
}

bool decode_sections(const std::array<SectionDecoding, kSectionCount>& sections, uint32_t version) {
  std::vector<G711Coder::Decoding> g711_inputs;
  for (size_t index = 0; index < kSectionCount; ++index) {
    const auto section = static_cast<Section>(index);
    const auto [encoded, content] = sections[index];
    if (encoded.size() == content.size()) {
      std::copy(encoded.begin(), encoded.end(), content.data());
    } else if (is_g711(section)) {
      const std::optional<G711Coder::Decoding> input = parse_g711_section(section, sections[index], version);
      if (!input) return false;
      g711_inputs.push_back(*input);
    } else if (!decompress_with_zstd(encoded, content)) {
      return false;
    }
  }
  return G711Coder::decode_inputs(g711_inputs);
}

}  // namespace callcap::codec
