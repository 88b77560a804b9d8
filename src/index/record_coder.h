#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "index/context_coder.h"
#include "index/record_fields.h"
#include "index/record_vocabulary.h"

namespace callcap {

// Of the values of one chunk. It bounds the work for a malformed one.
inline constexpr size_t kMaxCodedSize = size_t{1} << 20;

// The format of a chunk's records, for both directions. Each container has a reference: an earlier one with
// the same path of field numbers, whose fields predict its own. Stored chunks depend on every constant and
// context here, except in the functions whose names start with `choose`, which only an encoder runs.
template <typename Coder>
class RecordCoder {
 public:
  // An encoder reads `fields`, and a decoder appends to them. Their bytes are valid while this object exists.
  RecordCoder(Coder& coder, const ProbabilityTable& priors, std::vector<RecordField>& fields)
      : coder_(coder, priors), fields_(fields) {
    links_.reserve(fields.capacity());
  }

  // Returns false if the input is malformed.
  bool code_records() {
    while (!has_failed_ && coder_.code_bit(kRecordContext, links_.size() < fields_.size()))
      code_field(kRecordContext, {1, FieldKind::kMessage}, kNone, 0, true);
    return !has_failed_;
  }

 private:
  static constexpr bool kIsEncoder = Coder::kIsEncoder;
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr uint64_t kSlice = 5'000'000;
  static constexpr size_t kWindowSize = 128;  // Of the earlier values that one can repeat.
  enum Context : uint32_t {
    kRecordContext = 1,
    kTagContext,
    kKindContext,
    kReferenceContext,
    kSameContext,
    kTimeContext,
    kPredictorContext,
    kDistanceContext,
    kResidualContext,
    kSignContext,
    kSizeContext,
    kTextContext,
    kMatchContext,
    kWordContext
  };
  enum Predictor : uint32_t {
    kReference,
    kLastOfPath,
    kPrevious,
    kEarlier,
    kZero,
    kNextSlice,
    kShifted,
    kMultiple,
    kPredictorCount
  };
  enum TextSource : uint32_t { kEarlierText, kWord, kLiteral, kRandom };

  struct Link {
    uint32_t path = 0;
    uint32_t previous = kNone;  // The last field with this path.
    uint64_t value = 0;         // As it is coded: an offset in a slice is a time.
    uint64_t signature = 0;     // Of a container's scalars, for choose_reference.
  };

  // Recent values of one class.
  struct History {
    std::vector<uint64_t> values;
    uint64_t previous = 0;
    uint64_t shift = 0;  // `previous` minus its reference.
  };

  static uint32_t make_path(uint32_t parent, const RecordField& field) {
    return mix_context(parent, field.number * kFieldKindCount + static_cast<uint32_t>(field.kind));
  }
  static uint32_t make_record_path(uint32_t number, FieldKind kind) {
    return make_path(make_path(kRecordContext, {1, FieldKind::kMessage}), {number, kind});
  }
  static uint64_t get_magnitude(uint64_t difference) { return std::min(difference, -difference); }
  static bool is_time(uint64_t value) { return value >> 48 != 0; }

  // Returns true if the field equals its reference. `follows_match` is that result for the previous field.
  bool code_field(uint32_t parent_path, RecordField header, uint32_t reference, int depth,
                  bool follows_match) {
    const uint32_t index = links_.size();
    const uint32_t path = make_path(parent_path, header);
    uint32_t& last = last_fields_[path % last_fields_.size()];
    const uint32_t previous =
        last != 0 && links_[last - 1].path == path && fields_[last - 1].kind == header.kind ? last - 1
                                                                                            : kNone;
    links_.push_back({path, previous});
    has_failed_ |= links_.size() > kMaxCodedSize;
    if (!kIsEncoder) fields_.push_back({header.number, header.kind, index + 1});
    const uint32_t state = reference != kNone ? follows_match : 2 + (previous != kNone);
    if (reference == kNone) reference = previous;
    bool is_match = false;
    if (header.is_container()) {
      is_match = code_container(index, code_reference(index, reference), depth + 1);
    } else if (header.kind == FieldKind::kBytes) {
      is_match = code_bytes(index, reference, state);
    } else {
      is_match = code_integer(index, reference, state);
    }
    last = index + 1;
    return is_match;
  }

