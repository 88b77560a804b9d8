#pragma once

#include <absl/types/span.h>

#include "proto/questions.pb.h"
#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

// Items for the nodes that have a leg of which this node knows only the Call-ID. See
// docs/design/directory.md.
namespace callcap::signaling {

// If false, each question goes to all sniffers.
bool uses_directory(const TrackerState& state);

// Sends `item` to the nodes that have a leg with one of `call_id_hashes` that began before `time`. Unless
// `is_final`, it can miss a node that has not yet published that leg.
void send_question(TrackerState& state, pb::SignalingItem item, absl::Span<const uint64_t> call_id_hashes,
                   Timestamp time, bool is_final = true);

// Sends a question of this node on `route`, which has no sender.
void forward_question(TrackerState& state, const pb::RoutedQuestion& route);

}  // namespace callcap::signaling
