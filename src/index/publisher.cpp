#include "index/publisher.h"

#include <spdlog/spdlog.h>

#include <set>

#include "index/publish_queue.h"
#include "index/rpc_methods.h"
#include "index/ticks.h"
#include "index/write_marks.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

// Each change of a node's published clock offset starts a new coverage entry.
constexpr Duration kClockOffsetTolerance = 2 * kMillisecond;

// A round sends a request to every index node. Records that decide the answer to a lookup start one at the
// next kPublisherTick. The others wait for the next coverage, without which no call is sealed.
constexpr Duration kMaxRecordDelay = 5 * kSecond;
// After this many consecutive failures, a replica gets empty requests until it answers one. If only its
// answers are lost, it would otherwise apply the same backlog in every round.
constexpr int kMaxFailedDeliveryCount = 30;
// Several seconds of a proxy's records at full load.
constexpr size_t kMaxPendingCallCount = 65'536;

// What a publisher knows of one index node.
struct Cursor {
  ShardMask current_shards = 0;
  int64_t failure_count = 0;
};

// Shared with the background tasks, which can outlive the publisher.
struct PublisherState {
  explicit PublisherState(NodeContext& node_context)
      : context(node_context), layouts(node_context.membership), round_started(node_context.loop) {}

  void start_round() {
    ++round;
    round_started.notify_all();
  }

  void close_batches() {
    close_time = kMaxTimestamp;
    queue.close_batches(context.loop.get_monotonic_time());
    queue.release_coverage(context.loop.get_monotonic_time());
    start_round();
  }

  NodeContext& context;
  ShardLayoutCache layouts;
  PublishQueue queue;
  Condition round_started;
  uint64_t round = 0;
  Timestamp close_time = kMaxTimestamp;  // When the records added since close_batches are due, if any.
  bool is_stopped = false;
};

// A store node may write every record of a log, so a replica refuses it only until it learns of that role.
// A decommissioned node may write nothing.
bool is_limited_to_own_records(const NodeContext& context) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  const pb::NodeInfo* node = view->find_node(context.name);
  return node && !node->is_store() && !node->is_decommissioned();
}

// Returns true if there is more to send at once. Updates `cursor` from the response.
Task<bool> send_batches(PublisherState& state, const std::string& node, Cursor& cursor) {
  const std::shared_ptr<const ShardLayout> layout = state.layouts.get_layout();
  const ShardMask shards = layout->get_shards(node);
  const bool is_probe = shards != 0 && cursor.failure_count >= kMaxFailedDeliveryCount;
  const PublishQueue::Delivery delivery =
      is_probe ? PublishQueue::Delivery() : state.queue.select_batches(node, shards, cursor.current_shards);
  if (!is_probe && delivery.batches.empty() && !delivery.needs_state) co_return false;
  pb::WriteRowsRequest request;
  request.set_epoch(layout->map.epoch());
  request.set_known_write_mark(get_known_write_mark(state.context, node));
  for (const auto& batch : delivery.batches) request.add_batches(batch->bytes);
  const auto response = co_await state.context.peers.call_bundled_rpc(state.context.name, node, kPublishRows,
                                                                      request, kIndexRpcTimeout);
  cursor.failure_count = response.ok() ? 0 : cursor.failure_count + 1;
  if (absl::IsPermissionDenied(response.status()) && is_limited_to_own_records(state.context)) {
    spdlog::error("{} refused records, which become gaps: {}", node, get_message(response.status()));
    state.queue.replace_refused_records(delivery, state.context.name);
  }
  if (!response.ok()) co_return false;

  state.layouts.update_layout(response->state().shard_map());
  record_write_mark(state.context, node, response->state());
  cursor.current_shards = response->state().current_shards();
  const Timestamp now = state.context.loop.get_monotonic_time();
  state.queue.confirm_delivery(delivery, node, cursor.current_shards, *state.layouts.get_layout(), now);
  if (state.queue.release_coverage(now)) state.start_round();
  co_return is_probe || delivery.has_more;
}

Task<> run_cursor(std::shared_ptr<PublisherState> state, std::string node) {
  Cursor cursor;
  while (!state->is_stopped) {
    const uint64_t round = state->round;
    if (co_await send_batches(*state, node, cursor)) continue;
    co_await state->round_started.wait_until([&] { return state->round != round; });
  }
}

