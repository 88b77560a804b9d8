#pragma once

#include <filesystem>

#include "base/status.h"

// Small files outside a node's data directory, such as credentials and configuration.
namespace callcap {

StatusOr<std::string> read_text_file(const std::filesystem::path& path);

// `mode` applies if the file is created.
Status write_text_file(const std::filesystem::path& path, std::string_view content, mode_t mode = 0600);

Status make_directories(const std::filesystem::path& path);

}  // namespace callcap
