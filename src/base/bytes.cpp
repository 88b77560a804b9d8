#include "base/bytes.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <mutex>
#include <new>

namespace callcap {
namespace {

void advise_huge_pages(void* data, size_t size) {
  constexpr size_t kHugePageSize = size_t{2} << 20;
  if (size >= 8 * kHugePageSize && std::align(kHugePageSize, kHugePageSize, data, size))
    madvise(data, size / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);
}

// Keeps the large buffers that were freed last. The allocator would split them for small requests, and then
// fault in new memory for the next large one (journal/engine-packet-path.md). Thread-safe.
class LargeBufferCache {
 public:
  static constexpr size_t kMinSize = size_t{256} << 10;
  static constexpr size_t kMaxSize = size_t{32} << 20;

  std::shared_ptr<uint8_t> allocate_buffer(size_t size) {
    const Entry entry = take_entry(round_up(size, std::bit_floor(size) / 2));
    return {entry.data, [this, entry](uint8_t* /*data*/) { add_entry(entry); }};
  }

 private:
  static constexpr size_t kMaxEntryCount = 16;
  static constexpr size_t kMaxTotalSize = size_t{128} << 20;
  static constexpr std::align_val_t kAlignment{kDiskAlignment};

  struct Entry {
    uint8_t* data;
    size_t size;
  };

  Entry take_entry(size_t size) {
    const std::lock_guard lock(mutex_);
    const auto position = std::ranges::find_if(
        entries_, [size](const Entry& entry) { return size <= entry.size && entry.size <= size * 3 / 2; });
    if (position == entries_.end()) return {static_cast<uint8_t*>(::operator new(size, kAlignment)), size};
    const Entry entry = *position;
    entries_.erase(position);
    total_size_ -= entry.size;
    return entry;
  }

  void add_entry(const Entry& entry) {
    const std::lock_guard lock(mutex_);
    entries_.insert(entries_.begin(), entry);
    total_size_ += entry.size;
    for (; entries_.size() > kMaxEntryCount || total_size_ > kMaxTotalSize; entries_.pop_back()) {
      total_size_ -= entries_.back().size;
      ::operator delete(entries_.back().data, kAlignment);
    }
  }

  std::mutex mutex_;
  std::vector<Entry> entries_;  // The newest first.
  size_t total_size_ = 0;
};

}  // namespace

void reserve_huge_pages(Bytes& bytes, size_t capacity) {
  bytes.reserve(capacity);
  advise_huge_pages(bytes.data(), capacity);
}

SharedBytes::SharedBytes(Bytes bytes) {
  auto owner = std::make_shared<const Bytes>(std::move(bytes));
  view_ = *owner;
  owner_ = std::move(owner);
}

SharedBytes::SharedBytes(std::string text) {
  auto owner = std::make_shared<const std::string>(std::move(text));
  view_ = as_bytes(*owner);
  owner_ = std::move(owner);
}

Buffer::Buffer(size_t size) : size_(size) {
  if (!__has_feature(address_sanitizer) && size >= LargeBufferCache::kMinSize &&
      size <= LargeBufferCache::kMaxSize) {
    static auto* const cache = new LargeBufferCache;  // A buffer can outlive static objects.
    storage_ = cache->allocate_buffer(size);
  } else {
    const std::align_val_t alignment{size % kDiskAlignment == 0 ? kDiskAlignment : alignof(std::max_align_t)};
    storage_.reset(static_cast<uint8_t*>(::operator new(size, alignment)),
                   [alignment](uint8_t* memory) { ::operator delete(memory, alignment); });
  }
  advise_huge_pages(data(), size);
}

}  // namespace callcap
