#include "index/backup.h"

#include <fmt/format.h>

#include <fstream>
#include <map>

#include "base/file_descriptor.h"
#include "base/hash.h"
#include "cluster/compression.h"
#include "fragment/byte_stream.h"
#include "index/chunk.h"
#include "index/index_role.h"
#include "index/row_losses.h"
#include "index/row_store.h"

namespace callcap {
namespace {

constexpr std::string_view kPartMagic = "CCIB0001";
constexpr size_t kPartHeaderSize = 16;
constexpr size_t kTargetPartSize = size_t{1} << 20;

class PartWriter {
 public:
  PartWriter(ShardMask shards, const std::function<Status(ByteView)>& write_bytes)
      : shards_(shards), write_bytes_(write_bytes) {}

  // Merges the rows of `table` with those of the journal, which applies the tombstones of either to both.
  Status add_table(KeyValueStore& tables, Table table, std::span<const RowView> journal_rows) {
    std::map<std::string, std::string> rows;
    for (const RowView& row : journal_rows) {
      if (get_table(row.key) == table) rows[std::string(row.key)] += row.values;
    }
    const auto add_rows_before = [&](const std::string& key) {
      for (; !rows.empty() && rows.begin()->first < key; rows.erase(rows.begin()))
        RETURN_IF_ERROR(add_row(rows.begin()->first, std::move(rows.begin()->second)));
      return absl::OkStatus();
    };
    const KeyRange range = make_prefix_range(make_table_prefix(table));
    Status status;
    RETURN_IF_ERROR(tables.scan_range(range, [&](std::string_view chunk_key, std::string_view chunk) {
      const std::string key(get_chunk_row_key(chunk_key));
      status = add_rows_before(key);
      if (status.ok()) status = decompress_chunk(chunk_key, chunk, rows[key]);
      return status.ok();
    }));
    RETURN_IF_ERROR(status);
    return add_rows_before(range.end);
  }

  Status write_last_part(const std::vector<Timestamp>& complete_times, const pb::RepairProgress& progress) {
    part_.mutable_complete_times()->Assign(complete_times.begin(), complete_times.end());
    part_.set_cluster_id(progress.cluster_id());
    part_.set_retention_horizon(progress.saved_retention_horizon());
    return write_part();
  }

 private:
  // A row stays in one part, because a keep record protects only the values that it is stored with.
  Status add_row(const std::string& key, std::string values) {
    if (!(get_row_shards(key) & shards_)) return absl::OkStatus();
    if (size_ >= kTargetPartSize) RETURN_IF_ERROR(write_part());
    if (get_table(key) == Table::kLegs && contains_fact(values, {pb::Record::kDeletion}))
      values = merge_values(key, values);
    size_ += values.size();
    *part_.add_rows() = make_row(key, std::move(values));
    return absl::OkStatus();
  }

  Status write_part() {
    const std::string content = compress_frame(std::exchange(part_, {}).SerializeAsString());
    size_ = 0;
    Bytes bytes;
    ByteWriter writer(bytes);
    writer.write_bytes(as_bytes(kPartMagic));
    writer.write_fixed(compute_crc32c(as_bytes(content)));
    writer.write_fixed<uint32_t>(content.size());
    writer.write_bytes(as_bytes(content));
    return write_bytes_(bytes);
  }

  ShardMask shards_;
  const std::function<Status(ByteView)>& write_bytes_;
  pb::BackupPart part_;
  size_t size_ = 0;
};

using OpenFiles = std::map<std::filesystem::path, std::ifstream>;

Status open_new_files(const std::filesystem::path& directory, OpenFiles& files) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (!files.try_emplace(entry, entry.path(), std::ios::binary).first->second)
      return make_system_error(errno, entry.path().native());
  }
  return make_system_error(error.value(), directory.native());
}

struct IndexSnapshot {
  std::unique_ptr<KeyValueStore> tables;
  std::vector<std::string> journal_files;
};

// A running node removes a journal file once the tables have its rows, so the files are opened first.
StatusOr<IndexSnapshot> take_snapshot(const std::filesystem::path& data_directory) {
  OpenFiles files;
  RETURN_IF_ERROR(open_new_files(data_directory / Journal::kDirectory, files));
  const std::filesystem::path active_file = files.empty() ? data_directory : files.rbegin()->first;
  IndexSnapshot snapshot;
  ASSIGN_OR_RETURN(snapshot.tables, open_rocksdb_snapshot(data_directory / kIndexTableDirectory));
  RETURN_IF_ERROR(open_new_files(data_directory / Journal::kDirectory, files));
  if (std::error_code error; !std::filesystem::exists(active_file, error))
    return absl::AbortedError("the node removed journal files while the tables were opened");
  for (auto& [path, file] : files) {
    std::string& content = snapshot.journal_files.emplace_back(file.seekg(0, std::ios::end).tellg(), '\0');
    if (!file.seekg(0).read(content.data(), content.size())) return make_system_error(EIO, path.native());
  }
  return snapshot;
}

