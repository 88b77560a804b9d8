#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <type_traits>
#include <vector>

#include "fragment/byte_stream.h"

// Checkpoint serialization. A class lists its fields once, for both directions, in a member function
// `void serialize(auto& archive) { archive(field, ...); }`. Trivially copyable types without that function
// are copied as bytes, so they must have neither padding nor pointers.
namespace callcap {

class ArchiveWriter {
 public:
  explicit ArchiveWriter(Bytes& output) : writer_(output) {}

  void operator()(const auto&... values) {
    ++depth_;
    (write_value(values), ...);
    if (--depth_ == 0) flush_buffer();
  }

 private:
  // Appending each small field to the output separately costs several times more than copying it here.
  template <typename T>
  void write_fixed(const T& value) {
    static_assert(sizeof(T) <= kBufferSize);
    if (kBufferSize - buffered_size_ < sizeof(T)) flush_buffer();
    std::memcpy(&buffer_[buffered_size_], &value, sizeof(T));
    buffered_size_ += sizeof(T);
  }
  void write_size(size_t size) {
    if (size < 0x80) return write_fixed(static_cast<uint8_t>(size));
    flush_buffer();
    writer_.write_varint(size);
  }
  void write_text(std::string_view text) {
    if (text.size() <= kBufferSize - buffered_size_) {
      buffered_size_ += text.copy(reinterpret_cast<char*>(buffer_.data()) + buffered_size_, text.size());
      return;
    }
    flush_buffer();
    writer_.write_bytes(as_bytes(text));
  }
  [[gnu::noinline]] void flush_buffer() {
    writer_.write_bytes({buffer_.data(), buffered_size_});
    buffered_size_ = 0;
  }

  template <typename T>
  void write_value(const T& value) {
    if constexpr (requires(T& object) { object.serialize(*this); }) {
      const_cast<T&>(value).serialize(*this);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      static_assert(std::has_unique_object_representations_v<T> || std::is_floating_point_v<T>);
      write_fixed(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      write_size(value.size());
      write_text(value);
    } else {
      write_size(value.size());
      for (const auto& element : value) write_value(element);
    }
  }
  template <typename Key, typename Value>
  void write_value(const std::pair<Key, Value>& entry) {
    (*this)(entry.first, entry.second);
  }

  static constexpr size_t kBufferSize = 1024;

  ByteWriter writer_;
  std::array<uint8_t, kBufferSize> buffer_;
  size_t buffered_size_ = 0;
  int depth_ = 0;
};

// Reads into default-constructed objects. After an error, has_failed() is true and every value is zero.
class ArchiveReader {
 public:
  explicit ArchiveReader(ByteView input) : reader_(input) {}

  void operator()(auto&... values) { (read_value(values), ...); }
  bool has_failed() const { return reader_.has_failed(); }
  bool is_at_end() const { return reader_.get_remaining().empty(); }

 private:
  template <typename T>
  void read_value(T& value) {
    if constexpr (requires { value.serialize(*this); }) {
      value.serialize(*this);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      value = reader_.read_fixed<T>();
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = as_text(reader_.read_sized_bytes());
    } else if constexpr (requires { typename T::mapped_type; }) {
      for (size_t count = reader_.read_count(); count > 0; --count) {
        typename T::key_type key;
        read_value(key);
        read_value(value[key]);
      }
    } else {
      value.resize(reader_.read_count());
      for (auto& element : value) read_value(element);
    }
  }

  ByteReader reader_;
};

}  // namespace callcap
