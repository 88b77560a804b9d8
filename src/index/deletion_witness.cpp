#include "index/deletion_witness.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "index/deletion_log.h"
#include "index/rpc_methods.h"
#include "index/witness_choice.h"

namespace callcap {
namespace {

// As many as a replica needs to accept an entry from nodes without the index role.
constexpr size_t kMinWitnessCount = 2;
constexpr size_t kMaxAskedWitnessCount = kMaxObserverCount + kMinWitnessCount;
// A page can have 10,000 signatures to verify.
constexpr Duration kOwnAppendTimeout = 30 * kSecond;
// After this time without an answer, a further witness is asked too.
constexpr Duration kHedgeDelay = 50 * kMillisecond;
// How long a writer waits for further copies once one node has the entries.
constexpr Duration kWitnessTimeout = kSecond;
constexpr Duration kIndexNodePollInterval = 5 * kSecond;
constexpr Duration kPollInterval = 30 * kSecond;
constexpr Duration kLoadRetryDelay = 5 * kSecond;
constexpr Duration kEndorsementInterval = 2 * kSecond;
constexpr char kLogErrorPayload[] = "callcap/deletion-log";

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
    for (bool has_more = true, is_first_page = true; has_more; is_first_page = false) {
      pb::ReadDeletionLogRequest request;
      *request.mutable_cursor() = cursors[source];
      request.set_known_digest(log.get_digest());
      // A source that is new or has restarted would otherwise send its whole log.
      if (!is_first_page || request.cursor().log_id() == 0)
        request.mutable_known_day_digests()->insert(log.get_day_digests().begin(),
                                                    log.get_day_digests().end());
      const auto page = co_await read_deletion_log(context, source, request, RpcDelivery::kDeferred);
      if (!page.ok()) break;
      if (!(co_await log.append_entries(expand_certificates(page->entries()))).ok()) break;
      cursors[source] = page->cursor();
      has_more = page->has_more();
    }
  }
}

Task<> endorse_signers_periodically(NodeContext& context, DeletionLog& log, const TlsFiles& credentials) {
  while (true) {
    co_await sleep_for(context.loop, kEndorsementInterval);
    if (log.get_signers().empty() || !is_index_node(*context.membership.get_view(), context.name)) continue;
    const std::set<std::string> signers = log.get_signers();
    auto entries = co_await run_in_worker(context.loop, WorkerPool::kDisk,
                                          [&] { return make_endorsements(credentials, signers); });
    if (!entries.ok()) continue;
    std::erase_if(*entries, std::bind_front(&DeletionLog::contains_entry, &log));
    for (pb::DeletionLogEntry& entry : *entries) entry.set_logged_at(context.clock.get_time());
    // The observers that miss them poll this node's log.
    (co_await log_entries(context, *std::move(entries), {})).IgnoreError();
  }
}

Status make_log_error(std::string_view message) {
  Status error = absl::UnavailableError(std::string(message));
  error.SetPayload(kLogErrorPayload, {});
  return error;
}

// Nodes without the index role come first, because all index nodes can be restored from snapshots together.
std::vector<std::string> rank_log_witnesses(const NodeContext& context,
                                            const ShardLayout::NodeShards& replicas, LogQuorum quorum) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  std::vector<std::string> names = list_observers_and_index_nodes(*view);
  std::erase_if(names, [&](const std::string& name) {
    const bool may_be_needed = quorum == LogQuorum::kRequired && !is_index_node(*view, name);
    return replicas.contains(name) || (context.peers.is_suspected(name) && !may_be_needed);
  });
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    return std::tuple(context.peers.is_suspected(name), is_index_node(*view, name), name != context.name,
                      view->get_site(name) != view->get_site(context.name));
  });
  // Only index nodes are dropped.
  while (names.size() > kMaxAskedWitnessCount)
    names.erase(std::ranges::find_if(names, std::bind_front(is_index_node, std::cref(*view))));
  return names;
}

struct AppendResult {
  StatusOr<pb::DeletionLogBatch> response;
  std::string witness;  // Empty for a replica.
};

Task<AppendResult> label_append(Task<StatusOr<pb::DeletionLogBatch>> request, std::string witness) {
  co_return AppendResult{co_await request, std::move(witness)};
}

Task<StatusOr<pb::DeletionLogBatch>> answer_append(NodeContext& context, DeletionLog& log,
                                                   const TlsFiles* credentials, pb::DeletionLogBatch batch) {
  std::vector<pb::DeletionLogEntry> entries = expand_certificates(batch.entries());
  const bool needs_signatures = !batch.supplier().empty();
  const bool signs_entries = credentials && !needs_signatures && !context.is_standalone &&
                             is_index_node(*context.membership.get_view(), context.name);
  if (needs_signatures) {
    if (!credentials) entries.clear();
    std::erase_if(entries, std::bind_front(&DeletionLog::contains_entry, &log));
  }
  size_t untrusted_count = 0;
  if (!entries.empty() && needs_signatures) {
    // The log can change while the worker runs.
    std::set<std::string> endorsed_signers = log.get_endorsed_signers();
    CO_ASSIGN_OR_RETURN(untrusted_count, co_await run_in_worker(context.loop, WorkerPool::kDisk, [&] {
                          return remove_unsigned_entries(*credentials, batch.supplier(), endorsed_signers,
                                                         entries);
                        }));
  } else if (!entries.empty() && signs_entries) {
    const Status status = co_await run_in_worker(context.loop, WorkerPool::kDisk,
                                                 [&] { return sign_entries(*credentials, entries); });
    if (!status.ok()) spdlog::warn("cannot sign the entries of the deletion log: {}", get_message(status));
  }
  CO_RETURN_IF_ERROR(co_await log.append_entries(entries));
  if (untrusted_count > 0)
    co_return absl::FailedPreconditionError(
        fmt::format("{} entries are signed under an unknown CA", untrusted_count));
  co_return signs_entries ? make_log_batch(std::move(entries)) : pb::DeletionLogBatch();
}

}  // namespace

