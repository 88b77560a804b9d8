#pragma once

#include <string>
#include <vector>

#include "traffic/call_plan.h"

namespace callcap::traffic {

// The dialog identifiers on a hop, as the initial INVITE and its response have them.
struct Dialog {
  std::string call_id;
  std::string from_tag;
  std::string to_tag;
};

// One SIP hop, oriented from the caller to the gateway.
struct SipHop {
  Hop hop;
  Microseconds delay = 0;
  Dialog dialog;
  Socket sent_by;            // The source as it names itself, which differs behind a NAT.
  std::string link_headers;  // Added to the initial INVITE.
  uint64_t branch_seed = 0;
  int sequence_offset = 0;    // Added to each CSeq number.
  bool has_route_set = true;  // Without one, each element still sends its requests to its outbound proxy.
  int edge_proxy = 0;         // The node index of the route's first proxy, which controls the relay.
};

// The hops from the caller to one gateway. The element between two hops with different Call-IDs is a B2BUA.
using SipRoute = std::vector<SipHop>;

struct Transaction {
  std::string_view method;
  int sequence_number = 1;
  bool is_from_caller = true;
  bool is_initial = false;  // The initial INVITE, and the CANCEL and ACK that share its branch.
};

struct SipMessage {
  Transaction transaction;
  int status = 0;              // 0 for a request.
  bool is_hop_by_hop = false;  // The message has only the Via of its own hop.
  std::string_view extra_headers;
  std::string_view content_type;
  std::string body;
};

// Returns `message` as it appears on hop `hop_index` of `route`.
std::string format_sip_message(const CallPlan& call, const SipRoute& route, size_t hop_index,
                               const SipMessage& message);

}  // namespace callcap::traffic
