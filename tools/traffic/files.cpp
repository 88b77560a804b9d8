#include "traffic/files.h"

#include <fmt/core.h>

#include <cstring>
#include <set>

namespace callcap::traffic {

constexpr size_t kWavHeaderSize = 44;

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

std::vector<RecordedFrame> read_pcap_file(const std::filesystem::path& path) {
  constexpr size_t kFileHeaderSize = 24;
  struct {
    uint32_t seconds, microseconds, size, wire_size;
  } header{};
  const std::string content = read_file(path);
  std::vector<RecordedFrame> frames;
  for (size_t offset = kFileHeaderSize; offset + sizeof(header) <= content.size();
       offset += sizeof(header) + header.size) {
    std::memcpy(&header, &content[offset], sizeof(header));
    frames.push_back({header.seconds * kSecond + header.microseconds,
                      content.substr(offset + sizeof(header), header.size)});
  }
  return frames;
}

void append_wav_file(const std::filesystem::path& path, std::vector<int16_t>& samples) {
  const std::string content = read_file(path);
  const size_t count = (content.size() - kWavHeaderSize) / sizeof(int16_t);
  samples.resize(samples.size() + count);
  std::memcpy(samples.data() + samples.size() - count, content.data() + kWavHeaderSize,
              count * sizeof(int16_t));
}

void append_prompts(const std::filesystem::path& directory, std::vector<int16_t>& samples) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wav" && entry.file_size() > kWavHeaderSize) paths.insert(entry.path());
  }
  if (paths.empty()) {
    throw std::runtime_error(fmt::format("no WAV files in {}: install asterisk-core-sounds-{}-wav",
                                         directory.string(), directory.filename().string().substr(0, 2)));
  }
  for (const std::filesystem::path& path : paths) {
    append_wav_file(path, samples);
  }
}

}  // namespace callcap::traffic
