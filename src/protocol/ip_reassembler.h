#pragma once

#include "protocol/captured_packet.h"
#include "protocol/expiring_map.h"
#include "protocol/frame.h"
#include "protocol/overflow.h"

namespace callcap {

inline constexpr Duration kReassemblyTimeout = 1500 * kMillisecond;

// An IP packet and the observations that carried it.
struct Datagram {
  std::vector<CapturedPacket> packets;
  Bytes reassembled_frame;  // Empty if `packets` is one unfragmented packet.
  bool is_complete = true;  // Otherwise the frame ends at the first missing fragment.

  ByteView get_frame() const { return reassembled_frame.empty() ? packets.front().frame : reassembled_frame; }
  uint16_t get_link_type() const { return packets.front().link_type; }
  size_t get_memory_size() const;

  void serialize(auto& archive) { archive(packets, reassembled_frame, is_complete); }
};

// Reassembles IPv4 and IPv6 fragments, separately for each capture point.
class IpReassembler {
 public:
  static constexpr size_t kMaxFragmentCount = 256;  // Per datagram.
  static constexpr size_t kMaxMemorySize = size_t{64} << 20;

  struct Output {
    // Complete datagrams, and incomplete ones with a first fragment that timed out or exceeded a limit.
    std::vector<Datagram> datagrams;
    std::vector<Overflow> overflows;  // One for each fragment that exceeded a limit.
  };

  explicit IpReassembler(uint64_t hash_key) : hash_key_(hash_key) {}

  // `packet` is the decoded frame of `fragment`.
  Output add_fragment(Datagram fragment, const DecodedPacket& packet, Timestamp now);
  Output expire_fragments(Timestamp now);

  void serialize(auto& archive) { archive(groups_, memory_size_); }

 private:
  struct Piece {
    Datagram datagram;
    uint32_t frame_offset = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
    bool is_last = false;

    ByteView get_bytes() const { return datagram.get_frame().subspan(frame_offset, size); }
    Timestamp get_time() const { return datagram.packets.front().time; }
    void serialize(auto& archive) { archive(datagram, frame_offset, offset, size, is_last); }
  };
  // In order of offset, then of arrival.
  using Group = std::vector<Piece>;

  // On a mirror port, only the first fragment of a tunnel packet shows its direction. Gives that to the other
  // fragments, whether they come earlier or later.
  uint64_t resolve_group_key(Datagram& fragment, const DecodedPacket& packet, Timestamp now);
  static bool is_group_complete(const Group& group);
  // `group` is complete and has the fragment `packet`. Returns nothing without a UDP or TCP checksum.
  static std::optional<bool> verify_checksum(const Group& group, const DecodedPacket& packet);
  // Flushes the pieces of the complete `group` that may be of an earlier datagram with the same IP ID.
  void flush_stale_pieces(Group& group, const DecodedPacket& packet, Output& output);
  void assemble_datagram(Group& group, Output& output);
  void flush_group(Group group, bool is_overflow, Output& output);

  uint64_t hash_key_;
  ExpiringMap<Group> groups_{kReassemblyTimeout, SIZE_MAX};
  size_t memory_size_ = 0;
};

}  // namespace callcap
