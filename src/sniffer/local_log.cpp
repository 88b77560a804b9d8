#include "sniffer/local_log.h"

#include <spdlog/spdlog.h>

#include "fragment/fragment.h"

namespace callcap {

// Nothing needs the result of a write before the next poll.
LocalLog::LocalLog(EventLoop& loop, Disk& disk, uint64_t incarnation,
                   const std::map<int64_t, uint64_t>& file_sizes, size_t backlog_limit)
    : loop_(loop),
      writer_(loop, disk, {kLocalLogDirectory, incarnation}, backlog_limit, JobCompletion::kDeferred),
      backlog_limit_(backlog_limit) {
  for (const auto& [file_slice, size] : file_sizes) {
    files_[file_slice] = {.size = size, .synced_size = size};
    size_ += size;
  }
}

void LocalLog::start_file(int64_t file_slice) {
  if (!files_.empty()) files_.rbegin()->second.unwritten_chunks.clear();
  unwritten_size_ = 0;
  files_.try_emplace(file_slice);
}

void LocalLog::fail_current_file(Status status, SharedBytes content) {
  auto& [file_slice, file] = *files_.rbegin();
  file.has_failed = true;
  write_status_ = std::move(status);
  if (content.empty()) return;
  file.synced_size = 0;
  retain_chunk({file_slice, 0, std::move(content)});
}

// A file that has failed ends with its slice.
void LocalLog::retain_chunk(const LogChunk& chunk) {
  auto& [file_slice, file] = *files_.rbegin();
  if (chunk.file_slice != file_slice || unwritten_size_ >= backlog_limit_) return;
  unwritten_size_ += chunk.bytes.size();
  file.unwritten_chunks.push_back({file_slice, chunk.offset, chunk.bytes});
}

LocalLog::PendingWrite LocalLog::append_batch(SharedBytes batch, bool is_deferrable) {
  auto& [file_slice, file] = *files_.rbegin();
  PendingWrite write{{file_slice, file.size, std::move(batch), is_deferrable}, Future<Status>(loop_)};
  file.size += write.chunk.bytes.size();
  size_ += write.chunk.bytes.size();
  if (!file.has_failed && size_ > disk_limit_ && get_disk_size() + write.chunk.bytes.size() > disk_limit_) {
    file.has_failed = true;
    write_status_ = absl::ResourceExhaustedError(
        fmt::format("the disk is full: it has space for only {} MiB of capture log", disk_limit_ >> 20));
  }
  if (file.has_failed) {
    write.result.set_value(write_status_);
    retain_chunk(write.chunk);
    return write;
  }
  write.result = writer_.write_chunk(write.chunk);
  if (write.result.is_ready()) {
    file.has_failed = true;
    write_status_ = write.result.get_value();
    retain_chunk(write.chunk);
    return write;
  }
  pending_writes_.push_back(write);
  if (pending_writes_.size() == 1) loop_.spawn_task(track_writes());
  return write;
}

Task<> LocalLog::track_writes() {
  for (; !pending_writes_.empty(); pending_writes_.pop_front()) {
    const PendingWrite& write = pending_writes_.front();
    co_await write.result.wait_until_ready();
    const auto entry = files_.find(write.chunk.file_slice);
    if (entry == files_.end()) continue;
    FileState& file = entry->second;
    if (const Status& status = write.result.get_value(); !status.ok()) {
      if (write_status_.ok()) spdlog::error("cannot write the capture log: {}", get_message(status));
      file.has_failed = true;
      write_status_ = status;
    } else if (file.synced_size == write.chunk.offset) {
      file.synced_size += write.chunk.bytes.size();
      if (!files_.rbegin()->second.has_failed) write_status_ = status;
      continue;
    }
    retain_chunk(write.chunk);
  }
}

void LocalLog::remove_files(Timestamp published_time, uint64_t size_limit, std::string_view node) {
  while (files_.size() > 1) {
    const auto oldest = files_.begin();
    if (get_slice_start(std::next(oldest)->first) > published_time) {
      if (size_ <= size_limit) return;
      spdlog::error(
          "the capture log exceeds {} bytes: discarding the unpublished file of {} that starts at {}",
          size_limit, node, format_time(get_slice_start(oldest->first)));
    }
    writer_.remove_file(oldest->first);
    size_ -= oldest->second.size;
    files_.erase(oldest);
  }
}

uint64_t LocalLog::get_disk_size() const {
  uint64_t size = get_backlog_size();
  for (const auto& [file_slice, file] : files_) size += file.synced_size;
  return size;
}

FileSlices LocalLog::get_file_slices() const {
  FileSlices slices;
  for (const auto& [file_slice, file] : files_) slices.insert(file_slice);
  return slices;
}

Task<> LocalLog::wait_for_pending_writes() {
  if (!pending_writes_.empty()) co_await pending_writes_.back().result.wait_until_ready();
}

}  // namespace callcap