  uint32_t code_reference(uint32_t index, uint32_t reference) {
    if (reference == kNone) return kNone;
    const uint32_t context = mix_context(links_[index].path, kReferenceContext);
    uint64_t rank = coder_.code_number(context, kIsEncoder ? choose_reference(index, reference) : 0, 2);
    if (rank == 0) return reference;
    for (reference = index; rank > 0 && reference != kNone; --rank) reference = links_[reference].previous;
    return reference;
  }

  // Returns the position of the most similar container among the earlier ones of its path, or 0 for
  // `reference`.
  uint64_t choose_reference(uint32_t index, uint32_t reference) {
    constexpr uint64_t kMaxRank = 16;
    constexpr int kRankPenalty = 5;
    const uint64_t signature = get_signature(index);
    int best_distance = std::popcount(signature ^ get_signature(reference)) - kRankPenalty;
    uint64_t best_rank = 0;
    uint32_t candidate = links_[index].previous;
    for (uint64_t rank = 1; rank <= kMaxRank && candidate != kNone && best_distance > 0; ++rank) {
      if (const int distance = std::popcount(signature ^ get_signature(candidate));
          distance < best_distance) {
        best_distance = distance;
        best_rank = rank;
      }
      candidate = links_[candidate].previous;
    }
    return best_rank;
  }

  uint64_t get_signature(uint32_t index) {
    uint64_t& signature = links_[index].signature;
    if (signature != 0) return signature;
    for (uint32_t child = index + 1; child < fields_[index].end; child = fields_[child].end) {
      const RecordField& field = fields_[child];
      const uint64_t value = is_time(field.value) && field.kind == FieldKind::kVarint ? 0 : field.value;
      const uint64_t hash = (value * 0x9e3779b97f4a7c15 + field.number) * 0xbf58476d1ce4e5b9;
      signature |= uint64_t{1} << (hash >> 58) | uint64_t{1} << (hash >> 52 & 63);
      if (value >> 14 != 0 || field.is_container())
        signature |= uint64_t{1} << (hash >> 46 & 63) | uint64_t{1} << (hash >> 40 & 63);
    }
    return signature;
  }

  bool code_container(uint32_t index, uint32_t reference, int depth) {
    has_failed_ |= depth > kMaxFieldDepth + 1;
    const uint32_t path = links_[index].path;
    uint32_t expected = reference == kNone ? 0 : reference + 1;
    const uint32_t expected_end = reference == kNone ? 0 : fields_[reference].end;
    bool is_match = true;
    for (RecordField header; !has_failed_;) {
      const RecordField* actual =
          kIsEncoder && links_.size() < fields_[index].end ? &fields_[links_.size()] : nullptr;
      const RecordField* predicted = expected < expected_end ? &fields_[expected] : nullptr;
      const uint32_t context = mix_context(make_path(path, header), kTagContext);
      const bool is_predicted =
          reference != kNone && coder_.code_bit(predicted ? make_path(context, *predicted) : context - 1,
                                                actual && predicted ? actual->number == predicted->number &&
                                                                          actual->kind == predicted->kind
                                                                    : actual == predicted);
      if (is_predicted ? !predicted : !code_header(path, context, actual, header)) break;
      if (is_predicted) header = *predicted;
      while (expected < expected_end && fields_[expected].number < header.number)
        expected = fields_[expected].end;
      uint32_t child_reference = kNone;
      if (expected < expected_end && fields_[expected].number == header.number &&
          fields_[expected].kind == header.kind)
        child_reference = std::exchange(expected, fields_[expected].end);
      is_match = code_field(path, header, child_reference, depth, is_match);
    }
    fields_[index].end = links_.size();
    return is_match;
  }

