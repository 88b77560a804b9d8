#include "sniffer/mirror_sender.h"

#include <spdlog/spdlog.h>

#include "cluster/maintenance.h"
#include "fragment/fragment.h"
#include "sniffer/mirror_placement.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// Also bounds the memory of unacknowledged chunks.
constexpr Duration kWriteTimeout = 2 * kSecond;
// The mirror answers after this time even if its disk is stalled, so that only its link can cause a timeout.
constexpr Duration kSyncTimeout = 1400 * kMillisecond;
constexpr Duration kMinSessionInterval = 250 * kMillisecond;
// Each session copies the log again, so the interval between their starts doubles while they fail early.
constexpr Duration kMaxRestartInterval = 16 * kSecond;
// A mirror that failed is the last choice for this long. A slow or full disk is likely to stay so.
constexpr Duration kRestartPenalty = 10 * kSecond;
constexpr Duration kFailurePenalty = 10 * kMinute;
// Retained files are copied at no more than 100 MiB/s, because the links also carry voice.
constexpr size_t kCopyChunkSize = size_t{2} << 20;
constexpr Duration kCopyChunkInterval = 20 * kMillisecond;
// A larger chunk is sent in pieces, so that the time and size limits of one write do not apply to all of it.
// An input batch must not wait for acknowledgements as a checkpoint may, because the next one follows soon.
constexpr size_t kMaxWholeCheckpointSize = size_t{4} << 20;
constexpr size_t kMaxWholeBatchSize = size_t{64} << 20;
// Of the batches that wait for those pieces.
constexpr size_t kMaxWaitingSize = size_t{512} << 20;
// A successor must keep up for this long before it replaces a mirror that is not slow.
constexpr Duration kSuccessorTrialDuration = 3 * kSliceDuration;
// If the owner's own link is the cause, every mirror is slow. The interval between replacements then doubles.
constexpr Duration kMinReplacementInterval = kSecond;
constexpr Duration kMaxReplacementInterval = 5 * kMinute;
// A mirror that has kept up for this long is not replaced for an earlier lag. A candidate whose disk is slow
// too refuses at once, so a stalled mirror's successors are tried at this interval.
constexpr Duration kRecentLagDuration = 2 * kSecond;

bool needs_pieces(const LogChunk& chunk) {
  return chunk.bytes.size() > (chunk.offset == 0 ? kMaxWholeCheckpointSize : kMaxWholeBatchSize);
}

Task<> forward_result(auto write, Future<bool> is_synced) { is_synced.set_value((co_await write).is_synced); }

}  // namespace

Future<bool> MirrorSender::send_batch(const LogChunk& chunk, const pb::BatchMetadata& metadata) {
  published_ = from_proto(metadata.published());
  log_end_ = {metadata.sequence(), metadata.end_time()};
  update_sessions(chunk);
  return start_task(context_.loop, successor_ ? write_to_both_sessions(chunk) : write_batch(session_, chunk));
}

void MirrorSender::send_next_file_chunk(const LogChunk& chunk) {
  for (const std::shared_ptr<Session>& session : std::array{session_, successor_}) {
    if (!session || !session->current_since) continue;
    NextFile& file = session->next_file;
    if (chunk.offset == 0) file = {.slice = chunk.file_slice, .is_sending = file.is_sending};
    if (file.slice != chunk.file_slice) continue;
    file.chunks.push_back(chunk);
    if (!std::exchange(file.is_sending, true)) context_.loop.spawn_task(send_next_file(session));
  }
}

size_t MirrorSender::get_next_file_backlog() const {
  if (!session_ || session_->is_stalled) return 0;
  size_t size = 0;
  for (const LogChunk& chunk : session_->next_file.chunks) size += chunk.bytes.size();
  return size > session_->background_window.get_size() ? size : 0;
}

Task<> MirrorSender::send_next_file(std::shared_ptr<Session> session) {
  NextFile& file = session->next_file;
  // The chunks that are added together share a round.
  co_await sleep_for(context_.loop, 0);
  while (!file.chunks.empty() && is_open(*session))
    co_await write_round(session, file.chunks, session->background_window);
  file.is_sending = false;
}

