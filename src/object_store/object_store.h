#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "runtime/task.h"

namespace callcap {

// The objects of one cluster. A write is atomic, and later reads and listings show it. Used on the event loop
// only.
class ObjectStore {
 public:
  struct ObjectInfo {
    std::string key;
    uint64_t size = 0;
  };
  // The keys that are at least `first` and less than `end`. No object has the key `first`.
  struct KeyRange {
    std::string first;
    std::string end;
  };
  // Returns the next `size` bytes of an object.
  using PartReader = std::function<Task<StatusOr<SharedBytes>>(size_t size)>;

  virtual ~ObjectStore() = default;

  virtual Task<Status> write_object(std::string key, uint64_t size, PartReader read_part) = 0;
  // Returns exactly `size` bytes, or DataLoss if the object is absent or ends before them.
  virtual Task<StatusOr<SharedBytes>> read_range(std::string key, uint64_t offset, size_t size) = 0;
  virtual Task<StatusOr<std::vector<ObjectInfo>>> list_objects(KeyRange range) = 0;
  // Succeeds if the object is absent.
  virtual Task<Status> delete_object(std::string key) = 0;
  // Frees the parts of unfinished writes, which then fail.
  virtual Task<Status> abort_writes(KeyRange range) = 0;
};

}  // namespace callcap
