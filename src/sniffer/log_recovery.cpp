#include "sniffer/log_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "sniffer/local_log.h"
#include "sniffer/mirror_tail.h"
#include "sniffer/peer_outbox.h"

namespace callcap {
namespace {

// Nodes that lost power together do not start at the same time. Packets wait in memory for this long.
constexpr Duration kMirrorStartTimeout = 15 * kSecond;
// For a candidate that is only slow. A replaced machine has no local log that could match a copy.
constexpr Duration kConfirmationTimeout = 2 * kSecond;
// For the mirror, if the copies of the other candidates do not continue the rings. Those can overflow
// meanwhile, but a lost state would cost the calls in progress all their further packets.
constexpr Duration kSlowMirrorTimeout = 3 * kSecond;
// A log's time is continuous, so it cannot follow a larger step of cluster time.
constexpr Duration kMaxClockStep = 2 * kSecond;

void remove_acknowledged(const pb::BatchMetadata& metadata, RecoveredLog& log) {
  log.published = from_proto(metadata.published());
  std::erase_if(log.outputs,
                [&](const BatchOutput& output) { return log.published.has_reached(output.progress); });
}

StatusOr<RecoveredLog> replay_file(BatchReader& reader, CrashGuard& crash_guard) {
  const pb::BatchMetadata& start = reader.get_checkpoint().metadata;
  const auto run_step = [&](const LogBatch& batch, const auto& step) -> decltype(step()) {
    const std::string position =
        fmt::format("{:016x}-{}", start.checkpoint().incarnation(), batch.metadata.sequence());
    if (!crash_guard.must_skip_step(position)) return crash_guard.run_step(position, step);
    spdlog::error("not replaying batch {}, at which the process crashed repeatedly", position);
    return absl::DataLossError("the process crashes at batch " + position);
  };
  ASSIGN_OR_RETURN(LoggedEngine engine, run_step(reader.get_checkpoint(), [&] {
                     return LoggedEngine::restore_checkpoint(reader.get_checkpoint());
                   }));
  RecoveredLog log{.engine = std::move(engine), .published = from_proto(start.published())};
  log.live_start = log.engine.get_progress();
  log.peer_updates.assign(start.checkpoint().peer_updates().begin(), start.checkpoint().peer_updates().end());
  log.filter_updates = log.engine.take_immediate_output().filter_updates;

  for (StatusOr<LogBatch> batch = reader.read_next(); batch.ok(); batch = reader.read_next()) {
    ASSIGN_OR_RETURN(auto outputs, run_step(*batch, [&] { return log.engine.replay_batch(*batch); }));
    auto& [immediate, output] = outputs;
    std::ranges::copy(immediate.filter_updates, std::back_inserter(log.filter_updates));
    std::ranges::move(make_queued_updates(std::move(immediate.peer_updates), batch->metadata.sequence(),
                                          batch->metadata.end_time()),
                      std::back_inserter(log.peer_updates));
    log.outputs.push_back(std::move(output));
    remove_acknowledged(batch->metadata, log);
  }
  remove_delivered_updates(log.engine.get_metadata(), log.peer_updates);
  log.receipt_horizon = log.engine.get_metadata().receipt_horizon();
  log.file_sizes[get_slice(start.end_time())] = reader.get_offset();
  return log;
}

// Opens the file with the latest readable checkpoint.
StatusOr<BatchReader> open_newest_file(Disk& disk) {
  ASSIGN_OR_RETURN(const auto logs, list_logs(disk, kLocalLogDirectory));
  const auto get_start_time = [](const BatchReader& reader) {
    return reader.get_checkpoint().metadata.end_time();
  };
  StatusOr<BatchReader> newest = absl::NotFoundError("the data directory has no readable capture log");
  for (const auto& [incarnation, files] : logs) {
    for (const int64_t slice : std::views::reverse(files)) {
      auto reader = BatchReader::open_file(disk, LogName{kLocalLogDirectory, incarnation}.get_path(slice));
      if (!reader.ok()) continue;
      if (!newest.ok() || get_start_time(*reader) > get_start_time(*newest)) newest = std::move(reader);
      break;
    }
  }
  return newest;
}

// Replaces the bytes from `offset` on. Also syncs the earlier ones, which the previous process may not have.
Status write_file_end(Disk& disk, const std::string& path, uint64_t offset, ByteView bytes) {
  ASSIGN_OR_RETURN(const auto file, disk.open_file(path, Disk::OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file->truncate_to(offset));
  if (!bytes.empty()) RETURN_IF_ERROR(file->write_at(offset, bytes));
  return file->sync_data();
}

// Adds the earlier files to `log`, and removes everything after its last replayed batch.
Status prepare_files(Disk& disk, RecoveredLog& log) {
  const LogName name{kLocalLogDirectory, log.engine.get_incarnation()};
  const auto [last_slice, last_size] = *log.file_sizes.rbegin();
  ASSIGN_OR_RETURN(auto logs, list_logs(disk, kLocalLogDirectory));
  for (const int64_t slice : logs[name.id]) {
    if (slice < last_slice) log.file_sizes[slice] = get_file_size(disk, name.get_path(slice)).value_or(0);
    if (slice > last_slice) RETURN_IF_ERROR(disk.remove_file(name.get_path(slice)));
  }
  if (log.last_file_status.ok())
    log.last_file_status = write_file_end(disk, name.get_path(last_slice), last_size, {});
  return absl::OkStatus();
}

// Replays the file of `reader` and positions `source` after it. If that fails, capture begins at `start`.
// `source` is null if the rings are new, so that no log continues them.
Task<StatusOr<RecoveredLog>> load_file(NodeContext& context, const SnifferOptions& options,
                                       std::function<StatusOr<BatchReader>()> open_reader,
                                       PacketSource* source, CaptureStart start, CrashGuard& crash_guard) {
  EventLoop& loop = context.loop;
  CO_ASSIGN_OR_RETURN(BatchReader reader, co_await run_in_worker(loop, WorkerPool::kCapture, open_reader));
  pb::BatchMetadata last_batch;
  std::optional<RingDrain> drain;
  RingSpill spill(context.disk);
  if (source) {
    last_batch =
        co_await run_in_worker(loop, WorkerPool::kCapture, [&] { return reader.peek_last_metadata(); });
    drain.emplace(*source, options, RingDrain::Mode::kWhenHalfFull, last_batch.end_time(),
                  last_batch.monotonic_offset());
    const auto seek_position = [&] { return drain->seek_position(spill, last_batch.ring_position()); };
    if (!co_await run_in_worker(loop, WorkerPool::kCapture, seek_position)) drain.reset();
  }
  const auto replay = [&]() -> Task<StatusOr<RecoveredLog>> {
    co_return co_await run_in_worker(loop, WorkerPool::kCapture,
                                     [&] { return replay_file(reader, crash_guard); });
  };
  CO_ASSIGN_OR_RETURN(RecoveredLog log,
                      co_await (drain ? drain_during(loop, *drain, &spill, replay()) : replay()));

  const pb::BatchMetadata& replayed = log.engine.get_metadata();
  if (drain && replayed.sequence() == last_batch.sequence()) {
    log.drain = std::move(drain);
    log.spill = std::move(spill);
  } else if (!source || !source->seek_position(replayed.ring_position())) {
    log.capture_start = start;
  }
  co_return log;
}

bool has_reached_tail(const StatusOr<RecoveredLog>& log, const pb::LogTail& tail) {
  return log.ok() && log->engine.get_incarnation() == tail.incarnation() &&
         log->engine.get_metadata().sequence() >= tail.log_end().sequence();
}

bool is_stale(const pb::LogTail& tail, const RecoveredLog& log) {
  const Duration tolerance = log.engine.get_incarnation() == tail.incarnation() ? kMaxMirrorLag : 0;
  return log.engine.get_metadata().end_time() > tail.log_end().time() + tolerance;
}

// Replays the mirror's last file, whose first `local_size` bytes are on the local disk. The rest is written
// only if the copy is current, so that a stale copy never becomes the local log.
Task<StatusOr<RecoveredLog>> load_mirror_copy(NodeContext& context, const SnifferOptions& options,
                                              const MirrorTail& mirror, uint64_t local_size,
                                              PacketSource* source, CaptureStart start,
                                              CrashGuard& crash_guard) {
  const int64_t slice = mirror.tail.file_slice();
  const std::string path = LogName{kLocalLogDirectory, mirror.tail.incarnation()}.get_path(slice);
  Bytes download = co_await run_in_worker(context.loop, WorkerPool::kLog, [&] {
    const SharedBytes prefix = read_log_range(context.disk, path, 0, local_size).value_or(SharedBytes());
    return Bytes(prefix.data(), prefix.data() + prefix.size());
  });
  const size_t prefix_size = download.size();
  CO_RETURN_IF_ERROR(co_await download_mirror_tail(context, mirror, download));
  const SharedBytes content(std::move(download));
  StatusOr<RecoveredLog> log = co_await load_file(
      context, options, [&] { return BatchReader::open_content(content); }, source, start, crash_guard);
  if (!has_reached_tail(log, mirror.tail))
    co_return absl::DataLossError("the copy on " + mirror.node + " is incomplete");
  if (log->capture_start) {
    CO_RETURN_IF_ERROR(mirror.confirmation);
    // The rings were released for batches that the copy lacks.
    if (source && !mirror.matches_local_log)
      co_return absl::FailedPreconditionError("the copy on " + mirror.node + " is stale");
  }
  log->last_file_status = co_await run_in_worker(context.loop, WorkerPool::kLog, [&] {
    return write_file_end(context.disk, path, prefix_size, content.get_view().subspan(prefix_size));
  });
  if (!log->last_file_status.ok())
    log->last_file_content = content.get_subrange(0, log->file_sizes.rbegin()->second);
  co_return log;
}

// Returns `local_log` or the copy on `mirror`, whichever is current. A failure leaves `local_log` unchanged.
Task<StatusOr<RecoveredLog>> load_newer_copy(NodeContext& context, const SnifferOptions& options,
                                             StatusOr<RecoveredLog>& local_log,
                                             const StatusOr<MirrorTail>& mirror, PacketSource* source,
                                             CaptureStart start, CrashGuard& crash_guard) {
  CO_RETURN_IF_ERROR(mirror.status());
  if (local_log.ok() && is_stale(mirror->tail, *local_log)) {
    co_return absl::FailedPreconditionError("the copy on " + mirror->node + " is stale");
  }
  const bool is_local_log_newest = has_reached_tail(local_log, mirror->tail);
  if (is_local_log_newest || !source) CO_RETURN_IF_ERROR(mirror->confirmation);
  if (is_local_log_newest) co_return std::move(local_log);

  const bool has_prefix = local_log.ok() && local_log->engine.get_incarnation() == mirror->tail.incarnation();
  const uint64_t local_size = has_prefix && local_log->file_sizes.contains(mirror->tail.file_slice())
                                  ? local_log->file_sizes.at(mirror->tail.file_slice())
                                  : 0;
  co_return co_await load_mirror_copy(context, options, *mirror, local_size, source, start, crash_guard);
}

// Fails unless the rings or the mirrors show that the result is the last state of the previous process. A
// state that lacks acknowledged peer updates could attribute packets to the wrong call.
Task<StatusOr<RecoveredLog>> load_current_log(NodeContext& context, const SnifferOptions& options,
                                              PacketSource* source, CaptureStart start,
                                              CrashGuard& crash_guard) {
  StatusOr<RecoveredLog> log = co_await load_file(
      context, options, [&] { return open_newest_file(context.disk); }, source, start, crash_guard);
  if (log.ok() && !log->capture_start) co_return log;

  // A standalone node has no peers, and its index is on the same disk as its log.
  if (context.is_standalone) co_return log;
  // The candidates do not know a new node yet, and would be suspected for refusing it.
  if (context.membership.is_new_node()) co_return absl::NotFoundError("the node is new");
  const Timestamp local_end = log.ok() ? log->engine.get_metadata().end_time() : 0;
  const bool can_wait = start.get_cluster_time() - local_end <= kMaxPeerUpdateAge;
  // Earlier rings fill meanwhile, and can confirm a copy themselves.
  const Duration timeout = source ? 0 : can_wait ? kMirrorStartTimeout : kConfirmationTimeout;
  const StatusOr<MirrorTail> mirror = co_await find_mirror_tail(context, local_end, timeout);
  StatusOr<RecoveredLog> current =
      co_await load_newer_copy(context, options, log, mirror, source, start, crash_guard);
  if (current.ok() || !source || !lacks_answers(mirror)) co_return current;

  const StatusOr<MirrorTail> slow_mirror = co_await find_mirror_tail(context, local_end, kSlowMirrorTimeout);
  if (mirror.ok() && slow_mirror.ok() && slow_mirror->node == mirror->node && !slow_mirror->confirmation.ok())
    co_return current;
  co_return co_await load_newer_copy(context, options, log, slow_mirror, source, start, crash_guard);
}

Status check_continuity(const NodeContext& context, const RecoveredLog& log, const CaptureStart& start) {
  if (!log.engine.belongs_to(context.name, context.hash_key)) {
    return absl::FailedPreconditionError("the log was written under another node name or other credentials");
  }
  const pb::BatchMetadata& last = log.engine.get_metadata();
  const Duration downtime = start.get_cluster_time() - last.end_time();
  if (downtime > kMaxPeerUpdateAge) {
    return absl::FailedPreconditionError("the log is too old: it ends at " + format_time(last.end_time()));
  }
  const Duration clock_step =
      log.capture_start ? -downtime : std::abs(start.monotonic_offset - last.monotonic_offset());
  if (clock_step > kMaxClockStep) {
    return absl::FailedPreconditionError(
        fmt::format("cluster time stepped by {} ms", clock_step / kMillisecond));
  }
  return absl::OkStatus();
}

EngineOptions make_engine_options(const NodeContext& context, const SnifferOptions& options) {
  return {.node = context.name,
          .hash_key = context.hash_key,
          .linking = options.linking,
          .input = options.input,
          .memory_limit = MemoryLimits(options.memory_budget).engine,
          .leg_memory_limit = MemoryLimits(options.memory_budget).legs};
}

Task<StatusOr<RecoveredLog>> resume_log(NodeContext& context, const SnifferOptions& options,
                                        PacketSource* source, CaptureStart start, CrashGuard& crash_guard) {
  co_await run_in_worker(context.loop, WorkerPool::kCapture, [&] { crash_guard.start_activity(); });
  if (crash_guard.get_crash_count(kLiveInputPosition) >= 2 * CrashGuard::kMaxCrashCount)
    co_return absl::DataLossError("the process crashes on the logged state even without the rings' packets");
  CO_ASSIGN_OR_RETURN(RecoveredLog log,
                      co_await load_current_log(context, options, source, start, crash_guard));
  CO_RETURN_IF_ERROR(check_continuity(context, log, start));
  CO_RETURN_IF_ERROR(co_await run_in_worker(context.loop, WorkerPool::kLog,
                                            [&] { return prepare_files(context.disk, log); }));
  Engine& engine = log.engine.get_engine();
  engine.update_options(make_engine_options(context, options));
  if (!log.capture_start && crash_guard.must_skip_step(kLiveInputPosition)) {
    spdlog::error("discarding the packets in the rings, at which the process crashed repeatedly");
    log.capture_start = {start.monotonic_time, log.engine.get_metadata().monotonic_offset()};
  }
  if (log.capture_start) {
    const TimeRange downtime{log.engine.get_metadata().end_time(), log.capture_start->get_cluster_time()};
    spdlog::warn("the rings no longer hold the packets after {}", format_time(downtime.start));
    engine.add_capture_loss({CaptureLoss::Scope::kNodeDown, downtime});
  }
  co_return log;
}

RecoveredLog create_log(NodeContext& context, const SnifferOptions& options, const PacketSource& source,
                        const CaptureStart& start) {
  pb::BatchMetadata metadata;
  metadata.set_end_time(start.get_cluster_time());
  EngineOptions engine_options = make_engine_options(context, options);
  engine_options.incarnation = context.loop.generate_random();
  engine_options.state_start = start.get_cluster_time();
  engine_options.interfaces = source.get_interfaces();
  LoggedEngine engine(engine_options, context.membership.get_view()->get_topology(), std::move(metadata));
  const LogProgress progress = engine.get_progress();
  return {.engine = std::move(engine), .published = progress, .live_start = progress, .capture_start = start};
}

}  // namespace

Task<RecoveredLog> recover_log(NodeContext& context, const SnifferOptions& options, PacketSource& source,
                               CrashGuard& crash_guard) {
  EventLoop& loop = context.loop;
  const Timestamp process_start = loop.get_monotonic_time();
  // Packets from before this process may also be in another copy of the previous log.
  const CaptureStart start{std::max(process_start, source.get_start_time()),
                           context.clock.get_monotonic_offset()};

  std::optional<RingDrain> drain;
  if (source.get_start_time() >= options.process_start_time)
    drain.emplace(source, options, RingDrain::Mode::kAlways, start.get_cluster_time(),
                  start.monotonic_offset);
  Task<StatusOr<RecoveredLog>> resumption =
      resume_log(context, options, drain ? nullptr : &source, start, crash_guard);
  StatusOr<RecoveredLog> log =
      co_await (drain ? drain_during(loop, *drain, nullptr, std::move(resumption)) : std::move(resumption));
  if (log.ok()) {
    spdlog::info("resumed the capture log in {} ms",
                 (loop.get_monotonic_time() - process_start) / kMillisecond);
  } else {
    spdlog::info("starting a new capture log: {}", get_message(log.status()));
    log = create_log(context, options, source, start);
  }
  if (drain) log->drain = std::move(drain);
  co_await run_in_worker(loop, WorkerPool::kCapture, [&] {
    source.update_filters(log->filter_updates);
    // Only an engine that continues the rings derives the previous process's shed filters again.
    if (!source.remove_stale_filters() || !log->capture_start) return;
    const Timestamp end = std::min(loop.get_monotonic_time() + 1, process_start + kShedFilterLifetime);
    log->engine.get_engine().add_capture_loss(
        {CaptureLoss::Scope::kMedia,
         {log->capture_start->get_cluster_time(), end + log->capture_start->monotonic_offset}});
  });
  co_return *std::move(log);
}

}  // namespace callcap
