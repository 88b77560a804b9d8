#include "api/audit_log.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "index/logged_catalog.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr Duration kAuditRetention = 400 * kDay;
// Has one serialized AuditEntry per file, named by its nonce.
constexpr char kDeferredDirectory[] = "audit";
constexpr Duration kRetryDelay = kSecond;
constexpr int kMaxAttemptCount = 3;
constexpr int kMaxNonceCount = 256;

// Later times sort first.
std::string make_time_key(Timestamp time) {
  return fmt::format("{}{:016x}", kAuditKeyPrefix, kMaxTimestamp - time);
}

std::string make_entry_key(Timestamp time, uint64_t nonce) {
  return fmt::format("{}{:016x}", make_time_key(time), nonce);
}

// The hash of the key selects the shard.
std::optional<uint64_t> find_available_nonce(IndexClient& index, Timestamp time, uint64_t first_nonce) {
  for (int offset = 0; offset < kMaxNonceCount; ++offset) {
    if (index.is_likely_available(make_entry_key(time, first_nonce + offset))) return first_nonce + offset;
  }
  return std::nullopt;
}

std::string get_deferred_path(uint64_t nonce) { return fmt::format("{}/{}", kDeferredDirectory, nonce); }

Task<> append_deferred_entry(NodeContext& context, Catalog& catalog, pb::AuditEntry entry, uint64_t nonce) {
  for (bool is_appended = false; !is_appended;) {
    co_await sleep_for(context.loop, kRetryDelay);
    is_appended = (co_await append_audit_entry(catalog, entry, nonce)).ok();
  }
  // If this fails, the next process appends an equal entry, which has no effect.
  (co_await run_in_worker(context.loop, WorkerPool::kDisk, [&] {
    return context.disk.remove_file(get_deferred_path(nonce));
  })).IgnoreError();
}

}  // namespace

Task<Status> append_audit_entry(Catalog& catalog, pb::AuditEntry entry, uint64_t nonce) {
  co_return co_await catalog.put_entry({.key = make_entry_key(entry.time(), nonce),
                                        .version = 1,
                                        .value = entry.SerializeAsString(),
                                        .expires_at = entry.time() + kAuditRetention});
}

Task<Status> append_to_available_shard(IndexClient& index, pb::AuditEntry entry, uint64_t& nonce) {
  nonce = find_available_nonce(index, entry.time(), nonce).value_or(nonce);
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = co_await append_audit_entry(index, entry, nonce);
    if (status.ok() || attempt_count == kMaxAttemptCount) co_return status;
    const uint64_t next_nonce = find_available_nonce(index, entry.time(), nonce).value_or(nonce);
    if (std::exchange(nonce, next_nonce) == next_nonce) co_return status;
  }
}

Task<Status> defer_audit_entry(NodeContext& context, Catalog& catalog, pb::AuditEntry entry, uint64_t nonce) {
  CO_RETURN_IF_ERROR(co_await run_in_worker(context.loop, WorkerPool::kDisk, [&] {
    return replace_file(context.disk, get_deferred_path(nonce), as_bytes(entry.SerializeAsString()));
  }));
  context.loop.spawn_task(append_deferred_entry(context, catalog, std::move(entry), nonce));
  co_return absl::OkStatus();
}

Status resume_deferred_audit_entries(NodeContext& context, Catalog& catalog) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, context.disk.list_files(kDeferredDirectory));
  for (const std::string& name : names) {
    uint64_t nonce = 0;
    if (!absl::SimpleAtoi(name, &nonce)) continue;
    ASSIGN_OR_RETURN(const SharedBytes content, read_file(context.disk, get_deferred_path(nonce)));
    pb::AuditEntry entry;
    if (!entry.ParseFromArray(content.data(), static_cast<int>(content.size()))) continue;
    context.loop.post_callback([&context, &catalog, entry, nonce] {
      context.loop.spawn_task(append_deferred_entry(context, catalog, entry, nonce));
    });
  }
  return absl::OkStatus();
}

Task<StatusOr<AuditPage>> read_audit_page(Catalog& catalog, TimeRange range, std::string page_token,
                                          size_t page_size) {
  const std::string start_after = std::max(page_token, make_time_key(range.end - 1));
  CO_ASSIGN_OR_RETURN(const auto stored_entries,
                      co_await catalog.scan_entries(kAuditKeyPrefix, start_after, page_size));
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

Task<Status> rewrite_audit_subjects(EventLoop& loop, Catalog& catalog,
                                    std::function<std::string(std::string_view)> rewrite_subject) {
  constexpr size_t kPageSize = 2000;
  for (std::string cursor;;) {
    CO_ASSIGN_OR_RETURN(std::vector<CatalogEntry> entries,
                        co_await catalog.scan_entries(kAuditKeyPrefix, cursor, kPageSize));
    if (entries.empty()) co_return absl::OkStatus();
    cursor = entries.back().key;
    co_await run_in_worker(loop, WorkerPool::kQuery, [&] {
      for (CatalogEntry& stored : entries) {
        pb::AuditEntry entry;
        if (!entry.ParseFromString(stored.value)) continue;
        const std::string subject = rewrite_subject(entry.subject());
        stored.erases_earlier_values = subject != entry.subject();
        entry.set_subject(subject);
        stored.value = entry.SerializeAsString();
        ++stored.version;
      }
    });
    std::vector<Task<Status>> writes;
    for (CatalogEntry& stored : entries) {
      if (stored.erases_earlier_values) writes.push_back(catalog.put_entry(std::move(stored)));
    }
    const std::vector<Status> statuses = co_await wait_for_all(loop, std::move(writes));
    for (const Status& status : statuses) CO_RETURN_IF_ERROR(status);
  }
}

}  // namespace callcap