Task<> run_batch_timer(std::shared_ptr<PublisherState> state) {
  EventLoop& loop = state->context.loop;
  std::set<std::string> cursor_nodes;
  while (!state->is_stopped) {
    co_await sleep_until_tick(state->context, kPublisherTick);
    if (state->close_time == kMaxTimestamp || state->close_time <= loop.get_monotonic_time())
      state->close_batches();
    state->queue.release_coverage(loop.get_monotonic_time());
    const std::shared_ptr<const ShardLayout> layout = state->layouts.get_layout();
    for (const auto& [node, shards] : layout->node_shards) {
      if (cursor_nodes.insert(node).second) loop.spawn_task(run_cursor(state, node));
    }
    state->start_round();
  }
}

class QuorumPublisher : public Publisher {
 public:
  explicit QuorumPublisher(NodeContext& context) : state_(std::make_shared<PublisherState>(context)) {
    context.loop.spawn_task(run_batch_timer(state_));
  }
  ~QuorumPublisher() override { state_->is_stopped = true; }

  uint64_t publish_record(pb::Record record) override {
    if (record.leg_state().is_transit()) sip_role_ = pb::Coverage::TRANSIT;
    // A node that missed the setup, or the parent of a leg that it sent, cannot tell whether it forwards
    // calls.
    const pb::LegRecord& state = record.leg_state();
    if (state.answered_at() != 0 && !state.is_start_missed() && !state.is_originated())
      sip_role_ = std::max(sip_role_, pb::Coverage::ENDPOINT);
    if (record.has_leg_state()) traffic_ = pb::Coverage::SIP;
    if (record.has_fragment()) traffic_ = std::max(traffic_, pb::Coverage::MEDIA);
    const bool is_urgent = record.has_leg_state() || record.has_link() || record.has_shed();
    state_->close_time = std::min(
        state_->close_time, state_->context.loop.get_monotonic_time() + (is_urgent ? 0 : kMaxRecordDelay));
    const bool is_awaited = record.has_completion();
    const bool is_call_record = describes_call(record);
    const uint64_t call_id_hash = record.leg().call_id_hash();
    const uint64_t sequence = state_->queue.add_record(std::move(record));
    if (is_call_record) pending_calls_.push_back({sequence, call_id_hash});
    if (pending_calls_.size() > kMaxPendingCallCount) pending_calls_.pop_front();
    if (is_awaited) state_->close_batches();
    return sequence;
  }

  uint64_t publish_coverage(pb::Coverage coverage) override {
    if (!clock_offset_ || std::abs(coverage.clock_offset() - *clock_offset_) > kClockOffsetTolerance)
      clock_offset_ = coverage.clock_offset();
    coverage.set_clock_offset(*clock_offset_);
    coverage.set_sip_role(sip_role_);
    traffic_ = std::max(traffic_, coverage.traffic());
    coverage.set_traffic(traffic_);
    const uint64_t sequence =
        state_->queue.add_coverage(std::move(coverage), state_->context.loop.get_monotonic_time());
    state_->close_batches();
    pending_calls_.erase(pending_calls_.begin(), find_first_pending_call());
    return sequence;
  }

  void report_unstored_range(pb::Coverage coverage) override {
    // With the same offset, the later coverage of the range replaces the report in its row.
    coverage.set_clock_offset(clock_offset_.value_or(0));
    state_->queue.set_unstored_report(std::move(coverage));
  }

  uint64_t get_acknowledged_sequence() const override { return state_->queue.get_acknowledged_sequence(); }
  size_t get_backlog_size() const override { return state_->queue.get_backlog_size(); }
  bool has_pending_call(uint64_t call_id_hash) const override {
    return std::any_of(find_first_pending_call(), pending_calls_.end(),
                       [&](const PendingCall& call) { return call.call_id_hash == call_id_hash; });
  }

 private:
  struct PendingCall {
    uint64_t sequence = 0;
    uint64_t call_id_hash = 0;
  };

  std::deque<PendingCall>::const_iterator find_first_pending_call() const {
    return std::ranges::upper_bound(pending_calls_, get_acknowledged_sequence(), {}, &PendingCall::sequence);
  }

  std::shared_ptr<PublisherState> state_;
  std::deque<PendingCall> pending_calls_;  // Each coverage removes the acknowledged ones.
  pb::Coverage::SipRole sip_role_ = pb::Coverage::UNKNOWN;
  pb::Coverage::Traffic traffic_ = pb::Coverage::NO_CALL;
  std::optional<Duration> clock_offset_;
};

}  // namespace

std::unique_ptr<Publisher> make_publisher(NodeContext& context) {
  return std::make_unique<QuorumPublisher>(context);
}

}  // namespace callcap
