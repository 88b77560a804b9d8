#pragma once

#include <cstddef>

#include "base/time.h"

namespace callcap::dialog {

// Per leg. docs/design/correlation.md states what happens beyond each.
inline constexpr size_t kMaxAttemptCount = 128;
inline constexpr size_t kMaxDialogCount = 128;
inline constexpr size_t kMaxDialogRequestCount = 16;
inline constexpr size_t kMaxHoldCount = 64;
inline constexpr size_t kMaxMissingMessageCount = 256;

// 64 * T1 in RFC 3261.
inline constexpr Duration kTransactionTimeout = 32 * kSecond;

}  // namespace callcap::dialog
