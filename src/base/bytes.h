#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace callcap {

static_assert(std::endian::native == std::endian::little, "disk and wire formats are little-endian");

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

// Direct I/O needs the address, offset and size to be multiples of this value.
inline constexpr size_t kDiskAlignment = 4096;

inline constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename T>
T load_unaligned(const uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}
template <typename T>
void store_unaligned(uint8_t* destination, T value) {
  std::memcpy(destination, &value, sizeof(T));
}
inline uint16_t load_be16(const uint8_t* source) {
  return __builtin_bswap16(load_unaligned<uint16_t>(source));
}
inline uint32_t load_be32(const uint8_t* source) {
  return __builtin_bswap32(load_unaligned<uint32_t>(source));
}
inline void store_be16(uint8_t* destination, uint16_t value) {
  store_unaligned<uint16_t>(destination, __builtin_bswap16(value));
}
inline void store_be32(uint8_t* destination, uint32_t value) {
  store_unaligned<uint32_t>(destination, __builtin_bswap32(value));
}

inline void prefetch_memory(const void* data, size_t size) {
  const auto* bytes = static_cast<const uint8_t*>(data);
  for (size_t offset = 0; offset < size; offset += 64) __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

// Like Bytes::reserve, but a large allocation gets huge pages, which take fewer page faults to fill.
void reserve_huge_pages(Bytes& bytes, size_t capacity);

// Immutable reference-counted bytes. Copies and subranges share the storage and may cross threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  // `owner` keeps the memory of `view` valid.
  SharedBytes(std::shared_ptr<const void> owner, ByteView view) : owner_(std::move(owner)), view_(view) {}
  explicit SharedBytes(Bytes bytes);
  explicit SharedBytes(std::string text);

  const uint8_t* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  ByteView get_view() const { return view_; }
  SharedBytes get_subrange(size_t offset, size_t size) const { return {owner_, view_.subspan(offset, size)}; }

 private:
  std::shared_ptr<const void> owner_;
  ByteView view_;
};

// Uninitialized writable memory of a fixed size. If `size` is a multiple of kDiskAlignment, so is the
// address.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size);

  uint8_t* data() const { return storage_.get(); }
  size_t size() const { return size_; }
  MutableByteView get_view() const { return {data(), size_}; }
  // Shares the first `size` bytes, which the caller must not modify afterwards.
  SharedBytes share_prefix(size_t size) const { return {storage_, ByteView(data(), size)}; }

 private:
  std::shared_ptr<uint8_t> storage_;
  size_t size_ = 0;
};

}  // namespace callcap
