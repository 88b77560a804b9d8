#pragma once

#include "base/status.h"
#include "base/time.h"
#include "checker/manifest_reader.h"
#include "manifest/manifest.h"

namespace callcap {

// The truth about a call, and what its client has seen.
struct SealContext {
  TimeRange call_range;
  Timestamp last_pending_time = 0;  // The start of the last lookup that answered "not yet sealed", or 0.
  Timestamp answer_time = 0;
  Duration clock_tolerance = 0;
  bool has_fault = false;      // On one of the call's nodes.
  bool was_confirmed = false;  // An earlier answer had a confirmed end.
};

// Returns an `early_seal` or `wrong_seal_time` violation of a sealed `manifest`.
Status check_seal(const pb::Manifest& manifest, const SealContext& context);

// Returns a `no_longer_sealed` or `shrunk_dump` violation. `sealed` is the last sealed manifest that the
// client saw before the unsealed `manifest`.
Status check_revocation(const pb::Manifest& sealed, const pb::Manifest& manifest, const SealContext& context);

// True if `previous` has a gap, or a possible gap on a node that has more fragments or gaps in `manifest`.
bool may_revise_dump(const pb::Manifest& previous, const pb::Manifest& manifest);

// The facts about a manifest that a lookup has returned after the deletion of its call.
struct RemainingPart {
  bool is_announced = false;  // See AnnouncedParts.
  bool has_fault = false;     // As in SealContext.
  bool is_overdue = false;    // The lookup started after the deadline of the call's seal.
  bool has_foreign_packet = false;
  std::vector<uint64_t> packet_hashes;
};

// Returns a `deleted_call_returned`, `late_seal` or `foreign_packet` violation. `deleted_hashes` are sorted.
Status check_remaining_part(const pb::Manifest& manifest, const RemainingPart& part,
                            std::span<const uint64_t> deleted_hashes);

// Removes the possible gaps that start shortly after a fault of their node, whose store requests must time
// out before it publishes again. They then excuse no loss, and are not needless.
pb::Manifest remove_recovery_lag(pb::Manifest manifest, const std::vector<traffic::NodeWindow>& faults);

}  // namespace callcap
