#pragma once

#include <deque>

#include "index/record_fields.h"
#include "index/symbol_coder.h"

// The schema and symbol frequencies with which leg rows are coded. Stored chunks depend on all of it, so it
// is independent of later changes of the protobuf definitions.
namespace callcap {

// The contexts of a path, each of which has its own SymbolTable.
enum FieldContext : uint8_t {
  // Of the value, or of a change of the container's fields, if the container's reference has this field next.
  kAfterChangeContext,
  kAfterMatchContext,
  // Of the value otherwise, with and without an earlier field of the path.
  kInsertedContext,
  kFirstValueContext,
  // Of the next field's number, inside and at the end of the container's reference.
  kNextNumberContext,
  kAppendedNumberContext,
  // Of a distance to an earlier value. In a container with a reference, of the first field's number.
  kValueDistanceContext,
  // Of a size or small integer. In a container without a reference, of the first field's number.
  kDetailContext,
  kFirstCharacterContext,
  kFieldContextCount,
};

// What is added to a varint before it is coded. A fragment's slice and offsets follow from its record's time.
enum class FieldOrigin : uint8_t { kZero, kNegativeSlice, kSliceStart };

// A sequence of field numbers from the row. The first is that of the record's fact, or 1 if the model lacks
// it.
struct alignas(64) FieldPath {
  uint16_t parent = 0;
  uint8_t number = 0;
  FieldKind kind = FieldKind::kVarint;
  bool is_time = false;
  FieldOrigin origin = FieldOrigin::kZero;
  bool is_record_time = false;
  std::array<SymbolContext, kFieldContextCount> contexts{};
  std::vector<uint16_t> children;  // By number, of a container. 0 for an unknown field.
};

class FieldModel {
 public:
  // The paths below kTimePath are those of unknown fields, by FieldKind. They and kTimePath also have the
  // tables that other paths lack. The contexts of the text paths are those of characters.
  static constexpr uint16_t kTimePath = kFieldKindCount;
  static constexpr uint16_t kFirstTextPath = kTimePath + 1;
  static constexpr uint16_t kRowPath = kFirstTextPath + 2;

  // `content` has varints. Per path, they are its parent, number, kind, is_time and origin, and per context a
  // count and that many pairs of a symbol and its frequency.
  explicit FieldModel(ByteView content);

  static const FieldModel& get_stored_model();
  static uint16_t get_fallback_path(const FieldPath& path) {
    return path.is_time ? kTimePath : static_cast<uint16_t>(path.kind);
  }

  const std::vector<FieldPath>& get_paths() const { return paths_; }

 private:
  std::vector<FieldPath> paths_;
  std::deque<SymbolTable> tables_;
};

}  // namespace callcap
