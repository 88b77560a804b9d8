#pragma once

#include <map>
#include <optional>
#include <set>

#include "findings/media_path.h"
#include "findings/quality_windows.h"

// The rules behind add_findings.
namespace callcap::faults {

// A shorter condition can be a transient of call setup or teardown, even in the shortest call.
inline constexpr Duration kMinSustainedDuration = 400 * kMillisecond;
// In a call with this much talk time, a few packets can be all that a party has to say.
inline constexpr Duration kMinConversationDuration = 5 * kSecond;

// What the rules need to know about a call.
struct CallMedia {
  // `call` has its media path and must outlive this object.
  explicit CallMedia(const pb::Manifest& call);

  // True if a condition lasted too long to be a transient of call setup or teardown.
  bool is_sustained(Duration duration) const;
  // True if a direction that lacks audio for `duration` counts as broken.
  bool is_broken(Duration duration) const;
  // True if the node that sends `hop` is not its origin.
  bool is_relayed(const pb::MediaHop& hop) const { return relayed_hops_.contains(&hop); }
  // True if relay control shows that `node`, as named in the media path, is no party of the call.
  bool has_relay_session(std::string_view node) const;
  // The talk times at which the leg of `hop` is on hold, while other legs have the conversation.
  RangeSet get_held_times(const pb::MediaHop& hop) const;
  RangeSet get_hop_talk_times(const pb::MediaHop& hop) const { return talk_times - get_held_times(hop); }

  // The union of the active times of the audio hops that satisfy `predicate`. Those of all forks count,
  // because these times refute faults.
  template <typename Predicate>
  RangeSet collect_active_times(Predicate predicate) const {
    RangeSet times;
    for (const pb::MediaHop& hop : manifest.media_path()) {
      if (is_conversation_audio(hop) && predicate(hop))
        times.add_ranges(get_active_times(hop) - get_held_times(hop));
    }
    return times;
  }

  const pb::Manifest& manifest;
  std::vector<const pb::MediaHop*> hops;  // Audio only, without that of forks that lost.
  // As get_talk_times, without find_bypass_times. Empty if `hops` may not be of the conversation.
  RangeSet talk_times;

 private:
  std::set<const pb::MediaHop*> relayed_hops_;
  // By source and destination.
  std::map<std::pair<std::string_view, std::string_view>, RangeSet> held_times_;
};

struct Fault {
  pb::Finding finding;
  Duration lost_audio = 0;  // How much of the audio in finding.direction() did not reach its listener.
};

// True if `reverse` arrives at the port from which `hop` leaves.
bool is_reverse_hop(const pb::MediaHop& hop, const pb::MediaHop& reverse);

// Returns a finding that is located on `hop`, without message and evidence.
pb::Finding make_hop_finding(const char* kind, const pb::MediaHop& hop, const std::string& node,
                             TimeRange range);
std::string describe_endpoint(const std::string& encoded);
std::string describe_duration(Duration duration);
// Such as "between relay1 and gw1". `hop` has a `received` observation.
std::string describe_network(const pb::MediaHop& hop);
// "caller", "callee" or, for an unknown direction, "sender" and "receiver".
const char* get_speaker_name(std::string_view direction);
const char* get_listener_name(std::string_view direction);

// Each appends what it finds.
void find_event_faults(const CallMedia& call, std::vector<Fault>& faults);
void find_address_faults(const CallMedia& call, std::vector<Fault>& faults);
void find_loss_faults(const CallMedia& call, std::vector<Fault>& faults);
void find_delay_faults(const CallMedia& call, std::vector<Fault>& faults);
// The finding has no kind, because it is reported only as the cause of missing audio.
std::optional<Fault> find_silence_fault(const CallMedia& call, const char* direction);
// As find_silence_fault, but only if the sender's RTP is missing.
std::optional<Fault> find_missing_sender(const CallMedia& call, const char* direction);

}  // namespace callcap::faults
