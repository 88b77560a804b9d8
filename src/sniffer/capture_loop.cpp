#include "sniffer/capture_loop.h"

#include <spdlog/spdlog.h>

#include "base/time_units.h"
#include "sniffer/log_space.h"

namespace callcap {
namespace {

// A longer poll is a stall of the process, not load, unless the previous one was as long.
constexpr Duration kMaxCountedPollTime = 500 * kMillisecond;
// The same holds for a checkpoint that exceeds that time by more than its size takes at this rate.
constexpr uint64_t kMinCheckpointBytesPerSecond = 50'000'000;

// A batch is committed when both its writes have finished. If the disk or the mirror stalls, it is committed
// after kCommitTimeout, or after this time if the rings are filling.
constexpr Duration kUrgentCommitTimeout = 250 * kMillisecond;
constexpr double kUrgentRingFill = 0.25;

constexpr Duration kNextPollTimeout = 500 * kMillisecond;
constexpr Duration kNextPollCheckInterval = 25 * kMillisecond;

// Early seals get this share of the capture thread, averaged over this time.
constexpr int kMaxCompletionPercent = 10;
constexpr Duration kCompletionBurstDuration = 2 * kSecond;

// An estimate, for each stream and leg.
constexpr size_t kCheckpointBytesPerEntry = 1024;

// Admitted calls may grow the log by this factor beyond the disk budget before files are discarded.
constexpr double kDiskBudgetHeadroom = 1.25;
constexpr double kReportedTableUtilization = 0.8;
constexpr Duration kReportedPublishLag = 30 * kSecond;

Timestamp get_unread_question_time(const RecoveredLog& log) {
  const Timestamp time = log.engine.get_metadata().questions_read_until();
  return time != 0 ? time : log.published.time;
}

}  // namespace

CaptureLoop::CaptureLoop(NodeContext& context, const SnifferOptions& options, PacketSource& source,
                         StoreClient& store, Publisher& publisher, PeerInbox& inbox, CrashGuard& crash_guard,
                         RecoveredLog log)
    : context_(context),
      options_(options),
      store_(store),
      inbox_(inbox),
      crash_guard_(crash_guard),
      outbox_(context),
      directory_(context, inbox, outbox_, get_unread_question_time(log)),
      log_(context.loop, context.disk, log.engine.get_incarnation(), log.file_sizes,
           MemoryLimits(options.memory_budget).log_backlog),
      mirror_(context, log_),
      publisher_(context, store, publisher, log_, mirror_, log.published, log.live_start,
                 MemoryLimits(options.memory_budget).unstored_fragments),
      first_checkpoint_(log.file_sizes.empty() ? std::optional(log.engine.take_snapshot()) : std::nullopt),
      capture_(source, context.clock, std::move(log.engine), log.capture_start, std::move(log.drain),
               options),
      spill_(context.loop, std::move(log.spill).value_or(RingSpill(context.disk)),
             MemoryLimits(options.memory_budget).moved_packets),
      admission_controller_(options),
      published_(log.published) {
  if (!log.last_file_status.ok())
    log_.fail_current_file(log.last_file_status, std::move(log.last_file_content));
  publisher_.raise_receipt_horizon(log.receipt_horizon);
  outbox_.send_updates(std::move(log.peer_updates));
  for (BatchOutput& output : log.outputs) publisher_.submit_output(std::move(output));
}

Task<> CaptureLoop::run_capture() {
  EventLoop& loop = context_.loop;
  loop.spawn_task(monitor_disk_space());
  if (std::optional<EngineSnapshot> checkpoint = std::exchange(first_checkpoint_, std::nullopt)) {
    add_log_state(*checkpoint);
    const auto encode = [&] { return encode_checkpoint(*std::move(checkpoint)); };
    appender_.start_file(co_await run_in_worker(loop, WorkerPool::kCapture, encode));
  }
  for (Duration previous_busy_time = 0;;) {
    CaptureInput input = prepare_input();
    input.previous_busy_time = previous_busy_time;
    pb::BatchMetadata progress = save_progress();
    progress.set_pending_checkpoint_time(appender_.get_pending_checkpoint_time());
    const Timestamp input_time = load_.capture_time;
    SharedBytes encoded_batch;
    CaptureResult result = co_await run_in_worker(loop, WorkerPool::kCapture, [&] {
      const Timestamp start = loop.get_monotonic_time();
      if (has_written_batch_) crash_guard_.finish_activity();
      CaptureResult polled = update_guard_.run_poll(input, [&] {
        return crash_guard_.run_step(kLiveInputPosition, [&] { return capture_.poll_source(input); });
      });
      if (polled.batch) {
        pb::BatchMetadata& metadata = polled.batch->metadata;
        metadata.MergeFrom(progress);
        add_missing_cursors(polled.peer_updates, metadata);
        // A batch that was shortened to spare the rings counts with the size of a whole interval.
        const Duration duration =
            std::clamp(polled.time - input_time, options_.batch_interval / 5, options_.batch_interval);
        if (sum_sizes(polled.batch->payload_pieces) * options_.batch_interval / duration <
            options_.min_background_size)
          encoded_batch = encode_batch(metadata, polled.batch->payload_pieces);
      }
      polled.busy_time = loop.get_monotonic_time() - start;
      return polled;
    });
    load_.capture_time = result.time;
    load_.capture_busy_time += std::min(result.busy_time, std::max(kMaxCountedPollTime, previous_busy_time));
    previous_busy_time = result.busy_time;
    load_.ring_fill = result.ring_fill;
    load_.has_backlog = result.next_poll_time == input.now;
    load_.moved_size = result.moved_size;
    read_pauses_.add_value(input.now, result.read_pause);
    spill_polls(std::move(result.unspilled_polls));
    table_overflows_.add_events(
        load_.time, result.statistics.signaling_overflow_count - statistics_.signaling_overflow_count);
    recent_unaccounted_packets_.add_events(
        loop.get_monotonic_time(),
        result.statistics.unaccounted_packet_count - statistics_.unaccounted_packet_count);
    recent_unlinked_legs_.add_events(loop.get_monotonic_time(),
                                     result.statistics.unlinked_leg_count - statistics_.unlinked_leg_count);
    const SipInputStatistics& hep = result.statistics.input;
    recent_late_copies_.add_events(loop.get_monotonic_time(),
                                   hep.late_copy_count - statistics_.input.late_copy_count);
    recent_unlisted_copies_.add_events(
        loop.get_monotonic_time(),
        hep.unlisted_hep_packet_count - statistics_.input.unlisted_hep_packet_count);
    statistics_ = result.statistics;
    context_.clock.set_has_calls(result.may_have_calls);
    if (result.may_have_calls) last_leg_time_ = context_.clock.get_time();
    dropped_packet_count_ += result.dropped_packet_count;
    recent_drops_.add_events(loop.get_monotonic_time(), result.dropped_packet_count);
    recent_detachments_.add_events(loop.get_monotonic_time(), result.was_hook_inactive);
    outbox_.send_updates(
        make_queued_updates(std::move(result.peer_updates), result.batch_sequence, result.time), result.time);
    if (result.batch) co_await append_batch(*std::move(result.batch), std::move(encoded_batch));

    const Duration delay = result.next_poll_time - loop.get_monotonic_time();
    if (delay > 0) co_await sleep_for(loop, delay);
  }
}

CaptureInput CaptureLoop::prepare_input() {
  const Timestamp now = context_.loop.get_monotonic_time();
  CaptureInput input{.now = now,
                     .admission = update_admission(now),
                     .peer_updates = inbox_.take_updates(),
                     .committed_position = commit_batches(now),
                     .is_checkpoint_due = appender_.is_checkpoint_due(load_.capture_time),
                     .is_isolated = outbox_.is_isolated(),
                     .has_two_copies = log_.get_write_status().ok() && mirror_.has_working_mirror()};
  if (auto topology = context_.membership.get_view()->get_topology(); topology != topology_) {
    input.topology = topology_ = std::move(topology);
  }
  if (context_.recording_rules && context_.recording_rules->get_filter() != selector_filter_)
    input.selector_filter = selector_filter_ = context_.recording_rules->get_filter();
  return input;
}

// Returns the ring position of the last batch that it committed.
std::optional<std::string> CaptureLoop::commit_batches(Timestamp now) {
  const Duration timeout = load_.ring_fill > kUrgentRingFill ? kUrgentCommitTimeout : kCommitTimeout;
  std::optional<std::string> position;
  for (; !uncommitted_.empty(); uncommitted_.pop_front()) {
    UncommittedBatch& batch = uncommitted_.front();
    if (!batch.writes.is_ready()) break;
    const BatchWrites& writes = batch.writes.get_value();
    if (!writes.are_finished() && now < batch.appended_at + timeout) break;
    position = std::move(batch.ring_position);
    has_written_batch_ = true;
    if (batch.follows_spill) spill_.remove_file();
    unlogged_update_count_ += batch.peer_update_count;
    if (writes.has_durable_copy()) inbox_.commit_updates(std::exchange(unlogged_update_count_, 0));
    for (EmittedFragment& fragment : batch.output.fragments)
      fragment.origin.is_live = fragment.record.has_fragment();
    // Only a node that has the call answers a query, so one that was delivered needs no answer.
    if (batch.output.coverage && !outbox_.has_unreachable_peer())
      remove_unanswered_queries(*batch.output.coverage);
    publisher_.submit_output(std::move(batch.output));
  }
  return position;
}

Task<> CaptureLoop::wait_for_poll(Timestamp time) {
  const Timestamp deadline = context_.loop.get_monotonic_time() + kNextPollTimeout;
  while (load_.capture_time < time && context_.loop.get_monotonic_time() < deadline)
    co_await sleep_for(context_.loop, kNextPollCheckInterval);
}

Task<bool> CaptureLoop::complete_call(pb::CompletionRequest request) {
  EventLoop& loop = context_.loop;
  co_await wait_for_poll(context_.clock.get_time());
  if (load_.has_backlog || publisher_.get_deferred_range_count() > 0) co_return false;
  co_return co_await run_in_worker(loop, WorkerPool::kCapture, [&] {
    const Timestamp start = loop.get_monotonic_time();
    if (completion_budget_time_ > start + kCompletionBurstDuration) return false;
    const bool is_complete = capture_.complete_call(request);
    completion_budget_time_ = std::max(completion_budget_time_, start) +
                              (loop.get_monotonic_time() - start) * 100 / kMaxCompletionPercent;
    return is_complete;
  });
}

Task<bool> CaptureLoop::find_pending_call(uint64_t call_id_hash) {
  EventLoop& loop = context_.loop;
  co_await wait_for_poll(context_.clock.get_time());
  if (co_await run_in_worker(loop, WorkerPool::kCapture,
                             [&] { return capture_.has_unpublished_leg(call_id_hash); }))
    co_return true;
  co_return std::ranges::any_of(uncommitted_, [&](const UncommittedBatch& batch) {
    return std::ranges::any_of(batch.output.records, [&](const pb::Record& record) {
      return record.leg().call_id_hash() == call_id_hash && describes_call(record);
    });
  });
}

void CaptureLoop::spill_polls(std::vector<BufferedPoll> polls) {
  if (polls.empty()) return;
  for (UncommittedBatch& batch : uncommitted_) batch.follows_spill = false;
  spill_.append_polls(std::move(polls));
}

// Returns the admission if it has changed.
std::optional<Admission> CaptureLoop::update_admission(Timestamp now) {
  const bool has_polled = load_.capture_time != 0;
  if (!has_polled || (admission_ && now < load_.time + AdmissionController::kSampleInterval))
    return std::nullopt;
  load_.time = now;
  if (options_.cpu_budget) load_.process_cpu_time = options_.get_process_cpu_time();
  load_.observation_count = statistics_.observation_count;
  load_.shed_call_count = statistics_.shed_call_count;
  load_.local_binding_count = statistics_.local_binding_count;
  load_.fullest_table = statistics_.fullest_table;
  load_.active_call_count = statistics_.active_call_count;
  load_.engine_memory_size = statistics_.call_byte_count;
  load_.log_size = log_.get_size();
  load_.publish_lag = load_.capture_time - published_.time;
  load_.deferred_range_count = publisher_.get_deferred_range_count();
  load_.is_storage_full = store_.is_storage_full();
  load_.store_load = store_.get_store_load();
  const Admission admission = admission_controller_.update_admission(load_);
  return std::exchange(admission_, admission) == admission ? std::nullopt : admission_;
}

pb::BatchMetadata CaptureLoop::save_progress() {
  published_ = publisher_.poll_progress();
  pb::BatchMetadata metadata;
  *metadata.mutable_published() = to_proto(published_);
  metadata.set_receipt_horizon(publisher_.get_receipt_horizon());
  directory_.get_router().report_progress(published_.time, last_leg_time_);
  metadata.set_questions_read_until(directory_.get_router().get_read_until());
  outbox_.save_cursors(metadata);
  return metadata;
}

Task<> CaptureLoop::append_batch(CapturedBatch batch, SharedBytes encoded_batch) {
  const Future<BatchWrites> writes(context_.loop);
  uncommitted_.push_back({writes, context_.loop.get_monotonic_time(), batch.metadata.ring_position(),
                          batch.peer_update_count, std::exchange(batch.output, {}), !batch.is_buffered});
  const bool needs_checkpoint = batch.needs_checkpoint;
  co_await wait_for_encoding();
  last_writes_ = writes;
  context_.loop.spawn_task(write_batch(std::move(batch), std::move(encoded_batch), writes));
  if (needs_checkpoint) co_await save_checkpoint();
}

Task<> CaptureLoop::wait_for_encoding() {
  if (last_writes_) co_await last_writes_->wait_until_ready();
}

Task<> CaptureLoop::write_batch(CapturedBatch batch, SharedBytes encoded_batch, Future<BatchWrites> writes) {
  if (encoded_batch.empty()) {
    encoded_batch = co_await run_in_worker(context_.loop, WorkerPool::kBatches, [&] {
      return encode_batch(batch.metadata, batch.payload_pieces);
    });
  }
  writes.set_value(appender_.write_batch(batch.metadata, std::move(encoded_batch), batch.is_deferrable));
  // Files are removed after a batch that records the progress, so that a restart does not look for them.
  uint64_t size_limit = options_.disk_budget * kDiskBudgetHeadroom;
  if (load_.is_storage_full) {
    const uint64_t disk_size = log_.get_disk_size();
    const uint64_t excess = disk_size - std::min(disk_size, get_log_limit_for_full_storage(disk_space_));
    size_limit = std::min(size_limit, log_.get_size() - std::min(excess, log_.get_size()));
  }
  log_.remove_files(batch.metadata.published().time(), size_limit, context_.name);
}

template <typename Job>
Task<std::invoke_result_t<Job>> CaptureLoop::run_while_draining(Job job) {
  EventLoop& loop = context_.loop;
  const auto result = start_task(loop, run_in_worker(loop, WorkerPool::kCapture, std::move(job)));
  while (!co_await result.wait_until_ready(RingDrain::kInterval)) {
    const std::optional<std::string> position = commit_batches(loop.get_monotonic_time());
    spill_polls(co_await run_in_worker(
        loop, WorkerPool::kRings, [&] { return capture_.drain_rings(loop.get_monotonic_time(), position); }));
  }
  co_return std::move(result.get_value());
}

Task<> CaptureLoop::save_checkpoint() {
  const Timestamp start = context_.loop.get_monotonic_time();
  EngineSnapshot checkpoint = co_await run_while_draining([this] {
    return crash_guard_.run_step(kLiveInputPosition, [this] { return capture_.take_snapshot(); });
  });
  add_log_state(checkpoint);
  const size_t estimated_size =
      kCheckpointBytesPerEntry * (statistics_.active_stream_count + statistics_.leg_count);
  if (std::max(estimated_size, appender_.get_checkpoint_size()) >= options_.min_background_size) {
    appender_.start_overlap(std::move(checkpoint));
  } else {
    co_await wait_for_encoding();
    appender_.start_file(
        co_await run_while_draining([&] { return encode_checkpoint(std::move(checkpoint)); }));
  }

  const Timestamp end = context_.loop.get_monotonic_time();
  checkpoint_duration_ = end - start;
  const Duration max_duration =
      kMaxCountedPollTime + appender_.get_checkpoint_size() * kSecond / kMinCheckpointBytesPerSecond;
  const double interval = std::max(end - std::exchange(checkpoint_time_, end), kSliceDuration);
  load_.checkpoint_share = std::min(checkpoint_duration_, max_duration) / interval;
}

void CaptureLoop::add_log_state(EngineSnapshot& checkpoint) {
  checkpoint.metadata.MergeFrom(save_progress());
  outbox_.save_updates(*checkpoint.metadata.mutable_checkpoint());
}

Task<> CaptureLoop::monitor_disk_space() {
  while (true) {
    const StatusOr<DiskSpace> space = co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                                             [this] { return context_.disk.get_space(); });
    if (space.ok()) {
      disk_space_ = *space;
      const uint64_t limit = get_local_log_limit(disk_space_, log_.get_disk_size());
      log_.set_disk_limit(limit);
      load_.free_disk_size = limit - std::min(limit, log_.get_disk_size());
    }
    co_await sleep_for(context_.loop, kDiskSpaceInterval);
  }
}

