#pragma once

#include "findings/stream_quality.h"
#include "proto/manifest.pb.h"

namespace callcap {

// In the order in which a manifest lists them: symptoms first, then causes.
inline constexpr std::string_view kFindingKinds[] = {"no_audio",
                                                     "one_way_audio",
                                                     "wrong_latch",
                                                     "media_to_private_address",
                                                     "media_to_wrong_address",
                                                     "media_not_forwarded",
                                                     "media_lost_between_nodes",
                                                     "icmp_unreachable",
                                                     "foreign_stream_forwarded",
                                                     "foreign_stream",
                                                     "packet_loss",
                                                     "late_packets",
                                                     "relay_error",
                                                     "fax_failed"};

// Replaces manifest.findings and manifest.media_path with a pure function of its legs, streams, events and
// gaps.
void add_findings(pb::Manifest& manifest);

}  // namespace callcap
