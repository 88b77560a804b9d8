#pragma once

#include <bit>
#include <utility>

#include "base/address.h"
#include "base/time.h"
#include "fragment/archive.h"

// Serializes one object with the field lists of archive.h, and under its rules for new fields, in about a
// third of the size. Maps are not supported.
//
// A field list has a header, a bit for each field that is not zero, false or empty, and the values of those
// fields. An 8-byte integer has only its significant bytes, or those in which it differs from a base time.
namespace callcap {
namespace compact_archive {

inline constexpr uint8_t kRelativeFlag = 0x10;
inline constexpr size_t kIpv4Offset = 12;
// A load or store of one word may exceed the encoding by this many bytes.
inline constexpr size_t kPaddingSize = 8;

template <typename T>
concept IsWord = std::is_integral_v<T> && sizeof(T) == 8;

template <typename T>
bool is_zero(const T& value) {
  if constexpr (std::is_scalar_v<T>) {
    return value == T{};
  } else if constexpr (std::is_trivially_copyable_v<T>) {
    static constexpr std::array<uint8_t, sizeof(T)> kZeros{};
    return std::memcmp(&value, kZeros.data(), sizeof(T)) == 0;
  } else {
    return value.empty();
  }
}

// Adds up the contents of the containers in a field list.
class ContainerSizeCounter {
 public:
  [[gnu::always_inline]] void operator()(const auto&... fields) { (add_field(fields), ...); }

  size_t get_size() const { return size_; }

 private:
  template <typename T>
  [[gnu::always_inline]] void add_field(const T& field) {
    if constexpr (std::is_trivially_copyable_v<T>) {
      return;
    } else if constexpr (archive_schema::HasFieldList<T, ContainerSizeCounter>) {
      [[clang::always_inline]] const_cast<T&>(field).serialize(*this);
    } else {
      size_ += field.size() * sizeof(typename T::value_type);
      for (const auto& element : field) add_field(element);
    }
  }

  size_t size_ = 0;
};

// Each level of nesting has its own copy, so that the cursor stays in a register.
struct Writer {
  uint8_t* cursor;
  Timestamp base_time;

  template <typename... Fields>
  [[gnu::always_inline]] void operator()(const Fields&... fields) {
    static_assert(sizeof...(Fields) <= 64);
    constexpr size_t kMaskSize = (sizeof...(Fields) + 7) / 8;
    write_fixed(archive_schema::FieldListHeader{sizeof...(Fields),
                                                archive_schema::kTypeHashes<Writer, Fields...>.back()});
    uint8_t* const mask_position = std::exchange(cursor, cursor + kMaskSize);
    uint64_t mask = 0;
    int index = 0;
    ((mask |= uint64_t{write_field(fields)} << index++), ...);
    std::memcpy(mask_position, &mask, kMaskSize);
  }

  template <typename T>
  [[gnu::always_inline]] bool write_field(const T& field) {
    if constexpr (std::is_same_v<T, bool>) {
      return field;
    } else {
      if constexpr (!archive_schema::HasFieldList<T, Writer>) {
        if (is_zero(field)) return false;
      }
      write_value(field);
      return true;
    }
  }

  template <typename T>
  [[gnu::always_inline]] void write_fixed(const T& value) {
    std::memcpy(cursor, &value, sizeof(T));
    cursor += sizeof(T);
  }

  [[gnu::always_inline]] void write_word(uint64_t value, uint8_t flag = 0) {
    const int size = (std::bit_width(value) + 7) / 8;
    *cursor = size | flag;
    store_unaligned(cursor + 1, value);
    cursor += 1 + size;
  }

  template <typename T>
  [[gnu::always_inline]] void write_value(const T& value) {
    if constexpr (IsWord<T> && std::is_signed_v<T>) {
      const uint64_t zigzag = static_cast<uint64_t>(value) << 1 ^ value >> 63;
      const uint64_t relative = value ^ base_time;
      write_word(std::min(zigzag, relative), relative < zigzag ? kRelativeFlag : 0);
    } else if constexpr (IsWord<T>) {
      write_word(value);
    } else if constexpr (std::is_scalar_v<T>) {
      write_fixed(value);
    } else if constexpr (std::is_same_v<T, Endpoint>) {
      write_value(value.address);
      write_fixed(value.port);
    } else if constexpr (std::is_same_v<T, IpAddress>) {
      const bool is_ipv4 = value.is_ipv4();
      write_fixed(is_ipv4);
      is_ipv4 ? write_fixed(load_unaligned<uint32_t>(&value.bytes[kIpv4Offset])) : write_fixed(value);
    } else {
      cursor = write_composite(*this, value);
    }
  }

  template <typename T>
  static uint8_t* write_composite(Writer writer, const T& value) {
    if constexpr (archive_schema::HasFieldList<T, Writer>) {
      [[clang::always_inline]] const_cast<T&>(value).serialize(writer);
    } else if constexpr (std::is_same_v<T, TimeRange>) {
      writer(value.start, value.end);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      static_assert(std::has_unique_object_representations_v<T> && sizeof(T) <= UINT8_MAX);
      writer.write_fixed(uint8_t{sizeof(T)});
      writer.write_fixed(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      writer.write_word(value.size());
      writer.cursor += value.copy(reinterpret_cast<char*>(writer.cursor), value.size());
    } else {
      writer.write_word(value.size());
      for (const auto& element : value) writer.write_value(element);
    }
    return writer.cursor;
  }
};

// After an error, `cursor` is beyond `end`, and the objects are invalid.
struct Reader {
  const uint8_t* cursor;
  const uint8_t* end;  // kPaddingSize bytes follow it.
  Timestamp base_time;

