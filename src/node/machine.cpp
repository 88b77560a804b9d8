#include "node/machine.h"

#include <ifaddrs.h>
#include <netinet/in.h>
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
