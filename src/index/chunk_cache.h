#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/status.h"

namespace callcap {

// The values of recently read chunks of legs, because the sealer reads a long call many times. The key of
// such a chunk has the digest of its values, so an entry is never stale. Holds at most 4 MiB. Thread-safe.
class ChunkCache {
 public:
  // As decompress_chunk.
  Status append_values(std::string_view chunk_key, std::string_view chunk, std::string& values);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::string> values_;  // By chunk key.
  size_t size_ = 0;
};

}  // namespace callcap
