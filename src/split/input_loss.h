#pragma once

#include <string>

#include "base/time.h"

namespace callcap {

// A time range in which the capture files of `node` may lack any packet.
struct InputLoss {
  std::string node;
  TimeRange range;
  const char* reason = nullptr;  // Static text.
};

}  // namespace callcap
