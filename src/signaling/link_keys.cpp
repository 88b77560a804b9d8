#include "signaling/link_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "protocol/text.h"

namespace callcap::signaling {
namespace {

using enum LinkRule;

constexpr size_t kMaxKeyCount = 32;

// Sippy with hide_call_id derives the Call-ID of a child from this digest of the parent's.
std::string compute_md5_text(std::string_view call_id) {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "MD5", nullptr);
  std::array<uint8_t, 16> digest{};
  if (!kAlgorithm ||
      EVP_Digest(call_id.data(), call_id.size(), digest.data(), nullptr, kAlgorithm, nullptr) != 1)
    return std::string(call_id);
  return absl::BytesToHexString({as_text(digest).data(), digest.size()});
}

// A generated identifier has digits or is long. A failed variable lookup gives a word or the variable's name.
bool is_placeholder(std::string_view value) {
  constexpr size_t kMaxWordSize = 15;
  return value.starts_with('$') ||
         (value.size() <= kMaxWordSize && value.find_first_of("123456789") == std::string_view::npos);
}

bool is_listed(std::string_view header, const std::vector<std::string>& names) {
  return std::ranges::any_of(
      names, [&](const std::string& name) { return text::equals_ignoring_case(header, name); });
}

class KeyExtractor {
 public:
  KeyExtractor(const TrackerState& state, const SipEvent& event) : state_(state), event_(event) {}

  InviteKeys extract_keys() {
    const SipMessage& message = event_.message;
    add_call_id(message.call_id);
    add_from_tag(message.from_tag);
    keys_.parent_keys.push_back({kNumber});
    add_sdp_origin();
    add_media_address();
    std::string_view headers = message.headers;
    while (const std::optional<SipHeader> header = take_sip_header(headers)) {
      if (keys_.parent_keys.size() < kMaxKeyCount) add_header(*header);
    }
    if (keys_.is_recording_session) add_recorded_call_id();
    std::ranges::sort(keys_.parent_keys);
    return std::move(keys_);
  }

 private:
  // A value that a B2BUA copies from the incoming INVITE to the outgoing one.
  void add_carried_value(LinkRule rule, const auto&... values) {
    keys_.parent_keys.push_back({rule, keys_.own_keys.emplace_back(state_.make_key(rule, values...))});
  }

  static void describe_value(LinkKey& key, std::string_view value, bool is_declared) {
    key.is_placeholder = is_placeholder(value);
    key.is_generated = is_generated(value);
    key.is_unique = is_declared && !key.is_placeholder;
  }

  // `scope` separates equal values of different headers.
  void add_identifier(LinkRule rule, std::string_view value, bool is_declared, const auto&... scope) {
    const bool is_nil = value.find_first_not_of("0-") == std::string_view::npos;
    if ((value.size() < kMinIdentifierSize && !is_declared) || is_nil) return;
    add_carried_value(rule, value, scope...);
    describe_value(keys_.parent_keys.back(), value, is_declared);
  }

  // Many clients have one constant origin, so it is no evidence without both numbers.
  void add_sdp_origin() {
    const SipMessage& message = event_.message;
    if (!is_generated(event_.description.origin)) return;
    add_carried_value(kSdpOrigin, event_.description.origin, get_number_suffix(get_sip_user(message.from)),
                      get_number_suffix(get_sip_user(message.to)));
  }

  void add_call_id(std::string_view call_id) {
    add_carried_value(kCallId, call_id);
    keys_.parent_keys.back().is_unique = is_generated(call_id);
    keys_.own_keys.push_back(state_.make_key(kCallId, compute_md5_text(call_id)));
    for (const std::string_view suffix : {"-b2b_", "_b2b-", "_pbx-", "_leg"}) add_suffix(call_id, suffix);
    for (const std::string& suffix : state_.options.linking.call_id_suffixes) add_suffix(call_id, suffix);
  }

  // The number of the attempt may follow the suffix.
  void add_suffix(std::string_view call_id, std::string_view suffix) {
    const size_t index = call_id.rfind(suffix);
    if (index >= call_id.size() ||
        call_id.find_first_not_of("0123456789", index + suffix.size()) != std::string_view::npos)
      return;
    const std::string_view parent_call_id = call_id.substr(0, index);
    keys_.parent_keys.push_back({.rule = kCallIdSuffix,
                                 .key = state_.make_key(kCallId, parent_call_id),
                                 .call_id_hash = hash_call_id(parent_call_id, state_.options.hash_key)});
  }

  void add_from_tag(std::string_view tag) {
    add_identifier(kFromTag, tag, is_listed("From", state_.options.linking.link_headers));
    // Session border controllers put "<their own identifier>-" before the tag.
    text::take_until(tag, '-');
    if (!tag.empty())
      keys_.parent_keys.push_back(
          {kPrefixedFromTag, state_.make_key(kFromTag, tag), is_placeholder(tag), is_generated(tag)});
  }

  void add_media_address() {
    const auto media = std::ranges::find_if(event_.description.media, [](const SdpMedia& section) {
      return section.rtp.port != 0 && !section.rtp.address.is_unspecified();
    });
    if (media == event_.description.media.end()) return;
    keys_.parent_keys.push_back({kRelaySession, make_relay_key(state_, media->rtp)});
    keys_.parent_keys.push_back({kForwardedOffer, make_offer_key(state_, event_.description)});
    // Callers behind different NATs announce equal addresses, so the SDP session must be the same too.
    const bool is_sufficient =
        event_.hop.is_tapped || !state_.topology->get_history(media->rtp.address).empty();
    add_carried_value(kMediaAddress, media->rtp, is_sufficient ? "" : event_.description.origin);
  }

