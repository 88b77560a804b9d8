#pragma once

#include <cstdint>

namespace callcap {

enum class DialogRole : uint8_t { kCaller, kCallee };

inline DialogRole get_opposite(DialogRole role) {
  return role == DialogRole::kCaller ? DialogRole::kCallee : DialogRole::kCaller;
}

}  // namespace callcap
