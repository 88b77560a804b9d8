#include "node/machine.h"

#include <ifaddrs.h>
#include <link.h>
#include <linux/mman.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/file_descriptor.h"

namespace callcap {
namespace {

// Kernels and file systems without huge pages for files refuse the advice.
int collapse_code_pages(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  constexpr uintptr_t kPageMask = (uintptr_t{2} << 20) - 1;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t start = (address + kPageMask) & ~kPageMask;
    const uintptr_t end = (address + segment.p_memsz) & ~kPageMask;
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) && start < end)
      madvise(std::bit_cast<void*>(start), end - start, MADV_COLLAPSE);
  }
  return 1;  // Stops after the first object, which is the executable.
}

}  // namespace

std::string get_host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

StatusOr<std::set<IpAddress>> list_interface_addresses(const std::vector<std::string>& interface_names) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return make_system_error(errno, "cannot list the interface addresses");
  std::set<IpAddress> addresses;
  for (const ifaddrs* entry = first; entry; entry = entry->ifa_next) {
    const std::string_view label = entry->ifa_name;  // An IPv4 alias has the form "eth0:1".
    if (!entry->ifa_addr || std::ranges::count(interface_names, label.substr(0, label.find(':'))) == 0)
      continue;
    if (entry->ifa_addr->sa_family == AF_INET) {
      const in_addr& address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr;
      addresses.insert(IpAddress::from_ipv4(reinterpret_cast<const uint8_t*>(&address)));
    } else if (entry->ifa_addr->sa_family == AF_INET6) {
      addresses.insert(
          IpAddress::from_ipv6(reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr)->sin6_addr.s6_addr));
    }
  }
  freeifaddrs(first);
  std::erase_if(addresses, [](const IpAddress& address) { return address.is_host_scoped(); });
  return addresses;
}

Duration get_process_cpu_time() {
  static_assert(CLOCKS_PER_SEC == kSecond);
  return std::clock();
}

uint64_t get_resident_memory_size() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  uint64_t shared_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count >> shared_page_count;
  return (resident_page_count - shared_page_count) * getpagesize();
}

void configure_process() {
  dl_iterate_phdr(collapse_code_pages, nullptr);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  std::signal(SIGPIPE, SIG_IGN);
  umask(0077);
}

void notify_service_manager() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (!path) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  constexpr std::string_view kMessage = "READY=1";
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.get(), kMessage.data(), kMessage.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path_size);
}

}  // namespace callcap
