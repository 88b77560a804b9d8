#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/byte_chain.h"
#include "base/leg_id.h"
#include "base/observation.h"
#include "base/status.h"

namespace callcap {

// Every node divides cluster time into the same slices. Slice n starts at n * kSliceDuration.
inline constexpr Duration kSliceDuration = 5 * kSecond;

inline constexpr int64_t get_slice(Timestamp time) { return time / kSliceDuration; }
inline constexpr Timestamp get_slice_start(int64_t slice) { return slice * kSliceDuration; }
inline TimeRange get_slice_range(int64_t slice) {
  return {get_slice_start(slice), get_slice_start(slice + 1)};
}

inline constexpr size_t kMaxPayloadSize = size_t{1} << 24;

// Exceeds the key of every whole media track. Each further call with the same LegId adds it to the key of its
// part.
inline constexpr uint32_t kTrackKeysPerCall = 1 << 26;

// The parts of one observation that differ from its track's header template.
struct PacketRecord {
  uint32_t time_offset = 0;     // Microseconds since the start of the slice.
  uint32_t payload_offset = 0;  // In Fragment::payloads. A forwarded copy shares its original's payload.
  uint32_t payload_size = 0;    // At most kMaxPayloadSize.
  uint16_t tie_rank = 0;        // Order among the call's observations on this node that have the same time.
  // The remaining fields are zero in a verbatim track. Integers are in host byte order.
  uint16_t ip_id = 0;
  uint16_t ip_checksum = 0;
  uint16_t udp_checksum = 0;
  std::array<uint8_t, 8> rtp_prefix{};  // The RTP header before the SSRC.

  bool operator==(const PacketRecord&) const = default;
};
static_assert(sizeof(PacketRecord) == 28);

// Observations of one capture point and direction, in capture order.
//
// In an RTP track, a frame is `header` followed by the payload. `header` ends with an IPv4 header without
// options or an IPv6 header without extensions (at `ip_offset`), a UDP header and a 12-byte RTP header. The
// PacketRecord fields replace their bytes in it, and the IP and UDP lengths follow from the payload size.
// In a verbatim track, `header` is empty and the payload is the whole frame.
struct Track {
  // Distinguishes the tracks of a fragment. Every replay of a capture log gives a track the same key.
  uint32_t key = 0;
  CaptureInterface interface;
  Direction direction = Direction::kUnknown;
  Bytes header;
  uint16_t ip_offset = 0;
  uint32_t truncated_size = 0;  // Observation::truncated_size of every packet.
  bool is_signaling = false;    // SIP, relay control or HEP, which a signaling-only token may read.
  std::string comment;  // The pcapng comment of every packet, such as the mark of a re-framed segment.
  std::vector<PacketRecord> packets;

  bool operator==(const Track&) const = default;
};

// The observations of one leg on one node in one slice.
struct Fragment {
  LegId leg;
  std::string node;
  uint64_t incarnation = 0;  // Identifies the capture log that the observations came from.
  int64_t slice = 0;
  std::vector<Track> tracks;
  SharedBytes payloads;
};

inline size_t get_frame_size(const Track& track, const PacketRecord& packet) {
  return track.header.size() + packet.payload_size;
}

// Writes the get_frame_size(track, packet) captured bytes of `packet` to `destination`.
void write_frame(const Fragment& fragment, const Track& track, const PacketRecord& packet,
                 uint8_t* destination);

// The uncompressed wire form of a fragment.
struct SerializedFragment {
  SharedBytes tracks;
  ByteChain payloads;  // A single piece is shared with Fragment::payloads.
};

// A serialized fragment whose packet records can still be written. They are not aligned.
struct FragmentLayout {
  SharedBytes tracks;
  std::vector<MutableByteView> records;  // By track, inside `tracks`.
};

// Serializes `fragment`, with uninitialized space for `reserved_counts[index]` packets in place of those of
// each of its first tracks.
FragmentLayout lay_out_fragment(const Fragment& fragment, std::span<const uint32_t> reserved_counts);
SerializedFragment serialize_fragment(const Fragment& fragment);
// Validates every offset and size, so write_frame is safe on the result.
StatusOr<Fragment> parse_fragment(const SerializedFragment& serialized);
// Reads only descriptors, so a malformed fragment may give any result.
size_t count_rtp_tracks(const SerializedFragment& serialized);

}  // namespace callcap
