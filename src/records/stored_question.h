#pragma once

#include "proto/questions.pb.h"
#include "proto/signaling.pb.h"

namespace callcap {

// Returns `question` without its Call-ID, tags, numbers and address, because the deletion of a call does not
// reach a stored question. The receiver uses their hashes (signaling/question_hashes.h).
inline pb::Question make_stored_question(pb::Question question) {
  pb::SignalingItem item;
  if (!item.ParseFromString(question.item()) || !(item.has_replacing_leg() || item.has_returned_invite()))
    return question;
  item.clear_replaced_dialog();
  if (item.has_returned_invite()) {
    item.mutable_returned_invite()->clear_source();
    item.mutable_returned_invite()->clear_from_suffix();
    item.mutable_returned_invite()->clear_to_suffix();
  }
  question.set_item(item.SerializeAsString());
  return question;
}

}  // namespace callcap
