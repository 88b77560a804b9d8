#pragma once

#include <optional>
#include <string>

namespace callcap {

struct MessageSummary {
  std::string protocol;  // "sip", "mgcp", "ng" or "rtpproxy".
  std::string label;     // Such as "200 OK (SDP)" or "offer (asymmetric)".
  size_t size = 0;       // Of the first message in the text.
};

// Returns nothing unless `text` starts with a SIP or relay control message.
std::optional<MessageSummary> summarize_message(std::string_view text);

}  // namespace callcap
