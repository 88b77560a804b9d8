#include "codec/g711_quantiles.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

namespace callcap::codec {
namespace {

using Polynomial = std::array<double, 4>;

// Returns the absolute deviation beyond which the distribution has `tail` slots.
double find_distance(const std::array<float, 3>& shape, double tail) {
  constexpr int kNewtonStepCount = 5;
  const double target = std::sqrt(std::sqrt(kHalfSlotCount / tail)) - 1;
  double distance = std::sqrt(target / shape[1]);
  for (int step = 0; step < kNewtonStepCount; ++step) {
    distance -= (distance * (shape[0] + distance * (shape[1] + distance * shape[2])) - target) /
                (shape[0] + distance * (2 * shape[1] + distance * 3 * shape[2]));
  }
  return distance;
}

// Interpolates find_distance at the Chebyshev nodes of an interval.
Polynomial fit_polynomial(const std::array<float, 3>& shape, double start, double end) {
  std::array<double, 4> nodes;
  for (int index = 0; index < 4; ++index)
    nodes[index] = (start + end + (end - start) * std::cos((2 * index + 1) * std::numbers::pi / 8)) / 2;
  Polynomial sum{};
  for (const double node : nodes) {
    Polynomial term = {find_distance(shape, node)};
    for (const double other : nodes) {
      if (other == node) continue;
      for (size_t power = term.size(); power-- > 0;)
        term[power] = ((power > 0 ? term[power - 1] : 0) - other * term[power]) / (node - other);
    }
    for (size_t power = 0; power < sum.size(); ++power) sum[power] += term[power];
  }
  return sum;
}

float get_piece_start(uint32_t piece) { return std::bit_cast<float>(piece << Quantiles::kPieceShift); }

}  // namespace

Quantiles compute_quantiles(const std::array<float, 3>& shape) {
  Quantiles quantiles{};
  constexpr float kMaxTail = kHalfSlotCount;
  for (uint32_t piece = std::bit_cast<uint32_t>(1.0f) >> Quantiles::kPieceShift;
       get_piece_start(piece) < kMaxTail; ++piece) {
    const Polynomial polynomial =
        fit_polynomial(shape, get_piece_start(piece), std::min(get_piece_start(piece + 1), kMaxTail));
    for (size_t power = 0; power < polynomial.size(); ++power)
      quantiles.coefficients[power][piece % Quantiles::kPieceCount] = static_cast<float>(polynomial[power]);
  }
  constexpr double kStep = 1 << Quantiles::kSlotShift;
  double central_offset = (1 - static_cast<double>(quantiles.deviations.size())) * kStep / 2;
  for (float& deviation : quantiles.deviations) {
    const double distance = find_distance(shape, std::max(kMaxTail - std::abs(central_offset), 1.0));
    deviation = static_cast<float>(std::copysign(distance, central_offset));
    central_offset += kStep;
  }
  return quantiles;
}

}  // namespace callcap::codec