Task<> serve_deletion_log(NodeContext& context, const TlsFiles* credentials) {
  DeletionLog log(context.loop, context.disk, context.max_deletion_log_size);
  while (true) {
    const Status status = co_await log.load_entries();
    if (status.ok()) break;
    spdlog::error("cannot read the deletion log: {}", get_message(status));
    co_await sleep_for(context.loop, kLoadRetryDelay);
  }
  register_rpc(context.network, kReadDeletionLog,
               [&](pb::ReadDeletionLogRequest request) { return log.read_page(std::move(request)); });
  register_rpc(context.network, kAppendDeletionLog, [&](pb::DeletionLogBatch batch) {
    return answer_append(context, log, credentials, std::move(batch));
  });
  if (credentials) context.loop.spawn_task(endorse_signers_periodically(context, log, *credentials));
  co_await poll_index_nodes(context, log);
}

Task<Status> log_entries(NodeContext& context, std::vector<pb::DeletionLogEntry> entries,
                         ShardLayout::NodeShards replicas, LogQuorum quorum) {
  if (entries.empty()) co_return absl::OkStatus();
  pb::DeletionLogBatch batch = make_log_batch(std::move(entries));
  TaskGroup<AppendResult> requests(context.loop);
  const auto send_request = [&](const std::string& node, bool is_witness) {
    requests.add_task(label_append(context.peers.call_rpc(node, kAppendDeletionLog, batch, kIndexRpcTimeout),
                                   is_witness ? node : ""));
  };
  // A writer that has the log keeps a copy. An observer is its own first witness.
  if (is_index_node(*context.membership.get_view(), context.name)) replicas.try_emplace(context.name);
  for (const auto& [node, shards] : replicas) send_request(node, /*is_witness=*/false);
  const std::vector<std::string> witnesses = rank_log_witnesses(context, replicas, quorum);
  Status status = absl::UnavailableError("no node has answered");
  // The witnesses get the signed entries of the first replica.
  for (const Timestamp deadline = context.loop.get_monotonic_time() + kWitnessTimeout; !status.ok();) {
    const std::optional<AppendResult> result =
        co_await requests.take_next(deadline - context.loop.get_monotonic_time());
    if (!result) break;
    status = result->response.status();
    if (status.ok() && result->response->entries_size() == batch.entries_size()) batch = *result->response;
  }
  Timestamp deadline = context.loop.get_monotonic_time() + (status.ok() ? kWitnessTimeout : kIndexRpcTimeout);
  const Timestamp quorum_deadline = context.loop.get_monotonic_time() + kIndexRpcTimeout;
  const LogObservers observers = list_log_observers(*context.membership.get_view());
  std::vector<std::string> missing_observers = observers.names;
  const auto lacks_quorum = [&] {
    return quorum == LogQuorum::kRequired &&
           observers.names.size() - missing_observers.size() < observers.get_required_count();
  };
  size_t asked_count = 0;
  const size_t witness_count = std::max(kMinWitnessCount, observers.get_write_quorum());
  size_t required_count = witness_count;  // Of requests to witnesses.
  for (size_t stored_count = 0; stored_count < witness_count || lacks_quorum();) {
    // A suspected node is asked only if the quorum can need it.
    while (asked_count < std::min(required_count, witnesses.size()) &&
           (lacks_quorum() || !context.peers.is_suspected(witnesses[asked_count])))
      send_request(witnesses[asked_count++], /*is_witness=*/true);
    if (requests.get_pending_count() == 0 ||
        context.loop.get_monotonic_time() >= (lacks_quorum() ? quorum_deadline : deadline))
      break;
    const std::optional<AppendResult> result = co_await requests.take_next(kHedgeDelay);
    if (result && !status.ok()) status = result->response.status();
    if (status.ok()) deadline = std::min(deadline, context.loop.get_monotonic_time() + kWitnessTimeout);
    if (result && result->witness.empty()) continue;
    const bool is_stored = result && result->response.ok();
    const bool is_observer = is_stored && std::erase(missing_observers, result->witness) > 0;
    stored_count += is_stored;
    required_count += !is_stored || (!is_observer && lacks_quorum());
  }
  if (!status.ok())
    co_return make_log_error("the index has the write, but no deletion log has: " + get_message(status));
  if (!lacks_quorum()) co_return status;
  co_return make_log_error(
      fmt::format("the change has taken effect, but an earlier disk or a backup of the index could undo it "
                  "until the nodes "
                  "{} have returned and copied it",
                  fmt::join(missing_observers, ", ")));
}

bool is_log_error(const Status& status) { return status.GetPayload(kLogErrorPayload).has_value(); }

Task<Status> append_to_own_log(NodeContext& context, std::vector<pb::DeletionLogEntry> entries,
                               std::string supplier) {
  if (entries.empty()) co_return absl::OkStatus();
  pb::DeletionLogBatch batch = make_log_batch(std::move(entries));
  batch.set_supplier(std::move(supplier));
  co_return (co_await context.peers.call_rpc(context.name, kAppendDeletionLog, batch, kOwnAppendTimeout))
      .status();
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
