#pragma once

#include <string>
#include <string_view>
#include <vector>

// Serialized records as one flat list of their fields, which needs no schema to be serialized again.
namespace callcap {

enum class FieldKind : uint8_t {
  kVarint,
  kFixed64,
  kFixed32,
  kBytes,
  // The following kinds are containers: their fields follow them. Those of a packed list have the number 1.
  kMessage,
  kPackedList,
};

inline constexpr uint32_t kFieldKindCount = 6;
inline constexpr int kMaxFieldDepth = 8;

struct RecordField {
  uint32_t number = 0;
  FieldKind kind = FieldKind::kVarint;
  uint32_t end = 0;    // The index after this field and the fields that it contains.
  uint64_t value = 0;  // Of kBytes: their hash, which is set only by parse_record_fields.
  std::string_view bytes;

  bool is_container() const { return kind >= FieldKind::kMessage; }
};

// Appends a kMessage with the number 1, and its fields. Returns false unless append_record_value would
// restore `record` exactly.
bool parse_record_fields(std::string_view record, std::vector<RecordField>& fields);
// Appends the content of the container at `index`, preceded by its size.
void append_record_value(const std::vector<RecordField>& fields, size_t index, std::string& output);

}  // namespace callcap
