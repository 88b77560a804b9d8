#include "sniffer/peer_outbox.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/directory_name.h"
#include "base/range_set.h"
#include "cluster/retry_interval.h"
#include "records/conversions.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

constexpr size_t kMaxRequestSize = size_t{256} << 10;
// Longer than a receiver waits for the commit of a batch.
constexpr Duration kRequestTimeout = 3 * kSecond;
// Retries are frequent at first, so that a restarted peer has its bindings before it drains its rings.
constexpr Duration kFastRetryPeriod = 10 * kSecond;
constexpr Duration kFastRetryDelay = 100 * kMillisecond;
constexpr Duration kSlowRetryDelay = kSecond;
constexpr Duration kIsolationTimeout = 10 * kSecond;

bool may_be_bundled(const pb::QueuedPeerUpdate& queued) {
  return queued.send_time() != 0 || (queued.update().signaling().empty() && queued.update().media().empty());
}

// True if the receiver's verdicts can depend on an item of `update`.
bool has_evidence(const pb::PeerUpdate& update) {
  return !update.signaling().empty() || !update.media().empty() || !update.address_claims().empty() ||
         !update.resumed_addresses().empty();
}

bool has_items(const pb::PeerUpdate& update) {
  return has_evidence(update) || !update.unbound_streams().empty();
}

// Makes `next` state everything that the update before it does, which has no items.
void absorb_update(const pb::QueuedPeerUpdate& previous, pb::QueuedPeerUpdate& next) {
  next.set_batch_sequence(previous.batch_sequence());
  pb::PeerUpdate& update = *next.mutable_update();
  update.set_previous_watermark(previous.update().previous_watermark());
  update.set_requests_watermark(update.requests_watermark() || previous.update().requests_watermark());
  RangeSet losses;
  for (const pb::PeerUpdate* source : {&previous.update(), &next.update()}) {
    for (const pb::TimeRange& loss : source->signaling_losses()) losses.add_range(from_proto(loss));
  }
  update.clear_signaling_losses();
  for (const TimeRange& loss : losses.get_ranges()) *update.add_signaling_losses() = to_proto(loss);
}

}  // namespace

std::vector<pb::QueuedPeerUpdate> make_queued_updates(std::vector<AddressedPeerUpdate> updates,
                                                      uint64_t batch_sequence, Timestamp time) {
  std::vector<pb::QueuedPeerUpdate> queued_updates;
  queued_updates.reserve(updates.size());
  for (AddressedPeerUpdate& addressed : updates) {
    pb::QueuedPeerUpdate& queued = queued_updates.emplace_back();
    queued.set_destination(std::move(addressed.destination));
    queued.set_batch_sequence(batch_sequence);
    queued.set_queued_at(time);
    queued.set_send_time(addressed.send_time);
    *queued.mutable_update() = std::move(addressed.update);
  }
  return queued_updates;
}

void add_missing_cursors(std::span<const AddressedPeerUpdate> updates, pb::BatchMetadata& metadata) {
  absl::flat_hash_set<std::string_view> destinations;
  for (const pb::PeerCursor& cursor : metadata.peer_cursors()) destinations.insert(cursor.destination());
  for (const AddressedPeerUpdate& update : updates) {
    if (!destinations.insert(update.destination).second) continue;
    pb::PeerCursor& cursor = *metadata.add_peer_cursors();
    cursor.set_destination(update.destination);
    cursor.set_batch_sequence(metadata.sequence());
  }
}

void remove_delivered_updates(const pb::BatchMetadata& metadata, std::vector<pb::QueuedPeerUpdate>& updates) {
  std::map<std::string_view, uint64_t> cursors;
  for (const pb::PeerCursor& cursor : metadata.peer_cursors()) {
    cursors[cursor.destination()] = cursor.batch_sequence();
  }
  std::erase_if(updates, [&](const pb::QueuedPeerUpdate& update) {
    const auto cursor = cursors.find(update.destination());
    return cursor == cursors.end() || update.batch_sequence() < cursor->second;
  });
}

