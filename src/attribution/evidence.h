#pragma once

#include "attribution/range_source.h"

// The entry point of the module: evaluate_range decides the owner of one range (docs/design/attribution.md).
namespace callcap {

struct Evaluation {
  Verdict verdict;
  RangeEvidence evidence;
  BindingMatches matches;
  SplitRequests splits;
  // If the range is withheld, the streams without which it must not be evaluated again as if nothing were
  // missing.
  std::vector<StreamVersion> evidence_streams;
  bool awaits_upstream = false;   // The verdict of the sending node is missing, and could decide.
  bool awaits_all_nodes = false;  // The watermarks of all sniffers could decide.
  // The sender has outlasted its call, and the watermarks for its packets could decide.
  bool awaits_next_call = false;
  bool is_relayed = false;  // The packets derive from received ones, or can.
  // The range is withheld, and the further course of a candidate or a revised upstream verdict can decide it.
  bool is_contested = false;
  // The run began as its floating address moved here. The topology shows that for a limited time only.
  bool follows_takeover = false;
  // When a timeout next expires that the evaluation depends on. It is unknown while the run continues.
  Timestamp deadline = kMaxTimestamp;
  // The work that the evaluation took, in reads of a stream. It is equal in every replay.
  uint64_t cost = 0;
};

Evaluation evaluate_range(const RangeContext& context);

// True if a stream or range that the last evaluation of `range` read has been removed since.
bool lacks_evidence_stream(const StreamIndex& streams, const StreamRange& range);

}  // namespace callcap
