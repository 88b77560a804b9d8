#include "index/row_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "index/chunk.h"
#include "index/row_losses.h"
#include "index/saved_horizon.h"
#include "index/search_terms.h"

namespace callcap {
namespace {

// The more keys a batch has, the nearer they are to each other in the memtable.
constexpr size_t kFlushRowCount = 512;
constexpr size_t kMaxFlushCount = 2;  // Per call of flush_due_rows.
constexpr size_t kSalvageStepSize = size_t{1} << 20;
constexpr size_t kListedDigestCount = 4096;
constexpr Duration kMarkerSweepInterval = kMinute;
constexpr size_t kMaxBufferedSize = 2 * WriteBuffer::kTargetSize;

std::string make_progress_key() { return make_table_prefix(Table::kMetadata) + "repair_progress"; }

std::string make_journal_start_key() { return make_table_prefix(Table::kMetadata) + "journal_start"; }

void merge_row_values(pb::Row& row) {
  row.set_values(merge_values(row.key(), row.values()));
  if (row.values().size() > kMaxRowSize) row.set_is_oversized(true);
  if (row.is_oversized()) row.clear_values();
}

template <typename Row, typename Projection>
std::vector<std::string> list_row_keys(const std::vector<Row>& rows, Projection get_key) {
  std::vector<std::string> keys;
  std::ranges::transform(rows, std::back_inserter(keys), get_key);
  return keys;
}

RangeSet find_damaged_positions(const SalvageReader& reader) {
  RangeSet positions;
  for (const KeyRange& range : reader.get_damaged_ranges()) positions.add_ranges(get_key_positions(range));
  return positions;
}

}  // namespace

StatusOr<pb::RepairProgress> read_progress(KeyValueStore& store) {
  ASSIGN_OR_RETURN(const std::optional<std::string> saved, store.get_value(make_progress_key()));
  return parse_message<pb::RepairProgress>(saved.value_or(""));
}

Status RowStore::open_store(Timestamp now) {
  ASSIGN_OR_RETURN(const std::vector<std::string> unsealed_keys, table_.open_table(now));
  RETURN_IF_ERROR(calls_.open_table(now));
  std::vector<pb::Row> empty_rows;
  for (const std::string& key : unsealed_keys) {
    ASSIGN_OR_RETURN(const pb::Row row, table_.read_row(key));
    unsealed_legs_.apply_rows(std::array{RowView{key, row.values()}}, now);
    empty_rows.push_back(make_row(key, ""));
  }
  // Clears the markers of rows that have expired or were sealed meanwhile.
  RETURN_IF_ERROR(store_rows(empty_rows, now));
  RETURN_IF_ERROR(journal_.open_journal());
  last_replayed_file_id_ = journal_.get_active_file_id();
  return absl::OkStatus();
}

StatusOr<pb::RepairProgress> RowStore::replay_journal(Timestamp now) {
  ASSIGN_OR_RETURN(const std::optional<std::string> start, store_.get_value(make_journal_start_key()));
  Timestamp first_required_id = 0;
  if (!absl::SimpleAtoi(start.value_or(""), &first_required_id)) first_required_id = kMaxTimestamp;
  ASSIGN_OR_RETURN(pb::RepairProgress progress, read_progress(store_));
  progress.clear_replayed_write_mark();
  if (progress.first_write_time() == 0 && progress.initialized_shards() != 0)
    progress.set_first_write_time(kUnknownFirstWriteTime);
  const Journal::End known_end{progress.journal_file_id(), progress.journal_file_size()};
  ASSIGN_OR_RETURN(
      const Journal::Damage damage,
      journal_.replay_files(
          first_required_id, last_replayed_file_id_, known_end,
          [&](std::string_view batch, Timestamp file_id, bool follows_damage) {
            std::vector<RowView> rows;
            append_batch_rows(rows, batch);
            apply_rows(rows, file_id, std::min(file_id, now));
            const auto mark = parse_message<pb::RowBatch>(rows.empty() ? batch : "");
            // After an error of the tables, the fence is still in memory.
            if (mark.export_fence() != 0)
              calls_.raise_fences(mark.export_fence_shards(), mark.export_fence(), /*is_replayed=*/true)
                  .IgnoreError();
            if (mark.write_mark() == 0) return;
            replayed_write_mark_ = follows_damage ? kLostWritesMark : mark.write_mark();
            progress.set_replayed_write_mark(std::max(progress.replayed_write_mark(), mark.write_mark()));
            merge_first_write_time(progress, mark.first_write_time());
            if (mark.first_write_time() > progress.first_write_time()) return;
            progress.set_saved_retention_horizon(
                std::max(progress.saved_retention_horizon(), mark.retention_horizon()));
          }));
  corrupt_journal_times_.add_ranges(damage.corrupt_times);

  for (pb::RepairCursor& cursor : *progress.mutable_cursors()) {
    cursor.set_log_position(std::min(cursor.log_position(), damage.first_file_id - kMinute));
    // The lost batches can have rows from any position of a peer's log, or from its tables.
    if (!damage.corrupt_times.is_empty()) cursor.set_shards(0);
  }
  RETURN_IF_ERROR(save_progress(progress));
  return progress;
}

Status RowStore::write_batches(const std::vector<std::string>& batches, Timestamp now) {
  if (buffer_.get_size() > kMaxBufferedSize) {
    return absl::ResourceExhaustedError(
        fmt::format("the index write buffer exceeds {} bytes", kMaxBufferedSize));
  }
  std::vector<RowView> rows;
  for (const std::string& batch : batches) append_batch_rows(rows, batch);
  ASSIGN_OR_RETURN(const Timestamp file_id, journal_.append_batches(batches, now));
  apply_rows(rows, file_id, now);
  return absl::OkStatus();
}

// Rows are applied in groups, so that the cache misses of a group overlap.
void RowStore::apply_rows(std::span<const RowView> rows, Timestamp journal_file_id, Timestamp now) {
  constexpr size_t kGroupRowCount = 32;
  for (size_t offset = 0; offset < rows.size(); offset += kGroupRowCount) {
    const std::span<const RowView> group =
        rows.subspan(offset, std::min(kGroupRowCount, rows.size() - offset));
    const std::lock_guard lock(buffering_mutex_);
    unsealed_legs_.apply_rows(group, now);
    calls_.add_rows(group, /*is_replayed=*/journal_file_id <= last_replayed_file_id_);
    buffer_.add_rows(group, journal_file_id, now);
    ShardMask shards = 0;
    for (const RowView& row : group) {
      if (get_table(row.key) == Table::kCoverage) {
        coverage_cache_.merge_row(make_row(std::string(row.key), std::string(row.values)));
      } else {
        shards |= get_row_shards(row.key);
      }
    }
    written_shards_ |= shards;
  }
}

StatusOr<bool> RowStore::remove_expired_data(Timestamp now) {
  // The sealer can finish a leg without a further write to its row.
  if (std::abs(now - marker_sweep_time_) >= kMarkerSweepInterval) {
    RETURN_IF_ERROR(
        table_.remove_stale_markers(std::bind_front(&UnsealedLegs::contains_leg, &unsealed_legs_)));
    marker_sweep_time_ = now;
  }
  RETURN_IF_ERROR(calls_.remove_expired_calls(table_.get_expiry_horizon(now)));
  return table_.remove_expired_data(now);
}

std::vector<KeyRange> RowStore::take_erased_ranges() {
  std::vector<KeyRange> ranges = table_.take_erased_ranges();
  std::ranges::move(calls_.take_erased_ranges(), std::back_inserter(ranges));
  return ranges;
}

StatusOr<bool> RowStore::flush_due_rows(Timestamp now) {
  for (size_t flush_count = 0; flush_count < kMaxFlushCount; ++flush_count) {
    const std::vector<pb::Row> rows = buffer_.take_due_rows(now, kFlushRowCount);
    if (rows.empty()) return false;
    if (Status status = store_rows(rows, now); !status.ok()) {
      buffer_.retry_rows(rows);
      return status;
    }
    buffer_.remove_rows(rows);
    for (const pb::Row& row : rows) {
      if (get_table(row.key()) == Table::kLegs) unsealed_legs_.confirm_stored_row(row);
    }
  }
  return true;
}

Status RowStore::store_rows(const std::vector<pb::Row>& rows, Timestamp now) {
  RETURN_IF_ERROR(calls_.apply_rows());
  const auto is_unsealed = [this](const LegId& leg) { return unsealed_legs_.contains_leg(leg); };
  const std::vector<std::string> keys = list_row_keys(rows, &pb::Row::key);
  const absl::Cleanup clear_marks = [&] { buffer_.clear_whole_marks(keys); };
  if (buffer_.get_oldest_file_id() > last_replayed_file_id_)
    return table_.store_rows(rows, is_unsealed, now, buffer_.take_chunks(keys));
  // The journal also has values that were stored before the restart.
  std::vector<pb::Row> new_rows;
  for (const pb::Row& row : rows) {
    ASSIGN_OR_RETURN(const pb::Row stored, table_.read_row(row.key(), row.values()));
    new_rows.push_back(make_row(row.key(), subtract_values(merge_values(row.key(), row.values()),
                                                           merge_values(row.key(), stored.values()))));
  }
  return table_.store_rows(new_rows, is_unsealed, now, buffer_.take_chunks(keys));
}

StatusOr<std::vector<std::string>> RowStore::store_copied_rows(size_t shard, std::vector<CopiedRow> rows,
                                                               Timestamp now) {
  RETURN_IF_ERROR(table_.remove_unstorable_rows(rows, now));
  // The lock waits for the values that `calls_` has and `buffer_` does not yet.
  const auto is_buffered = [&](const CopiedRow& row) {
    const std::lock_guard lock(buffering_mutex_);
    return !buffer_.get_values(row.key).empty();
  };
  written_shards_ |= get_shard_bit(shard);
  RETURN_IF_ERROR(calls_.store_copied_rows(shard, rows, is_buffered, [&](std::vector<Mutation> mutations) {
    const absl::Cleanup clear_marks = [&] {
      buffer_.clear_whole_marks(list_row_keys(rows, &CopiedRow::key));
    };
    return table_.store_copied_rows(rows, std::move(mutations), now);
  }));
  return list_row_keys(rows, &CopiedRow::key);
}

Status RowStore::trim_journal() {
  // A batch is in the active file before it is in the buffer, so the order of these reads matters.
  const Timestamp active_file_id = journal_.get_active_file_id();
  const Timestamp first_required_id = std::min(active_file_id, buffer_.get_oldest_file_id());
  if (first_required_id == first_retained_file_id_) return absl::OkStatus();
  RETURN_IF_ERROR(store_.write_batch(
      {{Mutation::Kind::kPut, make_journal_start_key(), std::to_string(first_required_id)}}));
  RETURN_IF_ERROR(store_.sync_data());
  RETURN_IF_ERROR(journal_.remove_files_before(first_required_id));
  first_retained_file_id_ = first_required_id;
  return absl::OkStatus();
}

Status RowStore::quarantine_tables(Timestamp now) {
  salvage_reader_.reset();
  // It keeps the added rows, which may not be in the buffer yet.
  RETURN_IF_ERROR(calls_.remove_shards(0, [this] { return store_.quarantine_data(); }));
  coverage_cache_.invalidate_all_rows();
  for (const pb::Row& row :
       buffer_.get_rows(make_prefix_range(make_table_prefix(Table::kLegs)), kAllShards, SIZE_MAX))
    calls_.add_rows(std::array{RowView{row.key(), row.values()}});
  return table_.open_table(now).status();
}

// Whole rows are stored again, which restores their markers, search keys and expiry, and applies deletions.
StatusOr<std::optional<RangeSet>> RowStore::salvage_rows(Timestamp now) {
  // After an error, the next call starts from the first row.
  std::unique_ptr<SalvageReader> reader = std::move(salvage_reader_);
  if (!reader) {
    ASSIGN_OR_RETURN(reader, store_.open_quarantined_data());
  }
  if (!reader) return absl::NotFoundError("no index tables are quarantined");
  std::vector<pb::Row> rows;
  size_t size = 0;
  RETURN_IF_ERROR(reader->read_entries([&](std::string_view chunk_key, std::string_view chunk) {
    const std::string_view key = get_chunk_row_key(chunk_key);
    if (!is_valid_row_key(key)) return get_table(key) <= Table::kLegs;
    if (rows.empty() || rows.back().key() != key) {
      if (size >= kSalvageStepSize) return false;
      rows.push_back(make_row(std::string(key), ""));
    }
    if (std::string values; decompress_chunk(chunk_key, chunk, values).ok()) {
      rows.back().mutable_values()->append(values);
    } else {
      undecodable_positions_.add_ranges(get_key_positions({std::string(key), std::string(key)}));
    }
    size += chunk.size();
    return true;
  }));
  if (rows.empty()) {
    RangeSet positions = find_damaged_positions(*reader);
    positions.add_ranges(std::exchange(undecodable_positions_, {}));
    return std::optional(positions);
  }
  for (pb::Row& row : rows) {
    // A buffered keep record must protect the row from expiry.
    row.mutable_values()->append(buffer_.get_values(row.key()));
    const std::array views{RowView{row.key(), row.values()}};
    unsealed_legs_.apply_rows(views, now);
    calls_.add_rows(views);
  }
  RETURN_IF_ERROR(store_rows(rows, now));
  for (const pb::Row& row : rows) {
    if (get_table(row.key()) == Table::kLegs) unsealed_legs_.confirm_stored_row(row);
  }
  coverage_cache_.invalidate_all_rows();
  salvage_reader_ = std::move(reader);
  return std::optional<RangeSet>();
}

Status RowStore::save_progress(pb::RepairProgress progress) {
  if (const Journal::End end = journal_.get_durable_end(); end.file_id != 0) {
    progress.set_journal_file_id(end.file_id);
    progress.set_journal_file_size(end.file_size);
  }
  RETURN_IF_ERROR(
      store_.write_batch({{Mutation::Kind::kPut, make_progress_key(), progress.SerializeAsString()}}));
  // A replica that has lost this mask needs both peers after a restart.
  if (progress.initialized_shards() != synced_initialized_shards_) RETURN_IF_ERROR(store_.sync_data());
  synced_initialized_shards_ = progress.initialized_shards();
  return absl::OkStatus();
}

Status RowStore::remove_shards(ShardMask shards) {
  {
    const std::lock_guard lock(buffering_mutex_);
    unsealed_legs_.remove_shards(shards);
    buffer_.remove_shards(shards);
    written_shards_ &= ~shards;
  }
  return calls_.remove_shards(shards, [&] {
    for (const size_t shard : list_shards(shards)) RETURN_IF_ERROR(table_.remove_shard(shard));
    return absl::OkStatus();
  });
}

StatusOr<pb::Row> RowStore::read_row(const std::string& key) const {
  if (!is_valid_row_key(key)) return absl::InvalidArgumentError("malformed index row key");
  const auto read = [&] { return read_uncached_row(key); };
  return get_table(key) == Table::kCoverage ? coverage_cache_.get_row(key, read) : read();
}

// A flush stores a row and then removes it from the buffer, so readers take the buffer first.
StatusOr<pb::Row> RowStore::read_unmerged_row(const std::string& key) const {
  WriteBuffer::BufferedRow buffered = buffer_.get_row(key);
  if (buffered.is_whole) return make_row(key, std::move(buffered.values));
  ASSIGN_OR_RETURN(pb::Row row, table_.read_row(key, buffered.values));
  if (buffered.values.empty()) return row;
  if (!row.values().empty()) {
    row.mutable_values()->append(buffered.values);
    return row;
  }
  if (!row.is_oversized()) buffer_.mark_whole_row(key, buffered.store_count);
  row.set_values(std::move(buffered.values));
  return row;
}

StatusOr<pb::Row> RowStore::read_uncached_row(const std::string& key) const {
  ASSIGN_OR_RETURN(pb::Row row, read_unmerged_row(key));
  merge_row_values(row);
  return row;
}

StatusOr<std::string> RowStore::read_unmerged_values(const std::string& key) const {
  ASSIGN_OR_RETURN(pb::Row row, read_unmerged_row(key));
  return std::move(*row.mutable_values());
}

StatusOr<pb::ReadRowsResponse> RowStore::read_range(const KeyRange& range, size_t limit) const {
  std::map<std::string, std::pair<pb::Row, std::string>> rows;  // To the stored row and the buffered values.
  for (const pb::Row& row : buffer_.get_rows(range, kAllShards, limit + 1))
    rows[row.key()] = {make_row(row.key(), ""), row.values()};
  ASSIGN_OR_RETURN(std::vector<pb::Row> stored_rows, table_.read_rows(range, limit + 1));
  for (pb::Row& row : stored_rows) rows[row.key()].first.Swap(&row);

  pb::ReadRowsResponse response;
  for (auto& [key, parts] : rows) {
    if (static_cast<size_t>(response.rows_size()) == limit) {
      response.set_next_key(key);
      break;
    }
    parts.first.mutable_values()->append(parts.second);
    merge_row_values(parts.first);
    *response.add_rows() = std::move(parts.first);
  }
  return response;
}

StatusOr<bool> RowStore::append_row_chunks(const std::string& key, pb::ReadRowsResponse& response) const {
  // A larger row may be oversized, which only its values show.
  constexpr size_t kMaxSize = kMaxRowSize / 64;
  if (!is_leg_key(key)) return false;
  WriteBuffer::BufferedRow buffered = buffer_.get_row(key);
  if (buffered.is_whole || buffered.values.size() > kMaxSize) return false;
  ASSIGN_OR_RETURN(auto chunks, table_.read_chunks(key, kMaxSize));
  if (!chunks) return false;
  if (!chunks->empty() || !buffered.values.empty())
    *response.add_rows() = make_row(key, std::move(buffered.values));
  for (pb::RowDigest& chunk : *chunks) *response.add_chunks() = std::move(chunk);
  return true;
}

StatusOr<pb::ReadRowsResponse> RowStore::read_rows(const pb::RowSelection& selection) const {
  if (selection.row_limit() != 0)
    return read_range({selection.range_start(), selection.range_end()}, selection.row_limit());
  pb::ReadRowsResponse response;
  for (const std::string& key : selection.keys()) {
    if (selection.accepts_chunks()) {
      ASSIGN_OR_RETURN(const bool is_appended, append_row_chunks(key, response));
      if (is_appended) continue;
    }
    ASSIGN_OR_RETURN(pb::Row row, read_row(key));
    if (row.is_oversized() || !row.values().empty()) *response.add_rows() = std::move(row);
  }
  return response;
}

StatusOr<RangeSet> RowStore::read_lost_times(ShardMask shards) const {
  RangeSet times;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (!(shards & get_shard_bit(shard))) continue;
    ASSIGN_OR_RETURN(const pb::Row row, read_row(make_loss_key(shard)));
    times.add_ranges(find_lost_times(row.values(), kAllLegPositions));
  }
  return times;
}

