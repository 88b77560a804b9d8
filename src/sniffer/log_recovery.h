#pragma once

#include "sniffer/logged_engine.h"

namespace callcap {

// The state from which a process continues or starts a capture log.
struct RecoveredLog {
  LoggedEngine engine;
  std::map<int64_t, uint64_t> file_sizes;  // Empty for a new log.
  LogProgress published;
  // `outputs` and `engine` give the output after this point. Earlier output needs a replay of older files.
  LogProgress live_start;
  std::vector<BatchOutput> outputs;
  std::vector<pb::QueuedPeerUpdate> peer_updates;
};

// Replays the last file of the newest of the local `logs`, positions `source` after it and installs the
// engine's filters. Fails if the source no longer holds every later packet: the engine's state could then be
// stale, so the caller must start a new log. Blocks.
StatusOr<RecoveredLog> resume_local_log(Disk& disk, const std::map<uint64_t, FileSlices>& logs,
                                        const std::shared_ptr<const Topology>& topology,
                                        PacketSource& source);

}  // namespace callcap
