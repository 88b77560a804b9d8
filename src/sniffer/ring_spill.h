#pragma once

#include <deque>

#include "base/packet_source.h"
#include "runtime/disk.h"

namespace callcap {

// A poll whose packets were copied out of the rings. Observation times are monotonic.
struct BufferedPoll {
  std::string start_position;  // The PollResult::position of the previous poll.
  Timestamp until = 0;
  PollResult result;
  std::vector<Observation> observations;
  std::vector<SharedBytes> frames;

  // The bytes of the observations and their frames.
  size_t get_size() const;
};

// Keeps the polls whose ring space was released before they were logged, for the next process. The file needs
// no sync, because the rings do not outlive the kernel either. The methods block and ignore disk errors.
class RingSpill {
 public:
  // `disk` must outlive the object.
  explicit RingSpill(Disk& disk) : disk_(&disk) {}

  // Returns the consecutive polls after the ring `position` that an earlier process appended, and keeps them
  // in the file. Without this call, the first appended poll replaces the file's content.
  std::deque<BufferedPoll> load_polls(std::string position);
  void append_poll(const BufferedPoll& poll);
  void remove_file();

 private:
  Disk* disk_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
  bool has_failed_ = false;
};

}  // namespace callcap
