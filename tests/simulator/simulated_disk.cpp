#include "simulator/simulated_disk.h"

#include <algorithm>
#include <atomic>

namespace callcap {

struct SimulatedDisk::Inode {
  struct UnsyncedWrite {
    uint64_t offset = 0;
    uint64_t size = 0;
    Bytes previous_content;  // Shorter than `size` if the write extended the file.
  };

  Bytes content;
  std::vector<UnsyncedWrite> unsynced_writes;
  uint64_t synced_size = 0;
  bool is_entry_synced = false;
  uint64_t number = allocate_number();  // Unique among all disks.

  static uint64_t allocate_number() {
    static std::atomic<uint64_t> count;
    return ++count;
  }
};

class SimulatedDisk::SimulatedFile : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  StatusOr<SharedBytes> read_at(uint64_t offset, size_t size) override {
    disk_.elapsed_time_ += disk_.latency_;
    RETURN_IF_ERROR(disk_.error_);
    return SharedBytes(copy_range(offset, size));
  }

  Status write_pieces_at(uint64_t offset, std::span<const ByteView> pieces) override {
    RETURN_IF_ERROR(disk_.error_);
    uint64_t size = 0;
    for (const ByteView piece : pieces) size += piece.size();
    Bytes& content = inode_->content;
    const uint64_t file_size = std::max(content.size(), offset + size);
    if (file_size > content.size() && disk_.get_used_size() + file_size - content.size() > disk_.capacity_) {
      return absl::ResourceExhaustedError("No space left on device");
    }
    if (disk_.device_) disk_.device_delay_ = disk_.device_->queue_transfer(size);
    inode_->unsynced_writes.push_back({offset, size, copy_range(offset, size)});
    content.resize(file_size);
    auto output = content.begin() + offset;
    for (const ByteView piece : pieces) output = std::copy(piece.begin(), piece.end(), output);
    return absl::OkStatus();
  }

  Status sync_data() override {
    disk_.elapsed_time_ += disk_.latency_;
    RETURN_IF_ERROR(disk_.error_);
    inode_->unsynced_writes.clear();
    inode_->synced_size = inode_->content.size();
    inode_->is_entry_synced = true;
    disk_.removed_files_.clear();
    return absl::OkStatus();
  }

  Status truncate_to(uint64_t size) override {
    RETURN_IF_ERROR(disk_.error_);
    inode_->content.resize(size);
    inode_->synced_size = std::min(inode_->synced_size, size);
    return absl::OkStatus();
  }

  StatusOr<uint64_t> get_size() override { return inode_->content.size(); }
  StatusOr<FileIdentity> get_identity() override {
    return FileIdentity{.inode = inode_->number, .change_time_ns = static_cast<int64_t>(inode_->number)};
  }

 private:
  Bytes copy_range(uint64_t offset, uint64_t size) const {
    const Bytes& content = inode_->content;
    return {content.begin() + std::min(offset, content.size()),
            content.begin() + std::min(offset + size, content.size())};
  }

  SimulatedDisk& disk_;
  std::shared_ptr<Inode> inode_;
};

StatusOr<std::shared_ptr<File>> SimulatedDisk::open_file(const std::string& path, OpenMode mode) {
  if (!files_.contains(path)) {
    if (mode == OpenMode::kExisting) return absl::NotFoundError("cannot open " + path);
    files_[path] = std::make_shared<Inode>();
  }
  return std::make_shared<SimulatedFile>(*this, files_[path]);
}

Status SimulatedDisk::remove_file(const std::string& path) {
  removed_files_.insert(files_.extract(path));
  return absl::OkStatus();
}

Status SimulatedDisk::rename_file(const std::string& from, const std::string& to) {
  RETURN_IF_ERROR(error_);
  const auto entry = files_.extract(from);
  if (!entry) return absl::NotFoundError("cannot rename " + from);
  entry.mapped()->is_entry_synced = true;
  files_[to] = entry.mapped();
  return absl::OkStatus();
}

StatusOr<std::vector<std::string>> SimulatedDisk::list_files(const std::string& directory) {
  const std::string prefix = directory.empty() || directory.ends_with('/') ? directory : directory + "/";
  std::vector<std::string> names;
  for (auto file = files_.lower_bound(prefix); file != files_.end() && file->first.starts_with(prefix);
       ++file) {
    if (file->first.find('/', prefix.size()) == std::string::npos)
      names.push_back(file->first.substr(prefix.size()));
  }
  return names;
}

StatusOr<DiskSpace> SimulatedDisk::get_space() {
  return DiskSpace{capacity_, capacity_ - std::min(capacity_, get_used_size())};
}

void SimulatedDisk::lose_power() {
  if (random_() % 2 == 0) files_.merge(removed_files_);
  removed_files_.clear();
  std::erase_if(files_,
                [this](const auto& file) { return !file.second->is_entry_synced && random_() % 2 == 0; });
  for (const auto& [path, inode] : files_) {
    Bytes& content = inode->content;
    for (auto write = inode->unsynced_writes.rbegin(); write != inode->unsynced_writes.rend(); ++write) {
      write->previous_content.resize(write->size);
      const uint64_t kept_size = random_() % 2 == 0 ? 0 : random_() % (write->size + 1);
      for (uint64_t index = kept_size; index < write->size && write->offset + index < content.size();
           ++index) {
        content[write->offset + index] = write->previous_content[index];
      }
    }
    content.resize(inode->synced_size + random_() % (content.size() - inode->synced_size + 1));
    inode->unsynced_writes.clear();
    inode->synced_size = content.size();
    inode->is_entry_synced = true;
  }
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [path, inode] : files_) snapshot[path] = inode->content;
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  files_.clear();
  removed_files_.clear();
  for (const auto& [path, content] : snapshot)
    files_[path] = std::make_shared<Inode>(Inode{content, {}, content.size(), true});
}

void SimulatedDisk::flip_bit(const std::string& path, uint64_t bit_index) {
  files_.at(path)->content.at(bit_index / 8) ^= 1 << (bit_index % 8);
}

std::map<std::string, uint64_t> SimulatedDisk::get_file_sizes() const {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [path, inode] : files_) sizes[path] = inode->content.size();
  return sizes;
}

uint64_t SimulatedDisk::get_used_size() const {
  uint64_t size = 0;
  for (const auto& [path, inode] : files_) size += inode->content.size();
  return size;
}

}  // namespace callcap
