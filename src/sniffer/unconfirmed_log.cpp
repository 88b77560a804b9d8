#include "sniffer/unconfirmed_log.h"

#include <spdlog/spdlog.h>

#include "cluster/clock_poll.h"
#include "fragment/byte_stream.h"
#include "sniffer/local_log.h"

namespace callcap {
namespace {

// Holds the monotonic offset, and then the name and size of each log file. Empty if there is no restore
// point.
constexpr char kRestorePointPath[] = "cluster/capture-log-restore-point";
constexpr uint32_t kRestorePointVersion = 1;
constexpr Duration kRetryDelay = 100 * kMillisecond;
constexpr Duration kConfirmedPollInterval = 5 * kSecond;

std::string get_log_path(std::string_view name) { return fmt::format("{}/{}", kLocalLogDirectory, name); }

SharedBytes read_restore_point(Disk& disk) {
  return read_checked_file(disk, kRestorePointPath, kRestorePointVersion).value_or(SharedBytes());
}

// Truncation is durable, unlike removal, and works on a full disk.
Status truncate_file(Disk& disk, const std::string& path, uint64_t max_size) {
  ASSIGN_OR_RETURN(const auto file, disk.open_file(path, Disk::OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  RETURN_IF_ERROR(file->truncate_to(std::min(size, max_size)));
  return file->sync_data();
}

Status clear_restore_point(Disk& disk) {
  const Status status = truncate_file(disk, kRestorePointPath, 0);
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

Status create_restore_point(Disk& disk, Duration monotonic_offset) {
  if (read_restore_point(disk).size() > 0) return absl::OkStatus();
  Bytes content;
  ByteWriter writer(content);
  writer.write_fixed(monotonic_offset);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_files(kLocalLogDirectory));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, disk.open_file(get_log_path(name), Disk::OpenMode::kExisting));
    ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    writer.write_sized_bytes(as_bytes(name));
    writer.write_fixed(size);
  }
  return replace_checked_file(disk, kRestorePointPath, kRestorePointVersion, content);
}

Status restore_if_refuted(Disk& disk, const ClusterClock& clock) {
  const SharedBytes content = read_restore_point(disk);
  ByteReader reader(content.get_view());
  const Duration step = clock.get_monotonic_offset() - reader.read_fixed<Duration>();
  // A corrupt restore point vouches for no batch. The mirror has those with a confirmed time.
  const bool is_refuted = reader.has_failed() ? get_file_size(disk, kRestorePointPath).value_or(0) > 0
                                              : std::abs(step) > kClockTolerance;
  if (!is_refuted) return absl::OkStatus();
  spdlog::warn("discarding the packets that were logged while the time was unconfirmed");
  std::map<std::string_view, uint64_t> sizes;
  while (!reader.get_remaining().empty()) {
    const std::string_view name = as_text(reader.read_sized_bytes());
    sizes[name] = reader.read_fixed<uint64_t>();
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_files(kLocalLogDirectory));
  for (const std::string& name : names) {
    RETURN_IF_ERROR(truncate_file(disk, get_log_path(name), sizes[name]));
    if (sizes[name] == 0) RETURN_IF_ERROR(disk.remove_file(get_log_path(name)));
  }
  return clear_restore_point(disk);
}

Task<> create_unless_confirmed(NodeContext& context) {
  const auto create = [&] {
    return create_restore_point(context.disk, context.clock.get_monotonic_offset());
  };
  while (!context.clock.is_confirmed() &&
         !(co_await run_in_worker(context.loop, WorkerPool::kLog, create)).ok())
    co_await sleep_for(context.loop, kRetryDelay);
}

Task<> retry_until_success(EventLoop& loop, std::function<Status()> job) {
  while (!(co_await run_in_worker(loop, WorkerPool::kLog, job)).ok()) co_await sleep_for(loop, kRetryDelay);
}

Task<> maintain_restore_point(NodeContext& context) {
  while (true) {
    while (!context.clock.is_confirmed()) co_await sleep_for(context.loop, kRetryDelay);
    co_await retry_until_success(context.loop, [&] { return clear_restore_point(context.disk); });
    while (context.clock.is_confirmed()) co_await sleep_for(context.loop, kConfirmedPollInterval);
    co_await create_unless_confirmed(context);
  }
}

}  // namespace

Task<> discard_refuted_batches(NodeContext& context) {
  return retry_until_success(context.loop, [&] { return restore_if_refuted(context.disk, context.clock); });
}

Task<> start_restore_points(NodeContext& context) {
  co_await create_unless_confirmed(context);
  context.loop.spawn_task(maintain_restore_point(context));
}

}  // namespace callcap
