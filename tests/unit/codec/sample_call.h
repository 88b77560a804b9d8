#pragma once

#include <random>

#include "fragment/fragment.h"

namespace callcap {

inline constexpr size_t kSamplePacketCount = 250;

enum class SampleAudio : uint8_t { kMuLaw, kALaw, kEncrypted, kDigitalSilence };

Bytes make_random_bytes(size_t size, std::mt19937& random);

// Returns G.711 codes of a resonance that alternates with noise.
Bytes make_g711_samples(size_t size, bool is_a_law, std::mt19937& random);

// Returns one stream as a relay's two interfaces and a gateway observe it, with valid, offloaded and zero UDP
// checksums, and a SIP message. The result is the same on every platform; tests/data/block_v1.bin depends on
// it.
std::vector<Fragment> make_sample_call(SampleAudio audio, size_t packet_count = kSamplePacketCount);

}  // namespace callcap
