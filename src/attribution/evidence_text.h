#pragma once

#include <string>

#include "attribution/decision.h"

namespace callcap {

// Returns one line with every fact, for traces and test failures.
std::string format_evidence(const RangeEvidence& evidence);

}  // namespace callcap