void PeerOutbox::send_updates(std::vector<pb::QueuedPeerUpdate> updates, Timestamp engine_time) {
  for (pb::QueuedPeerUpdate& update : updates) {
    auto& [destination, channel] = *channels_.try_emplace(update.destination()).first;
    if (channel.updates.empty()) {
      busy_channels_.emplace(destination, &channel);
      channel.is_urgent = channel.is_periodic;
      channel.is_optional = true;
    }
    channel.is_periodic = update.update().is_periodic();
    channel.is_urgent |= channel.is_periodic || has_evidence(update.update());
    channel.is_optional &=
        update.update().requests_watermark() && !channel.is_urgent && !has_items(update.update());
    channel.next_idle_retry_time = 0;
    // Otherwise the watermarks of a long partition would displace its bindings.
    if (channel.is_retrying &&
        channel.first_number + channel.updates.size() >
            std::max(channel.sent_end_number, channel.first_number) &&
        !has_items(channel.updates.back().update())) {
      absorb_update(channel.updates.back(), update);
      subtract_size(channel, channel.updates.back());
      channel.updates.pop_back();
    }
    // This also sets the cached size, which a move would not keep.
    const size_t size = channel.updates.emplace_back(std::move(update)).ByteSizeLong();
    channel.size += size;
    backlog_size_ += size;
    if (destination == kDirectoryName) {
      directory_handler_(channel.first_number + channel.updates.size() - 1, channel.updates.back());
    } else {
      if (channel.send_time == kMaxTimestamp) waiting_channels_.push_back(&channel);
      channel.send_time = std::min(channel.send_time, channel.updates.back().send_time());
    }
  }
  while (backlog_size_ > kMaxPeerBacklogSize) {
    const auto get_size = [](const auto& entry) { return entry.second->size; };
    drop_first_update(*std::ranges::max_element(busy_channels_, {}, get_size)->second);
  }
  std::erase_if(waiting_channels_, [&](Channel* channel) {
    if (channel->send_time > engine_time) return false;
    channel->send_time = kMaxTimestamp;
    send_unsent(*channel);
    return true;
  });
}

void PeerOutbox::acknowledge_directory_updates(uint64_t last_number) {
  for (Channel& channel = channels_.at(kDirectoryName); channel.first_number <= last_number;)
    remove_first_update(channel);
}

void PeerOutbox::send_unsent(Channel& channel) {
  while (!channel.is_retrying && channel.next_unsent_number < channel.first_number + channel.updates.size()) {
    context_.loop.spawn_task(send_or_retry(channel));
  }
}

// After a failure, sends empty requests until one is answered, and then the unacknowledged updates.
Task<> PeerOutbox::send_or_retry(Channel& channel) {
  if (co_await send_request(channel, kMaxRequestSize) || channel.is_retrying) co_return;
  channel.is_retrying = true;
  const Timestamp fast_retry_end = context_.loop.get_monotonic_time() + kFastRetryPeriod;
  while (true) {
    const bool is_recent = context_.loop.get_monotonic_time() < fast_retry_end;
    co_await sleep_for(context_.loop, is_recent ? kFastRetryDelay : kSlowRetryDelay);
    const Timestamp now = context_.loop.get_monotonic_time();
    if (!channel.is_urgent && now < channel.next_idle_retry_time) continue;
    channel.next_idle_retry_time = now + get_idle_retry_interval(*context_.membership.get_view());
    const Timestamp expiry = context_.clock.get_time() - kMaxPeerUpdateAge;
    while (!channel.updates.empty() && channel.updates.front().queued_at() < expiry) {
      drop_first_update(channel);
    }
    channel.next_unsent_number = channel.direct_end_number = channel.first_number;
    if (channel.updates.empty() || co_await send_request(channel, 0)) break;
  }
  channel.is_retrying = false;
  // The acknowledgement of one update includes the earlier ones. A receiver that has lost those refuses it.
  channel.next_unsent_number = channel.direct_end_number =
      std::max(channel.first_number, channel.last_received_number);
  send_unsent(channel);
}

