#pragma once

#include "manifest/call.h"

// Packets without an owner are stored under the id of their stream, which gaps refer to. See
// docs/design/accounting.md.
namespace callcap {

// Returns the streams that hold packets which a gap among `records` claims and no fragment among them has
// yet.
std::vector<LegId> list_claimed_streams(std::span<const pb::Record> records);

// Returns a fragment record for each `withheld` record that a gap among `records` claims.
std::vector<pb::Record> make_claimed_fragments(std::span<const pb::Record* const> records);

// Returns the `withheld` record as a fragment of `leg`.
pb::Record make_withheld_fragment(const pb::Record& withheld, const LegId& leg, Timestamp time);

// Returns the stored packets that may be those of `call`.
std::vector<pb::WithheldRange> list_withheld_ranges(const Call& call);

// Returns the ranges to which the gaps among `records` refer, also the void ones.
std::vector<pb::WithheldRange> list_referenced_ranges(std::span<const pb::Record* const> records);

// Sets `shared_ssrcs` in the gaps of `manifest`.
void add_shared_ssrcs(const Call& call, pb::Manifest& manifest);

}  // namespace callcap
