#pragma once

#include <span>
#include <vector>

#include "traffic/random.h"

namespace callcap::traffic {

inline constexpr int kSampleRate = 8000;
inline constexpr size_t kClipSize = 12 * kSampleRate;

// Samples on the 16-bit scale.
using Signal = std::vector<float>;
using Pcm = std::vector<int16_t>;

Pcm convert_to_pcm(const Signal& signal);

// Makes signals of kClipSize samples, as one telephone line would carry them.
class LineSynthesizer {
 public:
  // The levels of lines with consecutive values of `line_index` cover their ranges evenly.
  explicit LineSynthesizer(int line_index);

  // Noise at -75 to -52 dBov, mains hum and converter noise.
  Signal make_line_noise();
  // Speech from `recording` at -26 +- 4 dBov, 42% of the time, over line noise.
  Signal make_landline(std::span<const int16_t> recording);
  // The same, but its pauses have only white noise of `idle_rms`.
  Signal make_gated_landline(std::span<const int16_t> recording, double idle_rms);
  // Speech over ambient noise at -72 to -44 dBov.
  Signal make_handset(std::span<const int16_t> recording);
  Signal make_ringback(bool is_european, double frequency_error);
  // Parts of `recording` with digital silence between them.
  Signal make_announcements(std::span<const int16_t> recording);
  Signal make_excerpt(std::span<const int16_t> recording);
  Signal make_dtmf();
  // Returns `signal` after a band-pass filter, with line noise.
  Signal transmit_signal(Signal signal);

  double draw_uniform(double low, double high) { return low + (high - low) * random_.draw_fraction(); }

 private:
  void limit_band(Signal& signal);
  Signal make_coloured_noise(double min_rms, double max_rms);
  Signal make_talk_envelope();
  Signal make_speech(std::span<const int16_t> recording, const Signal& envelope);

  Random random_;
  double noise_quantile_;
  double speech_quantile_;
};

}  // namespace callcap::traffic