  // Replaces the previous field's `header` with the next one's. Returns false at the container's end.
  bool code_header(uint32_t path, uint32_t context, const RecordField* actual, RecordField& header) {
    if (!coder_.code_bit(context, actual != nullptr)) return false;
    header.number += coder_.code_number(context + 1, actual ? actual->number - header.number : 0, 6);
    const uint32_t kind = coder_.code_symbol(mix_context(mix_context(path, header.number), kKindContext), 3,
                                             actual ? static_cast<uint32_t>(actual->kind) : 0);
    header.kind = static_cast<FieldKind>(kind % kFieldKindCount);
    return true;
  }

  // A fragment's slice and offsets follow from its record's time.
  uint64_t get_origin(uint32_t path) const {
    static const uint32_t fragment = make_record_path(6, FieldKind::kMessage);
    static const std::array paths = {make_path(fragment, {2}), make_path(fragment, {6}),
                                     make_path(fragment, {7}), make_path(fragment, {8})};
    if (path == paths[0]) return -(record_time_ / kSlice);
    return path == paths[1] || path == paths[2] || path == paths[3] ? record_time_ / kSlice * kSlice : 0;
  }

  bool code_integer(uint32_t index, uint32_t reference, uint32_t state) {
    static const uint32_t time_path = make_record_path(3, FieldKind::kVarint);
    Link& link = links_[index];
    const FieldKind kind = fields_[index].kind;
    const uint64_t origin = kind == FieldKind::kVarint ? get_origin(link.path) : 0;
    const uint64_t expected = reference == kNone ? 0 : links_[reference].value;
    uint64_t value = fields_[index].value + origin;
    const bool is_match = reference != kNone &&
                          coder_.code_bit(mix_context(link.path, kSameContext) + state, value == expected);
    if (is_match) {
      value = expected;
    } else if (kind == FieldKind::kVarint) {
      value = code_varint(link, expected, state, value);
    } else {
      value = code_hash(link.path, kind == FieldKind::kFixed64, value);
    }
    if (kind == FieldKind::kVarint) {
      History& history = varints_[is_time(value)];
      history.previous = value;
      history.shift = value - expected;
    }
    link.value = value;
    fields_[index].value = value - origin;
    if (link.path == time_path) record_time_ = value;
    return is_match;
  }

  uint64_t code_hash(uint32_t path, bool is_long, uint64_t value) {
    std::vector<uint64_t>& values = hashes_[is_long];
    const uint64_t distance = coder_.code_number(mix_context(path, kDistanceContext),
                                                 kIsEncoder ? choose_equal_value(values, value) : 0, 1);
    if (distance != 0) return get_earlier_value(values, distance);
    return values.emplace_back(coder_.code_uniform(is_long ? 64 : 32, value));
  }

  uint64_t get_earlier_value(const std::vector<uint64_t>& values, uint64_t distance) {
    has_failed_ |= distance > values.size();
    return has_failed_ ? 0 : values[values.size() - distance];
  }

  // Returns its distance from the end, or 0.
  static uint64_t choose_equal_value(const std::vector<uint64_t>& values, uint64_t value) {
    for (size_t distance = 1; distance <= std::min(kWindowSize, values.size()); ++distance) {
      if (values[values.size() - distance] == value) return distance;
    }
    return 0;
  }

  static uint64_t choose_nearest_value(const std::vector<uint64_t>& values, uint64_t value) {
    uint64_t best = UINT64_MAX;
    for (size_t distance = 1; distance <= std::min(kWindowSize, values.size()); ++distance)
      best = std::min(
          best, std::min(get_magnitude(values[values.size() - distance] - value), uint64_t{1} << 48) << 8 |
                    distance);
    return best & 0xff;
  }

