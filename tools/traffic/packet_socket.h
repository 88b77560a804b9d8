#pragma once

#include <string>
#include <string_view>

namespace callcap::traffic {

// An interface in a namespace under /run/netns. An empty name is the namespace of the process.
struct LiveInterface {
  std::string network_namespace;
  std::string name;
};

// Sends Ethernet frames through the queueing layer of one interface, so that tc egress filters see them.
class PacketSocket {
 public:
  // Throws unless `interface` is a veth, so that generated traffic cannot be sent on a physical link.
  explicit PacketSocket(const LiveInterface& interface);
  ~PacketSocket();
  PacketSocket(const PacketSocket&) = delete;
  PacketSocket& operator=(const PacketSocket&) = delete;

  // Returns false if the interface is down or missing. Sending resumes when it is created again.
  bool send_frame(std::string_view frame);

 private:
  bool bind_to_veth();

  std::string interface_name_;
  int descriptor_;
};

}  // namespace callcap::traffic
