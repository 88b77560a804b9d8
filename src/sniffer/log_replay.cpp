#include "sniffer/log_replay.h"

#include <spdlog/spdlog.h>

#include "base/directory_name.h"
#include "sniffer/peer_outbox.h"
#include "sniffer/question_takeover.h"

namespace callcap {
namespace {

// Replay pauses at these backlogs.
constexpr size_t kMaxUnstoredSize = size_t{256} << 20;
constexpr size_t kMaxPublisherBacklog = size_t{16} << 20;
constexpr Duration kBacklogPollInterval = 50 * kMillisecond;

bool is_for_directory(const pb::QueuedPeerUpdate& update) { return update.destination() == kDirectoryName; }

}  // namespace

LogReplay::LogReplay(NodeContext& context, StoreClient& store, Publisher& publisher, LogName log,
                     FileSlices files, LogProgress start)
    : context_(context),
      publisher_(publisher),
      log_(std::move(log)),
      start_(start),
      pipeline_(context.loop, store, publisher, start, context.recording_rules, /*is_replay=*/true),
      crash_guard_(context.disk, fmt::format("replay-{:016x}", log_.id)),
      unread_files_(std::move(files)) {}

void LogReplay::skip_published_files() {
  auto first = unread_files_.upper_bound(get_slice(start_.time));
  if (first == unread_files_.begin() || --first == unread_files_.begin()) return;
  // Until its overlap has ended, the batches of a file are readable only in the previous one.
  if (!BatchReader::open_file(context_.disk, log_.get_path(*first)).ok()) {
    const auto previous = BatchReader::open_file(context_.disk, log_.get_path(*std::prev(first)));
    if (previous.ok() && get_slice(previous->peek_last_metadata().pending_checkpoint_time()) == *first)
      --first;
  }
  unread_files_.erase(unread_files_.begin(), first);
}

Task<bool> LogReplay::publish_until(LogProgress end, Records records) {
  EventLoop& loop = context_.loop;
  co_await run_in_worker(loop, WorkerPool::kCompute, [this] {
    crash_guard_.start_activity();
    skip_published_files();
  });
  LogProgress submitted = start_;
  while (!submitted.has_reached(end)) {
    while (pipeline_.get_unstored_size() > kMaxUnstoredSize ||
           publisher_.get_backlog_size() > kMaxPublisherBacklog) {
      co_await sleep_for(loop, kBacklogPollInterval);
    }
    std::optional<BatchOutput> output =
        co_await run_in_worker(loop, WorkerPool::kCompute, [this] { return replay_next(); });
    if (!output) break;
    if (start_.has_reached(output->progress)) continue;
    const Timestamp output_start =
        output->coverage ? output->coverage->range().start() : output->progress.time;
    if (output_start > submitted.time) skip_unreadable_range(submitted, output_start);
    if (engine_) pipeline_.raise_receipt_horizon(engine_->get_metadata().receipt_horizon());
    submitted.advance_to(output->progress);
    // The live engine did not stop where the log does, so it published no gaps for the end of the input.
    if (records == Records::kReceiptsOnly && engine_) output->records.clear();
    pipeline_.submit_output(*std::move(output));
  }
  co_await run_in_worker(loop, WorkerPool::kCompute, [this] {
    engine_.reset();
    reader_.reset();
    crash_guard_.finish_activity();
  });
  while (!pipeline_.is_drained()) co_await sleep_for(loop, kBacklogPollInterval);
  if (!submitted.has_reached(end)) skip_unreadable_range(submitted, kMaxTimestamp);
  co_return readable_until_.has_reached(end);
}

void LogReplay::skip_unreadable_range(const LogProgress& start, Timestamp end) {
  readable_until_.limit_to(start);
  // Media can precede its binding.
  pipeline_.raise_receipt_horizon(std::min(start.time + kSliceDuration, end));
}

LogProgress LogReplay::poll_progress() {
  LogProgress progress = pipeline_.poll_progress();
  progress.limit_to(readable_until_);
  return progress;
}

std::vector<pb::Question> LogReplay::list_open_questions() const {
  return list_final_questions(directory_updates_);
}

std::optional<BatchOutput> LogReplay::run_step(const std::string& position, const auto& step) {
  if (!crash_guard_.must_skip_step(position)) return crash_guard_.run_step(position, step);
  spdlog::error("not replaying {}/{:016x} at {}, where the process crashed repeatedly", log_.directory,
                log_.id, position);
  return std::nullopt;
}

std::optional<BatchOutput> LogReplay::replay_next() {
  while (true) {
    if (std::optional<BatchOutput> output = replay_next_of_file()) return output;
    open_next_file();
    // An engine continues into the next file, because it still holds the packets of its last slice.
    if (engine_ &&
        (!reader_ || reader_->get_checkpoint().metadata.sequence() != engine_->get_metadata().sequence())) {
      LoggedEngine engine = *std::exchange(engine_, std::nullopt);
      const std::string position = fmt::format("end-{}", engine.get_metadata().sequence());
      if (auto output = run_step(position, [&] { return engine.finish_input(checkpoint_time_); }))
        return output;
    }
    if (!reader_) return std::nullopt;
    const pb::BatchMetadata& start = reader_->get_checkpoint().metadata;
    checkpoint_time_ = start.end_time();
    directory_updates_.clear();
    std::ranges::copy_if(start.checkpoint().peer_updates(), std::back_inserter(directory_updates_),
                         is_for_directory);
  }
}

std::optional<BatchOutput> LogReplay::replay_next_of_file() {
  if (!reader_) return std::nullopt;
  const StatusOr<LogBatch> batch = reader_->read_next();
  if (!batch.ok() || starts_overlap(*batch)) return std::nullopt;
  const auto replay = [&]() -> StatusOr<BatchOutput> {
    if (!engine_) {
      ASSIGN_OR_RETURN(engine_, LoggedEngine::restore_checkpoint(reader_->get_checkpoint()));
    }
    ASSIGN_OR_RETURN(auto outputs, engine_->replay_batch(*batch));
    std::ranges::copy_if(make_queued_updates(std::move(outputs.first.peer_updates),
                                             batch->metadata.sequence(), batch->metadata.end_time()),
                         std::back_inserter(directory_updates_), is_for_directory);
    remove_delivered_updates(batch->metadata, directory_updates_);
    return std::move(outputs.second);
  };
  return run_step(fmt::format("batch-{}", batch->metadata.sequence()), [&]() -> std::optional<BatchOutput> {
    StatusOr<BatchOutput> output = replay();
    if (output.ok()) return *std::move(output);
    spdlog::error("cannot replay batch {} of {}/{:016x}: {}", batch->metadata.sequence(), log_.directory,
                  log_.id, get_message(output.status()));
    engine_.reset();
    return std::nullopt;
  });
}

bool LogReplay::starts_overlap(const LogBatch& batch) const {
  const Timestamp time = batch.metadata.pending_checkpoint_time();
  if (!engine_ || engine_->get_metadata().end_time() != time || !unread_files_.contains(get_slice(time)))
    return false;
  const auto next_file = BatchReader::open_file(context_.disk, log_.get_path(get_slice(time)));
  return next_file.ok() && next_file->get_checkpoint().metadata.sequence() + 1 == batch.metadata.sequence();
}

void LogReplay::open_next_file() {
  reader_.reset();
  while (!reader_ && !unread_files_.empty()) {
    const std::string path = log_.get_path(unread_files_.extract(unread_files_.begin()).value());
    if (StatusOr<BatchReader> reader = BatchReader::open_file(context_.disk, path); reader.ok()) {
      reader_ = *std::move(reader);
    } else {
      spdlog::warn("skipping {}, whose packets are a gap unless another copy is published: {}", path,
                   get_message(reader.status()));
    }
  }
}

Task<std::vector<pb::Question>> publish_closed_log(NodeContext& context, StoreClient& store,
                                                   std::unique_ptr<Publisher> publisher, LogName log,
                                                   FileSlices files, LogProgress published) {
  LogReplay replay(context, store, *publisher, std::move(log), std::move(files), published);
  co_await replay.publish_until(kEndOfLog, LogReplay::Records::kAll);
  co_return replay.list_open_questions();
}

}  // namespace callcap
