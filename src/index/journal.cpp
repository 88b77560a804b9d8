#include "index/journal.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <optional>

#include "base/hash.h"
#include "fragment/byte_stream.h"
#include "index/row.h"

namespace callcap {
namespace {

constexpr uint64_t kMaxFileSize = uint64_t{128} << 20;
constexpr size_t kMaxFrameHeaderSize = 14;
// Not 0, so that a range of zero bytes is not a valid frame.
constexpr uint32_t kChecksumSeed = 1;
constexpr const char* kEndPath = "index/acknowledged_end";

bool is_header(std::string_view batch) {
  constexpr char kPreviousFileIdTag = 0x18;
  return batch.starts_with(kPreviousFileIdTag);
}

std::string make_header(Timestamp previous_file_id, uint64_t previous_file_size) {
  pb::RowBatch header;
  header.set_previous_file_id(previous_file_id);
  header.set_previous_file_size(previous_file_size);
  return header.SerializeAsString();
}

void write_frame(ByteWriter& writer, std::string_view batch) {
  writer.write_fixed(compute_crc32c(as_bytes(batch), kChecksumSeed));
  writer.write_sized_bytes(as_bytes(batch));
}

// Removes the first frame from `frames` if it is intact, and returns its batch.
std::optional<std::string_view> take_frame(ByteView& frames) {
  // Of the fields `rows`, `write_mark`, `previous_file_id` and `export_fence`.
  constexpr std::array<uint8_t, 4> kFirstTags = {0x0a, 0x10, 0x18, 0x70};
  ByteReader reader(frames);
  const auto checksum = reader.read_fixed<uint32_t>();
  const ByteView batch = reader.read_sized_bytes();
  // The tag spares most checksums in the search for the frame after a damaged one.
  if (reader.has_failed() || (!batch.empty() && std::ranges::count(kFirstTags, batch[0]) == 0) ||
      compute_crc32c(batch, kChecksumSeed) != checksum)
    return std::nullopt;
  frames = reader.get_remaining();
  return as_text(batch);
}

}  // namespace

size_t read_frames(ByteView frames, const std::function<void(std::string_view, bool)>& handler) {
  size_t intact_size = 0;
  bool is_damaged = false;
  for (const size_t size = frames.size(); !frames.empty();) {
    if (const std::optional<std::string_view> batch = take_frame(frames)) {
      handler(*batch, is_damaged);
      if (!is_damaged) intact_size = size - frames.size();
    } else {
      is_damaged = true;
      frames = frames.subspan(1);
    }
  }
  return intact_size;
}

Bytes make_frames(const std::vector<std::string>& batches) {
  Bytes frames;
  ByteWriter writer(frames);
  for (const std::string& batch : batches) write_frame(writer, batch);
  return frames;
}

std::string Journal::get_path(Timestamp file_id) const {
  return fmt::format("{}/{:020}", directory_, file_id);
}

StatusOr<std::vector<Timestamp>> Journal::list_file_ids() const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk_.list_files(directory_));
  std::vector<Timestamp> file_ids;
  for (const std::string& name : names) {
    if (Timestamp file_id = 0; absl::SimpleAtoi(name, &file_id)) file_ids.push_back(file_id);
  }
  return file_ids;
}

Status Journal::open_journal() {
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids());
  if (!file_ids.empty()) file_id_ = file_ids.back();
  if (!records_end_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const End end, read_end());
  if (end.file_id < file_id_) return absl::OkStatus();
  // The header of the next file preserves the end, which the next append overwrites.
  opened_end_ = end;
  file_id_ = end.file_id;
  file_size_ = end.file_size;
  return absl::OkStatus();
}

StatusOr<Journal::End> Journal::read_end() {
  const StatusOr<SharedBytes> content = read_file(disk_, kEndPath);
  if (absl::IsNotFound(content.status())) return End();
  RETURN_IF_ERROR(content.status());
  ByteView frames = content->get_view();
  const auto header = parse_message<pb::RowBatch>(take_frame(frames).value_or(""));
  return End{header.previous_file_id(), header.previous_file_size()};
}

Status Journal::write_end() {
  if (!end_file_) {
    ASSIGN_OR_RETURN(end_file_, disk_.open_file(kEndPath, Disk::OpenMode::kCreateIfMissing));
  }
  Bytes frame;
  ByteWriter writer(frame);
  write_frame(writer, make_header(file_id_, file_size_));
  RETURN_IF_ERROR(end_file_->write_at(0, frame));
  return end_file_->sync_data();
}

