#pragma once

#include <functional>

#include "manifest/call_end.h"

// The seal of a call that has ended cleanly, before its window has passed. See docs/design/index.md.
namespace callcap {

inline bool is_early_seal_input(const pb::Record* record) {
  return record->has_completion() || record->has_early_seal();
}

// Returns the revision with complete_until, which the dump's comment has too.
std::string format_full_revision(const pb::Manifest& manifest);

// The records for which is_early_seal_input holds. They are in no Call, so they cannot affect its final
// packets.
class EarlySeals {
 public:
  // The elements of `records` must outlive the object.
  explicit EarlySeals(std::span<const pb::Record* const> records);

  // True if a lookup has sealed `call` early, even if the call has continued since.
  bool has_seal(const Call& call) const;
  // Sets early_sealed_at and complete_until of the sealed `manifest` of `call`.
  void describe_final_seal(const Call& call, pb::Manifest& manifest) const;
  // Sets early_revision of the unsealed `manifest` of `call`, or early_seal_wait if the call may get one.
  // Returns the record of a new seal, which must be on a quorum before a client gets that revision.
  // `awaits_other_node` is called last, and postpones a new seal if it returns true.
  std::optional<pb::Record> add_early_revision(const Call& call, const CallEnd& end,
                                               const CoverageTable& coverage, Timestamp now,
                                               const std::function<bool()>& awaits_other_node,
                                               pb::Manifest& manifest) const;

 private:
  std::vector<const pb::Record*> list_records(const CallLeg& leg) const;
  // Returns the seal with the latest complete_until, and the earliest sealed_at, unless `call` has continued.
  std::optional<pb::EarlySealRecord> find_seal(const Call& call) const;
  // Returns the first completion of `node` that reaches `time`, or null.
  const pb::CompletionRecord* find_completion(const CallLeg& leg, const std::string& node,
                                              Timestamp time) const;
  pb::Manifest build_revision(Call call, CoverageTable coverage, const pb::EarlySealRecord& seal,
                              const pb::Manifest& unsealed) const;

  std::multimap<LegId, const pb::Record*> records_;
};

}  // namespace callcap
