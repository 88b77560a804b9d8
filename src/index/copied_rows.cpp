#include "index/copied_rows.h"

#include "index/chunk.h"
#include "index/search_table.h"

namespace callcap {
namespace {

std::optional<CopiedRow> prepare_row(std::span<const pb::RowDigest* const> chunks) {
  CopiedRow row{.key = chunks.front()->key()};
  if (!is_leg_key(row.key)) return std::nullopt;
  std::string seals;
  for (const pb::RowDigest* listed : chunks) {
    std::string values;
    if (!decompress_copied_chunk(*listed, values)) return std::nullopt;
    const LegRowSummary summary = summarize_leg_row(values);
    seals += summary.search_values;
    row.chunks.push_back({*listed, "", summary.last_time});
    row.chunks.back().content.swap(*row.chunks.back().digest.mutable_chunk());
  }
  row.search_mutations = make_search_mutations(row.key, seals);
  row.call_records = list_row_versions(parse_leg_key(row.key), seals);
  return row;
}

}  // namespace

std::vector<CopiedRow> prepare_copied_rows(std::span<const pb::RowDigest* const> chunks) {
  std::vector<CopiedRow> rows;
  while (!chunks.empty()) {
    const auto has_same_key = [&](const pb::RowDigest* chunk) { return chunk->key() == chunks[0]->key(); };
    const size_t count = std::ranges::find_if_not(chunks, has_same_key) - chunks.begin();
    if (std::optional<CopiedRow> row = prepare_row(chunks.first(count))) rows.push_back(*std::move(row));
    chunks = chunks.subspan(count);
  }
  return rows;
}

}  // namespace callcap
