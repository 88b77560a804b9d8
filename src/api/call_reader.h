#pragma once

#include <deque>

#include "proto/manifest.pb.h"
#include "records/block_id.h"
#include "runtime/synchronization.h"
#include "store/store_client.h"

namespace callcap {

// The segment, the stripe and the offset in it.
std::map<BlockId, pb::BlockLocation> list_blocks(const pb::Manifest& manifest);

using BlockReads = std::map<BlockId, Future<StatusOr<SharedBytes>>>;

// Starts to read the first blocks of `manifest`, for a later CallReader. Runs on the event loop.
BlockReads prefetch_blocks(EventLoop& loop, StoreClient& store, const pb::Manifest& manifest);

// Reads and decodes the blocks of a call in parallel, a bounded distance ahead of its consumer. Its tasks run
// on the event loop, one at a time. It may be constructed and destroyed on any thread, also with reads in
// progress.
//
//   CallReader reader(loop, store, manifest);
//   DumpWriter writer(manifest, options, sink);
//   while (!reader.is_finished()) writer.add_slice(*co_await reader.read_next_slice());
//   writer.finish_dump();
class CallReader {
 public:
  using SliceBatch = std::vector<StatusOr<std::vector<Fragment>>>;

  // With `signaling_only`, skips the slices that have no signaling.
  CallReader(EventLoop& loop, StoreClient& store, const pb::Manifest& manifest, bool signaling_only = false);

  // The reader uses each of `reads` in place of its own first read of that block.
  void adopt_reads(BlockReads reads) { prefetched_reads_ = std::move(reads); }

  bool is_finished() const {
    return has_failed_ || (unread_slices_.empty() && reads_.empty() && decodings_.empty());
  }
  // The peak memory of reading the call and merging its packets.
  size_t get_memory_estimate() const { return memory_estimate_; }
  // Returns fragments that hold every listed track of the next slice, or Unavailable. Requires
  // !is_finished(). The first slice fails if the holders of any block are unavailable. After it, a
  // response has begun, so transient failures are retried.
  Task<StatusOr<std::vector<Fragment>>> read_next_slice();
  // Returns the results of read_next_slice for the next slice and for a few more that are already decoded. A
  // consumer on another thread then waits for the event loop less often.
  Task<SliceBatch> read_slice_batch();

 private:
  struct SliceRead {
    pb::Manifest slice;
    std::vector<Future<StatusOr<SharedBytes>>> blocks;
    size_t stored_size = 0;
  };
  struct SliceDecoding {
    std::shared_ptr<const pb::Manifest> slice;
    Future<StatusOr<std::vector<Fragment>>> fragments;
    size_t stored_size;
  };

  SliceRead start_slice_read(pb::Manifest slice);
  void start_reads();
  void start_decoding();
  Task<Status> check_reads(std::vector<SliceRead> reads);
  Task<Status> check_unread_slices();
  Task<StatusOr<std::vector<Fragment>>> read_with_retries();

  EventLoop& loop_;
  StoreClient& store_;
  BlockReads prefetched_reads_;
  std::deque<pb::Manifest> unread_slices_;  // Each holds only the fragment records of its slice.
  std::deque<SliceRead> reads_;
  size_t read_ahead_size_ = 0;
  std::deque<SliceDecoding> decodings_;
  size_t decode_ahead_size_ = 0;
  size_t memory_estimate_ = 0;
  bool has_returned_slice_ = false;
  bool has_failed_ = false;
};

}  // namespace callcap
