#pragma once

#include <absl/container/flat_hash_set.h>

#include "split/call_collector.h"
#include "split/split.h"

namespace callcap {

// Writes the dump and the manifest of each finished call.
class CallWriter {
 public:
  // All arguments must outlive the writer.
  CallWriter(const SplitOptions& options, SpillFile& spill_file, SplitReport& report)
      : options_(options), spill_file_(spill_file), report_(report) {}

  // Also frees the fragments of `group`.
  Status write_group(const CallGroup& group, const CoverageTable& coverage, TimeRange input_range);

 private:
  bool is_selected(const pb::Manifest& manifest) const;
  Status write_call(pb::Manifest& manifest, const CallGroup& group);
  Status write_dump(const pb::Manifest& manifest, const CallGroup& group, const std::string& path) const;

  const SplitOptions& options_;
  SpillFile& spill_file_;
  SplitReport& report_;
  absl::flat_hash_set<uint64_t> written_id_hashes_;
};

}  // namespace callcap
