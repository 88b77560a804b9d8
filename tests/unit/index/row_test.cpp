#include "index/row.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

TEST(AppendBatchRows, AgreesWithProtobufOnEveryTruncationAndCorruptByte) {
  pb::RowBatch batch;
  for (const std::string& key : {make_leg_key({1, 2}), std::string("invalid"), make_coverage_key(3, "relay")})
    *batch.add_rows() = make_row(key, std::string(200, 'v'));
  batch.mutable_rows(0)->set_is_oversized(true);
  const std::string intact = batch.SerializeAsString();
  for (size_t offset = 0; offset <= intact.size(); ++offset) {
    for (const std::string& bytes :
         {intact.substr(0, offset), std::string(intact).replace(offset, 1, "\xff")}) {
      std::vector<std::string> expected;
      const auto parsed = parse_message<pb::RowBatch>(bytes);
      for (const pb::Row& row : parsed.rows()) {
        if (is_valid_row_key(row.key())) expected.push_back(row.key() + row.values());
      }
      std::vector<RowView> rows;
      append_batch_rows(rows, bytes);
      std::vector<std::string> actual;
      for (const RowView& row : rows) actual.push_back(std::string(row.key).append(row.values));
      EXPECT_EQ(actual, expected) << offset;
    }
  }
}

}  // namespace
}  // namespace callcap
