#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string_view>

#include "base/time.h"
#include "call_model/reuse.h"
#include "records/dialog_history.h"

namespace callcap {

// No retransmission or retry of an INVITE follows it, or its failure, by more than this.
inline constexpr Duration kRetryWindow = 40 * kSecond;

// The facts of an instance that can relate it to others. It borrows its text. Unknown times are 0.
struct Instance {
  // An initial INVITE transaction on one hop.
  struct Attempt {
    uint64_t source = 0;  // Identifies a host, as does `destination`.
    uint64_t destination = 0;
    Timestamp start = 0;
    Timestamp end = 0;
    uint32_t final_status = 0;
    bool has_bye = false;  // Known only while the instance is in progress or has an open side.
  };

  std::string_view node;
  uint64_t host = 0;  // That of `node` in its first attempt.
  std::string_view from_number;
  std::string_view to_number;
  bool is_deleted = false;  // Only its times and identifiers are known.
  bool has_invite = false;
  // Its INVITE can be that of a B2BUA which continues a call on `node`. A proxy would keep a known Via, and a
  // published instance is one that its node has not joined.
  bool may_be_from_b2bua = false;
  bool has_open_side = false;           // As in LegRecord.
  bool lacks_accepted_request = false;  // See LegRecord.has_accepted_request.
  Timestamp start = 0;
  Timestamp answer_time = 0;  // Or the time of its first message, if that is in an established dialog.
  Timestamp end = 0;
  Timestamp subscription_end = 0;  // As in LegRecord.
  Timestamp last_time = 0;         // Of its latest known message.
  Timestamp loss_end = 0;          // Its node has missed no signaling from then until `start`.
  absl::InlinedVector<Attempt, 2> attempts;
  absl::InlinedVector<uint32_t, 4> tag_hashes;        // See LegRecord.dialog_tag_hashes.
  absl::InlinedVector<uint64_t, 4> transaction_keys;  // See LegRecord.transaction_keys.
};

// `record` has a LegRecord. With `is_reversed`, its node has taken the callee for the caller.
Instance read_instance(const pb::Record& record, bool is_reversed = false);
// Returns the instances that a tombstone with `history` names, as one.
Instance read_instance(const DialogHistory& history);

// `call` has the instances of one call. It is not empty.
ReuseEvidence collect_reuse_evidence(std::span<const Instance> call, const Instance& later);

// Decides for the instances that several nodes have started with one transaction. Neither span is empty.
Reuse decide_reuse(std::span<const Instance> call, std::span<const Instance> later);

bool have_common_transaction(const Instance& first, const Instance& second);
bool have_common_dialog(const Instance& first, const Instance& second);

}  // namespace callcap
