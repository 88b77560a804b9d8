#include "node/access_policy.h"

#include <fmt/format.h>

#include "api/cluster_metrics.h"
#include "base/directory_name.h"
#include "cluster/deleted_blocks.h"
#include "cluster/synchronized_clock.h"
#include "directory/rpc_methods.h"
#include "index/deletion_witness.h"
#include "index/row.h"
#include "index/rpc_methods.h"
#include "index/segment_check.h"
#include "index/write_marks.h"
#include "index/write_permission.h"
#include "rules/rule_store.h"
#include "sniffer/rpc_methods.h"
#include "store/segment_catalog.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

// These neither carry nor depend on this node's cluster time.
constexpr std::string_view kTimeIndependentMethods[] = {kProbeClock.name, kGetNodeStatus.name,
                                                        kGetLogTail.name, kReadMirror.name};

// A node may call these on itself, even if it is decommissioned.
constexpr std::string_view kLocalMethods[] = {kGetNodeStatus.name, kReadDeletionLog.name,
                                              kAppendDeletionLog.name};

// Any certificate of the CA may call these.
constexpr std::string_view kUnrestrictedMethods[] = {kProbeClock.name, kProbe.name};

// The sender needs one of the roles. Every member may call a method that is not listed.
constexpr std::pair<std::string_view, RoleMask> kRequiredRoles[] = {
    {kWriteMirror.name, kSnifferRole},
    {kGetLogTail.name, kSnifferRole},
    {kReadMirror.name, kSnifferRole},
    {kDeliverPeerUpdates.name, kSnifferRole | kIndexRole | kStoreRole},
    {kGetCopyAction.name, kStoreRole},
    {kWriteFragments.name, kSnifferRole | kStoreRole},
    {kAppendPiece.name, kStoreRole | kApiRole},
    {kReadChunkRange.name, kStoreRole | kApiRole},
    {kReadPieces.name, kStoreRole | kApiRole},
    {kCheckChunks.name, kStoreRole},
    {kRebuildChunk.name, kStoreRole},
    {kReadRows.name, kStoreRole | kIndexRole | kApiRole},
    {kSearchCalls.name, kApiRole},
    {kReadCallRecords.name, kApiRole},
    {kReadRollups.name, kApiRole | kIndexRole},
    {kListDigests.name, kIndexRole},
    {kExchangeState.name, kIndexRole},
    {kKeepBlock.name, kIndexRole},
    {kFindNodes.name, kSnifferRole},
    {kStoreQuestions.name, kSnifferRole},
    {kReadQuestions.name, kSnifferRole},
    {kGetPlan.name, kSnifferRole | kIndexRole},
    {kReadFragments.name, kStoreRole},
    {kFindPendingCall.name, kApiRole},
    {kCompleteCall.name, kApiRole},
    {kAppendDeletionLog.name, kIndexRole | kApiRole},
    {kCheckSegments.name, kApiRole},
    {kFollowRules.name, kSnifferRole | kStoreRole | kApiRole},
    {kGetClusterMetrics.name, kApiRole},
};

// These requests or their responses carry packets, block keys or numbers. Any node can write to etcd, so only
// the destination's certificate shows that it has the role.
constexpr std::string_view kIndexMethods[] = {kWriteRows.name,   kReadRows.name,      kSearchCalls.name,
                                              kListDigests.name, kExchangeState.name, kReadCallRecords.name,
                                              kReadRollups.name, kFollowRules.name};
constexpr std::string_view kStoreMethods[] = {
    kWriteMirror.name,    kGetLogTail.name, kReadMirror.name,  kWriteFragments.name, kAppendPiece.name,
    kReadChunkRange.name, kReadPieces.name, kCheckChunks.name, kRebuildChunk.name,   kKeepBlock.name};

bool holds_shard(const pb::ShardMap& map, const std::string& node) {
  return std::any_of(map.shards().begin(), map.shards().end(), [&](const pb::ShardReplicas& replicas) {
    return std::count(replicas.nodes().begin(), replicas.nodes().end(), node) > 0;
  });
}

bool is_segment_key(std::string_view key) { return key.starts_with(make_catalog_key(kSegmentKeyPrefix)); }

bool has_only_own_marks(const Message& request) {
  const auto marks = parse_message<pb::WriteMarks>(request.body);
  return std::ranges::all_of(marks.marks(), [&](const auto& entry) {
    return entry.first == request.peer_name || entry.first == make_witnessed_mark_key(request.peer_name);
  });
}

// A decommissioned node writes no data. It remains a replica, with its witnesses, until its shards have
// moved, and verifies that its peers have its shards and chunks before it erases them.
bool is_part_of_handover(std::string_view method, const Message& request, const pb::ShardMap& map) {
  if (method == kExchangeState.name)
    return parse_message<pb::ExchangeStateRequest>(request.body).shard_map().epoch() <= map.epoch();
  if (method == kListDigests.name || method == kReadDeletionLog.name || method == kGetWriteMarks.name)
    return holds_shard(map, request.peer_name);
  if (method == kStoreWriteMarks.name)
    return holds_shard(map, request.peer_name) && has_only_own_marks(request);
  if (method != kReadRows.name) return method == kCheckChunks.name;
  const pb::RowSelection selection = parse_message<pb::ReadRowsRequest>(request.body).selection();
  return holds_shard(map, request.peer_name) ||
         (selection.row_limit() == 0 &&
          std::all_of(selection.keys().begin(), selection.keys().end(), is_segment_key));
}

