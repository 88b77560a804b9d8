#include "codec/column_coder.h"

#include <gtest/gtest.h>

#include <random>

namespace callcap::codec {
namespace {

using Values = std::vector<uint32_t>;

TEST(ColumnCoderTest, RoundTripsEveryWidthAndDistribution) {
  std::mt19937 random(1);
  BitWriter writer;
  std::vector<Values> columns(5000);
  for (Values& column : columns) {
    const uint32_t base = random() >> random() % 32;
    const unsigned shift = random() % 32;
    const unsigned skew = 1 + random() % 8;
    const unsigned density = 1 + random() % 10;
    for (size_t count = random() % 700 >> random() % 6; count > 0; --count) {
      const uint32_t offset = random() % 10 < density ? random() >> shift >> random() % skew : 0;
      column.push_back(random() % 100 == 0 ? random() : base + (skew % 2 ? offset : decode_zigzag(offset)));
    }
    write_column(column, writer);
    write_difference_column(column, writer);
  }
  BitReader reader(writer.get_bytes());
  for (const Values& column : columns) {
    Values decoded(column.size());
    read_column(decoded, reader);
    ASSERT_EQ(decoded, column);
    std::ranges::fill(decoded, 0);
    read_difference_column(decoded, reader);
    ASSERT_EQ(decoded, column);
  }
  EXPECT_FALSE(reader.has_failed());
  reader.read_bits(8);
  EXPECT_TRUE(reader.has_failed());
}

TEST(ColumnCoderTest, CodesAConstantColumnWithAnOutlierInAFewBytes) {
  Column column(10000, 160);
  column[5000] = 1u << 30;
  BitWriter writer;
  write_column(column, writer);
  EXPECT_LE(writer.get_bytes().size(), 12u);
}

}  // namespace
}  // namespace callcap::codec
