#pragma once

#include "index/call_queries.h"
#include "index/call_table.h"
#include "index/quorum_client.h"

// An export first lists, by their start, the records that were written before it began. It then follows the
// feed from that time. Both orders are the same on all replicas, so a cursor names no node.
//
// A record can reach a quorum after a reader has passed its time. Both replicas that the reader asked then
// notice that by their fence, and write it again with the present time. A fence is in the journal before the
// read is answered.
namespace callcap {

Task<StatusOr<ExportPage>> read_export_page(NodeContext& context, QuorumClient& quorum, ExportQuery query);

Task<> rewrite_late_records(NodeContext& context, CallTable& table);

}  // namespace callcap
