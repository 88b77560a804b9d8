#pragma once

#include "index/index_client.h"
#include "proto/access.pb.h"

namespace callcap {

struct AuditPage {
  std::vector<pb::AuditEntry> entries;  // Newest first.
  std::string next_page_token;          // Empty on the last page.
};

// `nonce` distinguishes entries with equal times.
Task<Status> append_audit_entry(Catalog& catalog, pb::AuditEntry entry, uint64_t nonce);
// As above, in a shard that has a quorum if there is one. Sets `nonce` to that of the last attempt.
Task<Status> append_to_available_shard(IndexClient& index, pb::AuditEntry entry, uint64_t& nonce);

// Syncs `entry` to this node's disk, and appends it once the catalog is available.
Task<Status> defer_audit_entry(NodeContext& context, Catalog& catalog, pb::AuditEntry entry, uint64_t nonce);
// Continues with the entries that an earlier process deferred. Blocks, and is thread-safe.
Status resume_deferred_audit_entries(NodeContext& context, Catalog& catalog);

Task<StatusOr<AuditPage>> read_audit_page(Catalog& catalog, TimeRange range, std::string page_token,
                                          size_t page_size);

// Replaces each subject with the result of `rewrite_subject`, which runs on a worker thread. The previous
// text is erased.
Task<Status> rewrite_audit_subjects(EventLoop& loop, Catalog& catalog,
                                    std::function<std::string(std::string_view)> rewrite_subject);

}  // namespace callcap
