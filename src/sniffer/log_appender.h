#pragma once

#include "sniffer/logged_engine.h"
#include "sniffer/mirror_sender.h"

namespace callcap {

struct BatchWrites {
  Future<Status> local;
  Future<bool> mirror;

  bool are_finished() const { return local.is_ready() && mirror.is_ready(); }
  bool has_durable_copy() const {
    return (local.is_ready() && local.get_value().ok()) || (mirror.is_ready() && mirror.get_value());
  }
};

struct EncodedCheckpoint {
  pb::BatchMetadata metadata;
  SharedBytes batch;
  uint64_t uncompressed_size = 0;
};

// Takes long for a large state.
EncodedCheckpoint encode_checkpoint(EngineSnapshot snapshot);

// Appends batches to the local log and its mirror, and divides them into files. Used on the event loop only,
// and destroyed after the loop has stopped.
class LogAppender {
 public:
  LogAppender(EventLoop& loop, LocalLog& log, MirrorSender& mirror)
      : loop_(loop), log_(log), mirror_(mirror) {}

  // For the end of the slice that contains `time`.
  bool is_checkpoint_due(Timestamp time) const;
  // Call it after the batch that `checkpoint` follows.
  void start_file(const EncodedCheckpoint& checkpoint);
  // Encodes a checkpoint and sends it to the mirror in the background. Later batches continue the current
  // file until the first one without a pending_checkpoint_time, which starts the next file with the
  // checkpoint and their repetition.
  void start_overlap(EngineSnapshot snapshot);
  // The value of that field for the next batch.
  Timestamp get_pending_checkpoint_time() const;
  BatchWrites write_batch(const pb::BatchMetadata& metadata, SharedBytes encoded_batch, bool is_deferrable);

  uint64_t get_checkpoint_size() const { return checkpoint_size_; }
  uint64_t get_written_size() const { return written_size_; }

 private:
  struct Overlap {
    uint64_t sequence = 0;  // Of the checkpoint.
    Timestamp time = 0;
    std::optional<EncodedCheckpoint> checkpoint;
    std::vector<std::pair<pb::BatchMetadata, SharedBytes>> batches;
    // The other members are set with `checkpoint`.
    Timestamp encoded_at = 0;  // Monotonic.
    uint64_t initial_file_size = 0;
    uint64_t file_size = 0;  // Of the checkpoint and `batches`.
  };

  Task<> encode_overlap_checkpoint(EngineSnapshot snapshot);
  void extend_next_file(const SharedBytes& bytes);
  bool is_overlap_complete() const;
  BatchWrites append_chunk(const pb::BatchMetadata& metadata, SharedBytes encoded_batch, bool is_deferrable);

  EventLoop& loop_;
  LocalLog& log_;
  MirrorSender& mirror_;
  std::optional<Overlap> overlap_;
  uint64_t checkpoint_size_ = 0;
  uint64_t encoded_checkpoint_size_ = 0;
  uint64_t written_size_ = 0;
};

}  // namespace callcap
