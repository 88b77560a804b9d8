#pragma once

#include <array>

// The G.711 models in docs/formats/block.md. All values are part of the block format.
namespace callcap::codec {

// The properties of a model for which the coder's loops are compiled.
struct G711Structure {
  int order = 0;  // Of the linear predictor.
  bool is_speech = false;
  unsigned version = 1;              // Of the block format that introduced it.
  unsigned adaptation_interval = 1;  // Of the lattice, in samples.

  constexpr bool is_fused() const { return version >= 2; }  // Uses fused multiply-add.
  // The predictor is constant, and the error has one moving average. Otherwise they are a lattice and two.
  constexpr bool is_stationary() const { return version >= 3 && !is_speech; }
  constexpr bool has_stored_filters() const { return is_stationary() && order > 0; }
  constexpr bool has_pitch_predictor() const { return is_speech && is_fused(); }
  constexpr bool has_recent_taps() const { return is_speech && version >= 3; }
  constexpr bool has_unused_codes() const { return is_fused(); }
  bool operator==(const G711Structure&) const = default;
};

inline constexpr G711Structure kWhiteNoiseStructure = {.version = 3};
inline constexpr G711Structure kNoiseStructure = {.order = 16, .version = 3};
inline constexpr G711Structure kSpeechStructure = {.order = 10, .is_speech = true, .version = 3};
inline constexpr G711Structure kVersion2NoiseStructure = {.order = 2, .version = 2, .adaptation_interval = 2};
inline constexpr G711Structure kVersion2ResonantNoiseStructure = {.order = 8, .version = 2};
inline constexpr G711Structure kVersion2SpeechStructure = {.order = 8, .is_speech = true, .version = 2};
inline constexpr G711Structure kVersion1NoiseStructure = {.order = 2};
inline constexpr G711Structure kVersion1SpeechStructure = {.order = 8, .is_speech = true};
inline constexpr std::array kSpeechStructures = {kVersion1SpeechStructure, kVersion2SpeechStructure,
                                                 kSpeechStructure};

struct G711Parameters {
  G711Structure structure;  // One of the constants above.
  float energy_rate = 0;
  float initial_energy = 0;
  std::array<float, 4> step_sizes{};  // One per energy of the lattice.
  float fast_scale_rate = 0;
  float slow_scale_rate = 0;
  float slow_scale_weight = 0;
  float initial_scale = 0;
  float min_scale = 0;
  std::array<float, 3> shape{};  // Of the error distribution. The third must be zero for speech.
  float pitch_step_size = 0;
  std::array<float, 2> pitch_scale_weights{};  // Of the absolute residuals at the last two taps.
  std::array<float, 2> recent_step_factors{};  // Of the last two residuals, relative to pitch_step_size.
  // After each tile of rows, a pitch weight loses this share of itself and gains its offset.
  float pitch_leak_rate = 0;
  std::array<float, 3> pitch_weight_offsets{};
};

// Fitted by bench/codec/fit_g711_model.cpp.
inline constexpr G711Parameters kWhiteNoiseParameters = {.structure = kWhiteNoiseStructure,
                                                         .slow_scale_rate = 0.00605f,
                                                         .initial_scale = 3.52f,
                                                         .min_scale = 0.000626f,
                                                         .shape = {0.170f, 0.0536f, 0.0336f}};
inline constexpr G711Parameters kNoiseParameters = {.structure = kNoiseStructure,
                                                    .slow_scale_rate = 0.0120f,
                                                    .initial_scale = 3.49f,
                                                    .min_scale = 0.00100f,
                                                    .shape = {0.248f, 0.0201f, 0.0133f}};
inline constexpr G711Parameters kSpeechParameters = {.structure = kSpeechStructure,
                                                     .energy_rate = 0.0262f,
                                                     .initial_energy = 10.5f,
                                                     .step_sizes = {0.370f, 0.312f, 0.600f, 0},
                                                     .fast_scale_rate = 0.320f,
                                                     .slow_scale_rate = 0.0406f,
                                                     .slow_scale_weight = 0.440f,
                                                     .initial_scale = 16.1f,
                                                     .min_scale = 0.394f,
                                                     .shape = {0.219f, 0.121f, 0},
                                                     .pitch_step_size = 0.0158f,
                                                     .pitch_scale_weights = {0.0713f, 0.0660f},
                                                     .recent_step_factors = {1.36f, 0.358f},
                                                     .pitch_leak_rate = 0.0926f,
                                                     .pitch_weight_offsets = {0.0211f, 0.0227f, 0.00853f}};

inline constexpr G711Parameters kVersion2WhiteNoiseParameters = {kVersion2NoiseStructure,
                                                                 0.00957f,
                                                                 225.0f,
                                                                 {0.139f, 0.0632f, 0, 0},
                                                                 0.0275f,
                                                                 0.0209f,
                                                                 0.707f,
                                                                 3.08f,
                                                                 0.000103f,
                                                                 {0.160f, 0.0750f, 0.0240f},
                                                                 0,
                                                                 {0, 0}};
inline constexpr G711Parameters kVersion2NoiseParameters = {kVersion2NoiseStructure,
                                                            0.00831f,
                                                            4.12f,
                                                            {0.900f, 0.923f, 0, 0},
                                                            0.0275f,
                                                            0.0209f,
                                                            0.428f,
                                                            3.17f,
                                                            0.000192f,
                                                            {0.238f, 0.0102f, 0.0226f},
                                                            0,
                                                            {0, 0}};
inline constexpr G711Parameters kVersion2ResonantNoiseParameters = {kVersion2ResonantNoiseStructure,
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
inline constexpr G711Parameters kVersion2SpeechParameters = {kVersion2SpeechStructure,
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
  kVersion2WhiteNoiseModel,
  kVersion2NoiseModel,
  kVersion2ResonantNoiseModel,
  kVersion2SpeechModel,
  kWhiteNoiseModel,
  kNoiseModel,
  kSpeechModel
};

inline constexpr std::array kAllG711Parameters = {kVersion1NoiseParameters,
                                                  kVersion1SpeechParameters,
                                                  kVersion2WhiteNoiseParameters,
                                                  kVersion2NoiseParameters,
                                                  kVersion2ResonantNoiseParameters,
                                                  kVersion2SpeechParameters,
                                                  kWhiteNoiseParameters,
                                                  kNoiseParameters,
                                                  kSpeechParameters};

}  // namespace callcap::codec
