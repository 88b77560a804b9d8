#pragma once

#include "index/row.h"
#include "proto/deletion_log.pb.h"

// The catalog entries that the deletion log has: holds, erasures, rules, the queue of released calls, and
// audit entries from which a number was erased. Their values have numbers, so the log has them encrypted with
// a key that is derived from the cluster's `hash_key`.
namespace callcap {

inline constexpr char kActionKeyPrefix[] = "subscriber/";
inline constexpr char kErasurePlanKeyPrefix[] = "subscriber-plan/";
inline constexpr char kRuleKeyPrefix[] = "rule/";
inline constexpr char kReleasedCallKeyPrefix[] = "released/";
inline constexpr char kAuditKeyPrefix[] = "audit/";
// The names of the change markers.
inline constexpr char kActionMarkerName[] = "subscriber";
inline constexpr char kRuleMarkerName[] = "rule";

// Appends an entry for each value of `row` that the log must have. Equal values give equal entries.
void append_catalog_log_entries(RowView row, uint64_t hash_key, Timestamp logged_at,
                                std::vector<pb::DeletionLogEntry>& entries);

// Returns the catalog version of such an entry, and nothing for any other entry of the log.
std::optional<uint64_t> find_logged_version(const pb::DeletionLogEntry& entry);
// True if the earlier versions of such an entry can have a number that it has erased.
bool erases_logged_number(const pb::DeletionLogEntry& entry);

// Returns the row of such an entry, and nothing for any other or a damaged one.
std::optional<pb::Row> decrypt_catalog_row(const pb::DeletionLogEntry& entry, uint64_t hash_key);
// True if the value of `row`, which is a result of decrypt_catalog_row, reads as absent at `time`.
bool is_catalog_row_expired(const pb::Row& row, Timestamp time);
// Returns the rows of the change marker without which no reader looks for the row `key`.
std::vector<pb::Row> make_marker_rows(std::string_view key);

}  // namespace callcap
