#include "index/call_table.h"

#include "index/rollup_table.h"
#include "index/row_table.h"
#include "index/search_table.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr size_t kMaxLateSealCount = 1000;

std::string make_fences_key() { return make_table_prefix(Table::kMetadata) + "export_fences"; }
// The keys continue with a position in the feed.
std::string make_late_record_prefix() { return make_table_prefix(Table::kMetadata) + "late_record/"; }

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
  Timestamp rollup_position = 0;
  RollupChanges rollup_changes;
  std::vector<Mutation> mutations;
  std::vector<KeyRange> erased_ranges;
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
  ASSIGN_OR_RETURN(const std::optional<std::string> fences, store_.get_value(make_fences_key()));
  for (size_t shard = 0; fences && shard < kShardCount; ++shard)
    fences_[shard] = decode_key_integer(*fences, shard * sizeof(Timestamp));
  return absl::OkStatus();
}

void CallTable::add_rows(std::span<const RowView> rows, bool is_replayed) {
  const std::lock_guard lock(queue_mutex_);
  for (const RowView& row : rows) {
    std::string_view values = get_table(row.key) == Table::kLegs ? row.values : "";
    while (const auto value = take_value(values)) {
      const pb::Record::FactCase fact = read_record_header(*value).fact;
      if (fact != pb::Record::kSeal && fact != pb::Record::kDeletion) continue;
      const LegId leg = parse_leg_key(row.key);
      append_value((is_replayed ? replayed_values_ : added_values_)[get_shard(leg.call_id_hash)][leg],
                   *value);
    }
  }
}

Status CallTable::apply_rows() {
  const std::lock_guard lock(update_mutex_);
  return apply_added_rows();
}

Status CallTable::apply_added_rows() {
  RETURN_IF_ERROR(apply_values(replayed_values_));
  return apply_values(added_values_);
}

Status CallTable::apply_values(ValuesByShard& queue) {
  std::unique_lock lock(queue_mutex_);
  const auto added_values = std::exchange(queue, {});
  lock.unlock();
  Status status;
  for (const auto& [shard, legs] : added_values) {
    if (status.ok()) status = update_shard(shard, legs);
    if (status.ok()) continue;
    lock.lock();
    for (const auto& [leg, values] : legs) queue[shard][leg] += values;
    lock.unlock();
  }
  return status;
}

Status CallTable::update_shard(size_t shard, const std::map<LegId, std::string>& added_values) {
  ASSIGN_OR_RETURN(const Timestamp rollup_position, read_rollup_position(store_, shard));
  Update update{rollup_position, RollupChanges(shard)};
  for (const auto& [leg, values] : added_values) RETURN_IF_ERROR(update_leg(leg, values, update));
  RETURN_IF_ERROR(update.rollup_changes.append_mutations(store_, update.mutations));
  RETURN_IF_ERROR(write_mutations(shard, update.mutations, !update.rollup_changes.is_empty()));
  const std::lock_guard lock(queue_mutex_);
  std::ranges::move(update.erased_ranges, std::back_inserter(erased_ranges_));
  return absl::OkStatus();
}

Status CallTable::store_copied_rows(size_t shard, std::vector<CopiedRow>& rows,
                                    const std::function<bool(const CopiedRow&)>& is_buffered,
                                    const std::function<Status(std::vector<Mutation>)>& write_rows) {
  const std::lock_guard lock(update_mutex_);
  std::erase_if(rows, is_buffered);
  if (rows.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Timestamp rollup_position, read_rollup_position(store_, shard));
  Update update{rollup_position, RollupChanges(shard)};
  for (const CopiedRow& row : rows) {
    for (const auto& [id, version] : row.call_records) {
      if (id.start >= expired_until_) RETURN_IF_ERROR(update_call(id, version, update));
    }
  }
  RETURN_IF_ERROR(update.rollup_changes.append_mutations(store_, update.mutations));
  const std::lock_guard rollup_lock(rollup_mutexes_[shard]);
  RETURN_IF_ERROR(write_rows(std::move(update.mutations)));
  const std::lock_guard queue_lock(queue_mutex_);
  std::ranges::move(update.erased_ranges, std::back_inserter(erased_ranges_));
  return absl::OkStatus();
}

Status CallTable::write_mutations(size_t shard, const std::vector<Mutation>& mutations,
                                  bool changes_rollups) {
  if (mutations.empty()) return absl::OkStatus();
  std::unique_lock lock(rollup_mutexes_[shard], std::defer_lock);
  if (changes_rollups) lock.lock();
  return store_.write_batch(mutations);
}

StatusOr<bool> CallTable::roll_up_records(size_t shard, Timestamp end) {
  const std::lock_guard lock(update_mutex_);
  RETURN_IF_ERROR(apply_added_rows());
  bool has_more = false;
  ASSIGN_OR_RETURN(const std::vector<Mutation> mutations, advance_rollups(store_, shard, end, has_more));
  RETURN_IF_ERROR(write_mutations(shard, mutations, /*changes_rollups=*/true));
  return has_more;
}

Status CallTable::update_leg(const LegId& leg, const std::string& added_values, Update& update) {
  std::set<ManifestId> affected;
  add_recorded_ids(leg, added_values, affected);
  const bool has_tombstone = contains_fact(added_values, {pb::Record::kDeletion});
  if (affected.empty() && !has_tombstone) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::string values, read_row_(make_leg_key(leg)));
  if (has_tombstone) add_recorded_ids(leg, values, affected);
  values += added_values;
  CallRecordVersions latest = list_row_versions(leg, values);
  for (const ManifestId& id : affected) {
    if (id.start >= expired_until_) RETURN_IF_ERROR(update_call(id, latest[id], update));
  }
  return absl::OkStatus();
}

