// Compares content codings for downloads on the pcapng file in the first argument (journal/download-size.md).
#define ZSTD_STATIC_LINKING_ONLY
#include <benchmark/benchmark.h>
#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include "base/bytes.h"
#include "base/files.h"

namespace callcap {
namespace {

constexpr size_t kFrameInputSize = size_t{512} << 10;

uint32_t get_block_size(ByteView dump, size_t offset) { return load_unaligned<uint32_t>(&dump[offset + 4]); }

// Finds zstd matches from the structure of pcapng: a block's headers resemble those of its stream's previous
// block, and its payload may equal that of a recent block.
class PacketMatchFinder {
 public:
  std::span<const ZSTD_Sequence> find_matches(ByteView input) {
    sequences_.clear();
    literal_start_ = 0;
    std::array<uint32_t, 256> stream_starts{};
    std::array<uint32_t, 256> payload_ends{};
    for (size_t start = 0, end = 0; start < input.size(); start = end) {
      end = start + get_block_size(input, start);
      if (end - start < kHeaderSize + kTrailerSize + 8) continue;
      const size_t payload_size = end - start - kHeaderSize - kTrailerSize;
      const size_t payload_end = end - kTrailerSize;
      const uint64_t stream =
          uint64_t{load_unaligned<uint32_t>(&input[start + kPortOffset])} << 8 | input[start + 8];
      const size_t stream_distance = start - std::exchange(stream_starts[hash_word(stream)], start);
      const size_t payload_distance =
          payload_end -
          std::exchange(payload_ends[hash_word(load_unaligned<uint64_t>(&input[payload_end - 8]))],
                        payload_end);
      for (const auto& [offset, size] : kConstantRanges)
        add_match(input, start + offset, size, stream_distance);
      add_match(input, start + kHeaderSize, payload_size, payload_distance);
      add_match(input, payload_end, kTrailerSize, stream_distance);
    }
    sequences_.push_back({.litLength = static_cast<unsigned>(input.size() - literal_start_)});
    return sequences_;
  }

 private:
  // For RTP in IPv4 and Ethernet.
  static constexpr size_t kHeaderSize = 82;
  static constexpr size_t kPortOffset = 62;
  static constexpr size_t kTrailerSize = 18;
  static constexpr std::pair<size_t, size_t> kConstantRanges[] = {{0, 16}, {19, 27}, {54, 14}};

  static uint8_t hash_word(uint64_t word) { return word * 0x9e3779b97f4a7c15 >> 56; }

  [[gnu::always_inline]] void add_match(ByteView input, unsigned start, unsigned size, unsigned distance) {
    if (distance == 0 || distance > start || std::memcmp(&input[start], &input[start - distance], size) != 0)
      return;
    sequences_.push_back({distance, start - std::exchange(literal_start_, start + size), size});
  }

  std::vector<ZSTD_Sequence> sequences_;
  unsigned literal_start_ = 0;
};

using Compressor = std::function<size_t(ByteView, MutableByteView)>;

// Compresses whole pcapng blocks, at most `frame_size` bytes at a time.
void register_compressor(const char* name, ByteView dump, size_t frame_size, const Compressor& compress) {
  benchmark::RegisterBenchmark(name, [=](benchmark::State& state) {
    Bytes output(2 * frame_size);
    for ([[maybe_unused]] auto iteration : state) {
      size_t total_size = 0;
      for (size_t start = 0, end = 0; start < dump.size(); start = end) {
        while (end < dump.size() && end + get_block_size(dump, end) <= start + frame_size)
          end += get_block_size(dump, end);
        const size_t size = compress(dump.subspan(start, end - start), output);
        CALLCAP_CHECK(end > start && size <= output.size());
        total_size += size;
      }
      state.counters["bytes"] = static_cast<double>(total_size);
    }
  })->Unit(benchmark::kMillisecond);
}

std::shared_ptr<ZSTD_CCtx> create_context(const std::map<ZSTD_cParameter, int>& parameters) {
  std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  for (const auto& [parameter, value] : parameters) ZSTD_CCtx_setParameter(context.get(), parameter, value);
  return context;
}

// A `hash_log` or `min_match` of 0 selects the level's default.
Compressor make_zstd_compressor(int level, int hash_log, int min_match) {
  const auto context = create_context(
      {{ZSTD_c_compressionLevel, level}, {ZSTD_c_hashLog, hash_log}, {ZSTD_c_minMatch, min_match}});
  return [context](ByteView input, MutableByteView output) {
    return ZSTD_compress2(context.get(), output.data(), output.size(), input.data(), input.size());
  };
}

size_t compress_with_packet_matches(ByteView input, MutableByteView output) {
  static const auto kContext = create_context(
      {{ZSTD_c_compressionLevel, 1}, {ZSTD_c_blockDelimiters, ZSTD_sf_explicitBlockDelimiters}});
  static PacketMatchFinder finder;
  const std::span<const ZSTD_Sequence> matches = finder.find_matches(input);
  return ZSTD_compressSequences(kContext.get(), output.data(), output.size(), matches.data(), matches.size(),
                                input.data(), input.size());
}

size_t compress_with_gzip(ByteView input, MutableByteView output) {
  static isal_zstream stream;
  isal_deflate_stateless_init(&stream);
  stream.level = 1;
  stream.gzip_flag = IGZIP_GZIP;
  stream.next_in = const_cast<uint8_t*>(input.data());
  stream.avail_in = input.size();
  stream.next_out = output.data();
  stream.avail_out = output.size();
  CALLCAP_CHECK(isal_deflate_stateless(&stream) == COMP_OK);
  return stream.total_out;
}

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  using namespace callcap;
  benchmark::Initialize(&argc, argv);
  CALLCAP_CHECK(argc == 2);
  const std::string content = read_text_file(argv[1]).value();
  const ByteView dump = as_bytes(content);
  register_compressor("zstd_1", dump, kFrameInputSize, make_zstd_compressor(1, 0, 0));
  register_compressor("zstd_1_small_table", dump, kFrameInputSize, make_zstd_compressor(1, 10, 7));
  register_compressor("zstd_fast_small_table", dump, kFrameInputSize, make_zstd_compressor(-1, 10, 7));
  register_compressor("zstd_packet_matches", dump, ZSTD_BLOCKSIZE_MAX, compress_with_packet_matches);
  register_compressor("gzip", dump, kFrameInputSize, compress_with_gzip);
  benchmark::RunSpecifiedBenchmarks();
}
