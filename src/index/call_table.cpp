#include "index/call_table.h"

#include <absl/container/flat_hash_map.h>

#include "index/rollup_scan.h"
#include "index/row_table.h"
#include "index/search_table.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using RollupChanges = absl::flat_hash_map<std::string, pb::Figures>;  // By key.

void add_rollup_changes(size_t shard, const pb::CallRecordVersion& version, int factor,
                        RollupChanges& changes) {
  if (!version.has_content()) return;
  for (const auto& [dimension, by_end] :
       {std::pair(Dimension::kCalls, Dimension::kCalls), std::pair(Dimension::kPeers, Dimension::kPeersByEnd),
        std::pair(Dimension::kNodes, Dimension::kNodesByEnd)}) {
    for (const auto& [key, figures] : list_call_figures(version.content(), dimension)) {
      for (const RollupSeries& series : kRollupSeries) {
        if (series.dimension != dimension && series.dimension != by_end) continue;
        const Timestamp time = series.dimension == dimension ? version.start() : version.content().end();
        add_figures(figures, factor, changes[make_rollup_key(shard, series, time, key)]);
      }
    }
  }
}

Status read_shard_records(KeyValueStore& store, size_t shard, const pb::ReadCallRecordsRequest& request,
                          pb::ReadCallRecordsResponse& response) {
  const std::string prefix = make_series_prefix(shard, request.reads_feed() ? kFeedSeries : kRecordSeries);
  const std::string& end =
      response.next_position().empty() ? request.end_position() : response.next_position();
  const int first_index = response.entries_size();
  size_t scanned_count = 0;
  RETURN_IF_ERROR(store.scan_range(
      {prefix + request.first_position(), prefix + end}, [&](std::string_view key, std::string_view value) {
        key.remove_prefix(prefix.size());
        if (++scanned_count > request.limit_per_shard()) {
          response.set_next_position(std::string(key));
          return false;
        }
        if (!from_proto(request.start_range()).contains(decode_record_position(key).start)) return true;
        auto& entry = *response.add_entries();
        entry.set_position(std::string(key));
        entry.set_version(std::string(value));
        return true;
      }));
  for (int index = first_index; request.reads_feed() && index < response.entries_size(); ++index) {
    auto& entry = *response.mutable_entries(index);
    ASSIGN_OR_RETURN(std::optional<std::string> version,
                     store.get_value(make_record_key(decode_record_position(entry.position()))));
    entry.set_version(std::move(version).value_or(""));
  }
  return absl::OkStatus();
}

}  // namespace

struct CallTable::Update {
  std::vector<Mutation> mutations;
  RollupChanges rollup_changes;
  std::vector<KeyRange> erased_ranges;
  std::vector<pb::Record> late_seals;
};

Status CallTable::open_table(Timestamp now) {
  const std::string key = make_table_prefix(Table::kMetadata) + "first_recorded_time";
  ASSIGN_OR_RETURN(std::optional<std::string> value, store_.get_value(key));
  if (!value) {
    ASSIGN_OR_RETURN(const bool has_calls_without_records, has_call_before(store_, now));
    value = encode_key_integer(has_calls_without_records ? now : 0);
    RETURN_IF_ERROR(store_.write_batch({{Mutation::Kind::kPut, key, *value}}));
  }
  first_recorded_time_ = decode_key_integer(*value, 0);
  return absl::OkStatus();
}

void CallTable::add_rows(std::span<const RowView> rows) {
  const std::lock_guard lock(queue_mutex_);
  for (const RowView& row : rows) {
    std::string_view values = get_table(row.key) == Table::kLegs ? row.values : "";
    while (const auto value = take_value(values)) {
      const pb::Record::FactCase fact = read_record_header(*value).fact;
      if (fact == pb::Record::kSeal || fact == pb::Record::kDeletion)
        append_value(added_values_[parse_leg_key(row.key)], *value);
    }
  }
}

Status CallTable::apply_rows() {
  const std::lock_guard lock(update_mutex_);
  return apply_added_rows();
}

Status CallTable::apply_added_rows() {
  std::map<LegId, std::string> added_values;
  {
    const std::lock_guard lock(queue_mutex_);
    added_values.swap(added_values_);
  }
  Update update;
  const auto write_update = [&]() -> Status {
    for (const auto& [leg, values] : added_values) RETURN_IF_ERROR(update_leg(leg, values, update));
    for (auto& [key, figures] : update.rollup_changes) {
      ASSIGN_OR_RETURN(const std::optional<std::string> stored, store_.get_value(key));
      add_figures(parse_message<pb::Figures>(stored.value_or("")), 1, figures);
      std::string value = figures.SerializeAsString();
      update.mutations.push_back(
          {value.empty() ? Mutation::Kind::kDelete : Mutation::Kind::kPut, key, std::move(value)});
    }
    return update.mutations.empty() ? absl::OkStatus() : store_.write_batch(update.mutations);
  };
  const Status status = write_update();
  const std::lock_guard lock(queue_mutex_);
  if (!status.ok()) {
    for (const auto& [leg, values] : added_values) added_values_[leg] += values;
    return status;
  }
  std::ranges::move(update.erased_ranges, std::back_inserter(erased_ranges_));
  std::ranges::move(update.late_seals, std::back_inserter(late_seals_));
  return status;
}

