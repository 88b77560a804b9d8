// Usage: index_bytes TABLE_DIRECTORY
// Writes the sealed calls of a replica again in the present format, and prints their compacted size by table.
#include <fmt/format.h>

#include <ctime>

#include "index/call_table.h"
#include "index/chunk.h"
#include "index/row_table.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

void check_status(const Status& status) { CALLCAP_CHECK(status.ok()); }

uint64_t measure_compacted_size(KeyValueStore& store) {
  check_status(store.sync_data());
  check_status(store.purge_range({"a", "z"}));
  return store.get_disk_size();
}

// Stores the rows in the order of their seals, as many at once as a flush does.
void store_rows(std::vector<pb::Row> rows, KeyValueStore& store) {
  constexpr size_t kFlushRowCount = 512;
  std::ranges::sort(rows, {}, [](const pb::Row& row) {
    const std::vector<pb::Record> seals = select_records(row.values(), {pb::Record::kSeal});
    return seals.empty() ? 0 : seals[0].seal().sealed_at();
  });
  RowTable table(store, kDay);
  CallTable calls(store, [](const std::string&) { return std::string(); });
  for (size_t offset = 0; offset < rows.size(); offset += kFlushRowCount) {
    const std::vector<pb::Row> batch(rows.begin() + offset,
                                     rows.begin() + std::min(offset + kFlushRowCount, rows.size()));
    for (const pb::Row& row : batch) calls.add_rows(std::array{RowView{row.key(), row.values()}});
    check_status(calls.apply_rows());
    check_status(table.store_rows(batch, [](const LegId&) { return false; }, 0));
  }
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    while (calls.roll_up_records(shard, kMaxTimestamp).value()) {
    }
  }
}

std::string get_part_name(std::string_view key) {
  switch (get_table(key)) {
    case Table::kLegs:
      return "leg rows";
    case Table::kSearch:
      return key[KeyValueStore::kPrefixSize] == 0 ? "search terms" : "search keys";
    case Table::kCalls:
      return key[2] == 'c' ? "call records" : key[2] == 'f' ? "feed" : "rollups";
    case Table::kExpiry:
      return "expiry queue";
    default:
      return "change log, for 3 days";
  }
}

void print_coding_times(const std::vector<pb::Row>& rows, double call_count) {
  std::clock_t encoding_time = 0;
  std::clock_t decoding_time = 0;
  for (const pb::Row& row : rows) {
    const std::string values = merge_values(row.key(), row.values());
    const std::string key = make_chunk_key(make_row_digest(row.key(), values));
    std::string decoded;
    const std::clock_t start = std::clock();
    const std::string chunk = compress_chunk(key, values);
    const std::clock_t middle = std::clock();
    CALLCAP_CHECK(decompress_chunk(key, chunk, decoded).ok() && decoded == values);
    encoding_time += middle - start;
    decoding_time += std::clock() - middle;
  }
  fmt::print("CPU per call: {:.0f} us to encode, {:.0f} us to decode\n", encoding_time / call_count,
             decoding_time / call_count);
}

void print_sizes(const char* source_directory) {
  const TemporaryDirectory directory;
  const std::unique_ptr<KeyValueStore> source = open_rocksdb_snapshot(source_directory).value();
  const std::vector<pb::Row> rows =
      RowTable(*source, kDay).read_rows(make_prefix_range(make_table_prefix(Table::kLegs)), SIZE_MAX).value();
  const std::unique_ptr<KeyValueStore> store = open_rocksdb_store(directory / "all").value();
  store_rows(rows, *store);
  std::map<std::string, std::vector<Mutation>> parts;
  check_status(store->scan_range({"a", "z"}, [&](std::string_view key, std::string_view value) {
    parts[get_part_name(key)].push_back({Mutation::Kind::kPut, std::string(key), std::string(value)});
    return true;
  }));
  const double call_count = parts["search terms"].size();
  fmt::print("{} calls, {:.0f} bytes per call\n", call_count, measure_compacted_size(*store) / call_count);
  for (const auto& [name, entries] : parts) {
    const std::unique_ptr<KeyValueStore> part = open_rocksdb_store(directory / name).value();
    check_status(part->write_batch(entries));
    fmt::print("{:>24}: {:5.2f} keys, {:4.0f} bytes\n", name, entries.size() / call_count,
               measure_compacted_size(*part) / call_count);
  }
  print_coding_times(rows, call_count);
}

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  CALLCAP_CHECK(argc == 2);
  callcap::print_sizes(argv[1]);
}
