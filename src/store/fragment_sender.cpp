#include "store/fragment_sender.h"

#include <fmt/format.h>

#include "store/pool_fallback.h"
#include "store/schedule.h"
#include "store/stripe.h"

namespace callcap {
namespace {

constexpr size_t kMaxBatchSize = size_t{4} << 20;
// Small batches are sent together, to share a wakeup.
constexpr size_t kBurstSize = size_t{1} << 20;
constexpr size_t kMaxBurstBatchCount = 32;
constexpr size_t kMaxAttemptCount = 4;
// A third concurrent copy would only add to a general overload.
constexpr size_t kMaxConcurrentAttemptCount = 2;
constexpr Duration kBatchingDelay = 5 * kMillisecond;
constexpr Duration kMaxSendWindow = 1200 * kMillisecond;
constexpr Duration kLateSendWindow = 500 * kMillisecond;
constexpr Duration kMinFailoverDelay = 4 * kSecond;
constexpr Duration kProbeDelayAfterSlice = kFragmentFailoverDelay - 1500 * kMillisecond;
constexpr Duration kMinProbeDelay = 500 * kMillisecond;
constexpr Duration kSuspicionPollInterval = 400 * kMillisecond;
constexpr Duration kWriteTimeout = 20 * kSecond;
// Short, because a call's fragments do not meet while its senders disagree about a node.
constexpr Duration kMaxEncoderBackoff = kMinute;
// 2^16 divided by the golden ratio: any number of consecutive multiples is spread evenly modulo 2^16.
constexpr uint16_t kSendPhaseStep = 40503;

bool is_final_status(const Status& status) { return status.ok() || absl::IsInvalidArgument(status); }

}  // namespace

FragmentSender::FragmentSender(NodeContext& context)
    : context_(context),
      backoff_(context, kMaxEncoderBackoff),
      planner_(context, backoff_),
      send_phase_(hash_text(context.name)) {
  register_rpc(context.network, kReadFragments, [this](WithAttachments<pb::ReadFragmentsRequest> request) {
    return read_fragments(std::move(request.body));
  });
  context.loop.spawn_task(expire_srtp_keys());
  context.loop.spawn_task(monitor_remote_pool(context));
}

Task<> FragmentSender::expire_srtp_keys() {
  while (true) {
    co_await sleep_for(context_.loop, kSliceDuration);
    srtp_keys_.erase_idle_calls();
  }
}

Task<StatusOr<pb::BlockLocation>> FragmentSender::write_fragment(uint64_t placement_key, int64_t slice,
                                                                 SerializedFragment fragment,
                                                                 FragmentOrigin origin) {
  CallKeys keys = srtp_keys_.merge_keys(placement_key, slice, {origin.srtp_keys});
  const bool is_backlog = get_time_until(slice, kMaxSliceEncodeDelay) < 0;
  const StoragePolicy policy = origin.policy;
  EncoderPlanner::Placement placement;
  if (origin.is_live && !is_backlog) {
    placement = co_await planner_.place_fragment(placement_key, slice, std::move(origin));
    if (!backoff_.is_healthy(placement.encoder)) placement = {};
  }
  const bool is_planned = !placement.encoder.empty();
  const uint64_t ranking_key =
      placement.lacks_rtp ? placement_key % count_signaling_encoders() : placement_key;
  const std::optional<std::string> node = is_planned ? placement.encoder : choose_node(ranking_key, {});
  if (!node) co_return absl::UnavailableError("the cluster has no store node");
  const BatchEntry entry =
      add_to_batch({*node, slice},
                   {placement_key, fragment, std::move(placement.peer_track_keys), std::move(keys), policy},
                   is_backlog ? kLateSendWindow : get_send_window(slice));
  Batch& batch = *entry.batch;
  if (batch.first_attempts.empty()) context_.loop.spawn_task(resume_first_attempts(entry.batch));
  co_await Suspend{[&](std::coroutine_handle<> handle) { batch.first_attempts.push_back(handle); }};
  if (batch.response.is_ready()) {
    StatusOr<pb::BlockLocation> location = get_location(entry);
    if (is_final_status(location.status())) co_return location;
    if (is_planned && !batch.response.get_value().ok()) backoff_.record_failure(*node);
  }
  co_return co_await retry_write(entry, placement_key, std::move(fragment), policy);
}

Task<StatusOr<pb::BlockLocation>> FragmentSender::retry_write(BatchEntry first_attempt,
                                                              uint64_t placement_key,
                                                              SerializedFragment fragment,
                                                              StoragePolicy policy) {
  const int64_t slice = first_attempt.batch->key.second;
  std::vector<std::string> tried_nodes = {first_attempt.batch->key.first};
  TaskGroup<StatusOr<pb::BlockLocation>> attempts(context_.loop);
  Status status;
  if (first_attempt.batch->response.is_ready()) {
    status = get_location(first_attempt).status();
  } else {
    backoff_.record_failure(tried_nodes[0]);
    attempts.add_task(wait_for_location(first_attempt));
  }
  while (true) {
    std::optional<std::string> node;
    const size_t suspected_count = std::ranges::count_if(
        tried_nodes, [&](const std::string& tried) { return context_.peers.is_suspected(tried); });
    if (attempts.get_pending_count() < kMaxConcurrentAttemptCount + suspected_count)
      node = choose_node(placement_key, tried_nodes);
    Duration timeout = kMaxTimestamp;
    if (node) {
      attempts.add_task(wait_for_location(
          add_to_batch({*node, slice}, {placement_key, fragment, {}, {}, policy}, get_send_window(slice))));
      tried_nodes.push_back(*node);
      timeout = get_failover_timeout(slice);
    } else if (attempts.get_pending_count() == 0) {
      co_return status;
    }
    const bool ends_on_suspicion = node && !context_.peers.is_suspected(*node);
    std::optional<StatusOr<pb::BlockLocation>> location;
    do {
      const Duration delay = ends_on_suspicion ? std::min(timeout, kSuspicionPollInterval) : timeout;
      location = co_await attempts.take_next(delay);
      timeout -= delay;
    } while (!location && timeout > 0 && !context_.peers.is_suspected(*node));
    if (!location) {
      backoff_.record_failure(*node);
    } else if (is_final_status(location->status())) {
      co_return *std::move(location);
    } else {
      status = location->status();
    }
  }
}

std::optional<std::string> FragmentSender::choose_node(uint64_t placement_key,
                                                       const std::vector<std::string>& tried_nodes) {
  if (tried_nodes.size() == kMaxAttemptCount) return std::nullopt;
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const StorePool& pool = select_reachable_pool(context_, *view, view->get_site(context_.name));
  if (!ranking_ || &ranking_->get_pool() != &pool) ranking_.emplace(view, pool);
  // During a fallback, a site's own nodes write segments that repair later moves back to its pool.
  const bool is_fallback = &pool != &view->get_store_pool(context_.name);
  const auto is_untried = [&](const pb::NodeInfo& node) {
    return std::ranges::count(tried_nodes, node.name()) == 0;
  };
  const auto is_healthy = [&](const pb::NodeInfo& node) {
    return is_untried(node) && backoff_.is_healthy(node.name());
  };
  // A failed domain can have most of the nodes, and each must time out before it is suspected.
  const auto is_in_untried_domain = [&](const pb::NodeInfo& node) {
    return is_healthy(node) && std::ranges::none_of(tried_nodes, [&](const std::string& name) {
             const pb::NodeInfo* tried = ranking_->get_view()->find_node(name);
             return tried && tried->failure_domain() == node.failure_domain();
           });
  };
  const auto is_local_fallback = [&](const pb::NodeInfo& node) {
    return is_fallback && node.site() == view->get_site(context_.name) && is_healthy(node);
  };
  for (const NodePredicate& is_eligible :
       std::array<NodePredicate, 4>{is_local_fallback, is_in_untried_domain, is_healthy, is_untried}) {
    if (std::optional<std::string> node = ranking_->choose_node(placement_key, is_eligible)) return node;
  }
  return std::nullopt;
}

// Each encoder writes a stripe per slice, however little it has.
size_t FragmentSender::count_signaling_encoders() const {
  constexpr size_t kStoreNodesPerEncoder = 16;
  return 1 + context_.membership.get_view()->get_store_pool(context_.name).get_nodes().size() /
                 kStoreNodesPerEncoder;
}

Duration FragmentSender::get_time_until(int64_t slice, Duration delay_after_end) const {
  return get_slice_start(slice + 1) + delay_after_end - context_.clock.get_time();
}

Duration FragmentSender::get_send_window(int64_t slice) const {
  return std::clamp<Duration>(get_time_until(slice, kFragmentSendDeadline), 0, kMaxSendWindow);
}

Duration FragmentSender::get_failover_timeout(int64_t slice) const {
  return std::clamp(get_time_until(slice, kFragmentFailoverDelay), kMinFailoverDelay, kFragmentFailoverDelay);
}

FragmentSender::BatchEntry FragmentSender::add_to_batch(const BatchKey& key, FragmentBatch::Entry fragment,
                                                        Duration send_window) {
  std::shared_ptr<Batch> batch = open_batches_[key];
  if (!batch || batch->content.get_size() + fragment.estimate_sent_size() > kMaxBatchSize) {
    batch = std::make_shared<Batch>(
        Batch{.key = key, .response = Future<StatusOr<pb::WriteFragmentsResponse>>(context_.loop)});
    open_batches_[key] = batch;
    context_.loop.spawn_task(send_batch(batch, send_window));
  }
  const int index = batch->content.add_fragment(std::move(fragment));
  return {std::move(batch), index};
}

StatusOr<pb::BlockLocation> FragmentSender::get_location(const BatchEntry& entry) {
  const auto& [batch, index] = entry;
  const BatchKey& key = batch->key;
  const StatusOr<pb::WriteFragmentsResponse>& response = batch->response.get_value();
  if (!response.ok()) return add_context(response.status(), "store node " + key.first);
  if (std::ranges::binary_search(response->unrestored_indexes(), static_cast<uint32_t>(index)))
    return absl::AbortedError(fmt::format("store node {} lacks payloads of slice {}", key.first, key.second));
  if (index >= response->locations_size() || response->locations(index).size() == 0) {
    return absl::InvalidArgumentError(
        fmt::format("store node {} refused a fragment of slice {}: it is malformed or exceeds {} MiB",
                    key.first, key.second, kMaxPieceSize >> 20));
  }
  return response->locations(index);
}

Task<StatusOr<pb::BlockLocation>> FragmentSender::wait_for_location(BatchEntry entry) {
  co_await entry.batch->response.wait_until_ready();
  co_return get_location(entry);
}

// A first attempt lasts until the call's other senders fail over too, even if its node is suspected.
Task<> FragmentSender::resume_first_attempts(std::shared_ptr<Batch> batch) {
  co_await batch->response.wait_until_ready(get_failover_timeout(batch->key.second));
  for (const std::coroutine_handle<> handle : std::exchange(batch->first_attempts, {})) handle.resume();
}

Task<> FragmentSender::send_batch(std::shared_ptr<Batch> batch, Duration send_window) {
  const BatchKey& key = batch->key;
  co_await sleep_for(context_.loop, kBatchingDelay);
  if (burst_size_ >= kBurstSize) {
    burst_size_ = 0;
    send_phase_ += kSendPhaseStep;
  }
  burst_size_ += std::max(batch->content.get_size(), kBurstSize / kMaxBurstBatchCount);
  co_await sleep_for(context_.loop, send_window * send_phase_ >> 16);
  if (const auto entry = open_batches_.find(key); entry != open_batches_.end() && entry->second == batch) {
    open_batches_.erase(entry);
  }
  WithAttachments<pb::WriteFragmentsRequest> request = co_await batch->content.build_request(context_.loop);
  request.body.set_slice(key.second);
  request.body.set_sender(context_.name);
  const uint64_t id = request.body.batch_id();
  if (id != 0) sent_batches_[id] = batch;
  auto call = context_.peers.call_rpc(key.first, kWriteFragments, std::exchange(request, {}), kWriteTimeout);
  context_.loop.spawn_task(probe_if_overdue(batch));
  batch->response.set_value(co_await call);
  sent_batches_.erase(id);
  batch->content = {};
}

Task<StatusOr<WithAttachments<pb::Empty>>> FragmentSender::read_fragments(pb::ReadFragmentsRequest request) {
  const auto batch = sent_batches_.find(request.batch_id());
  if (batch == sent_batches_.end()) co_return absl::NotFoundError("the batch is no longer being written");
  co_return batch->second->content.read_fragments(request);
}

// Makes an unreachable node suspected long before kWriteTimeout, so that failovers avoid it.
Task<> FragmentSender::probe_if_overdue(std::shared_ptr<Batch> batch) {
  const BatchKey& key = batch->key;
  const Duration delay = std::max(kMinProbeDelay, get_time_until(key.second, kProbeDelayAfterSlice));
  if (co_await batch->response.wait_until_ready(delay) || context_.peers.is_suspected(key.first)) co_return;
  (co_await context_.peers.send_probe(key.first)).IgnoreError();
}

}  // namespace callcap
