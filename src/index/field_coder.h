#pragma once

#include <utility>

#include "index/field_list.h"
#include "index/record_vocabulary.h"

namespace callcap {

// The format of a chunk's records, for both directions. Each container has a reference: an earlier one with
// the same path, whose fields predict its own. Most fields take one symbol. Stored chunks depend on every
// constant and context here, except in the functions whose names start with `choose`, which only an encoder
// runs.
template <typename Coder>
class FieldCoder {
 public:
  // An encoder reads `list`, and a decoder fills it.
  FieldCoder(Coder& coder, const FieldModel& model, FieldList& list)
      : coder_(coder),
        paths_(model.get_paths()),
        list_(list),
        fields_(list.fields),
        text_(kIsEncoder ? encoder_text_ : list.bytes),
        path_states_(paths_.size()) {
    if (!kIsEncoder) fields_.emplace_back();
    text_.resize(kInitialTextSize);
  }

  // Returns the size of the serialized records, or nothing if the input is malformed.
  std::optional<size_t> code_records() {
    const uint64_t size = code_container_fields(FieldModel::kRowPath, fields_.size(), 0);
    return has_failed_ || size > kMaxCodedSize ? std::nullopt : std::optional(size);
  }

 private:
  static constexpr bool kIsEncoder = Coder::kIsEncoder;
  static constexpr uint64_t kSlice = 5'000'000;
  static constexpr size_t kInitialTextSize = 1024;
  static constexpr unsigned kWidthCount = 41;
  static constexpr unsigned kPredictorCount = 6;
  static constexpr unsigned kNearestPredictor = 5;  // Of a time. A distance selects an earlier one.
  static constexpr uint64_t kSmallValueCount = 4 * kSymbolCount;
  static constexpr unsigned kMinMatchSize = 4;
  static constexpr unsigned kCharacterCount = 128;

  enum Symbol : unsigned {
    kSame,      // As the reference.
    kRemoved,   // The container lacks the next field of its reference.
    kInserted,  // The container has another field before that one.
    kEarlier,   // A distance selects an earlier value.
    kLiteral,
    // Of a varint. Plus its high bits; plus a predictor times kWidthCount and the width of the residual.
    kSmallValue,
    kResidual = kSmallValue + kSmallValueCount / kSymbolCount,
    // Of bytes. Plus the size of the prefix that they share with an earlier value; plus an index of
    // kRecordWords.
    kBinary = kSmallValue,
    kWord = 128,
    // Of a container. Plus twice the rank of its reference among the earlier ones, and 1 if the two are
    // equal.
    kRanked = kEarlier,
  };
  static_assert(kResidual + kPredictorCount * kWidthCount <= kSymbolCount);

  struct Choice {
    unsigned symbol = kSame;
    unsigned distance = 0;
  };

  // The latest values of one class. Those of bytes are indexes of fields.
  struct History {
    std::array<uint64_t, kSymbolCount> values{};
    std::array<uint8_t, kIsEncoder ? 512 : 1> positions{};  // By hash.
    uint8_t last_position = 0;

    static size_t get_slot(uint64_t key) { return kIsEncoder ? key * 0x9e3779b97f4a7c15 >> 55 : 0; }
    uint64_t get_value(unsigned distance) const { return values[(last_position - distance) % kSymbolCount]; }
    // The result can be that of another value.
    unsigned find_distance(uint64_t key) const { return uint8_t(last_position - positions[get_slot(key)]); }
    void add_value(uint64_t value, uint64_t key) {
      values[++last_position] = value;
      positions[get_slot(key)] = last_position;
    }
  };

  struct PathState {
    uint32_t last_index = 0;
    int32_t last_change = 0;  // Of a varint against its reference.
  };

  // Of the previous varint that was a time, or that was none.
  struct PreviousVarint {
    uint64_t value = 0;
    uint64_t expected = 0;
  };

  using Predictions = std::array<uint64_t, kPredictorCount>;

