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
constexpr Duration kMinSessionInterval = 250 * kMillisecond;
// A mirror that failed is the last choice for this long. A slow or full disk is likely to stay so.
constexpr Duration kRestartPenalty = 10 * kSecond;
constexpr Duration kFailurePenalty = 10 * kMinute;
// Retained files are copied at no more than 100 MiB/s, because the links also carry voice.
constexpr size_t kCopyChunkSize = size_t{2} << 20;
constexpr Duration kCopyChunkInterval = 20 * kMillisecond;
constexpr size_t kMaxUnacknowledgedCopyChunks = 4;
// A larger chunk is sent in pieces, so that the time and size limits of one write do not apply to all of it.
// An input batch must not wait for acknowledgements as a checkpoint may, because the next one follows soon.
constexpr size_t kMaxWholeCheckpointSize = size_t{4} << 20;
constexpr size_t kMaxWholeBatchSize = size_t{64} << 20;
constexpr size_t kMaxUnacknowledgedPieces = 16;
// Of the batches that wait for those pieces.
constexpr size_t kMaxWaitingSize = size_t{512} << 20;
// A successor must keep up for this long before it replaces a mirror that is not slow.
constexpr Duration kSuccessorTrialDuration = 3 * kSliceDuration;
// If the owner's own link is the cause, every mirror is slow. The interval between replacements then doubles.
constexpr Duration kMinReplacementInterval = kSecond;
constexpr Duration kMaxReplacementInterval = 5 * kMinute;

bool needs_pieces(const LogChunk& chunk) {
  return chunk.bytes.size() > (chunk.offset == 0 ? kMaxWholeCheckpointSize : kMaxWholeBatchSize);
}

Task<> forward_result(Task<bool> task, Future<bool> result) { result.set_value(co_await task); }

}  // namespace

Future<bool> MirrorSender::send_batch(const LogChunk& chunk, const pb::BatchMetadata& metadata) {
  published_ = from_proto(metadata.published());
  log_end_ = {metadata.sequence(), metadata.end_time()};
  update_sessions(chunk);
  return start_task(context_.loop, successor_ ? write_to_both_sessions(chunk) : write_batch(session_, chunk));
}

bool MirrorSender::is_slow(const Session& session) const {
  return session.lag.is_slow(context_.loop.get_monotonic_time());
}

bool MirrorSender::must_be_replaced(const Session& session) const {
  return is_slow(session) || is_in_maintenance(context_, session.node) ||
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
    start_session(session_, next_chunk);
  } else if (!successor_) {
    start_successor(next_chunk);
  }
}

void MirrorSender::start_successor(const LogChunk& next_chunk) {
  const Timestamp now = context_.loop.get_monotonic_time();
  if (now < next_session_time_) return;
  if (must_be_replaced(*session_)) {
    if (now < next_replacement_time_) return;
    const bool is_repeated = now < next_replacement_time_ + kMinute;
    replacement_interval_ = std::clamp(is_repeated ? 2 * replacement_interval_ : 0, kMinReplacementInterval,
                                       kMaxReplacementInterval);
    next_replacement_time_ = now + replacement_interval_;
    penalty_ends_[session_->node] = now + kFailurePenalty;
  } else if (next_chunk.offset != 0) {
    // The return to the preferred mirror, which restores the even spread, waits for the start of a file.
    return;
  }
  if (choose_mirror().value_or(session_->node) != session_->node) start_session(successor_, next_chunk);
}

void MirrorSender::end_session(const Session& session, Duration penalty) {
  penalty_ends_[session.node] = context_.loop.get_monotonic_time() + penalty;
  ++failure_count_;
  if (&session == session_.get()) session_ = successor_;
  successor_.reset();
}

Task<bool> MirrorSender::write_batch(std::shared_ptr<Session> session, LogChunk chunk) {
  if (!session) co_return false;
  const Duration timeout =
      MirrorLag::kMaxAcknowledgementDelay + (chunk.is_deferrable ? kMaxWriteDeferral : 0);
  // Any mirror delays the batches that follow a large checkpoint.
  const bool is_queued = needs_pieces(chunk) || !session->queue.empty();
  const bool is_timed = !is_queued && session->current_since;
  if (!is_queued) session->log_end = log_end_;
  const Future<bool> result =
      is_queued ? queue_batch(session, std::move(chunk))
                : start_task(context_.loop, write_chunk(session, std::move(chunk), is_timed));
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
  session->queue.push_back({std::move(chunk), log_end_, result});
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
      session->log_end = batch.log_end;
    } else {
      session->log_end = batch.log_end;
      context_.loop.spawn_task(forward_result(write_chunk(session, batch.chunk), batch.result));
    }
    session->queue.pop_front();
    if (!session->queue.empty()) session->waiting_size -= session->queue.front().chunk.bytes.size();
  }
}

