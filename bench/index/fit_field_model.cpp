// Usage: fit_field_model TABLE_DIRECTORY... > src/index/field_model.bin
// Another model is another chunk format. Use the index of generated calls only.
#include <cmath>
#include <cstdio>
#include <numeric>

#include "index/chunk.h"
#include "index/field_coder.h"

namespace callcap {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using SymbolCounts = std::array<double, kSymbolCount>;
using PathCounts = std::array<SymbolCounts, kFieldContextCount>;

struct SymbolCounter {
  static constexpr bool kIsEncoder = true;

  void count_symbol(size_t path, size_t context, size_t symbol) { counts[path][context][symbol] += weight; }
  static unsigned code_symbol(const SymbolContext& /*context*/, unsigned symbol) { return symbol; }
  static uint64_t code_bits(unsigned bit_count, uint64_t value) { return value % (uint64_t{1} << bit_count); }

  std::vector<PathCounts> counts;
  double weight = 1;
};

FieldPath make_scalar_path(const FieldDescriptor& field) {
  const std::set<std::string> other_integers = {"slice", "last_start_offset", "post_dial_delay", "duration"};
  FieldPath path;
  if (field.cpp_type() == FieldDescriptor::CPPTYPE_STRING) path.kind = FieldKind::kBytes;
  if (field.type() == FieldDescriptor::TYPE_FIXED64) path.kind = FieldKind::kFixed64;
  if (field.type() == FieldDescriptor::TYPE_FIXED32) path.kind = FieldKind::kFixed32;
  path.is_time = field.type() == FieldDescriptor::TYPE_INT64 && !other_integers.contains(field.name());
  if (field.containing_type() != pb::FragmentRecord::descriptor()) return path;
  if (field.name() == "slice") path.origin = FieldOrigin::kNegativeSlice;
  if (field.name().ends_with("_offset")) path = {.is_time = true, .origin = FieldOrigin::kSliceStart};
  return path;
}

// Adds the fields of `message`. Of a record's facts, it adds only `fact`, and in a CompletionRecord those
// that it has.
void add_message_paths(const Descriptor& message, int fact, std::vector<FieldPath>& paths) {
  const uint16_t parent = paths.size() - 1;
  for (int index = 0; index < message.field_count(); ++index) {
    const FieldDescriptor& field = *message.field(index);
    const int number = field.number();
    const bool is_fact = &message == pb::Record::descriptor() && field.real_containing_oneof();
    if (is_fact &&
        (fact != 0 ? number != fact : number != pb::Record::kStream && number != pb::Record::kReceipt))
      continue;
    if (field.message_type() == &message && paths[parent].number == number) continue;
    FieldPath path = make_scalar_path(field);
    if (field.message_type() || field.is_packable())
      path = {.kind = field.message_type() ? FieldKind::kMessage : FieldKind::kPackedList};
    path.parent = parent;
    path.number = number;
    paths.push_back(path);
    if (field.message_type()) add_message_paths(*field.message_type(), 0, paths);
    if (!field.is_packable()) continue;
    path = make_scalar_path(field);
    path.parent = paths.size() - 1;
    path.number = 1;
    paths.push_back(path);
  }
}

std::vector<FieldPath> list_paths() {
  std::vector<FieldPath> paths(FieldModel::kRowPath + 1);
  for (size_t kind = 0; kind < kFieldKindCount; ++kind) paths[kind].kind = static_cast<FieldKind>(kind);
  paths[FieldModel::kRowPath].kind = FieldKind::kMessage;
  const Descriptor& record = *pb::Record::descriptor();
  for (int index = -1; index < record.oneof_decl(0)->field_count(); ++index) {
    const uint8_t fact = index < 0 ? 1 : record.oneof_decl(0)->field(index)->number();
    paths.push_back({FieldModel::kRowPath, fact, FieldKind::kMessage});
    add_message_paths(record, fact, paths);
  }
  return paths;
}

double get_sum(const SymbolCounts& counts) { return std::accumulate(counts.begin(), counts.end(), 0.0); }

// Mixes `counts` with `fallback`, because real traffic differs from generated calls.
void append_frequencies(const SymbolCounts& counts, const SymbolCounts& fallback, std::string& output) {
  constexpr double kMinCount = 20;
  constexpr double kFallbackShare = 0.015;
  constexpr double kEscapeShare = 0.004;
  const double sum = get_sum(counts);
  std::map<size_t, uint16_t> frequencies;
  const double fallback_share = kFallbackShare + kMinCount / (sum + 4 * kMinCount);
  const double scale = kFrequencySum * (1 - kEscapeShare - fallback_share / 8);
  for (size_t symbol = 0; sum >= kMinCount && symbol < kSymbolCount - 1; ++symbol) {
    const double share =
        std::lerp(counts[symbol] / sum, fallback[symbol] / get_sum(fallback), fallback_share);
    if (share * scale >= 1) frequencies[symbol] = share * scale;
  }
  append_varint(output, frequencies.size());
  for (const auto& [symbol, frequency] : frequencies) {
    append_varint(output, symbol);
    append_varint(output, frequency);
  }
}

std::string serialize_model(const std::vector<FieldPath>& paths, std::vector<PathCounts> counts) {
  for (size_t index = FieldModel::kRowPath; index < paths.size(); ++index) {
    for (size_t context = 0; context < kFieldContextCount; ++context) {
      const double divisor = std::sqrt(get_sum(counts[index][context]) + 1);
      for (size_t symbol = 0; symbol < kSymbolCount; ++symbol)
        counts[FieldModel::get_fallback_path(paths[index])][context][symbol] +=
            counts[index][context][symbol] / divisor;
    }
  }
  // Real identifiers have all printable characters.
  SymbolCounts characters{};
  std::fill(&characters[' '], &characters[160], 1);
  std::string output;
  for (size_t index = 0; index < paths.size(); ++index) {
    const FieldPath& path = paths[index];
    for (const int value : std::initializer_list<int>{path.parent, path.number, static_cast<int>(path.kind),
                                                      path.is_time, static_cast<int>(path.origin)})
      append_varint(output, value);
    const bool is_text = index >= FieldModel::kFirstTextPath && index < FieldModel::kRowPath;
    const PathCounts& fallback =
        counts[index < FieldModel::kRowPath ? index : FieldModel::get_fallback_path(path)];
    for (size_t context = 0; context < kFieldContextCount; ++context) {
      SymbolCounts& own = counts[index][context];
      const double added_count = is_text ? get_sum(own) / 1000 : 0;
      for (size_t symbol = 0; symbol < kSymbolCount; ++symbol)
        own[symbol] += added_count * characters[symbol];
      append_frequencies(own, fallback[context], output);
    }
  }
  return output;
}

std::vector<std::string> read_chunks(const char* directory) {
  std::vector<std::string> chunks;
  const auto append_chunk = [&](std::string_view key, std::string_view chunk) {
    return decompress_chunk(key, chunk, chunks.emplace_back()).ok();
  };
  CALLCAP_CHECK(open_rocksdb_snapshot(directory)
                    .value()
                    ->scan_range(make_prefix_range(make_table_prefix(Table::kLegs)), append_chunk)
                    .ok());
  return chunks;
}

// The encoder's choices depend on the frequencies, so the fit is repeated. All `sources` have the same
// weight.
std::string fit_model(const std::vector<std::vector<std::string>>& sources) {
  constexpr int kRoundCount = 6;
  constexpr double kWeightedChunkCount = 2000;
  const std::vector<FieldPath> paths = list_paths();
  std::string content = serialize_model(paths, std::vector<PathCounts>(paths.size()));
  for (int round = 0; round < kRoundCount; ++round) {
    const FieldModel model(as_bytes(content));
    SymbolCounter counter{std::vector<PathCounts>(paths.size())};
    for (const std::vector<std::string>& chunks : sources) {
      counter.weight = kWeightedChunkCount / chunks.size();
      for (const std::string& values : chunks) {
        if (auto list = parse_field_list(values, model)) FieldCoder(counter, model, *list).code_records();
      }
    }
    content = serialize_model(paths, std::move(counter.counts));
  }
  return content;
}

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  std::vector<std::vector<std::string>> sources;
  for (int index = 1; index < argc; ++index) sources.push_back(callcap::read_chunks(argv[index]));
  const std::string model = callcap::fit_model(sources);
  return std::fwrite(model.data(), model.size(), 1, stdout) == 1 ? 0 : 1;
}
