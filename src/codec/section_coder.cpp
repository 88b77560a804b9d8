#include "codec/section_coder.h"

#include <zstd.h>

#include <algorithm>

#include "base/status.h"
#include "codec/g711_coder.h"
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

Bytes compress_with_zstd(Section section, ByteView content) {
  static const ZstdHandle<ZSTD_CDict> dictionary(
      ZSTD_createCDict(kTextDictionary.data(), kTextDictionary.size(), kTextLevel), ZSTD_freeCDict);
  thread_local const ZstdHandle<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const Buffer output(ZSTD_compressBound(content.size()));
  const size_t size = section == Section::kText
                          ? ZSTD_compress_usingCDict(context.get(), output.data(), output.size(),
                                                     content.data(), content.size(), dictionary.get())
                          : ZSTD_compressCCtx(context.get(), output.data(), output.size(), content.data(),
                                              content.size(), kOpaqueLevel);
  CALLCAP_CHECK(!ZSTD_isError(size));
  const ByteView result = size < content.size() ? ByteView(output.data(), size) : content;
  return {result.begin(), result.end()};
}

bool decompress_with_zstd(ByteView encoded, MutableByteView content) {
  thread_local const ZstdHandle<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return ZSTD_decompress_usingDict(context.get(), content.data(), content.size(), encoded.data(),
                                   encoded.size(), kTextDictionary.data(),
                                   kTextDictionary.size()) == content.size();
}

bool is_g711(Section section) { return section != Section::kText && section != Section::kOpaque; }

G711Law get_law(Section section) {
  return section == Section::kMuLawNoise || section == Section::kMuLawSpeech ? G711Law::kMuLaw
                                                                             : G711Law::kALaw;
}

const G711Coder& get_g711_coder(Section section) {
  static const G711Coder noise_coder(kNoiseParameters);
  static const G711Coder speech_coder(kSpeechParameters);
  return section == Section::kMuLawNoise || section == Section::kALawNoise ? noise_coder : speech_coder;
}

}  // namespace

Bytes encode_section(Section section, ByteView content) {
  if (is_g711(section)) return get_g711_coder(section).encode_samples(get_law(section), content);
  if (section == Section::kText || is_compressible(content)) return compress_with_zstd(section, content);
  return {content.begin(), content.end()};
}

bool decode_sections(const std::array<SectionDecoding, kSectionCount>& sections) {
  std::vector<G711Coder::Decoding> g711_inputs;
  for (size_t index = 0; index < kSectionCount; ++index) {
    const auto section = static_cast<Section>(index);
    const auto [encoded, content] = sections[index];
    if (encoded.size() == content.size()) {
      std::copy(encoded.begin(), encoded.end(), content.data());
    } else if (is_g711(section)) {
      g711_inputs.push_back({&get_g711_coder(section), get_law(section), encoded, content});
    } else if (!decompress_with_zstd(encoded, content)) {
      return false;
    }
  }
  return G711Coder::decode_inputs(g711_inputs);
}

}  // namespace callcap::codec