// A store node publishes the logs that it mirrors, the placement of segments and lost keep markers.
bool may_write_row(const RowView& row, std::string_view sender, RoleMask roles) {
  const bool is_store = roles & kStoreRole;
  if (get_table(row.key) == Table::kCatalog)
    return is_store &&
           (is_segment_key(row.key) || row.key.starts_with(make_catalog_key(kDeletedBlocksKeyPrefix)) ||
            row.key.starts_with(make_catalog_key(kKeepMarkerKeyPrefix)));
  return std::ranges::all_of(split_values(row.values), [&](std::string_view value) {
    if (get_table(row.key) == Table::kCoverage)
      return is_store || parse_message<pb::Coverage>(value).node() == sender;
    return may_write_record(read_record_header(value), sender, is_store);
  });
}

bool may_write_rows(const Message& request, RoleMask roles) {
  // A lookup or seal writes back any value that one replica lacks.
  if (roles & (kIndexRole | kApiRole)) return true;
  const auto write = parse_message<pb::WriteRowsRequest>(request.body);
  std::vector<RowView> rows;
  for (const std::string& batch : write.batches()) append_batch_rows(rows, batch);
  return std::ranges::all_of(
      rows, [&](const RowView& row) { return may_write_row(row, request.peer_name, roles); });
}

bool is_content_permitted(std::string_view method, const Message& request, RoleMask roles) {
  const std::string& sender = request.peer_name;
  if (method == kWriteRows.name) return may_write_rows(request, roles);
  if (method == kWriteMirror.name)
    return parse_message<pb::MirrorWriteRequest>(request.body).node() == sender;
  if (method == kWriteFragments.name) {
    const std::string name = parse_message<pb::WriteFragmentsRequest>(request.body).sender();
    return name.empty() || name == sender;
  }
  if (method == kStoreQuestions.name)
    return parse_message<pb::QuestionBatch>(request.body).sender() == sender;
  if (method == kGetLogTail.name) return parse_message<pb::LogTailRequest>(request.body).node() == sender;
  // An index node forwards the bundled requests that it has authorized.
  if (method == kDeliverPeerUpdates.name && !(roles & kIndexRole)) {
    const auto header = parse_message<pb::PeerDeliveryHeader>(request.body);
    if (header.sender() != kDirectoryName) return (roles & kSnifferRole) && header.sender() == sender;
    const auto delivery = parse_message<pb::PeerDeliveryRequest>(request.body);
    // A store node sends the open questions of a log that it has taken over.
    return (roles & kStoreRole) && std::ranges::all_of(delivery.updates(), [](const pb::PeerUpdate& update) {
             return update.sender() == kDirectoryName;
           });
  }
  return true;
}

Status check_permission(std::string_view method, const Message& request, const pb::NodeInfo& sender,
                        const ClusterView& view) {
  const auto refuse = [&](std::string_view reason) {
    return absl::PermissionDeniedError(
        fmt::format("{} from node {} is refused: {}", method, sender.name(), reason));
  };
  const auto* entry =
      std::ranges::find(kRequiredRoles, method, &std::pair<std::string_view, RoleMask>::first);
  const auto is_sufficient = [&](RoleMask roles) {
    return entry == std::end(kRequiredRoles) || (roles & entry->second);
  };
  if (!is_sufficient(request.sender_roles)) return refuse("its certificate lacks the role");
  if (sender.is_decommissioned())
    return is_part_of_handover(method, request, view.get_shard_map()) ? absl::OkStatus()
                                                                      : refuse("the node is decommissioned");
  const RoleMask roles = request.sender_roles & make_role_mask(sender.is_sniffer(), sender.is_store(),
                                                               sender.is_index(), !sender.lacks_api());
  if (!is_sufficient(roles)) return refuse("the node lacks the role");
  if (!is_content_permitted(method, request, roles))
    return refuse("the content belongs to another node or role");
  return absl::OkStatus();
}

}  // namespace

bool AccessPolicy::may_send_request(std::string_view method) const {
  return context_.clock.is_confirmed() || std::ranges::count(kTimeIndependentMethods, method) > 0;
}

Status AccessPolicy::authorize_request(std::string_view method, const Message& request) {
  if (!may_send_request(method)) return absl::UnavailableError("the node's time is not confirmed");
  if (std::ranges::count(kUnrestrictedMethods, method) > 0) return absl::OkStatus();
  if (request.peer_name == context_.name && std::ranges::count(kLocalMethods, method) > 0)
    return absl::OkStatus();
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const pb::NodeInfo* sender = view->find_node(request.peer_name);
  if (!sender)
    return absl::UnavailableError(fmt::format("the sender {:?} is not a registered node", request.peer_name));
  const Status status = check_permission(method, request, *sender, *view);
  if (!status.ok() && !sender->is_decommissioned()) {
    refusals_.add_events(context_.loop.get_monotonic_time());
    last_refusal_ = status;
  }
  return status;
}

RoleMask AccessPolicy::get_destination_roles(std::string_view method) const {
  if (std::ranges::count(kIndexMethods, method) > 0) return kIndexRole;
  return std::ranges::count(kStoreMethods, method) > 0 ? kStoreRole : 0;
}

void AccessPolicy::report_status(pb::NodeStatus& status) const {
  if (const uint64_t count = refusals_.get_count(context_.loop.get_monotonic_time()))
    raise_alert(status, "peer_refused",
                fmt::format("refused {} requests; last: {}", count, get_message(last_refusal_)));
}

}  // namespace callcap
