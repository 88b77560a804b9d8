#pragma once

#include "capture/kernel_source.h"

namespace callcap {

// Captures with AF_PACKET sockets, for kernels that cannot load the hook. Its rings end with the source, and
// it has no per-call filters. Needs CAP_NET_RAW.
StatusOr<std::unique_ptr<PacketSource>> open_socket_source(const KernelSourceOptions& options);

}  // namespace callcap
