#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "base/file_descriptor.h"

namespace callcap {

// Tells the hooks of the nodes in one network namespace from other programs, which may hide packets. Reading
// a program's name needs CAP_SYS_ADMIN, so each node binds an abstract socket address per program instead.
// Both functions must run in the network namespace of the interfaces.
class PassivePrograms {
 public:
  // The announcement lasts as long as this object.
  void announce_program(uint32_t program_id);
  // True if a running node announces `program_id`, or did so at an earlier call.
  bool contains_program(uint32_t program_id);

 private:
  std::vector<FileDescriptor> announcements_;
  absl::flat_hash_set<uint32_t> known_ids_;
};

}  // namespace callcap
