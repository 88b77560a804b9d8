#include "call_model/reuse.h"

namespace callcap {
namespace {

using enum Reuse;
using Phase = ReuseEvidence::Phase;
using Sender = ReuseEvidence::Sender;
using Numbers = ReuseEvidence::Numbers;
using Loss = ReuseEvidence::Loss;
using Overlap = ReuseEvidence::Overlap;

bool is_invite_proven(const ReuseEvidence& evidence) {
  return evidence.transaction == Identifier::kCommon ||
         (evidence.transaction == Identifier::kUnrelated &&
          (evidence.sender == Sender::kOpenAttempt ||
           (evidence.dialog == Identifier::kCommon && !evidence.has_reused_sequence)));
}

Reuse decide_for_invite(const ReuseEvidence& evidence) {
  if (is_invite_proven(evidence)) return kSameCall;
  if (evidence.numbers == Numbers::kBothDifferent) return kOtherCall;
  if (evidence.overlap == Overlap::kOnOtherNode && evidence.fits_fork) return kSameCall;
  if (evidence.overlap == Overlap::kOnSameNode) return kUndecided;
  if (evidence.transaction == Identifier::kReused) return kOtherCall;
  const bool has_other_number = evidence.numbers == Numbers::kOneDifferent;
  switch (evidence.phase) {
    case Phase::kSetup:
    case Phase::kAnswered:
      if (evidence.is_setup_over) return kOtherCall;
      // A fork can have another sender, another callee and an equal CSeq.
      if (evidence.is_setup_observed) return kSameCall;
      return evidence.phase == Phase::kAnswered && (has_other_number || evidence.has_reused_sequence)
                 ? kOtherCall
                 : kUndecided;
    case Phase::kFailed:
      if (evidence.is_setup_over || has_other_number) return kOtherCall;
      if (evidence.is_setup_observed) return kSameCall;
      return evidence.sender == Sender::kFailedAttempt && evidence.numbers == Numbers::kEqual &&
                     evidence.loss == Loss::kNone
                 ? kSameCall
                 : kUndecided;
    case Phase::kEnded:
      return kOtherCall;
  }
  __builtin_unreachable();
}

Reuse decide_for_missed_invite(const ReuseEvidence& evidence) {
  const bool is_open = evidence.phase == Phase::kSetup || evidence.phase == Phase::kAnswered;
  // A capture can lack packets without reporting a loss, so the messages must fit the open call too.
  if (is_open && evidence.loss == Loss::kNone &&
      (evidence.dialog == Identifier::kCommon || evidence.fits_pending_attempt))
    return kSameCall;
  if (evidence.transaction == Identifier::kCommon ||
      (evidence.overlap == Overlap::kOnOtherNode &&
       (evidence.dialog == Identifier::kCommon || evidence.numbers == Numbers::kEqual)))
    return kSameCall;
  if (evidence.dialog == Identifier::kCommon) {
    if (evidence.has_reused_sequence) return kOtherCall;
    if (is_open || evidence.loss == Loss::kNone) return kSameCall;
    // A party rejects a request in a dialog that has ended.
    return evidence.acceptance == ReuseEvidence::Acceptance::kNone ? kSameCall : kUndecided;
  }
  if (evidence.overlap == Overlap::kOnSameNode) return kUndecided;
  return evidence.phase == Phase::kEnded ? kOtherCall : kUndecided;
}

}  // namespace

Reuse decide_reuse(const ReuseEvidence& evidence) {
  const Reuse reuse = evidence.has_invite ? decide_for_invite(evidence) : decide_for_missed_invite(evidence);
  const bool may_be_return =
      evidence.overlap == Overlap::kOnOtherNode && evidence.numbers != Numbers::kBothDifferent;
  return reuse == kOtherCall && may_be_return ? kUndecided : reuse;
}

bool may_be_concurrent_call(const ReuseEvidence& evidence) {
  const bool is_open = evidence.phase == Phase::kSetup || evidence.phase == Phase::kAnswered;
  return is_open &&
         (evidence.has_invite
              ? !is_invite_proven(evidence) && evidence.sender != Sender::kFailedAttempt
              : evidence.overlap == Overlap::kOnOtherNode && evidence.transaction != Identifier::kCommon &&
                    evidence.dialog != Identifier::kCommon);
}

}  // namespace callcap
