#include "index/chunk_cache.h"

#include "index/chunk.h"

namespace callcap {
namespace {

constexpr size_t kMaxSize = size_t{4} << 20;
constexpr size_t kEntryOverhead = 128;

}  // namespace

Status ChunkCache::append_values(std::string_view chunk_key, std::string_view chunk, std::string& values) {
  if (get_table(chunk_key) != Table::kLegs) return decompress_chunk(chunk_key, chunk, values);
  std::string key(chunk_key);
  std::unique_lock lock(mutex_);
  if (const auto entry = values_.find(key); entry != values_.end()) {
    values += entry->second;
    return absl::OkStatus();
  }
  lock.unlock();
  std::string decoded;
  RETURN_IF_ERROR(decompress_chunk(chunk_key, chunk, decoded));
  values += decoded;
  const size_t entry_size = decoded.capacity() + kEntryOverhead;
  if (entry_size > kMaxSize) return absl::OkStatus();
  lock.lock();
  if ((size_ += entry_size) > kMaxSize) {
    values_.clear();
    size_ = entry_size;
  }
  values_.try_emplace(std::move(key), std::move(decoded));
  return absl::OkStatus();
}

}  // namespace callcap
