#include "index/row_table.h"

#include <fmt/format.h>

#include "index/call_table_keys.h"
#include "index/chunk.h"
#include "index/question_keys.h"
#include "index/search_table.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

constexpr std::string_view kFormatVersion = "3";
// Their keys and values are valid in the present version.
constexpr std::array<std::string_view, 2> kPreviousFormatVersions = {"1", "2"};
// Lets a call that is being read or kept at the end of its retention stay whole.
constexpr Duration kExpiryDelay = kMinute;
// A manifest depends on no coverage that is further from its records.
constexpr Duration kCoverageMargin = 2 * kInactivityTimeout;
// A replica that was away for longer compares all rows instead.
constexpr Duration kMaxLogAge = 3 * kDay;
constexpr size_t kMaxExpiredChunkCount = 4096;
constexpr size_t kMaxScannedKeyCount = 16'384;
constexpr size_t kMaxListedContentSize = size_t{4} << 20;
// A tombstone never expires, because an old disk can hold a kept call for any time. It still has an expiry
// entry, so that the last key of its table file, which RocksDB copies to its manifest, is no search key.
constexpr Timestamp kTombstoneRetentionStart = kMaxTimestamp - 1;

std::string make_log_key(Timestamp position) {
  return make_table_prefix(Table::kChangeLog) + encode_key_integer(position);
}

std::string make_expiry_prefix(int64_t minute) {
  return make_table_prefix(Table::kExpiry) + encode_key_integer(minute);
}

KeyRange get_row_range(const std::string& key) {
  return get_table(key) == Table::kLegs ? make_prefix_range(key) : KeyRange{key, key + '\0'};
}

KeyRange get_leg_range(size_t shard) {
  const uint64_t first_hash = uint64_t{shard} << (64 - kShardBitCount);
  return {make_call_id_prefix(first_hash),
          make_prefix_range(make_call_id_prefix(first_hash | (~uint64_t{0} >> kShardBitCount))).end};
}

std::string make_purge_key(std::string_view start) {
  return (make_table_prefix(Table::kMetadata) + "purge/").append(start);
}

// `values` are the canonical ones of a catalog or coverage row. Coverage is not in the expiry queue.
Timestamp get_retention_start(std::string_view key, std::string_view values, Timestamp now,
                              Duration retention) {
  if (get_table(key) == Table::kCoverage) return kMaxTimestamp;
  const Timestamp expiry =
      std::max(now, parse_message<pb::CatalogValue>(take_value(values).value_or("")).expires_at());
  return key.starts_with(make_catalog_key(kQuestionKeyPrefix)) ? std::max<Timestamp>(0, expiry - retention)
                                                               : expiry;
}

}  // namespace

Mutation make_purge_entry(const KeyRange& range) {
  return {Mutation::Kind::kPut, make_purge_key(range.start.substr(0, KeyValueStore::kPrefixSize)),
          make_prefix_range(range.end.substr(0, KeyValueStore::kPrefixSize)).end};
}

Status remove_range(KeyValueStore& store, const KeyRange& range) {
  bool is_empty = true;
  RETURN_IF_ERROR(
      store.scan_range(range, [&](std::string_view, std::string_view) { return is_empty = false; }));
  return is_empty ? absl::OkStatus()
                  : store.write_batch({{Mutation::Kind::kDeleteRange, range.start, range.end}});
}

struct RowTable::Update {
  Timestamp now = 0;
  std::vector<Mutation> mutations;
  pb::RowDigestList changes;
  std::map<int64_t, pb::RowDigestList> expiries;  // By the minute in which retention starts.
  ChunksByKey verified_chunks;
};