Status write_backup_file(const IndexSnapshot& snapshot, int descriptor, const std::string& path) {
  RETURN_IF_ERROR(encode_backup(*snapshot.tables, snapshot.journal_files, [&](ByteView bytes) {
    while (!bytes.empty()) {
      const ssize_t size = write(descriptor, bytes.data(), bytes.size());
      if (size < 0) return make_system_error(errno, "cannot write " + path);
      bytes = bytes.subspan(size);
    }
    return absl::OkStatus();
  }));
  return fsync(descriptor) == 0 ? absl::OkStatus() : make_system_error(errno, "cannot write " + path);
}

}  // namespace

Status back_up_index(const std::filesystem::path& data_directory, const std::filesystem::path& output_file) {
  StatusOr<IndexSnapshot> snapshot;
  for (int attempt = 0; attempt < kMaxSnapshotAttemptCount && !snapshot.ok(); ++attempt)
    snapshot = take_snapshot(data_directory);
  RETURN_IF_ERROR(snapshot.status());
  std::string temporary_path = output_file.string() + ".XXXXXX";
  const FileDescriptor file(mkstemp(temporary_path.data()));
  if (!file.is_valid()) return make_system_error(errno, "cannot create " + output_file.string());
  Status status = write_backup_file(*snapshot, file.get(), output_file);
  // Unlike rename, link replaces no earlier backup.
  if (status.ok() && link(temporary_path.c_str(), output_file.c_str()) != 0)
    status = make_system_error(errno, "cannot create " + output_file.string());
  unlink(temporary_path.c_str());
  return status;
}

Status encode_backup(KeyValueStore& tables, const std::vector<std::string>& journal_files,
                     const std::function<Status(ByteView)>& write_bytes) {
  ASSIGN_OR_RETURN(const pb::RepairProgress progress, read_progress(tables));
  if (progress.initialized_shards() == 0)
    return absl::FailedPreconditionError("the index replica has not caught up on any shard");
  if (const ShardMask missing_shards = progress.assigned_shards() & ~progress.initialized_shards()) {
    return absl::FailedPreconditionError(fmt::format(
        "the index replica has not caught up on {} of its shards; back up another node, or try again later",
        std::popcount(missing_shards)));
  }
  std::vector<RowView> journal_rows;
  Timestamp last_write_time = 0;
  for (const std::string& content : journal_files) {
    bool is_corrupt = false;
    read_frames(as_bytes(content), [&](std::string_view batch, bool follows_damage) {
      append_batch_rows(journal_rows, batch);
      last_write_time = std::max(last_write_time, parse_message<pb::RowBatch>(batch).write_mark());
      is_corrupt |= follows_damage;
    });
    if (is_corrupt)
      return absl::DataLossError("the index journal is corrupt; a running node replaces it within 3 minutes");
  }

  PartWriter writer(progress.initialized_shards(), write_bytes);
  // Coverage vouches for the records of legs, so a restore must write it last.
  for (const Table table : {Table::kCatalog, Table::kLegs, Table::kCoverage})
    RETURN_IF_ERROR(writer.add_table(tables, table, journal_rows));
  std::vector<Timestamp> complete_times(kShardCount);
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (progress.initialized_shards() & get_shard_bit(shard))
      complete_times[shard] =
          progress.cursors().empty() ? last_write_time : get_complete_time(progress, shard);
  }
  return writer.write_last_part(complete_times, progress);
}

StatusOr<pb::BackupPart> read_backup_part(File& file, uint64_t& offset) {
  const Status damage = absl::DataLossError(
      fmt::format("the file is truncated or corrupt at byte {}, or is no index backup", offset));
  ASSIGN_OR_RETURN(const uint64_t file_size, file.get_size());
  ASSIGN_OR_RETURN(const SharedBytes header, file.read_at(offset, kPartHeaderSize));
  ByteReader reader(header.get_view());
  const std::string_view magic = as_text(reader.read_bytes(kPartMagic.size()));
  const auto checksum = reader.read_fixed<uint32_t>();
  const auto size = reader.read_fixed<uint32_t>();
  if (magic != kPartMagic || offset + kPartHeaderSize + size > file_size) return damage;
  ASSIGN_OR_RETURN(const SharedBytes content, file.read_at(offset + kPartHeaderSize, size));
  std::string message;
  pb::BackupPart part;
  if (compute_crc32c(content.get_view()) != checksum ||
      !decompress_frame(as_text(content.get_view()), INT32_MAX, message) || !part.ParseFromString(message) ||
      !std::ranges::all_of(part.rows(), is_valid_row_key, &pb::Row::key))
    return damage;
  offset += kPartHeaderSize + size;
  return part;
}

}  // namespace callcap
