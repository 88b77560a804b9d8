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
constexpr Duration kBatchingDelay = 5 * kMillisecond;
constexpr Duration kMaxSendWindow = 1200 * kMillisecond;
constexpr Duration kLateSendWindow = 500 * kMillisecond;
constexpr Duration kMinFailoverDelay = 4 * kSecond;
constexpr Duration kProbeDelayAfterSlice = kFragmentFailoverDelay - 1500 * kMillisecond;
constexpr Duration kMinProbeDelay = 500 * kMillisecond;
constexpr Duration kProbeInterval = kSecond;
// A reachable encoder may answer this much later than any for the previous slices, up to the second of these
// times after the end of the slice, before its fragments are repeated.
constexpr Duration kAcknowledgementMargin = 2500 * kMillisecond;
constexpr Duration kMaxFailoverDelay = 11 * kSecond;
// An encoder is avoided if it lags another by this much. Under a general overload all must stay in use,
// because fragments that do not meet are stored twice.
constexpr Duration kMaxEncoderLag = 2 * kSecond;
constexpr Duration kWriteTimeout = 20 * kSecond;
// For live fragments at an encoder that stays reachable. It outlasts the queue that an overload builds until
// shedding takes effect, because fragments that are repeated as backlog store shared payloads twice.
constexpr Duration kLiveWriteTimeout = 50 * kSecond;
// An encoder answers this long before the timeout, so that a busy one is not suspected.
constexpr Duration kResponseMargin = 2 * kSecond;
constexpr Duration kUtilizationLifetime = kWriteTimeout + kSliceDuration;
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
                                                                 FragmentOrigin origin, bool is_replayed) {
  CallKeys keys = srtp_keys_.merge_keys(placement_key, slice, {origin.srtp_keys});
  const StoragePolicy policy = origin.policy;
  const bool is_late = get_time_until(slice, kMaxSliceEncodeDelay) < 0;
  if (is_replayed ? is_late : get_time_until(slice, kFragmentFailoverDelay) < 0) {
    const auto write =
        std::make_shared<Write>(Write{{placement_key, std::move(fragment), {}, std::move(keys), policy},
                                      slice,
                                      is_replayed,
                                      Future<StatusOr<pb::BlockLocation>>(context_.loop)});
    co_return co_await retry_write({}, write);
  }
  EncoderPlanner::Placement placement;
  if (origin.is_live && !is_late) {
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
                   is_late ? kLateSendWindow : get_send_window(slice));
  Batch& batch = *entry.batch;
  if (batch.first_attempts.empty()) context_.loop.spawn_task(resume_first_attempts(entry.batch));
  co_await Suspend{[&](std::coroutine_handle<> handle) { batch.first_attempts.push_back(handle); }};
  if (batch.response.is_ready()) {
    StatusOr<pb::BlockLocation> location = get_location(entry);
    if (is_final_status(location.status())) co_return location;
    if (is_planned && !batch.response.get_value().ok()) backoff_.record_failure(*node);
  } else if (context_.peers.is_suspected(*node)) {
    backoff_.record_failure(*node);
  }
  const auto write =
      std::make_shared<Write>(Write{.content = {placement_key, std::move(fragment), {}, {}, policy},
                                    .slice = slice,
                                    .result = Future<StatusOr<pb::BlockLocation>>(context_.loop),
                                    .tried_nodes = {*node}});
  co_return co_await retry_write(entry, write);
}

Task<StatusOr<pb::BlockLocation>> FragmentSender::retry_write(BatchEntry first_attempt,
                                                              std::shared_ptr<Write> write) {
  const std::shared_ptr<Batch> batch = first_attempt.batch;
  // The repetition for a node that has failed replaces that node's work. One for a busy node adds to it.
  const bool has_failed =
      batch && (batch->response.is_ready() ? !absl::IsDeadlineExceeded(get_location(first_attempt).status())
                                           : context_.peers.is_suspected(batch->key.node));
  context_.loop.spawn_task(try_further_nodes(write, std::move(first_attempt), has_failed));
  co_await write->result.wait_until_ready();
  write->content = {};
  if (batch && !batch->response.is_ready() && !std::exchange(batch->is_overtaken, true))
    context_.loop.spawn_task(penalize_if_unanswered(batch));
  co_return write->result.get_value();
}

