#include "client/host_resolver.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

namespace callcap {
namespace {

using Addresses = StatusOr<std::shared_ptr<addrinfo>>;

Addresses get_addresses(const std::string& host, int port, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &addresses))
    return absl::UnavailableError(gai_strerror(error));
  return std::shared_ptr<addrinfo>(addresses, freeaddrinfo);
}

}  // namespace

Addresses resolve_host(const std::string& host, int port, const WaitLimit& limit) {
  if (Addresses addresses = get_addresses(host, port, AI_NUMERICHOST); addresses.ok()) return addresses;
  const auto completion_event = std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC));
  if (!completion_event->is_valid()) return make_system_error(errno, "eventfd");
  std::promise<Addresses> promise;
  std::future<Addresses> result = promise.get_future();
  // getaddrinfo cannot be interrupted, so its thread owns all that it uses and may outlive this call.
  std::thread([host, port, completion_event, promise = std::move(promise)]() mutable {
    promise.set_value(get_addresses(host, port, 0));
    eventfd_write(completion_event->get(), 1);
  }).detach();
  RETURN_IF_ERROR(wait_for_socket(completion_event->get(), POLLIN, limit));
  return result.get();
}

}  // namespace callcap
