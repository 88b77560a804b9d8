#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <future>

#include "runtime/thread_pool.h"
#include "split/call_collector.h"
#include "split/split.h"

namespace callcap {

// Writes the dump and the manifest of each finished call, on other threads. One thread calls its methods.
class CallWriter {
 public:
  // All arguments must outlive the writer.
  CallWriter(const SplitOptions& options, SpillFile& spill_file, SplitReport& report)
      : options_(options), spill_file_(spill_file), report_(report) {}

  void queue_group(CallGroup group, const CoverageTable& coverage, TimeRange input_range);
  // Waits until the first queued group is written, counts its calls and frees its fragments.
  Status finish_group();
  size_t get_queued_count() const { return queue_.size(); }
  bool has_written_group() const {
    return !queue_.empty() &&
           queue_.front().result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

 private:
  static constexpr size_t kMaxThreadCount = 4;

  struct QueuedGroup {
    CallGroup::Fragments fragments;
    std::vector<pb::Manifest> manifests;
    std::future<Status> result;
  };

  bool is_selected(const pb::Manifest& manifest) const;
  Status write_call(const pb::Manifest& manifest, const CallGroup::Fragments& fragments) const;
  Status write_dump(const pb::Manifest& manifest, const CallGroup::Fragments& spilled,
                    const std::string& path) const;

  const SplitOptions& options_;
  SpillFile& spill_file_;
  SplitReport& report_;
  absl::flat_hash_set<uint64_t> written_id_hashes_;
  std::deque<QueuedGroup> queue_;
  // Last, because its destructor waits for the jobs that use the other members.
  ThreadPool threads_{"dumps", std::min(kMaxThreadCount, get_cpu_count())};
};

}  // namespace callcap
