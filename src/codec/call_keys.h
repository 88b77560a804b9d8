#pragma once

#include <vector>

#include "base/srtp_key.h"
#include "base/time.h"

namespace callcap {

struct CallKeys {
  std::vector<SrtpKey> keys;  // The likeliest first.
  Duration age = 0;           // Since the first key was signaled. It bounds the search for a rollover count.
};

}  // namespace callcap
