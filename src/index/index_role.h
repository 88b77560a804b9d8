#pragma once

#include "cluster/node_context.h"
#include "index/key_value_store.h"

namespace callcap {

// The directory for open_rocksdb_store, relative to the node's data directory.
inline constexpr std::string_view kIndexTableDirectory = "index/tables";

// Refuses the index of a standalone node in a cluster, and the reverse.
Status check_standalone_setting(KeyValueStore& store, bool is_standalone);

// Holds replicas of index shards, keeps them in step with their peers and seals calls. `store` and
// `resident_mark` (see index/resident_mark.h) must outlive the role.
std::unique_ptr<Role> make_index_role(NodeContext& context, KeyValueStore& store,
                                      Timestamp* resident_mark = nullptr);

}  // namespace callcap
