#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "traffic/random.h"

namespace callcap::traffic {

inline constexpr int kSamplesPerPacket = 160;

// One speaker on one line.
struct Voice {
  uint64_t seed = 0;
  float gain = 1;
  float noise_level = 0;  // The standard deviation of the line noise, in 16-bit sample units.
};

Voice draw_voice(Random& random);

// Synthesizes G.711 audio from recorded speech and noise. Immutable, so threads may share it.
class SpeechSynthesizer {
 public:
  // Loads the English, Spanish and French Asterisk core sounds under `speech_directory`. The product's codec
  // is fitted on other voices.
  explicit SpeechSynthesizer(const std::string& speech_directory);

  // Returns an instance that lives until the process exits. Thread-safe.
  static const SpeechSynthesizer& get_shared(const std::string& speech_directory);

  // Writes the kSamplesPerPacket codes of packet `packet_index`. A voice talks 45% of the time.
  void synthesize_packet(const Voice& voice, uint32_t packet_index, bool is_a_law, char* codes) const;

 private:
  std::vector<int16_t> speech_;
  std::vector<float> noise_;
  std::string mu_law_codes_;  // Both tables are indexed by the 14-bit sample plus 8192.
  std::string a_law_codes_;
};

}  // namespace callcap::traffic
