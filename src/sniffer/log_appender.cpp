#include "sniffer/log_appender.h"

#include "fragment/fragment.h"

namespace callcap {
namespace {

// A file ends with the first slice at which it is this many times larger than its checkpoint, or this old.
// That bounds both the cost of checkpoints and the replay before a restarted sniffer reads its rings.
constexpr uint64_t kFileToCheckpointRatio = 8;
constexpr uint64_t kMinFileSize = uint64_t{128} << 20;
constexpr Duration kMaxFileDuration = 30 * kSecond;
// An overlap waits for the mirror for up to the second of these times. After the first, it does so only while
// the mirror is catching up.
constexpr Duration kMinMirrorWait = kSecond;
constexpr Duration kMaxMirrorWait = 15 * kSecond;

}  // namespace

EncodedCheckpoint encode_checkpoint(EngineSnapshot snapshot) {
  auto& [metadata, save_payload] = snapshot;
  const ByteChain payload = save_payload();
  SharedBytes batch = encode_batch(metadata, payload.get_pieces());
  const uint64_t size = metadata.ByteSizeLong() + payload.size();
  return {std::move(metadata), std::move(batch), size};
}

bool LogAppender::is_checkpoint_due(Timestamp time) const {
  if (overlap_) return false;
  const auto& [file_slice, file] = *log_.get_files().rbegin();
  const Timestamp slice_end = get_slice_start(get_slice(time) + 1);
  // The checkpoint counts with its size before compression, on which its cost depends.
  const uint64_t size = file.size + checkpoint_size_ - encoded_checkpoint_size_;
  return file.has_failed || size >= std::max(kMinFileSize, kFileToCheckpointRatio * checkpoint_size_) ||
         slice_end - get_slice_start(file_slice) >= kMaxFileDuration;
}

void LogAppender::start_file(const EncodedCheckpoint& checkpoint) {
  log_.start_file(get_slice(checkpoint.metadata.end_time()));
  checkpoint_size_ = checkpoint.uncompressed_size;
  encoded_checkpoint_size_ = checkpoint.batch.size();
  append_chunk(checkpoint.metadata, checkpoint.batch, /*is_deferrable=*/false);
}

void LogAppender::start_overlap(EngineSnapshot snapshot) {
  snapshot.metadata.mutable_checkpoint()->set_has_overlap(true);
  overlap_ = {snapshot.metadata.sequence(), snapshot.metadata.end_time()};
  loop_.spawn_task(encode_overlap_checkpoint(std::move(snapshot)));
}

Task<> LogAppender::encode_overlap_checkpoint(EngineSnapshot snapshot) {
  EncodedCheckpoint checkpoint = co_await run_in_worker(
      loop_, WorkerPool::kBatches, [&] { return encode_checkpoint(std::move(snapshot)); });
  extend_next_file(checkpoint.batch);
  for (const auto& [metadata, bytes] : overlap_->batches) extend_next_file(bytes);
  overlap_->checkpoint = std::move(checkpoint);
  overlap_->encoded_at = loop_.get_monotonic_time();
  overlap_->initial_file_size = overlap_->file_size;
}

void LogAppender::extend_next_file(const SharedBytes& bytes) {
  mirror_.send_next_file_chunk({get_slice(overlap_->time), overlap_->file_size, bytes});
  overlap_->file_size += bytes.size();
}

// The batches of the next file are useless to the mirror until it has the start of that file.
bool LogAppender::is_overlap_complete() const {
  if (!overlap_->checkpoint) return false;
  const size_t backlog = mirror_.get_next_file_backlog();
  const Duration wait = loop_.get_monotonic_time() - overlap_->encoded_at;
  return backlog == 0 || wait > (backlog < overlap_->initial_file_size ? kMaxMirrorWait : kMinMirrorWait);
}

Timestamp LogAppender::get_pending_checkpoint_time() const {
  return overlap_ && !is_overlap_complete() ? overlap_->time : 0;
}

BatchWrites LogAppender::write_batch(const pb::BatchMetadata& metadata, SharedBytes encoded_batch,
                                     bool is_deferrable) {
  if (metadata.pending_checkpoint_time() != 0) {
    overlap_->batches.emplace_back(metadata, encoded_batch);
    if (overlap_->checkpoint) extend_next_file(encoded_batch);
  } else if (overlap_ && metadata.sequence() > overlap_->sequence) {
    const Overlap overlap = *std::exchange(overlap_, std::nullopt);
    start_file(*overlap.checkpoint);
    for (const auto& [repeated, bytes] : overlap.batches)
      append_chunk(repeated, bytes, /*is_deferrable=*/false);
    // The file is unreadable without this batch.
    is_deferrable = false;
  }
  return append_chunk(metadata, std::move(encoded_batch), is_deferrable);
}

BatchWrites LogAppender::append_chunk(const pb::BatchMetadata& metadata, SharedBytes encoded_batch,
                                      bool is_deferrable) {
  written_size_ += encoded_batch.size();
  const LocalLog::PendingWrite write = log_.append_batch(std::move(encoded_batch), is_deferrable);
  return {write.result, mirror_.send_batch(write.chunk, metadata)};
}

}  // namespace callcap
