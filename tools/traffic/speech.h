#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "traffic/carrier_audio.h"

namespace callcap::traffic {

inline constexpr int kSamplesPerPacket = 160;

// One speaker on one line.
struct Voice {
  uint64_t seed = 0;
  float gain = 1;
  float noise_level = 0;  // The standard deviation of the line noise, in 16-bit sample units.
  std::optional<CarrierAudio::Playback> playback;  // If set, it replaces the other fields.
};

Voice draw_voice(Random& random);

// Synthesizes G.711 audio from recorded speech and noise. Thread-safe.
class SpeechSynthesizer {
 public:
  explicit SpeechSynthesizer(const std::string& speech_directory, VoiceSet voices = VoiceSet::kEvaluation);

  // Returns an instance that lives until the process exits. Thread-safe.
  static const SpeechSynthesizer& get_shared(const std::string& speech_directory);

  void write_g711(const Voice& voice, uint64_t first_sample, bool is_a_law, std::span<char> codes) const;
  // The first call builds it.
  const CarrierAudio& get_carrier_audio() const;

 private:
  // Writes the kSamplesPerPacket codes of packet `packet_index`. A voice talks 45% of the time.
  void synthesize_packet(const Voice& voice, uint32_t packet_index, bool is_a_law, char* codes) const;

  std::string speech_directory_;
  VoiceSet voices_;
  std::vector<int16_t> speech_;
  std::vector<float> noise_;
  mutable std::once_flag carrier_audio_flag_;
  mutable std::optional<CarrierAudio> carrier_audio_;
};

}  // namespace callcap::traffic