StatusOr<std::vector<std::string>> RowTable::open_table(Timestamp now) {
  const std::string version_key = make_table_prefix(Table::kMetadata) + "format_version";
  ASSIGN_OR_RETURN(const std::optional<std::string> version, store_.get_value(version_key));
  if (!version || std::ranges::count(kPreviousFormatVersions, *version) != 0) {
    RETURN_IF_ERROR(store_.write_batch({{Mutation::Kind::kPut, version_key, std::string(kFormatVersion)}}));
    RETURN_IF_ERROR(store_.sync_data());
  } else if (*version != kFormatVersion) {
    return absl::FailedPreconditionError(fmt::format(
        "the index has format version {}, and this release reads version {}", *version, kFormatVersion));
  }
  markers_.clear();
  log_position_ = std::max(now, log_position_.load());
  RETURN_IF_ERROR(store_.scan_range({make_log_key(now), make_log_key(kMaxTimestamp)},
                                    [&](std::string_view key, std::string_view) {
                                      log_position_ = decode_key_integer(key, 1);
                                      return true;
                                    }));
  const std::string purge_prefix = make_purge_key("");
  RETURN_IF_ERROR(
      store_.scan_range(make_prefix_range(purge_prefix), [&](std::string_view key, std::string_view end) {
        erased_ranges_.push_back({std::string(key.substr(purge_prefix.size())), std::string(end)});
        return true;
      }));
  const std::string unsealed_prefix = make_marker_key(Marker::kUnsealed, "");
  std::vector<std::string> unsealed_keys;
  RETURN_IF_ERROR(store_.scan_range(make_prefix_range(make_table_prefix(Table::kMarkers)),
                                    [&](std::string_view key, std::string_view) {
                                      markers_.insert(std::string(key));
                                      if (key.starts_with(unsealed_prefix))
                                        unsealed_keys.emplace_back(key.substr(unsealed_prefix.size()));
                                      return true;
                                    }));
  return unsealed_keys;
}

Status RowTable::store_rows(const std::vector<pb::Row>& rows, const LegPredicate& is_unsealed, Timestamp now,
                            ChunksByKey verified_chunks) {
  Update update{.now = now, .verified_chunks = std::move(verified_chunks)};
  for (const pb::Row& row : rows) RETURN_IF_ERROR(add_row(row, is_unsealed, update));
  return write_update(update);
}

Status RowTable::remove_unstorable_rows(std::vector<CopiedRow>& rows, Timestamp now) const {
  if (rows.empty()) return absl::OkStatus();
  const auto [first, last] = std::ranges::minmax_element(rows, {}, &CopiedRow::key);
  ASSIGN_OR_RETURN(const std::vector<std::string> stored_keys, list_chunk_keys(first->key, last->key));
  std::erase_if(rows, [&](const CopiedRow& row) {
    const auto stored_key = std::ranges::lower_bound(stored_keys, row.key);
    const bool may_be_stored = stored_key == stored_keys.end() ? stored_keys.size() == kMaxScannedKeyCount
                                                               : stored_key->starts_with(row.key);
    return may_be_stored ||
           std::ranges::min_element(row.chunks, {}, &CopiedRow::Chunk::last_time)->last_time <
               get_expiry_horizon(now);
  });
  return absl::OkStatus();
}

Status RowTable::store_copied_rows(std::span<CopiedRow> rows, std::vector<Mutation> mutations,
                                   Timestamp now) {
  Update update{.now = now, .mutations = std::move(mutations)};
  for (CopiedRow& row : rows) {
    for (CopiedRow::Chunk& chunk : row.chunks)
      add_compressed_chunk(chunk.digest, std::move(chunk.content), chunk.last_time, update);
    std::ranges::move(row.search_mutations, std::back_inserter(update.mutations));
  }
  return write_update(update);
}

Status RowTable::write_update(Update& update) {
  const Timestamp now = update.now;
  const Timestamp position = std::max(now, log_position_ + 1);
  update.mutations.push_back(
      {Mutation::Kind::kPut, make_log_key(position), update.changes.SerializeAsString()});
  for (const auto& [minute, chunks] : update.expiries) {
    update.mutations.push_back({Mutation::Kind::kPut,
                                make_expiry_prefix(minute) + encode_key_integer(position),
                                chunks.SerializeAsString()});
  }
  RETURN_IF_ERROR(store_.write_batch(update.mutations));
  log_position_ = position;
  store_time_ = now;
  for (const Mutation& mutation : update.mutations) {
    if (get_table(mutation.key) != Table::kMarkers) continue;
    if (mutation.kind == Mutation::Kind::kPut) {
      markers_.insert(mutation.key);
    } else {
      markers_.erase(mutation.key);
    }
  }
  return absl::OkStatus();
}