void CaptureLoop::report_status(pb::NodeStatus& status) const {
  report_metrics(status);
  mirror_.report_status(status);
  outbox_.report_status(status);
  if (!has_written_batch_) {
    status.set_is_ready(false);
    raise_alert(status, "node_starting", "the sniffer has not yet written a batch");
  }
  if (const uint64_t count = recent_drops_.get_count(context_.loop.get_monotonic_time()))
    raise_alert(status, "packets_dropped", fmt::format("{} packets did not fit in the capture rings", count));
  if (recent_detachments_.get_count(context_.loop.get_monotonic_time()) > 0)
    raise_alert(status, "hook_inactive", "the capture hook was detached or behind an XDP or tc program");
  if (const uint64_t count = recent_unaccounted_packets_.get_count(context_.loop.get_monotonic_time())) {
    raise_alert(
        status, "packets_unaccounted",
        fmt::format("{} packets were neither stored nor recorded as missing, so their slices are gaps",
                    count));
  }
  if (const uint64_t count = recent_unlinked_legs_.get_count(context_.loop.get_monotonic_time())) {
    raise_alert(
        status, "unlinked_legs",
        fmt::format(
            "{} legs of a B2BUA on this node have no proven parent; have it send X-CID, or set --link-header",
            count));
  }
  if (const uint64_t count = recent_late_copies_.get_count(context_.loop.get_monotonic_time()))
    raise_alert(status, "hep_late", fmt::format("{} HEP copies were late or had a wrong timestamp", count));
  if (const uint64_t count = recent_unlisted_copies_.get_count(context_.loop.get_monotonic_time()))
    raise_alert(status, "hep_unlisted_sender",
                fmt::format("{} HEP packets from hosts outside hep-sender were ignored", count));
  if (const uint64_t count = statistics_.unbound_stream_count)
    raise_alert(status, "unbound_rtp",
                fmt::format("this machine sends {} RTP streams that no signaling names", count));
  if (!log_.get_write_status().ok()) {
    raise_alert(status, "log_write_failed",
                "cannot write the capture log: " + get_message(log_.get_write_status()));
  }
  if (context_.clock.get_time() - published_.time > kReportedPublishLag) {
    raise_alert(status, "publish_lag",
                fmt::format("packets since {} are not yet stored and indexed", format_time(published_.time)));
  }
  if (const TableUse& use = statistics_.fullest_table; use.get_utilization() > kReportedTableUtilization) {
    raise_alert(status, "table_full",
                fmt::format("{} is at {:.0f}% of the size at which it admits no new call", use.get_name(),
                            100 * use.get_utilization()));
  } else if (table_overflows_.get_count(load_.time) > 0) {
    raise_alert(status, "table_full",
                "signaling was lost, because the table of legs, IP fragments or TCP connections was full");
  }
  if (admission_ && (admission_->level < 1 || statistics_.active_call_count >= admission_->call_limit)) {
    raise_alert(status, "shedding_calls", "shedding new calls: " + admission_->reason);
  }
}

