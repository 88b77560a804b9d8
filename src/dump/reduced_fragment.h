#pragma once

#include <span>

#include "fragment/fragment.h"
#include "proto/records.pb.h"

// Fragments without media payloads, as docs/formats/segment.md specifies them. Thread-safe.
namespace callcap {

// Returns what a block with `content`, which is not COMPLETE, holds of `fragments`.
std::vector<Fragment> reduce_fragments(std::span<const Fragment> fragments,
                                       pb::BlockLocation::Content content);

// Gives the frames of a reduced fragment their original sizes, with zeros as their media payloads.
Status restore_frame_sizes(Fragment& fragment);

}  // namespace callcap
