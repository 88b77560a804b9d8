#include "api/call_reader.h"

#include "api/http_message.h"
#include "codec/block.h"
#include "dump/track_selector.h"

namespace callcap {
namespace {

using Fragments = std::vector<Fragment>;

// A call of three minutes is requested at once, so that it waits for a slow disk or node only once.
constexpr size_t kMaxReadAheadSliceCount = 40;
constexpr size_t kMaxReadAheadStoredSize = size_t{4} << 20;

Task<StatusOr<Fragments>> read_fragments(EventLoop& loop, StoreClient& store, pb::BlockLocation location) {
  CO_ASSIGN_OR_RETURN(const SharedBytes block, co_await store.read_block(std::move(location)));
  co_return co_await run_in_worker(loop, WorkerPool::kQuery, [&] { return decode_block(block.get_view()); });
}

// An unreadable block does no harm if others hold its tracks, as after a recovery or for a kept call.
Task<StatusOr<Fragments>> read_slice(EventLoop& loop, StoreClient& store, pb::Manifest slice) {
  std::vector<Task<StatusOr<Fragments>>> reads;
  for (const auto& [id, location] : list_blocks(slice))
    reads.push_back(read_fragments(loop, store, location));
  Fragments fragments;
  Status read_status;
  for (StatusOr<Fragments>& block : co_await wait_for_all(loop, std::move(reads))) {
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

CallReader::CallReader(EventLoop& loop, StoreClient& store, const pb::Manifest& manifest)
    : loop_(loop), store_(store) {
  for (const pb::Record& record : manifest.fragments()) {
    *unread_slices_[record.fragment().slice()].add_fragments() = record;
  }
}

void CallReader::start_reads() {
  while (!unread_slices_.empty() && reads_.size() < kMaxReadAheadSliceCount &&
         read_ahead_size_ < kMaxReadAheadStoredSize) {
    pb::Manifest slice = std::move(unread_slices_.extract(unread_slices_.begin()).mapped());
    size_t stored_size = 0;
    for (const auto& [id, location] : list_blocks(slice)) stored_size += location.size();
    read_ahead_size_ += stored_size;
    reads_.push_back({start_task(loop_, read_slice(loop_, store_, std::move(slice))), stored_size});
  }
}

Task<StatusOr<Fragments>> CallReader::read_next_slice() {
  start_reads();
  const SliceRead read = std::move(reads_.front());
  reads_.pop_front();
  read_ahead_size_ -= read.stored_size;
  co_await read.fragments.wait_until_ready();
  co_return std::move(read.fragments.get_value());
}

}  // namespace callcap
