#include <algorithm>
#include <cmath>

#include "models.h"

namespace callcap::codec {

size_t measure_context_model(G711Law law, ByteView samples) {
  constexpr int kTrendCount = 3;
  constexpr int kLevelCount = 32;
  struct BitModel {
    float probability = 0.5f;
    float count = 1.5f;
  };
  std::vector<std::array<BitModel, 256>> trees(kLevelCount * kTrendCount);
  double bit_count = 0;
  int previous_rank = 128;
  int trend = 1;
  for (const uint8_t code : samples) {
    const int rank = get_signed_rank(law, code) + 128;
    auto& tree = trees[previous_rank / (256 / kLevelCount) * kTrendCount + trend];
    float probability = 1;
    for (int shift = 7; shift >= 0; --shift) {
      BitModel& model = tree[(256 | rank) >> (shift + 1)];
      const auto bit = static_cast<float>(rank >> shift & 1);
      probability *= std::max(1 - std::abs(bit - model.probability), 1e-4f);
      model.probability += (bit - model.probability) / model.count;
      model.count = std::min(model.count + 1, 64.0f);
    }
    bit_count -= std::log2(probability);
    trend = std::clamp((rank - previous_rank) / 12, -1, 1) + 1;
    previous_rank = rank;
  }
  return static_cast<size_t>(bit_count / 8);
}

}  // namespace callcap::codec
