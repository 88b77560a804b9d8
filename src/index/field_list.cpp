#include "index/field_list.h"

#include "index/row.h"
#include "index/varint_word.h"

namespace callcap {
namespace {

constexpr std::array<uint8_t, kFieldKindCount> kWireTypes = {0, 1, 5, 2, 2, 2};

// The order that gives the smallest chunks.
size_t get_fact_rank(pb::Record::FactCase fact) {
  constexpr std::array kFirstFacts = {pb::Record::kSeal, pb::Record::kLegState, pb::Record::kExpectation,
                                      pb::Record::kReceipt};
  const size_t rank = std::ranges::find(kFirstFacts, fact) - kFirstFacts.begin();
  return rank < kFirstFacts.size() ? rank : rank + fact;
}

// Reads up to 10 bytes. Sizes vary too much for a loop's branch to be predicted.
uint64_t read_padded_varint(const uint8_t*& input) {
  uint64_t word = load_unaligned<uint64_t>(input);
  const uint64_t end_bits = ~word & kVarintContinuationBits;
  word = join_varint_groups(word & (end_bits ^ (end_bits - 1)));
  if (end_bits != 0) {
    input += std::countr_zero(end_bits) / 8 + 1;
    return word;
  }
  word |= uint64_t{input[8] & 0x7fu} << 56 | (input[8] < 0x80 ? 0 : uint64_t{input[9]} << 63);
  input += input[8] < 0x80 ? 9 : 10;
  return word;
}

// Writes up to 10 bytes, of which only the varint's count.
char* write_padded_varint(char* output, uint64_t value) {
  const unsigned size = get_varint_size(value);
  const uint64_t word = split_varint_groups(value) | kVarintContinuationBits;
  std::memcpy(output, &word, sizeof(word));
  output[8] = static_cast<char>(value >> 56 | 0x80);
  output[9] = 1;
  output[size - 1] &= 0x7f;
  return output + size;
}

class FieldListParser {
 public:
  FieldListParser(FieldList& list, const FieldModel& model)
      : fields_(list.fields), bytes_(as_bytes(list.bytes).data()), paths_(model.get_paths()) {}

  bool parse_record(unsigned fact, size_t offset, size_t size) {
    const std::vector<uint16_t>& children = paths_[FieldModel::kRowPath].children;
    const unsigned number = children[fact] != 0 ? fact : 1;
    const size_t index = fields_.size();
    fields_.push_back({.value = size,
                       .offset = static_cast<uint32_t>(offset),
                       .path = children[number],
                       .number = static_cast<uint8_t>(number),
                       .kind = FieldKind::kMessage});
    return parse_container(index);
  }

