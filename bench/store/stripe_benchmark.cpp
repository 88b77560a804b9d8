// Measures the CPU time and the disk bytes of stripes by width. A width with one data chunk is mirroring.
#include <benchmark/benchmark.h>

#include "runtime/posix_disk.h"
#include "store/erasure_code.h"
#include "store/stripe.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

constexpr size_t kBlockSize = 45'001;

void measure_stripes(benchmark::State& state,
                     const std::function<void(size_t, uint64_t, ByteView)>& write_pages) {
  pb::Segment segment;
  segment.set_data_chunk_count(state.range(0));
  while (segment.holders_size() < state.range(0) + state.range(1)) segment.add_holders();
  if (get_parity_count(segment) > kMaxUngroupedParityCount)
    segment.set_group_count(get_parity_count(segment) - kGlobalParityCount);
  std::vector<PlaintextBlock> blocks(state.range(2));
  for (PlaintextBlock& block : blocks) block.bytes = SharedBytes(Bytes(kBlockSize, 1));
  SegmentTail tail;
  for (auto iteration : state) {
    EncodedStripe stripe = encode_stripe(segment, tail, blocks);
    for (size_t index = 0; index < stripe.pages.size(); ++index) {
      write_pages(index, tail.offset - tail.offset % kDiskAlignment, stripe.pages[index].get_view());
    }
    tail = std::move(stripe.tail);
  }
  const double data_size = state.iterations() * blocks.size() * kBlockSize;
  const auto get_ratio = [&](uint64_t chunk_size) {
    return chunk_size * get_chunk_count(segment) / data_size;
  };
  state.counters["cpu_per_byte"] =
      benchmark::Counter(data_size, benchmark::Counter::kIsRate | benchmark::Counter::kInvert);
  state.counters["disk_ratio"] = get_ratio(round_up(tail.offset, kDiskAlignment));
  state.counters["ratio_if_padded"] =
      get_ratio(round_up(tail.offset / state.iterations(), kDiskAlignment) * state.iterations());
}

void encode_stripes(benchmark::State& state) {
  measure_stripes(state, [](size_t, uint64_t, ByteView pages) { benchmark::DoNotOptimize(pages); });
}

void write_stripes(benchmark::State& state) {
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_posix_disk(directory.get_path()).value();
  std::map<size_t, std::shared_ptr<File>> files;
  measure_stripes(state, [&](size_t index, uint64_t offset, ByteView pages) {
    std::shared_ptr<File>& file = files[index];
    if (!file) file = disk->open_file(std::to_string(index), Disk::OpenMode::kCreateIfMissing).value();
    CALLCAP_CHECK(file->write_at(offset, pages).ok() && file->sync_data().ok());
  });
}

// Reconstructs one block of the first piece, as a degraded read does.
void reconstruct_block(benchmark::State& state) {
  const std::vector<Bytes> pieces(state.range(0), Bytes(kBlockSize, 1));
  std::vector<CodedPiece> sources;
  sources.reserve(pieces.size());
  for (const Bytes& piece : pieces) sources.push_back({sources.size() + 1, piece});
  Bytes block(kBlockSize);
  for (auto iteration : state)
    reconstruct_piece({pieces.size(), pieces.size() + 1}, sources, 0, block.data());
}

void add_widths(benchmark::internal::Benchmark* benchmark) {
  // A segment of ten minutes has 120 stripes.
  benchmark->ArgNames({"data", "parity", "calls"})->Iterations(120);
  for (const int call_count : {25, 150}) {
    benchmark->Args({1, 1, call_count});
    for (const int data_count : {1, 4, 8, 10, 18, 30}) benchmark->Args({data_count, 2, call_count});
    for (const int data_count : {36, 60}) benchmark->Args({data_count, 3, call_count});
    for (const int group_count : {1, 3, 6})
      benchmark->Args({19 * group_count - 3, group_count + 3, call_count});
  }
}

BENCHMARK(encode_stripes)->Apply(add_widths);
BENCHMARK(reconstruct_block)->ArgName("data")->Arg(18)->Arg(36)->Arg(60);
BENCHMARK(write_stripes)->Apply(add_widths);

}  // namespace
}  // namespace callcap

BENCHMARK_MAIN();
