#pragma once

#include <algorithm>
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

  void operator()(const auto&... values) { (write_value(values), ...); }

 private:
  template <typename T>
  void write_value(const T& value) {
    if constexpr (requires(T& object) { object.serialize(*this); }) {
      const_cast<T&>(value).serialize(*this);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      static_assert(std::has_unique_object_representations_v<T> || std::is_floating_point_v<T>);
      writer_.write_fixed(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      writer_.write_sized_bytes(as_bytes(value));
    } else {
      writer_.write_varint(value.size());
      for (const auto& element : value) write_value(element);
    }
  }
  template <typename Key, typename Value>
  void write_value(const std::pair<Key, Value>& entry) {
    (*this)(entry.first, entry.second);
  }

  ByteWriter writer_;
};

// Reads into default-constructed objects. After an error, has_failed() is true and every value is zero.
class ArchiveReader {
 public:
  explicit ArchiveReader(ByteView input) : reader_(input) {}

  void operator()(auto&... values) { (read_value(values), ...); }
  bool has_failed() const { return reader_.has_failed(); }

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