  [[gnu::always_inline]] unsigned code_symbol(uint16_t path, unsigned context, unsigned symbol) {
    if constexpr (requires { coder_.count_symbol(0, 0, 0); }) coder_.count_symbol(path, context, symbol);
    return coder_.code_symbol(paths_[path].contexts[context], symbol);
  }

  uint64_t code_long_bits(unsigned bit_count, uint64_t value) {
    const uint64_t low_bits = coder_.code_bits(bit_count / 2, value);
    return low_bits | coder_.code_bits(bit_count - bit_count / 2, value >> bit_count / 2) << bit_count / 2;
  }

  // `end` is the index after the container's fields, for an encoder. Returns their size, for a decoder.
  uint64_t code_container_fields(uint16_t path, uint32_t end, uint32_t reference) {
    uint32_t expected = reference + 1;
    const uint32_t expected_end = reference + fields_[reference].count;
    uint16_t previous_path = path;
    bool follows_match = true;
    uint64_t size = 0;
    while (!has_failed_) {
      const ListedField* actual = kIsEncoder && next_index_ < end ? &fields_[next_index_] : nullptr;
      uint32_t child_reference = expected;
      Choice choice{kInserted};
      if (expected < expected_end) {
        const ListedField& predicted = fields_[expected];
        const FieldContext context = follows_match ? kAfterMatchContext : kAfterChangeContext;
        if (kIsEncoder) choice = choose_change(actual, expected, context);
        choice.symbol = code_symbol(predicted.path, context, choice.symbol);
        if (choice.symbol != kInserted) expected += predicted.count;
        follows_match = false;
        if (choice.symbol == kRemoved) continue;
      }
      if (choice.symbol == kInserted) {
        const FieldContext context = previous_path == path
                                         ? (reference != 0 ? kValueDistanceContext : kDetailContext)
                                     : reference != 0 && expected >= expected_end ? kAppendedNumberContext
                                                                                  : kNextNumberContext;
        const unsigned number = code_symbol(previous_path, context, actual ? actual->number : 0);
        if (number == 0) break;
        choice = code_inserted_field(path, number, child_reference);
      } else if (!kIsEncoder) {
        fields_.push_back(fields_[child_reference]);
      }
      const uint32_t index = next_index_++;
      code_value(index, child_reference, choice);
      if (!kIsEncoder) size += get_serialized_size(fields_[index]);
      follows_match = choice.symbol == kSame;
      previous_path = fields_[index].path;
      has_failed_ |= next_index_ > kMaxCodedSize;
    }
    return size;
  }

  [[gnu::always_inline]] Choice choose_change(const ListedField* actual, uint32_t reference,
                                              FieldContext context) const {
    const ListedField& predicted = fields_[reference];
    if (!actual) return {kRemoved};
    if (actual->number == predicted.number && actual->path == predicted.path)
      return choose_value(*actual, reference, context);
    return {actual->number < predicted.number ? kInserted : kRemoved};
  }

  [[gnu::always_inline]] Choice code_inserted_field(uint16_t parent, unsigned number, uint32_t& reference) {
    uint16_t path = paths_[parent].children[number];
    if (path == 0) {
      path = coder_.code_bits(2, kIsEncoder ? fields_[next_index_].path : 0);
      has_failed_ |= parent == FieldModel::kRowPath;
    }
    reference = path_states_[path].last_index;
    if (!kIsEncoder) {
      ListedField& field = fields_.emplace_back(fields_[reference]);
      field.path = path;
      field.number = number;
      field.kind = paths_[path].kind;
      field.tag_size = get_tag_size(parent, paths_[parent], number);
    }
    const FieldContext context = reference != 0 ? kInsertedContext : kFirstValueContext;
    Choice choice = kIsEncoder ? choose_value(fields_[next_index_], reference, context) : Choice();
    choice.symbol = code_symbol(path, context, choice.symbol);
    return choice;
  }

