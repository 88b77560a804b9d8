#include "slicing/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <mutex>

#include "base/status.h"

namespace callcap {
namespace {

constexpr size_t kChunkSize = BufferPool::kChunkSize;
// While a large pool grows, page faults could take half of the capture thread's time, so another thread keeps
// spare chunks ready (journal/engine-packet-path.md).
constexpr size_t kMinCountWithSpares = 200;
constexpr size_t kMaxSpareCount = 48;

// Maps a chunk at an address that is a multiple of its size, as a transparent huge page requires.
uint8_t* map_chunk() {
  void* mapping = mmap(nullptr, 2 * kChunkSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CALLCAP_CHECK(mapping != MAP_FAILED);
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t padding = round_up(address, kChunkSize) - address;
  uint8_t* chunk = static_cast<uint8_t*>(mapping) + padding;
  if (padding > 0) munmap(mapping, padding);
  munmap(chunk + kChunkSize, kChunkSize - padding);
  madvise(chunk, kChunkSize, MADV_HUGEPAGE);
  return chunk;
}

}  // namespace

PooledBuffer allocate_unpooled_buffer(size_t size) {
  const std::shared_ptr<uint8_t[]> storage(new uint8_t[size]);
  return {storage, {storage.get(), size}};
}

struct BufferPool::FreeList {
  ~FreeList() {
    if (spare_job.valid()) spare_job.wait();
    for (uint8_t* chunk : chunks) munmap(chunk, kChunkSize);
  }

  uint8_t* take_chunk() {
    const std::lock_guard lock(mutex);
    if (2 * chunks.size() < get_spare_count() &&
        (!spare_job.valid() || spare_job.wait_for(std::chrono::seconds(0)) == std::future_status::ready)) {
      spare_job = std::async(std::launch::async, [this] { add_spare_chunks(); });
    }
    if (chunks.empty()) {
      ++mapped_count;
      return map_chunk();
    }
    uint8_t* chunk = chunks.back();
    chunks.pop_back();
    minimum_size = std::min(minimum_size, chunks.size());
    return chunk;
  }

  // Requires `mutex`.
  size_t get_spare_count() const {
    return mapped_count < kMinCountWithSpares ? 0 : std::min(mapped_count / 8, kMaxSpareCount);
  }

  // Maps chunks and faults them in until there are enough spare ones.
  void add_spare_chunks() {
    for (std::unique_lock lock(mutex); chunks.size() < get_spare_count(); ++mapped_count) {
      lock.unlock();
      uint8_t* chunk = map_chunk();
      madvise(chunk, kChunkSize, MADV_POPULATE_WRITE);
      lock.lock();
      chunks.push_back(chunk);
    }
  }

  std::mutex mutex;
  std::vector<uint8_t*> chunks;
  size_t mapped_count = 0;
  std::future<void> spare_job;
  size_t minimum_size = 0;  // Of `chunks` since the last free_unused_chunks.
};

BufferPool::BufferPool() : free_list_(std::make_shared<FreeList>()) {}

PooledBuffer BufferPool::allocate_chunk() {
  uint8_t* chunk = free_list_->take_chunk();
  const auto release_chunk = [free_list = free_list_](uint8_t* released) {
    const std::lock_guard lock(free_list->mutex);
    free_list->chunks.push_back(released);
  };
  return {std::shared_ptr<uint8_t>(chunk, release_chunk), {chunk, kChunkSize}};
}

void BufferPool::free_unused_chunks() {
  const std::lock_guard lock(free_list_->mutex);
  for (size_t count = free_list_->minimum_size; count > free_list_->get_spare_count(); --count) {
    --free_list_->mapped_count;
    munmap(free_list_->chunks.back(), kChunkSize);
    free_list_->chunks.pop_back();
  }
  free_list_->minimum_size = free_list_->chunks.size();
}

PooledBuffer BufferArena::allocate_buffer(size_t size) {
  if (size > kChunkSize / 8) return allocate_unpooled_buffer(size);
  const std::lock_guard lock(mutex_);
  if (remainder_.view.size() < size) remainder_ = pool_->allocate_chunk();
  return {remainder_.owner, std::exchange(remainder_.view, remainder_.view.subspan(size)).first(size)};
}

}  // namespace callcap
