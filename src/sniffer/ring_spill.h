#pragma once

#include <deque>

#include "base/packet_source.h"
#include "runtime/disk.h"

namespace callcap {

// A poll whose packets were copied out of the rings. Observation times are monotonic.
struct BufferedPoll {
  Timestamp until = 0;
  PollResult result;
  std::vector<Observation> observations;
  std::vector<SharedBytes> frames;
};

// Keeps the polls whose ring space was released before they were logged, for the next process. The file needs
// no sync, because the rings do not outlive the kernel either. The methods block and ignore disk errors.
class RingSpill {
 public:
  // The first appended poll follows the ring `position`. `disk` must outlive the object.
  RingSpill(Disk& disk, std::string position) : disk_(&disk), position_(std::move(position)) {}

  // Returns the polls that an earlier process appended after that position. Later polls follow them.
  std::deque<BufferedPoll> load_polls();
  void append_poll(const BufferedPoll& poll);

  static void remove_file(Disk& disk);

 private:
  Disk* disk_;
  std::string position_;  // After the last poll.
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
  bool has_failed_ = false;
};

}  // namespace callcap
