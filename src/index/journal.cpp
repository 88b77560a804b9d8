#include "index/journal.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <optional>

#include "base/hash.h"
#include "fragment/byte_stream.h"

namespace callcap {
namespace {

constexpr uint64_t kMaxFileSize = uint64_t{128} << 20;
constexpr size_t kMaxFrameHeaderSize = 14;
// Not 0, so that a range of zero bytes is not a valid frame.
constexpr uint32_t kChecksumSeed = 1;

std::string get_path(Timestamp file_id) { return fmt::format("{}/{:020}", Journal::kDirectory, file_id); }

StatusOr<std::vector<Timestamp>> list_file_ids(Disk& disk) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_files(Journal::kDirectory));
  std::vector<Timestamp> file_ids;
  for (const std::string& name : names) {
    if (Timestamp file_id = 0; absl::SimpleAtoi(name, &file_id)) file_ids.push_back(file_id);
  }
  return file_ids;
}

// Removes the first frame from `frames` if it is intact, and returns its batch.
std::optional<std::string_view> take_frame(ByteView& frames) {
  constexpr uint8_t kRowsTag = 0x0a;
  constexpr uint8_t kWriteMarkTag = 0x10;
  ByteReader reader(frames);
  const auto checksum = reader.read_fixed<uint32_t>();
  const ByteView batch = reader.read_sized_bytes();
  // The tag spares most checksums in the search for the frame after a damaged one.
  if (reader.has_failed() || (!batch.empty() && batch[0] != kRowsTag && batch[0] != kWriteMarkTag) ||
      compute_crc32c(batch, kChecksumSeed) != checksum)
    return std::nullopt;
  frames = reader.get_remaining();
  return as_text(batch);
}

}  // namespace

bool read_frames(ByteView frames, const std::function<void(std::string_view, bool)>& handler) {
  bool is_damaged = false;
  while (!frames.empty()) {
    if (const std::optional<std::string_view> batch = take_frame(frames)) {
      handler(*batch, is_damaged);
    } else {
      is_damaged = true;
      frames = frames.subspan(1);
    }
  }
  return !is_damaged;
}

Status Journal::open_journal() {
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids(disk_));
  if (!file_ids.empty()) file_id_ = file_ids.back();
  return absl::OkStatus();
}

StatusOr<Journal::Damage> Journal::replay_files(Timestamp last_file_id, const BatchHandler& handler) {
  Damage damage;
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids(disk_));
  for (const Timestamp file_id : file_ids) {
    if (file_id > last_file_id) break;
    // A killed process can leave batches that are readable but not yet durable.
    ASSIGN_OR_RETURN(const auto file, disk_.open_file(get_path(file_id), Disk::OpenMode::kExisting));
    RETURN_IF_ERROR(file->sync_data());
    ASSIGN_OR_RETURN(const SharedBytes content, read_file(disk_, get_path(file_id)));
    const bool is_intact = read_frames(content.get_view(), [&](std::string_view batch, bool follows_damage) {
      if (follows_damage) damage.corrupt_file_ids.insert(file_id);
      handler(batch, file_id, follows_damage || damage.first_file_id != kMaxTimestamp);
    });
    if (!is_intact) damage.first_file_id = std::min(damage.first_file_id, file_id);
  }
  return damage;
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
  // The rest of a longer, failed append would look like corruption.
  if (std::exchange(has_failed_append_, true)) RETURN_IF_ERROR(file_->truncate_to(file_size_));
  RETURN_IF_ERROR(file_->write_at(file_size_, frames));
  RETURN_IF_ERROR(file_->sync_data());
  has_failed_append_ = false;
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
