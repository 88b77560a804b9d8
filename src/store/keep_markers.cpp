#include "store/keep_markers.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "store/schedule.h"

namespace callcap {
namespace {

constexpr char kMarkersPath[] = "cluster/keep-markers";
constexpr uint32_t kMarkersFormatVersion = 1;
constexpr size_t kPageSize = 2000;
constexpr Duration kCheckInterval = 10 * kSecond;
// A keep writes its markers after its chunks, so a new chunk causes comparisons for this long.
constexpr Duration kKeepTimeout = 30 * kSecond;

using MarkerKeys = std::set<std::string>;

Task<StatusOr<MarkerKeys>> scan_markers(Catalog& catalog) {
  MarkerKeys keys;
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<CatalogEntry> page,
        co_await catalog.scan_entries(kKeepMarkerKeyPrefix, keys.empty() ? "" : *keys.rbegin(), kPageSize));
    for (const CatalogEntry& entry : page) keys.insert(entry.key);
    if (page.size() < kPageSize) co_return keys;
  }
}

// A file that cannot be read is replaced, because the other holders have the same markers.
Task<Status> merge_markers(NodeContext& context, Catalog& catalog) {
  CO_ASSIGN_OR_RETURN(MarkerKeys keys, co_await scan_markers(catalog));
  const MarkerKeys saved_keys = co_await run_in_worker(context.loop, WorkerPool::kDisk, [&]() -> MarkerKeys {
    const StatusOr<SharedBytes> file = read_checked_file(context.disk, kMarkersPath, kMarkersFormatVersion);
    if (!file.ok()) return {};
    return absl::StrSplit(std::string(as_text(file->get_view())), '\n', absl::SkipEmpty());
  });
  for (const std::string& key : saved_keys) {
    if (keys.insert(key).second) CO_RETURN_IF_ERROR(co_await catalog.put_entry({.key = key, .version = 1}));
  }
  if (keys == saved_keys) co_return absl::OkStatus();
  co_return co_await run_in_worker(context.loop, WorkerPool::kDisk, [&] {
    return replace_checked_file(context.disk, kMarkersPath, kMarkersFormatVersion,
                                as_bytes(absl::StrJoin(keys, "\n")));
  });
}

}  // namespace

Task<> preserve_keep_markers(NodeContext& context, Catalog& catalog, const ChunkStore& chunks) {
  const auto is_permanent = [](const auto& entry) {
    return entry.second->name.retention_start == kMaxTimestamp;
  };
  int64_t previous_count = 0;
  Timestamp last_change_time = 0;
  Timestamp next_merge_time = 0;
  while (true) {
    co_await sleep_for(context.loop, kCheckInterval);
    const Timestamp now = context.loop.get_monotonic_time();
    const int64_t count = std::ranges::count_if(chunks.get_inventory(), is_permanent);
    if (std::exchange(previous_count, count) != count)
      std::tie(last_change_time, next_merge_time) = std::pair(now, now);
    if (count == 0 || now < next_merge_time || context.is_decommissioned()) continue;
    if ((co_await merge_markers(context, catalog)).ok() && now > last_change_time + kKeepTimeout)
      next_merge_time = now + get_segment_duration(context.retention);
  }
}

}  // namespace callcap
