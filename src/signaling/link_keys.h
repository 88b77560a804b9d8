#pragma once

#include "linking/numbers.h"
#include "signaling/sip_event.h"

// The values in an initial INVITE that can link its leg to another.
namespace callcap::signaling {

using linking::get_number_suffix;

// Shorter identifiers can be equal by chance.
inline constexpr size_t kMinIdentifierSize = 6;

// True if `value` has a run of 8 letters and digits that includes a digit, unlike a name such as
// "trunk-0042".
bool is_generated(std::string_view value);

inline bool is_from_tag(LinkRule rule) {
  return rule == LinkRule::kPrefixedFromTag || rule == LinkRule::kFromTag;
}
// True if `rule` compares the values of a header that names no leg.
inline bool is_header_value(LinkRule rule) {
  return rule >= LinkRule::kIcid && rule <= LinkRule::kLinkHeader;
}

// The `evidence` of the LinkRecord.
std::string_view get_rule_name(LinkRule rule);

struct InviteKeys {
  std::vector<LinkKey> parent_keys;  // Each finds a possible parent. In order of precedence.
  std::vector<uint64_t> own_keys;    // The leg's children find it by these.
  std::string_view replaced_dialog;  // The value of Replaces.
  std::string_view related_dialog;   // The value of Join or Target-Dialog.
  bool is_recording_session = false;
};

InviteKeys extract_invite_keys(const TrackerState& state, const SipEvent& event);
// Returns keys that a message has in common with the copy that `host` forwards on another leg, in order of
// precedence.
std::vector<LinkKey> extract_forwarding_keys(const TrackerState& state, const SipEvent& event, HostId host);

// The key of the leg whose control session allocated `address`.
uint64_t make_relay_key(const TrackerState& state, const Endpoint& address);
// The key of the leg whose callee made `offer`, which must have a media section.
uint64_t make_offer_key(const TrackerState& state, const SessionDescription& offer);
// The key of a sent leg that found no parent with `parent_key`.
inline uint64_t make_orphan_key(uint64_t parent_key) { return ~parent_key; }
// The key of all sent legs in progress that have no parent.
inline constexpr uint64_t kParentlessKey = 1;
// Equal for legs with the same caller and callee.
uint64_t make_numbers_key(const TrackerState& state, const Leg& leg);
// The keys of the legs that `host` has received with the caller, and with the callee, of `leg`.
absl::InlinedVector<uint64_t, 2> make_number_keys(const TrackerState& state, const Leg& leg, HostId host);

}  // namespace callcap::signaling
