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
// Of the values of one chunk. It bounds the work for a malformed one.
inline constexpr size_t kMaxCodedSize = size_t{1} << 20;

struct RecordField {
  uint32_t number = 0;
  FieldKind kind = FieldKind::kVarint;
  uint32_t end = 0;  // The index after this field and the fields that it contains.
  uint64_t value = 0;
  std::string_view bytes;

  bool is_container() const { return kind >= FieldKind::kMessage; }
};

// Appends the content of the container at `index`, preceded by its size.
void append_record_value(const std::vector<RecordField>& fields, size_t index, std::string& output);

}  // namespace callcap