StatusOr<Journal::Damage> Journal::replay_files(Timestamp first_required_id, Timestamp last_file_id,
                                                End known_end, const BatchHandler& handler) {
  Damage damage;
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids());
  const auto add_corruption = [&](Timestamp first_id, Timestamp last_id) {
    damage.corrupt_times.add_range({first_id, last_id + kMaxFileAge});
    damage.first_file_id = std::min(damage.first_file_id, first_id);
  };
  Timestamp previous_id = 0;
  size_t previous_size = 0;
  const auto check_previous_file = [&](const End& expected) {
    if (expected.file_id == previous_id && expected.file_size > previous_size)
      add_corruption(previous_id, previous_id);
    if (expected.file_id != previous_id && expected.file_id >= first_required_id)
      add_corruption(std::max(previous_id, first_required_id), expected.file_id);
  };
  bool has_known_end = known_end.file_id == 0 || known_end.file_id < first_required_id;
  for (const Timestamp file_id : file_ids) {
    if (file_id > last_file_id) break;
    // A killed process can leave batches that are readable but not yet durable.
    ASSIGN_OR_RETURN(const auto file, disk_.open_file(get_path(file_id), Disk::OpenMode::kExisting));
    RETURN_IF_ERROR(file->sync_data());
    ASSIGN_OR_RETURN(const SharedBytes content, read_file(disk_, get_path(file_id)));
    const size_t intact_size =
        read_frames(content.get_view(), [&](std::string_view batch, bool follows_damage) {
          if (follows_damage) add_corruption(file_id, file_id);
          if (!is_header(batch)) return handler(batch, file_id, damage.first_file_id != kMaxTimestamp);
          const auto header = parse_message<pb::RowBatch>(batch);
          check_previous_file({header.previous_file_id(), header.previous_file_size()});
        });
    if (intact_size < content.size()) damage.first_file_id = std::min(damage.first_file_id, file_id);
    if (file_id == known_end.file_id) has_known_end = intact_size >= known_end.file_size;
    previous_id = file_id;
    previous_size = intact_size;
  }
  if (opened_end_.file_id != 0) check_previous_file(opened_end_);
  if (!has_known_end) add_corruption(known_end.file_id, known_end.file_id);
  return damage;
}

StatusOr<Timestamp> Journal::append_batches(const std::vector<std::string>& batches, Timestamp now) {
  if (!file_ || now >= creation_time_ + kMaxFileAge || file_size_ >= kMaxFileSize) {
    const Timestamp file_id = std::max(now, file_id_ + 1);
    ASSIGN_OR_RETURN(file_, disk_.open_file(get_path(file_id), Disk::OpenMode::kCreateIfMissing));
    header_ = make_header(file_id_, file_size_);
    file_id_ = file_id;
    creation_time_ = now;
    file_size_ = 0;
  }
  size_t max_size = header_.size() + kMaxFrameHeaderSize;
  for (const std::string& batch : batches) max_size += batch.size() + kMaxFrameHeaderSize;
  Bytes frames;
  frames.reserve(max_size);
  ByteWriter writer(frames);
  if (file_size_ == 0 && !header_.empty()) write_frame(writer, header_);
  for (const std::string& batch : batches) write_frame(writer, batch);
  // The rest of a longer, failed append would look like corruption.
  if (std::exchange(has_failed_append_, true)) RETURN_IF_ERROR(file_->truncate_to(file_size_));
  RETURN_IF_ERROR(file_->write_at(file_size_, frames));
  RETURN_IF_ERROR(file_->sync_data());
  has_failed_append_ = false;
  file_size_ += frames.size();
  if (records_end_) RETURN_IF_ERROR(write_end());
  const std::lock_guard lock(durable_end_mutex_);
  durable_end_ = {file_id_, file_size_};
  return file_id_.load();
}

Journal::End Journal::get_durable_end() const {
  const std::lock_guard lock(durable_end_mutex_);
  return durable_end_;
}

Status Journal::remove_files_before(Timestamp file_id) {
  ASSIGN_OR_RETURN(const std::vector<Timestamp> file_ids, list_file_ids());
  for (const Timestamp existing_id : file_ids) {
    if (existing_id < file_id) RETURN_IF_ERROR(disk_.remove_file(get_path(existing_id)));
  }
  return absl::OkStatus();
}

}  // namespace callcap
