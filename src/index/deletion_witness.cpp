#include "index/deletion_witness.h"

#include <spdlog/spdlog.h>

#include "index/deletion_log.h"
#include "index/rpc_methods.h"
#include "index/witness_choice.h"

namespace callcap {
namespace {

// As many as a replica needs to accept an entry from nodes without the index role.
constexpr size_t kWitnessCount = 2;
constexpr size_t kMaxAskedWitnessCount = 8;
// After this time without an answer, a further witness is asked too.
constexpr Duration kHedgeDelay = 50 * kMillisecond;
// How long a writer waits for further copies once one node has the entries.
constexpr Duration kWitnessTimeout = kSecond;
constexpr Duration kIndexNodePollInterval = 5 * kSecond;
constexpr Duration kPollInterval = 30 * kSecond;
constexpr Duration kLoadRetryDelay = 5 * kSecond;

bool is_index_node(const ClusterView& view, const std::string& name) {
  const pb::NodeInfo* node = view.find_node(name);
  return node && node->is_index();
}

std::vector<std::string> list_sources(const NodeContext& context) {
  std::vector<std::string> names;
  for (const auto view = context.membership.get_view(); const pb::NodeInfo& node : view->get_nodes()) {
    if (node.is_index() && !node.is_decommissioned() && node.name() != context.name &&
        !context.peers.is_suspected(node.name()))
      names.push_back(node.name());
  }
  return names;
}

bool is_log_holder(const NodeContext& context) {
  return std::ranges::count(list_observers_and_index_nodes(*context.membership.get_view()), context.name) !=
         0;
}

Task<> poll_index_nodes(NodeContext& context, DeletionLog& log) {
  std::map<std::string, pb::DeletionLogCursor> cursors;
  while (true) {
    const bool is_index = is_index_node(*context.membership.get_view(), context.name);
    co_await sleep_for(context.loop, is_index ? kIndexNodePollInterval : kPollInterval);
    const std::vector<std::string> sources = list_sources(context);
    if (sources.empty() || !is_log_holder(context)) continue;
    const std::string& source = sources[context.loop.generate_random() % sources.size()];
    for (bool has_more = true; has_more;) {
      pb::ReadDeletionLogRequest request;
      *request.mutable_cursor() = cursors[source];
      request.set_known_digest(log.get_digest());
      const auto page = co_await read_deletion_log(context, source, request, RpcDelivery::kDeferred);
      if (!page.ok()) break;
      for (const pb::DeletionLogEntry& entry : page->entries()) log.add_entry(entry);
      cursors[source] = page->cursor();
      has_more = page->has_more();
    }
    (co_await log.save_entries(context.clock.get_time())).IgnoreError();
  }
}

// Nodes without the index role come first, because all index nodes can be restored from snapshots together.
std::vector<std::string> rank_log_witnesses(const NodeContext& context,
                                            const ShardLayout::NodeShards& replicas) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  std::vector<std::string> names = list_observers_and_index_nodes(*view);
  std::erase_if(names, [&](const std::string& name) {
    return replicas.contains(name) || context.peers.is_suspected(name);
  });
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    return std::tuple(is_index_node(*view, name), name != context.name,
                      view->get_site(name) != view->get_site(context.name));
  });
  names.resize(std::min(names.size(), kMaxAskedWitnessCount));
  return names;
}

struct AppendResult {
  Status status;
  bool is_witness = false;
};

Task<AppendResult> label_append(Task<StatusOr<pb::Empty>> request, bool is_witness) {
  co_return AppendResult{(co_await request).status(), is_witness};
}

}  // namespace

Task<> serve_deletion_log(NodeContext& context) {
  DeletionLog log(context.loop, context.disk);
  while (true) {
    const Status status = co_await log.load_entries();
    if (status.ok()) break;
    spdlog::error("cannot read the deletion log: {}", get_message(status));
    co_await sleep_for(context.loop, kLoadRetryDelay);
  }
  register_rpc(context.network, kReadDeletionLog,
               [&](pb::ReadDeletionLogRequest request) -> Task<StatusOr<pb::DeletionLogPage>> {
                 co_return log.read_page(request);
               });
  register_rpc(context.network, kAppendDeletionLog,
               [&](pb::DeletionLogBatch batch) -> Task<StatusOr<pb::Empty>> {
                 for (const pb::DeletionLogEntry& entry : batch.entries()) log.add_entry(entry);
                 CO_RETURN_IF_ERROR(co_await log.save_entries(context.clock.get_time()));
                 co_return pb::Empty();
               });
  co_await poll_index_nodes(context, log);
}

Task<Status> log_written_rows(NodeContext& context, const std::vector<pb::Row>& rows,
                              ShardLayout::NodeShards replicas) {
  pb::DeletionLogBatch batch;
  const Timestamp now = context.clock.get_time();
  for (const pb::Row& row : rows) {
    for (pb::DeletionLogEntry& entry : make_log_entries({row.key(), row.values()}, now))
      *batch.add_entries() = std::move(entry);
  }
  if (batch.entries().empty()) co_return absl::OkStatus();

  TaskGroup<AppendResult> requests(context.loop);
  const auto send_request = [&](const std::string& node, bool is_witness) {
    requests.add_task(
        label_append(context.peers.call_rpc(node, kAppendDeletionLog, batch, kIndexRpcTimeout), is_witness));
  };
  // A writer that has the log keeps a copy. An observer is its own first witness.
  if (is_index_node(*context.membership.get_view(), context.name)) replicas.try_emplace(context.name);
  for (const auto& [node, shards] : replicas) send_request(node, /*is_witness=*/false);
  const std::vector<std::string> witnesses = rank_log_witnesses(context, replicas);
  Status status = absl::UnavailableError("no node has answered");
  Timestamp deadline = context.loop.get_monotonic_time() + kIndexRpcTimeout;
  size_t asked_count = 0;
  size_t required_count = kWitnessCount;  // Of requests to witnesses.
  for (size_t stored_count = 0; stored_count < kWitnessCount;) {
    while (asked_count < std::min(required_count, witnesses.size()))
      send_request(witnesses[asked_count++], /*is_witness=*/true);
    if (requests.get_pending_count() == 0 || context.loop.get_monotonic_time() >= deadline) break;
    const std::optional<AppendResult> result = co_await requests.take_next(kHedgeDelay);
    if (result && !status.ok()) status = result->status;
    if (status.ok()) deadline = std::min(deadline, context.loop.get_monotonic_time() + kWitnessTimeout);
    if (!result || result->is_witness) ++(result && result->status.ok() ? stored_count : required_count);
  }
  if (status.ok()) co_return status;
  co_return absl::UnavailableError("the index has the write, but no deletion log has: " +
                                   get_message(status));
}

Task<StatusOr<pb::DeletionLogPage>> read_deletion_log(NodeContext& context, std::string node,
                                                      pb::ReadDeletionLogRequest request,
                                                      RpcDelivery delivery) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  const pb::NodeInfo* info = view->find_node(node);
  if (!info || !context.network.may_send_request(kReadDeletionLog.name))
    co_return absl::UnavailableError(node + ": not registered, or this node's time is not confirmed");
  auto method = kReadDeletionLog;
  method.delivery = delivery;
  const Duration timeout = request.is_digest_only() ? kWitnessTimeout : kIndexRpcTimeout;
  co_return co_await call_rpc(context.network, decode_endpoint(info->rpc_endpoint()), method, request,
                              timeout, node);
}

}  // namespace callcap
