#include "simulation/seal_check.h"

#include <fmt/format.h>

#include "manifest/manifest_json.h"
#include "simulation/run_report.h"

namespace callcap {

Status check_seal(const pb::Manifest& manifest, const SealContext& context) {
  // A call that no node can observe any longer is sealed without a claim about its end.
  const bool has_unknown_end = context.has_fault && manifest.end_reason() == "capture_lost" &&
                               !manifest.gaps().empty() && !manifest.is_end_confirmed();
  if (context.answer_time < context.call_range.end && !has_unknown_end)
    return make_violation("early_seal", manifest.end_reason());
  // A leg that a fault kept apart can have been sealed first.
  const bool may_have_late_link = context.has_fault && manifest.legs_size() > 1;
  const Timestamp earliest_time =
      std::max(context.call_range.start, may_have_late_link ? 0 : context.last_pending_time);
  if (manifest.sealed_at() >= earliest_time - context.clock_tolerance &&
      manifest.sealed_at() <= context.answer_time + context.clock_tolerance)
    return absl::OkStatus();
  return make_violation(
      "wrong_seal_time",
      fmt::format("sealed_at is {}, expected from {} to {}", format_time(manifest.sealed_at()),
                  format_time(earliest_time), format_time(context.answer_time)));
}

Status check_revocation(const pb::Manifest& sealed, const pb::Manifest& manifest,
                        const SealContext& context) {
  const bool has_cause = context.has_fault || context.call_range.end > sealed.sealed_at();
  if (context.was_confirmed || sealed.is_end_confirmed() || !has_cause ||
      manifest.state() != pb::Manifest::NOT_YET_SEALED)
    return make_violation("no_longer_sealed", get_state_name(manifest.state()));
  if (manifest.packet_count() >= sealed.packet_count()) return absl::OkStatus();
  return make_violation("shrunk_dump", fmt::format("from {} to {} packets at the revocation of its seal",
                                                   sealed.packet_count(), manifest.packet_count()));
}

bool may_revise_dump(const pb::Manifest& previous, const pb::Manifest& manifest) {
  const auto count_entries = [](const pb::Manifest& revision, const std::string& node) {
    return std::ranges::count(revision.fragments(), node, &pb::Record::node) +
           std::ranges::count(revision.gaps(), node, &pb::ManifestGap::node);
  };
  return !previous.gaps().empty() ||
         std::ranges::any_of(previous.possible_gaps(), [&](const pb::ManifestGap& gap) {
           return count_entries(manifest, gap.node()) > count_entries(previous, gap.node());
         });
}

Status check_remaining_part(const pb::Manifest& manifest, const RemainingPart& part,
                            std::span<const uint64_t> deleted_hashes) {
  if (!part.is_announced || !part.has_fault) return make_violation("deleted_call_returned", manifest.id());
  if (manifest.state() == pb::Manifest::NOT_YET_SEALED && part.is_overdue)
    return make_violation("late_seal", manifest.id());
  const auto is_deleted = [&](uint64_t hash) { return std::ranges::binary_search(deleted_hashes, hash); };
  if (std::ranges::any_of(part.packet_hashes, is_deleted))
    return make_violation("deleted_call_returned", manifest.id() + " has a deleted packet");
  return part.has_foreign_packet ? make_violation("foreign_packet", manifest.id()) : absl::OkStatus();
}

pb::Manifest remove_recovery_lag(pb::Manifest manifest, const std::vector<traffic::NodeWindow>& faults) {
  constexpr Duration kMaxRecoveryLag = 20 * kSecond;
  const auto is_recovery_lag = [&](const pb::ManifestGap& gap) {
    return std::ranges::any_of(faults, [&](const traffic::NodeWindow& fault) {
      return fault.start > 0 && fault.node == gap.node() && fault.end < gap.range().start() &&
             gap.range().start() - fault.end <= kMaxRecoveryLag;
    });
  };
  auto& gaps = *manifest.mutable_possible_gaps();
  gaps.erase(std::remove_if(gaps.begin(), gaps.end(), is_recovery_lag), gaps.end());
  return manifest;
}

}  // namespace callcap
