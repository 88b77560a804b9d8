#pragma once

#include <future>
#include <string>
#include <vector>

#include "capture/interface_usage.h"
#include "capture/kernel_source.h"
#include "capture/passive_programs.h"
#include "capture/pin_directory.h"
#include "runtime/thread_pool.h"

namespace callcap {

// Keeps the hook in first position on a node's interfaces, and advances SharedState::attached_since_ns
// whenever it was missing from one or behind a program that can hide packets.
class HookAttachments {
 public:
  // The removal of a tcx link sends no notification. The interval is shorter than the engine's attribution
  // delay.
  static constexpr uint64_t kVerificationIntervalNs = 1'000'000'000;
  static constexpr std::chrono::milliseconds kPeriodicCheckTimeout{500};

  // `pinned` must outlive the object.
  HookAttachments(const PinnedMaps& pinned, const KernelSourceOptions& options)
      : maps_(pinned.maps),
        media_shard_size_(get_media_shard_size(pinned.ring_sizes)),
        state_(*pinned.state),
        options_(options) {}

  // Attaches this binary's program to the configured interfaces, and detaches the hook from all other
  // interfaces.
  Status attach_interfaces();
  // Attaches the hook again where it is missing. On finding a new detachment, returns the time of the
  // previous verification, since which the hook may have been missing. Verification needs the kernel's
  // global RTNL lock, which unrelated work can hold for minutes. Unless one of the node's interfaces has
  // changed, this function stops waiting for it after a timeout, and a later call returns the result.
  std::optional<uint64_t> verify_attachments();
  // The interface has carried a packet at `time_ns`.
  void record_traffic(size_t interface_index, uint64_t time_ns) {
    usage_.record_traffic(interface_index, time_ns);
  }
  // Call it after reading the rings, whose backlog can show that a missing interface was in use.
  void verify_unused_interfaces();
  // True while the hook is missing from an interface, even if that loses no packet.
  bool is_incomplete() const { return is_detached_ || lacks_unused_interface_; }

 private:
  struct Attachment {
    size_t interface_index = 0;
    bool is_egress = false;
    int ifindex = 0;
    FileDescriptor program;  // Loaded when first needed.
  };

  StatusOr<size_t> find_or_add_interface(const CaptureInterface& interface);
  Status add_attachments(const std::string& interface_name);
  Status attach_program(Attachment& attachment);
  // Ignores a missing interface that was unused before its removal, unless all are missing.
  Status attach_programs();
  // An interface that takes a configured name can carry packets before the hook is attached to it.
  void record_new_link(int ifindex, std::string_view name);
  // True if the program is attached, and only passive programs precede it. Fails if it lacks resources.
  StatusOr<bool> is_active(const Attachment& attachment);
  // Returns true if a notification may concern the node's interfaces.
  bool drain_notifications();
  bool has_periodic_check_failed(uint64_t now_ns);

  const HookMaps& maps_;
  const uint32_t media_shard_size_;
  hook::SharedState& state_;
  KernelSourceOptions options_;
  std::vector<Attachment> attachments_;
  FileDescriptor notifications_;
  PassivePrograms passive_programs_;         // Only `check_thread_` uses it while `periodic_check_` is valid.
  std::vector<uint32_t> added_program_ids_;  // Of the competing tc filters added since the last verification.
  InterfaceUsage usage_;
  bool is_detached_ = false;
  bool lacks_unused_interface_ = false;
  uint64_t verified_ns_ = 0;
  uint64_t check_start_ns_ = 0;
  std::future<Status> periodic_check_;        // OK if all programs are active.
  ThreadPool check_thread_{"hook-check", 1};  // It reads the other members, so it is destroyed first.
};

// Fails unless every interface exists and has a supported link type.
Status validate_interfaces(const std::vector<std::string>& interface_names);

// Returns every interface that ring records can name, indexed by RecordHeader::interface_index.
std::vector<CaptureInterface> get_recorded_interfaces(const hook::SharedState& state);

// Reads the clock of the hook.
uint64_t get_monotonic_time_ns();

}  // namespace callcap
