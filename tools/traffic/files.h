#pragma once

#include <filesystem>
#include <fstream>
#include <string>

namespace callcap::traffic {

std::string read_file(const std::filesystem::path& path);

// Creates the file and its parent directories. The stream throws if a write or close() fails.
std::ofstream create_file(const std::filesystem::path& path);

// Throws std::system_error for the current errno.
[[noreturn]] void throw_system_error(const std::string& context);

}  // namespace callcap::traffic
