#include "index/journal.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "fragment/byte_stream.h"

namespace callcap {
namespace {

constexpr const char* kDirectory = "index/journal";
constexpr Duration kMaxFileAge = 20 * kSecond;
constexpr uint64_t kMaxFileSize = uint64_t{128} << 20;
constexpr size_t kMaxFrameHeaderSize = 14;
// Not 0, so that a range of zero bytes is not a valid frame.
constexpr uint32_t kChecksumSeed = 1;

std::string get_path(Timestamp file_id) { return fmt::format("{}/{:020}", kDirectory, file_id); }

StatusOr<std::vector<Timestamp>> list_file_ids(Disk& disk) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_files(kDirectory));
  std::vector<Timestamp> file_ids;
  for (const std::string& name : names) {
    if (Timestamp file_id = 0; absl::SimpleAtoi(name, &file_id)) file_ids.push_back(file_id);
  }
  return file_ids;
}

}  // namespace

Status Journal::open_journal() {
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids(disk_));
  if (!file_ids.empty()) file_id_ = file_ids.back();
  return absl::OkStatus();
}

StatusOr<Timestamp> Journal::replay_files(Timestamp last_file_id, const BatchHandler& handler) {
  Timestamp first_damaged_id = kMaxTimestamp;
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids(disk_));
  for (const Timestamp file_id : file_ids) {
    if (file_id > last_file_id) break;
    // A killed process can leave batches that are readable but not yet durable.
    ASSIGN_OR_RETURN(const auto file, disk_.open_file(get_path(file_id), Disk::OpenMode::kExisting));
    RETURN_IF_ERROR(file->sync_data());
    ASSIGN_OR_RETURN(const SharedBytes content, read_file(disk_, get_path(file_id)));
    for (ByteReader reader(content.get_view()); !reader.get_remaining().empty();) {
      const auto checksum = reader.read_fixed<uint32_t>();
      const ByteView batch = reader.read_sized_bytes();
      if (!reader.has_failed() && compute_crc32c(batch, kChecksumSeed) == checksum) {
        handler(as_text(batch), file_id, first_damaged_id != kMaxTimestamp);
      } else {
        first_damaged_id = std::min(first_damaged_id, file_id);
      }
    }
  }
  return first_damaged_id;
}

StatusOr<Timestamp> Journal::append_batches(const std::vector<std::string>& batches, Timestamp now) {
  if (!file_ || now >= creation_time_ + kMaxFileAge || file_size_ >= kMaxFileSize) {
    const Timestamp file_id = std::max(now, file_id_ + 1);
    ASSIGN_OR_RETURN(file_, disk_.open_file(get_path(file_id), Disk::OpenMode::kCreateIfMissing));
    file_id_ = file_id;
    creation_time_ = now;
    file_size_ = 0;
  }
  size_t max_size = 0;
  for (const std::string& batch : batches) max_size += batch.size() + kMaxFrameHeaderSize;
  Bytes frames;
  frames.reserve(max_size);
  ByteWriter writer(frames);
  for (const std::string& batch : batches) {
    writer.write_fixed(compute_crc32c(as_bytes(batch), kChecksumSeed));
    writer.write_sized_bytes(as_bytes(batch));
  }
  // After an error, the next call overwrites the same range.
  RETURN_IF_ERROR(file_->write_at(file_size_, frames));
  RETURN_IF_ERROR(file_->sync_data());
  file_size_ += frames.size();
  return file_id_.load();
}

Status Journal::remove_files_before(Timestamp file_id) {
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids(disk_));
  for (const Timestamp existing_id : file_ids) {
    if (existing_id < file_id) RETURN_IF_ERROR(disk_.remove_file(get_path(existing_id)));
  }
  return absl::OkStatus();
}

}  // namespace callcap
