#include "call_model/end.h"

namespace callcap {

EndBasis get_published_end_basis(std::string_view reason) {
  const bool is_message =
      reason == "bye" || reason == "cancelled" || reason == "rejected" || reason == "relay_delete";
  return is_message ? EndBasis::kMessage : EndBasis::kSnifferTimeout;
}

EndDecision decide_end(const EndEvidence& evidence) {
  using enum EndDecision;
  if (evidence.other_end == EndEvidence::OtherEnd::kCertain) return kOtherEnd;
  if (evidence.is_shed) return kOpenAtLastActivity;
  if (evidence.other_end == EndEvidence::OtherEnd::kProbable) return kOpenAtOtherEnd;
  if (evidence.media == EndEvidence::Media::kStopped) return kMediaTimeout;
  if (evidence.media == EndEvidence::Media::kUnobserved) return kOpenAtLastActivity;
  if (evidence.signaling == EndEvidence::Signaling::kAckMissing) return kAckTimeout;
  if (evidence.signaling == EndEvidence::Signaling::kIncomplete) return kOpenAtMissedSignaling;
  if (evidence.phase == EndEvidence::Phase::kSetup) return kRingingTimeout;
  return evidence.phase == EndEvidence::Phase::kOnHold ? kHoldTimeout : kDialogTimeout;
}

}  // namespace callcap