Status CallTable::update_call(const ManifestId& id, const pb::CallRecordVersion& version, Update& update) {
  const size_t shard = get_shard(id.leg.call_id_hash);
  const std::string key = make_record_key(id);
  std::string value = version.has_content() ? version.SerializeAsString() : "";
  ASSIGN_OR_RETURN(const std::optional<std::string> stored, store_.get_value(key));
  if (stored.value_or("") == value) return absl::OkStatus();
  const auto previous = parse_message<pb::CallRecordVersion>(stored.value_or(""));
  if (previous.written_at() < update.rollup_position) update.rollup_changes.add_record(previous, -1);
  if (version.written_at() < update.rollup_position) update.rollup_changes.add_record(version, 1);
  if (value.empty()) {
    const KeyRange& range = update.erased_ranges.emplace_back(KeyRange{key, key + '\0'});
    update.mutations.push_back({Mutation::Kind::kDelete, key});
    update.mutations.push_back(make_purge_entry(range));
    return absl::OkStatus();
  }
  update.mutations.push_back({Mutation::Kind::kPut, key, value});
  const std::string position = encode_key_integer(version.written_at()) + encode_record_position(id);
  update.mutations.push_back({Mutation::Kind::kPut, make_series_prefix(shard, kFeedSeries) + position});
  if (version.written_at() >= fences_[shard]) return absl::OkStatus();
  update.mutations.push_back({Mutation::Kind::kPut, make_late_record_prefix() + position});
  may_have_late_records_ = true;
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

Status CallTable::remove_shards(ShardMask shards, const std::function<Status()>& remove_keys) {
  const std::lock_guard update_lock(update_mutex_);
  for (const size_t shard : list_shards(shards)) {
    const std::lock_guard lock(queue_mutex_);
    replayed_values_.erase(shard);
    added_values_.erase(shard);
    fences_[shard] = 0;
  }
  return remove_keys();
}

std::vector<KeyRange> CallTable::take_erased_ranges() {
  const std::lock_guard lock(queue_mutex_);
  return std::exchange(erased_ranges_, {});
}

bool CallTable::has_erased_ranges() const {
  const std::lock_guard lock(queue_mutex_);
  return !erased_ranges_.empty();
}

Status CallTable::raise_fences(ShardMask shards, Timestamp fence, bool is_replayed) {
  const std::lock_guard lock(update_mutex_);
  const Status status = is_replayed ? apply_values(replayed_values_) : apply_added_rows();
  // After an error, the rows that remain count as late.
  for (const size_t shard : list_shards(shards)) fences_[shard] = std::max(fences_[shard].load(), fence);
  RETURN_IF_ERROR(status);
  std::string value;
  for (const Timestamp shard_fence : fences_) value += encode_key_integer(shard_fence);
  return store_.write_batch({{Mutation::Kind::kPut, make_fences_key(), value}});
}

void CallTable::reset_future_fences(Timestamp now) {
  for (std::atomic<Timestamp>& fence : fences_) {
    if (fence > now) fence = 0;
  }
}

StatusOr<std::vector<pb::Record>> CallTable::list_late_seals() {
  const std::lock_guard lock(update_mutex_);
  RETURN_IF_ERROR(apply_added_rows());
  const std::string prefix = make_late_record_prefix();
  std::vector<std::string> keys;
  RETURN_IF_ERROR(store_.scan_range(make_prefix_range(prefix), [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return keys.size() < kMaxLateSealCount;
  }));
  may_have_late_records_ = !keys.empty();
  std::vector<pb::Record> late_seals;
  for (const std::string& key : keys) {
    const ManifestId id = decode_record_position(key);
    ASSIGN_OR_RETURN(const std::string values, read_row_(make_leg_key(id.leg)));
    const pb::CallRecordVersion latest = list_row_versions(id.leg, values)[id];
    std::vector<pb::Record> seals = select_records(values, {pb::Record::kSeal});
    const auto seal =
        std::ranges::find_if(seals, [value = latest.SerializeAsString()](const pb::Record& record) {
          return std::ranges::count(record.seal().call_records(), value,
                                    &pb::CallRecordVersion::SerializeAsString) != 0;
        });
    if (seal != seals.end() && latest.has_content() &&
        latest.written_at() == static_cast<Timestamp>(decode_key_integer(key, prefix.size()))) {
      *late_seals.emplace_back(std::move(*seal)).mutable_leg() = to_proto(id.leg);
    } else {
      RETURN_IF_ERROR(store_.write_batch({{Mutation::Kind::kDelete, key}}));
    }
  }
  return late_seals;
}

StatusOr<pb::ReadCallRecordsResponse> CallTable::read_records(const pb::ReadCallRecordsRequest& request) {
  RETURN_IF_ERROR(apply_rows());
  pb::ReadCallRecordsResponse response;
  for (const size_t shard : list_shards(request.shards()))
    RETURN_IF_ERROR(read_shard_records(store_, shard, request, response));
  return response;
}

Status CallTable::scan_rollups(ShardMask shards, RollupScan& scan) {
  RETURN_IF_ERROR(apply_rows());
  for (const size_t shard : list_shards(shards)) {
    const std::shared_lock lock(rollup_mutexes_[shard]);
    RETURN_IF_ERROR(scan.add_shard(shard));
  }
  return absl::OkStatus();
}

}  // namespace callcap
