#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace callcap {

// Identifies the namespace at `path` for as long as a socket refers to it. Returns 0 if there is none.
uint64_t get_namespace_id(const std::filesystem::path& path);

// Keeps the calling thread in another network namespace. The same thread must destroy it.
class NetworkNamespaceScope {
 public:
  // `path` is a file such as /run/netns/NAME. Needs CAP_SYS_ADMIN. Does nothing if `path` is empty.
  static StatusOr<NetworkNamespaceScope> enter_namespace(const std::filesystem::path& path);

  NetworkNamespaceScope(NetworkNamespaceScope&&) = default;
  ~NetworkNamespaceScope();

 private:
  explicit NetworkNamespaceScope(FileDescriptor original) : original_(std::move(original)) {}

  FileDescriptor original_;
};

}  // namespace callcap
