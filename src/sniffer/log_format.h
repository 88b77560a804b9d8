#pragma once

#include <map>
#include <set>

#include "correlate/log_version.h"
#include "proto/sniffer.pb.h"
#include "runtime/disk.h"

// The files and batches of docs/formats/capture-log.md. Functions that take a Disk block.
namespace callcap {

// The start slices of a log's files.
using FileSlices = std::set<int64_t>;
// The sizes of a log's files, by start slice.
using FileSizes = std::map<int64_t, uint64_t>;

// One copy of a capture log on a disk.
struct LogName {
  std::string directory;
  uint64_t id = 0;

  std::string get_path(int64_t file_slice) const;
};

// Returns the logs in `directory` by LogName::id.
StatusOr<std::map<uint64_t, FileSlices>> list_logs(Disk& disk, const std::string& directory);

StatusOr<uint64_t> get_file_size(Disk& disk, const std::string& path);
// Returns fewer than `size` bytes at the end of the file.
StatusOr<SharedBytes> read_log_range(Disk& disk, const std::string& path, uint64_t offset, size_t size);

struct LogBatch {
  pb::BatchMetadata metadata;
  SharedBytes payload;  // An engine log batch, or an engine checkpoint if metadata.has_checkpoint().
};

// The address and size of the result are multiples of kDiskAlignment.
SharedBytes encode_batch(const pb::BatchMetadata& metadata, std::span<const SharedBytes> payload_pieces);
// Returns DataLoss unless `bytes` starts with an intact batch of a supported version.
StatusOr<LogBatch> decode_batch(const SharedBytes& bytes);

// Reads the batches of one file in order.
class BatchReader {
 public:
  // Fails unless the file starts with an intact checkpoint, and continues after its overlap with the previous
  // file.
  static StatusOr<BatchReader> open_file(Disk& disk, const std::string& path);
  // The same for a file's `content` in memory.
  static StatusOr<BatchReader> open_content(SharedBytes content);

  const LogBatch& get_checkpoint() const { return checkpoint_; }
  // Fails at the end of the file, and at a torn, corrupt or out-of-sequence batch.
  StatusOr<LogBatch> read_next();
  // Returns the metadata of the last intact batch, without reading the payloads before it.
  pb::BatchMetadata peek_last_metadata() const;
  // The size of the batches that were read successfully.
  uint64_t get_offset() const { return offset_; }

 private:
  BatchReader() = default;
  Status read_checkpoint();
  StatusOr<SharedBytes> read_range(uint64_t offset, size_t size) const;
  StatusOr<SharedBytes> read_encoded_batch(uint64_t offset) const;
  StatusOr<size_t> read_batch_size(uint64_t offset) const;

  std::shared_ptr<File> file_;  // If null, the batches are in `content_`.
  SharedBytes content_;
  LogBatch checkpoint_;
  uint64_t offset_ = 0;
  uint64_t sequence_ = 0;
};

}  // namespace callcap
