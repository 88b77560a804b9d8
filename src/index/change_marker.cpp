#include "index/change_marker.h"

#include <fmt/format.h>

#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr int kCopyCount = 8;

std::string make_marker_key(std::string_view name, int index) {
  return fmt::format("{}-marker/{}", name, index);
}

}  // namespace

std::vector<CatalogEntry> make_change_markers(std::string_view name, Timestamp time) {
  std::vector<CatalogEntry> markers;
  markers.reserve(kCopyCount);
  for (int index = 0; index < kCopyCount; ++index)
    markers.push_back({make_marker_key(name, index), static_cast<uint64_t>(time)});
  return markers;
}

Task<Status> write_change_marker(EventLoop& loop, Catalog& catalog, std::string name, Timestamp time) {
  std::vector<Task<Status>> writes;
  writes.reserve(kCopyCount);
  for (CatalogEntry& marker : make_change_markers(name, time))
    writes.push_back(catalog.put_entry(std::move(marker)));
  const std::vector<Status> statuses = co_await wait_for_all(loop, std::move(writes));
  for (const Status& status : statuses) CO_RETURN_IF_ERROR(status);
  co_return absl::OkStatus();
}

Task<StatusOr<Timestamp>> read_change_marker(IndexClient& index, std::string name) {
  Status status;
  for (int copy = 0; copy < kCopyCount; ++copy) {
    const std::string key = make_marker_key(name, copy);
    const bool is_last_chance = copy == kCopyCount - 1 && status.ok();
    if (!index.is_likely_available(key) && !is_last_chance) continue;
    const StatusOr<CatalogEntry> marker = co_await index.get_entry(key);
    if (marker.ok()) co_return marker->version;
    if (absl::IsNotFound(marker.status())) co_return 0;
    // The first failure has made the unreachable nodes suspected.
    if (!std::exchange(status, marker.status()).ok()) break;
  }
  co_return status;
}

}  // namespace callcap
