#include "tls/connection_journal.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "fragment/byte_stream.h"

namespace callcap {
namespace {

// Each entry is a checksum and a sized body, which starts with an EntryHeader.
struct EntryHeader {
  uint64_t file_number = 0;
  uint64_t position_hash = 0;
  Timestamp time = 0;
};

// The seed of the checksum, so that the entries of another format are ignored.
constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kFileCount = 2;
constexpr uint64_t kMinFileSize = 4 << 20;
constexpr uint64_t kFileToSnapshotRatio = 4;
// Exceeds the age of the position from which a restarted sniffer reads.
constexpr Duration kMinFileDuration = 30 * kSecond;
constexpr Duration kRetryDelay = kSecond;
constexpr size_t kMaxQueuedSize = size_t{64} << 20;

std::string get_path(uint64_t file_number) {
  return fmt::format("tls-connections.{}", file_number % kFileCount);
}

}  // namespace

void ConnectionJournal::wait_for_writes() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return queued_size_ == 0; });
}

ConnectionJournal::States ConnectionJournal::load_states(std::string_view position) {
  wait_for_writes();
  const std::lock_guard lock(mutex_);
  States best;
  std::pair<bool, uint64_t> best_rank;  // Whether it has `position`, and its file number.
  uint64_t last_file_number = 0;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const SharedBytes content = read_file(disk_, get_path(index)).value_or(SharedBytes());
    std::vector<Bytes> states;
    EntryHeader last_header;
    size_t used_count = 0;
    bool has_position = false;
    for (ByteReader entries(content.get_view()); !entries.get_remaining().empty();) {
      const auto checksum = entries.read_fixed<uint32_t>();
      ByteReader body(entries.read_sized_bytes());
      if (entries.has_failed() || checksum != compute_crc32c(body.get_remaining(), kFormatVersion)) break;
      const auto header = body.read_fixed<EntryHeader>();
      states.emplace_back(body.get_remaining().begin(), body.get_remaining().end());
      const bool is_at_position = !position.empty() && header.position_hash == hash_text(position);
      if (has_position && !is_at_position) continue;
      has_position = is_at_position;
      last_header = header;
      used_count = states.size();
    }
    last_file_number = std::max(last_file_number, last_header.file_number);
    if (std::pair(has_position, last_header.file_number) <= best_rank) continue;
    best_rank = {has_position, last_header.file_number};
    states.resize(used_count);
    best = {std::move(states), last_header.time};
  }
  // The next file is the newest, and does not replace the one that was used.
  file_number_ = last_file_number + (last_file_number - best_rank.second) % kFileCount;
  file_size_ = 0;
  return best;
}

bool ConnectionJournal::needs_snapshot(Timestamp time) const {
  const std::lock_guard lock(mutex_);
  if (file_size_ == 0) return queued_size_ == 0 && time >= retry_time_;
  return file_size_ > std::max(kMinFileSize, kFileToSnapshotRatio * snapshot_size_) &&
         time > snapshot_time_ + kMinFileDuration;
}

void ConnectionJournal::append_state(std::string_view position, Timestamp time, bool is_snapshot,
                                     ByteView state) {
  const std::lock_guard lock(mutex_);
  if (is_snapshot) {
    ++file_number_;
    file_size_ = 0;
    snapshot_size_ = state.size();
    snapshot_time_ = time;
  } else if (file_size_ == 0 || queued_size_ > kMaxQueuedSize) {
    // While the disk stalls, the journal ends. It continues with a snapshot.
    file_size_ = 0;
    return;
  }
  Bytes body;
  ByteWriter(body).write_fixed(EntryHeader{file_number_, hash_text(position), time});
  ByteWriter(body).write_bytes(state);
  Bytes& entry = writes_.emplace_back(Write{file_number_, file_size_}).entry;
  ByteWriter(entry).write_fixed(compute_crc32c(body, kFormatVersion));
  ByteWriter(entry).write_sized_bytes(body);
  file_size_ += entry.size();
  queued_size_ += entry.size();
  condition_.notify_all();
}

void ConnectionJournal::write_entries(const std::stop_token& stop_token) {
  std::shared_ptr<File> file;
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [&] { return !writes_.empty(); })) {
    const Write write = std::move(writes_.front());
    writes_.pop_front();
    lock.unlock();
    if (write.offset == 0)
      file = disk_.open_file(get_path(write.file_number), Disk::OpenMode::kCreateIfMissing).value_or(nullptr);
    const bool is_attempted = file || write.offset == 0;
    if (file && ((write.offset == 0 && !file->truncate_to(0).ok()) ||
                 !file->write_at(write.offset, write.entry).ok()))
      file = nullptr;
    lock.lock();
    if (is_attempted && !file && write.file_number == file_number_) {
      // The journal continues with a snapshot. One that failed is repeated in its file, so the other stays.
      file_size_ = 0;
      file_number_ -= write.offset == 0;
      retry_time_ = snapshot_time_ + kRetryDelay;
    }
    queued_size_ -= write.entry.size();
    condition_.notify_all();
  }
}

}  // namespace callcap
