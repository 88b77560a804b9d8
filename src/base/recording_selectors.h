#pragma once

#include <string>
#include <vector>

#include "base/ip_prefix.h"
#include "base/time.h"

// What recording rules match in a call. journal/recording-rules.md describes the design.
namespace callcap {

// A fact from a call's SIP. It reaches every node of the call if a rule may match it.
struct RecordingSelector {
  enum class Kind : uint8_t {
    kNumber,      // `value` is normalized. `key` is 1 if it is known to have its country code.
    kPeer,        // `value` is IpAddress::bytes.
    kHeader,      // `key` is a result of make_header_key.
    kCommand,     // A pause or resume. `key` is that of its header or digits, and `value` identifies its
                  // message.
    kIncomplete,  // Further facts may be missing.
  };

  Kind kind = Kind::kIncomplete;
  std::string value;
  uint64_t key = 0;
  Timestamp time = 0;
  Timestamp stale_since = 0;  // That of the SelectorFilter on the node that saw it.
  bool is_uncertain = false;  // The command may be of another call, so it can pause but not resume.

  bool is_command() const { return kind == Kind::kCommand; }
  bool is_same_fact(const RecordingSelector& other) const {
    return kind == other.kind && key == other.key && value == other.value &&
           is_uncertain == other.is_uncertain;
  }
  void serialize(auto& archive) { archive(kind, value, key, time, stale_since, is_uncertain); }
};

// The key of a command that ends every pause, because another call has started with the same LegId.
inline constexpr uint64_t kCallStartKey = 1;

// A selector and the rules that can match it have a common key.
uint64_t make_number_key(std::string_view normalized_number);
uint64_t make_peer_key(const IpPrefix& prefix);
// Ignores the case of both arguments.
uint64_t make_header_key(std::string_view name, std::string_view value);
uint64_t make_dtmf_key(std::string_view digits);
std::vector<uint64_t> list_selector_keys(const RecordingSelector& selector,
                                         const std::vector<uint32_t>& peer_bit_counts);

// False for the headers that differ in every call, or that the number and the peer stand for.
bool is_selectable_header(std::string_view name);

// What an engine needs to know of the rules. The default selects nothing.
struct SelectorFilter {
  std::vector<uint64_t> keys;             // Sorted.
  std::vector<uint32_t> peer_bit_counts;  // Of the rules' prefixes.
  std::vector<uint64_t> command_keys;     // Sorted. Of the headers that pause or resume.
  std::vector<std::string> dtmf_commands;
  bool has_header_rules = false;
  bool has_exclusions = false;  // A rule can leave something out, or sets a retention.
  // If not 0, the node may lack the changes after this time, so every fact may match.
  Timestamp stale_since = 0;

  bool needs_confirmation() const { return has_exclusions || stale_since != 0; }
  bool has_commands() const { return !command_keys.empty() || !dtmf_commands.empty(); }
  bool may_match(const RecordingSelector& selector) const;
  void serialize(auto& archive) {
    archive(keys, peer_bit_counts, command_keys, dtmf_commands, has_header_rules, has_exclusions,
            stale_since);
  }
};

// The packets in `times` carry a digit that was first sent at `start`.
struct DigitPackets {
  Timestamp start = 0;
  TimeRange times;
};

// What a node can have missed of the commands of one transport.
struct CommandCoverage {
  Timestamp known_until = kMaxTimestamp;  // Later commands may yet be reported.
  std::vector<TimeRange> losses;          // Those in these times never will be.
};

// What an engine knew of a fragment's call when it emitted the fragment.
struct RecordingEvidence {
  std::vector<RecordingSelector> selectors;
  // The node at which the call entered the cluster has contributed its selectors.
  bool is_confirmed = false;
  // From this time on, the call can have an INVITE whose node has not contributed its selectors.
  Timestamp selectors_known_until = kMaxTimestamp;
  bool is_encrypted = false;                  // Its DTMF events are unreadable.
  TimeRange call_start = {0, kMaxTimestamp};  // Bounds of the start.
  CommandCoverage sip_commands;
  CommandCoverage rtp_commands;
  std::vector<DigitPackets> digit_packets;
  // Some evidence is missing but can still arrive. The engine keeps the fragment, and will emit it again.
  bool is_provisional = false;
  std::shared_ptr<const RecordingEvidence> previous;  // That of the first emission, if this is the second.
};

// Finds sequences in a stream of DTMF digits. `digits` is its state, which is only ever the start of one of
// `sequences`, so it holds no other digit. Returns the sequences that `digit` completes.
std::vector<std::string> match_dtmf_digit(std::string& digits, char digit,
                                          const std::vector<std::string>& sequences);

}  // namespace callcap
