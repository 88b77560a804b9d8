#pragma once

#include "cluster/cluster_view.h"
#include "store/segment_health.h"

// Decisions about pb::Segment::copies. No I/O.
namespace callcap {

struct CopyReport {
  std::optional<pb::ChunkState> state;  // Nothing if the holder did not answer.
  // The holder is an active store node, and has the intact chunk or is unreachable within the repair delay.
  bool is_usable = false;
};
// In the order of pb::Segment::copies. Copies beyond its end were added after the reports, and count as
// usable.
using CopyReports = std::vector<CopyReport>;

bool has_copy(const pb::Segment& segment, size_t index, std::string_view holder);
// Has no effect if `holder` is already listed for that chunk.
void add_copy(pb::Segment& segment, size_t index, const std::string& holder);
// Makes `holder` the holder of chunk `index`, and no longer that of a copy of it.
void replace_holder(pb::Segment& segment, size_t index, const std::string& holder);

// Exchanges a chunk's holder and report with those of its copy wherever the copy has more data.
void promote_copies(pb::Segment& segment, ChunkReports& reports, CopyReports& copy_reports);
// Removes the copies that are known to add neither data nor tolerance of a failure domain's loss.
void remove_unneeded_copies(const ClusterView& view, pb::Segment& segment, const ChunkReports& reports,
                            CopyReports& copy_reports);

// Returns the indexes of the chunks that exist only in a failure domain whose loss would make the segment
// unreadable, or none if there is no such domain.
std::vector<size_t> find_critical_chunks(const ClusterView& view, const pb::Segment& segment,
                                         const CopyReports& copy_reports);

}  // namespace callcap