  [[gnu::always_inline]] Choice choose_value(const ListedField& field, uint32_t reference,
                                             FieldContext context) const {
    if (field.is_container()) return choose_reference(field, reference);
    if (field.kind == FieldKind::kBytes)
      return has_equal_content(field, fields_[reference]) ? Choice() : choose_bytes_source(field);
    if (field.value == fields_[reference].value) return {};
    if (field.kind == FieldKind::kVarint) return choose_predictor(field, fields_[reference], context);
    const History& history = hashes_[field.kind == FieldKind::kFixed64];
    const unsigned distance = history.find_distance(field.value);
    return {history.get_value(distance) == field.value ? kEarlier : kLiteral, distance};
  }

  // In a decoder, the field at `index` has the value of its reference so far.
  [[gnu::always_inline]] void code_value(uint32_t index, uint32_t reference, Choice choice) {
    ListedField& field = fields_[index];
    if (field.is_container()) return code_container(index, reference, choice.symbol);
    if (field.kind == FieldKind::kVarint) {
      code_varint(field, fields_[reference], choice);
    } else if (choice.symbol != kSame) {
      field.kind == FieldKind::kBytes ? code_bytes(index, choice) : code_hash(field, choice);
    }
    path_states_[field.path].last_index = index;
  }

  const uint8_t* get_content(const ListedField& field) const {
    return as_bytes(list_.bytes).data() + field.offset;
  }

  bool has_equal_content(const ListedField& field, const ListedField& other) const {
    return field.value == other.value &&
           load_prefix(get_content(field), field.value) == load_prefix(get_content(other), field.value) &&
           (field.value <= 8 || std::memcmp(get_content(field), get_content(other), field.value) == 0);
  }

  Choice choose_reference(const ListedField& field, uint32_t reference) const {
    constexpr unsigned kMaxRank = 12;
    constexpr int kRankPenalty = 2;
    if (has_equal_content(field, fields_[reference])) return {};
    int best_distance = std::popcount(field.signature ^ fields_[reference].signature) - kRankPenalty;
    unsigned best_rank = 0;
    uint32_t index = path_states_[field.path].last_index;
    for (unsigned rank = 1; rank <= kMaxRank && index != 0 && best_distance > 0; ++rank) {
      const int distance = std::popcount(field.signature ^ fields_[index].signature);
      if (distance == 0 && has_equal_content(field, fields_[index])) return {kRanked + 2 * rank + 1};
      best_rank = distance < best_distance ? rank : best_rank;
      best_distance = std::min(distance, best_distance);
      index = fields_[index].previous;
    }
    return {kRanked + 2 * best_rank};
  }

  void code_container(uint32_t index, uint32_t reference, unsigned symbol) {
    const uint16_t path = fields_[index].path;
    uint32_t& last_index = path_states_[path].last_index;
    if (symbol >= kRanked + 2) reference = last_index;
    for (unsigned rest = symbol; rest >= kRanked + 4; rest -= 2) reference = fields_[reference].previous;
    if (symbol == kSame || (symbol - kRanked) % 2 == 1) {
      const uint32_t count = fields_[reference].count;
      next_index_ += count - 1;
      if (kIsEncoder) return;
      fields_[index].value = fields_[reference].value;
      fields_[index].count = count;
      for (uint32_t offset = 1; offset < count; ++offset) fields_.push_back(fields_[reference + offset]);
      return;
    }
    const uint64_t size = code_container_fields(path, index + fields_[index].count, reference);
    ListedField& field = fields_[index];
    if (!kIsEncoder) field.value = size;
    field.count = next_index_ - index;
    field.previous = std::exchange(last_index, index);
  }

  uint64_t get_origin(const FieldPath& path) const { return origins_[static_cast<size_t>(path.origin)]; }

  // Times and other varints have different predictors.
  Predictions make_predictions(uint16_t path, uint64_t expected, uint64_t origin) const {
    const PathState& state = path_states_[path];
    const uint64_t last = fields_[state.last_index].value + origin;
    const PreviousVarint& previous = previous_varints_[paths_[path].is_time];
    if (paths_[path].is_time)
      return {expected, last, previous.value, expected + previous.value - previous.expected, record_time_, 0};
    return {expected,
            last,
            previous.value,
            expected + state.last_change,
            previous.value * uint32_t(expected) / std::max<uint64_t>(previous.expected, 1),
            0};
  }