bool MirrorSender::is_slow(const Session& session) const {
  return session.lag.is_slow(context_.loop.get_monotonic_time());
}

bool MirrorSender::must_be_replaced(const Session& session) const {
  return session.lag.has_lagged_since(context_.loop.get_monotonic_time() - kRecentLagDuration) ||
         is_in_maintenance(context_, session.node) ||
         (!is_in_pool(session.node) && std::ranges::count(list_usable_mirrors(), session.node) == 0);
}

bool MirrorSender::is_in_pool(const std::string& node) const {
  return context_.membership.get_view()->get_store_pool(context_.name).contains_node(node);
}

void MirrorSender::update_sessions(const LogChunk& next_chunk) {
  if (successor_ && is_slow(*successor_)) {
    spdlog::warn("keeping mirror {}: {} is too slow", session_->node, successor_->node);
    end_session(*successor_, kFailurePenalty);
  }
  if (successor_ && successor_->has_kept_up) {
    if (is_slow(*session_)) {
      spdlog::warn("replacing mirror {}: it is too slow", session_->node);
      end_session(*session_, kFailurePenalty);
    } else if (must_be_replaced(*session_) ||
               context_.loop.get_monotonic_time() >= *successor_->current_since + kSuccessorTrialDuration) {
      session_ = std::exchange(successor_, nullptr);
    }
  }
  if (!session_) {
    if (context_.loop.get_monotonic_time() >= next_restart_time_) start_session(session_, next_chunk);
  } else if (!successor_) {
    start_successor(next_chunk);
  }
}

void MirrorSender::start_successor(const LogChunk& next_chunk) {
  const Timestamp now = context_.loop.get_monotonic_time();
  if (now < next_session_time_) return;
  if (must_be_replaced(*session_)) {
    const Timestamp previous_time = next_replacement_time_ - replacement_interval_;
    if (now < next_replacement_time_ && !(session_->is_stalled && now >= previous_time + kRecentLagDuration))
      return;
    const bool is_repeated = now < next_replacement_time_ + kMinute;
    // An attempt within the interval does not extend it.
    if (now >= next_replacement_time_) {
      replacement_interval_ = std::clamp(is_repeated ? 2 * replacement_interval_ : 0, kMinReplacementInterval,
                                         kMaxReplacementInterval);
    }
    next_replacement_time_ = now + replacement_interval_;
    penalty_ends_[session_->node] = now + kFailurePenalty;
  } else if (next_chunk.offset != 0 || is_slow(*session_)) {
    // The return to the preferred mirror, which restores the even spread, waits for the start of a file.
    return;
  }
  if (choose_mirror().value_or(session_->node) != session_->node) start_session(successor_, next_chunk);
}

void MirrorSender::end_session(const Session& session, Duration penalty) {
  const Timestamp now = context_.loop.get_monotonic_time();
  penalty_ends_[session.node] = now + penalty;
  ++failure_count_;
  if (!successor_ && session.copy_generation) {
    restart_interval_ = std::clamp(now < session.start + kMaxRestartInterval ? 2 * restart_interval_ : 0,
                                   kMinSessionInterval, kMaxRestartInterval);
    next_restart_time_ = session.start + restart_interval_;
  }
  if (&session == session_.get()) session_ = successor_;
  successor_.reset();
}

Task<bool> MirrorSender::write_batch(std::shared_ptr<Session> session, LogChunk chunk) {
  if (!session) co_return false;
  if (chunk.file_slice == session->next_file.slice) session->next_file.chunks.clear();
  const Duration timeout =
      MirrorLag::kMaxAcknowledgementDelay + (chunk.is_deferrable ? kMaxWriteDeferral : 0);
  // Any mirror delays the batches that follow a large checkpoint.
  const bool is_queued = needs_pieces(chunk) || !session->queue.empty();
  const bool is_timed = !is_queued && session->current_since;
  const Future<bool> result = is_queued ? queue_batch(session, chunk) : Future<bool>(context_.loop);
  if (!is_queued) {
    session->extent = get_extent();
    context_.loop.spawn_task(forward_result(write_chunk(session, std::move(chunk), is_timed), result));
  }
  if (is_timed) {
    if (co_await result.wait_until_ready(timeout)) {
      session->has_kept_up |= result.get_value();
    } else {
      session->lag.add_overdue_acknowledgement(context_.loop.get_monotonic_time());
    }
  }
  co_await result.wait_until_ready();
  co_return result.get_value();
}

