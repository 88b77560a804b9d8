#include "index/row_cache.h"

#include <gtest/gtest.h>

#include "index/row.h"

namespace callcap {
namespace {

std::string get_values(RowCache& cache, const std::string& key, const std::string& stored_values) {
  return cache.get_row(key, [&] { return make_row(key, stored_values); })->values();
}

TEST(RowCache, ReadsARowAgainOnlyAfterItsInvalidation) {
  RowCache cache;
  for (const char* key : {"first", "second"}) EXPECT_EQ(get_values(cache, key, "old"), "old");
  cache.invalidate_row("first");
  EXPECT_EQ(get_values(cache, "first", "new"), "new");
  EXPECT_EQ(get_values(cache, "second", "new"), "old");
  cache.invalidate_all_rows();
  EXPECT_EQ(get_values(cache, "second", "new"), "new");
}

TEST(RowCache, DoesNotKeepARowThatChangedDuringItsRead) {
  RowCache cache;
  const auto read_during_write = [&] {
    cache.invalidate_row("key");
    return make_row("key", "old");
  };
  EXPECT_EQ(cache.get_row("key", read_during_write)->values(), "old");
  EXPECT_EQ(get_values(cache, "key", "new"), "new");
}

}  // namespace
}  // namespace callcap
