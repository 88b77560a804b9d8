#pragma once

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace callcap {

// Sends one rtnetlink message, and returns the messages of its reply or dump, each with its header.
StatusOr<std::vector<Bytes>> send_netlink_request(const FileDescriptor& netlink, ByteView request);

}  // namespace callcap
