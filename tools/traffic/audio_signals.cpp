#include "traffic/audio_signals.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <numbers>

namespace callcap::traffic {
namespace {

constexpr double kRadiansPerHertz = 2 * std::numbers::pi / kSampleRate;

void set_rms(Signal& signal, double rms) {
  double energy = 1e-9;
  for (const float sample : signal) energy += sample * sample;
  const double gain = rms / std::sqrt(energy / signal.size());
  for (float& sample : signal) sample *= gain;
}

Signal add_signals(Signal sum, const Signal& term) {
  std::ranges::transform(sum, term, sum.begin(), std::plus());
  return sum;
}

void add_tone(Signal& signal, size_t start, size_t size, double frequency, double amplitude,
              double phase = 0.3) {
  const std::complex<double> rotation = std::polar(1.0, frequency * kRadiansPerHertz);
  std::complex<double> value = std::polar(amplitude, phase);
  for (size_t index = start; index < std::min(start + size, signal.size()); ++index, value *= rotation)
    signal[index] += value.imag();
}

void apply_biquad(Signal& signal, bool is_high_pass, double frequency, double quality) {
  constexpr double kDenormalGuard = 1e-12;
  const double cosine = std::cos(frequency * kRadiansPerHertz);
  const double alpha = std::sin(frequency * kRadiansPerHertz) / (2 * quality);
  const double outer_weight = (is_high_pass ? 1 + cosine : 1 - cosine) / 2;
  const double middle_weight = (is_high_pass ? -2 : 2) * outer_weight;
  const double scale = 1 / (1 + alpha);
  std::array<double, 2> inputs{}, outputs{};
  for (float& sample : signal) {
    const double output = scale * (outer_weight * (sample + inputs[1]) + middle_weight * inputs[0] +
                                   kDenormalGuard - (1 - alpha) * outputs[1] + 2 * cosine * outputs[0]);
    inputs = {sample, inputs[0]};
    outputs = {output, outputs[0]};
    sample = output;
  }
}

}  // namespace

Pcm convert_to_pcm(const Signal& signal) {
  Pcm pcm;
  for (const float sample : signal) pcm.push_back(std::clamp<long>(std::lrint(sample), INT16_MIN, INT16_MAX));
  return pcm;
}

LineSynthesizer::LineSynthesizer(int line_index)
    : random_(line_index),
      noise_quantile_(std::fmod(0.5 + line_index * std::numbers::phi, 1)),
      speech_quantile_(std::fmod(0.5 + line_index * std::numbers::sqrt2, 1)) {}

// Fourth-order Butterworth filters.
void LineSynthesizer::limit_band(Signal& signal) {
  const double low_frequency = draw_uniform(100, 300);
  const double high_frequency = draw_uniform(3400, 3700);
  for (const double quality : {0.541, 1.307}) {
    apply_biquad(signal, true, low_frequency, quality);
    apply_biquad(signal, false, high_frequency, quality);
  }
}

// Its level drifts with a standard deviation of up to 3 dB.
Signal LineSynthesizer::make_coloured_noise(double min_rms, double max_rms) {
  Signal signal(kClipSize);
  const double pole = draw_uniform(0.3, 0.95);
  const double drift_depth = draw_uniform(0, 0.35);
  double state = 0, drift = 0;
  for (float& sample : signal) {
    state = pole * state + random_.draw_normal();
    drift = 0.9998 * drift + 0.02 * draw_uniform(-std::numbers::sqrt3, std::numbers::sqrt3);
    sample = state * std::exp(drift_depth * drift);
  }
  limit_band(signal);
  set_rms(signal, min_rms * std::pow(max_rms / min_rms, noise_quantile_));
  return signal;
}

Signal LineSynthesizer::make_line_noise() {
  Signal signal = make_coloured_noise(6, 80);
  const double frequency = (random_.draw_boolean(0.5) ? 50 : 60) + draw_uniform(-0.05, 0.05);
  const double amplitude = random_.draw_log_uniform(3, 60);
  for (const int harmonic : {1, 3, 5, 7})
    add_tone(signal, 0, kClipSize, harmonic * frequency, amplitude / harmonic, draw_uniform(0, 7));
  for (float& sample : signal) sample += 2 * random_.draw_normal();
  return signal;
}

Signal LineSynthesizer::make_talk_envelope() {
  Signal envelope;
  double level = 0;
  for (bool is_talking = random_.draw_boolean(0.42); envelope.size() < kClipSize; is_talking = !is_talking) {
    const double seconds = 0.3 - (is_talking ? 1.4 : 2.05) * std::log(draw_uniform(0.01, 1));
    for (int count = seconds * kSampleRate; count > 0; --count)
      envelope.push_back(level += 0.01 * (is_talking + 1e-9 - level));
  }
  envelope.resize(kClipSize);
  return envelope;
}

Signal LineSynthesizer::make_speech(std::span<const int16_t> recording, const Signal& envelope) {
  constexpr int kReflectionCount = 60;
  Signal direct = make_excerpt(recording);
  limit_band(direct);
  // Tukey's approximation of the normal quantile function.
  const double deviation = 4.91 * (std::pow(speech_quantile_, 0.14) - std::pow(1 - speech_quantile_, 0.14));
  set_rms(direct, 32768 * std::pow(10, (-26 + 4 * deviation) / 20));
  std::ranges::transform(direct, envelope, direct.begin(), std::multiplies());
  Signal signal = direct;
  const double reflection_gain = random_.draw_log_uniform(0.003, 0.05);
  for (int count = 0; count < kReflectionCount; ++count) {
    const size_t delay = random_.draw_integer(16, 1616);
    const float gain = reflection_gain * random_.draw_normal() * std::exp(delay / -450.0);
    for (size_t index = delay; index < kClipSize; ++index) signal[index] += gain * direct[index - delay];
  }
  return signal;
}

Signal LineSynthesizer::make_landline(std::span<const int16_t> recording) {
  const Signal noise = make_line_noise();
  return add_signals(make_speech(recording, make_talk_envelope()), noise);
}

Signal LineSynthesizer::make_gated_landline(std::span<const int16_t> recording, double idle_rms) {
  const Signal noise = make_line_noise();
  const Signal envelope = make_talk_envelope();
  Signal signal = add_signals(make_speech(recording, envelope), noise);
  for (size_t index = 0; index < kClipSize; ++index) {
    if (envelope[index] <= 1e-4) signal[index] = idle_rms * random_.draw_normal();
  }
  return signal;
}

Signal LineSynthesizer::make_handset(std::span<const int16_t> recording) {
  const Signal noise = make_coloured_noise(8, 200);
  return add_signals(make_speech(recording, make_talk_envelope()), noise);
}

Signal LineSynthesizer::make_ringback(bool is_european, double frequency_error) {
  Signal signal(kClipSize);
  const double amplitude = random_.draw_log_uniform(1500, 5000);
  const size_t tone_size = (is_european ? 1 : 2) * kSampleRate;
  for (size_t start = random_.draw_integer(0, 2 * kSampleRate); start < kClipSize;
       start += tone_size + 4 * kSampleRate) {
    for (const double frequency : is_european ? std::vector{425} : std::vector{440, 480})
      add_tone(signal, start, tone_size, frequency + frequency_error, amplitude);
  }
  return signal;
}

Signal LineSynthesizer::make_excerpt(std::span<const int16_t> recording) {
  const auto start = recording.begin() + random_.draw_integer(0, recording.size() - kClipSize);
  return {start, start + kClipSize};
}

Signal LineSynthesizer::make_announcements(std::span<const int16_t> recording) {
  Signal signal = make_excerpt(recording);
  for (size_t start = 0; start < kClipSize; start += 4 * kSampleRate)
    std::fill_n(&signal[start], random_.draw_integer(2000, 7000), 0);
  return signal;
}

Signal LineSynthesizer::make_dtmf() {
  Signal signal = make_line_noise();
  const double amplitude = random_.draw_log_uniform(3000, 8000);
  for (size_t start = 0; start < kClipSize; start += random_.draw_integer(1600, 5600)) {
    add_tone(signal, start, 800, std::array{697, 770, 852, 941}[random_.draw_integer(0, 4)], amplitude);
    add_tone(signal, start, 800, std::array{1209, 1336, 1477}[random_.draw_integer(0, 3)], 1.2 * amplitude);
  }
  return signal;
}

Signal LineSynthesizer::transmit_signal(Signal signal) {
  limit_band(signal);
  return add_signals(std::move(signal), make_line_noise());
}

}  // namespace callcap::traffic
