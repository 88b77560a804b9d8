#pragma once

#include "manifest/call.h"

namespace callcap {

struct CallEnd {
  Timestamp time = 0;
  std::string reason;
  // The call was in progress when its nodes last reported, at `time`. If they are up, `time` keeps advancing.
  bool is_open = false;
};

CallEnd find_call_end(const Call& call, const CoverageTable& coverage);

}  // namespace callcap
