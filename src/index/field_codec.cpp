#include "index/field_codec.h"

#include "index/field_coder.h"

namespace callcap {

bool encode_row_fields(std::string_view values, std::string& output) {
  const FieldModel& model = FieldModel::get_stored_model();
  std::optional<FieldList> list =
      values.size() <= kMaxCodedSize ? parse_field_list(values, model) : std::nullopt;
  if (!list) return false;
  SymbolEncoder encoder(values.size());
  if (!FieldCoder(encoder, model, *list).code_records()) return false;
  encoder.append_output(output);
  return true;
}

bool decode_row_fields(std::string_view input, std::string& values) {
  SymbolDecoder decoder(input);
  FieldList list;
  list.fields.reserve(2 * input.size());
  const std::optional<size_t> size = FieldCoder(decoder, FieldModel::get_stored_model(), list).code_records();
  if (size) append_field_list(list, *size, values);
  return size.has_value();
}

}  // namespace callcap
