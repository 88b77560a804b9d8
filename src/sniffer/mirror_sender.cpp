#include "sniffer/mirror_sender.h"

#include <spdlog/spdlog.h>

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

}  // namespace

Future<bool> MirrorSender::send_batch(const LogChunk& chunk, const pb::BatchMetadata& metadata) {
  published_ = from_proto(metadata.published());
  log_end_ = {metadata.sequence(), metadata.end_time()};
  // Returning to the preferred mirror restores the even spread after failures and membership changes.
  if (session_ && chunk.offset == 0 && context_.loop.get_monotonic_time() >= next_session_time_ &&
      choose_mirror().value_or(session_->node) != session_->node) {
    session_.reset();
  }
  if (!session_) start_session(chunk);
  return start_task(context_.loop, write_chunk(session_, chunk));
}

void MirrorSender::request_takeover(Timestamp time) {
  unreadable_until_ = std::max(unreadable_until_, time);
  session_.reset();
}

pb::CopyActionResponse::Action MirrorSender::get_copy_action(const pb::CopyActionRequest& request) const {
  if (session_ && session_->id == request.session_id()) return pb::CopyActionResponse::KEEP;
  if (request.incarnation() != log_.get_name().id ||
      get_slice_start(request.first_slice()) < unreadable_until_) {
    return pb::CopyActionResponse::TAKE_OVER;
  }
  return request.last_slice() < log_.get_files().begin()->first ? pb::CopyActionResponse::REMOVE
                                                                : pb::CopyActionResponse::KEEP;
}

std::optional<std::string> MirrorSender::choose_mirror() const {
  std::vector<std::string> candidates =
      rank_mirror_candidates(*context_.membership.get_view(), context_.name, context_.failure_domain);
  std::erase_if(candidates, [&](const std::string& node) { return context_.peers.is_suspected(node); });
  if (candidates.empty()) return std::nullopt;
  const Timestamp now = context_.loop.get_monotonic_time();
  return *std::ranges::min_element(candidates, {}, [&](const std::string& node) {
    const auto penalty = penalty_ends_.find(node);
    return penalty == penalty_ends_.end() ? now : std::max(penalty->second, now);
  });
}

void MirrorSender::start_session(const LogChunk& next_chunk) {
  const Timestamp now = context_.loop.get_monotonic_time();
  if (context_.is_standalone || now < next_session_time_) return;
  next_session_time_ = now + kMinSessionInterval;
  const std::optional<std::string> node = choose_mirror();
  if (!node) return;

  const auto session = std::make_shared<Session>(*node, context_.loop.generate_random());
  session_ = session;
  for (const auto& [chunk, result] : log_.get_pending_writes()) {
    if (chunk.file_slice == next_chunk.file_slice && chunk.offset == next_chunk.offset) break;
    start_task(context_.loop, write_chunk(session, chunk));
  }
  context_.loop.spawn_task(copy_files(session, log_.get_files()));
}

Task<bool> MirrorSender::write_chunk(std::shared_ptr<Session> session, LogChunk chunk) {
  if (!session || chunk.file_slice < log_.get_files().begin()->first) co_return false;
  WithAttachments<pb::MirrorWriteRequest> request{.attachments = {chunk.bytes}};
  request.body.set_node(context_.name);
  request.body.set_incarnation(log_.get_name().id);
  request.body.set_session_id(session->id);
  request.body.set_file_slice(chunk.file_slice);
  request.body.set_offset(chunk.offset);
  request.body.set_is_deferrable(chunk.is_deferrable);
  request.body.set_first_retained_slice(log_.get_files().begin()->first);
  *request.body.mutable_published() = to_proto(published_);
  *request.body.mutable_log_end() = to_proto(log_end_);

  const StatusOr<pb::MirrorWriteResponse> response =
      co_await context_.peers.call_rpc(session->node, kWriteMirror, request, kWriteTimeout);
  if (session != session_) co_return response.ok();
  if (response.ok() && !session->copy_generation) {
    spdlog::info("mirroring the capture log to {}", session->node);
    session->copy_generation = response->copy_generation();
  }
  if (response.ok() && session->copy_generation == response->copy_generation()) co_return true;
  if (session->copy_generation) {
    spdlog::warn("replacing mirror {}: {}", session->node,
                 response.ok() ? "it restarted or took over the log" : get_message(response.status()));
  }
  const bool is_restart = response.ok() || absl::IsUnavailable(response.status());
  penalty_ends_[session->node] =
      context_.loop.get_monotonic_time() + (is_restart ? kRestartPenalty : kFailurePenalty);
  ++failure_count_;
  session_.reset();
  co_return false;
}

// The newest file is copied first, because the chunks sent from now on cannot be replayed without it.
Task<> MirrorSender::copy_files(std::shared_ptr<Session> session,
                                std::map<int64_t, LocalLog::FileState> files) {
  EventLoop& loop = context_.loop;
  for (auto entry = files.rbegin(); entry != files.rend(); ++entry) {
    const auto& [file_slice, file] = *entry;
    const std::string path = log_.get_name().get_path(file_slice);
    for (uint64_t offset = 0; offset < file.synced_size && session == session_; offset += kCopyChunkSize) {
      const Timestamp next_chunk_time = loop.get_monotonic_time() + kCopyChunkInterval;
      const size_t size = std::min(kCopyChunkSize, file.synced_size - offset);
      const auto bytes = co_await run_in_worker(
          loop, WorkerPool::kDisk, [&] { return read_log_range(context_.disk, path, offset, size); });
      if (!bytes.ok()) break;  // The file was published and removed, or is unreadable.
      co_await write_chunk(session, {file_slice, offset, *bytes});
      co_await sleep_for(loop, std::max<Duration>(0, next_chunk_time - loop.get_monotonic_time()));
    }
  }
}

void MirrorSender::report_status(pb::NodeStatus& status) const {
  if (context_.is_standalone) return;
  const bool is_mirrored = session_ && session_->copy_generation;
  add_metric(status, "sniffer_mirrored", "1 if a mirror acknowledges the capture log.", is_mirrored);
  add_metric(status, "sniffer_mirror_failures_total", "Mirror sessions that ended with an error or timeout.",
             failure_count_);
  if (!is_mirrored) {
    status.add_problems("the capture log has no mirror: no store node in another failure domain accepts it");
  }
}

}  // namespace callcap