  // OpenSIPS puts the Call-ID of the one call that it records in this element of the metadata (RFC 7865).
  void add_recorded_call_id() {
    constexpr std::string_view kStartTag = "<sipSessionID>";
    const std::string_view body = event_.message.body;
    const size_t index = body.find(kStartTag);
    if (index == std::string_view::npos || index != body.rfind(kStartTag)) return;
    std::string_view content = body.substr(index + kStartTag.size());
    const std::string_view call_id = text::trim_space(text::take_until(content, '<'));
    keys_.parent_keys.push_back({.rule = kParentHeader,
                                 .key = state_.make_key(kCallId, call_id),
                                 .call_id_hash = hash_call_id(call_id, state_.options.hash_key)});
    describe_value(keys_.parent_keys.back(), call_id, /*is_declared=*/false);
  }

  bool is_parent_header(const SipHeader& header) const {
    return header.has_name("x-cid") || header.has_name("x-call-id") || header.has_name("parent-call-id") ||
           is_listed(header.name, state_.options.linking.parent_headers);
  }

  void add_header(const SipHeader& header) {
    const bool is_declared = is_listed(header.name, state_.options.linking.link_headers);
    if (is_parent_header(header)) {
      // The header may have been copied from a parent, which then competes with the call that it names.
      keys_.parent_keys.push_back(
          {kParentHeader, keys_.own_keys.emplace_back(state_.make_key(kCallId, header.value))});
      describe_value(keys_.parent_keys.back(), header.value, is_declared);
      keys_.parent_keys.back().call_id_hash = hash_call_id(header.value, state_.options.hash_key);
    } else if (header.has_name("p-charging-vector")) {
      add_identifier(kIcid, find_sip_parameter(header.value, "icid-value"), is_declared);
    } else if (header.has_name("session-id")) {
      add_identifier(kSessionId, remove_sip_parameters(header.value), is_declared);
    } else if (header.has_name("cisco-guid")) {
      add_identifier(kCiscoGuid, header.value, is_declared);
    } else if (header.has_name("identity", 'y')) {
      add_identifier(kIdentity, remove_sip_parameters(header.value), is_declared);
    } else if (header.has_name("replaces")) {
      keys_.replaced_dialog = header.value;
    } else if (header.has_name("join") || header.has_name("target-dialog")) {
      keys_.related_dialog = header.value;
    } else if (header.has_name("require")) {
      for (std::string_view options = header.value; !options.empty();)
        keys_.is_recording_session |=
            text::equals_ignoring_case(text::trim_space(text::take_until(options, ',')), "siprec");
    } else if (is_declared) {
      add_identifier(kLinkHeader, header.value, is_declared, text::make_lower_case(header.name));
    }
  }

  const TrackerState& state_;
  const SipEvent& event_;
  InviteKeys keys_;
};

}  // namespace

bool is_generated(std::string_view value) {
  constexpr size_t kMinRunSize = 8;
  size_t run_size = 0;
  bool has_digit = false;
  for (const char character : value) {
    run_size = absl::ascii_isalnum(character) ? run_size + 1 : 0;
    has_digit = run_size != 0 && (has_digit || absl::ascii_isdigit(character));
    if (has_digit && run_size >= kMinRunSize) return true;
  }
  return false;
}

std::string_view get_rule_name(LinkRule rule) {
  static constexpr std::string_view kNames[] = {
      "call_id",       "call_id_suffix", "parent_header",    "relay_session", "icid",        "session_id",
      "cisco_guid",    "identity",       "link_header",      "from_tag",      "from_tag",    "media_address",
      "media_address", "sdp_origin",     "numbers_and_time", "media_address", "copied_media"};
  return kNames[static_cast<size_t>(rule)];
}

InviteKeys extract_invite_keys(const TrackerState& state, const SipEvent& event) {
  return KeyExtractor(state, event).extract_keys();
}

std::vector<LinkKey> extract_forwarding_keys(const TrackerState& state, const SipEvent& event, HostId host) {
  const SipMessage& message = event.message;
  std::vector<LinkKey> keys = extract_invite_keys(state, event).parent_keys;
  keys.insert(keys.begin(), {kCallIdSuffix, state.make_key(kCallId, compute_md5_text(message.call_id))});
  std::erase_if(keys,
                [](const LinkKey& key) { return key.rule == kRelaySession || key.rule >= kPrefixedFromTag; });
  // Without the INVITEs, the other calls that share a constant value are not known, so the numbers must be
  // equal too.
  const uint64_t numbers = state.make_key(get_number_suffix(get_sip_user(message.from)),
                                          get_number_suffix(get_sip_user(message.to)));
  for (LinkKey& key : keys) key.key = state.make_key(key.key, host, numbers);
  return keys;
}

uint64_t make_relay_key(const TrackerState& state, const Endpoint& address) {
  return state.make_key(kRelaySession, address);
}

uint64_t make_offer_key(const TrackerState& state, const SessionDescription& offer) {
  return state.make_key(kForwardedOffer, offer.media.front().rtp, offer.origin);
}

uint64_t make_numbers_key(const TrackerState& state, const Leg& leg) {
  return state.make_key(get_number_suffix(leg.from_number), get_number_suffix(leg.to_number));
}

absl::InlinedVector<uint64_t, 2> make_number_keys(const TrackerState& state, const Leg& leg, HostId host) {
  absl::InlinedVector<uint64_t, 2> keys;
  for (const auto& [role, number] :
       {std::pair(DialogRole::kCaller, &leg.from_number), {DialogRole::kCallee, &leg.to_number}}) {
    if (!linking::is_withheld_number(*number))
      keys.push_back(state.make_key(kNumber, host, role, get_number_suffix(*number)));
  }
  return keys;
}

}  // namespace callcap::signaling
