#include "base/roles.h"

#include <fmt/format.h>

#include <algorithm>

namespace callcap {
namespace {

// By bit index.
constexpr std::string_view kRoleNames[] = {"sniffer", "store", "index", "api"};

}  // namespace

StatusOr<RoleMask> parse_roles(std::span<const std::string> names) {
  RoleMask roles = 0;
  for (const std::string& name : names) {
    const auto* entry = std::ranges::find(kRoleNames, name);
    if (entry == std::end(kRoleNames)) {
      return absl::InvalidArgumentError(
          fmt::format("roles has {:?}, expected any of sniffer, store, index and api", name));
    }
    roles |= 1 << (entry - kRoleNames);
  }
  return roles;
}

std::vector<std::string> list_role_names(RoleMask roles) {
  std::vector<std::string> names;
  for (size_t index = 0; index < std::size(kRoleNames); ++index) {
    if (roles >> index & 1) names.emplace_back(kRoleNames[index]);
  }
  return names;
}

std::string format_roles(RoleMask roles) { return fmt::to_string(fmt::join(list_role_names(roles), ",")); }

}  // namespace callcap
