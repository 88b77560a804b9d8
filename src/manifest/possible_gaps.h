#pragma once

#include "manifest/call_end.h"

// Finds the outages that can hide a part of a call which no captured message names. Unlike gaps, they depend
// on the coverage of all sniffers, so only a lookup lists them. See docs/design/index.md.
namespace callcap {

// Returns the time whose outages can hide a part of `call`. `end` is 0 if that is in progress.
TimeRange get_possible_gap_window(const Call& call, Timestamp end, Timestamp now);

// Returns the times of the packets whose call a node may have failed to learn.
RangeSet find_unanswered_times(const CoverageHistory& history);

// Returns the nodes outside the call that have an outage near it, and no SIP in `coverage`. Their coverage of
// earlier days decides whether find_possible_gaps lists them.
std::set<std::string> list_undecided_nodes(const Call& call, const pb::Manifest& manifest,
                                           const CoverageTable& coverage, Timestamp now);

// True if a sniffer that can have SIP has not published the end of the unsealed `manifest`, and is not yet
// one of its possible gaps. `coverage` has all sniffers.
bool has_unlisted_silent_node(const Call& call, const CoverageTable& coverage, const pb::Manifest& manifest);

// Adds the possible gaps that the records of a sealed call state. Needs the end and the gaps of `manifest`.
void add_unread_tls_gaps(const Call& call, pb::Manifest& manifest);

// In order of start. Omits the outages that the gaps of `manifest` contain. `coverage` has the call's nodes,
// and at least the sniffers with an outage in the window.
std::vector<pb::ManifestGap> find_possible_gaps(const Call& call, const CallEnd& end,
                                                const CoverageTable& coverage, const pb::Manifest& manifest,
                                                Timestamp now);

// Sets the `other_outages` and `outages_final_at` of `manifest`, which has its possible gaps.
void add_other_outages(const Call& call, const CoverageTable& coverage, Timestamp now,
                       pb::Manifest& manifest);

}  // namespace callcap
