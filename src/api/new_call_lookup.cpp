#include "api/new_call_lookup.h"

#include "api/call_lookup.h"
#include "base/leg_id.h"
#include "runtime/synchronization.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// Long, because a request that times out makes its node suspected.
constexpr Duration kRequestTimeout = 5 * kSecond;
// A lookup waits this long for the sniffers' answers. Its `not_found` lists the lag of the others.
constexpr Duration kResponseTimeout = kSecond;
constexpr Duration kPublicationTimeout = 3 * kSecond;
constexpr Duration kPollInterval = 200 * kMillisecond;

Task<bool> has_pending_call(Peers& peers, std::string node, pb::PendingCallRequest request) {
  const auto response = co_await peers.call_rpc(std::move(node), kFindPendingCall, request, kRequestTimeout);
  co_return response.ok() && response->is_pending();
}

// The answer `not_found` lists the time since a lagging node's last coverage as an outage.
bool may_have_new_call(const NodeCoverage& node, Timestamp now) {
  return !node.has_only_media && node.sniffer_until > now &&
         (node.covered_until == 0 || now - node.covered_until <= kMaxNormalIndexLag);
}

Task<bool> is_pending_on_any_sniffer(NodeContext& context, const std::vector<NodeCoverage>& coverage,
                                     uint64_t call_id_hash) {
  pb::PendingCallRequest request;
  request.set_call_id_hash(call_id_hash);
  TaskGroup<bool> requests(context.loop);
  for (const NodeCoverage& node : coverage) {
    if (may_have_new_call(node, context.clock.get_time()) && !context.peers.is_suspected(node.node))
      requests.add_task(has_pending_call(context.peers, node.node, request));
  }
  const Timestamp deadline = context.loop.get_monotonic_time() + kResponseTimeout;
  while (const std::optional<bool> is_pending = co_await requests.take_next(
             std::max<Duration>(0, deadline - context.loop.get_monotonic_time()))) {
    if (*is_pending) co_return true;
  }
  co_return false;
}

}  // namespace

Task<StatusOr<std::vector<pb::Manifest>>> look_up_new_call(NodeContext& context, IndexClient& index,
                                                           std::string call_id,
                                                           std::vector<NodeCoverage> coverage) {
  const Timestamp deadline = context.loop.get_monotonic_time() + kPublicationTimeout;
  // The index is read afterwards in any case, because a record may have just reached it.
  const bool is_pending =
      co_await is_pending_on_any_sniffer(context, coverage, hash_call_id(call_id, context.hash_key));
  while (true) {
    CO_ASSIGN_OR_RETURN(std::vector<pb::Manifest> manifests, co_await index.find_calls(call_id));
    if (!manifests.empty() || !is_pending || context.loop.get_monotonic_time() >= deadline)
      co_return manifests;
    co_await sleep_for(context.loop, kPollInterval);
  }
}

}  // namespace callcap
