#pragma once

#include <algorithm>

#include "base/time.h"

namespace callcap {

// A message that is known to have been sent within this time before its capture is on time.
inline constexpr Duration kMaxOnTimeDelay = 200 * kMillisecond;
// A late HEP copy can be this much older than its timestamp and its capture say.
inline constexpr Duration kAssumedHepDelay = 30 * kSecond;

// When a message was sent.
struct SendTime {
  Timestamp earliest = 0;
  Timestamp timestamp = 0;  // By the clock of its HEP sender, which can be wrong, or else `latest`.
  Timestamp latest = 0;     // The time of its capture.

  // A late message proves nothing about the time at which its call began, ended or held an address.
  bool is_late() const { return latest - earliest > kMaxOnTimeDelay; }
  // Returns the age by `timestamp`, or 0 if that is negligible or improbable. It only orders messages.
  Duration get_nominal_delay() const {
    return TimeRange{kMaxOnTimeDelay / 2, kAssumedHepDelay}.contains(latest - timestamp) ? latest - timestamp
                                                                                         : 0;
  }
  Timestamp get_nominal_time() const { return latest - get_nominal_delay(); }
  void serialize(auto& archive) { archive(earliest, timestamp, latest); }
};

// The HEP copy from which a binding is known. The binding starts at the nominal time of the copy.
struct HepOrigin {
  uint32_t sender_key = 0;             // See SignalingEvent::hep_sender_key.
  uint32_t age_milliseconds : 31 = 0;  // By its timestamp, if it is late.
  uint32_t is_late : 1 = 0;

  bool is_copy() const { return sender_key != 0; }
  Duration get_age() const { return age_milliseconds * kMillisecond; }
  Duration get_nominal_delay() const { return SendTime{.timestamp = -get_age()}.get_nominal_delay(); }
  Duration get_max_delay() const { return get_age() + kAssumedHepDelay; }
};

inline HepOrigin make_hep_origin(uint32_t sender_key, const SendTime& time) {
  const Duration age = time.is_late() ? std::clamp(time.latest - time.timestamp, Duration{0}, kDay) : 0;
  return {sender_key, static_cast<uint32_t>(age / kMillisecond), time.is_late()};
}

}  // namespace callcap
