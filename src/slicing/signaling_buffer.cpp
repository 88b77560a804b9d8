#include "slicing/signaling_buffer.h"

#include <ranges>

#include "protocol/media_keys.h"
#include "slicing/log_scatter.h"

namespace callcap {
namespace {

constexpr uint32_t kSignalingKeysPerCall = 1 << 16;
constexpr size_t kTypicalSignalingCount = 8;
constexpr uint32_t kLateSignalingKeyBits = 0x80000001;
constexpr size_t kBlockPacketCount = 1024;
constexpr size_t kPrefetchDistance = 4;

// Media tracks have even keys. Signaling tracks have odd keys, starting at `first_key`.
void insert_signaling_packet(const FragmentOptions& options, const AssignedPacket& assigned, ByteView frame,
                             uint32_t first_key, FragmentBuilder& builder) {
  const CapturedPacket& packet = assigned.packet;
  if (!options.store_fragment && !assigned.is_media)
    std::ranges::copy(find_srtp_keys(as_text(frame)), std::back_inserter(builder.srtp_keys));
  auto track = std::ranges::find_if(builder.tracks, [&](const Track& item) {
    return is_message_track(item) && item.is_signaling != assigned.is_media &&
           item.direction == packet.direction && item.comment == assigned.comment &&
           item.truncated_size == packet.truncated_size &&
           item.interface == options.interfaces[packet.interface_index];
  });
  if (track == builder.tracks.end()) {
    const uint32_t key = first_key + 2 * std::ranges::count_if(builder.tracks, is_message_track);
    track = builder.tracks.insert(track, make_track(options, key, packet));
    track->is_signaling = !assigned.is_media;
    track->comment = assigned.comment;
    track->packets.reserve(kTypicalSignalingCount);
  }
  insert_packet(packet, frame, *track, builder);
}

CallReference get_call(const AssignedPacket& assigned) {
  const Timestamp time = std::min(assigned.packet.time, assigned.call_time);
  return {assigned.identity.leg, assigned.identity.root, time, std::min(time, assigned.identity.call_start)};
}

}  // namespace

Track make_track(const FragmentOptions& options, uint32_t key, const CapturedPacket& packet) {
  return make_track(
      options.interfaces, key,
      log_format::TrackDefinition{packet.interface_index, packet.direction, 0, packet.truncated_size});
}

// Reassembly delays packets, so they can arrive out of order.
void insert_packet(const CapturedPacket& packet, ByteView frame, Track& track, FragmentBuilder& builder) {
  const PacketRecord record = {.time_offset = static_cast<uint32_t>(packet.time % kSliceDuration),
                               .payload_offset = builder.payloads.append_payload(frame),
                               .payload_size = static_cast<uint32_t>(frame.size()),
                               .tie_rank = packet.tie_rank};
  const auto get_order = [](const PacketRecord& item) { return std::pair(item.time_offset, item.tie_rank); };
  track.packets.insert(std::ranges::upper_bound(track.packets, get_order(record), {}, get_order), record);
}

std::vector<EmittedFragment> build_late_fragment(const FragmentOptions& options,
                                                 const AssignedPacket& assigned) {
  const CapturedPacket& packet = assigned.packet;
  const auto hash =
      static_cast<uint32_t>(hash_bytes(packet.frame, hash_integer(packet.time, packet.tie_rank)));
  FragmentSet fragments;
  insert_signaling_packet(options, assigned, packet.frame, hash | kLateSignalingKeyBits,
                          fragments.get_builder(get_call(assigned)));
  std::vector<EmittedFragment> emitted;
  fragments.emit_fragments(options, get_slice(packet.time), emitted);
  return emitted;
}

void SignalingBuffer::add_packet(AssignedPacket assigned, ByteView logged_frame) {
  if (packet_count_++ % kBlockPacketCount == 0) blocks_.emplace_back();
  if (blocks_.size() > 1) blocks_.back().reserve(kBlockPacketCount);
  if (!logged_frame.empty()) assigned.packet.frame = Bytes();
  Packet& packet = blocks_.back().emplace_back(std::move(assigned), logged_frame);
  if (logged_frame.empty()) packet.frame = packet.assigned.packet.frame;
}

bool SignalingBuffer::has_call(std::span<const LegId> legs) const {
  return std::ranges::any_of(std::views::join(blocks_), [&](const Packet& packet) {
    const LegIdentity& identity = packet.assigned.identity;
    return std::ranges::count(legs, identity.leg) != 0 || std::ranges::count(legs, identity.root) != 0;
  });
}

void SignalingBuffer::apply_identity_change(LegIdentity& identity, size_t index) const {
  const auto entry = identity_changes_.find(identity.leg);
  if (entry == identity_changes_.end()) return;
  const auto& [change, packet_count] = entry->second;
  // The next call with the LegId of a shed one can start in the same slice.
  if (change.is_shed && index >= packet_count && identity.call_start > change.call_start) return;
  identity.root = change.root;
  identity.is_shed |= change.is_shed && identity.call_start >= change.call_start;
}

// Calls with the same LegId get different track keys, which do not depend on later packets.
size_t SignalingBuffer::assign_builders(FragmentSet& fragments) {
  absl::flat_hash_map<LegId, absl::InlinedVector<CallReference, 1>> calls_by_leg;
  size_t packet_index = 0;
  size_t shed_count = 0;
  for (std::vector<Packet>& block : blocks_) {
    for (auto& [assigned, frame, builder, first_key] : block) {
      apply_identity_change(assigned.identity, packet_index++);
      shed_count += assigned.identity.is_shed;
      if (assigned.identity.is_shed) continue;
      auto& calls = calls_by_leg[assigned.identity.leg];
      const CallReference own = get_call(assigned);
      const auto is_same_call = [&](const CallReference& call) {
        return own.call_start <= call.time && call.call_start <= own.time;
      };
      const size_t index = std::ranges::find_if(calls, is_same_call) - calls.begin();
      if (index == calls.size()) calls.push_back(own);
      builder = &fragments.get_builder(calls[index]);
      builder->payloads.add_expected_size(frame.size());
      first_key = 1 + index * kSignalingKeysPerCall;
    }
  }
  return shed_count;
}

void SignalingBuffer::insert_packets(const FragmentOptions& options) {
  for (const std::vector<Packet>& block : blocks_) {
    for (size_t index = 0; index < block.size(); ++index) {
      const Packet& upcoming = block[std::min(index + kPrefetchDistance, block.size() - 1)];
      prefetch_memory(upcoming.frame.data(), upcoming.frame.size());
      if (upcoming.builder) {
        __builtin_prefetch(&upcoming.builder->payloads);
        __builtin_prefetch(&upcoming.builder->tracks);
      }
      const auto& [assigned, frame, builder, first_key] = block[index];
      if (builder) insert_signaling_packet(options, assigned, frame, first_key, *builder);
    }
  }
}

}  // namespace callcap
