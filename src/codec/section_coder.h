#pragma once

#include <array>

#include "base/bytes.h"

namespace callcap::codec {

// The bytes of a block are grouped into sections, each with its own compression.
enum class Section : uint8_t {
  kMuLawNoise,
  kMuLawSpeech,
  kText,    // Metadata and verbatim frames.
  kOpaque,  // RTP payloads that are not G.711 or are encrypted.
  kALawNoise,
  kALawSpeech,
};
inline constexpr size_t kSectionCount = 6;

inline bool is_g711(Section section) { return section != Section::kText && section != Section::kOpaque; }

// `version` is that of the block format. The result is never longer than `content`. Thread-safe.
Bytes encode_section(Section section, ByteView content, uint32_t version);

struct SectionDecoding {
  ByteView encoded;
  MutableByteView content;  // Of the size that was encoded.
};

// Returns false if any section is malformed. Thread-safe.
bool decode_sections(const std::array<SectionDecoding, kSectionCount>& sections, uint32_t version);

}  // namespace callcap::codec
