#pragma once

#include <cstddef>

namespace callcap {

// The destination of a peer update with questions, and the sender of one with their routes. No node can have
// this name.
inline constexpr char kDirectoryName[] = "/directory";

// A question costs about nine requests through the directory, so a smaller cluster sends it to every sniffer.
inline constexpr size_t kMinDirectorySnifferCount = 10;

}  // namespace callcap
