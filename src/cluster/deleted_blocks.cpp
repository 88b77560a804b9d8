#include "cluster/deleted_blocks.h"

#include <fmt/format.h>

#include "proto/index.pb.h"

namespace callcap {
namespace {

constexpr size_t kPageSize = 512;

}  // namespace

void add_kept_block(const pb::FragmentRecord& fragment, BlockLocations& blocks) {
  if (fragment.is_kept() && fragment.location().size() > 0)
    blocks.emplace(get_block_id(fragment.location()), fragment.location());
}

Task<Status> put_deleted_blocks(Catalog& catalog, BlockLocations blocks) {
  std::map<uint64_t, pb::DeletedBlocks> values;
  for (auto& [id, location] : blocks) {
    location.clear_key();
    location.clear_successor();
    *values[location.segment_id()].add_blocks() = location;
  }
  for (const auto& [segment_id, value] : values) {
    CatalogEntry entry{fmt::format("{}{:016x}-{}-{}", kDeletedBlocksKeyPrefix, segment_id,
                                   value.blocks(0).stripe_offset(), value.blocks(0).offset()),
                       1, value.SerializeAsString()};
    CO_RETURN_IF_ERROR(co_await catalog.put_entry(std::move(entry)));
  }
  co_return absl::OkStatus();
}

Task<StatusOr<std::map<uint64_t, DeletedBlocks>>> scan_deleted_blocks(Catalog& catalog) {
  std::map<uint64_t, DeletedBlocks> result;
  for (std::string cursor;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<CatalogEntry> page,
                        co_await catalog.scan_entries(kDeletedBlocksKeyPrefix, cursor, kPageSize));
    for (const CatalogEntry& entry : page) {
      pb::DeletedBlocks value;
      if (!value.ParseFromString(entry.value) || value.blocks().empty()) continue;
      DeletedBlocks& deleted = result[value.blocks(0).segment_id()];
      deleted.keys.push_back(entry.key);
      for (const pb::BlockLocation& block : value.blocks())
        deleted.blocks.emplace(get_block_id(block), block);
    }
    if (page.size() < kPageSize) co_return result;
    cursor = page.back().key;
  }
}

Task<Status> remove_deleted_block_entries(Catalog& catalog, std::vector<std::string> keys, Timestamp now) {
  for (std::string& key : keys) {
    CatalogEntry entry{.key = std::move(key), .version = 2, .expires_at = now - kSecond};
    CO_RETURN_IF_ERROR(co_await catalog.put_entry(std::move(entry)));
  }
  co_return absl::OkStatus();
}

}  // namespace callcap
