#pragma once

#include <string>

#include "base/status.h"

namespace callcap {

// Returns one whole number as pb::Rule has it. `text` is as a user types or pastes it.
StatusOr<std::string> parse_subscriber_number(std::string_view text);

}  // namespace callcap
