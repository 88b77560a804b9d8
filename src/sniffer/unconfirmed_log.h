#pragma once

#include "cluster/node_context.h"

// Capture continues while the node's time is unconfirmed, and its output stays on the node. A restore point
// on disk records the state of the local log before that, until the time is confirmed.
namespace callcap {

// Call it before the log is read. If an earlier process logged on an unconfirmed time that is not the present
// one, returns the log to its restore point.
Task<> discard_refuted_batches(NodeContext& context);

// Call it before the first batch. Keeps a restore point whenever the time is unconfirmed.
Task<> start_restore_points(NodeContext& context);

}  // namespace callcap
