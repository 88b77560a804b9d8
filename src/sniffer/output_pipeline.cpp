#include "sniffer/output_pipeline.h"

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kStoreRetryDelay = kSecond;
constexpr int kUnqueuedRetryCount = 2;

pb::GapRecord make_refusal_gap(int64_t slice, const Status& refusal) {
  pb::GapRecord gap;
  *gap.mutable_range() = to_proto(TimeRange{get_slice_start(slice), get_slice_start(slice + 1)});
  gap.set_reason("store_refused");
  gap.set_message(get_message(refusal));
  return gap;
}

}  // namespace

void OutputPipeline::submit_output(BatchOutput output) {
  std::erase_if(output.receipts,
                [this](const pb::Record& receipt) { return receipt.time() < receipt_horizon_; });
  // The extra count keeps the batch queued if a fragment is stored without suspending.
  StoringBatch& batch = storing_.emplace_back(StoringBatch{.progress = output.progress,
                                                           .submitted_at = loop_.get_monotonic_time(),
                                                           .unstored_count = output.fragments.size() + 1,
                                                           .receipts = std::move(output.receipts),
                                                           .coverage = std::move(output.coverage)});
  for (pb::Record& record : output.records) publish_record(std::move(record));
  std::vector<EmittedFragment> selected;
  for (EmittedFragment& fragment : output.fragments) {
    if (filter_ && fragment.origin.recording) {
      selected.push_back(std::move(fragment));
    } else {
      loop_.spawn_task(store_fragment(std::move(fragment), batch));
    }
  }
  if (!selected.empty()) loop_.spawn_task(filter_and_store_fragments(std::move(selected), batch));
  --batch.unstored_count;
  publish_stored_batches();
}

Task<> OutputPipeline::filter_and_store_fragments(std::vector<EmittedFragment> fragments,
                                                  StoringBatch& batch) {
  size_t size = 0;
  for (const EmittedFragment& fragment : fragments) size += fragment.get_size();
  unstored_size_ += size;
  co_await filter_->apply_rules(fragments);
  unstored_size_ -= size;
  for (EmittedFragment& fragment : fragments) {
    if (fragment.get_size() != 0) {
      loop_.spawn_task(store_fragment(std::move(fragment), batch));
    } else {
      if (fragment.record.has_leg()) publish_record(std::move(fragment.record));
      --batch.unstored_count;
    }
  }
  publish_stored_batches();
}

Task<> OutputPipeline::store_fragment(EmittedFragment fragment, StoringBatch& batch) {
  unstored_size_ += fragment.get_size();
  const bool is_withheld = fragment.record.has_withheld();
  pb::FragmentRecord& fact = fragment.get_fact();
  const int64_t slice = fact.slice();
  StatusOr<pb::BlockLocation> location;
  const auto write_fragment =
      is_replay_ ? &StoreClient::write_replayed_fragment : &StoreClient::write_fragment;
  ++active_write_count_;
  for (int failure_count = 0;;) {
    location =
        co_await (store_.*write_fragment)(fragment.placement_key, slice, fragment.content,
                                          std::exchange(fragment.origin, {.policy = fragment.origin.policy}));
    if (location.ok() || absl::IsInvalidArgument(location.status())) break;
    co_await sleep_for(loop_, kStoreRetryDelay);
    if (++failure_count > kUnqueuedRetryCount) co_await wait_for_retry();
  }
  --active_write_count_;
  last_store_time_ = loop_.get_monotonic_time();
  while (!queued_retries_.empty()) start_queued_retry();
  if (location.ok()) {
    *fact.mutable_location() = std::move(*location);
  } else {
    *fragment.record.mutable_gap() = make_refusal_gap(slice, location.status());
  }
  unstored_size_ -= fragment.get_size();
  // Withheld packets already have their gaps.
  if (location.ok() || !is_withheld) publish_record(std::move(fragment.record));
  --batch.unstored_count;
  publish_stored_batches();
}

// While every write fails, one fragment at a time is retried. Each attempt is sent, encoded and perhaps
// stored.
Task<> OutputPipeline::wait_for_retry() {
  const Future<bool> is_started = queued_retries_.emplace_back(loop_);
  if (--active_write_count_ == 0) start_queued_retry();
  co_await is_started.wait_until_ready();
}

void OutputPipeline::start_queued_retry() {
  ++active_write_count_;
  queued_retries_.front().set_value(true);
  queued_retries_.pop_front();
}

void OutputPipeline::publish_stored_batches() {
  for (; !storing_.empty() && storing_.front().unstored_count == 0; storing_.pop_front()) {
    StoringBatch& batch = storing_.front();
    for (pb::Record& receipt : batch.receipts) publish_record(std::move(receipt));
    if (batch.coverage) last_item_ = publisher_.publish_coverage(*std::move(batch.coverage));
    publishing_.push_back({batch.progress, last_item_});
  }
}

LogProgress OutputPipeline::poll_progress() {
  const uint64_t acknowledged_item = publisher_.get_acknowledged_sequence();
  for (; !publishing_.empty() && publishing_.front().last_item <= acknowledged_item;
       publishing_.pop_front()) {
    acknowledged_.advance_to(publishing_.front().progress);
  }
  return acknowledged_;
}

bool OutputPipeline::is_drained() {
  poll_progress();
  return storing_.empty() && publishing_.empty();
}

Duration OutputPipeline::get_store_delay() const {
  return storing_.empty() ? 0 : loop_.get_monotonic_time() - storing_.front().submitted_at;
}

Duration OutputPipeline::get_stall_duration() const {
  return std::min(get_store_delay(), loop_.get_monotonic_time() - last_store_time_);
}

}  // namespace callcap
