#pragma once

#include "base/time.h"

namespace callcap {

// The reason of a Loss whose `address_owner` is its own node, so that it gives no call a gap: the node could
// not decrypt a TLS record, which can have been of a call that it does not know.
inline constexpr char kUndecryptedTlsReason[] = "undecrypted_tls";
// The record precedes the range of that Loss by up to this time, because an incomplete one has a timeout.
inline constexpr Duration kMaxUndecryptedRecordAge = 10 * kSecond;

}  // namespace callcap
