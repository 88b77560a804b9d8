#include "base/hash.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

TEST(Hash, MatchesThePublishedCheckValues) {
  EXPECT_EQ(compute_crc32c(as_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(compute_crc32c(as_bytes("6789"), compute_crc32c(as_bytes("12345"))), 0xe3069283);
  EXPECT_EQ(hash_text(""), 0x2d06800538d394c2U);
}

}  // namespace
}  // namespace callcap
