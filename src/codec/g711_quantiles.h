#pragma once

#include <array>
#include <cstdint>

namespace callcap::codec {

// Each of the 256 ranks has one of the 65536 rANS slots. The error distribution divides the others.
inline constexpr int32_t kCentralSlot = 65536 / 2;
inline constexpr int32_t kHalfSlotCount = kCentralSlot - 128;
inline constexpr float kMaxDeviation = 64;

// Two approximations of the inverse of the error distribution, from which the decoder guesses each rank. They
// affect only its speed.
struct Quantiles {
  static constexpr int kSlotShift = 4;
  static constexpr int kPieceShift = 22;
  static constexpr uint32_t kPieceCount = 32;

  // Cubic polynomials that give the absolute deviation from the number of slots in the tail beyond it. The
  // indexes are the power, and the five bits from kPieceShift of that number as a float.
  std::array<std::array<float, kPieceCount>, 4> coefficients;
  // The middle element is for the central slot.
  std::array<float, ((65536 + 256) >> kSlotShift)> deviations;
};

// `shape` is G711Parameters::shape.
Quantiles compute_quantiles(const std::array<float, 3>& shape);

}  // namespace callcap::codec