Task<> FragmentSender::try_further_nodes(std::shared_ptr<Write> write, BatchEntry previous_attempt,
                                         bool starts_live) {
  const uint64_t placement_key = write->content.placement_key;
  const size_t size = write->content.estimate_sent_size();
  TaskGroup<Status> attempts(context_.loop);
  if (previous_attempt.batch) attempts.add_task(finish_attempt(std::move(previous_attempt), write));
  Status status = absl::UnavailableError("the cluster has no store node");
  while (!write->result.is_ready()) {
    const std::optional<std::string> node = choose_node(placement_key, write->tried_nodes);
    if (!node) break;
    write->tried_nodes.push_back(*node);
    const bool is_backlog = !std::exchange(starts_live, false) || context_.peers.is_suspected(*node);
    if (is_backlog) {
      BacklogWindow& window = get_window(*node);
      const Future<Status> reservation = window.reserve_size(size, write->is_replayed);
      co_await reservation.wait_until_ready();
      status = reservation.get_value();
      if (!status.ok()) continue;
      if (write->result.is_ready()) {
        window.release_size(size);
        break;
      }
    }
    const BatchEntry attempt = add_to_batch({*node, write->slice, is_backlog}, write->content,
                                            is_backlog ? 0 : get_send_window(write->slice));
    attempts.add_task(finish_attempt(attempt, write));
    co_await attempt.batch->has_ended.wait_until_ready();
    if (attempt.batch->response.is_ready() && is_final_status(get_location(attempt).status())) co_return;
  }
  while (const std::optional<Status> result = co_await attempts.take_next()) status = *result;
  if (!write->result.is_ready()) write->result.set_value(status);
}

Task<> FragmentSender::penalize_if_unanswered(std::shared_ptr<Batch> batch) {
  if (!co_await batch->response.wait_until_ready(kMaxEncoderLag)) backoff_.record_failure(batch->key.node);
}

BacklogWindow& FragmentSender::get_window(const std::string& node) {
  return windows_.try_emplace(node, context_.loop).first->second;
}

