#include "base/topology_file.h"

#include <fmt/format.h>

#include <set>

namespace callcap {
namespace {

using Json = nlohmann::json;
using Keys = std::initializer_list<std::string_view>;

// `object_name` names `object` in the error message.
Status check_keys(const Json& object, std::string_view object_name, Keys known_keys) {
  if (!object.is_object()) return absl::InvalidArgumentError(fmt::format("{} is not an object", object_name));
  for (const auto& [key, value] : object.items()) {
    if (std::ranges::count(known_keys, key) != 0) continue;
    return absl::InvalidArgumentError(fmt::format("{} has the unknown key {:?}; the keys are {}", object_name,
                                                  key, fmt::join(known_keys, ", ")));
  }
  return absl::OkStatus();
}

std::string format_name(const Json& definition) {
  return (definition.contains("name") ? definition["name"] : definition).dump();
}

Status check_node(const Json& node) {
  const std::string node_name = "node " + format_name(node);
  RETURN_IF_ERROR(check_keys(
      node, node_name,
      {"name", "interfaces", "site", "role", "roles", "clock_offset_ms", "options", "autostart", "api"}));
  for (const Json& interface : node.value("interfaces", Json::array())) {
    RETURN_IF_ERROR(check_keys(interface,
                               fmt::format("interface {} of {}", format_name(interface), node_name),
                               {"name", "addresses", "advertised_address", "mac"}));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<Json> parse_topology_file(std::string_view text) try {
  std::vector<std::set<std::string>> open_objects;
  Status status;
  const auto check_repeated_key = [&](int /*depth*/, Json::parse_event_t event, Json& value) {
    if (event == Json::parse_event_t::object_start) open_objects.emplace_back();
    if (event == Json::parse_event_t::object_end) open_objects.pop_back();
    if (event == Json::parse_event_t::key && !open_objects.back().insert(value).second)
      status.Update(absl::InvalidArgumentError(fmt::format("an object has the key {} twice", value.dump())));
    return true;
  };
  Json document = Json::parse(text, check_repeated_key);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(check_keys(document, "the topology", {"nodes"}));
  for (const Json& node : document.at("nodes")) RETURN_IF_ERROR(check_node(node));
  return document;
} catch (const Json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

}  // namespace callcap
