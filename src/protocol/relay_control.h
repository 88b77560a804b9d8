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

enum class RelayOperation : uint8_t {
  kOther,
  kOffer,
  kAnswer,
  kDelete,
  kTrickle,    // An offer whose SDP is a fragment with further ICE candidates.
  kSubscribe,  // Negotiates media with a third party, such as a recorder.
};

struct RelayMessage {
  std::string command;  // Empty in a reply.
  RelayOperation operation = RelayOperation::kOther;
  std::string call_id;
  std::string from_tag;  // The party that made the offer.
  std::string to_tag;
  std::string to_call_id;  // In a `connect` of two calls: that of the party with `to_tag`.
  std::string via_branch;  // Distinguishes forks that have no tag yet.
  // A command has the addresses of a party, and its reply those of the relay that replace them.
  std::vector<SdpMedia> media;
  // rtpproxy handles one media section at a time: the one with this index.
  std::optional<uint8_t> media_index;
  IpAddress signaling_address;     // The source of the SIP message, or unspecified.
  std::vector<std::string> flags;  // Those that affect the routing of media, such as "asymmetric".
  std::string error;               // Not empty if the reply reports a failure.
};

// The ports of one media section in the statistics of a reply to delete or query.
struct RelayPorts {
  std::string tag;  // Of the party that the ports face. Empty if that is not yet known.
  SdpMedia relay;
  SdpMedia party;  // As in its SDP. The port is 0 if the relay has received none.
};

// `body` is the ControlDatagram::body of an ng reply.
std::vector<RelayPorts> parse_ng_statistics(std::string_view body);

// Each takes ControlDatagram::body, and returns nothing if it is in another format.
std::optional<RelayMessage> parse_ng_message(std::string_view body);
std::optional<RelayMessage> parse_ng_message_without_media(std::string_view body);
std::optional<RelayMessage> parse_rtpproxy_command(std::string_view body);
// The address in the result is unspecified if the reply has only a port.
std::optional<RelayMessage> parse_rtpproxy_reply(std::string_view body);

}  // namespace callcap