StatusOr<pb::SearchResponse> RowStore::search_calls(pb::SearchRequest request, SearchPart part,
                                                    std::vector<std::string> unsealed_positions,
                                                    Timestamp now) const {
  request.set_first_position(std::max(request.first_position(), get_first_position_before(now + kHour)));
  return search_table(store_, request, part, std::move(unsealed_positions), now - table_.get_retention());
}

StatusOr<pb::ListDigestsResponse> RowStore::list_digests(const pb::ListDigestsRequest& request,
                                                         Timestamp now) const {
  if (request.source() == pb::ListDigestsRequest::TABLE) {
    const bool includes_content = request.chunk_limit() != 0;
    return table_.list_chunks(request.shards(), request.start_key(),
                              includes_content ? request.chunk_limit() : kListedDigestCount,
                              includes_content);
  }
  if (request.source() == pb::ListDigestsRequest::CHANGE_LOG) {
    return table_.list_changes(request.shards(), request.log_position(), kListedDigestCount, now);
  }
  pb::ListDigestsResponse response;
  response.set_log_position(table_.get_log_position());
  for (const pb::Row& row :
       buffer_.get_rows({request.start_key(), "\xff"}, request.shards(), kListedDigestCount)) {
    *response.add_digests() = make_row_digest(row.key(), merge_values(row.key(), row.values()));
    response.set_next_key(row.key() + '\0');
  }
  response.set_has_more(response.digests_size() == kListedDigestCount);
  return response;
}

