#pragma once

#include "records/conversions.h"
#include "signaling/tracker_state.h"

// The index records of a leg. A shed leg publishes only its ShedRecord.
namespace callcap::signaling {

// Publishes the state, expectations and gaps that changed since the last call.
void publish_leg(TrackerState& state, Leg& leg);
// Returns the pb::LegRecord that publish_leg would output.
std::string serialize_leg_state(const TrackerState& state, const Leg& leg);

// Gives the refusal of `leg` to the earlier call with its id that began at `start`. `invite_time` can be 0.
void publish_earlier_refusal(TrackerState& state, const Leg& leg, Timestamp start, Timestamp invite_time);

// Publishes the link in the rows of both legs. `relation` is that of `other` to `leg`.
void publish_link(TrackerState& state, const Leg& leg, const Leg& other, pb::LinkRecord::Relation relation,
                  std::string_view evidence);
// See kReversedTagsEvidence.
void publish_reversed_id(TrackerState& state, const Leg& leg, const LegId& reversed_id);
// Publishes a link only in `row`, whose leg need not exist. See is_internal_link.
pb::LinkRecord& publish_internal_link(TrackerState& state, const LegId& row, const LegId& other,
                                      const char* evidence);
void publish_gap(TrackerState& state, const Leg& leg, const TimeRange& range, std::string_view reason,
                 std::string_view message, std::optional<LegId> holder = std::nullopt);
// Voids the gaps with `key` in the call that has `leg` at `time`.
void withdraw_gap(TrackerState& state, const LegId& leg, Timestamp time, uint64_t key);
// True if `leg` has a gap of `kind` that nothing has disproved.
bool has_open_gap(const TrackerState& state, const Leg& leg, OpenGap::Kind kind);
// Voids the published gaps of hops that seemed to be encrypted, and have since appeared in plain text.
void withdraw_disproved_gaps(TrackerState& state, Leg& leg);
// States that `node` may exchange media with the TURN server of `relayed`, or be that server if `local`, its
// own address, is equal. The manifest has a gap only if the node lacks that part of the media.
void publish_turn_event(TrackerState& state, const Leg& leg, const std::string& node, const Endpoint& local,
                        const Endpoint& relayed);
void publish_event(TrackerState& state, const Leg& leg, const Hop& hop, std::string_view kind,
                   std::string_view message);

}  // namespace callcap::signaling
