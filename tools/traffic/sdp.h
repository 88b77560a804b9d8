#pragma once

#include <string>

#include "traffic/frame.h"
#include "traffic/schedule.h"

namespace callcap::traffic {

// One party's SDP.
struct SessionDescription {
  uint32_t session_id = 0;
  int version = 1;
  Socket socket;        // The address that the party announces.
  Socket relay_socket;  // The address that the relay substitutes.
  bool is_from_caller = false;
  bool is_offer = false;
  bool is_fax = false;
  bool has_video = false;
  std::string_view direction = "sendrecv";
};

// Returns the text that the party sends or, if `is_rewritten`, the text that the relay returns for it.
std::string format_sdp(const CallOutline& call, const SessionDescription& description, bool is_rewritten);

}  // namespace callcap::traffic
