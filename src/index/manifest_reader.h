#pragma once

#include "index/call_evaluation.h"

namespace callcap {

// Reads whole calls with quorums, and seals those that are ready. Lookups and the sealer share it, so a
// lookup never waits for a sealer. Used on the event loop only.
class ManifestReader {
 public:
  ManifestReader(NodeContext& context, QuorumClient& quorum, ManifestScope scope = ManifestScope::kAllCalls)
      : context_(context), quorum_(quorum), scope_(scope) {}

  // Fails if none of `shards` has a quorum.
  Task<StatusOr<CoverageSnapshot>> read_coverage(std::set<std::string> keys, ShardMask shards);
  // Has an entry for each of `nodes`.
  Task<StatusOr<ProgressByNode>> read_progress(std::set<std::string> nodes);

  // Returns the calls that have one of `legs`, and calls that share a reused LegId with those. Reads coverage
  // only if `known_coverage` is not sufficient. `leg_rows` are the rows of `legs`, if the caller has read
  // them after `known_coverage`.
  Task<StatusOr<std::vector<EvaluatedCall>>> read_calls(std::vector<LegId> legs,
                                                        const CoverageSnapshot& known_coverage,
                                                        std::optional<RowSet> leg_rows = std::nullopt);
  // Passes LookupPrediction::preview of `leg_rows` to `handle_preview`, if both are set.
  Task<StatusOr<std::vector<EvaluatedCall>>> read_calls(
      std::vector<LegId> legs, std::optional<RowSet> leg_rows = std::nullopt,
      std::function<void(pb::Manifest)> handle_preview = {});

  // Returns the rows of the legs with one Call-ID.
  Task<RowSet> read_call_id_rows(uint64_t call_id_hash);

 private:
  Task<RowSet> read_linked_legs(std::vector<std::string> keys, std::optional<RowSet> key_rows);
  Task<> write_results(std::vector<EvaluatedCall>& calls, const CoverageSnapshot& coverage);

  NodeContext& context_;
  QuorumClient& quorum_;
  ManifestScope scope_;
  OutageSummaries outage_summaries_;
};

}  // namespace callcap
