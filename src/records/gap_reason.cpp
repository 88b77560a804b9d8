#include "records/gap_reason.h"

namespace callcap {

const char* get_gap_reason_name(GapReason reason) {
  switch (reason) {
    case GapReason::kAddressMoved:
      return "address_moved";
    case GapReason::kAmbiguous:
      return "ambiguous";
    case GapReason::kBindingNotDelivered:
      return "binding_not_delivered";
    case GapReason::kCaptureDetached:
      return "capture_detached";
    case GapReason::kCaptureOverflow:
      return "capture_overflow";
    case GapReason::kDamagedInput:
      return "damaged_input";
    case GapReason::kEncrypted:
      return "encrypted";
    case GapReason::kEndMissed:
      return "end_missed";
    case GapReason::kEndOfInput:
      return "end_of_input";
    case GapReason::kDeleted:
      return "deleted";
    case GapReason::kExpired:
      return "expired";
    case GapReason::kIncompleteMessage:
      return "incomplete_message";
    case GapReason::kIndexRowsLost:
      return "index_rows_lost";
    case GapReason::kLateBinding:
      return "late_binding";
    case GapReason::kLateCopy:
      return "late_copy";
    case GapReason::kLimitExceeded:
      return "limit_exceeded";
    case GapReason::kMediaExpired:
      return "media_expired";
    case GapReason::kNodeDown:
      return "node_down";
    case GapReason::kNotRecorded:
      return "not_recorded";
    case GapReason::kNotYetPublished:
      return "not_yet_published";
    case GapReason::kPayloadExpired:
      return "payload_expired";
    case GapReason::kRelayOutage:
      return "relay_outage";
    case GapReason::kShed:
      return "shed";
    case GapReason::kSignalingOutage:
      return "signaling_outage";
    case GapReason::kStartMissed:
      return "start_missed";
    case GapReason::kStartOfInput:
      return "start_of_input";
    case GapReason::kStateLost:
      return "state_lost";
    case GapReason::kUnaccounted:
      return "unaccounted";
    case GapReason::kUndecodedTraffic:
      return "undecoded_traffic";
    case GapReason::kUnknownAddress:
      return "unknown_address";
    case GapReason::kUnreadableSdp:
      return "unreadable_sdp";
    case GapReason::kUnsupportedTransport:
      return "unsupported_transport";
  }
  __builtin_unreachable();
}

}  // namespace callcap
