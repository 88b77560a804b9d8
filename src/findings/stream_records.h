#pragma once

#include <functional>

#include "base/address.h"
#include "base/range_algebra.h"
#include "proto/manifest.pb.h"

// Queries on the legs, streams and gaps of a manifest.
namespace callcap {

inline IpAddress get_address(const std::string& endpoint) { return decode_endpoint(endpoint).address; }

// A stream has such a codec only if it has nothing but DTMF events.
bool is_event_codec(std::string_view codec);

// Returns the registered name of `codec` in upper case, such as "G729" for "G729a".
std::string normalize_codec(std::string_view codec);

inline uint64_t count_distinct_packets(const pb::StreamRecord& stream) {
  // A range can start with a duplicate of the previous range's last packet.
  return stream.packet_count() - std::min(stream.duplicate_packet_count(), stream.packet_count() - 1);
}

// Answered legs that are not on hold connect a caller and a callee. A change of party starts a new range.
RangeSet get_talk_times(const pb::Manifest& manifest);
// Nodes that take an address over from each other act as one in the media path, named like "relay1+relay2".
inline constexpr char kNodeSeparator[] = "+";
bool includes_node(std::string_view path_node, std::string_view node);
// The times about which the stream records of `node`, which may be such a group, prove nothing.
RangeSet get_gap_times(const pb::Manifest& manifest, std::string_view node);
// The times at which `node` stored media, if it has added withheld packets to the call and its stream records
// count fewer packets than it stored. The record of such packets follows them later, or never.
RangeSet get_uncounted_times(const pb::Manifest& manifest, std::string_view node);
// The times at which `node` stored media but has no stream record, because it lost its state before it wrote
// one.
RangeSet get_unreported_times(const pb::Manifest& manifest, std::string_view node);
// The range of `stream` without its interruptions.
RangeSet get_active_times(const pb::StreamRecord& stream);

// True if the records are of the same end of one stream, on two nodes at different times.
bool is_handover(const pb::Record& left, const pb::Record& right);

// True if `stream` is RTCP from the host of `sender` to the port of `receiver` or the next one. Both are the
// encoded endpoints of RTP.
bool is_rtcp_between(const pb::StreamRecord& stream, const std::string& sender, const std::string& receiver);

// Counts the distinct packets in the media tracks of the fragments that satisfy `is_included`.
int64_t count_media_packets(const pb::Manifest& manifest,
                            const std::function<bool(const pb::Record&)>& is_included);

}  // namespace callcap
