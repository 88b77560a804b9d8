#pragma once

#include "cluster/catalog.h"
#include "cluster/node_context.h"
#include "store/store_options.h"

namespace callcap {

class DiskOwningRole : public Role {
 public:
  // Ends once report_status() reflects each disk that was replaced before the call. Fails if a disk stalls.
  virtual Task<Status> examine_disks() = 0;
};

std::unique_ptr<DiskOwningRole> make_store_role(NodeContext& context, Catalog& catalog,
                                                const StoreOptions& options = {});

}  // namespace callcap
