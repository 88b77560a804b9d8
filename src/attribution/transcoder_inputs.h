#pragma once

#include "attribution/range_source.h"

// A relay that transcodes or re-encrypts sends packets that equal none that it received. They can derive from
// any RTP on the call's port for the other party, including that of another call.
namespace callcap {

struct TranscoderInputs {
  bool has_input_port = false;
  RangeSource source;  // The input whose sequence number and timestamp the range continues, if any.
  // Otherwise, set if RTP that is not known to be the call's arrives on such a port at the start of the
  // range.
  std::optional<Ownership> foreign_input;
};

// For sent RTP without an origin, or sent RTCP without a source. Requests a split at the time at which the
// foreign input stops.
TranscoderInputs find_transcoder_inputs(const RangeContext& context, const BindingMatches& matches,
                                        SplitRequests& splits);

// For a received range with the given `ownership`. Requests a split of each stream that can transcode it for
// another call.
void split_transcoder_outputs(const RangeContext& context, const BindingMatches& matches,
                              const Ownership& ownership, SplitRequests& splits);

}  // namespace callcap
