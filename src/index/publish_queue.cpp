#include "index/publish_queue.h"

#include <ranges>

#include "base/range_algebra.h"
#include "index/write_permission.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr size_t kMaxBatchSize = 64 << 10;
constexpr size_t kMaxDeliverySizePerShard = 128 << 10;
// A shard with this many pending batches closes only full ones.
constexpr size_t kMaxSmallBatchCount = 4;
// A replica that lags for longer gets the batch from its peers.
constexpr Duration kDurableBatchLifetime = 20 * kSecond;
// After this time, a replica may have lost a batch that no other one has: with its disk, or by a move of the
// shard.
constexpr Duration kMaxConfirmationAge = 5 * kSecond;
// Coverage waits this long for all shards before it is published for some.
constexpr Duration kPartialCoverageDelay = 1500 * kMillisecond;
// The seal timeout, less the delay of coverage and of its delivery.
constexpr Duration kMaxReportInterval = 45 * kSecond;

pb::RowBatch make_coverage_rows(pb::Coverage coverage) {
  const TimeRange range = from_proto(coverage.range());
  std::map<std::string, pb::Coverage> entries = extract_unattributed_media(coverage);
  entries[coverage.node()] = coverage;
  pb::RowBatch rows;
  for (int64_t day = range.start / kDay; day * kDay < range.end; ++day) {
    for (auto& [node, entry] : entries) {
      *entry.mutable_range() = to_proto(intersect_ranges(range, {day * kDay, (day + 1) * kDay}));
      pb::Row& row = *rows.add_rows();
      row.set_key(make_coverage_key(day, node));
      append_value(*row.mutable_values(), entry.SerializeAsString());
    }
  }
  return rows;
}

bool is_on_quorum(const PublishQueue::Batch& batch, const ShardLayout& layout) {
  QuorumCounter counter(layout);
  for (const auto& [node, shards] : batch.holders) counter.add_replica(shards & layout.get_shards(node));
  return !(batch.shards & ~counter.get_quorum_shards());
}

bool is_on_all_replicas(const PublishQueue::Batch& batch, const ShardLayout& layout) {
  return std::ranges::all_of(layout.node_shards, [&](const auto& entry) {
    return !(entry.second & batch.shards) || batch.holders.contains(entry.first);
  });
}

}  // namespace

uint64_t PublishQueue::Queue::get_first_pending_sequence() const {
  for (const std::shared_ptr<Batch>& batch : pending) {
    if (batch->first_sequence != kNoSequence) return batch->first_sequence;
  }
  return first_open_sequence;
}

uint64_t PublishQueue::add_record(pb::Record record) {
  const LegId leg = from_proto(record.leg());
  const size_t shard = get_shard(leg.call_id_hash);
  Queue& queue = queues_[shard];
  std::string& values = queue.open_rows[leg];
  const size_t previous_size = values.size();
  append_record(values, std::move(record));
  queue.open_size += values.size() - previous_size;
  backlog_size_ += values.size() - previous_size;
  queue.first_open_sequence = std::min(queue.first_open_sequence, ++last_sequence_);
  if (queue.open_size >= kMaxBatchSize) close_batch(shard);
  return last_sequence_;
}

uint64_t PublishQueue::add_coverage(pb::Coverage coverage, Timestamp now) {
  coverage.set_lagging_shards(kAllShards);
  waiting_coverage_.push_back({std::move(coverage), ++last_sequence_, now + kPartialCoverageDelay});
  backlog_size_ += sizeof(WaitingCoverage);
  return last_sequence_;
}

void PublishQueue::close_batches(Timestamp now) {
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (queues_[shard].open_size > 0 && queues_[shard].pending.size() < kMaxSmallBatchCount)
      close_batch(shard);
  }
  for (Queue& queue : queues_) {
    while (!queue.durable.empty() && *queue.durable.front()->durable_at + kDurableBatchLifetime < now)
      queue.durable.pop_front();
  }
}

void PublishQueue::close_batch(size_t shard) {
  Queue& queue = queues_[shard];
  pb::RowBatch rows;
  for (auto& [leg, values] : std::exchange(queue.open_rows, {}))
    *rows.add_rows() = make_row(make_leg_key(leg), std::move(values));
  backlog_size_ -= std::exchange(queue.open_size, 0);
  add_batch(queue, rows, get_shard_bit(shard), std::exchange(queue.first_open_sequence, kNoSequence));
}

void PublishQueue::add_batch(Queue& queue, const pb::RowBatch& rows, ShardMask shards,
                             uint64_t first_sequence) {
  queue.pending.push_back(std::make_shared<Batch>(Batch{rows.SerializeAsString(), shards, first_sequence}));
  backlog_size_ += queue.pending.back()->bytes.size();
}