  uint64_t code_varint(const Link& link, uint64_t expected, uint32_t state, uint64_t value) {
    History& history = varints_[coder_.code_bit(mix_context(link.path, kTimeContext), is_time(value))];
    std::array<uint64_t, kPredictorCount> predictions{
        expected,
        link.previous == kNone ? 0 : links_[link.previous].value,
        history.previous,
        0,
        0,
        expected + kSlice,
        expected + history.shift,
        0};
    const uint32_t context = mix_context(link.path, kPredictorContext) + 8 * (state == 2);
    uint64_t distance = 0;
    const uint32_t predictor = coder_.code_symbol(
        context, 3, kIsEncoder ? choose_predictor(context, history, predictions, value, distance) : 0);
    if (predictor == kEarlier) {
      distance = coder_.code_number(mix_context(link.path, kDistanceContext), distance - 1, 1) + 1;
      predictions[kEarlier] = get_earlier_value(history.values, std::max<uint64_t>(distance, 1));
    }
    const uint32_t residual_context = mix_context(mix_context(link.path, kResidualContext), predictor);
    if (predictor == kMultiple)
      return history.previous *
             coder_.code_number(residual_context, kIsEncoder ? value / history.previous : 0, 7);
    const uint64_t difference = value - predictions[predictor];
    const uint64_t magnitude = coder_.code_number(residual_context, get_magnitude(difference),
                                                  predictor == kZero && !is_time(history.previous) ? 4 : 1);
    const bool is_negative = magnitude != 0 && coder_.code_bit(residual_context - 1, magnitude != difference);
    value = predictions[predictor] + (is_negative ? -magnitude : magnitude);
    if (magnitude != 0 && value >= 512) history.values.push_back(value);
    return value;
  }

  // Sets `distance` for kEarlier.
  uint32_t choose_predictor(uint32_t context, const History& history,
                            std::array<uint64_t, kPredictorCount> predictions, uint64_t value,
                            uint64_t& distance) const {
    distance = history.values.empty() || value < 512 ? 0
               : is_time(value)                      ? choose_nearest_value(history.values, value)
                                                     : choose_equal_value(history.values, value);
    if (distance != 0) predictions[kEarlier] = history.values[history.values.size() - distance];
    uint32_t best = UINT32_MAX;
    for (uint32_t predictor = 0; predictor < kPredictorCount; ++predictor) {
      unsigned bit_count = std::bit_width(get_magnitude(value - predictions[predictor]));
      if (bit_count != 0) bit_count += 2;
      if (predictor == kEarlier) {
        if (distance == 0) continue;
        bit_count += std::bit_width(distance);
      } else if (predictor == kMultiple) {
        if (is_time(value) || history.previous < 2 || value % history.previous != 0) continue;
        bit_count = std::bit_width(value / history.previous) / 2;
      }
      if (8 * bit_count >= best / 8) continue;
      best = std::min(best,
                      (8 * bit_count + coder_.estimate_symbol_cost(context, 3, predictor)) * 8 + predictor);
    }
    return best % 8;
  }

  bool code_bytes(uint32_t index, uint32_t reference, uint32_t state) {
    RecordField& field = fields_[index];
    const uint32_t path = links_[index].path;
    const std::string_view expected = reference == kNone ? "" : fields_[reference].bytes;
    const bool is_match = reference != kNone && coder_.code_bit(mix_context(path, kSameContext) + state,
                                                                kIsEncoder && field.bytes == expected);
    if (is_match) {
      field.bytes = expected;
    } else {
      code_new_bytes(index, path, expected);
    }
    has_failed_ |= (byte_count_ += field.bytes.size()) > kMaxCodedSize;
    return is_match;
  }

  void code_new_bytes(uint32_t index, uint32_t path, std::string_view expected) {
    RecordField& field = fields_[index];
    uint64_t position = 0;
    const uint32_t source = coder_.code_symbol(mix_context(path, kPredictorContext), 2,
                                               kIsEncoder ? choose_text_source(field, position) : 0);
    if (source == kEarlierText) {
      position = coder_.code_number(mix_context(path, kDistanceContext), position - 1, 2) + 1;
      const uint64_t earlier = get_earlier_value(text_indexes_, std::max<uint64_t>(position, 1));
      field.bytes = fields_[earlier].bytes;
      return;
    }
    if (source == kWord) {
      field.bytes = kRecordWords[coder_.code_number(mix_context(path, kWordContext), position, 7) %
                                 std::size(kRecordWords)];
      return;
    }
    const uint64_t size = coder_.code_number(mix_context(path, kSizeContext), field.bytes.size(), 5);
    has_failed_ |= size > kMaxCodedSize;
    if (has_failed_) return;
    const size_t start = text_.size();
    if (source == kRandom) {
      for (size_t offset = 0; offset < size; ++offset)
        text_ += static_cast<char>(
            coder_.code_uniform(8, kIsEncoder ? static_cast<uint8_t>(field.bytes[offset]) : 0));
    } else {
      code_text(path, field.bytes, size, expected);
    }
    if (!kIsEncoder) field.bytes = decoded_bytes_.emplace_back(text_.substr(start));
    text_indexes_.push_back(index);
    text_hashes_.push_back(field.value);
  }

