#pragma once

#include "runtime/event_loop.h"
#include "sniffer/ring_spill.h"

namespace callcap {

// Runs the operations of a RingSpill in order and in the background, so that capture does not wait for the
// disk. Used on the event loop only, and destroyed after the loop has stopped.
class SpillWriter {
 public:
  // Polls beyond `size_limit` bytes, queued or in the file, are not written. A crash then gives a gap.
  SpillWriter(EventLoop& loop, RingSpill spill, size_t size_limit)
      : loop_(loop), spill_(std::move(spill)), size_limit_(size_limit) {}

  void append_polls(std::vector<BufferedPoll> polls);
  // Call it when the log has all appended polls.
  void remove_file();

 private:
  Task<> run_operations();

  EventLoop& loop_;
  RingSpill spill_;  // Used by the job of run_operations only.
  const size_t size_limit_;
  std::vector<BufferedPoll> queued_polls_;
  size_t size_ = 0;  // Of the polls that were appended since remove_file.
  bool may_have_file_ = true;
  bool is_removal_queued_ = false;  // It precedes `queued_polls_`.
  bool is_running_ = false;
};

}  // namespace callcap