  static uint64_t get_residual(uint64_t value, uint64_t prediction) {
    const uint64_t difference = value - prediction;
    return difference << 1 ^ -(difference >> 63);
  }

  Choice choose_predictor(const ListedField& field, const ListedField& reference,
                          FieldContext context) const {
    constexpr unsigned kSearchedTimeCount = 32;
    const FieldPath& path = paths_[field.path];
    const uint64_t origin = get_origin(path);
    const uint64_t value = field.value + origin;
    const History& history = varints_[path.is_time];
    uint32_t best = 8 * 64 * kSymbolCount + kLiteral;  // The cost, and then the symbol.
    const auto consider_symbol = [&](unsigned symbol, unsigned cost) {
      best = std::min(best, (path.contexts[context].table->get_cost(symbol) + cost) * kSymbolCount + symbol);
    };
    const auto consider_predictor = [&](unsigned predictor, uint64_t prediction, unsigned cost) {
      const unsigned width = std::bit_width(get_residual(value, prediction));
      consider_symbol(kResidual + predictor * kWidthCount + std::min(width, kWidthCount - 1),
                      cost + 8 * (width - (width != 0)) + (width >= kWidthCount ? 8 * 64 : 0));
    };
    const Predictions predictions = make_predictions(field.path, reference.value + origin, origin);
#pragma unroll
    for (unsigned predictor = 0; predictor < kNearestPredictor; ++predictor)
      consider_predictor(predictor, predictions[predictor], 0);
    if (!path.is_time) {
      consider_predictor(kNearestPredictor, 0, 0);
      consider_symbol(
          kSmallValue + value % kSmallValueCount / kSymbolCount,
          value < kSmallValueCount ? path.contexts[kDetailContext].table->get_cost(value) : 8 * 64);
    }
    const SymbolTable& distances = *path.contexts[kValueDistanceContext].table;
    unsigned distance = history.find_distance(value);
    if (history.get_value(distance) == value) {
      consider_symbol(kEarlier, distances.get_cost(distance));
    } else if (path.is_time && best / kSymbolCount > 8 * 12) {
      uint64_t nearest = UINT64_MAX;
      for (unsigned index = 0; index < kSearchedTimeCount; ++index) {
        const uint64_t difference = value - history.get_value(index);
        nearest = std::min(nearest, std::min(difference, -difference) * kSymbolCount + index);
      }
      distance = nearest % kSymbolCount;
      consider_predictor(kNearestPredictor, history.get_value(distance), distances.get_cost(distance));
    }
    return {best % kSymbolCount, distance};
  }

  [[gnu::always_inline]] void code_varint(ListedField& field, const ListedField& reference, Choice choice) {
    const FieldPath& path = paths_[field.path];
    const uint64_t origin = get_origin(path);
    const uint64_t expected = reference.value + origin;
    uint64_t value = field.value + origin;
    if (choice.symbol != kSame) {
      value = code_changed_varint(field.path, value, expected, choice);
      field.value = value - origin;
      path_states_[field.path].last_change = static_cast<int32_t>(value - expected);
    }
    previous_varints_[path.is_time] = {value, expected};
    if (!path.is_record_time) return;
    record_time_ = value;
    origins_ = {0, -(value / kSlice), value / kSlice * kSlice};
  }

  uint64_t code_changed_varint(uint16_t path, uint64_t value, uint64_t expected, Choice choice) {
    const bool is_time = paths_[path].is_time;
    History& history = varints_[is_time];
    if (choice.symbol >= kResidual) {
      const unsigned predictor = (choice.symbol - kResidual) / kWidthCount % kPredictorCount;
      const unsigned width = (choice.symbol - kResidual) % kWidthCount;
      const uint64_t prediction =
          is_time && predictor == kNearestPredictor
              ? history.get_value(code_symbol(path, kValueDistanceContext, choice.distance))
              : make_predictions(path, expected, get_origin(paths_[path]))[predictor];
      const uint64_t residual = (uint64_t{1} << width) / 2 |
                                coder_.code_bits(width - (width != 0), get_residual(value, prediction));
      value = prediction + (residual >> 1 ^ -(residual & 1));
      if (residual == 0 || value < kSmallValueCount) return value;
    } else if (choice.symbol >= kSmallValue) {
      return (choice.symbol - kSmallValue) * kSymbolCount +
             code_symbol(path, kDetailContext, value % kSymbolCount);
    } else if (choice.symbol == kEarlier) {
      return history.get_value(code_symbol(path, kValueDistanceContext, choice.distance));
    } else {
      value = code_long_bits(code_symbol(path, kFirstCharacterContext, std::bit_width(value)) % 65, value);
    }
    history.add_value(value, value);
    return value;
  }

