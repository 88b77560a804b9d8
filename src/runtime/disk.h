#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

// Identifies a file, whichever path reaches it.
struct FileIdentity {
  uint64_t device = 0;
  uint64_t inode = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileIdentity&) const = default;
  // NFS and union file systems show a file under another device or inode, but with its change time.
  bool may_be_same_file(const FileIdentity& other) const {
    return (device == other.device && inode == other.inode) || change_time_ns == other.change_time_ns;
  }
};

// An open file. Methods block and are thread-safe. A full disk gives ResourceExhausted.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual StatusOr<SharedBytes> read_at(uint64_t offset, size_t size) = 0;
  // Writes the concatenation of `pieces`. Bypasses the page cache, at a fraction of the CPU cost, if `offset`
  // and the address and size of every piece are multiples of kDiskAlignment.
  virtual Status write_pieces_at(uint64_t offset, std::span<const ByteView> pieces) = 0;
  // Makes all earlier writes and the file's directory entry survive a power loss.
  virtual Status sync_data() = 0;
  virtual Status truncate_to(uint64_t size) = 0;
  virtual StatusOr<uint64_t> get_size() = 0;
  virtual StatusOr<FileIdentity> get_identity() = 0;

  Status write_at(uint64_t offset, ByteView bytes) { return write_pieces_at(offset, {&bytes, 1}); }
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

// A node's data directory. Paths are relative to it, and parent directories are created as needed. Methods
// block and are thread-safe: call them through run_in_worker. Files have mode 0600.
class Disk {
 public:
  enum class OpenMode { kExisting, kCreateIfMissing };

  virtual ~Disk() = default;

  // Returns NotFound for a missing file in mode kExisting.
  virtual StatusOr<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Succeeds if the file does not exist. The file may reappear after a power loss.
  virtual Status remove_file(const std::string& path) = 0;
  // Atomic and durable.
  virtual Status rename_file(const std::string& from, const std::string& to) = 0;
  // Returns the sorted names of the files in `directory`, or none if it does not exist.
  virtual StatusOr<std::vector<std::string>> list_files(const std::string& directory) = 0;
  virtual StatusOr<DiskSpace> get_space() = 0;
};

StatusOr<SharedBytes> read_file(Disk& disk, const std::string& path);
// Replaces the content of `path` atomically and durably.
Status replace_file(Disk& disk, const std::string& path, ByteView content);

// As above, with a format version and a checksum. Reading returns DataLoss if either does not match.
StatusOr<SharedBytes> read_checked_file(Disk& disk, const std::string& path, uint32_t version);
Status replace_checked_file(Disk& disk, const std::string& path, uint32_t version, ByteView content);
// True for the error of read_checked_file if the content is intact and only the version differs.
bool is_unknown_version(const Status& status);

}  // namespace callcap
