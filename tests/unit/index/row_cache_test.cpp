#include "index/row_cache.h"

#include <gtest/gtest.h>

#include "index/row.h"

namespace callcap {
namespace {

const std::string kKey = make_leg_key({1, 1});
const std::string kOtherKey = make_leg_key({2, 2});

// Each of `characters` becomes one value.
std::string make_values(std::string_view characters) {
  std::string values;
  for (const char& character : characters) append_value(values, {&character, 1});
  return values;
}

std::string get_values(RowCache& cache, const std::string& key, std::string_view stored_characters) {
  return cache.get_row(key, [&] { return make_row(key, make_values(stored_characters)); })->values();
}

TEST(RowCache, MergesChangesAndReadsARowAgainOnlyAfterItsInvalidation) {
  RowCache cache;
  for (const std::string& key : {kKey, kOtherKey}) EXPECT_EQ(get_values(cache, key, "b"), make_values("b"));
  cache.merge_row(make_row(kKey, make_values("ab")));
  EXPECT_EQ(get_values(cache, kKey, "c"), make_values("ab"));
  EXPECT_EQ(get_values(cache, kOtherKey, "c"), make_values("b"));
  cache.invalidate_all_rows();
  EXPECT_EQ(get_values(cache, kOtherKey, "c"), make_values("c"));
}

TEST(RowCache, DoesNotKeepARowThatChangedDuringItsRead) {
  RowCache cache;
  const auto read_during_write = [&] {
    cache.merge_row(make_row(kKey, make_values("b")));
    return make_row(kKey, make_values("a"));
  };
  EXPECT_EQ(cache.get_row(kKey, read_during_write)->values(), make_values("a"));
  EXPECT_EQ(get_values(cache, kKey, "ab"), make_values("ab"));
}

}  // namespace
}  // namespace callcap
