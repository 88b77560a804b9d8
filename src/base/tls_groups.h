#pragma once

namespace callcap {

// The key exchange groups of every TLS context, in order of preference. Some installations of OpenSSL prefer
// P-384, with which a handshake costs four times as much CPU time.
inline constexpr char kTlsGroups[] = "X25519:P-256:P-384:P-521";

}  // namespace callcap