Future<bool> MirrorSender::queue_batch(const std::shared_ptr<Session>& session, LogChunk chunk) {
  const Future<bool> result(context_.loop);
  if (!session->queue.empty()) session->waiting_size += chunk.bytes.size();
  session->queue.push_back({std::move(chunk), get_extent(), result});
  if (session->waiting_size > kMaxWaitingSize && is_open(*session)) {
    spdlog::warn("replacing mirror {}: {} bytes wait for it", session->node, session->waiting_size);
    end_session(*session, kFailurePenalty);
  }
  if (session->queue.size() == 1) context_.loop.spawn_task(send_queued_batches(session));
  return result;
}

// The mirror cannot replay a batch before it has all earlier ones, so they keep their order.
Task<> MirrorSender::send_queued_batches(std::shared_ptr<Session> session) {
  while (!session->queue.empty()) {
    const QueuedBatch batch = session->queue.front();
    if (needs_pieces(batch.chunk) || !is_open(*session)) {
      batch.result.set_value(co_await write_pieces(session, batch.chunk));
      session->extent = batch.extent;
    } else {
      session->extent = batch.extent;
      context_.loop.spawn_task(forward_result(write_chunk(session, batch.chunk), batch.result));
    }
    session->queue.pop_front();
    if (!session->queue.empty()) session->waiting_size -= session->queue.front().chunk.bytes.size();
  }
}

Task<bool> MirrorSender::write_pieces(std::shared_ptr<Session> session, LogChunk chunk) {
  bool is_synced = true;
  std::deque<LogChunk> rest = {std::move(chunk)};
  while (!rest.empty() && is_open(*session))
    is_synced &= co_await write_round(session, rest, session->urgent_window);
  co_return is_synced&& is_open(*session);
}

Task<bool> MirrorSender::write_round(std::shared_ptr<Session> session, std::deque<LogChunk>& chunks,
                                     AdaptiveSizeLimit& window) {
  std::vector<Task<WriteResult>> writes;
  size_t total_size = 0;
  while (!chunks.empty() && total_size < window.get_size()) {
    LogChunk& chunk = chunks.front();
    const size_t size = std::min(
        {kCopyChunkSize, chunk.bytes.size(), round_up(window.get_size() - total_size, kDiskAlignment)});
    writes.push_back(
        write_chunk(session, {chunk.file_slice, chunk.offset, chunk.bytes.get_subrange(0, size)}));
    total_size += size;
    chunk = {chunk.file_slice, chunk.offset + size,
             chunk.bytes.get_subrange(size, chunk.bytes.size() - size)};
    if (chunk.bytes.empty()) chunks.pop_front();
  }
  WriteResult round{.is_synced = true};
  for (const WriteResult& write : co_await wait_for_all(context_.loop, std::move(writes)))
    round = {round.is_synced && write.is_synced, std::max(round.duration, write.duration)};
  if (round.duration > 0) window.add_transfer(context_.loop.get_monotonic_time(), total_size, round.duration);
  co_return round.is_synced;
}

Task<bool> MirrorSender::write_to_both_sessions(LogChunk chunk) {
  TaskGroup<bool> writes(context_.loop);
  const std::shared_ptr<Session> successor = successor_;
  writes.add_task(write_batch(session_, chunk));
  writes.add_task(write_batch(successor, chunk));
  if (*co_await writes.take_next()) co_return true;
  co_return *co_await writes.take_next();
}

void MirrorSender::request_takeover(Timestamp time) {
  unreadable_until_ = std::max(unreadable_until_, time);
  session_.reset();
  successor_.reset();
}

pb::CopyActionResponse::Action MirrorSender::get_copy_action(const pb::CopyActionRequest& request) const {
  for (const Session* session : {session_.get(), successor_.get()}) {
    if (session && session->id == request.session_id()) return pb::CopyActionResponse::KEEP;
  }
  if (request.incarnation() != log_.get_name().id ||
      get_slice_start(request.first_slice()) < unreadable_until_) {
    return pb::CopyActionResponse::TAKE_OVER;
  }
  return request.last_slice() < log_.get_files().begin()->first ? pb::CopyActionResponse::REMOVE
                                                                : pb::CopyActionResponse::KEEP;
}

