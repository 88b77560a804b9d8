#pragma once

#include "base/topology.h"
#include "index/call_summary.h"
#include "manifest/call.h"
#include "manifest/manifest_id.h"

// The seal of a root leg holds the record of its call. So the record is replicated, moved, backed up, erased
// and expired with that row.
namespace callcap {

using CallRecordVersions = std::map<ManifestId, pb::CallRecordVersion>;

// Adds the ids of all versions in the seals among `values`, which are of the row of `leg`.
void add_recorded_ids(const LegId& leg, std::string_view values, std::set<ManifestId>& ids);
// Returns the latest versions in a leg row, without those that a tombstone in `values` erases.
CallRecordVersions list_row_versions(const LegId& leg, std::string_view values);
CallRecordVersions list_call_versions(const Call& call);

pb::CallRecord make_call_record(const pb::Manifest& manifest, const CallSummary& summary,
                                const Topology& topology);
// Makes `content` the record of the call `id`, and empties the other records in `versions`, which are those
// of its earlier ids. A record that does not change keeps its version, so that a lookup writes nothing.
void update_versions(const ManifestId& id, pb::CallRecord content, Timestamp now,
                     CallRecordVersions& versions);

}  // namespace callcap