 private:
  // The paths of the model bound the recursion.
  bool parse_container(size_t index) {
    const ListedField container = fields_[index];
    const uint16_t* children = paths_[container.path].children.data();
    const bool is_packed = container.kind == FieldKind::kPackedList;
    const uint8_t* input = bytes_ + container.offset;
    const uint8_t* const end = input + container.value;
    uint64_t signature = 0;
    while (input < end) {
      const uint32_t tag_size = is_packed ? 0 : 1 + input[0] / 0x80;
      const uint32_t tag = (input[0] & 0x7f) | (tag_size == 2 ? input[1] << 7 : 0);
      const uint32_t number = is_packed ? 1 : tag / 8;
      input += tag_size;
      if (number == 0 || number >= kSymbolCount) return false;
      uint16_t path = children[number];
      if (path == 0) path = std::ranges::find(kWireTypes, tag % 8) - kWireTypes.begin();
      const FieldKind kind = paths_[path].kind;
      if (!is_packed && kWireTypes[static_cast<size_t>(kind)] != tag % 8) return false;
      uint64_t value = 0;
      if (kind == FieldKind::kFixed64) {
        value = load_unaligned<uint64_t>(std::exchange(input, input + sizeof(uint64_t)));
      } else if (kind == FieldKind::kFixed32) {
        value = load_unaligned<uint32_t>(std::exchange(input, input + sizeof(uint32_t)));
      } else {
        value = read_padded_varint(input);
      }
      // Copying a temporary would stall on its narrow stores.
      ListedField& field = fields_.emplace_back();
      field.value = value;
      field.offset = input - bytes_;
      field.path = path;
      field.number = number;
      field.kind = kind;
      field.tag_size = tag_size;
      uint64_t sample = paths_[path].is_time ? 0 : value;
      if (kind >= FieldKind::kBytes) {
        if (input > end || value > static_cast<size_t>(end - input)) return false;
        sample =
            kind == FieldKind::kBytes ? load_prefix(input + value - std::min<size_t>(value, 8), value) : 0;
        input += value;
        if (kind != FieldKind::kBytes) {
          const size_t child = fields_.size() - 1;
          if (!parse_container(child)) return false;
          if (container.tag_size == 0 || kind == FieldKind::kPackedList)
            signature |= fields_[child].signature;
        }
      }
      const uint64_t hash = (sample + (uint64_t{number} << 40)) * 0x9e3779b97f4a7c15;
      signature |= uint64_t{1} << (hash >> 58) | uint64_t{sample >> 14 != 0} << (hash >> 52 & 63);
    }
    fields_[index].count = fields_.size() - index;
    fields_[index].signature = signature;
    return input == end;
  }

  std::vector<ListedField>& fields_;
  const uint8_t* bytes_;
  std::span<const FieldPath> paths_;
};

}  // namespace

std::optional<FieldList> parse_field_list(std::string_view values, const FieldModel& model) {
  const std::vector<std::string_view> records = split_values(values);
  std::vector<std::tuple<size_t, Timestamp, size_t, unsigned>> order;
  order.reserve(records.size());
  for (const std::string_view record : records) {
    const RecordHeader header = read_record_header(record);
    order.emplace_back(get_fact_rank(header.fact), header.time, order.size(), header.fact);
  }
  std::ranges::sort(order);
  FieldList list;
  list.bytes.reserve(values.size() + FieldList::kPaddingSize);
  list.bytes.append(values).append(FieldList::kPaddingSize, 0);
  list.fields.reserve(values.size() / 4);
  list.fields.emplace_back();
  FieldListParser parser(list, model);
  for (const auto& [rank, time, index, fact] : order) {
    if (!parser.parse_record(fact, records[index].data() - values.data(), records[index].size()))
      return std::nullopt;
  }
  return list;
}

void append_field_list(const FieldList& list, size_t size, std::string& values) {
  std::string unsorted(size + FieldList::kPaddingSize, 0);
  char* output = unsorted.data();
  for (const ListedField& field : std::span(list.fields).subspan(1)) {
    const unsigned tag = field.number * 8 + kWireTypes[static_cast<size_t>(field.kind)];
    output[0] = static_cast<char>(tag < 0x80 ? tag : tag | 0x80);
    output[1] = static_cast<char>(tag >> 7);
    output += field.tag_size;
    if (field.kind == FieldKind::kFixed64 || field.kind == FieldKind::kFixed32) {
      std::memcpy(output, &field.value, sizeof(field.value));
      output += field.kind == FieldKind::kFixed64 ? sizeof(uint64_t) : sizeof(uint32_t);
      continue;
    }
    output = write_padded_varint(output, field.value);
    if (field.kind != FieldKind::kBytes) continue;
    for (size_t offset = 0; offset < field.value; offset += FieldList::kPaddingSize)
      std::memcpy(output + offset, &list.bytes[field.offset + offset], FieldList::kPaddingSize);
    output += field.value;
  }
  std::vector<std::string_view> records = split_values({unsorted.data(), size});
  std::ranges::sort(records);
  values.reserve(values.size() + size);
  for (const std::string_view record : records) {
    const unsigned prefix_size = get_varint_size(record.size());
    values.append(record.data() - prefix_size, prefix_size + record.size());
  }
}

}  // namespace callcap