  TextSource choose_text_source(const RecordField& field, uint64_t& position) const {
    position = find_record_word(field.bytes);
    if (position < std::size(kRecordWords)) return kWord;
    position = choose_equal_value(text_hashes_, field.value);
    if (position != 0 && fields_[text_indexes_[text_indexes_.size() - position]].bytes == field.bytes)
      return kEarlierText;
    constexpr size_t kKeySize = 16;
    const auto is_binary = [](char byte) { return byte < ' ' || byte > '~'; };
    return field.bytes.size() == kKeySize && std::ranges::count_if(field.bytes, is_binary) > 2 ? kRandom
                                                                                               : kLiteral;
  }

  static uint32_t get_character_class(uint8_t byte) {
    if (byte >= '0' && byte <= '9') return 0;
    if (byte >= 'a' && byte <= 'f') return 1;
    return byte > ' ' && byte <= '~' ? 2 : 3;
  }

  // A byte is predicted by the text that last followed the three bytes before it, or else by `expected`.
  void code_text(uint32_t path, std::string_view text, size_t size, std::string_view expected) {
    uint32_t match = 0;
    uint32_t match_size = 0;
    uint32_t recent = 0;
    uint32_t classes = 0;
    for (size_t offset = 0; offset < size; ++offset) {
      uint8_t byte = kIsEncoder ? text[offset] : 0;
      const bool has_prediction = match != 0 || offset < expected.size();
      const uint8_t predicted = match != 0 ? text_[match] : has_prediction ? expected[offset] : 0;
      const uint32_t match_context =
          mix_context(path, kMatchContext) +
          (match != 0 ? std::min(match_size, 3u) : 4 + std::min<size_t>(offset, 5) * 2 + (match_size != 0));
      if (has_prediction && coder_.code_bit(match_context, byte == predicted)) {
        byte = predicted;
        ++match_size;
        match += match != 0;
      } else {
        const uint32_t context =
            offset == 0 ? mix_context(path, kTextContext) : mix_context(kTextContext, classes % 16);
        byte = coder_.code_symbol(context, 8, byte);
        match = match_size = 0;
      }
      text_ += static_cast<char>(byte);
      classes = classes << 2 | get_character_class(byte);
      recent = (recent << 8 | byte) & 0xffffff;
      uint32_t& last_position = text_positions_[recent * 0x9e3779b1 >> 22];
      if (match == 0 && last_position != 0 && static_cast<uint8_t>(text_[last_position - 1]) == byte) {
        match = last_position;
        match_size = 0;
      }
      last_position = text_.size();
    }
  }

  ContextCoder<Coder> coder_;
  std::vector<RecordField>& fields_;
  std::vector<Link> links_;                   // One for each field that has been reached.
  std::array<uint32_t, 2048> last_fields_{};  // By path: the index plus 1.
  std::array<History, 2> varints_;            // By is_time.
  std::array<std::vector<uint64_t>, 2> hashes_;
  uint64_t record_time_ = 0;
  std::string text_;  // All literal bytes.
  std::array<uint32_t, 1024> text_positions_{};
  std::vector<uint64_t> text_indexes_;  // The fields with literal bytes.
  std::vector<uint64_t> text_hashes_;
  std::deque<std::string> decoded_bytes_;
  size_t byte_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace callcap
