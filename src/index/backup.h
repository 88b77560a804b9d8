#pragma once

#include "index/key_value_store.h"
#include "proto/index.pb.h"
#include "runtime/disk.h"

// The backup file of docs/formats/index.md. Functions block.
namespace callcap {

// A running node can remove files while a backup opens them.
inline constexpr int kMaxSnapshotAttemptCount = 5;

// Writes the rows of the index in `data_directory`, whose node may be running, to `output_file`.
Status back_up_index(const std::filesystem::path& data_directory, const std::filesystem::path& output_file);

// Passes the pieces of a backup to `write_bytes`. `journal_files` are the contents of the journal, which must
// have been read after `tables` last changed.
Status encode_backup(KeyValueStore& tables, const std::vector<std::string>& journal_files,
                     const std::function<Status(ByteView)>& write_bytes);

// Returns the part at `offset`, which it advances. Only the last part has `complete_times`.
StatusOr<pb::BackupPart> read_backup_part(File& file, uint64_t& offset);

}  // namespace callcap
