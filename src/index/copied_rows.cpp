#include "index/copied_rows.h"

#include "index/chunk.h"
#include "index/search_table.h"
#include "index/unsealed_legs.h"

namespace callcap {
namespace {

std::optional<CopiedRow> prepare_row(std::span<const pb::RowDigest* const> chunks) {
  CopiedRow row{.key = chunks.front()->key()};
  if (!is_leg_key(row.key)) return std::nullopt;
  std::string values;
  std::string seals;
  for (const pb::RowDigest* listed : chunks) {
    const size_t offset = values.size();
    if (!decompress_chunk(make_chunk_key(*listed), listed->chunk(), values).ok()) return std::nullopt;
    const LegRowSummary summary = summarize_leg_row(std::string_view(values).substr(offset));
    if (summary.is_kept || !summary.tombstones.empty()) return std::nullopt;
    seals += summary.search_values;
    row.chunks.push_back({*listed, "", summary.last_time});
    row.chunks.back().content.swap(*row.chunks.back().digest.mutable_chunk());
  }
  const LegId leg = parse_leg_key(row.key);
  UnsealedLegs unsealed_legs;
  unsealed_legs.apply_rows(std::array{RowView{row.key, values}}, 0);
  if (unsealed_legs.contains_leg(leg)) return std::nullopt;
  row.search_mutations = make_search_mutations(row.key, seals);
  row.call_records = list_row_versions(leg, seals);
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
