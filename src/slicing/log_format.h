#pragma once

#include <cstdint>

#include "base/observation.h"

// The encoding of log batches. docs/formats/log-batch.md specifies it.
namespace callcap::log_format {

// The low byte of an entry's first 32-bit word. The other 24 bits are the track or the ControlType.
enum EntryType : uint8_t {
  kRtpPacket = 0,  // Combined with the two flags below.
  kExplicitPrefixFlag = 1,
  kCopyFlag = 2,
  kVerbatimPacket = 4,
  kTrack = 5,
  kTime = 6,
  kControl = 7,
};

enum class ControlType : uint8_t {
  kAdvanceTime,
  kPeerUpdate,
  kCaptureLoss,
  kAdmission,
  kInterface,
  kFinishInput,
  kOptions,
  kTopology,
  kResume,
  kIsolation,
  kClockOffset,
  kDecryptionFailure,
  kSkippedMessage,
  kSelectorFilter,
  kDiscard,
};

inline constexpr uint32_t kMaxTrackCount = 1 << 24;
// A decoder remembers this many RTP packet entries. The distance of a copy is less than kMaxCopyDistance.
inline constexpr uint32_t kCopyWindow = 1 << 15;
inline constexpr uint32_t kMaxCopyDistance = kCopyWindow - 64;
inline constexpr size_t kMaxRtpEntrySize = 22;
inline constexpr size_t kMaxHeaderSize = 88;

// The constant properties of a track's packets, with the meaning that they have in Track.
struct TrackDefinition {
  uint16_t interface_index = 0;
  Direction direction = Direction::kUnknown;
  uint8_t ip_offset = 0;
  uint32_t truncated_size = 0;

  auto operator<=>(const TrackDefinition&) const = default;
};
static_assert(sizeof(TrackDefinition) == 8);

// The header fields that differ between the packets of an RTP track, in host byte order.
struct RtpFields {
  uint64_t prefix = 0;  // The first 8 bytes of the RTP header.
  uint16_t ip_id = 0;
  uint16_t ip_checksum = 0;
  uint16_t udp_checksum = 0;
};

// Predicts that RtpFields::prefix advances by the same amount as it did for the track's previous packet.
struct PrefixPredictor {
  uint64_t previous = 0;
  uint64_t increment = 0;

  uint64_t predict_prefix() const { return previous + increment; }
  void add_prefix(uint64_t prefix) {
    increment = prefix - previous;
    previous = prefix;
  }
};

}  // namespace callcap::log_format
