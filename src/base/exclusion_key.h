#pragma once

#include <cstdint>

namespace callcap {

// SelectorFilter::keys has this too if a rule with `rule_key` can leave something out.
inline uint64_t make_exclusion_key(uint64_t rule_key) { return ~rule_key; }

}  // namespace callcap