Status CallTable::update_leg(const LegId& leg, const std::string& added_values, Update& update) {
  CallRecordVersions affected;
  const auto add_affected = [&](std::string_view values) {
    for (const pb::Record& seal : select_records(values, {pb::Record::kSeal}))
      add_latest_versions(leg, seal, affected);
  };
  add_affected(added_values);
  const bool has_tombstone = contains_fact(added_values, {pb::Record::kDeletion});
  if (affected.empty() && !has_tombstone) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::string values, read_row_(make_leg_key(leg)));
  if (has_tombstone) add_affected(values);
  values += added_values;
  CallRecordVersions latest = list_row_versions(leg, values);
  for (const auto& [id, version] : affected) {
    if (id.start >= expired_until_) RETURN_IF_ERROR(update_call(id, latest[id], values, update));
  }
  return absl::OkStatus();
}

Status CallTable::update_call(const ManifestId& id, const pb::CallRecordVersion& version,
                              std::string_view row_values, Update& update) {
  const size_t shard = get_shard(id.leg.call_id_hash);
  const std::string key = make_record_key(id);
  std::string value = version.has_content() ? version.SerializeAsString() : "";
  ASSIGN_OR_RETURN(const std::optional<std::string> stored, store_.get_value(key));
  if (stored.value_or("") == value) return absl::OkStatus();
  if (stored)
    add_rollup_changes(shard, parse_message<pb::CallRecordVersion>(*stored), -1, update.rollup_changes);
  add_rollup_changes(shard, version, 1, update.rollup_changes);
  if (value.empty()) {
    const KeyRange& range = update.erased_ranges.emplace_back(KeyRange{key, key + '\0'});
    update.mutations.push_back({Mutation::Kind::kDelete, key});
    update.mutations.push_back(make_purge_entry(range));
    return absl::OkStatus();
  }
  update.mutations.push_back({Mutation::Kind::kPut, key, value});
  update.mutations.push_back({Mutation::Kind::kPut, make_series_prefix(shard, kFeedSeries) +
                                                        encode_key_integer(version.written_at()) +
                                                        encode_record_position(id)});
  if (version.written_at() >= fences_[shard]) return absl::OkStatus();
  for (pb::Record& seal : select_records(row_values, {pb::Record::kSeal})) {
    if (std::ranges::count(seal.seal().call_records(), value, &pb::CallRecordVersion::SerializeAsString) == 0)
      continue;
    *seal.mutable_leg() = to_proto(id.leg);
    update.late_seals.push_back(std::move(seal));
    break;
  }
  return absl::OkStatus();
}

Status CallTable::remove_expired_calls(Timestamp horizon) {
  const std::lock_guard lock(update_mutex_);
  horizon = round_down(horizon, kHour);
  if (horizon == expired_until_) return absl::OkStatus();
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    for (const char series : {kRecordSeries, kFeedSeries})
      RETURN_IF_ERROR(remove_range(store_, get_series_range(shard, series, {0, horizon})));
    for (const RollupSeries& series : kRollupSeries) {
      RETURN_IF_ERROR(remove_range(
          store_, get_series_range(shard, series.letter, {0, round_down(horizon, series.interval)})));
    }
  }
  expired_until_ = horizon;
  return absl::OkStatus();
}

void CallTable::forget_shards(ShardMask shards) {
  const std::scoped_lock lock(update_mutex_, queue_mutex_);
  std::erase_if(added_values_, [&](const auto& entry) { return get_leg_shard(entry.first) & shards; });
  for (const size_t shard : list_shards(shards)) fences_[shard] = 0;
}

std::vector<KeyRange> CallTable::take_erased_ranges() {
  const std::lock_guard lock(queue_mutex_);
  return std::exchange(erased_ranges_, {});
}

bool CallTable::has_erased_ranges() const {
  const std::lock_guard lock(queue_mutex_);
  return !erased_ranges_.empty();
}

std::vector<pb::Record> CallTable::take_late_seals(Timestamp now) {
  // A fence in the future is from before a step back of cluster time, and would make every write late.
  for (std::atomic<Timestamp>& fence : fences_) {
    if (fence > now) fence = 0;
  }
  const std::lock_guard lock(queue_mutex_);
  return std::exchange(late_seals_, {});
}

StatusOr<pb::ReadCallRecordsResponse> CallTable::read_records(const pb::ReadCallRecordsRequest& request) {
  {
    const std::lock_guard lock(update_mutex_);
    RETURN_IF_ERROR(apply_added_rows());
    for (const size_t shard : list_shards(request.shards()))
      fences_[shard] = std::max(fences_[shard].load(), request.fence());
  }
  pb::ReadCallRecordsResponse response;
  for (const size_t shard : list_shards(request.shards()))
    RETURN_IF_ERROR(read_shard_records(store_, shard, request, response));
  return response;
}

StatusOr<pb::ReadRollupsResponse> CallTable::read_rollups(const pb::ReadRollupsRequest& request) {
  RETURN_IF_ERROR(apply_rows());
  ASSIGN_OR_RETURN(pb::ReadRollupsResponse response, scan_rollups(store_, request));
  response.set_first_recorded_time(first_recorded_time_);
  return response;
}

}  // namespace callcap
