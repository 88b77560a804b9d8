#pragma once

#include "findings/media_path.h"

// The rules behind add_findings.
namespace callcap::faults {

inline constexpr Duration kUsualPacketTime = 20 * kMillisecond;

// What the rules need to know about a call.
struct CallMedia {
  // `call` has its media path and must outlive this object.
  explicit CallMedia(const pb::Manifest& call);

  // True if a condition lasted too long to be a transient of call setup or teardown.
  bool is_sustained(Duration duration) const;

  // The union of the active times of the hops that satisfy `predicate`.
  template <typename Predicate>
  RangeSet collect_active_times(Predicate predicate) const {
    RangeSet times;
    for (const pb::MediaHop* hop : hops) {
      if (predicate(*hop)) times.add_ranges(get_active_times(*hop));
    }
    return times;
  }

  const pb::Manifest& manifest;
  std::vector<const pb::MediaHop*> hops;  // Audio only.
  RangeSet talk_times;                    // The call is answered and no leg is on hold.
};

struct Fault {
  pb::Finding finding;
  Duration lost_audio = 0;  // How much of the audio in finding.direction() did not reach its listener.
};

// Returns a finding that is located on `hop`, without message and evidence.
pb::Finding make_hop_finding(const char* kind, const pb::MediaHop& hop, const std::string& node,
                             TimeRange range);
std::string describe_endpoint(const std::string& encoded);
std::string describe_duration(Duration duration);
// "caller", "callee" or, for an unknown direction, "sender" and "receiver".
const char* get_speaker_name(std::string_view direction);
const char* get_listener_name(std::string_view direction);

// Each appends what it finds.
void find_event_faults(const CallMedia& call, std::vector<Fault>& faults);
void find_address_faults(const CallMedia& call, std::vector<Fault>& faults);
void find_loss_faults(const CallMedia& call, std::vector<Fault>& faults);

}  // namespace callcap::faults
