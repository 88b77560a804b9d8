#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "index/context_coder.h"
#include "index/record_fields.h"
#include "index/record_vocabulary.h"

namespace callcap {

// Decodes the records of a chunk of format version 2. Each container has a reference: an earlier one with the
// same path of field numbers, whose fields predict its own. Stored chunks depend on every constant and
// context here.
class RecordCoder {
 public:
  // Appends to `fields`. Their bytes are valid while this object exists.
  RecordCoder(std::string_view input, const ProbabilityTable& priors, std::vector<RecordField>& fields)
      : coder_(input, priors), fields_(fields) {
    links_.reserve(fields.capacity());
  }

  // Returns false if the input is malformed.
  bool code_records() {
    while (!has_failed_ && coder_.code_bit(kRecordContext))
      code_field(kRecordContext, {1, FieldKind::kMessage}, kNone, 0, true);
    return !has_failed_;
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr uint64_t kSlice = 5'000'000;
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
    fields_.push_back({header.number, header.kind, index + 1});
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
    uint64_t rank = coder_.code_number(context, 2);
    if (rank == 0) return reference;
    for (reference = index; rank > 0 && reference != kNone; --rank) reference = links_[reference].previous;
    return reference;
  }

  bool code_container(uint32_t index, uint32_t reference, int depth) {
    has_failed_ |= depth > kMaxFieldDepth + 1;
    const uint32_t path = links_[index].path;
    uint32_t expected = reference == kNone ? 0 : reference + 1;
    const uint32_t expected_end = reference == kNone ? 0 : fields_[reference].end;
    bool is_match = true;
    for (RecordField header; !has_failed_;) {
      const RecordField* predicted = expected < expected_end ? &fields_[expected] : nullptr;
      const uint32_t context = mix_context(make_path(path, header), kTagContext);
      const bool is_predicted =
          reference != kNone && coder_.code_bit(predicted ? make_path(context, *predicted) : context - 1);
      if (is_predicted ? !predicted : !code_header(path, context, header)) break;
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
  bool code_header(uint32_t path, uint32_t context, RecordField& header) {
    if (!coder_.code_bit(context)) return false;
    header.number += coder_.code_number(context + 1, 6);
    const uint32_t kind = coder_.code_symbol(mix_context(mix_context(path, header.number), kKindContext), 3);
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
    uint64_t value = expected;
    const bool is_match = reference != kNone && coder_.code_bit(mix_context(link.path, kSameContext) + state);
    if (!is_match) {
      value = kind == FieldKind::kVarint ? code_varint(link, expected, state)
                                         : code_hash(link.path, kind == FieldKind::kFixed64);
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

  uint64_t code_hash(uint32_t path, bool is_long) {
    std::vector<uint64_t>& values = hashes_[is_long];
    const uint64_t distance = coder_.code_number(mix_context(path, kDistanceContext), 1);
    if (distance != 0) return get_earlier_value(values, distance);
    return values.emplace_back(coder_.code_uniform(is_long ? 64 : 32));
  }

  uint64_t get_earlier_value(const std::vector<uint64_t>& values, uint64_t distance) {
    has_failed_ |= distance > values.size();
    return has_failed_ ? 0 : values[values.size() - distance];
  }

  uint64_t code_varint(const Link& link, uint64_t expected, uint32_t state) {
    History& history = varints_[coder_.code_bit(mix_context(link.path, kTimeContext))];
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
    const uint32_t predictor = coder_.code_symbol(context, 3);
    if (predictor == kEarlier) {
      const uint64_t distance = coder_.code_number(mix_context(link.path, kDistanceContext), 1) + 1;
      predictions[kEarlier] = get_earlier_value(history.values, std::max<uint64_t>(distance, 1));
    }
    const uint32_t residual_context = mix_context(mix_context(link.path, kResidualContext), predictor);
    if (predictor == kMultiple) return history.previous * coder_.code_number(residual_context, 7);
    const uint64_t magnitude =
        coder_.code_number(residual_context, predictor == kZero && !is_time(history.previous) ? 4 : 1);
    const bool is_negative = magnitude != 0 && coder_.code_bit(residual_context - 1);
    const uint64_t value = predictions[predictor] + (is_negative ? -magnitude : magnitude);
    if (magnitude != 0 && value >= 512) history.values.push_back(value);
    return value;
  }

  bool code_bytes(uint32_t index, uint32_t reference, uint32_t state) {
    RecordField& field = fields_[index];
    const uint32_t path = links_[index].path;
    const std::string_view expected = reference == kNone ? "" : fields_[reference].bytes;
    const bool is_match = reference != kNone && coder_.code_bit(mix_context(path, kSameContext) + state);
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
    const uint32_t source = coder_.code_symbol(mix_context(path, kPredictorContext), 2);
    if (source == kEarlierText) {
      const uint64_t position = coder_.code_number(mix_context(path, kDistanceContext), 2) + 1;
      const uint64_t earlier = get_earlier_value(text_indexes_, std::max<uint64_t>(position, 1));
      field.bytes = fields_[earlier].bytes;
      return;
    }
    if (source == kWord) {
      field.bytes =
          kRecordWords[coder_.code_number(mix_context(path, kWordContext), 7) % std::size(kRecordWords)];
      return;
    }
    const uint64_t size = coder_.code_number(mix_context(path, kSizeContext), 5);
    has_failed_ |= size > kMaxCodedSize;
    if (has_failed_) return;
    const size_t start = text_.size();
    if (source == kRandom) {
      for (size_t offset = 0; offset < size; ++offset) text_ += static_cast<char>(coder_.code_uniform(8));
    } else {
      code_text(path, size, expected);
    }
    field.bytes = decoded_bytes_.emplace_back(text_.substr(start));
    text_indexes_.push_back(index);
  }

  static uint32_t get_character_class(uint8_t byte) {
    if (byte >= '0' && byte <= '9') return 0;
    if (byte >= 'a' && byte <= 'f') return 1;
    return byte > ' ' && byte <= '~' ? 2 : 3;
  }

  // A byte is predicted by the text that last followed the three bytes before it, or else by `expected`.
  void code_text(uint32_t path, size_t size, std::string_view expected) {
    uint32_t match = 0;
    uint32_t match_size = 0;
    uint32_t recent = 0;
    uint32_t classes = 0;
    for (size_t offset = 0; offset < size; ++offset) {
      uint8_t byte = 0;
      const bool has_prediction = match != 0 || offset < expected.size();
      const uint8_t predicted = match != 0 ? text_[match] : has_prediction ? expected[offset] : 0;
      const uint32_t match_context =
          mix_context(path, kMatchContext) +
          (match != 0 ? std::min(match_size, 3u) : 4 + std::min<size_t>(offset, 5) * 2 + (match_size != 0));
      if (has_prediction && coder_.code_bit(match_context)) {
        byte = predicted;
        ++match_size;
        match += match != 0;
      } else {
        const uint32_t context =
            offset == 0 ? mix_context(path, kTextContext) : mix_context(kTextContext, classes % 16);
        byte = coder_.code_symbol(context, 8);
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

  ContextCoder coder_;
  std::vector<RecordField>& fields_;
  std::vector<Link> links_;                   // One for each field that has been reached.
  std::array<uint32_t, 2048> last_fields_{};  // By path: the index plus 1.
  std::array<History, 2> varints_;            // By is_time.
  std::array<std::vector<uint64_t>, 2> hashes_;
  uint64_t record_time_ = 0;
  std::string text_;  // All literal bytes.
  std::array<uint32_t, 1024> text_positions_{};
  std::vector<uint64_t> text_indexes_;  // The fields with literal bytes.
  std::deque<std::string> decoded_bytes_;
  size_t byte_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace callcap
