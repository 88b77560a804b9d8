#pragma once

#include <concepts>
#include <cstdint>
#include <limits>

#include "base/bytes.h"

namespace callcap {

// Appends little-endian values to `output`, which must outlive the writer.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  void write_bytes(ByteView bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }
  template <typename T>
  void write_fixed(T value) {
    write_bytes({reinterpret_cast<const uint8_t*>(&value), sizeof(value)});
  }
  // Unsigned LEB128.
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<uint8_t>(value | 0x80));
    output_.push_back(static_cast<uint8_t>(value));
  }
  void write_sized_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }
  // For the bytes that `append_bytes` adds to the output. Their size is padded to 5 bytes.
  void write_sized_bytes(const std::invocable auto& append_bytes) {
    constexpr size_t kPrefixSize = 5;
    const size_t offset = output_.size();
    output_.resize(offset + kPrefixSize);
    append_bytes();
    size_t size = output_.size() - offset - kPrefixSize;
    for (size_t index = 0; index < kPrefixSize; ++index, size >>= 7)
      output_[offset + index] = (size & 0x7f) | (index + 1 < kPrefixSize ? 0x80 : 0);
  }

 private:
  Bytes& output_;
};

// Reads the output of ByteWriter from untrusted input. After the first error, has_failed() is true and every
// read returns zero or no bytes. Returned views point into `input`.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : remaining_(input) {}

  bool has_failed() const { return has_failed_; }
  ByteView get_remaining() const { return remaining_; }
  void set_failed() {
    has_failed_ = true;
    remaining_ = {};
  }

  ByteView read_bytes(size_t size) {
    if (size > remaining_.size()) {
      set_failed();
      return {};
    }
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }
  template <typename T>
  T read_fixed() {
    const ByteView bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load_unaligned<T>(bytes.data());
  }
  // Fails if the value exceeds `maximum`.
  template <typename T = uint64_t>
  T read_varint(uint64_t maximum = std::numeric_limits<T>::max()) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !remaining_.empty(); shift += 7) {
      const auto byte = read_fixed<uint8_t>();
      value |= uint64_t{byte & 0x7fu} << shift;
      if (value > maximum) break;
      if (byte < 0x80) return static_cast<T>(value);
    }
    set_failed();
    return T{};
  }
  // Reads the length of a sequence whose elements take at least `element_size` bytes of the input each.
  size_t read_count(size_t element_size = 1) { return read_varint(remaining_.size() / element_size); }
  ByteView read_sized_bytes() { return read_bytes(read_varint()); }

 private:
  ByteView remaining_;
  bool has_failed_ = false;
};

}  // namespace callcap
