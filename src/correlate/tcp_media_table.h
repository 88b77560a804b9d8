#pragma once

#include <absl/container/btree_map.h>

#include "protocol/frame.h"
#include "signaling/tracker_output.h"

namespace callcap {

// Tells the TCP connections that carry media from the others, by the node's TCP bindings.
class TcpMediaTable {
 public:
  // Adds `binding` or replaces the one with its id. Ignores a UDP binding.
  void store_binding(const Binding& binding);
  void expire_bindings(Timestamp now);

  // Returns nothing unless the TCP segment `packet` is media. The side that connects uses an ephemeral port
  // and announces port 9 (RFC 4145). For the first connection of such a binding, the result has port 9 too.
  std::optional<DecodedPacket> match_segment(DecodedPacket packet);

  void serialize(auto& archive) { archive(entries_); }

 private:
  struct Key {
    Endpoint endpoint;
    uint64_t binding_id = 0;

    auto operator<=>(const Key&) const = default;
    void serialize(auto& archive) { archive(endpoint, binding_id); }
  };
  struct Entry {
    Endpoint other_endpoint;
    Timestamp end = 0;
    uint16_t ephemeral_port = 0;  // Of `other_endpoint`.

    void serialize(auto& archive) { archive(other_endpoint, end, ephemeral_port); }
  };

  // Returns false if no binding has `endpoint`. Otherwise it may set the port of `other_endpoint`.
  bool match_endpoint(const Endpoint& endpoint, Endpoint& other_endpoint);

  absl::btree_map<Key, Entry> entries_;
};

}  // namespace callcap
