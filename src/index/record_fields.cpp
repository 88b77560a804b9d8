#include "index/record_fields.h"

#include <google/protobuf/wire_format_lite.h>

#include "base/hash.h"
#include "index/row.h"

namespace callcap {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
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

// An unsupported type gives kBytes.
FieldKind get_scalar_kind(uint64_t wire_type) {
  for (const FieldKind kind : {FieldKind::kVarint, FieldKind::kFixed64, FieldKind::kFixed32}) {
    if (get_wire_type(kind) == wire_type) return kind;
  }
  return FieldKind::kBytes;
}

size_t get_fixed_size(FieldKind kind) { return kind == FieldKind::kFixed64 ? 8 : 4; }

// Accepts only the shortest form of a value.
bool take_varint(std::string_view& input, uint64_t& value) {
  value = 0;
  for (size_t index = 0; index < std::min<size_t>(input.size(), 10); ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    value |= uint64_t{byte & 0x7fu} << (7 * index);
    if (byte >= 0x80) continue;
    input.remove_prefix(index + 1);
    return (byte != 0 || index == 0) && (index < 9 || byte == 1);
  }
  return false;
}

bool take_scalar(std::string_view& input, RecordField& field) {
  if (field.kind == FieldKind::kVarint) return take_varint(input, field.value);
  uint64_t size = get_fixed_size(field.kind);
  if ((field.kind == FieldKind::kBytes && !take_varint(input, size)) || size > input.size()) return false;
  if (field.kind == FieldKind::kBytes) {
    field.bytes = input.substr(0, size);
  } else {
    input.copy(reinterpret_cast<char*>(&field.value), size);
  }
  input.remove_prefix(size);
  return true;
}

bool parse_packed_list(std::string_view input, const FieldDescriptor& list,
                       std::vector<RecordField>& fields) {
  const FieldKind kind =
      get_scalar_kind(WireFormat::WireTypeForFieldType(static_cast<WireFormat::FieldType>(list.type())));
  while (!input.empty()) {
    fields.push_back({1, kind, static_cast<uint32_t>(fields.size() + 1)});
    if (!take_scalar(input, fields.back())) return false;
  }
  return true;
}

// The schema only tells containers from bytes. An unknown field is a scalar.
bool parse_message_fields(std::string_view input, const Descriptor& schema, int depth,
                          std::vector<RecordField>& fields) {
  while (!input.empty()) {
    uint64_t tag = 0;
    if (!take_varint(input, tag) || tag > UINT32_MAX) return false;
    const size_t index = fields.size();
    RecordField& field =
        fields.emplace_back(RecordField{static_cast<uint32_t>(tag >> 3), get_scalar_kind(tag & 7)});
    if (get_wire_type(field.kind) != (tag & 7) || !take_scalar(input, field)) return false;
    if (field.kind == FieldKind::kBytes) {
      const FieldDescriptor* known =
          depth < kMaxFieldDepth ? schema.FindFieldByNumber(static_cast<int>(field.number)) : nullptr;
      if (known && known->message_type()) {
        field.kind = FieldKind::kMessage;
        if (!parse_message_fields(field.bytes, *known->message_type(), depth + 1, fields)) return false;
      } else if (known && known->is_packable()) {
        field.kind = FieldKind::kPackedList;
        if (!parse_packed_list(field.bytes, *known, fields)) return false;
      } else {
        field.value = hash_text(field.bytes);
      }
    }
    fields[index].end = fields.size();
  }
  return true;
}

}  // namespace

bool parse_record_fields(std::string_view record, std::vector<RecordField>& fields) {
  const size_t index = fields.size();
  fields.push_back({1, FieldKind::kMessage});
  const bool is_valid = parse_message_fields(record, *pb::Record::descriptor(), 1, fields);
  fields[index].end = fields.size();
  return is_valid;
}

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
