#pragma once

#include "base/leg_id.h"
#include "base/range_set.h"
#include "base/time.h"
#include "proto/records.pb.h"

namespace callcap {

pb::LegId to_proto(const LegId& leg);
pb::TimeRange to_proto(const TimeRange& range);
inline LegId from_proto(const pb::LegId& leg) { return {leg.call_id_hash(), leg.tag_hash()}; }
inline TimeRange from_proto(const pb::TimeRange& range) { return {range.start(), range.end()}; }

using PacketRuns = google::protobuf::RepeatedPtrField<pb::FragmentRecord::PacketRun>;
// Returns the packet indexes in the runs of one track.
RangeSet get_packet_indexes(const PacketRuns& runs, uint32_t track_key);
// Distinguishes the versions of track `track_index` that need not be prefixes of each other. It is the packet
// count of a track with partial_runs, and otherwise 0.
uint32_t get_track_variant(const pb::FragmentRecord& fragment, int track_index);
// Extends the last run if it can.
void add_packet_index(PacketRuns& runs, uint32_t track_key, uint32_t index);

// Returns a record whose fact the caller sets.
pb::Record make_record(const LegId& leg, std::string_view node, Timestamp time);

// Returns `text` with the bytes that are not valid UTF-8 percent-encoded.
std::string escape_invalid_utf8(std::string_view text);

}  // namespace callcap
