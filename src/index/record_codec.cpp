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

}  // namespace

bool decode_records(std::string_view input, std::string& values) {
  std::vector<RecordField> fields;
  fields.reserve(2 * input.size());
  RecordCoder coder(input, get_priors(), fields);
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
