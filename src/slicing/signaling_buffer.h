#pragma once

#include "signaling/tracker_output.h"
#include "slicing/fragment_builder.h"

namespace callcap {

// Adds a packet with `frame` and the other fields of `packet` to `track`, in order of time.
void insert_packet(const CapturedPacket& packet, ByteView frame, Track& track, FragmentBuilder& builder);
Track make_track(const FragmentOptions& options, uint32_t key, const CapturedPacket& packet);

// Returns the fragment of a packet whose slice is already cut.
std::vector<EmittedFragment> build_late_fragment(const FragmentOptions& options,
                                                 const AssignedPacket& assigned);

// The signaling packets of one slice, until its cut.
class SignalingBuffer {
 public:
  // Unless `logged_frame` is empty, it equals the frame and stays valid until the builders have copied it.
  void add_packet(AssignedPacket assigned, ByteView logged_frame);
  // Applies to the leg's packets.
  void update_identity(const LegIdentity& identity) {
    identity_changes_[identity.leg] = {identity, packet_count_};
  }
  bool is_empty() const { return packet_count_ == 0; }
  // True if a packet has one of `legs` as its leg or root.
  bool has_call(std::span<const LegId> legs) const;

  // Gives each packet that is not shed a builder of `fragments`. Returns the number of the others.
  size_t assign_builders(FragmentSet& fragments);
  // Adds the packets to their builders, which may refer to the frames while the buffer exists.
  void insert_packets(const FragmentOptions& options);

 private:
  struct Packet {
    AssignedPacket assigned;
    ByteView frame;  // In the log, or in `assigned`.
    FragmentBuilder* builder = nullptr;
    uint32_t first_key = 0;
  };
  struct IdentityChange {
    LegIdentity identity;
    size_t packet_count = 0;  // At the change.
  };

  // `index` is that of the packet with `identity`.
  void apply_identity_change(LegIdentity& identity, size_t index) const;

  std::vector<std::vector<Packet>> blocks_;  // A deque would allocate for every third packet.
  size_t packet_count_ = 0;
  absl::flat_hash_map<LegId, IdentityChange> identity_changes_;
};

}  // namespace callcap
