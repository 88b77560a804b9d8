#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/status.h"
#include "signaling/link_options.h"

namespace callcap {

// Constant, so that equal inputs give equal file names.
inline constexpr uint64_t kSplitHashKey = 0;

struct SplitReport {
  uint64_t total_size = 0;  // 0 for a pipe.
  uint64_t read_size = 0;
  uint64_t read_packet_count = 0;
  uint64_t written_packet_count = 0;
  uint64_t call_count = 0;
  uint64_t incomplete_call_count = 0;  // With at least one gap.
  // The remaining fields are set at the end.
  std::vector<std::string> warnings;
  bool has_unread_input = false;  // A file is corrupt or unreadable, and not only truncated or missing.
  bool has_missing_gaps = false;  // A pipe showed a loss after calls of that time were written.
};

struct SplitOptions {
  std::filesystem::path input;  // See read_input_layout.
  std::filesystem::path output_directory;
  std::string call_id;  // If not empty, only calls with this Call-ID or manifest id are written.
  LinkOptions linking;
  std::vector<uint16_t> sip_tls_ports;  // See SipInputOptions.
  std::vector<std::filesystem::path> tls_key_logs;
  bool derives_hep_copies = false;                          // See DumpOptions. A key log implies it.
  std::function<void(const SplitReport&)> report_progress;  // Optional. Called often.
};

// Writes <id>.pcapng and <id>.json for each call in the input. See docs/user/split.md.
StatusOr<SplitReport> split_capture(const SplitOptions& options);

}  // namespace callcap
