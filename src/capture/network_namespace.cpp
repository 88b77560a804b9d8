#include "capture/network_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

namespace callcap {

uint64_t get_namespace_id(const std::filesystem::path& path) {
  struct stat attributes{};
  return !path.empty() && stat(path.c_str(), &attributes) == 0 ? attributes.st_ino : 0;
}

StatusOr<NetworkNamespaceScope> NetworkNamespaceScope::enter_namespace(const std::filesystem::path& path) {
  if (path.empty()) return NetworkNamespaceScope(FileDescriptor());
  FileDescriptor original(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  const FileDescriptor target(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!original.is_valid() || !target.is_valid() || setns(target.get(), CLONE_NEWNET) != 0) {
    return make_system_error(errno, "cannot enter the network namespace " + path.string());
  }
  return NetworkNamespaceScope(std::move(original));
}

NetworkNamespaceScope::~NetworkNamespaceScope() {
  if (original_.is_valid()) CALLCAP_CHECK(setns(original_.get(), CLONE_NEWNET) == 0);
}

}  // namespace callcap
