#include "api/call_reader.h"

#include <set>

#include "api/http_message.h"
#include "codec/block.h"
#include "dump/reduced_fragment.h"
#include "dump/track_selector.h"
#include "manifest/media_expiry.h"

namespace callcap {
namespace {

using Fragments = std::vector<Fragment>;

// Blocks are read far ahead and in bursts of half these limits, so that neighbouring blocks share a disk read
// and the disks of several segments work at once. Decoded slices are up to ten times as large.
constexpr size_t kMaxReadAheadSliceCount = 256;
constexpr size_t kMaxReadAheadStoredSize = size_t{12} << 20;
constexpr size_t kMaxDecodeAheadSliceCount = 16;
constexpr size_t kMaxDecodeAheadStoredSize = size_t{2} << 20;
// A prefetch precedes the reservation of the download budget.
constexpr size_t kMaxPrefetchSize = size_t{512} << 10;
// A decoded packet's record and merge entry, and what its payload takes beyond its stored size.
constexpr size_t kDecodedPacketOverhead = 200;
constexpr int kMaxRetryCount = 3;
constexpr Duration kRetryDelay = 500 * kMillisecond;

size_t estimate_memory(const std::deque<pb::Manifest>& slices) {
  size_t total_stored_size = 0;
  size_t max_stored_size = 1;
  size_t max_decoded_size = 0;
  for (const pb::Manifest& slice : slices) {
    size_t size = 0;
    for (const auto& [id, location] : list_blocks(slice)) size += location.size();
    total_stored_size += size;
    max_stored_size = std::max(max_stored_size, size);
    for (const pb::Record& record : slice.fragments()) {
      for (const uint32_t count : record.fragment().track_packet_counts())
        size += count * kDecodedPacketOverhead;
    }
    max_decoded_size = std::max(max_decoded_size, size);
  }
  const size_t ahead_count =
      std::min(kMaxDecodeAheadSliceCount, kMaxDecodeAheadStoredSize / max_stored_size + 1);
  // The consumer's batches hold as many slices as are decoded ahead, and its merge holds two.
  const size_t decoded_count = std::min(slices.size(), 2 * ahead_count + 2);
  return std::min(total_stored_size, kMaxReadAheadStoredSize + max_stored_size) +
         decoded_count * max_decoded_size;
}

bool is_transient(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsResourceExhausted(status);
}

Task<StatusOr<Fragments>> decode_fragments(EventLoop& loop, Future<StatusOr<SharedBytes>> read,
                                           pb::BlockLocation::Content content) {
  co_await read.wait_until_ready();
  CO_ASSIGN_OR_RETURN(const SharedBytes block, read.get_value());
  co_return co_await run_in_worker(loop, WorkerPool::kQuery, [&]() -> StatusOr<Fragments> {
    ASSIGN_OR_RETURN(Fragments fragments, decode_block(block.get_view()));
    if (content == pb::BlockLocation::COMPLETE) return fragments;
    for (Fragment& fragment : fragments) RETURN_IF_ERROR(restore_frame_sizes(fragment));
    return fragments;
  });
}

// An unreadable block does no harm if others hold its tracks, as after a recovery or for a kept call.
Task<StatusOr<Fragments>> decode_slice(EventLoop& loop, std::shared_ptr<const pb::Manifest> slice,
                                       std::vector<Future<StatusOr<SharedBytes>>> blocks) {
  Fragments fragments;
  Status read_status;
  const ReducedFragments reduced(*slice);
  for (size_t index = 0; const auto& [id, location] : list_blocks(*slice)) {
    StatusOr<Fragments> block = co_await decode_fragments(loop, blocks[index++], location.content());
    read_status.Update(block.status());
    if (!block.ok()) continue;
    // A reduced block can hold a fragment that its node has since stored with its payloads.
    for (Fragment& fragment : *block) {
      if (reduced.get_content(fragment) >= location.content()) fragments.push_back(std::move(fragment));
    }
  }
  if (!read_status.ok() && (fragments.empty() || !TrackSelector(*slice).select_tracks(fragments).ok())) {
    co_return read_status;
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

BlockReads prefetch_blocks(EventLoop& loop, StoreClient& store, const pb::Manifest& manifest) {
  BlockReads reads;
  size_t size = 0;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::BlockLocation& location = record.fragment().location();
    if (reads.contains(get_block_id(location))) continue;
    size += location.size();
    if (size > kMaxPrefetchSize || reads.size() == kMaxReadAheadSliceCount) break;
    reads.emplace(get_block_id(location), start_task(loop, store.read_block(location)));
  }
  return reads;
}

CallReader::CallReader(EventLoop& loop, StoreClient& store, const pb::Manifest& manifest, bool signaling_only)
    : loop_(loop), store_(store) {
  for (const auto& [slice, records] : list_records_by_slice(manifest, signaling_only)) {
    pb::Manifest& unread = unread_slices_.emplace_back();
    for (const pb::Record* record : records) *unread.add_fragments() = *record;
  }
  memory_estimate_ = estimate_memory(unread_slices_);
}

CallReader::SliceRead CallReader::start_slice_read(pb::Manifest slice) {
  SliceRead read{std::move(slice)};
  for (const auto& [id, location] : list_blocks(read.slice)) {
    read.stored_size += location.size();
    const auto prefetched = prefetched_reads_.extract(id);
    read.blocks.push_back(prefetched ? prefetched.mapped() : start_task(loop_, store_.read_block(location)));
  }
  return read;
}

void CallReader::start_reads() {
  if (reads_.size() > kMaxReadAheadSliceCount / 2 || read_ahead_size_ > kMaxReadAheadStoredSize / 2) return;
  while (!unread_slices_.empty() && reads_.size() < kMaxReadAheadSliceCount &&
         read_ahead_size_ < kMaxReadAheadStoredSize) {
    read_ahead_size_ += reads_.emplace_back(start_slice_read(std::move(unread_slices_.front()))).stored_size;
    unread_slices_.pop_front();
  }
}

void CallReader::start_decoding() {
  while (!reads_.empty() && decodings_.size() < kMaxDecodeAheadSliceCount &&
         decode_ahead_size_ < kMaxDecodeAheadStoredSize) {
    auto [slice, blocks, stored_size] = std::move(reads_.front());
    reads_.pop_front();
    read_ahead_size_ -= stored_size;
    decode_ahead_size_ += stored_size;
    const auto records = std::make_shared<const pb::Manifest>(std::move(slice));
    decodings_.push_back(
        {records, start_task(loop_, decode_slice(loop_, records, std::move(blocks))), stored_size});
  }
}

// A segment's first block shows whether it is reachable at all, so only the others are read again.
Task<Status> CallReader::check_reads(std::vector<SliceRead> reads) {
  std::set<uint64_t> segment_ids;
  for (const SliceRead& read : reads) {
    bool has_failed = false;
    for (size_t index = 0; const auto& [id, location] : list_blocks(read.slice)) {
      const Future<StatusOr<SharedBytes>>& block = read.blocks[index++];
      co_await block.wait_until_ready();
      const bool may_retry = segment_ids.contains(location.segment_id());
      if (may_retry && is_transient(block.get_value().status()))
        block.get_value() = co_await store_.read_block(location);
      if (block.get_value().ok()) segment_ids.insert(location.segment_id());
      has_failed |= !block.get_value().ok();
    }
    if (!has_failed) continue;
    const auto slice = std::make_shared<const pb::Manifest>(read.slice);
    CO_RETURN_IF_ERROR((co_await decode_slice(loop_, slice, read.blocks)).status());
  }
  co_return absl::OkStatus();
}

Task<Status> CallReader::check_unread_slices() {
  std::vector<pb::BlockLocation> locations;
  std::vector<const pb::Manifest*> slices;  // By location.
  for (const pb::Manifest& slice : unread_slices_) {
    for (const auto& [id, location] : list_blocks(slice)) locations.push_back(location);
    slices.resize(locations.size(), &slice);
  }
  for (const size_t index : co_await store_.find_unreadable_blocks(std::move(locations)))
    CO_RETURN_IF_ERROR(co_await check_reads(std::vector(1, start_slice_read(*slices[index]))));
  co_return absl::OkStatus();
}

Task<StatusOr<Fragments>> CallReader::read_next_slice() {
  StatusOr<Fragments> fragments = co_await read_with_retries();
  if (fragments.ok()) co_return fragments;
  has_failed_ = true;
  co_return to_unavailable(add_context(fragments.status(), "cannot read the call's packets"));
}

Task<StatusOr<Fragments>> CallReader::read_with_retries() {
  start_reads();
  if (!has_returned_slice_) {
    CO_RETURN_IF_ERROR(co_await check_reads(std::vector(reads_.begin(), reads_.end())));
    if (!unread_slices_.empty()) CO_RETURN_IF_ERROR(co_await check_unread_slices());
  }
  start_decoding();
  const SliceDecoding decoding = std::move(decodings_.front());
  decodings_.pop_front();
  decode_ahead_size_ -= decoding.stored_size;
  co_await decoding.fragments.wait_until_ready();
  StatusOr<Fragments> fragments = std::move(decoding.fragments.get_value());
  const int retry_limit = std::exchange(has_returned_slice_, true) ? kMaxRetryCount : 0;
  for (int retry = 0; retry < retry_limit && is_transient(fragments.status()); ++retry) {
    co_await sleep_for(loop_, loop_.generate_random() % (kRetryDelay << retry));
    fragments = co_await decode_slice(loop_, decoding.slice, start_slice_read(*decoding.slice).blocks);
  }
  co_return fragments;
}

Task<CallReader::SliceBatch> CallReader::read_slice_batch() {
  SliceBatch batch;
  do {
    batch.push_back(co_await read_next_slice());
  } while (!has_failed_ && batch.size() < kMaxDecodeAheadSliceCount / 2 && !decodings_.empty() &&
           decodings_.front().fragments.is_ready());
  co_return batch;
}

}  // namespace callcap
