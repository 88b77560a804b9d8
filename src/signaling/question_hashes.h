#pragma once

#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

// The keyed hashes by which a node answers a question. A question for the directory has them in
// SignalingItem.link_keys, and loses its text when it is stored. A broadcast one has only the text.
namespace callcap::signaling {

// Of a Replaces, Join or Target-Dialog header.
struct DialogHashes {
  LegId from_id;
  LegId to_id;
  uint64_t from_tag_key = 0;
  uint64_t to_tag_key = 0;
};

struct ReturnedInviteHashes {
  uint64_t source_key = 0;  // Of the address.
  uint64_t caller_key = 0;
  uint64_t callee_key = 0;
  uint64_t numbers_key = 0;        // As make_numbers_key.
  bool has_caller_number = false;  // A word such as "anonymous" is no number.
};

DialogHashes hash_dialog(const TrackerState& state, std::string_view header_value);
ReturnedInviteHashes hash_returned_invite(const TrackerState& state, const pb::ReturnedInvite& invite);

// Sets the `link_keys` of an item with `replacing_leg` or `returned_invite`.
void add_question_hashes(const TrackerState& state, pb::SignalingItem& item);
DialogHashes read_dialog_hashes(const TrackerState& state, const pb::SignalingItem& item);
ReturnedInviteHashes read_returned_invite_hashes(const TrackerState& state, const pb::SignalingItem& item);

}  // namespace callcap::signaling
