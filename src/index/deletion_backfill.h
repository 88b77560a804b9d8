#pragma once

#include "index/replica.h"

namespace callcap {

// Adds the tombstones, keep records and token revocations of the open `replica`, whose tables are `store`, to
// the deletion log, because releases up to 0.4.0 had none. It does so once for each disk. At each start, it
// adds the holds, erasures, rules and released calls, which release 0.5.0 did not log.
Task<> backfill_deletion_log(NodeContext& context, Replica& replica, KeyValueStore& store);

}  // namespace callcap
