#pragma once

#include "manifest/call_end.h"

// Evidence of whether a call continues on nodes that have restarted without its state, as in an upgrade.
namespace callcap {

// The times of inherited media (records/inherited_media.h), by node and binding key.
using InheritedMedia = std::map<std::pair<std::string, uint32_t>, RangeSet>;

// Returns the nodes that lost the state of `call` and kept capturing, each with the time of the loss. After a
// longer outage, another call may have taken the call's ports.
std::map<std::string, Timestamp> find_state_losses(const Call& call, const CoverageTable& coverage);

// Returns the time up to which `call` is known to have continued after its nodes lost its state, or 0.
Timestamp find_last_progress(const Call& call, const CallEnd& end, const CoverageTable& coverage,
                             const InheritedMedia& media);

// Returns the media nodes that started without state after the last evidence of the answered `call`, and have
// captured for a media timeout since, each with the time of that start.
std::map<std::string, Timestamp> find_restarted_media_nodes(const Call& call, const CallEnd& end,
                                                            const CoverageTable& coverage);

// True if `node` has reported inherited media on a port of `call`.
bool has_inherited_media(const Call& call, const std::string& node, const InheritedMedia& media);

}  // namespace callcap