  void code_hash(ListedField& field, Choice choice) {
    History& history = hashes_[field.kind == FieldKind::kFixed64];
    if (choice.symbol == kEarlier) {
      field.value = history.get_value(code_symbol(field.path, kValueDistanceContext, choice.distance));
    } else {
      field.value = code_long_bits(field.kind == FieldKind::kFixed64 ? 64 : 32, field.value);
      history.add_value(field.value, field.value);
    }
  }

  uint64_t get_content_key(const ListedField& field) const {
    const uint8_t* content = get_content(field);
    return load_prefix(content, field.value) * 31 +
           (field.value > 8 ? load_unaligned<uint64_t>(content + field.value - 8) : 0);
  }

  Choice choose_bytes_source(const ListedField& field) const {
    constexpr unsigned kSearchedValueCount = 16;
    const unsigned distance = contents_.find_distance(get_content_key(field));
    if (has_equal_content(field, fields_[contents_.get_value(distance)])) return {kEarlier, distance};
    const std::string_view content = as_text({get_content(field), field.value});
    if (std::ranges::all_of(content, [](uint8_t byte) { return byte >= ' ' && byte < kCharacterCount; })) {
      const unsigned word = find_record_word(content);
      return {word < std::size(kRecordWords) ? kWord + word : kLiteral};
    }
    Choice best{kBinary + 1};
    for (unsigned index = 0; index < kSearchedValueCount; ++index) {
      const ListedField& other = fields_[binary_contents_.get_value(index)];
      if (other.value != field.value || *get_content(other) != *get_content(field)) continue;
      const size_t size =
          std::ranges::mismatch(content, as_text({get_content(other), other.value})).in1 - content.begin();
      if (kBinary + size > best.symbol) best = {std::min<unsigned>(kBinary + size, kWord - 1), index};
    }
    return best.symbol > kBinary + 1 ? best : Choice{kBinary};
  }

  // Returns the offset of `size` further bytes of `text_`.
  size_t extend_text(size_t size) {
    if (text_size_ + size + FieldList::kPaddingSize > text_.size()) text_.resize(2 * text_.size() + size);
    has_failed_ |= text_size_ > 2 * kMaxCodedSize;
    return std::exchange(text_size_, text_size_ + size);
  }

  void code_bytes(uint32_t index, Choice choice) {
    ListedField& field = fields_[index];
    size_t offset = 0;
    if (choice.symbol == kEarlier) {
      const ListedField& earlier =
          fields_[contents_.get_value(code_symbol(field.path, kValueDistanceContext, choice.distance))];
      field.value = earlier.value;
      offset = earlier.offset;
    } else if (choice.symbol >= kWord) {
      const std::string_view word = kRecordWords[(choice.symbol - kWord) % std::size(kRecordWords)];
      field.value = word.size();
      offset = extend_text(word.size());
      word.copy(&text_[offset], word.size());
    } else {
      const size_t size = code_symbol(field.path, kDetailContext, std::min<size_t>(field.value, UINT8_MAX));
      field.value = size < UINT8_MAX ? size : coder_.code_bits(std::bit_width(kMaxCodedSize), field.value);
      if (choice.symbol == kLiteral) {
        offset = code_text(field);
      } else {
        offset = code_binary(field, choice);
        binary_contents_.add_value(index, 0);
      }
      contents_.add_value(index, kIsEncoder ? get_content_key(field) : 0);
    }
    if (!kIsEncoder) field.offset = offset;
  }