Status RowTable::add_row(const pb::Row& row, const LegPredicate& is_unsealed, Update& update) {
  const std::string& key = row.key();
  if (get_table(key) != Table::kLegs) {
    ASSIGN_OR_RETURN(const pb::Row stored, read_row(key));
    const std::string merged = merge_values(key, stored.values() + row.values());
    if (merged == stored.values()) return absl::OkStatus();
    if (get_table(key) == Table::kCatalog && !stored.values().empty() &&
        parse_message<pb::CatalogValue>(split_values(merged).front()).erases_earlier_values())
      erase_range(get_row_range(key), update);
    add_chunk(key, merged, get_retention_start(key, merged, update.now, retention_), update);
    return absl::OkStatus();
  }
  std::string values = merge_values(key, row.values());
  LegRowSummary summary = summarize_leg_row(values);
  const bool has_deletion = !summary.tombstones.empty() || has_marker(Marker::kHasDeletion, key);
  if (has_deletion) {
    RETURN_IF_ERROR(take_stored_values(key, values, update));
    summary = summarize_leg_row(values);
  }
  const bool is_kept = summary.is_kept || (has_marker(Marker::kKept, key) && !has_deletion);
  set_marker(Marker::kHasDeletion, key, has_deletion, update);
  set_marker(Marker::kKept, key, is_kept, update);
  set_marker(Marker::kUnsealed, key, is_unsealed(parse_leg_key(key)), update);
  if (!summary.tombstones.empty()) {
    add_chunk(key, summary.tombstones, kTombstoneRetentionStart, update);
    values = subtract_values(values, summary.tombstones);
  }
  if (!values.empty() && (is_kept || summary.last_time >= get_expiry_horizon(update.now))) {
    add_chunk(key, values, summary.last_time, update);
    std::ranges::move(make_search_mutations(key, summary.search_values),
                      std::back_inserter(update.mutations));
  }
  return absl::OkStatus();
}

// Deletes the chunks and search keys of a leg, and merges their values into `values`.
Status RowTable::take_stored_values(const std::string& key, std::string& values, Update& update) {
  ASSIGN_OR_RETURN(const pb::Row stored, read_row(key));
  if (stored.is_oversized()) return absl::OkStatus();
  std::vector<KeyRange> ranges = {get_row_range(key)};
  for (const Mutation& entry : make_search_mutations(key, stored.values()))
    ranges.push_back(get_row_range(entry.key));
  for (KeyRange& range : ranges) erase_range(std::move(range), update);
  values = merge_values(key, values + stored.values());
  return absl::OkStatus();
}

void RowTable::erase_range(KeyRange range, Update& update) {
  update.mutations.push_back({Mutation::Kind::kDeleteRange, range.start, range.end});
  update.mutations.push_back(make_purge_entry(range));
  erased_ranges_.push_back(std::move(range));
}

void RowTable::add_chunk(const std::string& key, const std::string& values, Timestamp retention_start,
                         Update& update) {
  const pb::RowDigest digest = make_row_digest(key, values);
  const auto verified = update.verified_chunks.extract(make_chunk_key(digest));
  add_compressed_chunk(digest, verified ? std::move(verified.mapped()) : compress_chunk(key, values),
                       retention_start, update);
}

void RowTable::add_compressed_chunk(const pb::RowDigest& chunk, std::string content,
                                    Timestamp retention_start, Update& update) {
  update.mutations.push_back({Mutation::Kind::kPut, make_chunk_key(chunk), std::move(content)});
  *update.changes.add_digests() = chunk;
  if (retention_start < kMaxTimestamp) *update.expiries[retention_start / kMinute].add_digests() = chunk;
}

