// Compares the CPU cost of two write paths of one index replica. See journal/index-storage.md.
#include <benchmark/benchmark.h>

#include "../../benchmark_size.h"
#include "index/chunk.h"
#include "index/row_store.h"
#include "runtime/posix_disk.h"
#include "support/temporary_directory.h"
#include "synthetic_call.h"

namespace callcap {
namespace {

const int64_t kCallCount = reduce_size(90'000);
constexpr int64_t kCallRate = 1500;
constexpr Timestamp kFirstStart = 1'800'000'000 * kSecond;
constexpr Duration kBatchInterval = 250 * kMillisecond;

struct Step {
  Timestamp time = 0;
  std::vector<std::string> batches;
  pb::RowSelection sealed_rows;
};

std::vector<Step> make_steps() {
  std::map<int64_t, std::vector<pb::Record>> records;
  for (int64_t index = 0; index < kCallCount; ++index) {
    SyntheticCall call = make_synthetic_call(index, kFirstStart + index * kSecond / kCallRate);
    for (const pb::Record& record : list_seal_records(seal_synthetic_call(call)))
      records[record.seal().sealed_at() / kBatchInterval].push_back(record);
    for (auto& [time, record] : call.records) records[time / kBatchInterval].push_back(std::move(record));
  }
  std::vector<Step> steps;
  for (auto& [index, step_records] : records) {
    Step& step = steps.emplace_back(Step{.time = index * kBatchInterval});
    pb::RowBatch batch;
    for (pb::Row& row : group_into_rows(std::move(step_records))) {
      if (!select_records(row.values(), {pb::Record::kSeal}).empty()) step.sealed_rows.add_keys(row.key());
      *batch.add_rows() = std::move(row);
    }
    step.batches = {batch.SerializeAsString()};
  }
  return steps;
}

// The product's design.
class BufferedPath {
 public:
  BufferedPath(Disk& disk, KeyValueStore& store) : rows_(disk, store, kDay) {
    CALLCAP_CHECK(rows_.open_store(kFirstStart).ok());
  }

  Status apply_step(const Step& step) {
    RETURN_IF_ERROR(rows_.write_batches(step.batches, step.time));
    RETURN_IF_ERROR(rows_.read_rows(step.sealed_rows).status());
    while (rows_.flush_due_rows(step.time).value()) continue;
    return rows_.trim_journal();
  }

 private:
  RowStore rows_;
};

// Rejected: one RocksDB value for each leg and batch, rewritten as one chunk when the leg is sealed. The
// journal stands in for RocksDB's write-ahead log.
class DirectPath {
 public:
  DirectPath(Disk& disk, KeyValueStore& store) : store_(store), journal_(disk), table_(store, kDay) {}

  Status apply_step(const Step& step) {
    RETURN_IF_ERROR(journal_.append_batches(step.batches, step.time).status());
    std::vector<Mutation> mutations;
    const auto batch = parse_message<pb::RowBatch>(step.batches.front());
    for (const pb::Row& row : batch.rows()) {
      mutations.push_back({Mutation::Kind::kPut,
                           kPrefix + make_chunk_key(make_row_digest(row.key(), row.values())), row.values()});
    }
    RETURN_IF_ERROR(store_.write_batch(std::exchange(mutations, {})));
    std::vector<pb::Row> sealed;
    for (const std::string& key : step.sealed_rows.keys()) {
      pb::Row& row = sealed.emplace_back(make_row(key, ""));
      RETURN_IF_ERROR(store_.scan_range(
          make_prefix_range(kPrefix + key), [&](std::string_view part_key, std::string_view values) {
            row.mutable_values()->append(values);
            mutations.push_back({Mutation::Kind::kDelete, std::string(part_key)});
            return true;
          }));
    }
    RETURN_IF_ERROR(table_.store_rows(sealed, [](const LegId&) { return false; }, step.time));
    return store_.write_batch(mutations);
  }

 private:
  static constexpr char kPrefix = 'u';

  KeyValueStore& store_;
  Journal journal_;
  RowTable table_;
};

template <typename Path>
void measure_path(benchmark::State& state) {
  static const std::vector<Step> steps = make_steps();
  for (auto iteration : state) {
    const TemporaryDirectory directory;
    const auto disk = open_posix_disk(directory.get_path()).value();
    const auto store = open_rocksdb_store(directory / "tables").value();
    Path path(*disk, *store);
    for (const Step& step : steps) CALLCAP_CHECK(path.apply_step(step).ok());
    CALLCAP_CHECK(store->sync_data().ok());
    state.counters["table_bytes_per_call"] = static_cast<double>(store->get_disk_size()) / kCallCount;
  }
  state.SetItemsProcessed(state.iterations() * kCallCount);
}

BENCHMARK(measure_path<BufferedPath>)->MeasureProcessCPUTime()->Unit(benchmark::kSecond);
BENCHMARK(measure_path<DirectPath>)->MeasureProcessCPUTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace callcap

BENCHMARK_MAIN();
