#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace callcap::traffic {

// Derives an independent value from `seed` and `key` with the SplitMix64 finalizer.
inline constexpr uint64_t mix_seed(uint64_t seed, uint64_t key) {
  uint64_t value = seed + (key + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// A generator whose values, unlike those of <random> distributions, do not depend on the standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  uint64_t draw_bits() { return mix_seed(seed_, counter_++); }
  // The ranges of all draws include `low` and exclude `high`.
  int64_t draw_integer(int64_t low, int64_t high) { return low + draw_bits() % (high - low); }
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  double draw_log_uniform(double low, double high);
  double draw_exponential();
  double draw_normal();
  std::string draw_hex(size_t length);
  std::string draw_bytes(size_t size);
  void fill_bytes(char* destination, size_t size);

 private:
  uint64_t seed_;
  uint64_t counter_ = 0;
};

// Draws index i of `count` with a probability proportional to 1 / (i + 1)^exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(size_t count, double exponent);

  size_t draw_index(Random& random) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace callcap::traffic
