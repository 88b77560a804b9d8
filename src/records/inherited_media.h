#pragma once

#include <string>

// Inherited media is the RTP that was already running when a node started without state, and that has no
// call. The node reports it as losses of its coverage, with a binding key. They are in a coverage row of
// their own, which is read only for the unsealed calls whose state the node has lost.
namespace callcap {

inline constexpr std::string_view kInheritedMediaSuffix = "/inherited";

// Returns the Loss.address_owner of the inherited media of `node`, which names its coverage row.
inline std::string make_inherited_media_name(std::string node) { return node.append(kInheritedMediaSuffix); }

}  // namespace callcap