  size_t code_binary(const ListedField& field, Choice choice) {
    constexpr size_t kStepSize = kMaxUncodedBitCount / 8;
    const size_t start = extend_text(field.value);
    size_t offset = 0;
    if (choice.symbol > kBinary) {
      const ListedField& earlier = fields_[binary_contents_.get_value(
          code_symbol(field.path, kFirstCharacterContext, choice.distance))];
      offset = std::min<size_t>({choice.symbol - kBinary, earlier.value, field.value});
      std::memcpy(&text_[start], get_content(earlier), offset);
    }
    for (; offset < field.value; offset += kStepSize) {
      const uint64_t bytes = coder_.code_bits(8 * std::min<size_t>(kStepSize, field.value - offset),
                                              kIsEncoder ? load_prefix(get_content(field) + offset, 8) : 0);
      std::memcpy(&text_[start + offset], &bytes, sizeof(bytes));
    }
    return start;
  }

  static unsigned get_character_class(uint8_t byte) {
    const auto is_in_range = [byte](char first, char last) {
      return unsigned(byte - first) <= unsigned(last - first);
    };
    return is_in_range('0', '9') + 2 * is_in_range('a', 'f') + 3 * is_in_range('g', 'z');
  }

  // A symbol is a character, or the size of a match with the earlier text, whose offset follows.
  size_t code_text(const ListedField& field) {
    const size_t start = extend_text(field.value);
    const size_t end = start + field.value;
    char* const text = text_.data();
    if (kIsEncoder) std::memcpy(text + start, get_content(field), field.value);
    uint16_t path = field.path;
    unsigned context = kFirstCharacterContext;
    unsigned classes = 0;
    for (size_t offset = start; offset < end;) {
      size_t source = 0;
      const unsigned symbol = code_symbol(path, context, kIsEncoder ? choose_match(offset, end, source) : 0);
      if (symbol < kCharacterCount) {
        text[offset++] = static_cast<char>(symbol);
      } else {
        source = std::min<size_t>(coder_.code_bits(std::bit_width(offset), source), offset);
        const size_t match_end = std::min(end, offset + symbol - kCharacterCount + kMinMatchSize);
        while (offset < match_end) text[offset++] = text[source++];
      }
      classes = classes % 4 * 4 + get_character_class(text[offset - 1]);
      path = FieldModel::kFirstTextPath + classes / 8;
      context = classes % 8;
    }
    return start;
  }

  unsigned choose_match(size_t offset, size_t end, size_t& source) {
    const uint8_t* text = as_bytes(text_).data();
    if (offset + kMinMatchSize > end) return text[offset];
    const auto prefix = load_unaligned<uint32_t>(text + offset);
    source = std::exchange(text_offsets_[prefix * 0x9e3779b1 >> 22], offset);
    if (source >= offset || load_unaligned<uint32_t>(text + source) != prefix) return text[offset];
    const size_t max_size =
        std::min<size_t>(end - offset, kMinMatchSize + kSymbolCount - kCharacterCount - 1);
    size_t size = kMinMatchSize;
    while (size < max_size && text[source + size] == text[offset + size]) ++size;
    return kCharacterCount + size - kMinMatchSize;
  }

  Coder& coder_;
  std::span<const FieldPath> paths_;
  const FieldList& list_;
  std::vector<ListedField>& fields_;
  uint32_t next_index_ = 1;
  std::string encoder_text_;
  std::string& text_;  // The first `text_size_` bytes are all that no earlier value has predicted.
  size_t text_size_ = 0;
  std::array<uint32_t, kIsEncoder ? 1024 : 1> text_offsets_{};  // By the hash of the bytes there.
  std::vector<PathState> path_states_;
  std::array<PreviousVarint, 2> previous_varints_;  // By FieldPath::is_time, as is `varints_`.
  std::array<History, 2> varints_;
  std::array<History, 2> hashes_;
  History contents_;
  History binary_contents_;
  uint64_t record_time_ = 0;
  std::array<uint64_t, 3> origins_{};  // By FieldOrigin.
  bool has_failed_ = false;
};

}  // namespace callcap
