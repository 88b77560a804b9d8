#pragma once

#include <linux/filter.h>
#include <linux/if_packet.h>

#include <optional>
#include <span>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "capture/memory_mapping.h"

namespace callcap {

// An AF_PACKET socket on all interfaces, with a TPACKET_V3 ring. The kernel hands a block of packets over
// when it is full or after a timeout. Times are those of the wall clock.
class SocketRing {
 public:
  static StatusOr<SocketRing> open_ring(size_t size, std::span<sock_filter> filter);

  Status replace_filter(std::span<sock_filter> filter) const;
  const FileDescriptor& get_socket() const { return socket_; }
  // Returns the number of drops since the previous call.
  uint32_t take_drop_count() const;

  // Makes the blocks handed over so far available to get_packet. If the kernel holds further packets, returns
  // a time before which none of them entered the ring.
  std::optional<Timestamp> refresh_blocks();
  // Returns null after the last available packet.
  const tpacket3_hdr* get_packet() const { return packet_; }
  void skip_packet();
  // Returns the blocks that were read completely to the kernel.
  void release_blocks();
  // The unreleased share of the blocks, from 0 to 1.
  double get_fill() const {
    return static_cast<double>(end_block_ - released_block_) / static_cast<double>(block_count_);
  }

 private:
  tpacket_block_desc& get_block(uint64_t number) const;
  void load_block();

  FileDescriptor socket_;
  MemoryMapping<uint8_t> memory_;
  size_t block_count_ = 0;
  // Block numbers count from the creation of the ring.
  uint64_t released_block_ = 0;
  uint64_t read_block_ = 0;
  uint64_t end_block_ = 0;
  const tpacket3_hdr* packet_ = nullptr;
  uint32_t remaining_packet_count_ = 0;  // In `read_block_`, with `packet_`.
};

}  // namespace callcap