// The mean over the responses of one slice's duration, weighted by the sizes of their batches.
StoreLoad FragmentSender::get_store_load() const {
  const Timestamp start = context_.loop.get_monotonic_time() - kUtilizationLifetime;
  StoreLoad load;
  double size = 0;
  for (const UtilizationSample& sample : utilization_samples_) {
    if (sample.time < start) continue;
    load = {load.utilization + sample.load.utilization * sample.size,
            std::max(load.slice, sample.load.slice)};
    size += sample.size;
  }
  return {load.utilization / std::max(size, 1.0), load.slice};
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

// Each encoder costs a stripe per slice, and a request from nearly every sniffer, however little it has. The
// second cost grows with the cluster, so a large one has fewer encoders per node.
size_t FragmentSender::count_signaling_encoders() const {
  const size_t node_count = context_.membership.get_view()->get_store_pool(context_.name).get_nodes().size();
  return std::min(1 + node_count / 16, 4 + node_count / 128);
}

Duration FragmentSender::get_time_until(int64_t slice, Duration delay_after_end) const {
  return get_slice_start(slice + 1) + delay_after_end - context_.clock.get_time();
}

Duration FragmentSender::get_send_window(int64_t slice) const {
  return std::clamp<Duration>(get_time_until(slice, kFragmentSendDeadline), 0, kMaxSendWindow);
}

// Backlog waits for the live fragments of one slice, unless the encoder is overloaded.
Duration FragmentSender::get_failover_timeout(const BatchKey& key) const {
  if (key.is_backlog) return kFragmentFailoverDelay;
  return std::clamp(get_time_until(key.slice, kFragmentFailoverDelay), kMinFailoverDelay,
                    kFragmentFailoverDelay);
}

FragmentSender::BatchEntry FragmentSender::add_to_batch(const BatchKey& key, FragmentBatch::Entry fragment,
                                                        Duration send_window) {
  std::shared_ptr<Batch> batch = open_batches_[key];
  // With two batches in a window, the encoder has work while the response to the first is on its way.
  const size_t max_size =
      key.is_backlog ? std::min(kMaxBatchSize, get_window(key.node).get_size() / 2) : kMaxBatchSize;
  if (!batch || batch->content.get_size() + fragment.estimate_sent_size() > max_size) {
    batch =
        std::make_shared<Batch>(Batch{.key = key,
                                      .response = Future<StatusOr<pb::WriteFragmentsResponse>>(context_.loop),
                                      .has_ended = Future<bool>(context_.loop)});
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
  if (!response.ok()) return add_context(response.status(), "store node " + key.node);
  if (std::ranges::binary_search(response->unrestored_indexes(), static_cast<uint32_t>(index)))
    return absl::AbortedError(fmt::format("store node {} lacks payloads of slice {}", key.node, key.slice));
  if (std::ranges::binary_search(response->expired_indexes(), static_cast<uint32_t>(index)))
    return absl::DeadlineExceededError(
        fmt::format("store node {} was too busy for slice {}", key.node, key.slice));
  if (index >= response->locations_size() || response->locations(index).size() == 0) {
    return absl::InvalidArgumentError(
        fmt::format("store node {} refused a fragment of slice {}: it is malformed or exceeds {} MiB",
                    key.node, key.slice, kMaxPieceSize >> 20));
  }
  return response->locations(index);
}

Task<Status> FragmentSender::finish_attempt(BatchEntry attempt, std::shared_ptr<Write> write) {
  co_await attempt.batch->response.wait_until_ready();
  const StatusOr<pb::BlockLocation> location = get_location(attempt);
  if (is_final_status(location.status())) write->result.set_value(location);
  co_return location.status();
}

// A first attempt lasts until the call's other senders fail over too, even if its node is suspected.
Task<> FragmentSender::resume_first_attempts(std::shared_ptr<Batch> batch) {
  const BatchKey& key = batch->key;
  if (!co_await batch->response.wait_until_ready(get_failover_timeout(key)) &&
      !context_.peers.is_suspected(key.node)) {
    const Duration delay =
        std::min(acknowledgement_delays_.get_maximum() + kAcknowledgementMargin, kMaxFailoverDelay);
    co_await batch->response.wait_until_ready(get_time_until(key.slice, delay));
  }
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
  request.body.set_slice(key.slice);
  request.body.set_sender(context_.name);
  request.body.set_is_backlog(key.is_backlog);
  const Duration timeout = key.is_backlog ? kWriteTimeout : kLiveWriteTimeout;
  request.body.set_timeout(timeout - kResponseMargin);
  const uint64_t id = request.body.batch_id();
  if (id != 0) sent_batches_[id] = batch;
  BacklogWindow& window = get_window(key.node);
  const size_t reserved_size = window.get_reserved_size();
  const Timestamp start = context_.loop.get_monotonic_time();
  auto call = context_.peers.call_rpc(key.node, kWriteFragments, std::exchange(request, {}), timeout);
  context_.loop.spawn_task(monitor_batch(batch));
  batch->response.set_value(co_await call);
  batch->has_ended.set_value(true);
  const StatusOr<pb::WriteFragmentsResponse>& response = batch->response.get_value();
  if (key.is_backlog) {
    if (response.ok()) {
      window.add_response(*response, reserved_size, context_.loop.get_monotonic_time() - start);
    } else {
      window.add_failure(add_context(response.status(), "store node " + key.node));
    }
    window.release_size(batch->content.get_size());
  } else if (response.ok()) {
    record_response(*batch);
  }
  sent_batches_.erase(id);
  batch->content = {};
}

void FragmentSender::record_response(const Batch& batch) {
  const Timestamp now = context_.loop.get_monotonic_time();
  acknowledgement_delays_.add_value(now, -get_time_until(batch.key.slice, 0));
  // The encoder reports the median of this slice and the two before it.
  utilization_samples_.push_back(
      {now, batch.content.get_size(), {batch.response.get_value()->utilization(), batch.key.slice - 1}});
  while (utilization_samples_.front().time <= now - kSliceDuration) utilization_samples_.pop_front();
}

Task<StatusOr<WithAttachments<pb::Empty>>> FragmentSender::read_fragments(pb::ReadFragmentsRequest request) {
  const auto batch = sent_batches_.find(request.batch_id());
  if (batch == sent_batches_.end()) co_return absl::NotFoundError("the batch is no longer being written");
  co_return batch->second->content.read_fragments(request);
}

// Its probes make an unreachable node suspected long before kWriteTimeout, so that failovers avoid it.
Task<> FragmentSender::monitor_batch(std::shared_ptr<Batch> batch) {
  const BatchKey& key = batch->key;
  EventLoop& loop = context_.loop;
  const Timestamp start = loop.get_monotonic_time();
  const Timestamp failover_time = start + get_failover_timeout(key);
  const Status timeout_error =
      absl::DeadlineExceededError(fmt::format("{} has not stored slice {}", key.node, key.slice));
  Duration delay = std::max(kMinProbeDelay, get_time_until(key.slice, kProbeDelayAfterSlice));
  for (bool was_suspected = context_.peers.is_suspected(key.node);
       !co_await batch->response.wait_until_ready(delay); delay = kProbeInterval) {
    const bool needs_probe = !batch->has_ended.is_ready() && !context_.peers.is_suspected(key.node);
    if (needs_probe) (co_await context_.peers.send_probe(key.node)).IgnoreError();
    was_suspected |= context_.peers.is_suspected(key.node);
    const Timestamp now = loop.get_monotonic_time();
    if (batch->response.is_ready() || (!was_suspected && now < failover_time)) continue;
    batch->has_ended.set_value(true);
    if (key.is_backlog) {
      get_window(key.node).add_failure(timeout_error);
    } else if (was_suspected && now >= start + kWriteTimeout) {
      batch->response.set_value(timeout_error);
    }
  }
}

}  // namespace callcap
