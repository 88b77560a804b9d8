#include "store/chunk_disk.h"

#include <fmt/format.h>

#include "cluster/directory_owner.h"

namespace callcap {
namespace {

constexpr char kLabelPath[] = "store-label";
constexpr uint32_t kLabelFormatVersion = 1;
constexpr size_t kLabelIdSize = 16;
constexpr char kProbePath[] = "cluster/disk-probe";
constexpr uint64_t kReservedDiskDivisor = 32;
constexpr Duration kSlowWriteDuration = kSecond;
constexpr Duration kStalledWriteDuration = 10 * kSecond;
// Exceeds the time in which the kernel resets a SCSI device.
constexpr Duration kHungJobDuration = 2 * kMinute;
// A disk that always has a pending write still gets its repairs and its scrub.
constexpr Duration kMaxYieldDuration = 500 * kMillisecond;

Status make_owner_error(std::string_view owner) {
  return absl::FailedPreconditionError(
      fmt::format("it has the chunks of {}; use another directory, or empty this one", owner));
}

// Writes a label with `new_id` if there is none.
StatusOr<std::string> read_label_id(Disk& disk, const std::string& node, const std::string& new_id) {
  const StatusOr<SharedBytes> content = read_checked_file(disk, kLabelPath, kLabelFormatVersion);
  if (absl::IsNotFound(content.status())) {
    RETURN_IF_ERROR(replace_checked_file(disk, kLabelPath, kLabelFormatVersion, as_bytes(new_id + node)));
    return new_id;
  }
  RETURN_IF_ERROR(content.status());
  const std::string_view label = as_text(content->get_view());
  const std::string_view owner = label.substr(std::min(label.size(), kLabelIdSize));
  if (owner != node) return make_owner_error(fmt::format("node '{}'", owner));
  return std::string(label.substr(0, kLabelIdSize));
}

}  // namespace

Task<Status> ChunkDisk::run_write_job(std::function<Status()> job) {
  const auto start = pending_write_starts_.insert(loop_.get_monotonic_time());
  const Status status = co_await run_job(std::move(job));
  pending_write_starts_.erase(start);
  if (!absl::IsResourceExhausted(status)) write_status_.Update(status);
  co_return status;
}

Task<> ChunkDisk::yield_to_writes() {
  co_await job_finished_.wait_until([this] { return pending_write_starts_.empty(); }, kMaxYieldDuration);
}

Task<StatusOr<ChunkDisk::Label>> ChunkDisk::read_label(std::string node, uint64_t cluster_id) {
  if (use_ != Use::kStoreDirectory) co_return Label();
  const std::string new_id = fmt::format("{:0{}x}", loop_.generate_random(), kLabelIdSize);
  co_return co_await run_job([&]() -> StatusOr<Label> {
    const std::string owner = format_directory_owner(node, cluster_id);
    const StatusOr<SharedBytes> stored =
        read_checked_file(get_files(), kIdentityPath, kIdentityFormatVersion);
    if (stored.ok() && as_text(stored->get_view()) != owner)
      return make_owner_error(as_text(stored->get_view()));
    // Releases up to 0.5.0 wrote this file only to a data directory.
    const bool lacks_owner = absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status());
    if (!lacks_owner) RETURN_IF_ERROR(stored.status());
    ASSIGN_OR_RETURN(const std::string id, read_label_id(get_files(), node, new_id));
    // A full disk must still be loaded.
    if (lacks_owner)
      replace_checked_file(get_files(), kIdentityPath, kIdentityFormatVersion, as_bytes(owner)).IgnoreError();
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                     get_files().open_file(kLabelPath, Disk::OpenMode::kExisting));
    ASSIGN_OR_RETURN(const FileIdentity identity, file->get_identity());
    return Label{id, identity};
  });
}

void ChunkDisk::set_loaded_id(StatusOr<std::string> id) {
  loaded_id_ = std::move(id);
  write_status_ = absl::OkStatus();
}

Task<> ChunkDisk::refresh_space() {
  const StatusOr<DiskSpace> space = co_await run_job([this] { return get_files().get_space(); });
  if (space.ok()) space_ = *space;
}

Status ChunkDisk::check_free_space(uint64_t size) const {
  const uint64_t reserved_size = space_.total_bytes / kReservedDiskDivisor;
  if (space_.free_bytes >= reserved_size + size) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "disk is full: {} MiB are free, and {} MiB are reserved{}", space_.free_bytes >> 20,
      reserved_size >> 20, use_ == Use::kStoreDirectory ? "" : " for the capture log and the index"));
}

Task<> ChunkDisk::probe_writes() {
  if (write_status_.ok()) co_return;
  const Status status = co_await run_job([this]() -> Status {
    const auto file = get_files().open_file(kProbePath, Disk::OpenMode::kCreateIfMissing);
    RETURN_IF_ERROR(file.status());
    RETURN_IF_ERROR(get_files().remove_file(kProbePath));
    RETURN_IF_ERROR((*file)->write_at(0, as_bytes(std::string_view("probe"))));
    return (*file)->sync_data();
  });
  if (status.ok()) write_status_ = status;
}

Status ChunkDisk::check_errors() const {
  RETURN_IF_ERROR(loaded_id_.status());
  RETURN_IF_ERROR(add_context(write_status_, "cannot write"));
  if (unreadable_chunk_count == 0) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} chunk files give read errors; check the disk", unreadable_chunk_count));
}

Status ChunkDisk::check_write_progress() const {
  if (get_write_delay() < kStalledWriteDuration) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("disk is stalled: a write has been pending for {} s", get_write_delay() / kSecond));
}

Status ChunkDisk::check_job_progress() const {
  if (running_job_starts_.empty() ||
      loop_.get_monotonic_time() < *running_job_starts_.begin() + kHungJobDuration)
    return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("disk hangs: an operation has been pending for over {} s", kHungJobDuration / kSecond));
}

bool ChunkDisk::is_responsive() const {
  return write_status_.ok() && get_write_delay() < kSlowWriteDuration &&
         (chunk_count == 0 || unreadable_chunk_count < chunk_count);
}

Duration ChunkDisk::get_write_delay() const {
  return pending_write_starts_.empty() ? 0 : loop_.get_monotonic_time() - *pending_write_starts_.begin();
}

}  // namespace callcap
