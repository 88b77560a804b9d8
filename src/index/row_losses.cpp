#include "index/row_losses.h"

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr int64_t kShardPositionCount = kAllLegPositions.end / kShardCount;

pb::Row make_entry_row(size_t shard, pb::RowLoss entry) {
  entry.set_record_time(kMaxTimestamp);
  pb::Row row = make_row(make_loss_key(shard), "");
  append_value(*row.mutable_values(), entry.SerializeAsString());
  return row;
}

// Returns -1 for a key before all legs.
int64_t get_key_position(std::string key) {
  const KeyRange legs = make_prefix_range(make_table_prefix(Table::kLegs));
  if (!legs.contains_key(key)) return key < legs.start ? -1 : kAllLegPositions.end;
  key.resize(kLegKeySize);
  return get_leg_position(parse_leg_key(key).call_id_hash);
}

// Returns the legs of which a replica may have lost writes that it acknowledged.
RangeSet get_damaged_positions(const pb::RepairProgress& progress, size_t shard) {
  if (progress.initialized_shards() & get_shard_bit(shard)) return {};
  if (!(progress.copied_shards() & get_shard_bit(shard))) return RangeSet(get_shard_positions(shard));
  RangeSet positions;
  for (const pb::TimeRange& range : progress.damaged_positions()) positions.add_range(from_proto(range));
  return positions.get_intersection(get_shard_positions(shard));
}

}  // namespace

TimeRange get_shard_positions(size_t shard) {
  const int64_t start = static_cast<int64_t>(shard) * kShardPositionCount;
  return {start, start + kShardPositionCount};
}

RangeSet get_key_positions(const KeyRange& keys) {
  RangeSet positions({std::max<int64_t>(0, get_key_position(keys.start)),
                      std::min(kAllLegPositions.end, get_key_position(keys.end) + 1)});
  const KeyRange catalog = make_prefix_range(make_table_prefix(Table::kCatalog));
  if (keys.start >= catalog.end || keys.end < catalog.start) return positions;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const int64_t position = get_shard_positions(shard).start;
    positions.add_range({position, position + 1});
  }
  return positions;
}

std::string make_loss_key(size_t shard) {
  return make_leg_key({uint64_t{shard} << (64 - kShardBitCount), 1});
}

pb::Row make_loss_row(size_t shard, const RangeSet& positions, TimeRange times) {
  pb::RowLoss entry;
  for (const TimeRange& range : positions.get_ranges()) *entry.add_positions() = to_proto(range);
  *entry.mutable_times() = to_proto(times);
  return make_entry_row(shard, std::move(entry));
}

std::string make_loss_batch(ShardMask shards, TimeRange times) {
  pb::RowBatch batch;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (shards & get_shard_bit(shard))
      *batch.add_rows() = make_loss_row(shard, RangeSet(get_shard_positions(shard)), times);
  }
  return batch.SerializeAsString();
}

pb::Row make_restoration_row(size_t shard, Timestamp backup_time, Timestamp now) {
  pb::RowLoss entry;
  *entry.mutable_restoration() = to_proto(TimeRange{backup_time, now});
  return make_entry_row(shard, std::move(entry));
}

pb::Row make_restored_horizon_row(size_t shard, Timestamp horizon) {
  pb::RowLoss entry;
  entry.set_restored_horizon(horizon);
  return make_entry_row(shard, std::move(entry));
}

Timestamp find_backup_horizon(std::string_view values, Timestamp now) {
  Timestamp latest_horizon = 0;
  for (const std::string_view value : split_values(values)) {
    const Timestamp horizon = parse_message<pb::RowLoss>(value).restored_horizon();
    if (horizon <= now) latest_horizon = std::max(latest_horizon, horizon);
  }
  return latest_horizon;
}

RangeSet find_lost_times(std::string_view values, TimeRange positions) {
  std::vector<pb::RowLoss> entries;
  for (const std::string_view value : split_values(values))
    entries.push_back(parse_message<pb::RowLoss>(value));
  RangeSet lost_times;
  for (const pb::RowLoss& loss : entries) {
    const auto is_affected = [&](const pb::TimeRange& range) {
      return from_proto(range).overlaps(positions);
    };
    if (std::ranges::none_of(loss.positions(), is_affected)) continue;
    TimeRange times = from_proto(loss.times());
    for (const pb::RowLoss& entry : entries) {
      if (from_proto(entry.restoration()).contains(times.end - 1))
        times.start = std::max(times.start, entry.restoration().start());
    }
    lost_times.add_range(times);
  }
  return lost_times;
}

TimeRange limit_to_past(TimeRange times, Timestamp now) {
  return times.start > now ? TimeRange{0, now} : times;
}

Timestamp get_complete_time(const pb::RepairProgress& progress, size_t shard) {
  return std::cmp_less(shard, progress.complete_times_size()) ? progress.complete_times(shard) : 0;
}

// A write can be on all replicas but one. It is lost if those have lost it, and that one never copied it.
std::vector<pb::Row> find_shard_losses(size_t shard, std::span<const pb::RepairProgress> replicas,
                                       Timestamp now) {
  const TimeRange shard_positions = get_shard_positions(shard);
  const auto intersect_damage = [&](const pb::RepairProgress* excluded) {
    RangeSet positions(shard_positions);
    for (const pb::RepairProgress& replica : replicas) {
      if (&replica != excluded)
        positions.remove_ranges(get_damaged_positions(replica, shard).get_complement(shard_positions));
    }
    return positions;
  };
  std::vector<pb::Row> rows;
  if (const RangeSet positions = intersect_damage(nullptr); !positions.is_empty())
    rows.push_back(make_loss_row(shard, positions, {0, now}));
  for (const pb::RepairProgress& survivor : replicas) {
    const RangeSet positions = intersect_damage(&survivor);
    const Timestamp complete_time = get_complete_time(survivor, shard);
    // The other replicas of a new cluster are empty without a loss, and a standalone node has none.
    const bool may_lack_rows =
        complete_time != 0 ||
        (replicas.size() > 1 && (survivor.initialized_shards() & get_shard_bit(shard)) &&
         std::ranges::none_of(replicas, [&](const pb::RepairProgress& other) {
           return &other != &survivor && other.precedes_shard_map();
         }));
    if (may_lack_rows && !positions.is_empty())
      rows.push_back(make_loss_row(shard, positions, limit_to_past({complete_time, now}, now)));
  }
  return rows;
}

std::vector<pb::Row> find_rollback_losses(size_t shard, std::span<const pb::RepairProgress> replicas,
                                          const std::set<size_t>& outdated_indexes, Timestamp now) {
  const TimeRange shard_positions = get_shard_positions(shard);
  std::vector<pb::Row> rows;
  for (size_t survivor = 0; survivor < replicas.size(); ++survivor) {
    if (outdated_indexes.size() == outdated_indexes.count(survivor)) continue;
    RangeSet positions(shard_positions);
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (index != survivor && !outdated_indexes.contains(index))
        positions.remove_ranges(
            get_damaged_positions(replicas[index], shard).get_complement(shard_positions));
    }
    // An empty replica vouches for nothing, so the rows of the other survivors bound the loss.
    const Timestamp complete_time = get_complete_time(replicas[survivor], shard);
    const bool is_empty =
        complete_time == 0 && !(replicas[survivor].initialized_shards() & get_shard_bit(shard));
    if (!is_empty && !positions.is_empty())
      rows.push_back(make_loss_row(shard, positions, limit_to_past({complete_time, now}, now)));
  }
  return rows;
}

}  // namespace callcap
