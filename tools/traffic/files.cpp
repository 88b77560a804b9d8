#include "traffic/files.h"

namespace callcap::traffic {

std::string read_file(const std::filesystem::path& path) {
  std::string content(std::filesystem::file_size(path), 0);
  if (!std::ifstream(path, std::ios::binary).read(content.data(), std::ssize(content))) {
    throw_system_error("cannot read " + path.string());
  }
  return content;
}

std::ofstream create_file(const std::filesystem::path& path) {
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path());
  std::ofstream file(path, std::ios::binary);
  if (!file) throw_system_error("cannot create " + path.string());
  file.exceptions(std::ios::failbit | std::ios::badbit);
  return file;
}

void throw_system_error(const std::string& context) {
  throw std::system_error(errno, std::generic_category(), context);
}

}  // namespace callcap::traffic
