// The CPU cost of writing and syncing capture log batches in the ways that journal/capture-log-io.md
// compares.

#include <benchmark/benchmark.h>
#include <sys/mman.h>

#include "runtime/posix_disk.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

enum class Method {
  kBuffered,
  kDirect,
  kDirectRecycled,   // Overwrites a renamed file instead of appending to a new one.
  kDirectHugePages,  // Writes from transparent huge pages.
};

constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr int kBatchesPerFile = 50;

void write_batches(benchmark::State& state, Method method) {
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_posix_disk(directory.get_path()).value();
  const size_t batch_size = state.range(0) * 1024;
  const size_t memory_size = round_up(batch_size + 1, kHugePageSize);
  const std::unique_ptr<uint8_t, decltype(&std::free)> memory(
      static_cast<uint8_t*>(std::aligned_alloc(kHugePageSize, memory_size)), &std::free);
  if (method == Method::kDirectHugePages) madvise(memory.get(), memory_size, MADV_HUGEPAGE);
  std::fill_n(memory.get(), memory_size, 0x55);
  // File uses the page cache for a misaligned address.
  const ByteView batch(memory.get() + (method == Method::kBuffered ? 1 : 0), batch_size);

  std::string path = "0.log";
  for (int file_number = 1; state.KeepRunningBatch(kBatchesPerFile); ++file_number) {
    const std::shared_ptr<File> file = disk->open_file(path, Disk::OpenMode::kCreateIfMissing).value();
    for (int index = 0; index < kBatchesPerFile; ++index) {
      CALLCAP_CHECK(file->write_at(index * batch_size, batch).ok() && file->sync_data().ok());
    }
    const std::string previous_path = std::exchange(path, std::to_string(file_number) + ".log");
    CALLCAP_CHECK((method == Method::kDirectRecycled ? disk->rename_file(previous_path, path)
                                                     : disk->remove_file(previous_path))
                      .ok());
  }
}

// The batch sizes, in KiB, of a 2,000-call relay at intervals of 10, 50, 100 and 200 ms.
void set_arguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(400)->Arg(2000)->Arg(4000)->Arg(8000);
  benchmark->Iterations(6 * kBatchesPerFile)->Unit(benchmark::kMicrosecond);
}

BENCHMARK_CAPTURE(write_batches, buffered, Method::kBuffered)->Apply(set_arguments);
BENCHMARK_CAPTURE(write_batches, direct, Method::kDirect)->Apply(set_arguments);
BENCHMARK_CAPTURE(write_batches, direct_recycled, Method::kDirectRecycled)->Apply(set_arguments);
BENCHMARK_CAPTURE(write_batches, direct_huge_pages, Method::kDirectHugePages)->Apply(set_arguments);

}  // namespace
}  // namespace callcap

BENCHMARK_MAIN();
