#include "sniffer/log_writer.h"

#include <spdlog/spdlog.h>

namespace callcap {
namespace {

constexpr size_t kMaxOpenFiles = 3;
// Freeing the space of a file can take 0.3 s per GiB, for which later batches would keep their ring space.
constexpr uint64_t kMinLargeFileSize = uint64_t{256} << 20;

Task<> close_files(EventLoop& loop, std::vector<std::shared_ptr<File>> files) {
  co_await run_in_worker(loop, WorkerPool::kLog, [&] { files.clear(); }, JobCompletion::kDeferred);
}

// Adjacent chunks share a write, because each direct write waits for the disk.
Status write_chunks(File& file, std::span<const LogChunk> chunks) {
  while (!chunks.empty()) {
    const uint64_t offset = chunks.front().offset;
    std::vector<ByteView> pieces;
    for (uint64_t end = offset; !chunks.empty() && chunks.front().offset == end; chunks = chunks.subspan(1))
      end += pieces.emplace_back(chunks.front().bytes.get_view()).size();
    RETURN_IF_ERROR(file.write_pieces_at(offset, pieces));
  }
  return absl::OkStatus();
}

}  // namespace

Future<Status> LogWriter::write_chunk(LogChunk chunk) {
  const bool starts_file = chunk.offset == 0;
  if (backlog_size_ - (starts_file ? 0 : checkpoint_backlog_size_) >= backlog_limit_) {
    Future<Status> refusal(loop_);
    refusal.set_value(absl::ResourceExhaustedError(
        fmt::format("the disk is too slow: {} bytes are waiting to be written", backlog_size_)));
    return refusal;
  }
  Group& group = get_next_group();
  group.size += chunk.bytes.size();
  backlog_size_ += chunk.bytes.size();
  if (starts_file) {
    group.checkpoint_size += chunk.bytes.size();
    checkpoint_backlog_size_ += chunk.bytes.size();
  }
  const LogChunk& queued = group.chunks_by_file[chunk.file_slice].emplace_back(std::move(chunk));
  return queued.is_deferrable ? start_commit() : flush_chunks();
}

Future<Status> LogWriter::remove_file(int64_t file_slice) {
  get_next_group().removed_files.push_back(file_slice);
  return flush_chunks();
}

Future<Status> LogWriter::flush_chunks() {
  get_next_group().is_flush_requested = true;
  flush_requested_.notify_all();
  return start_commit();
}

Duration LogWriter::get_sync_delay() const {
  return running_group_start_ ? loop_.get_monotonic_time() - *running_group_start_ : 0;
}

LogWriter::Group& LogWriter::get_next_group() {
  if (!next_group_) next_group_ = Group{Future<Status>(loop_), loop_.get_monotonic_time()};
  return *next_group_;
}

Future<Status> LogWriter::start_commit() {
  Future<Status> result = next_group_->result;
  if (!is_committing_) loop_.spawn_task(commit_groups());
  return result;
}

Task<> LogWriter::commit_groups() {
  is_committing_ = true;
  while (next_group_) {
    co_await flush_requested_.wait_until([this] { return next_group_->is_flush_requested; },
                                         kMaxWriteDeferral);
    const Group group = *std::exchange(next_group_, std::nullopt);
    running_group_start_ = group.start;
    std::vector<std::shared_ptr<File>> unlinked_files;
    Status status = co_await run_in_worker(
        loop_, WorkerPool::kLog, [&] { return commit_group(group, unlinked_files); }, completion_);
    if (!unlinked_files.empty()) loop_.spawn_task(close_files(loop_, std::move(unlinked_files)));
    running_group_start_.reset();
    first_error_.Update(status);
    backlog_size_ -= group.size;
    checkpoint_backlog_size_ -= group.checkpoint_size;
    group.result.set_value(std::move(status));
  }
  is_committing_ = false;
}

Status LogWriter::commit_group(const Group& group, std::vector<std::shared_ptr<File>>& unlinked_files) {
  Status status;
  for (const auto& [file_slice, chunks] : group.chunks_by_file) status.Update(write_file(file_slice, chunks));
  for (const int64_t file_slice : group.removed_files) {
    open_files_.erase(file_slice);
    if (large_files_.erase(file_slice) != 0) {
      if (auto file = disk_.open_file(name_.get_path(file_slice), Disk::OpenMode::kExisting); file.ok())
        unlinked_files.push_back(*std::move(file));
    }
    if (const Status removal = disk_.remove_file(name_.get_path(file_slice)); !removal.ok()) {
      spdlog::warn("cannot remove a capture log file: {}", get_message(removal));
    }
  }
  return status;
}

Status LogWriter::write_file(int64_t file_slice, std::span<const LogChunk> chunks) {
  if (!open_files_.contains(file_slice)) {
    if (open_files_.size() == kMaxOpenFiles) open_files_.erase(open_files_.begin());
    ASSIGN_OR_RETURN(open_files_[file_slice],
                     disk_.open_file(name_.get_path(file_slice), Disk::OpenMode::kCreateIfMissing));
  }
  if (chunks.back().offset >= kMinLargeFileSize) large_files_.insert(file_slice);
  File& file = *open_files_[file_slice];
  RETURN_IF_ERROR(write_chunks(file, chunks));
  return file.sync_data();
}

Task<> remove_log(LogWriter& writer, FileSlices files) {
  for (const int64_t file_slice : files) co_await writer.remove_file(file_slice).wait_until_ready();
}

}  // namespace callcap
