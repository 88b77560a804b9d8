#pragma once

#include "sniffer/crash_guard.h"
#include "sniffer/live_capture.h"

namespace callcap {

// The CrashGuard position of the input that follows the last logged batch.
inline constexpr const char* kLiveInputPosition = "live";

// The state from which a process continues or starts a capture log.
struct RecoveredLog {
  LoggedEngine engine;
  std::map<int64_t, uint64_t> file_sizes;  // Empty for a new log.
  Status last_file_status;                 // Not OK if the local disk lacks the end of the last file.
  SharedBytes last_file_content;           // Set in that case, if a mirror supplied the file.
  Timestamp receipt_horizon = 0;
  LogProgress published;
  // `outputs` and `engine` give the output after this point. Earlier output needs a replay of older files.
  LogProgress live_start;
  std::vector<BatchOutput> outputs;
  std::vector<pb::QueuedPeerUpdate> peer_updates;
  std::vector<FilterUpdate> filter_updates;
  std::optional<RingDrain> drain;
  std::optional<RingSpill> spill;             // Set if it may hold polls of `drain`.
  std::optional<CaptureStart> capture_start;  // Unset if the source continues after the last batch.
};

// Continues the node's capture log if the rings or the mirrors prove that a copy of it is current, and
// otherwise starts a new one. Positions `source` and installs the engine's filters. Starts the
// activity of `crash_guard`, and skips the input at which earlier processes crashed.
Task<RecoveredLog> recover_log(NodeContext& context, const SnifferOptions& options, PacketSource& source,
                               CrashGuard& crash_guard);

}  // namespace callcap
