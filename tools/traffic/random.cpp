#include "traffic/random.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

namespace callcap::traffic {

double Random::draw_log_uniform(double low, double high) {
  return low * std::pow(high / low, draw_fraction());
}

double Random::draw_exponential() { return -std::log1p(-draw_fraction()); }

double Random::draw_normal() {
  const double radius = std::sqrt(2 * draw_exponential());
  return radius * std::cos(2 * std::numbers::pi * draw_fraction());
}

std::string Random::draw_hex(size_t length) {
  std::string text = draw_bytes(length);
  for (char& digit : text) digit = "0123456789abcdef"[digit & 15];
  return text;
}

std::string Random::draw_bytes(size_t size) {
  std::string bytes(size, 0);
  fill_bytes(bytes.data(), size);
  return bytes;
}

void Random::fill_bytes(char* destination, size_t size) {
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t bits = draw_bits();
    std::memcpy(destination + offset, &bits, std::min(sizeof(bits), size - offset));
  }
}

ZipfDistribution::ZipfDistribution(size_t count, double exponent) {
  double total = 0;
  for (size_t rank = 1; rank <= count; ++rank) {
    total += std::pow(rank, -exponent);
    cumulative_weights_.push_back(total);
  }
}

size_t ZipfDistribution::draw_index(Random& random) const {
  const double weight = random.draw_fraction() * cumulative_weights_.back();
  return std::lower_bound(cumulative_weights_.begin(), cumulative_weights_.end(), weight) -
         cumulative_weights_.begin();
}

}  // namespace callcap::traffic
