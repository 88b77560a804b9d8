#pragma once

#include <cstdint>

namespace callcap {

// The format version of the capture log, its batches and its checkpoints. A field that is appended to a
// checkpoint as fragment/archive.h describes needs no new version.
inline constexpr uint32_t kCaptureLogVersion = 3;

}  // namespace callcap