Status RowTable::remove_stale_markers(const LegPredicate& is_unsealed) {
  const std::string prefix = make_marker_key(Marker::kUnsealed, "");
  std::vector<Mutation> mutations;
  for (const std::string_view marker : markers_) {
    if (marker.starts_with(prefix) && !is_unsealed(parse_leg_key(marker.substr(prefix.size()))))
      mutations.push_back({Mutation::Kind::kDelete, std::string(marker)});
  }
  if (mutations.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(store_.write_batch(mutations));
  for (const Mutation& mutation : mutations) markers_.erase(mutation.key);
  return absl::OkStatus();
}

StatusOr<bool> RowTable::remove_expired_data(Timestamp now) {
  const Timestamp horizon = get_expiry_horizon(now);
  RETURN_IF_ERROR(remove_range(store_, {make_log_key(0), make_log_key(get_log_horizon(now))}));
  RETURN_IF_ERROR(remove_range(store_, get_expired_search_range(horizon)));

  pb::RowDigestList expired;
  Mutation queue_deletion = {Mutation::Kind::kDeleteRange, make_expiry_prefix(0)};
  RETURN_IF_ERROR(store_.scan_range({make_expiry_prefix(0), make_expiry_prefix(horizon / kMinute)},
                                    [&](std::string_view key, std::string_view value) {
                                      expired.MergeFrom(parse_message<pb::RowDigestList>(value));
                                      queue_deletion.value = std::string(key) + '\0';
                                      return static_cast<size_t>(expired.digests_size()) <
                                             kMaxExpiredChunkCount;
                                    }));
  if (queue_deletion.value.empty()) return search_key_sweep_.run_step(erased_ranges_);
  std::vector<Mutation> mutations = {queue_deletion};
  for (const pb::RowDigest& chunk : expired.digests()) {
    bool is_expired = !has_marker(Marker::kKept, chunk.key());
    if (get_table(chunk.key()) != Table::kLegs) {
      ASSIGN_OR_RETURN(is_expired, contains_chunk(chunk));
    }
    if (is_expired) mutations.push_back({Mutation::Kind::kDelete, make_chunk_key(chunk)});
  }
  RETURN_IF_ERROR(store_.write_batch(mutations));
  return true;
}

Status RowTable::remove_expired_coverage(Timestamp now) {
  const int64_t first_needed_day = (get_expiry_horizon(now) - kCoverageMargin) / kDay;
  if (first_needed_day <= first_unscanned_coverage_day_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const RangeSet kept_days, list_kept_days());
  const RangeSet expired_days = kept_days.get_complement({0, first_needed_day});
  for (const TimeRange& days : expired_days.get_ranges())
    RETURN_IF_ERROR(
        remove_range(store_, {make_coverage_key(days.start, ""), make_coverage_key(days.end, "")}));
  first_unscanned_coverage_day_ = first_needed_day;
  return absl::OkStatus();
}

StatusOr<RangeSet> RowTable::list_kept_days() const {
  const std::string prefix = make_marker_key(Marker::kKept, "");
  RangeSet days;
  for (const std::string& marker : markers_) {
    if (!marker.starts_with(prefix)) continue;
    ASSIGN_OR_RETURN(const pb::Row row, read_row(marker.substr(prefix.size())));
    TimeRange times{kMaxTimestamp, 0};
    for (const std::string_view value : split_values(row.values())) {
      if (const Timestamp time = read_record_header(value).time)
        times = {std::min(times.start, time), std::max(times.end, time)};
    }
    days.add_range({(times.start - kCoverageMargin) / kDay, (times.end + kCoverageMargin) / kDay + 1});
  }
  return days;
}

StatusOr<std::vector<std::string>> RowTable::list_kept_and_deleted_keys(KeyValueStore& store) {
  std::vector<std::string> keys;
  for (const Marker marker : {Marker::kKept, Marker::kHasDeletion}) {
    const std::string prefix = make_marker_key(marker, "");
    RETURN_IF_ERROR(store.scan_range(make_prefix_range(prefix), [&](std::string_view key, std::string_view) {
      keys.emplace_back(key.substr(prefix.size()));
      return true;
    }));
  }
  return keys;
}

Status RowTable::remove_shard(size_t shard) {
  std::vector<Mutation> mutations;
  for (const KeyRange& range : {get_leg_range(shard), make_prefix_range(make_call_table_prefix(shard))}) {
    mutations.push_back({Mutation::Kind::kDeleteRange, range.start, range.end});
    mutations.push_back(make_purge_entry(range));
    erased_ranges_.push_back(range);
  }
  RETURN_IF_ERROR(
      store_.scan_range(make_prefix_range(make_catalog_key("")), [&](std::string_view key, std::string_view) {
        if (get_row_shards(key) == get_shard_bit(shard))
          mutations.push_back({Mutation::Kind::kDelete, std::string(key)});
        return true;
      }));
  ASSIGN_OR_RETURN(mutations.emplace_back(), search_key_sweep_.add_shard(shard));
  return store_.write_batch(mutations);
}

Status RowTable::confirm_purges() {
  return erased_ranges_.empty() ? remove_range(store_, make_prefix_range(make_purge_key("")))
                                : absl::OkStatus();
}

StatusOr<pb::Row> RowTable::read_row(const std::string& key, std::string_view known_values) const {
  ASSIGN_OR_RETURN(std::vector<pb::Row> rows, read_rows(get_row_range(key), 1, known_values));
  return rows.empty() ? make_row(key, "") : std::move(rows.front());
}

StatusOr<std::vector<pb::Row>> RowTable::read_rows(const KeyRange& range, size_t limit,
                                                   std::string_view known_values) const {
  std::vector<pb::Row> rows;
  std::string merged_values;
  const auto is_known = [&](std::string_view chunk_key) {
    if (known_values.empty() || get_table(chunk_key) != Table::kLegs) return false;
    if (merged_values.empty()) merged_values = merge_values(chunk_key, known_values);
    return hash_text(merged_values) == decode_key_integer(chunk_key, kLegKeySize);
  };
  Status status;
  RETURN_IF_ERROR(store_.scan_range(range, [&](std::string_view chunk_key, std::string_view chunk) {
    const std::string_view key = get_chunk_row_key(chunk_key);
    if (rows.empty() || rows.back().key() != key) {
      if (rows.size() == limit) return false;
      rows.push_back(make_row(std::string(key), ""));
    }
    pb::Row& row = rows.back();
    if (!row.is_oversized() && is_known(chunk_key)) {
      row.mutable_values()->append(merged_values);
    } else if (!row.is_oversized()) {
      status = chunk_cache_.append_values(chunk_key, chunk, *row.mutable_values());
    }
    if (row.values().size() > kMaxRowSize) {
      row.set_is_oversized(true);
      row.clear_values();
    }
    return status.ok() && !(row.is_oversized() && rows.size() == limit);
  }));
  RETURN_IF_ERROR(status);
  return rows;
}

StatusOr<std::optional<std::vector<pb::RowDigest>>> RowTable::read_chunks(const std::string& key,
                                                                          size_t max_size) const {
  std::vector<pb::RowDigest> chunks;
  size_t size = 0;
  RETURN_IF_ERROR(
      store_.scan_range(get_row_range(key), [&](std::string_view chunk_key, std::string_view chunk) {
        chunks.emplace_back(get_chunk_digest(chunk_key, chunk)).set_chunk(chunk.data(), chunk.size());
        return (size += chunk.size()) <= max_size;
      }));
  return size <= max_size ? std::optional(std::move(chunks)) : std::nullopt;
}

StatusOr<std::vector<std::string>> RowTable::list_chunk_keys(const std::string& first_row_key,
                                                             const std::string& last_row_key) const {
  std::vector<std::string> keys;
  RETURN_IF_ERROR(store_.scan_range({first_row_key, get_row_range(last_row_key).end},
                                    [&](std::string_view key, std::string_view) {
                                      keys.emplace_back(key);
                                      return keys.size() < kMaxScannedKeyCount;
                                    }));
  return keys;
}

StatusOr<bool> RowTable::contains_chunk(const pb::RowDigest& chunk) const {
  const std::string chunk_key = make_chunk_key(chunk);
  ASSIGN_OR_RETURN(const std::optional<std::string> stored, store_.get_value(chunk_key));
  return stored && get_chunk_digest(chunk_key, *stored).digest() == chunk.digest();
}

StatusOr<pb::ListDigestsResponse> RowTable::list_chunks(ShardMask shards, const std::string& start_key,
                                                        size_t limit, bool includes_content) const {
  pb::ListDigestsResponse response;
  size_t content_size = 0;
  response.set_log_position(log_position_);
  std::vector<KeyRange> ranges = {{make_table_prefix(Table::kCatalog), make_table_prefix(Table::kLegs)}};
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (shards & get_shard_bit(shard)) ranges.push_back(get_leg_range(shard));
  }
  for (KeyRange& range : ranges) {
    range.start = std::max(range.start, start_key);
    if (response.has_more() || range.start >= range.end) continue;
    RETURN_IF_ERROR(store_.scan_range(range, [&](std::string_view chunk_key, std::string_view chunk) {
      if (static_cast<size_t>(response.digests_size()) == limit || content_size >= kMaxListedContentSize) {
        response.set_has_more(true);
        response.set_next_key(std::string(chunk_key));
      } else if (get_row_shards(chunk_key) & shards) {
        pb::RowDigest& listed = *response.add_digests() = get_chunk_digest(chunk_key, chunk);
        if (includes_content && get_table(chunk_key) == Table::kLegs && chunk.size() <= kMaxListedContentSize)
          listed.set_chunk(chunk.data(), chunk.size());
        content_size += listed.chunk().size();
      }
      return !response.has_more();
    }));
  }
  if (content_size != 0) RETURN_IF_ERROR(remove_marked_content(response));
  return response;
}

