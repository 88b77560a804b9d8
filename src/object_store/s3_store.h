#pragma once

#include <memory>

#include "object_store/object_store.h"
#include "object_store/s3_options.h"
#include "runtime/event_loop.h"

namespace callcap {

// Sends no request. The keys get a prefix from `cluster_id`, so that clusters can share a URL. The result
// must be destroyed after `loop` has stopped.
StatusOr<std::unique_ptr<ObjectStore>> open_s3_store(EventLoop& loop, const S3Options& options,
                                                     uint64_t cluster_id);

// Tries each operation that a reader needs, and with `is_writer` all of them, on the object `key`.
Task<Status> check_access(ObjectStore& store, std::string key, bool is_writer);

}  // namespace callcap
