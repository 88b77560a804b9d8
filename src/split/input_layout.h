#pragma once

#include <filesystem>
#include <optional>

#include "base/status.h"
#include "base/topology.h"

namespace callcap {

using MacAddress = std::array<uint8_t, 6>;

struct InputFile {
  std::filesystem::path path;
  std::string interface_name;  // Empty to use the names in the file.
  std::optional<MacAddress> mac_address;
  std::vector<IpAddress> addresses;  // Of the interface.
};

struct InputNode {
  std::string name;
  std::vector<InputFile> files;
  std::vector<IpAddress> addresses;
};

// The capture files of `callcap split`, by node.
struct InputLayout {
  std::vector<InputNode> nodes;
  std::shared_ptr<const Topology> topology;
  uint64_t total_size = 0;  // 0 for a pipe.
  std::vector<std::string> warnings;
};

// `path` is one capture file, which becomes the node "capture", or a directory with a topology.json.
StatusOr<InputLayout> read_input_layout(const std::filesystem::path& path);

}  // namespace callcap
