#pragma once

namespace callcap {

// The reason of a GapRecord that is only a possible gap: TLS that its node did not read can have had a part
// of the call, and nothing shows whether it had.
inline constexpr char kUnreadTlsReason[] = "unread_tls";

}  // namespace callcap
