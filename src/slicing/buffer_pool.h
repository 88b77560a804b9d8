#pragma once

#include <memory>
#include <mutex>

#include "base/bytes.h"

namespace callcap {

// Writable memory that stays valid while `owner` or a SharedBytes made from it exists.
struct PooledBuffer {
  std::shared_ptr<const void> owner;
  MutableByteView view;

  SharedBytes share_range(size_t offset, size_t size) const { return {owner, view.subspan(offset, size)}; }
};

// Returns uninitialized memory that shares no storage with other buffers.
PooledBuffer allocate_unpooled_buffer(size_t size);

// Recycles huge-page chunks, because a page fault costs more than copying the page's packets. Thread-safe. A
// chunk may be released after the pool is destroyed.
class BufferPool {
 public:
  static constexpr size_t kChunkSize = size_t{2} << 20;

  BufferPool();

  PooledBuffer allocate_chunk();
  // Frees the chunks that were not needed since the previous call.
  void free_unused_chunks();

 private:
  struct FreeList;
  std::shared_ptr<FreeList> free_list_;
};

// Divides the chunks of a pool into small buffers. Thread-safe.
class BufferArena {
 public:
  // `pool` must outlive the last allocate_buffer.
  explicit BufferArena(BufferPool& pool) : pool_(&pool) {}

  PooledBuffer allocate_buffer(size_t size);

 private:
  BufferPool* pool_;
  std::mutex mutex_;
  PooledBuffer remainder_;
};

}  // namespace callcap