  [[gnu::always_inline]] bool has_bytes(size_t size) {
    if (end - cursor >= static_cast<ptrdiff_t>(size)) [[likely]]
      return true;
    set_failed();
    return false;
  }
  void set_failed() { cursor = end + 1; }

  template <typename... Fields>
  [[gnu::always_inline]] void operator()(Fields&... fields) {
    const auto [field_count, type_hash] = read_fixed<archive_schema::FieldListHeader>();
    if (field_count > sizeof...(Fields) ||
        type_hash != archive_schema::kTypeHashes<Reader, Fields...>[field_count])
      return set_failed();
    const uint64_t mask = read_integer((field_count + 7) / 8);
    int index = 0;
    ((index < field_count ? read_field(fields, mask >> index & 1) : void(), ++index), ...);
  }

  template <typename T>
  [[gnu::always_inline]] void read_field(T& field, bool is_present) {
    if constexpr (std::is_same_v<T, bool>) {
      field = is_present;
    } else if (is_present) {
      read_value(field);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      std::memset(static_cast<void*>(&field), 0, sizeof(T));
    }
  }

  template <typename T>
  [[gnu::always_inline]] T read_fixed() {
    return has_bytes(sizeof(T)) ? load_unaligned<T>(std::exchange(cursor, cursor + sizeof(T))) : T{};
  }

  [[gnu::always_inline]] uint64_t read_integer(size_t size) {
    if (!has_bytes(size)) return 0;
    const auto word = load_unaligned<uint64_t>(std::exchange(cursor, cursor + size));
    return size >= sizeof(word) ? word : word & ((uint64_t{1} << 8 * size) - 1);
  }

  // Each element takes at least one byte.
  [[gnu::always_inline]] size_t read_count() {
    const size_t count = std::min<uint64_t>(read_integer(read_fixed<uint8_t>()), PTRDIFF_MAX);
    return has_bytes(count) ? count : 0;
  }

  template <typename T>
  [[gnu::always_inline]] void read_value(T& value) {
    if constexpr (IsWord<T>) {
      const auto tag = read_fixed<uint8_t>();
      const uint64_t word = read_integer(tag % kRelativeFlag);
      value = std::is_unsigned_v<T> ? word : tag & kRelativeFlag ? word ^ base_time : word >> 1 ^ -(word & 1);
    } else if constexpr (std::is_scalar_v<T>) {
      value = read_fixed<T>();
    } else if constexpr (std::is_same_v<T, Endpoint>) {
      read_value(value.address);
      value.port = read_fixed<uint16_t>();
    } else if constexpr (std::is_same_v<T, IpAddress>) {
      value = read_fixed<uint8_t>() ? IpAddress::from_ipv4(read_fixed<std::array<uint8_t, 4>>().data())
                                    : read_fixed<IpAddress>();
    } else {
      cursor = read_composite(cursor, end, base_time, value);
    }
  }

  template <typename T>
  static const uint8_t* read_composite(const uint8_t* cursor, const uint8_t* end, Timestamp base_time,
                                       T& value) {
    Reader reader{cursor, end, base_time};
    if constexpr (archive_schema::HasFieldList<T, Reader>) {
      [[clang::always_inline]] value.serialize(reader);
    } else if constexpr (std::is_same_v<T, TimeRange>) {
      reader(value.start, value.end);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      if (reader.read_fixed<uint8_t>() != sizeof(T)) reader.set_failed();
      value = reader.read_fixed<T>();
    } else if constexpr (std::is_same_v<T, std::string>) {
      const size_t size = reader.read_count();
      value = std::string(reinterpret_cast<const char*>(std::exchange(reader.cursor, reader.cursor + size)),
                          size);
    } else {
      value.resize(reader.read_count());
      for (auto& element : value) reader.read_value(element);
    }
    return reader.cursor;
  }
};

}  // namespace compact_archive

// Returns the size of `object` and of the elements of its containers, without their unused capacity.
template <typename T>
size_t measure_object(const T& object) {
  compact_archive::ContainerSizeCounter counter;
  counter(object);
  return sizeof(T) + counter.get_size();
}

// Times near `base_time` take fewer bytes.
Bytes write_compact_archive(const auto& object, Timestamp base_time) {
  // A byte of memory takes at most the header and the mask of a field list, and itself.
  constexpr size_t kMaxExpansion = 4;
  thread_local Bytes buffer;
  buffer.resize(std::max(buffer.size(), sizeof(base_time) + kMaxExpansion * measure_object(object) +
                                            2 * compact_archive::kPaddingSize));
  compact_archive::Writer writer{buffer.data(), base_time};
  writer.write_fixed(base_time);
  writer.write_value(object);
  writer.write_fixed(std::array<uint8_t, compact_archive::kPaddingSize>{});
  return {buffer.data(), writer.cursor};
}

// Reads into a default-constructed object, whose containers must be empty. Returns false if `input` is
// invalid.
bool read_compact_archive(ByteView input, auto& object) {
  if (input.size() < compact_archive::kPaddingSize) return false;
  compact_archive::Reader reader{input.data(), input.data() + input.size() - compact_archive::kPaddingSize,
                                 0};
  reader.base_time = reader.read_fixed<Timestamp>();
  reader.read_value(object);
  return reader.cursor == reader.end;
}

}  // namespace callcap
