#pragma once

#include <functional>
#include <map>
#include <random>

#include "base/time.h"
#include "runtime/disk.h"
#include "simulator/simulated_device.h"

namespace callcap {

// A disk in memory that distinguishes synced from unsynced data. Not thread-safe.
class SimulatedDisk : public Disk {
 public:
  using Snapshot = std::map<std::string, Bytes>;

  explicit SimulatedDisk(uint64_t seed = 0) : random_(seed) {}

  StatusOr<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status remove_file(const std::string& path) override;
  Status rename_file(const std::string& from, const std::string& to) override;
  StatusOr<std::vector<std::string>> list_files(const std::string& directory) override;
  StatusOr<DiskSpace> get_space() override;

  // Keeps a random prefix of each unsynced write. Files that were never synced may disappear, and files
  // removed since the last sync may reappear.
  void lose_power();
  // The content of every file by path. Restoring an empty snapshot erases the disk.
  Snapshot take_snapshot() const;
  void restore_snapshot(const Snapshot& snapshot);
  void flip_bit(const std::string& path, uint64_t bit_index);
  // The size of every file by path.
  std::map<std::string, uint64_t> get_file_sizes() const;
  uint64_t get_used_size() const;

  // Writes that would grow the used size beyond `capacity` fail with ResourceExhausted.
  void set_capacity(uint64_t capacity) { capacity_ = capacity; }
  // Each read and sync adds `latency` to the duration of the job that performs it.
  // No job is delayed beyond the true time `end`.
  void set_latency(Duration latency, Timestamp end = kMaxTimestamp) {
    latency_ = latency;
    latency_end_ = end;
  }
  Timestamp get_latency_end() const { return latency_end_; }
  // Makes jobs also wait for each other, as on a hard disk.
  void serialize_jobs(std::function<Timestamp()> get_time) { get_time_ = std::move(get_time); }
  // Writes then also wait for `device`, which several disks may share.
  void set_device(std::shared_ptr<SimulatedDevice> device) { device_ = std::move(device); }
  // Reads, writes and syncs fail with `error` unless it is OK.
  void set_error(Status error) { error_ = std::move(error); }
  // Returns the latency accumulated since the previous call.
  Duration take_elapsed_time() {
    const Duration duration = std::exchange(elapsed_time_, 0) + std::exchange(device_delay_, 0);
    if (!get_time_ || duration == 0) return duration;
    busy_until_ = std::max(busy_until_, get_time_()) + duration;
    return busy_until_ - get_time_();
  }

 private:
  struct Inode;
  class SimulatedFile;

  std::mt19937_64 random_;
  std::map<std::string, std::shared_ptr<Inode>> files_;
  std::map<std::string, std::shared_ptr<Inode>> removed_files_;
  uint64_t capacity_ = uint64_t{1} << 40;
  Duration latency_ = 500;
  Timestamp latency_end_ = kMaxTimestamp;
  Duration elapsed_time_ = 0;
  std::function<Timestamp()> get_time_;
  Timestamp busy_until_ = 0;
  std::shared_ptr<SimulatedDevice> device_;
  Duration device_delay_ = 0;  // Of the latest write since take_elapsed_time.
  Status error_;
};

}  // namespace callcap
