#include "index/field_model.h"

#include "base/status.h"
#include "fragment/byte_stream.h"

namespace callcap {

FieldModel::FieldModel(ByteView content) {
  const SymbolTable& uniform_table = tables_.emplace_back(SymbolTable::Frequencies());
  constexpr unsigned kRecordTimeNumber = 3;
  ByteReader reader(content);
  while (!reader.get_remaining().empty()) {
    FieldPath path{reader.read_varint<uint16_t>(), reader.read_varint<uint8_t>(),
                   static_cast<FieldKind>(reader.read_varint()), reader.read_varint() != 0,
                   static_cast<FieldOrigin>(reader.read_varint())};
    if (path.kind >= FieldKind::kMessage) path.children.resize(kSymbolCount);
    path.contexts.fill(SymbolContext(uniform_table));
    if (paths_.size() >= kRowPath) path.contexts = paths_[get_fallback_path(path)].contexts;
    for (SymbolContext& context : path.contexts) {
      SymbolTable::Frequencies frequencies{};
      const size_t count = reader.read_count();
      for (size_t index = 0; index < count; ++index) {
        const auto symbol = reader.read_varint<uint8_t>();
        frequencies[symbol] = reader.read_varint<uint16_t>();
      }
      if (count != 0) context = SymbolContext(tables_.emplace_back(frequencies));
    }
    if (paths_.size() > kRowPath) {
      FieldPath& parent = paths_.at(path.parent);
      parent.children.at(path.number) = paths_.size();
      path.is_record_time = parent.parent == kRowPath && path.number == kRecordTimeNumber;
    }
    paths_.push_back(std::move(path));
  }
  CALLCAP_CHECK(!reader.has_failed() && paths_.size() > kRowPath);
}

const FieldModel& FieldModel::get_stored_model() {
  static constexpr uint8_t kContent[] = {
#include "field_model.inc"
  };
  static const FieldModel model(kContent);
  return model;
}

}  // namespace callcap