std::vector<std::string> MirrorSender::list_usable_mirrors() const {
  std::vector<std::string> candidates =
      rank_mirror_candidates(*context_.membership.get_view(), context_.name, context_.failure_domain);
  std::erase_if(candidates, [&](const std::string& node) { return context_.peers.is_suspected(node); });
  if (!candidates.empty() && is_in_pool(candidates.front()))
    std::erase_if(candidates, [&](const std::string& node) { return !is_in_pool(node); });
  return candidates;
}

std::optional<std::string> MirrorSender::choose_mirror() const {
  const std::vector<std::string> candidates = list_usable_mirrors();
  if (candidates.empty()) return std::nullopt;
  const Timestamp now = context_.loop.get_monotonic_time();
  return *std::ranges::min_element(candidates, {}, [&](const std::string& node) {
    const auto penalty = penalty_ends_.find(node);
    return std::pair(is_in_maintenance(context_, node),
                     penalty == penalty_ends_.end() ? now : std::max(penalty->second, now));
  });
}

void MirrorSender::start_session(std::shared_ptr<Session>& session, const LogChunk& next_chunk) {
  const Timestamp now = context_.loop.get_monotonic_time();
  if (context_.is_standalone || now < next_session_time_) return;
  next_session_time_ = now + kMinSessionInterval;
  const std::optional<std::string> node = choose_mirror();
  if (!node) return;

  // A write that fails at once resets `session`.
  const std::shared_ptr<Session> started = session =
      std::make_shared<Session>(*node, context_.loop.generate_random(), now);
  started->extent = get_extent();
  std::map<int64_t, LocalLog::FileState> files = log_.get_files();
  for (const auto& [chunk, result] : log_.get_pending_writes()) {
    if (chunk.file_slice == next_chunk.file_slice && chunk.offset == next_chunk.offset) break;
    if (const auto file = files.find(chunk.file_slice); file != files.end())
      file->second.unwritten_chunks.push_back(chunk);
  }
  context_.loop.spawn_task(copy_files(started, std::move(files)));
}

Task<MirrorSender::WriteResult> MirrorSender::write_chunk(std::shared_ptr<Session> session, LogChunk chunk,
                                                          bool is_timed) {
  if (chunk.file_slice < session->extent.first_slice) co_return {};
  if (NextFile& file = session->next_file; chunk.file_slice == file.slice) {
    const uint64_t end = chunk.offset + chunk.bytes.size();
    // The file's last write is synced only after these bytes.
    if (end <= file.sent_size) co_return {.is_synced = true};
    const uint64_t start = std::max(chunk.offset, std::exchange(file.sent_size, end));
    chunk.bytes = chunk.bytes.get_subrange(start - chunk.offset, end - start);
    chunk.offset = start;
  }
  WithAttachments<pb::MirrorWriteRequest> request{.attachments = {chunk.bytes}};
  request.body.set_format_version(kCaptureLogVersion);
  request.body.set_node(context_.name);
  request.body.set_incarnation(log_.get_name().id);
  request.body.set_session_id(session->id);
  request.body.set_file_slice(chunk.file_slice);
  request.body.set_offset(chunk.offset);
  request.body.set_is_deferrable(chunk.is_deferrable);
  request.body.set_first_retained_slice(session->extent.first_slice);
  request.body.set_sync_timeout(kSyncTimeout);
  request.body.set_is_successor(session == successor_);
  *request.body.mutable_published() = to_proto(published_);
  *request.body.mutable_log_end() = to_proto(session->extent.end);

  const Timestamp send_time = context_.clock.get_time();
  const StatusOr<pb::MirrorWriteResponse> response =
      co_await context_.peers.call_rpc(session->node, kWriteMirror, request, kWriteTimeout);
  if (!is_open(*session)) co_return {response.ok() && !response->is_unsynced()};
  if (response.ok() && !session->copy_generation) {
    spdlog::info("mirroring the capture log to {}", session->node);
    session->copy_generation = response->copy_generation();
  }
  if (response.ok() && session->copy_generation == response->copy_generation()) {
    session->first_retained_slice = std::max(session->first_retained_slice, response->first_retained_slice());
    const Timestamp now = context_.loop.get_monotonic_time();
    const Duration delay = std::min(response->received_at(), context_.clock.get_time()) - send_time;
    if (is_timed) session->lag.add_delivery(now, delay);
    session->is_stalled = response->is_unsynced();
    if (session->is_stalled) session->lag.add_overdue_acknowledgement(now);
    co_return {!response->is_unsynced(), delay + response->sync_duration()};
  }
  if (session->copy_generation) {
    spdlog::warn("replacing mirror {}: {}", session->node,
                 response.ok() ? "it restarted or took over the log" : get_message(response.status()));
  }
  const bool is_restart = response.ok() || absl::IsUnavailable(response.status());
  end_session(*session, is_restart ? kRestartPenalty : kFailurePenalty);
  co_return {};
}