bool PublishQueue::release_coverage(Timestamp now) {
  Queue& queue = queues_.back();
  const size_t previous_count = queue.pending.size();
  for (size_t shard = 0; shard < kShardCount && !waiting_coverage_.empty(); ++shard) {
    const uint64_t sequence = queues_[shard].get_first_pending_sequence();
    if (std::exchange(first_pending_sequences_[shard], sequence) != sequence) blocked_coverage_count_ = 0;
  }
  bool is_blocked_prefix = true;
  for (WaitingCoverage& waiting : std::views::drop(waiting_coverage_, blocked_coverage_count_)) {
    ShardMask lagging = 0;
    for (size_t shard = 0; shard < kShardCount; ++shard) {
      if (first_pending_sequences_[shard] < waiting.sequence) lagging |= get_shard_bit(shard);
    }
    is_blocked_prefix &= lagging == waiting.coverage.lagging_shards();
    blocked_coverage_count_ += is_blocked_prefix;
    if (lagging == waiting.coverage.lagging_shards() || (lagging != 0 && now < waiting.partial_release_time))
      continue;
    waiting.coverage.set_lagging_shards(lagging);
    waiting.partial_release_time = now + kPartialCoverageDelay;
    add_batch(queue, make_coverage_rows(waiting.coverage), ~lagging,
              lagging == 0 ? waiting.sequence : kNoSequence);
  }
  backlog_size_ -=
      sizeof(WaitingCoverage) * std::erase_if(waiting_coverage_, [](const WaitingCoverage& waiting) {
        return waiting.coverage.lagging_shards() == 0;
      });
  if (unstored_report_ && queue.pending.empty() && waiting_coverage_.empty()) release_unstored_report();
  return queue.pending.size() > previous_count;
}

void PublishQueue::release_unstored_report() {
  pb::Coverage report = *std::exchange(unstored_report_, std::nullopt);
  TimeRange range = from_proto(report.range());
  // After a longer interval, a sealer may already be writing the seals that the report would postpone.
  if (range.end > std::max(range.start, timely_reports_.end) + kMaxReportInterval)
    timely_reports_.start = range.end;
  timely_reports_.end = range.end;
  range = intersect_ranges(range, timely_reports_);
  *report.mutable_range() = to_proto(range);
  if (!range.is_empty())
    add_batch(queues_.back(), make_coverage_rows(make_unstored_report(std::move(report))), kAllShards,
              kNoSequence);
}

PublishQueue::Delivery PublishQueue::select_batches(std::string_view node, ShardMask shards,
                                                    ShardMask current_shards) const {
  Delivery delivery;
  for (size_t index = 0; index < queues_.size(); ++index) {
    if (index < kShardCount && !(shards & get_shard_bit(index))) continue;
    size_t size = 0;
    for (const auto* batches : {&queues_[index].pending, &queues_[index].durable}) {
      for (const std::shared_ptr<Batch>& batch : *batches) {
        if (size >= kMaxDeliverySizePerShard) break;
        const auto holder = batch->holders.find(node);
        ShardMask needed = batch->shards & shards;
        if (holder != batch->holders.end()) {
          needed &= batch->durable_at ? 0 : ~holder->second;
          delivery.needs_state |= needed != 0;
          needed &= current_shards;
        }
        if (needed == 0) continue;
        delivery.batches.push_back(batch);
        size += batch->bytes.size();
      }
    }
    delivery.has_more |= size >= kMaxDeliverySizePerShard;
  }
  return delivery;
}

void PublishQueue::confirm_delivery(const Delivery& delivery, const std::string& node,
                                    ShardMask current_shards, const ShardLayout& layout, Timestamp now) {
  for (const std::shared_ptr<Batch>& batch : delivery.batches) {
    if (!batch->durable_at && now > batch->confirmed_at + kMaxConfirmationAge) batch->holders.clear();
    batch->confirmed_at = now;
    batch->holders[node] |= current_shards;
    if (batch->durable_at || !is_on_quorum(*batch, layout)) continue;
    batch->durable_at = now;
    backlog_size_ -= batch->bytes.size();
  }
  for (Queue& queue : queues_) {
    const auto is_durable = [](const std::shared_ptr<Batch>& batch) { return batch->durable_at.has_value(); };
    std::ranges::copy_if(queue.pending, std::back_inserter(queue.durable), is_durable);
    std::erase_if(queue.pending, is_durable);
    while (!queue.durable.empty() && is_on_all_replicas(*queue.durable.front(), layout))
      queue.durable.pop_front();
  }
}

void PublishQueue::replace_refused_records(const Delivery& delivery, std::string_view writer) {
  for (const std::shared_ptr<Batch>& batch : delivery.batches) {
    const size_t previous_size = batch->bytes.size();
    batch->bytes = replace_foreign_records(batch->bytes, writer);
    if (!batch->durable_at) backlog_size_ = backlog_size_ - previous_size + batch->bytes.size();
  }
}

uint64_t PublishQueue::get_acknowledged_sequence() const {
  uint64_t first_pending =
      waiting_coverage_.empty() ? last_sequence_ + 1 : waiting_coverage_.front().sequence;
  for (const Queue& queue : queues_)
    first_pending = std::min(first_pending, queue.get_first_pending_sequence());
  return first_pending - 1;
}

}  // namespace callcap
