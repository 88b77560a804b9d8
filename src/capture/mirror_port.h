#pragma once

#include "capture/kernel_source.h"

namespace callcap {

// Presents the frames of mirror ports as the machine with `options.mirrored_addresses` observed them: only
// its own, as ingress or egress. It keeps the interfaces in promiscuous mode, and reports a loss whenever one
// may have missed a frame. `source` captures `options.interface_names`. Needs CAP_NET_ADMIN and CAP_NET_RAW.
StatusOr<std::unique_ptr<PacketSource>> open_mirror_port(std::unique_ptr<PacketSource> source,
                                                         const KernelSourceOptions& options);

}  // namespace callcap
