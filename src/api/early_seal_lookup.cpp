#include "api/early_seal_lookup.h"

#include "fragment/fragment.h"
#include "manifest/timeouts.h"
#include "runtime/synchronization.h"
#include "slicing/emitted_fragment.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// Long, because a request that times out makes its node suspected.
constexpr Duration kRequestTimeout = 5 * kSecond;
constexpr Duration kWaitDuration = kSecond;
constexpr Duration kUrgentWaitDuration = 3 * kSecond;
constexpr Duration kPollInterval = 100 * kMillisecond;
constexpr Duration kFinalSealPollInterval = kSecond;
// The last packets normally follow the first BYE within this time, so one round of requests suffices.
constexpr Duration kTrailMargin = 200 * kMillisecond;

Task<bool> request_completion(Peers& peers, std::string node, pb::CompletionRequest request) {
  if (peers.is_suspected(node)) co_return false;
  const auto response = co_await peers.call_rpc(std::move(node), kCompleteCall, request, kRequestTimeout);
  co_return response.ok() && response->is_accepted();
}

// Returns true if all nodes of `wait` have accepted the request by the monotonic `deadline`.
Task<bool> request_completions(NodeContext& context, pb::Manifest::EarlySealWait wait, Timestamp deadline) {
  TaskGroup<bool> requests(context.loop);
  for (const std::string& node : wait.nodes())
    requests.add_task(request_completion(context.peers, node, wait.request()));
  bool are_accepted = true;
  for (int count = 0; count < wait.nodes_size(); ++count) {
    const Duration timeout = std::max<Duration>(0, deadline - context.loop.get_monotonic_time());
    are_accepted &= (co_await requests.take_next(timeout)).value_or(false);
  }
  co_return are_accepted;
}

// A sniffer accepts a request only after the regular cut of the last packet's slice.
Timestamp get_request_time(const pb::CompletionRequest& request) {
  const Timestamp cut_time =
      get_slice_start(get_slice(request.until() - kCleanEndSilence) + 1) + kAttributionDelay;
  return cut_time + kTrailMargin;
}

// Returns false, and leaves `manifest` as it is, unless the lookup gives one call.
Task<bool> repeat_lookup(IndexClient& index, pb::Manifest& manifest) {
  StatusOr<std::vector<pb::Manifest>> manifests = co_await index.find_calls(manifest.id());
  if (!manifests.ok() || manifests->size() != 1) co_return false;
  manifest = std::move(manifests->front());
  co_return true;
}

}  // namespace

Task<pb::Manifest> request_early_seal(NodeContext& context, IndexClient& index, pb::Manifest manifest,
                                      bool is_urgent) {
  EventLoop& loop = context.loop;
  const Timestamp deadline = loop.get_monotonic_time() + (is_urgent ? kUrgentWaitDuration : kWaitDuration);
  std::string accepted_request;
  while (manifest.has_early_seal_wait() && loop.get_monotonic_time() < deadline) {
    const pb::Manifest::EarlySealWait& wait = manifest.early_seal_wait();
    const Duration delay = get_request_time(wait.request()) - context.clock.get_time();
    if (delay > 0 && (!is_urgent || loop.get_monotonic_time() + delay >= deadline)) break;
    if (delay > 0) co_await sleep_for(loop, delay);
    // A sniffer also refuses for a moment, as while it cuts a slice.
    if (const std::string request = wait.request().SerializeAsString(); request != accepted_request) {
      if (co_await request_completions(context, wait, deadline)) accepted_request = request;
    }
    co_await sleep_for(loop, kPollInterval);
    if (!co_await repeat_lookup(index, manifest)) break;
  }
  co_return manifest;
}

Task<pb::Manifest> wait_for_final_seal(NodeContext& context, IndexClient& index, pb::Manifest manifest) {
  const Timestamp deadline = context.loop.get_monotonic_time() + kSealTimeout;
  while (manifest.has_early_revision() && context.loop.get_monotonic_time() < deadline) {
    co_await sleep_for(context.loop, kFinalSealPollInterval);
    if (!co_await repeat_lookup(index, manifest)) break;
  }
  co_return manifest;
}

}  // namespace callcap
