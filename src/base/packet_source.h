#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/decryption_failure.h"
#include "base/media_filter.h"
#include "base/observation.h"

namespace callcap {

// A time range in which a packet source may have missed packets.
struct CaptureLoss {
  enum class Scope : uint8_t {
    kDetached,   // The hook was not verified as attached: any packet.
    kSignaling,  // The signaling ring was full.
    kMedia,      // The media ring was full: UDP that matched a kCapture filter.
    kUnmatched,  // The unmatched ring was full: UDP that matched no filter.
    kNodeDown,   // No process ran and the rings did not survive: any packet.
    // No loss by itself: the engine lags, so the filter updates that it emits from the start of the range may
    // take effect only at its end.
    kFilterDelay,
  };

  Scope scope = Scope::kDetached;
  TimeRange range;
};

struct PollResult {
  // Every observation and loss before this time has been reported, except that a later kDetached loss can
  // start up
  // to a second earlier. Never decreases.
  Timestamp watermark = 0;
  std::vector<CaptureLoss> losses;
  // Opaque read position after this poll, for release_position and seek_position.
  std::string position;
  // The unreleased share of the fuller of the signaling and media rings, from 0 to 1.
  double ring_fill = 0;
  // The number of packets that the hook dropped in `losses`.
  uint64_t dropped_packet_count = 0;
  // A configured interface is not captured. That is no loss if it was unused and has been removed.
  bool lacks_interface = false;
  std::vector<DecryptionFailure> decryption_failures;
};

// The packets of one node. All times are on the node's monotonic clock. One thread uses it at a time.
class PacketSource {
 public:
  // Receives observations in time order and may modify them. Frames are valid during the call only.
  using Consumer = std::function<void(std::span<Observation>)>;

  virtual ~PacketSource() = default;

  virtual const std::vector<CaptureInterface>& get_interfaces() const = 0;
  // Continues after a `position` that an earlier process logged. Returns false if packets after it are no
  // longer available (a reboot, new rings or an old log); reading then starts at the oldest unreleased
  // packet.
  virtual bool seek_position(std::string_view position) = 0;
  // The time since which the source holds every packet or reports its loss, when seek_position did not
  // succeed.
  virtual Timestamp get_start_time() const = 0;
  // Passes the unread observations before `until` to `consumer` without blocking.
  virtual PollResult poll_packets(Timestamp until, const Consumer& consumer) = 0;
  // Frees the ring space before `position`. Unreleased packets are read again after a restart.
  virtual void release_position(std::string_view position) = 0;
  virtual void update_filters(std::span<const FilterUpdate> updates) = 0;
  // Removes the filters of earlier processes that this process has not installed again.
  // Returns true if one was a shed filter, which may have hidden packets until now.
  virtual bool remove_stale_filters() = 0;
};

}  // namespace callcap
