#include "fragment/archive.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>

namespace callcap {
namespace {

struct OldCounters {
  uint32_t packet_count = 0;
};
struct NewCounters {
  uint32_t packet_count = 0;
  uint32_t error_count = 7;
};

struct OldEntry {
  int64_t time = 0;
  std::string name;

  void serialize(auto& archive) { archive(time, name); }
};
struct NewEntry {
  int64_t time = 0;
  std::string name;
  std::vector<int> ports = {5060};

  void serialize(auto& archive) { archive(time, name, ports); }
};
struct EntryWithInsertedField {
  double level = 0;
  std::string name;
  int64_t time = 0;

  void serialize(auto& archive) { archive(level, name, time); }
};

template <typename Entry, typename Counters>
struct Table {
  std::map<int, Entry> entries;
  Counters counters;
  uint16_t last_field = 0;

  void serialize(auto& archive) { archive(entries, counters, last_field); }
};

Bytes write_object(const auto& object) {
  Bytes bytes;
  ArchiveWriter writer(bytes);
  writer(object);
  return bytes;
}

template <typename T>
std::optional<T> read_object(ByteView bytes) {
  T object;
  ArchiveReader reader(bytes);
  reader(object);
  return reader.has_failed() ? std::nullopt : std::optional(object);
}

Bytes write_old_table() {
  return write_object(Table<OldEntry, OldCounters>{{{1, {5, "a"}}, {2, {6, "b"}}}, {3}, 9});
}

TEST(ArchiveTest, PiecesOfSeveralThreadsEqualTheOutputOfOne) {
  std::map<int, NewEntry> entries;
  for (int index = 0; index < 10'000; ++index) entries[index] = {index, std::to_string(index)};
  const std::vector<OldEntry> list(5000, {7, "name"});
  Bytes expected;
  ArchiveWriter{expected}(1, entries, 2, list, 3);

  ByteChain pieces;
  Bytes last_piece;
  ArchiveWriter(last_piece, &pieces)(1, entries, 2, list, 3);
  EXPECT_GT(pieces.get_pieces().size(), 5U);
  pieces.append_piece(SharedBytes(last_piece));
  EXPECT_TRUE(std::ranges::equal(pieces.concatenate_pieces().get_view(), expected));
}

TEST(ArchiveTest, EncodesTheDocumentedExample) {
  EXPECT_EQ(write_object(OldEntry{5, "ab"}), (Bytes{2, 0x6b, 5, 0, 0, 0, 0, 0, 0, 0, 2, 'a', 'b'}));
}

TEST(ArchiveTest, AppendedFieldsKeepTheirDefaultValues) {
  const auto table = read_object<Table<NewEntry, NewCounters>>(write_old_table());
  ASSERT_TRUE(table);
  EXPECT_EQ(table->entries.at(2).time, 6);
  EXPECT_EQ(table->entries.at(2).name, "b");
  EXPECT_EQ(table->entries.at(2).ports, std::vector{5060});
  EXPECT_EQ(table->counters.packet_count, 3U);
  EXPECT_EQ(table->counters.error_count, 7U);
  EXPECT_EQ(table->last_field, 9);
}

TEST(ArchiveTest, RefusesUnknownFieldsAndOtherFieldTypes) {
  EXPECT_FALSE(read_object<OldEntry>(write_object(NewEntry{})));
  EXPECT_FALSE(read_object<OldCounters>(write_object(NewCounters{})));
  EXPECT_FALSE(read_object<EntryWithInsertedField>(write_object(OldEntry{})));
}

TEST(ArchiveTest, RefusesEveryTruncatedInput) {
  const Bytes bytes = write_old_table();
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE((read_object<Table<NewEntry, NewCounters>>(ByteView(bytes).first(size)))) << size;
}

}  // namespace
}  // namespace callcap
