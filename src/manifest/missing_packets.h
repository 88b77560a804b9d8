#pragma once

#include "fragment/fragment.h"
#include "manifest/call_end.h"

// Finds the times at which a call's records show that packets bypassed its nodes. See
// docs/design/addresses.md.
namespace callcap {

using RangesByNode = std::map<std::string, RangeSet>;

bool has_withheld_packets(const Call& call, const std::string& node);

// Returns ranges that contain every missing sequence number of `stream`.
RangeSet find_sequence_losses(const pb::StreamRecord& stream);

// Returns the times of the streams that one of `nodes` lacks entirely in `direction`, although the other end
// of the hop captured them.
RangeSet find_absent_streams(const Call& call, const std::set<std::string>& nodes, Direction direction);

// Returns the times at which one of `nodes` may lack packets that it sent and another node captured.
RangeSet find_hop_mismatches(const Call& call, const std::set<std::string>& nodes);

// As find_hop_mismatches, for each sender, but only where the records prove it.
RangesByNode find_sender_losses(const Call& call);

}  // namespace callcap
