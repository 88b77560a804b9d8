#pragma once

#include <fmt/format.h>

// The checked file that names the node to which a data directory or store directory belongs.
namespace callcap {

inline constexpr char kIdentityPath[] = "cluster/identity";
inline constexpr uint32_t kIdentityFormatVersion = 1;

inline std::string format_directory_owner(std::string_view node, uint64_t cluster_id) {
  return fmt::format("node '{}' of cluster {:016x}", node, cluster_id);
}

}  // namespace callcap
