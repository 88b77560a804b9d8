#pragma once

#include "base/address.h"
#include "base/file_descriptor.h"
#include "base/status.h"

// Non-blocking TCP sockets for RPC.
namespace callcap {

StatusOr<FileDescriptor> open_listener(const Endpoint& endpoint);
// Returns before the connection is established.
StatusOr<FileDescriptor> start_connection(const Endpoint& destination);
// Returns an invalid descriptor and sets errno on failure.
FileDescriptor accept_connection(int listener);
uint16_t get_local_port(int socket);

}  // namespace callcap
