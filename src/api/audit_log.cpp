#include "api/audit_log.h"

#include <fmt/format.h>

namespace callcap {
namespace {

constexpr char kKeyPrefix[] = "audit/";
constexpr Duration kAuditRetention = 400 * kDay;

// Later times sort first.
std::string make_time_key(Timestamp time) {
  return fmt::format("{}{:016x}", kKeyPrefix, kMaxTimestamp - time);
}

}  // namespace

Task<Status> append_audit_entry(Catalog& catalog, pb::AuditEntry entry, uint64_t nonce) {
  co_return co_await catalog.put_entry({.key = fmt::format("{}{:016x}", make_time_key(entry.time()), nonce),
                                        .version = 1,
                                        .value = entry.SerializeAsString(),
                                        .expires_at = entry.time() + kAuditRetention});
}

Task<StatusOr<AuditPage>> read_audit_page(Catalog& catalog, TimeRange range, std::string page_token,
                                          size_t page_size) {
  const std::string start_after = std::max(page_token, make_time_key(range.end - 1));
  CO_ASSIGN_OR_RETURN(const auto stored_entries,
                      co_await catalog.scan_entries(kKeyPrefix, start_after, page_size));
  AuditPage page;
  for (const CatalogEntry& stored : stored_entries) {
    pb::AuditEntry entry;
    if (!entry.ParseFromString(stored.value)) co_return absl::DataLossError("malformed " + stored.key);
    if (entry.time() < range.start) co_return page;
    page.entries.push_back(std::move(entry));
  }
  if (stored_entries.size() == page_size) page.next_page_token = stored_entries.back().key;
  co_return page;
}

}  // namespace callcap
