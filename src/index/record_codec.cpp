#include "index/record_codec.h"

#include "index/record_coder.h"
#include "index/row.h"

namespace callcap {
namespace {

const ProbabilityTable& get_priors() {
  static constexpr std::array<uint8_t, kProbabilityCount> kLevels = {
#include "record_priors.inc"
  };
  static const ProbabilityTable priors = expand_priors(kLevels);
  return priors;
}

// The order that gives the smallest chunks. Release 0.5.0 depends on the position of the seals.
size_t get_fact_rank(pb::Record::FactCase fact) {
  constexpr std::array kFirstFacts = {pb::Record::kSeal, pb::Record::kLegState, pb::Record::kExpectation,
                                      pb::Record::kReceipt};
  const size_t rank = std::ranges::find(kFirstFacts, fact) - kFirstFacts.begin();
  return rank < kFirstFacts.size() ? rank : rank + fact;
}

}  // namespace

std::optional<std::vector<RecordField>> list_coded_fields(std::string_view values) {
  const std::vector<std::string_view> records = split_values(values);
  if (values.size() > kMaxCodedSize || !std::ranges::is_sorted(records) || join_values(records) != values)
    return std::nullopt;
  std::vector<std::tuple<size_t, Timestamp, std::string_view>> order;
  order.reserve(records.size());
  for (const std::string_view record : records) {
    const RecordHeader header = read_record_header(record);
    order.emplace_back(get_fact_rank(header.fact), header.time, record);
  }
  std::ranges::sort(order);
  std::vector<RecordField> fields;
  fields.reserve(values.size() / 4);
  for (const auto& [rank, time, record] : order) {
    if (!parse_record_fields(record, fields)) return std::nullopt;
  }
  return fields;
}

bool encode_records(std::string_view values, std::string& output) {
  std::optional<std::vector<RecordField>> fields = list_coded_fields(values);
  if (!fields) return false;
  BinaryEncoder encoder(output);
  RecordCoder(encoder, get_priors(), *fields).code_records();
  encoder.finish_output();
  return true;
}

bool decode_records(std::string_view input, std::string& values) {
  BinaryDecoder decoder(input);
  std::vector<RecordField> fields;
  fields.reserve(2 * input.size());
  RecordCoder coder(decoder, get_priors(), fields);
  if (!coder.code_records()) return false;
  std::string unsorted;
  unsorted.reserve(8 * fields.size());
  for (size_t index = 0; index < fields.size(); index = fields[index].end)
    append_record_value(fields, index, unsorted);
  std::vector<std::string_view> records = split_values(unsorted);
  std::ranges::sort(records);
  values += join_values(records);
  return true;
}

}  // namespace callcap
