#pragma once

#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>

#include "base/time.h"
#include "runtime/disk.h"

namespace callcap {

// Keeps the state of the TLS connections at each recent position of the rings, for the next process. That
// needs no sync, because a missing end of the journal gives gaps. A thread of its own writes it, so only
// load_states and wait_for_writes wait for the disk. One thread uses it at a time.
class ConnectionJournal {
 public:
  // Results of TlsDecryptor::save_connections, to apply in order.
  struct States {
    std::vector<Bytes> states;
    Timestamp time = 0;  // Of the last.
  };

  // `disk` must outlive the object.
  explicit ConnectionJournal(Disk& disk) : disk_(disk) {}

  // Returns the states up to `position`, or the latest if the journal lacks that.
  States load_states(std::string_view position);
  // If true, the next state must have all connections.
  bool needs_snapshot(Timestamp time) const;
  void append_state(std::string_view position, Timestamp time, bool is_snapshot, ByteView state);
  void wait_for_writes();

 private:
  struct Write {
    uint64_t file_number = 0;
    uint64_t offset = 0;
    Bytes entry;
  };

  void write_entries(const std::stop_token& stop_token);

  Disk& disk_;
  mutable std::mutex mutex_;  // Guards the members up to `condition_`.
  // Each file starts with a snapshot, and replaces the one before its predecessor.
  uint64_t file_number_ = 0;
  uint64_t file_size_ = 0;  // 0 if the next entry starts a file.
  uint64_t snapshot_size_ = 0;
  Timestamp snapshot_time_ = 0;
  Timestamp retry_time_ = 0;  // After a failed write, no snapshot precedes it.
  std::deque<Write> writes_;
  size_t queued_size_ = 0;
  std::condition_variable_any condition_;
  std::jthread writer_{std::bind_front(&ConnectionJournal::write_entries, this)};
};

}  // namespace callcap
