// Usage: fit_record_priors TABLE_DIRECTORY... > src/index/record_priors.bin
// Other priors are another chunk format. Use the index of generated calls only.
#include <cstdio>
#include <ranges>

#include "index/chunk.h"
#include "index/record_codec.h"
#include "index/record_coder.h"

namespace callcap {
namespace {

struct BitCounter {
  static constexpr bool kIsEncoder = true;

  void count_bit(size_t index, bool bit) { ++counts[index][bit]; }
  void code_bit(BitProbability /*probability*/, bool& /*bit*/) {}
  void code_uniform(unsigned /*bit_count*/, uint64_t& /*value*/) {}

  std::vector<std::array<double, 2>> counts{kProbabilityCount};
};

void append_chunks(const char* directory, std::vector<std::string>& chunks) {
  const auto append_chunk = [&](std::string_view key, std::string_view chunk) {
    return decompress_chunk(key, chunk, chunks.emplace_back()).ok();
  };
  CALLCAP_CHECK(open_rocksdb_snapshot(directory)
                    .value()
                    ->scan_range(make_prefix_range(make_table_prefix(Table::kLegs)), append_chunk)
                    .ok());
}

// The encoder's choices depend on the priors, so the fit is repeated.
std::array<uint8_t, kProbabilityCount> fit_levels(const std::vector<std::string>& chunks) {
  constexpr int kRoundCount = 6;
  std::array<uint8_t, kProbabilityCount> levels{};
  levels.fill(128);
  for (int round = 0; round < kRoundCount; ++round) {
    BitCounter counter;
    const ProbabilityTable priors = expand_priors(levels);
    for (const std::string& values : chunks) {
      if (auto fields = list_coded_fields(values)) RecordCoder(counter, priors, *fields).code_records();
    }
    for (size_t index = 0; index < kProbabilityCount; ++index) {
      const auto [zero_count, one_count] = counter.counts[index];
      const double probability = 0x10000 * (zero_count + 2) / (zero_count + one_count + 4);
      levels[index] = std::ranges::min(std::views::iota(0, 256), {}, [&](int level) {
        return std::abs(expand_prior(level) - probability);
      });
    }
  }
  return levels;
}

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  std::vector<std::string> chunks;
  for (int index = 1; index < argc; ++index) callcap::append_chunks(argv[index], chunks);
  const auto levels = callcap::fit_levels(chunks);
  return std::fwrite(levels.data(), levels.size(), 1, stdout) == 1 ? 0 : 1;
}
