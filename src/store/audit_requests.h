#pragma once

#include "store/inventory_digest.h"
#include "store/store_rpc.h"

// Which node audits a segment, and the requests that it gets. If one fails, the regular audit follows.
namespace callcap {

inline constexpr RpcMethod<pb::AuditRequest, pb::Empty> kRequestAudit{"repair.request_audit",
                                                                      RpcDelivery::kDeferred};
// Has only `new_segment_ids` or `held_chunks`. Earlier releases would take any kRequestAudit for an audit.
inline constexpr RpcMethod<pb::AuditRequest, pb::AuditResponse> kAnnounceSegment{"repair.announce_segment",
                                                                                 RpcDelivery::kDeferred};
inline constexpr Duration kAuditRpcTimeout = 5 * kSecond;
// An auditor takes over the shards of this many consecutive failed successors at once.
inline constexpr size_t kCheckedSuccessorCount = 24;

// These nodes divide the segment IDs evenly, in this order.
std::vector<std::string> list_auditors(const ClusterView& view);
SegmentRange get_audited_range(size_t rank, size_t auditor_count);
// The auditors after `node` in the ring, and then `node` itself if it is one.
std::vector<std::string> list_successors(const ClusterView& view, const std::string& node);

// Asks for an early audit of a segment whose chunks or entry have changed.
void request_segment_audit(NodeContext& context, uint64_t segment_id);
// Has the auditor read a new or changed entry in its next audit, such as that for the restart of a holder.
Task<Status> announce_segment(NodeContext& context, uint64_t segment_id);
// Asks all auditors to check the chunks of `nodes`.
Task<> request_node_audits(NodeContext& context, std::vector<std::string> nodes);
// In a cluster whose audits are far apart, requests one for each successor that fails. Never returns.
Task<> monitor_successors(NodeContext& context);

}  // namespace callcap