// Sends unsent updates until they reach `size_limit`, and removes them if they are acknowledged.
Task<bool> PeerOutbox::send_request(Channel& channel, size_t size_limit) {
  pb::PeerDeliveryRequest request;
  request.set_sender(context_.name);
  request.set_session_id(session_id_);
  request.set_first_number(std::max(channel.direct_end_number, channel.first_number));
  request.set_first_retained_number(channel.first_number);
  size_t index = request.first_number() - channel.first_number;
  // Updates that an earlier request had are sent directly.
  bool is_bundled = size_limit > 0 && request.first_number() >= channel.sent_end_number;
  for (size_t size = 0; index < channel.updates.size() && size < size_limit; ++index) {
    is_bundled &= may_be_bundled(channel.updates[index]);
    // Borrowed until the request is serialized.
    request.mutable_updates()->UnsafeArenaAddAllocated(channel.updates[index].mutable_update());
    size += channel.updates[index].GetCachedSize();
  }
  const uint64_t end_number = channel.next_unsent_number = channel.first_number + index;
  channel.sent_end_number = std::max(channel.sent_end_number, end_number);

  const std::string node = channel.updates.front().destination();
  is_bundled &= index == channel.updates.size();
  if (!is_bundled) channel.direct_end_number = end_number;
  Peers& peers = context_.peers;
  Task<StatusOr<pb::Empty>> call =
      is_bundled ? peers.call_bundled_rpc(node, node, kDeliverPeerUpdates, request, kRequestTimeout)
                 : peers.call_rpc(node, kDeliverPeerUpdates, request, kRequestTimeout);
  const int update_count = request.updates_size();
  request.mutable_updates()->UnsafeArenaExtractSubrange(0, update_count, nullptr);
  const StatusOr<pb::Empty> response = co_await call;
  if (response.ok()) last_acknowledgement_time_ = context_.loop.get_monotonic_time();
  if (response.ok() || !channel.is_optional) sites_.add_result(node, response.status());
  while (response.ok() && channel.first_number < end_number) remove_first_update(channel);
  if (absl::IsFailedPrecondition(response.status()) && update_count > 0) {
    channel.last_received_number = std::max(channel.last_received_number, end_number - 1);
  } else if (!response.ok()) {
    channel.last_received_number = 0;
  }
  co_return response.ok();
}

void PeerOutbox::subtract_size(Channel& channel, const pb::QueuedPeerUpdate& update) {
  const size_t size = update.GetCachedSize();
  channel.size -= size;
  backlog_size_ -= size;
}

void PeerOutbox::remove_first_update(Channel& channel) {
  subtract_size(channel, channel.updates.front());
  if (channel.updates.size() == 1) busy_channels_.erase(channel.updates.front().destination());
  channel.updates.pop_front();
  ++channel.first_number;
  channel.next_unsent_number = std::max(channel.next_unsent_number, channel.first_number);
}

void PeerOutbox::drop_first_update(Channel& channel) {
  ++dropped_count_;
  recent_drops_.add_events(context_.loop.get_monotonic_time());
  last_drop_destination_ = channel.updates.front().destination();
  remove_first_update(channel);
}

bool PeerOutbox::is_isolated() const {
  if (sites_.has_unreachable_site()) return true;
  return context_.loop.get_monotonic_time() > last_acknowledgement_time_ + kIsolationTimeout &&
         has_unreachable_peer();
}

bool PeerOutbox::has_unreachable_peer() const {
  return std::ranges::any_of(busy_channels_, [](const auto& entry) {
    return entry.second->is_retrying && !entry.second->is_optional;
  });
}

void PeerOutbox::report_status(pb::NodeStatus& status) const {
  add_metric(status, "sniffer_peer_backlog_bytes", "Peer updates that are not yet acknowledged.",
             backlog_size_);
  add_metric(status, "sniffer_dropped_peer_updates_total", "Peer updates dropped without an acknowledgement.",
             dropped_count_);
  if (const uint64_t count = recent_drops_.get_count(context_.loop.get_monotonic_time()); count > 0) {
    raise_alert(status, "peer_updates_dropped",
                fmt::format("dropped {} undeliverable peer updates, the last one for {}", count,
                            last_drop_destination_));
  }
}

void PeerOutbox::save_cursors(pb::BatchMetadata& metadata) const {
  for (const auto& [destination, channel] : busy_channels_) {
    pb::PeerCursor& cursor = *metadata.add_peer_cursors();
    cursor.set_destination(std::string(destination));
    cursor.set_batch_sequence(channel->updates.front().batch_sequence());
  }
}

void PeerOutbox::save_updates(pb::LogCheckpoint& checkpoint) const {
  for (const auto& [destination, channel] : busy_channels_) {
    checkpoint.mutable_peer_updates()->Add(channel->updates.begin(), channel->updates.end());
  }
}

}  // namespace callcap
