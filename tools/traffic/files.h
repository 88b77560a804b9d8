#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "traffic/units.h"

namespace callcap::traffic {

std::string read_file(const std::filesystem::path& path);

// Creates the file and its parent directories. The stream throws if a write or close() fails.
std::ofstream create_file(const std::filesystem::path& path);

// Throws std::system_error for the current errno.
[[noreturn]] void throw_system_error(const std::string& context);

struct RecordedFrame {
  Microseconds time = 0;
  std::string frame;
};
// The file must be as tcpdump writes it by default, in this machine's byte order.
std::vector<RecordedFrame> read_pcap_file(const std::filesystem::path& path);

// These append the samples of one 8 kHz 16-bit mono WAV file, or of all those in `directory`.
void append_wav_file(const std::filesystem::path& path, std::vector<int16_t>& samples);
void append_prompts(const std::filesystem::path& directory, std::vector<int16_t>& samples);

}  // namespace callcap::traffic
