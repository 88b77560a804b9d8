#pragma once

#include "index/index_client.h"

// The time of the latest change of a group of catalog entries. A scan of the group needs every shard. The
// marker has copies in several shards and a reader needs any one, so a reader that finds no change depends on
// no particular shard.
namespace callcap {

std::vector<CatalogEntry> make_change_markers(std::string_view name, Timestamp time);
// Call it before the change.
Task<Status> write_change_marker(EventLoop& loop, Catalog& catalog, std::string name, Timestamp time);
// Returns 0 if there has never been a change.
Task<StatusOr<Timestamp>> read_change_marker(IndexClient& index, std::string name);

}  // namespace callcap
