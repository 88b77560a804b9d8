#pragma once

#include <array>

// The backward-adaptive models in docs/formats/block.md. All values are part of the block format.
namespace callcap::codec {

// The properties of a model for which the coder's loops are compiled.
struct G711Structure {
  int order = 0;  // Of the lattice.
  bool is_speech = false;
  bool is_fused = false;             // Uses fused multiply-add, as all models of block format 2 do.
  unsigned adaptation_interval = 1;  // Of the lattice, in samples.

  constexpr bool has_pitch_predictor() const { return is_speech && is_fused; }
  constexpr bool has_unused_codes() const { return is_fused; }
  bool operator==(const G711Structure&) const = default;
};

inline constexpr G711Structure kNoiseStructure = {.order = 2, .is_fused = true, .adaptation_interval = 2};
inline constexpr G711Structure kResonantNoiseStructure = {.order = 8, .is_fused = true};
inline constexpr G711Structure kSpeechStructure = {.order = 8, .is_speech = true, .is_fused = true};
inline constexpr G711Structure kVersion1NoiseStructure = {.order = 2};
inline constexpr G711Structure kVersion1SpeechStructure = {.order = 8, .is_speech = true};

struct G711Parameters {
  G711Structure structure;  // One of the constants above.
  float energy_rate = 0;
  float initial_energy = 0;
  std::array<float, 4> step_sizes{};  // For lattice stages 0, 1, 2 to 3, and 4 to 7.
  float fast_scale_rate = 0;
  float slow_scale_rate = 0;
  float slow_scale_weight = 0;
  float initial_scale = 0;
  float min_scale = 0;
  std::array<float, 3> shape{};  // Of the error distribution. The third must be zero for speech.
  float pitch_step_size = 0;
  std::array<float, 2> pitch_scale_weights{};  // Of the absolute residuals at the last two taps.
};

// Fitted by bench/codec/fit_g711_model.cpp.
inline constexpr G711Parameters kWhiteNoiseParameters = {
    kNoiseStructure, 0.00957f, 225.0f,    {0.139f, 0.0632f, 0, 0},    0.0275f, 0.0209f,
    0.707f,          3.08f,    0.000103f, {0.160f, 0.0750f, 0.0240f}, 0,       {0, 0}};
inline constexpr G711Parameters kNoiseParameters = {
    kNoiseStructure, 0.00831f, 4.12f,     {0.900f, 0.923f, 0, 0},     0.0275f, 0.0209f,
    0.428f,          3.17f,    0.000192f, {0.238f, 0.0102f, 0.0226f}, 0,       {0, 0}};
inline constexpr G711Parameters kResonantNoiseParameters = {kResonantNoiseStructure,
                                                            0.0108f,
                                                            40.8f,
                                                            {1.00f, 1.34f, 0.992f, 0.862f},
                                                            0.289f,
                                                            0.0283f,
                                                            0.840f,
                                                            4.08f,
                                                            0.000532f,
                                                            {0.226f, 0.0443f, 0.00571f},
                                                            0,
                                                            {0, 0}};
inline constexpr G711Parameters kSpeechParameters = {kSpeechStructure,
                                                     0.0320f,
                                                     50.4f,
                                                     {0.749f, 1.20f, 1.20f, 0.900f},
                                                     0.320f,
                                                     0.0409f,
                                                     0.412f,
                                                     19.3f,
                                                     0.348f,
                                                     {0.213f, 0.121f, 0},
                                                     0.0144f,
                                                     {0.0720f, 0.0660f}};

inline constexpr G711Parameters kVersion1NoiseParameters = {
    kVersion1NoiseStructure, 0.00658f, 17.5f, {0.54f, 0.016f, 0, 0}, 0.0333f, 0.0169f, 0.7f, 3.36f, 0.0625f,
    {0.16f, 0.075f, 0.024f}};
inline constexpr G711Parameters kVersion1SpeechParameters = {kVersion1SpeechStructure,
                                                             0.0424f,
                                                             163,
                                                             {0.742f, 0.622f, 0.594f, 0.425f},
                                                             0.348f,
                                                             0.0376f,
                                                             0.412f,
                                                             18.7f,
                                                             0.0625f,
                                                             {0.176f, 0.0882f, 0}};

// Indexes of kAllG711Parameters.
enum G711Model : uint8_t {
  kVersion1NoiseModel,
  kVersion1SpeechModel,
  kWhiteNoiseModel,
  kNoiseModel,
  kResonantNoiseModel,
  kSpeechModel
};

inline constexpr std::array kAllG711Parameters = {kVersion1NoiseParameters, kVersion1SpeechParameters,
                                                  kWhiteNoiseParameters,    kNoiseParameters,
                                                  kResonantNoiseParameters, kSpeechParameters};

}  // namespace callcap::codec