StatusOr<std::vector<std::string>> RowStore::find_differing_keys(const pb::ListDigestsResponse& listing,
                                                                 bool is_table_page) const {
  // One scan finds most chunks of a page.
  std::vector<std::string> stored_keys;
  const auto first_leg = std::ranges::find_if(listing.digests(), is_leg_key, &pb::RowDigest::key);
  if (is_table_page && first_leg != listing.digests().end() &&
      is_leg_key(listing.digests().rbegin()->key())) {
    ASSIGN_OR_RETURN(stored_keys,
                     table_.list_chunk_keys(first_leg->key(), listing.digests().rbegin()->key()));
  }
  std::set<std::string> keys;
  for (const pb::RowDigest& listed : listing.digests()) {
    const std::string& key = listed.key();
    if (!is_valid_row_key(key) || std::ranges::binary_search(stored_keys, make_chunk_key(listed))) continue;
    if (make_row_digest(key, merge_values(key, buffer_.get_values(key))).digest() == listed.digest())
      continue;
    ASSIGN_OR_RETURN(const bool is_stored, table_.contains_chunk(listed));
    if (!is_stored) keys.insert(key);
  }
  return std::vector<std::string>(keys.begin(), keys.end());
}

StatusOr<MissingValues> RowStore::find_missing_values(const pb::ReadRowsResponse& response) const {
  MissingValues missing;
  auto chunk = response.chunks().begin();
  for (const pb::Row& row : response.rows()) {
    // It is read first, so it has each chunk that is found below, even if that then expires.
    ASSIGN_OR_RETURN(const pb::Row local, read_row(row.key()));
    std::string peer_values = row.values();
    const auto first_chunk = chunk;
    for (; chunk != response.chunks().end() && chunk->key() == row.key() && is_leg_key(row.key()); ++chunk) {
      ASSIGN_OR_RETURN(const bool is_stored, table_.contains_chunk(*chunk));
      if (!is_stored && !decompress_copied_chunk(*chunk, peer_values))
        return absl::InvalidArgumentError("a chunk of the peer does not match its digest");
    }
    if (peer_values.empty() || peer_values.size() > kMaxRowSize) continue;
    std::string values =
        subtract_values(merge_values(row.key(), local.values() + peer_values), local.values());
    // The local values can expire before the keep record is stored.
    if (get_table(row.key()) == Table::kLegs && contains_fact(values, {pb::Record::kKeep}))
      values += local.values();
    if (values.empty() || local.is_oversized()) continue;
    if (chunk - first_chunk == 1 && row.values().empty()) missing.chunks.push_back(*first_chunk);
    *missing.batch.add_rows() = make_row(row.key(), std::move(values));
  }
  return missing;
}

}  // namespace callcap
