#pragma once

#include <cstdint>

namespace callcap {

// The cause of a gap or of a loss in a node's coverage. Records and JSON hold its name.
enum class GapReason : uint8_t {
  kAddressMoved,
  kAmbiguous,
  kBindingNotDelivered,
  kCaptureDetached,
  kCaptureOverflow,
  kDamagedInput,
  kDeleted,
  kEncrypted,
  kEndMissed,
  kEndOfInput,
  kExpired,
  kIncompleteMessage,
  kIndexRowsLost,
  kLateBinding,
  kLateCopy,
  kLimitExceeded,
  kMediaExpired,
  kNodeDown,
  kNotRecorded,
  kNotYetPublished,
  kPayloadExpired,
  kRelayOutage,
  kShed,
  kSignalingOutage,
  kStartMissed,
  kStartOfInput,
  kStateLost,
  kUnaccounted,
  kUndecodedTraffic,
  kUnknownAddress,
  kUnreadableSdp,
  kUnsupportedTransport,
};

const char* get_gap_reason_name(GapReason reason);

// `message` is a GapRecord, Loss or ManifestGap. It may hold a reason that only a later release knows.
bool has_reason(const auto& message, GapReason reason) {
  return message.reason() == get_gap_reason_name(reason);
}

}  // namespace callcap
