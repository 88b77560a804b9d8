#pragma once

#include "index/index_client.h"
#include "store/store_client.h"

namespace callcap {

// Carries out the holds and erasures by number, the expiry of released calls, and the rules for calls with a
// finding. Every API node runs it, and the first that answers does the work. While its work fails, so does
// the next. Never returns.
Task<> run_retention_service(NodeContext& context, IndexClient& index, StoreClient& store);

}  // namespace callcap
