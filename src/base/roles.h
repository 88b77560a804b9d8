#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"

// The roles that a certificate grants. `api` stands for --http-listen.
namespace callcap {

using RoleMask = uint8_t;
inline constexpr RoleMask kSnifferRole = 1;
inline constexpr RoleMask kStoreRole = 2;
inline constexpr RoleMask kIndexRole = 4;
inline constexpr RoleMask kApiRole = 8;
inline constexpr RoleMask kAllRoles = kSnifferRole | kStoreRole | kIndexRole | kApiRole;

constexpr RoleMask make_role_mask(bool is_sniffer, bool is_store, bool is_index, bool has_api) {
  return (is_sniffer ? kSnifferRole : 0) | (is_store ? kStoreRole : 0) | (is_index ? kIndexRole : 0) |
         (has_api ? kApiRole : 0);
}

StatusOr<RoleMask> parse_roles(std::span<const std::string> names);
std::vector<std::string> list_role_names(RoleMask roles);
// Returns the names, separated by commas.
std::string format_roles(RoleMask roles);

}  // namespace callcap
