#pragma once

#include "cluster/catalog.h"
#include "cluster/node_context.h"
#include "store/store_options.h"

namespace callcap {

std::unique_ptr<Role> make_store_role(NodeContext& context, Catalog& catalog,
                                      const StoreOptions& options = {});

}  // namespace callcap
