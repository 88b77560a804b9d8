#pragma once

#include <optional>

#include "index/field_model.h"

// The records of a row as one flat list of their fields, in which a container precedes its fields.
namespace callcap {

struct ListedField {
  uint64_t value = 0;      // Of bytes and containers: their size.
  uint64_t signature = 0;  // Only for an encoder. Similar containers have many equal bits.
  uint32_t offset = 0;     // Of the content of bytes, and in an encoder of containers, in FieldList::bytes.
  uint32_t count = 1;      // Of this field and those that it contains.
  uint32_t previous = 0;   // Of a container: the index of the previous distinct one with its path.
  uint16_t path = 0;
  uint8_t number = 0;
  FieldKind kind = FieldKind::kVarint;
  uint8_t tag_size = 0;  // 0 for a record, and in a packed list.

  bool is_container() const { return kind >= FieldKind::kMessage; }
};

struct FieldList {
  // This many bytes can be read after the content of each field.
  static constexpr size_t kPaddingSize = 16;

  std::vector<ListedField> fields;  // The first is the reference of a field that has none.
  std::string bytes;
};

// Reads 8 bytes, and returns up to `size` of them.
inline uint64_t load_prefix(const uint8_t* bytes, size_t size) {
  return load_unaligned<uint64_t>(bytes) & (size < 8 ? (uint64_t{1} << 8 * size) - 1 : UINT64_MAX);
}

inline unsigned get_varint_size(uint64_t value) { return (9 * std::bit_width(value | 1) + 64) / 64; }

inline uint8_t get_tag_size(uint16_t parent_path, const FieldPath& parent, unsigned number) {
  return parent_path == FieldModel::kRowPath || parent.kind == FieldKind::kPackedList ? 0
                                                                                      : 1 + (number >= 16);
}

inline uint64_t get_serialized_size(const ListedField& field) {
  if (field.kind == FieldKind::kFixed64) return field.tag_size + sizeof(uint64_t);
  if (field.kind == FieldKind::kFixed32) return field.tag_size + sizeof(uint32_t);
  return field.tag_size + get_varint_size(field.value) + (field.kind >= FieldKind::kBytes ? field.value : 0);
}

// Lists the records in the order of coding. Returns nothing if one is malformed or contradicts `model`.
std::optional<FieldList> parse_field_list(std::string_view values, const FieldModel& model);
// Appends the records of `list` in canonical order. `size` is the sum of their get_serialized_size.
void append_field_list(const FieldList& list, size_t size, std::string& values);

}  // namespace callcap