// The receiver must derive the markers of these rows from all their records.
Status RowTable::remove_marked_content(pb::ListDigestsResponse& listing) const {
  auto& chunks = *listing.mutable_digests();
  const auto legs =
      std::ranges::subrange(std::ranges::find_if(chunks, is_leg_key, &pb::RowDigest::key), chunks.end());
  for (const Marker marker : {Marker::kUnsealed, Marker::kKept, Marker::kHasDeletion}) {
    const std::string prefix = make_marker_key(marker, "");
    RETURN_IF_ERROR(store_.scan_range({prefix + legs.front().key(), prefix + legs.back().key() + '\0'},
                                      [&](std::string_view key, std::string_view) {
                                        for (pb::RowDigest& chunk :
                                             std::ranges::equal_range(legs, key.substr(prefix.size()),
                                                                      std::less(), &pb::RowDigest::key))
                                          chunk.clear_chunk();
                                        return true;
                                      }));
  }
  return absl::OkStatus();
}

StatusOr<pb::ListDigestsResponse> RowTable::list_changes(ShardMask shards, Timestamp log_position,
                                                         size_t limit, Timestamp now) const {
  const Timestamp store_time = store_time_;
  const Timestamp last_position = log_position_;
  if (log_position > last_position ||
      (log_position < last_position && log_position < get_log_horizon(now) + kMinute)) {
    return absl::OutOfRangeError(fmt::format("the change log does not reach {}", format_time(log_position)));
  }
  pb::ListDigestsResponse response;
  response.set_log_position(last_position);
  response.set_log_end(last_position);
  response.set_store_time(store_time);
  size_t scanned_count = 0;
  RETURN_IF_ERROR(store_.scan_range({make_log_key(log_position + 1), make_log_key(last_position + 1)},
                                    [&](std::string_view key, std::string_view value) {
                                      auto changes = parse_message<pb::RowDigestList>(value);
                                      for (pb::RowDigest& chunk : *changes.mutable_digests()) {
                                        if (get_row_shards(chunk.key()) & shards)
                                          *response.add_digests() = std::move(chunk);
                                      }
                                      if ((scanned_count += changes.digests_size()) >= limit) {
                                        response.set_has_more(true);
                                        response.set_log_position(decode_key_integer(key, 1));
                                      }
                                      return !response.has_more();
                                    }));
  return response;
}

std::string RowTable::make_marker_key(Marker marker, std::string_view row_key) {
  return (make_table_prefix(Table::kMarkers) + static_cast<char>(marker)).append(row_key);
}

bool RowTable::has_marker(Marker marker, std::string_view row_key) const {
  return markers_.contains(make_marker_key(marker, row_key));
}

void RowTable::set_marker(Marker marker, std::string_view row_key, bool is_set, Update& update) const {
  if (has_marker(marker, row_key) == is_set) return;
  update.mutations.push_back(
      {is_set ? Mutation::Kind::kPut : Mutation::Kind::kDelete, make_marker_key(marker, row_key)});
}

Timestamp RowTable::get_expiry_horizon(Timestamp now) const {
  return is_expiry_enabled_ ? std::max<Timestamp>(0, now - retention_ - kExpiryDelay) : 0;
}

Timestamp RowTable::get_log_horizon(Timestamp now) const {
  return (now - std::clamp(get_retention(), 5 * kMinute, kMaxLogAge)) / kMinute * kMinute;
}

}  // namespace callcap
