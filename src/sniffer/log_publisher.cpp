#include "sniffer/log_publisher.h"

#include <spdlog/spdlog.h>

namespace callcap {
namespace {

constexpr Duration kMaxStallDuration = 12 * kSecond;
// While the stores make progress, output waits longer, because a replay stores shared payloads twice.
constexpr Duration kMaxStoreDelay = 40 * kSecond;
// Far below the timeout after which the index seals the calls of a node without coverage.
constexpr Duration kMinReportedLag = 20 * kSecond;
constexpr Duration kAcknowledgementPollInterval = 100 * kMillisecond;
constexpr size_t kMaxPublisherBacklog = size_t{128} << 20;

LogProgress get_later_progress(LogProgress left, const LogProgress& right) {
  left.advance_to(right);
  return left;
}

}  // namespace

LogPublisher::LogPublisher(NodeContext& context, StoreClient& store, Publisher& publisher, LocalLog& log,
                           MirrorSender& mirror, LogProgress published, LogProgress live_start,
                           size_t memory_limit)
    : context_(context),
      store_(store),
      publisher_(publisher),
      log_(log),
      mirror_(mirror),
      memory_limit_(memory_limit),
      received_(get_later_progress(published, live_start)),
      pipeline_(context.loop, store, publisher, received_, context.recording_rules) {
  if (!published.has_reached(live_start)) {
    // The restored engine reports the earlier packets of a later binding as a gap.
    deferred_ranges_.push_back(
        {.start = published, .end = live_start, .max_receipt_horizon = live_start.time});
  }
}

void LogPublisher::submit_output(BatchOutput output) {
  const LogProgress progress = output.progress;
  if (output.coverage) report_unstored_range(*output.coverage);
  if (has_capacity()) {
    is_deferring_ = false;
    withhold_receipts(output);
    withhold_coverage(output);
    pipeline_.submit_output(std::move(output));
  } else {
    defer_output(std::move(output));
  }
  received_.advance_to(progress);
  if (is_replaying_ || deferred_ranges_.empty()) return;
  // Once a later slice is emitted, the log holds every batch that the replay needs. The replay's coverage and
  // receipts must also follow the part of the range's output that was not deferred.
  const LogProgress& end = deferred_ranges_.front().end;
  if (received_.time > end.time && pipeline_.poll_progress().sequence >= end.sequence) {
    context_.loop.spawn_task(replay_first_range());
  }
}

// Without this, the index cannot tell a node that waits for the stores from one that has failed.
void LogPublisher::report_unstored_range(const pb::Coverage& coverage) {
  live_coverage_start_ = std::min(live_coverage_start_, coverage.range().start());
  const Timestamp start = std::max(live_coverage_start_, poll_progress().time);
  if (coverage.range().start() < start + kMinReportedLag) return;
  pb::Coverage report = coverage;
  report.mutable_range()->set_start(start);
  publisher_.report_unstored_range(std::move(report));
}

// A range extends to its last dropped fragment, so it can end after a later range.
Timestamp LogPublisher::get_deferred_end() const {
  Timestamp end = 0;
  for (const DeferredRange& range : deferred_ranges_) end = std::max(end, range.end.time);
  return end;
}

// A receipt makes a mirror's coverage count for media that only the replay of a deferred range will store.
void LogPublisher::withhold_receipts(BatchOutput& output) {
  if (deferred_ranges_.empty() || deferred_ranges_.back().is_replayed) return;
  DeferredRange& range = deferred_ranges_.back();
  for (pb::Record& receipt : std::exchange(output.receipts, {})) {
    // Media can precede the binding, whose start is the time of the receipt.
    const bool overlaps_range = receipt.time() < get_deferred_end() + kSliceDuration;
    (overlaps_range ? range.later_receipts : output.receipts).push_back(std::move(receipt));
  }
}

// Coverage can trail its fragments by several slices, and those may have been dropped.
void LogPublisher::withhold_coverage(BatchOutput& output) const {
  if (deferred_ranges_.empty() || !output.coverage) return;
  pb::TimeRange& range = *output.coverage->mutable_range();
  range.set_start(std::max(range.start(), get_deferred_end()));
  if (range.start() >= range.end()) output.coverage.reset();
}

// Until they are acknowledged, `range` holds back the progress, so that a restart derives them again.
Task<> LogPublisher::publish_withheld_receipts(DeferredRange& range) {
  range.is_replayed = true;
  if (range.later_receipts.empty()) co_return;
  pipeline_.submit_output({.receipts = std::move(range.later_receipts)});
  const uint64_t sequence = received_.sequence;
  while (pipeline_.poll_progress().sequence <= sequence)
    co_await sleep_for(context_.loop, kAcknowledgementPollInterval);
}

bool LogPublisher::has_capacity() const {
  // Output that the local log could not give again stays in memory for as long as it fits.
  const bool is_stalled =
      (pipeline_.get_stall_duration() > kMaxStallDuration || pipeline_.get_store_delay() > kMaxStoreDelay) &&
      log_.get_write_status().ok();
  return !is_stalled && pipeline_.get_unstored_size() < memory_limit_ &&
         publisher_.get_backlog_size() < kMaxPublisherBacklog;
}

void LogPublisher::defer_output(BatchOutput output) {
  if (!std::exchange(is_deferring_, true)) {
    spdlog::warn("the stores or the index are not keeping up: output after {} stays in the capture log",
                 format_time(received_.time));
    deferred_ranges_.push_back({received_, received_, LogReplay::Records::kReceiptsOnly});
  }
  DeferredRange& range = deferred_ranges_.back();
  range.end.advance_to(output.progress);
  // A late binding releases packets of slices that are already covered. The replay could not give those from
  // before the range again, and would give the others only after their coverage.
  const Timestamp retained_until =
      pipeline_.get_unstored_size() < memory_limit_ ? received_.time : range.start.time;
  std::erase_if(output.fragments, [&](const EmittedFragment& fragment) {
    const int64_t slice = fragment.record.fragment().slice();
    if (slice < get_slice(retained_until)) return false;
    range.end.time = std::max(range.end.time, get_slice_start(slice + 1));
    return true;
  });
  if (!output.fragments.empty()) pipeline_.submit_output({.fragments = std::move(output.fragments)});

  if (publisher_.get_backlog_size() >= kMaxPublisherBacklog) {
    range.records = LogReplay::Records::kAll;
    return;
  }
  // While only the stores are stalled, lookups must still find new and shed calls.
  for (pb::Record& record : output.records) pipeline_.publish_record(std::move(record));
}

Task<> LogPublisher::replay_first_range() {
  is_replaying_ = true;
  co_await log_.wait_for_pending_writes();
  const DeferredRange range = deferred_ranges_.front();
  replay_.emplace(context_, store_, publisher_, log_.get_name(), log_.get_file_slices(), range.start);
  if (co_await replay_->publish_until(range.end, range.records)) {
    spdlog::info("published {} to {} from the capture log", format_time(range.start.time),
                 format_time(range.end.time));
  } else {
    spdlog::error("part of the capture log between {} and {} is unreadable", format_time(range.start.time),
                  format_time(range.end.time));
    mirror_.request_takeover(range.end.time);
  }
  pipeline_.raise_receipt_horizon(std::min(replay_->get_receipt_horizon(), range.max_receipt_horizon));
  co_await publish_withheld_receipts(deferred_ranges_.front());
  replay_.reset();
  deferred_ranges_.pop_front();
  is_replaying_ = false;
}

LogProgress LogPublisher::poll_progress() {
  LogProgress progress = pipeline_.poll_progress();
  if (!deferred_ranges_.empty()) {
    progress.limit_to(replay_ ? replay_->poll_progress() : deferred_ranges_.front().start);
  }
  return progress;
}

}  // namespace callcap
