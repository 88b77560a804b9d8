#include "split/input_layout.h"

#include <fmt/format.h>
#include <netinet/ether.h>

#include <regex>
#include <set>

#include "base/files.h"
#include "base/topology_file.h"
#include "protocol/text.h"

namespace callcap {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

uint64_t get_file_size(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

StatusOr<std::string> parse_name(const Json& definition) {
  const std::string name = definition.at("name");
  const auto is_allowed = [](char character) {
    return character >= ' ' && character <= '~' && character != '/';
  };
  if (!name.empty() && name != ".." && std::ranges::all_of(name, is_allowed)) return name;
  return absl::InvalidArgumentError(fmt::format("name {:?} is not a file name in printable ASCII", name));
}

StatusOr<IpAddress> parse_address(const std::string& text) {
  if (const std::optional<IpAddress> address = parse_ip_address(text)) return *address;
  return absl::InvalidArgumentError(fmt::format("{:?} is not an IP address", text));
}

StatusOr<MacAddress> parse_mac_address(const std::string& text) {
  ether_addr address;
  if (ether_aton_r(text.c_str(), &address)) return std::bit_cast<MacAddress>(address);
  return absl::InvalidArgumentError(fmt::format("{:?} is not a MAC address", text));
}

// Returns the first nonempty file with `stem`, and those that `tcpdump -C` has numbered. The result also
// names the first missing file, if there is none or if the numbers are not consecutive.
std::vector<fs::path> find_capture_files(const fs::path& stem, std::vector<std::string>& warnings) {
  static const std::regex kExtension(R"(\.pcap(?:ng)?(\d*)(?:\.gz|\.zst)?)");
  const std::string prefix = stem.filename();
  // The shortest name of a file comes first.
  std::set<std::pair<size_t, std::string>> extensions;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(stem.parent_path(), error)) {
    const std::string name = path.filename();
    if (name.starts_with(prefix) && get_file_size(path) > 0)
      extensions.emplace(name.size(), name.substr(prefix.size()));
  }
  std::map<uint32_t, fs::path> paths;
  for (const auto& [size, extension] : extensions) {
    std::smatch match;
    if (!std::regex_match(extension, match, kExtension)) continue;
    const std::string path = stem.string() + extension;
    if (!paths.emplace(text::parse_number<uint32_t>(match.str(1)).value_or(0), path).second)
      warnings.push_back(fmt::format("{} is ignored, because its interface has another file", path));
  }
  std::vector<fs::path> result;
  for (const auto& [number, path] : paths) result.push_back(path);
  // Earlier files are like a capture that started later.
  uint32_t number = paths.empty() ? 0 : paths.begin()->first;
  while (paths.contains(number)) ++number;
  if (paths.empty() || number < paths.rbegin()->first)
    result.emplace_back(stem.string() + ".pcap" + (number == 0 ? "" : std::to_string(number)));
  return result;
}

Status add_interface(const fs::path& directory, const Json& definition, InputNode& node, Topology& topology,
                     InputLayout& layout) {
  InputFile file;
  ASSIGN_OR_RETURN(file.interface_name, parse_name(definition));
  if (definition.contains("mac")) {
    ASSIGN_OR_RETURN(file.mac_address, parse_mac_address(definition["mac"]));
  }
  for (const Json& text : definition.value("addresses", Json::array())) {
    ASSIGN_OR_RETURN(const IpAddress address, parse_address(text));
    node.addresses.push_back(address);
    file.addresses.push_back(address);
    if (!address.is_host_scoped()) topology.add_address(address, {node.name, address});
  }
  if (definition.contains("advertised_address")) {
    ASSIGN_OR_RETURN(const IpAddress advertised, parse_address(definition["advertised_address"]));
    ASSIGN_OR_RETURN(const IpAddress local, parse_address(definition.at("addresses").at(0)));
    topology.add_address(advertised, {node.name, local});
  }
  for (const fs::path& path :
       find_capture_files(directory / node.name / file.interface_name, layout.warnings)) {
    node.files.emplace_back(file).path = path;
    layout.total_size += get_file_size(path);
  }
  return absl::OkStatus();
}

// A misspelled or omitted name would otherwise leave packets out without notice.
void report_unlisted_files(const fs::path& directory, const Json& nodes, std::vector<std::string>& warnings) {
  std::set<fs::path> stems;
  for (const Json& node : nodes) {
    for (const Json& interface : node.value("interfaces", Json::array()))
      stems.insert(directory / node.at("name") / interface.at("name"));
  }
  std::error_code error;
  for (const fs::path& node_directory : fs::directory_iterator(directory, error)) {
    for (const fs::path& path : fs::directory_iterator(node_directory, error)) {
      const std::string name = path.filename();
      const size_t extension_start = name.rfind(".pcap");
      // A directory with dumps can be beside those of the nodes.
      const bool is_dump = fs::exists(fs::path(path).replace_extension(".json"), error);
      if (extension_start != std::string::npos && !is_dump &&
          !stems.contains(node_directory / name.substr(0, extension_start)))
        warnings.push_back(
            fmt::format("{} is ignored, because topology.json lacks its interface", path.string()));
    }
  }
}

StatusOr<InputLayout> parse_topology(const fs::path& directory, const std::string& text) try {
  const auto topology = std::make_shared<Topology>();
  InputLayout layout{.topology = topology};
  ASSIGN_OR_RETURN(const Json document, parse_topology_file(text));
  for (const Json& definition : document.at("nodes")) {
    InputNode node;
    ASSIGN_OR_RETURN(node.name, parse_name(definition));
    if (std::ranges::count(layout.nodes, node.name, &InputNode::name) > 0) {
      return absl::InvalidArgumentError(fmt::format("two nodes have the name {:?}", node.name));
    }
    topology->set_site(node.name, definition.value("site", ""));
    for (const Json& interface : definition.value("interfaces", Json::array())) {
      RETURN_IF_ERROR(add_interface(directory, interface, node, *topology, layout));
    }
    if (!node.files.empty()) layout.nodes.push_back(std::move(node));
  }
  report_unlisted_files(directory, document.at("nodes"), layout.warnings);
  if (layout.total_size == 0)
    return absl::InvalidArgumentError("none of its interfaces has a file <node>/<interface>.pcap");
  return layout;
} catch (const Json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

}  // namespace

StatusOr<InputLayout> read_input_layout(const fs::path& path) {
  if (std::error_code error; !fs::is_directory(path, error)) {
    return InputLayout{{{"capture", {{path}}}}, std::make_shared<Topology>(), get_file_size(path)};
  }
  const fs::path topology_path = path / "topology.json";
  if (std::error_code error; !fs::exists(topology_path, error) && !error) {
    return absl::NotFoundError(
        fmt::format("{} does not exist. To split several files of one capture, use: mergecap -w - FILE... | "
                    "callcap split - -o DIR",
                    topology_path.string()));
  }
  ASSIGN_OR_RETURN(const std::string text, read_text_file(topology_path));
  StatusOr<InputLayout> layout = parse_topology(path, text);
  RETURN_IF_ERROR(add_context(layout.status(), topology_path.string()));
  return layout;
}

}  // namespace callcap
