#pragma once

#include "index/quorum_client.h"
#include "index/replica.h"

namespace callcap {

struct WithheldErasureResult {
  std::set<LegId> pending_rows;  // They need another attempt.
  // The nodes whose NodeProgress can let that attempt erase more.
  std::set<std::string> overdue_nodes;
};

// Erases what plan_withheld_erasures allows of the streams that `rows` hold, or that their tombstones name.
Task<WithheldErasureResult> erase_withheld_packets(NodeContext& context, QuorumClient& quorum,
                                                   std::set<LegId> rows, ProgressByNode progress);

// Calls erase_withheld_packets for the due WithheldChecks of the open `replica`. Never returns.
Task<> erase_withheld_packets_continuously(NodeContext& context, Replica& replica);

}  // namespace callcap
