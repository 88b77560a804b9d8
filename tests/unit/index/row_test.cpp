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

TEST(TakeValue, ReturnsValuesOfEachSizeAndNoTruncatedOne) {
  for (const size_t size : {0, 1, 127, 128, 129, 16'383, 16'384, 16'385}) {
    std::string joined;
    append_value(joined, std::string(size, '\xff'));
    const size_t end = joined.size();
    joined += "\x80";
    std::string_view values = joined;
    EXPECT_EQ(take_value(values), std::string(size, '\xff'));
    EXPECT_EQ(values, "\x80");
    values = std::string_view(joined).substr(0, end - 1);
    EXPECT_EQ(take_value(values), std::nullopt) << size;
  }
}

TEST(ReadRecordHeader, AgreesWithProtobufForEachSizeOfItsFields) {
  for (const size_t node_size : {0, 1, 127, 128}) {
    for (int shift = 0; shift < 64; ++shift) {
      std::array<pb::Record, 3> records;
      records[0].mutable_leg_state();
      records[1].mutable_early_seal();
      for (pb::Record& record : records) {
        record.set_node(std::string(node_size, 'n'));
        record.set_time(static_cast<Timestamp>(0xd3a5c96e1b7f0482 >> shift));
        const std::string value = record.SerializeAsString();
        const RecordHeader header = read_record_header(value);
        EXPECT_EQ(std::tuple(header.node, header.time, header.fact),
                  std::tuple(std::string_view(record.node()), record.time(), record.fact_case()));
      }
    }
  }
}

}  // namespace
}  // namespace callcap
