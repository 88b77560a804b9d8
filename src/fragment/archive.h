#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <string>
#include <type_traits>
#include <vector>

#include "base/byte_chain.h"
#include "fragment/byte_stream.h"

// Checkpoint serialization. A class lists its fields once, for both directions, in a member function
// `void serialize(auto& archive) { archive(field, ...); }`. Trivially copyable types without that function
// are copied as bytes, so they must have neither padding nor pointers.
//
// Within one format version, a field list or a copied struct may only gain fields at its end. A reader leaves
// the fields that its input lacks unchanged, and fails if the input has more fields or other field types.
namespace callcap {
namespace archive_schema {

template <typename T, typename Archive>
concept HasFieldList = requires(T& object, Archive& archive) { object.serialize(archive); };

// Equal for types that have the same encoding at their outermost level.
template <typename T, typename Archive>
constexpr uint8_t get_type_code() {
  if (HasFieldList<T, Archive>) return 1;
  if (std::is_scalar_v<T>) return (std::is_floating_point_v<T> ? 32 : 64) + sizeof(T) % 32;
  if (std::is_trivially_copyable_v<T>) return 2;
  return std::is_same_v<T, std::string> ? 3 : 4;
}

// Element N is a hash of the type codes of the first N fields.
template <typename Archive, typename... Fields>
inline constexpr auto kTypeHashes = [] {
  static_assert(sizeof...(Fields) <= UINT8_MAX);
  uint8_t hash = 0;
  return std::array<uint8_t, sizeof...(Fields) + 1>{
      hash, (hash = static_cast<uint8_t>(hash * 37 + get_type_code<Fields, Archive>()))...};
}();

struct FieldListHeader {
  uint8_t field_count = 0;
  uint8_t type_hash = 0;
};

}  // namespace archive_schema

class ArchiveWriter {
 public:
  // With `finished_pieces`, several threads write each large container, so its elements' serialize functions
  // must not modify anything. The result is then those pieces, followed by `output`.
  explicit ArchiveWriter(Bytes& output, ByteChain* finished_pieces = nullptr)
      : output_(output), finished_pieces_(finished_pieces) {}

  // Inside a serialize function, `values` are a field list. Elsewhere they have no header.
  void operator()(const auto&... values) {
    depth_ > 0 ? serialize_fields(values...) : write_values(values...);
  }

  // Writes a field list.
  template <typename... Fields>
  void serialize_fields(const Fields&... fields) {
    write_fixed(archive_schema::FieldListHeader{
        sizeof...(Fields), archive_schema::kTypeHashes<ArchiveWriter, Fields...>.back()});
    write_values(fields...);
  }

 private:
  void write_values(const auto&... values) {
    ++depth_;
    (write_value(values), ...);
    if (--depth_ == 0) flush_buffer();
  }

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
    if constexpr (archive_schema::HasFieldList<T, ArchiveWriter>) {
      const_cast<T&>(value).serialize(*this);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      static_assert(std::has_unique_object_representations_v<T> || std::is_floating_point_v<T>);
      if constexpr (!std::is_scalar_v<T>) write_size(sizeof(T));
      write_fixed(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      write_size(value.size());
      write_text(value);
    } else {
      write_size(value.size());
      if constexpr (!std::is_scalar_v<typename T::value_type>) {
        if (value.size() > 2 * kElementsPerPart && finished_pieces_) [[unlikely]]
          return write_in_parallel(value);
      }
      for (const auto& element : value) write_value(element);
    }
  }
  [[gnu::noinline]] void write_in_parallel(const auto& container) {
    std::vector bounds(1, container.begin());
    for (size_t rest = container.size(); rest > 0; rest -= std::min(rest, kElementsPerPart))
      bounds.push_back(std::next(bounds.back(), std::min(rest, kElementsPerPart)));
    write_parts(bounds.size() - 1, [&](size_t index, ArchiveWriter& archive) {
      for (auto element = bounds[index]; element != bounds[index + 1]; ++element)
        archive.write_value(*element);
    });
  }
  void write_parts(size_t part_count, absl::FunctionRef<void(size_t, ArchiveWriter&)> write_part);
  template <typename Key, typename Value>
  void write_value(const std::pair<Key, Value>& entry) {
    write_values(entry.first, entry.second);
  }

  static constexpr size_t kBufferSize = 1024;
  static constexpr size_t kElementsPerPart = 2048;

  Bytes& output_;
  ByteChain* finished_pieces_;
  ByteWriter writer_{output_};
  std::array<uint8_t, kBufferSize> buffer_;
  size_t buffered_size_ = 0;
  int depth_ = 0;
};

// Reads into default-constructed objects. After an error, has_failed() is true and the objects are invalid.
class ArchiveReader {
 public:
  explicit ArchiveReader(ByteView input) : reader_(input) {}

  void operator()(auto&... values) {
    depth_ > 0 ? serialize_fields(values...) : read_values(SIZE_MAX, values...);
  }

  template <typename... Fields>
  void serialize_fields(Fields&... fields) {
    const auto [field_count, type_hash] = reader_.read_fixed<archive_schema::FieldListHeader>();
    const auto& type_hashes = archive_schema::kTypeHashes<ArchiveReader, Fields...>;
    if (field_count > sizeof...(Fields) || type_hash != type_hashes[field_count]) return reader_.set_failed();
    read_values(field_count, fields...);
  }

  ByteView read_sized_bytes() { return reader_.read_sized_bytes(); }

  void set_failed() { reader_.set_failed(); }
  bool has_failed() const { return reader_.has_failed(); }
  bool is_at_end() const { return reader_.get_remaining().empty(); }

 private:
  // Reads at most the first `count` of `values`.
  void read_values(size_t count, auto&... values) {
    ++depth_;
    [[maybe_unused]] size_t index = 0;
    ((index++ < count ? read_value(values) : void()), ...);
    --depth_;
  }

  template <typename T>
  void read_value(T& value) {
    if constexpr (archive_schema::HasFieldList<T, ArchiveReader>) {
      value.serialize(*this);
    } else if constexpr (std::is_scalar_v<T>) {
      value = reader_.read_fixed<T>();
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      std::ranges::copy(reader_.read_bytes(reader_.read_varint(sizeof(T))),
                        reinterpret_cast<uint8_t*>(&value));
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
  int depth_ = 0;
};

}  // namespace callcap
