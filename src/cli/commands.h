#pragma once

namespace callcap {

class CommandLine;

// Commands that run or set up nodes.

// Commands on capture files.

// Clients of the HTTP API.

}  // namespace callcap
