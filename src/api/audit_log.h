#pragma once

#include "cluster/catalog.h"
#include "proto/access.pb.h"

namespace callcap {

struct AuditPage {
  std::vector<pb::AuditEntry> entries;  // Newest first.
  std::string next_page_token;          // Empty on the last page.
};

// `nonce` distinguishes entries with equal times.
Task<Status> append_audit_entry(Catalog& catalog, pb::AuditEntry entry, uint64_t nonce);

Task<StatusOr<AuditPage>> read_audit_page(Catalog& catalog, TimeRange range, std::string page_token,
                                          size_t page_size);

}  // namespace callcap
