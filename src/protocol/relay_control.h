#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/sdp.h"

// The control protocols of rtpengine (ng, as bencode or JSON) and rtpproxy, in one form.
namespace callcap {

// Both protocols start a datagram with a cookie that the reply repeats. The fields point into the datagram.
struct ControlDatagram {
  std::string_view cookie;
  std::string_view body;
};

std::optional<ControlDatagram> split_control_cookie(std::string_view datagram);

enum class RelayOperation : uint8_t { kOther, kOffer, kAnswer, kDelete };

struct RelayMessage {
  std::string command;  // Empty in a reply.
  RelayOperation operation = RelayOperation::kOther;
  std::string call_id;
  std::string from_tag;  // The party that made the offer.
  std::string to_tag;
  // A command has the addresses of a party, and its reply those of the relay that replace them.
  std::vector<SdpMedia> media;
  // rtpproxy handles one media section at a time: the one with this index.
  std::optional<uint8_t> media_index;
  IpAddress signaling_address;     // The source of the SIP message, or unspecified.
  std::vector<std::string> flags;  // Those that affect the routing of media, such as "asymmetric".
  std::string error;               // Not empty if the reply reports a failure.
};

// Each takes ControlDatagram::body, and returns nothing if it is in another format.
std::optional<RelayMessage> parse_ng_message(std::string_view body);
std::optional<RelayMessage> parse_rtpproxy_command(std::string_view body);
// The address in the result is unspecified if the reply has only a port.
std::optional<RelayMessage> parse_rtpproxy_reply(std::string_view body);

}  // namespace callcap
