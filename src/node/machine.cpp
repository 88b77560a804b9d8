#include "node/machine.h"

#include <link.h>
#include <linux/mman.h>
#include <net/if.h>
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
#include <map>

#include "base/file_descriptor.h"
#include "capture/netlink_attributes.h"

extern "C" [[gnu::weak]] int mallctl(const char* name, void* result, size_t* result_size, void* value,
                                     size_t value_size);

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

struct AddressMessage {
  nlmsghdr header;
  ifaddrmsg address;
};

// On a point-to-point link, IFA_ADDRESS is the address of the peer.
std::optional<IpAddress> find_local_address(ByteView attributes) {
  ByteView value = find_attribute(attributes, IFA_LOCAL);
  if (value.empty()) value = find_attribute(attributes, IFA_ADDRESS);
  if (value.size() == 4) return IpAddress::from_ipv4(value.data());
  if (value.size() == 16) return IpAddress::from_ipv6(value.data());
  return std::nullopt;
}

// Returns the addresses by interface index, or Aborted if they changed meanwhile. getifaddrs(3) gives only an
// address's label, which need not contain the name of its interface.
StatusOr<std::multimap<unsigned, IpAddress>> dump_addresses() {
  constexpr char kContext[] = "cannot list the interface addresses";
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const AddressMessage request{{sizeof(AddressMessage), RTM_GETADDR, NLM_F_REQUEST | NLM_F_DUMP}, {}};
  if (netlink.get() < 0 || send(netlink.get(), &request, sizeof(request), 0) < 0)
    return make_system_error(errno, kContext);
  std::multimap<unsigned, IpAddress> addresses;
  for (Bytes buffer(32 << 10);;) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(netlink.get(), buffer.data(), buffer.size(), 0));
    if (size < 0) return make_system_error(errno, kContext);
    for (ByteView messages = ByteView(buffer).first(size); !messages.empty();) {
      const auto header = load_unaligned<nlmsghdr>(messages.data());
      const ByteView body = messages.first(header.nlmsg_len).subspan(sizeof(header));
      messages = messages.subspan(NLMSG_ALIGN(header.nlmsg_len));
      if (header.nlmsg_flags & NLM_F_DUMP_INTR) return absl::AbortedError(kContext);
      if (header.nlmsg_type == NLMSG_DONE || header.nlmsg_type == NLMSG_ERROR) {
        if (const int error = load_unaligned<int>(body.data()); error < 0)
          return make_system_error(-error, kContext);
        return addresses;
      }
      if (const std::optional<IpAddress> address = find_local_address(body.subspan(sizeof(ifaddrmsg))))
        addresses.emplace(load_unaligned<ifaddrmsg>(body.data()).ifa_index, *address);
    }
  }
}

}  // namespace

std::string get_host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

StatusOr<std::set<IpAddress>> list_interface_addresses(const std::vector<std::string>& interface_names) {
  constexpr int kMaxAttemptCount = 10;
  StatusOr<std::multimap<unsigned, IpAddress>> dump = dump_addresses();
  for (int attempt = 1; attempt < kMaxAttemptCount && absl::IsAborted(dump.status()); ++attempt)
    dump = dump_addresses();
  RETURN_IF_ERROR(dump.status());
  std::set<IpAddress> addresses;
  for (const std::string& name : interface_names) {
    for (auto [entry, end] = dump->equal_range(if_nametoindex(name.c_str())); entry != end; ++entry) {
      if (!entry->second.is_host_scoped()) addresses.insert(entry->second);
    }
  }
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

uint64_t get_heap_size() {
  if (!mallctl) return 0;
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));  // Refreshes the statistics.
  size_t heap_size = 0;
  size_t result_size = sizeof(heap_size);
  mallctl("stats.allocated", &heap_size, &result_size, nullptr, 0);
  return heap_size;
}

uint64_t get_memory_share(const std::filesystem::path& root) {
  uint64_t share = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize() / 4;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    for (std::filesystem::path group = line.substr(3);; group = group.parent_path()) {
      if (uint64_t limit = 0;
          std::ifstream(root / "sys/fs/cgroup" / group.relative_path() / "memory.max") >> limit)
        share = std::min(share, limit / 3 * 2);
      if (!group.has_relative_path()) break;
    }
  }
  return share;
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
