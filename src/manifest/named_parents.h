#pragma once

#include <span>

#include "proto/records.pb.h"

// The legs whose INVITE names a Call-ID that no sniffer has linked to them. See journal/link-evidence.md.
namespace callcap {

// Returns the hashes of those Call-IDs. `row_links` are the LinkRecords of one row.
std::vector<uint64_t> list_unlinked_parents(std::span<const pb::Record> row_links);

// Returns RELATED links in both rows, for each such leg and each leg in `records` with that Call-ID that was
// in progress then, or had just ended.
std::vector<pb::Record> make_named_parent_links(std::span<const pb::Record* const> records);

}  // namespace callcap
