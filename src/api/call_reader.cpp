#include "api/call_reader.h"

#include "api/http_message.h"
#include "codec/block.h"
#include "dump/track_selector.h"

namespace callcap {
namespace {

using Fragments = std::vector<Fragment>;

// Blocks are read far ahead and in bursts of half these limits, so that neighbouring blocks share a disk read
// and the disks of several segments work at once. Decoded slices are up to ten times as large.
constexpr size_t kMaxReadAheadSliceCount = 256;
constexpr size_t kMaxReadAheadStoredSize = size_t{12} << 20;
constexpr size_t kMaxDecodeAheadSliceCount = 16;
constexpr size_t kMaxDecodeAheadStoredSize = size_t{2} << 20;

Task<StatusOr<Fragments>> decode_fragments(EventLoop& loop, Future<StatusOr<SharedBytes>> read) {
  co_await read.wait_until_ready();
  CO_ASSIGN_OR_RETURN(const SharedBytes block, std::move(read.get_value()));
  co_return co_await run_in_worker(loop, WorkerPool::kQuery, [&] { return decode_block(block.get_view()); });
}

// An unreadable block does no harm if others hold its tracks, as after a recovery or for a kept call.
Task<StatusOr<Fragments>> decode_slice(EventLoop& loop, pb::Manifest slice,
                                       std::vector<Future<StatusOr<SharedBytes>>> blocks) {
  Fragments fragments;
  Status read_status;
  for (const auto& read : blocks) {
    StatusOr<Fragments> block = co_await decode_fragments(loop, read);
    read_status.Update(block.status());
    if (block.ok()) std::ranges::move(*block, std::back_inserter(fragments));
  }
  if (!read_status.ok() && (fragments.empty() || !TrackSelector(slice).select_tracks(fragments).ok())) {
    co_return to_unavailable(add_context(read_status, "cannot read the call's packets"));
  }
  co_return fragments;
}

}  // namespace

std::map<BlockId, pb::BlockLocation> list_blocks(const pb::Manifest& manifest) {
  std::map<BlockId, pb::BlockLocation> blocks;
  for (const pb::Record& record : manifest.fragments()) {
    blocks.try_emplace(get_block_id(record.fragment().location()), record.fragment().location());
  }
  return blocks;
}

CallReader::CallReader(EventLoop& loop, StoreClient& store, const pb::Manifest& manifest, bool signaling_only)
    : loop_(loop), store_(store) {
  for (const auto& [slice, records] : list_records_by_slice(manifest, signaling_only)) {
    pb::Manifest& unread = unread_slices_.emplace_back();
    for (const pb::Record* record : records) *unread.add_fragments() = *record;
  }
}

void CallReader::start_reads() {
  if (reads_.size() > kMaxReadAheadSliceCount / 2 || read_ahead_size_ > kMaxReadAheadStoredSize / 2) return;
  while (!unread_slices_.empty() && reads_.size() < kMaxReadAheadSliceCount &&
         read_ahead_size_ < kMaxReadAheadStoredSize) {
    SliceRead& read = reads_.emplace_back(SliceRead{std::move(unread_slices_.front())});
    unread_slices_.pop_front();
    for (const auto& [id, location] : list_blocks(read.slice)) {
      read.stored_size += location.size();
      read.blocks.push_back(start_task(loop_, store_.read_block(location)));
    }
    read_ahead_size_ += read.stored_size;
  }
}

void CallReader::start_decoding() {
  while (!reads_.empty() && decodings_.size() < kMaxDecodeAheadSliceCount &&
         decode_ahead_size_ < kMaxDecodeAheadStoredSize) {
    auto [slice, blocks, stored_size] = std::move(reads_.front());
    reads_.pop_front();
    read_ahead_size_ -= stored_size;
    decode_ahead_size_ += stored_size;
    decodings_.push_back(
        {start_task(loop_, decode_slice(loop_, std::move(slice), std::move(blocks))), stored_size});
  }
}

Task<StatusOr<Fragments>> CallReader::read_next_slice() {
  start_reads();
  start_decoding();
  const SliceDecoding decoding = std::move(decodings_.front());
  decodings_.pop_front();
  decode_ahead_size_ -= decoding.stored_size;
  co_await decoding.fragments.wait_until_ready();
  co_return std::move(decoding.fragments.get_value());
}

Task<CallReader::SliceBatch> CallReader::read_slice_batch() {
  SliceBatch batch;
  do {
    batch.push_back(co_await read_next_slice());
  } while (batch.size() < kMaxDecodeAheadSliceCount / 2 && !decodings_.empty() &&
           decodings_.front().fragments.is_ready());
  co_return batch;
}

}  // namespace callcap
