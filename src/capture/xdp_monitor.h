#pragma once

#include <future>

#include "base/file_descriptor.h"
#include "capture/kernel_source.h"
#include "runtime/thread_pool.h"

namespace callcap {

// An XDP program runs before the hook and before packet sockets, and can consume any frame. This class
// reports the time in which an interface or one below it has one as a loss, unless
// KernelSourceOptions::allows_xdp is set.
class XdpMonitor {
 public:
  static constexpr Duration kCheckInterval = 500 * kMillisecond;

  // Call it in the network namespace of the interfaces. `now` is on the clock of the packet source.
  XdpMonitor(const KernelSourceOptions& options, Timestamp now);

  // Adds the loss of the poll that reads from `watermark` at `now`. It does not wait for a check, which needs
  // the kernel's RTNL lock.
  void report_loss(Timestamp watermark, Timestamp now, PollResult& result);

 private:
  // Returns true if an interface has a program, or has had one since the previous check.
  bool check_interfaces();

  const std::vector<std::string> interface_names_;
  const FileDescriptor netlink_;
  const FileDescriptor notifications_;
  std::string reported_interface_;  // Only `check_thread_` uses it while `check_` is valid.
  bool has_program_;
  Timestamp checked_time_;      // The start of the check that gave `has_program_`.
  Timestamp check_start_time_;  // Of the latest check.
  std::future<bool> check_;
  ThreadPool check_thread_{"xdp-check", 1};  // It reads the other members, so it is destroyed first.
};

}  // namespace callcap
