#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/text.h"

// A SIP scanner that accepts what strict stacks reject. Results point into the input.
namespace callcap {

enum class SipMethod : uint8_t { kOther, kInvite, kAck, kBye, kCancel, kPrack, kUpdate, kInfo, kRefer };

// SipMessage::status of a status line whose code exceeds 699.
inline constexpr uint16_t kMalformedSipStatus = 999;

struct SipHeader {
  std::string_view name;
  std::string_view value;  // A folded value includes its line breaks.

  // `lower_case_name` is the long form, and `compact_name` the one-letter form, if any.
  [[gnu::always_inline]] bool has_name(std::string_view lower_case_name, char compact_name = 0) const {
    if (name.size() == 1 && compact_name != 0) return text::to_lower(name[0]) == compact_name;
    return name.size() == lower_case_name.size() &&
           std::ranges::equal(name, lower_case_name, {}, text::to_lower);
  }
  bool is_asserted_identity() const {
    return has_name("p-asserted-identity") || has_name("p-preferred-identity") || has_name("remote-party-id");
  }
};

// Removes the next header from `input`. Returns nothing at the empty line, which stays, and at a cut-off
// line.
std::optional<SipHeader> take_sip_header(std::string_view& input);

// A missing header leaves its field empty.
struct SipMessage {
  std::string_view start_line;
  std::string_view headers;  // For take_sip_header.
  std::string_view body;
  uint16_t status = 0;                   // 0 in a request.
  SipMethod method = SipMethod::kOther;  // Of the request, or of the request that a response answers.
  std::string_view method_name;
  std::string_view sequence_method_name;  // In the CSeq header.
  uint32_t sequence_number = 0;
  std::string_view call_id;
  std::string_view from;
  std::string_view to;
  std::string_view from_tag;
  std::string_view to_tag;
  std::string_view top_via;
  std::string_view second_via;
  std::string_view last_via_header;  // It can have several values.
  std::string_view branch;           // Of `top_via`.
  std::string_view route_headers;    // The part of `headers` from the first Record-Route on.
  std::string_view contact;
  std::string_view content_type;
  std::string_view content_disposition;
  std::string_view user_agent;  // Or the Server header.
  size_t header_size = 0;       // Through the empty line, or 0 if the input ends before it.
  std::optional<uint32_t> content_length;
  bool has_asserted_identity = false;
  bool is_to_untagged_party = false;  // Set by the caller for a request in a dialog whose To tag is empty.

  bool is_request() const { return status == 0; }
  bool is_initial_invite() const {
    return is_request() && method == SipMethod::kInvite && to_tag.empty() && !is_to_untagged_party;
  }
};

// True if `input` starts with a request line or a status line.
bool starts_with_sip_message(std::string_view input);
// Removes the first line from `input`, and all further lines before a request line or a status line.
void skip_to_sip_message(std::string_view& input);

// Returns the rest of the first line that starts with "Call-ID: ", or an empty string. It ignores other
// spellings.
std::string_view guess_call_id(std::string_view input);

// Returns nothing unless `input` starts with a SIP message, after any empty lines. The message may be cut
// off. Without Content-Length, the body extends to the end of `input`.
std::optional<SipMessage> parse_sip_message(std::string_view input);

// The SDP in the body of a message, or in the parts of a multipart body.
struct SdpBodies {
  std::string_view session;
  std::string_view early_session;  // RFC 3959.
  std::string_view ice_fragment;   // Trickled ICE candidates (RFC 8840).
  bool has_opaque_part = false;    // An S/MIME or external part.
  // A further SDP part, a multipart body whose parts cannot be found, or only an opaque part.
  bool has_unread_part = false;
};
SdpBodies find_sdp_bodies(const SipMessage& message);
// Returns the session's SDP, or else that of the early session, or no text.
std::string_view find_sdp_body(const SipMessage& message);

// Returns SdpBodies::ice_fragment.
std::string_view find_ice_fragment(const SipMessage& message);

// Removes the first of the comma-separated values in `header_value`, and returns it.
std::string_view take_sip_value(std::string_view& header_value);
// Returns the value of the header parameter `name`, without quotes. URI parameters in "<>" do not count.
std::string_view find_sip_parameter(std::string_view header_value, std::string_view name);
// Returns `header_value` before its first parameter.
std::string_view remove_sip_parameters(std::string_view header_value);
// True for TLS, and for WebSocket, which may be compressed.
bool is_encrypted_via(std::string_view via);
// Returns the URI of a From, To, Contact or Refer-To value.
std::string_view get_sip_uri(std::string_view header_value);
// Returns the user or telephone number of that URI.
std::string_view get_sip_user(std::string_view header_value);

}  // namespace callcap
