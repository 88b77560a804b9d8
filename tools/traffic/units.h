#pragma once

#include <cstdint>

// The generator and the checker share no code with the product, so that a fault in one cannot hide the same
// fault in the other. They report invalid input and I/O errors as exceptions derived from std::exception.
namespace callcap::traffic {

// A duration, or a time relative to the start of the scenario unless a name says otherwise.
using Microseconds = int64_t;

inline constexpr Microseconds kMillisecond = 1000;
inline constexpr Microseconds kSecond = 1000 * kMillisecond;
inline constexpr Microseconds kNever = INT64_MAX;

inline constexpr Microseconds from_seconds(double seconds) {
  return static_cast<Microseconds>(seconds * kSecond);
}
inline constexpr double to_seconds(Microseconds time) { return static_cast<double>(time) / kSecond; }

}  // namespace callcap::traffic