Task<bool> MirrorSender::write_pieces(std::shared_ptr<Session> session, LogChunk chunk) {
  TaskGroup<bool> writes(context_.loop);
  for (size_t offset = 0; offset < chunk.bytes.size() && is_open(*session); offset += kCopyChunkSize) {
    const size_t size = std::min(kCopyChunkSize, chunk.bytes.size() - offset);
    writes.add_task(write_chunk(
        session, {chunk.file_slice, chunk.offset + offset, chunk.bytes.get_subrange(offset, size)}));
    if (writes.get_pending_count() == kMaxUnacknowledgedPieces) co_await writes.take_next();
  }
  while (writes.get_pending_count() > 0) co_await writes.take_next();
  // A failed write ends the session.
  co_return is_open(*session);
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
      std::make_shared<Session>(*node, context_.loop.generate_random());
  started->log_end = log_end_;
  for (const auto& [chunk, result] : log_.get_pending_writes()) {
    if (chunk.file_slice == next_chunk.file_slice && chunk.offset == next_chunk.offset) break;
    start_task(context_.loop, write_batch(started, chunk));
  }
  context_.loop.spawn_task(copy_files(started, log_.get_files()));
}

Task<bool> MirrorSender::write_chunk(std::shared_ptr<Session> session, LogChunk chunk, bool is_timed) {
  if (chunk.file_slice < log_.get_files().begin()->first) co_return false;
  WithAttachments<pb::MirrorWriteRequest> request{.attachments = {chunk.bytes}};
  request.body.set_format_version(kCaptureLogVersion);
  request.body.set_node(context_.name);
  request.body.set_incarnation(log_.get_name().id);
  request.body.set_session_id(session->id);
  request.body.set_file_slice(chunk.file_slice);
  request.body.set_offset(chunk.offset);
  request.body.set_is_deferrable(chunk.is_deferrable);
  request.body.set_first_retained_slice(log_.get_files().begin()->first);
  *request.body.mutable_published() = to_proto(published_);
  *request.body.mutable_log_end() = to_proto(session->log_end);

  const Timestamp send_time = context_.clock.get_time();
  const StatusOr<pb::MirrorWriteResponse> response =
      co_await context_.peers.call_rpc(session->node, kWriteMirror, request, kWriteTimeout);
  if (!is_open(*session)) co_return response.ok();
  if (response.ok() && !session->copy_generation) {
    spdlog::info("mirroring the capture log to {}", session->node);
    session->copy_generation = response->copy_generation();
  }
  if (response.ok() && session->copy_generation == response->copy_generation()) {
    session->first_retained_slice = std::max(session->first_retained_slice, response->first_retained_slice());
    if (is_timed) {
      session->lag.add_delivery(context_.loop.get_monotonic_time(),
                                std::min(response->received_at(), context_.clock.get_time()) - send_time);
    }
    co_return true;
  }
  if (session->copy_generation) {
    spdlog::warn("replacing mirror {}: {}", session->node,
                 response.ok() ? "it restarted or took over the log" : get_message(response.status()));
  }
  const bool is_restart = response.ok() || absl::IsUnavailable(response.status());
  end_session(*session, is_restart ? kRestartPenalty : kFailurePenalty);
  co_return false;
}

// The newest file is copied first, because the chunks sent from now on cannot be replayed without it.
Task<> MirrorSender::copy_files(std::shared_ptr<Session> session,
                                std::map<int64_t, LocalLog::FileState> files) {
  for (auto entry = files.rbegin(); entry != files.rend(); ++entry) {
    co_await copy_file(session, entry->first, entry->second.synced_size);
    co_await copy_unwritten_chunks(session, std::move(entry->second.unwritten_chunks));
    if (!session->current_since) session->current_since = context_.loop.get_monotonic_time();
  }
}

Task<> MirrorSender::copy_file(std::shared_ptr<Session> session, int64_t file_slice, uint64_t size) {
  EventLoop& loop = context_.loop;
  const std::string path = log_.get_name().get_path(file_slice);
  TaskGroup<bool> writes(loop);
  for (uint64_t offset = 0; offset < size; offset += kCopyChunkSize) {
    if (!is_open(*session) || file_slice < session->first_retained_slice) break;
    const Timestamp next_chunk_time = loop.get_monotonic_time() + kCopyChunkInterval;
    const auto bytes = co_await run_in_worker(loop, WorkerPool::kDisk, [&] {
      return read_log_range(context_.disk, path, offset, std::min(kCopyChunkSize, size - offset));
    });
    if (!bytes.ok()) break;  // The file was published and removed, or is unreadable.
    writes.add_task(write_chunk(session, {file_slice, offset, *bytes}));
    if (!session->copy_generation || writes.get_pending_count() == kMaxUnacknowledgedCopyChunks)
      co_await writes.take_next();
    co_await sleep_for(loop, std::max<Duration>(0, next_chunk_time - loop.get_monotonic_time()));
  }
  while (writes.get_pending_count() > 0) co_await writes.take_next();
}

Task<> MirrorSender::copy_unwritten_chunks(std::shared_ptr<Session> session, std::vector<LogChunk> chunks) {
  TaskGroup<bool> writes(context_.loop);
  for (const LogChunk& chunk : chunks) {
    for (size_t offset = 0; offset < chunk.bytes.size() && is_open(*session); offset += kCopyChunkSize) {
      const size_t size = std::min(kCopyChunkSize, chunk.bytes.size() - offset);
      writes.add_task(write_chunk(
          session, {chunk.file_slice, chunk.offset + offset, chunk.bytes.get_subrange(offset, size)}));
      if (writes.get_pending_count() == kMaxUnacknowledgedCopyChunks) co_await writes.take_next();
      co_await sleep_for(context_.loop, static_cast<Duration>(kCopyChunkInterval * size / kCopyChunkSize));
    }
  }
  while (writes.get_pending_count() > 0) co_await writes.take_next();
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
