#pragma once

#include <string>
#include <vector>

#include "base/status.h"

// The token of `callcap login`, in the user's configuration directory.
namespace callcap {

Status save_session(const std::vector<std::string>& urls, const std::string& token);
// Returns an empty string unless the session was saved with all of `urls`, so that no other server gets its
// token.
std::string load_session_token(const std::vector<std::string>& urls);

}  // namespace callcap
