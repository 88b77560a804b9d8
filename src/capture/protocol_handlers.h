#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace callcap {

// Returns the EtherType by which the kernel selects the handler of an Ethernet frame.
uint16_t get_handler_type(ByteView frame);

// The kernel counts a frame in an interface's rx_dropped if it was lost, but also if no protocol handles it.
// This class gives an interface handlers that discard their frames, so that the counter shows only losses.
class ProtocolHandlers {
 public:
  // The control protocols that switches send, the encapsulations that callcap decodes, and IPv6, which a
  // kernel can lack.
  static std::set<uint16_t> list_common_types();

  explicit ProtocolHandlers(std::filesystem::path network_namespace)
      : network_namespace_(std::move(network_namespace)) {}

  // Adds the handlers of `types` that the interface `ifindex` lacks, and removes those of another interface.
  // Needs CAP_NET_RAW.
  Status add_handlers(int ifindex, const std::set<uint16_t>& types);

 private:
  std::filesystem::path network_namespace_;
  int ifindex_ = 0;
  std::map<uint16_t, FileDescriptor> sockets_;  // By EtherType.
};

}  // namespace callcap