// The newest file is copied first, because the chunks sent from now on cannot be replayed without it.
Task<> MirrorSender::copy_files(std::shared_ptr<Session> session,
                                std::map<int64_t, LocalLog::FileState> files) {
  for (auto entry = files.rbegin(); entry != files.rend(); ++entry) {
    co_await copy_file(session, entry->first, std::move(entry->second),
                       session->current_since ? session->background_window : session->urgent_window);
    if (!session->current_since) session->current_since = context_.loop.get_monotonic_time();
  }
}

Task<> MirrorSender::copy_file(std::shared_ptr<Session> session, int64_t file_slice, LocalLog::FileState file,
                               AdaptiveSizeLimit& window) {
  EventLoop& loop = context_.loop;
  const std::string path = log_.get_name().get_path(file_slice);
  std::deque<LogChunk> chunks;
  uint64_t offset = 0;
  while (is_open(*session) &&
         file_slice >= std::max(session->first_retained_slice, session->extent.first_slice)) {
    const Timestamp start = loop.get_monotonic_time();
    const size_t window_size = round_up(window.get_size(), kDiskAlignment);
    if (chunks.empty() && offset < file.synced_size) {
      const size_t size = std::min(window_size, file.synced_size - offset);
      const auto bytes = co_await run_in_worker(
          loop, WorkerPool::kDisk, [&] { return read_log_range(context_.disk, path, offset, size); });
      // Otherwise the file was published and removed, or is unreadable.
      if (bytes.ok()) chunks.push_back({file_slice, offset, *bytes});
      offset = bytes.ok() ? offset + size : file.synced_size;
    }
    if (offset == file.synced_size)
      std::ranges::move(std::exchange(file.unwritten_chunks, {}), std::back_inserter(chunks));
    if (chunks.empty() || !is_open(*session)) break;
    co_await write_round(session, chunks, window);
    if (chunks.empty() && offset == file.synced_size) break;
    const Timestamp end = start + static_cast<Duration>(kCopyChunkInterval * window_size / kCopyChunkSize);
    co_await sleep_for(loop, std::max<Duration>(0, end - loop.get_monotonic_time()));
  }
}

void MirrorSender::report_status(pb::NodeStatus& status) const {
  if (context_.is_standalone) return;
  const bool is_mirrored = session_ && session_->copy_generation;
  add_metric(status, "sniffer_mirrored", "1 if a mirror acknowledges the capture log.", is_mirrored);
  add_metric(status, "sniffer_mirror_failures_total", "Mirror sessions that ended with an error or timeout.",
             failure_count_);
  if (!is_mirrored) {
    raise_alert(status, "log_not_mirrored",
                "the capture log has no mirror: no store node in another failure domain accepts it");
  } else if (is_slow(*session_)) {
    raise_alert(
        status, "mirror_lagging",
        fmt::format("mirror {} lags, so losing this machine could lose more than 250 ms", session_->node));
  } else if (session_->first_retained_slice > log_.get_files().begin()->first) {
    raise_alert(status, "log_not_mirrored",
                fmt::format("mirror {} has no space for the capture log before {}", session_->node,
                            format_time(get_slice_start(session_->first_retained_slice))));
  }
}

}  // namespace callcap
