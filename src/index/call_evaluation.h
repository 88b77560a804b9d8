#pragma once

#include "cluster/deleted_blocks.h"
#include "index/call_record.h"
#include "index/loss_answers.h"
#include "index/quorum_client.h"
#include "index/tombstones.h"
#include "manifest/lost_state.h"
#include "manifest/outage_summary.h"

// The pure part of a lookup: from rows to manifests, and to the writes that make them final.
namespace callcap {

// The coverage of all sniffers, separately for each timeline of cluster time.
class CoverageTimelines {
 public:
  CoverageTimelines() = default;
  CoverageTimelines(const RowSet& coverage_rows, const ClusterView& view);

  const CoverageTable& get_table(uint32_t timeline) const;
  const InheritedMedia& get_inherited_media() const { return inherited_media_; }

 private:
  CoverageTable empty_table_;  // Has the membership of each node.
  std::map<uint32_t, CoverageTable> tables_;
  InheritedMedia inherited_media_;
};

// Which hidden records can no longer turn out to belong to a later call with a deleted LegId.
struct ErasureHorizon {
  Timestamp complete_until = 0;  // Every sniffer has published the calls that started before this time.
  // For ScopedErasure. Empty unless a silent sniffer holds back `complete_until`.
  std::shared_ptr<const ProgressByNode> progress = std::make_shared<ProgressByNode>();
};

// Coverage is published after the records that it covers are on a quorum. It therefore holds for rows that
// are read after it, and only for those.
struct CoverageSnapshot {
  Timestamp time = 0;          // When the read started.
  std::set<std::string> keys;  // The rows that were requested.
  ShardMask requested_shards = 0;
  ShardMask shards = 0;            // Those whose quorum was read.
  ErasureHorizon erasure_horizon;  // Only a sealer sets it.

  CoverageTimelines timelines;
  RowSet rows;
  OutageSummaries outage_summaries;  // From earlier reads.

  // Returns the values to write back for the rows in which the replicas differ before `end`.
  std::vector<pb::Row> get_unreplicated_rows(Timestamp end) const;
};

// True for a seal that later activity of its call makes void.
inline bool is_unconfirmed_seal(const pb::Record* record) {
  return record->seal().assumed_end() != 0 || record->seal().is_tentative();
}

struct EvaluatedCall {
  Status status;  // If not OK, only `legs` is valid.
  std::vector<LegScope> legs;
  // The leg whose start is the search position until the seal: the root, once a node has published its state.
  size_t search_leg_index = 0;
  bool has_root_state = false;  // A node has published a LegRecord of the root.
  std::set<std::string> nodes;
  ShardMask shards = 0;
  TimeRange record_range = {0, kMaxTimestamp};  // From Call::find_record_range.
  Timestamp deletion_end = 0;                   // From find_deletion_end.
  CallEnd end;
  pb::Manifest manifest;
  pb::SearchEntry search_entry;     // Of a final call.
  CallRecordVersions call_records;  // Also those of void seals.
  bool is_newly_sealed = false;
  bool has_void_seal = false;
  bool is_seal_final = false;
  bool has_seal_record = false;  // Void ones count, because their search entries remain.
  std::optional<LatePublication> late_publication;
  // Seal records and unreplicated records. They must be on a quorum before `manifest` is given to a client.
  std::vector<pb::Row> required_writes;
  bool has_unreplicated_row = false;  // Only the first call of a row has that row's unreplicated records.
  // It has no `manifest`, and may be reported as absent once `required_writes` are on a quorum.
  bool is_deleted = false;
  // It has hidden records from after ErasureHorizon::complete_until. They may belong to a later call with a
  // deleted LegId, whose INVITE is not indexed yet.
  bool awaits_erasure = false;
  BlockLocations kept_blocks;  // Includes the duplicates that concurrent keeps wrote.
  // What a kept call has received since it was kept.
  std::vector<pb::Record> unkept_fragments;
  bool has_unkept_leg = false;  // Also if no KeepRecord has the present search entry.

  bool awaits_keep() const { return is_final() && (has_unkept_leg || !unkept_fragments.empty()); }
  bool is_final() const { return status.ok() && manifest.state() != pb::Manifest::NOT_YET_SEALED; }
};

struct CallEvaluation {
  std::vector<EvaluatedCall> calls;  // Oldest first, without those past retention.
  // If `needs_coverage`, `calls` is incomplete: read these coverage rows, and then the leg rows again.
  bool needs_coverage = false;
  std::set<std::string> coverage_keys;
  ShardMask coverage_shards = 0;
  std::shared_ptr<const OutageSummary> outage_summary;  // Set if the coverage of all sniffers was needed.
};

// With kFinalCalls, a manifest has only its state, end and first gap, and a deleted call that awaits erasure
// is a result too. kPossibleGaps is kAllCalls with Manifest.possible_gaps.
enum class ManifestScope : uint8_t { kAllCalls, kFinalCalls, kPossibleGaps };

// What a call record needs besides the manifest.
struct RecordContext {
  std::shared_ptr<const Topology> topology = std::make_shared<Topology>();
  Timestamp now = 0;
};

// `legs` has a row, possibly empty, for each leg that was read.
CallEvaluation evaluate_calls(const RowSet& legs, const CoverageSnapshot& coverage,
                              Timestamp retention_horizon, ManifestScope scope = ManifestScope::kAllCalls,
                              const RecordContext& context = {});

// What evaluate_calls will probably need and find once the linked legs are read too.
struct LookupPrediction {
  std::set<std::string> coverage_keys;
  // Set for one retained call with a final seal. It has only the id, and the fragment records of the root.
  std::optional<pb::Manifest> preview;
};

// Predicts nothing unless all of `legs` are sealed roots, whose seals name the nodes of their other legs. The
// keys include those that possible gaps need of the sniffers in `no_coverage`.
LookupPrediction predict_lookup(const RowSet& legs, const CoverageSnapshot& no_coverage,
                                Timestamp retention_horizon);

}  // namespace callcap
