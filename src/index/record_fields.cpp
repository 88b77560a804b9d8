#include "index/record_fields.h"

#include <google/protobuf/wire_format_lite.h>

#include "index/row.h"

namespace callcap {
namespace {

using WireFormat = google::protobuf::internal::WireFormatLite;

WireFormat::WireType get_wire_type(FieldKind kind) {
  switch (kind) {
    case FieldKind::kVarint:
      return WireFormat::WIRETYPE_VARINT;
    case FieldKind::kFixed64:
      return WireFormat::WIRETYPE_FIXED64;
    case FieldKind::kFixed32:
      return WireFormat::WIRETYPE_FIXED32;
    default:
      return WireFormat::WIRETYPE_LENGTH_DELIMITED;
  }
}

size_t get_fixed_size(FieldKind kind) { return kind == FieldKind::kFixed64 ? 8 : 4; }

}  // namespace

void append_record_value(const std::vector<RecordField>& fields, size_t index, std::string& output) {
  const size_t start = output.size();
  output.push_back(0);
  for (size_t child = index + 1; child < fields[index].end; child = fields[child].end) {
    const RecordField& field = fields[child];
    if (fields[index].kind == FieldKind::kMessage)
      append_varint(output, uint64_t{field.number} << 3 | get_wire_type(field.kind));
    if (field.is_container()) {
      append_record_value(fields, child, output);
    } else if (field.kind == FieldKind::kBytes) {
      append_value(output, field.bytes);
    } else if (field.kind == FieldKind::kVarint) {
      append_varint(output, field.value);
    } else {
      output.append(reinterpret_cast<const char*>(&field.value), get_fixed_size(field.kind));
    }
  }
  std::string size;
  append_varint(size, output.size() - start - 1);
  output.replace(start, 1, size);
}

}  // namespace callcap
