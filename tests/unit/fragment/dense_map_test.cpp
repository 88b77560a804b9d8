#include "base/dense_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "fragment/archive.h"

namespace callcap {
namespace {

using Entries = std::vector<std::pair<uint32_t, std::string>>;

TEST(DenseMapTest, HasTheEntriesOfAnOrderedMapAfterEqualChanges) {
  DenseMap<uint32_t, std::string> map;
  std::map<uint32_t, std::string> expected;
  std::mt19937 random(1);
  for (uint32_t step = 0; step < 5000; ++step) {
    const uint32_t key = random() % 200;
    ASSERT_EQ(map.contains(key), expected.contains(key));
    if (step % 100 == 99) {
      const auto is_removed = [&](const auto& entry) { return entry.first % 3 == key % 3; };
      map.erase_if(is_removed);
      std::erase_if(expected, is_removed);
    } else if (step % 3 == 0 && expected.erase(key) != 0) {
      map.erase(map.find(key));
    } else {
      ASSERT_EQ(map.try_emplace(key, std::to_string(step)).first->second,
                expected.try_emplace(key, std::to_string(step)).first->second);
    }
    ASSERT_EQ(std::map(map.begin(), map.end()), expected);
  }
  EXPECT_EQ(map.find(200), map.end());
}

TEST(DenseMapTest, ArchivePreservesTheOrderAndHasTheFormatOfAnOrderedMap) {
  DenseMap<uint32_t, std::string> map;
  for (const uint32_t key : {7, 3, 9, 1}) map[key] = std::to_string(key);
  map.erase(map.find(3));
  Bytes bytes;
  ArchiveWriter{bytes}(map);

  DenseMap<uint32_t, std::string> restored;
  ArchiveReader{bytes}(restored);
  EXPECT_EQ(Entries(restored.begin(), restored.end()), (Entries{{7, "7"}, {1, "1"}, {9, "9"}}));
  std::map<uint32_t, std::string> ordered;
  ArchiveReader{bytes}(ordered);
  EXPECT_EQ(ordered, std::map(map.begin(), map.end()));
}

}  // namespace
}  // namespace callcap
