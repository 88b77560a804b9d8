#include "index/rollup_table.h"

namespace callcap {
namespace {

constexpr size_t kStepRecordCount = 4000;

}  // namespace

StatusOr<Timestamp> read_rollup_position(KeyValueStore& store, size_t shard) {
  ASSIGN_OR_RETURN(const std::optional<std::string> value,
                   store.get_value(make_series_prefix(shard, kPositionSeries)));
  return value ? decode_key_integer(*value, 0) : 0;
}

void RollupChanges::add_record(const pb::CallRecordVersion& version, int factor) {
  if (!version.has_content()) return;
  for (const auto& [dimension, by_end] :
       {std::pair(Dimension::kCalls, Dimension::kCalls), std::pair(Dimension::kPeers, Dimension::kPeersByEnd),
        std::pair(Dimension::kNodes, Dimension::kNodesByEnd)}) {
    for (const auto& [key, figures] : list_call_figures(version.content(), dimension)) {
      const auto add_change = [&](Dimension target) {
        const Timestamp minute = round_down(get_rollup_time(version, target), kMinute);
        add_figures(figures, factor, changes_[{target, {minute, key.name, key.is_outbound}}]);
      };
      add_change(dimension);
      if (by_end != dimension) add_change(by_end);
    }
  }
}

Status RollupChanges::append_mutations(KeyValueStore& store, std::vector<Mutation>& mutations) const {
  std::map<std::string, pb::Figures> sums;  // Reads and writes are faster in the order of their keys.
  for (const auto& [target, figures] : changes_) {
    const auto& [dimension, key] = target;
    for (const RollupSeries& series : kRollupSeries) {
      if (series.dimension == dimension) add_figures(figures, 1, sums[make_rollup_key(shard_, series, key)]);
    }
  }
  for (auto& [key, figures] : sums) {
    ASSIGN_OR_RETURN(const std::optional<std::string> stored, store.get_value(key));
    if (stored) add_figures(parse_message<pb::Figures>(*stored), 1, figures);
    std::string value = figures.SerializeAsString();
    mutations.push_back(
        {value.empty() ? Mutation::Kind::kDelete : Mutation::Kind::kPut, key, std::move(value)});
  }
  return absl::OkStatus();
}

StatusOr<Timestamp> visit_feed(KeyValueStore& store, size_t shard, TimeRange range, TimeRange start_range,
                               size_t limit,
                               const std::function<void(const pb::CallRecordVersion&)>& visit_record) {
  std::vector<std::pair<ManifestId, Timestamp>> entries;
  size_t scanned_count = 0;
  Timestamp last_time = 0;
  RETURN_IF_ERROR(store.scan_range(get_series_range(shard, kFeedSeries, range), [&](std::string_view key,
                                                                                    std::string_view) {
    const Timestamp time = decode_key_integer(key, kSeriesPrefixSize);
    if (std::exchange(last_time, time) != time && scanned_count >= limit) range.end = time;
    ++scanned_count;
    if (const ManifestId id = decode_record_position(key); time < range.end && start_range.contains(id.start))
      entries.emplace_back(id, time);
    return time < range.end;
  }));
  pb::CallRecordVersion version;
  for (const auto& [id, time] : entries) {
    ASSIGN_OR_RETURN(const std::optional<std::string> value, store.get_value(make_record_key(id)));
    // The feed keeps the entries of superseded and deleted records.
    if (value && version.ParseFromString(*value) && version.written_at() == time) visit_record(version);
  }
  return range.end;
}

StatusOr<std::vector<Mutation>> advance_rollups(KeyValueStore& store, size_t shard, Timestamp end,
                                                bool& has_more) {
  ASSIGN_OR_RETURN(const Timestamp start, read_rollup_position(store, shard));
  std::vector<Mutation> mutations;
  if (start >= end) return mutations;
  RollupChanges changes(shard);
  ASSIGN_OR_RETURN(const Timestamp position,
                   visit_feed(store, shard, {start, end}, {0, kMaxTimestamp}, kStepRecordCount,
                              [&](const pb::CallRecordVersion& version) { changes.add_record(version, 1); }));
  has_more = position != end;
  if (changes.is_empty() && !has_more) return mutations;
  RETURN_IF_ERROR(changes.append_mutations(store, mutations));
  mutations.push_back(
      {Mutation::Kind::kPut, make_series_prefix(shard, kPositionSeries), encode_key_integer(position)});
  return mutations;
}

}  // namespace callcap
