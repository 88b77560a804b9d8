#include "fragment/compact_archive.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

constexpr Timestamp kBaseTime = 1'800'000'000 * kSecond;

struct Element {
  Endpoint endpoint;
  std::string text;

  bool operator==(const Element&) const = default;
  void serialize(auto& archive) { archive(endpoint, text); }
};

struct Record {
  int64_t time = -1;
  uint64_t hash = 7;
  uint16_t port = 5060;
  bool flag = true;
  TimeRange range = {1, 2};
  std::array<uint32_t, 2> words = {3, 4};
  std::vector<Element> elements;

  bool operator==(const Record&) const = default;
  void serialize(auto& archive) { archive(time, hash, port, flag, range, words, elements); }
};

struct ExtendedRecord : Record {
  int32_t count = 9;

  void serialize(auto& archive) { archive(time, hash, port, flag, range, words, elements, count); }
};

const Record kFullRecord = {.time = kBaseTime - kSecond,
                            .range = {kBaseTime, kMaxTimestamp},
                            .elements = {{*parse_endpoint("198.18.0.1:5060"), std::string(300, 'a')},
                                         {*parse_endpoint("[2001:db8::1]:0"), ""},
                                         {}}};

Record copy_through_archive(const Record& record) {
  Record copy;
  EXPECT_TRUE(read_compact_archive(write_compact_archive(record, kBaseTime), copy));
  return copy;
}

TEST(CompactArchiveTest, ZerosReplaceDefaultValues) {
  for (const Record& record : {Record{}, Record{0, 0, 0, false, {}, {}}, kFullRecord})
    EXPECT_EQ(copy_through_archive(record), record);
}

TEST(CompactArchiveTest, IntegersOfEverySizeAreKept) {
  for (int shift = 0; shift < 64; ++shift) {
    const uint64_t power = uint64_t{1} << shift;
    for (const uint64_t value : {power, power - 1, ~power, -power, power ^ kBaseTime}) {
      const Record record{.time = static_cast<int64_t>(value), .hash = value};
      EXPECT_EQ(copy_through_archive(record), record) << value;
    }
  }
}

TEST(CompactArchiveTest, AppendedFieldKeepsItsDefaultAndIsRefusedByAnOlderReader) {
  ExtendedRecord extended;
  ASSERT_TRUE(read_compact_archive(write_compact_archive(kFullRecord, kBaseTime), extended));
  EXPECT_EQ(static_cast<Record&>(extended), kFullRecord);
  EXPECT_EQ(extended.count, 9);
  Record record;
  EXPECT_FALSE(read_compact_archive(write_compact_archive(extended, kBaseTime), record));
}

TEST(CompactArchiveTest, DamagedInputIsRefusedOrBounded) {
  const Bytes archive = write_compact_archive(kFullRecord, kBaseTime);
  for (size_t size = 0; size < archive.size(); ++size) {
    Record truncated;
    EXPECT_FALSE(read_compact_archive(Bytes(archive.begin(), archive.begin() + size), truncated)) << size;
    Bytes damaged = archive;
    damaged[size] = 0xff;
    Record record;
    read_compact_archive(damaged, record);
    EXPECT_LE(record.elements.size(), archive.size());
  }
}

}  // namespace
}  // namespace callcap