void CaptureLoop::report_metrics(pb::NodeStatus& status) const {
  const auto add = [&](const char* name, const char* help, double value) {
    add_metric(status, fmt::format("sniffer_{}", name), help, value);
  };
  add("observations_total", "Packets read from the rings.", statistics_.observation_count);
  add("observed_bytes_total", "Bytes of the packets read from the rings.", statistics_.observed_byte_count);
  add("dropped_packets_total", "Packets that did not fit in the rings.", dropped_packet_count_);
  add("malformed_packets_total", "Packets that could not be parsed.", statistics_.malformed_packet_count);
  add("undecoded_packets_total", "Packets in an encrypted or unknown tunnel.",
      statistics_.undecoded_packet_count);
  add("late_hep_copies_total", "HEP copies that were late or had a wrong timestamp.",
      statistics_.input.late_copy_count);
  add("missing_hep_copies_total", "TLS records of a HEP sender that had no copy.",
      statistics_.input.missing_copy_count);
  add("unlisted_hep_packets_total", "HEP packets from hosts outside hep-sender.",
      statistics_.input.unlisted_hep_packet_count);
  add("discarded_packets_total", "Packets that belong to no call.", statistics_.discarded_packet_count);
  add("ambiguous_packets_total", "Packets withheld as undecidable.", statistics_.ambiguous_packet_count);
  add("unaccounted_packets_total", "Packets that failed the conservation check.",
      statistics_.unaccounted_packet_count);
  add("admitted_calls_total", "Calls admitted for capture.", statistics_.admitted_call_count);
  add("unlinked_legs_total", "Legs that have a gap because their parent is not proven.",
      statistics_.unlinked_leg_count);
  add("shed_calls_total", "Calls marked as not captured.", statistics_.shed_call_count);
  add("skipped_packets_total", "Signaling packets of shed calls that were not logged.",
      statistics_.skipped_packet_count);
  add("active_calls", "Admitted calls in progress.", statistics_.active_call_count);
  add("active_streams", "Media streams in progress.", statistics_.active_stream_count);
  add("admission_level", "Share of new calls that is admitted.", admission_ ? admission_->level : 1);
  add("ring_fill", "Unreleased share of the fuller of the signaling and media rings.", load_.ring_fill);
  add("moved_bytes", "Packet bytes that have left the rings and wait for the engine.", load_.moved_size);
  add("buffered_bytes", "Packet bytes that wait for the end of their slice.",
      statistics_.buffered_byte_count);
  add("unstored_bytes", "Fragment bytes that wait for a store node.", publisher_.get_unstored_size());
  add("store_utilization", "Share of the time that this node's encoders need for live fragments.",
      load_.store_load.utilization);
  add("log_bytes", "Size of the retained capture log.", log_.get_size());
  add("checkpoint_bytes", "Size of the call state in the latest checkpoint.",
      appender_.get_checkpoint_size());
  add("checkpoint_seconds", "Time for which the latest checkpoint stopped the engine.",
      to_seconds(checkpoint_duration_));
  add("read_pause_seconds", "Longest time in the last minute in which the engine read no ring.",
      to_seconds(read_pauses_.get_maximum()));
  add("log_backlog_bytes", "Capture log bytes that wait for the local disk.", log_.get_backlog_size());
  add("log_written_bytes_total", "Bytes appended to the capture log.", appender_.get_written_size());
  add("publish_lag_seconds", "Age of the end of the coverage that the index has acknowledged.",
      to_seconds(context_.clock.get_time() - published_.time));
}

}  // namespace callcap
