#pragma once

#include <netdb.h>

#include <memory>
#include <string>

#include "runtime/tls_socket.h"

namespace callcap {

// Returns the TCP addresses of `host`. Unlike getaddrinfo, it returns as soon as `limit` is reached.
StatusOr<std::shared_ptr<addrinfo>> resolve_host(const std::string& host, int port, const WaitLimit& limit);

}  // namespace callcap
