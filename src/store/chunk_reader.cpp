#include "store/chunk_reader.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "runtime/synchronization.h"
#include "store/erasure_code.h"
#include "store/store_rpc.h"
#include "store/stripe.h"

namespace callcap {
namespace {

constexpr Duration kRangeReadTimeout = 4 * kSecond;
constexpr Duration kSuspectedSegmentTimeout = 700 * kMillisecond;
constexpr Duration kPieceReadTimeout = 10 * kSecond;
// If none of its first sources answers for this long, a reconstruction also reads the other chunks.
constexpr Duration kSlowRangeGroupTimeout = 100 * kMillisecond;
constexpr Duration kSlowPieceGroupTimeout = 3 * kSecond;
constexpr int kSlowGroupRoundTripCount = 3;

using SourceBytes = IndexedResult<SharedBytes>;

void reconstruct_subrange(const ChunkRead& read, const std::vector<SourceBytes>& sources, size_t offset,
                          size_t size, const Buffer& output) {
  std::vector<CodedPiece> pieces;
  for (const SourceBytes& source : sources)
    pieces.push_back({source.index, source.result.get_view().subspan(offset, size)});
  reconstruct_piece(get_code(*read.segment), pieces, read.chunk_index, output.data() + offset);
}

// Pieces have the same boundaries in all chunks, so the shortest source determines how many are rebuilt.
SharedBytes reconstruct_bytes(const ChunkRead& read, const std::vector<SourceBytes>& sources) {
  const ByteView shortest = std::ranges::min_element(sources, {}, [](const SourceBytes& source) {
                              return source.result.size();
                            })->result.get_view();
  const Buffer output(shortest.size());
  if (read.mode == ChunkRead::Mode::kRange) {
    reconstruct_subrange(read, sources, 0, output.size(), output);
    return output.share_prefix(output.size());
  }
  for (size_t offset = 0; offset < output.size();) {
    const size_t size = get_framed_piece_size(shortest.subspan(offset));
    reconstruct_subrange(read, sources, offset + kPieceHeaderSize, size - kPieceHeaderSize, output);
    write_piece_header({read.segment->id(), read.chunk_index}, read.offset + offset,
                       output.get_view().subspan(offset, size));
    offset += size;
  }
  return output.share_prefix(output.size());
}

bool is_valid_response(const ChunkRead& read, const ChunkBytes& response) {
  if (response.attachments.size() != 1) return false;
  const ByteView bytes = response.attachments[0].get_view();
  if (read.mode == ChunkRead::Mode::kRange) return bytes.size() == read.size;
  return !bytes.empty() &&
         find_valid_prefix({read.segment->id(), read.chunk_index}, read.offset, bytes).size == bytes.size();
}

Task<StatusOr<SharedBytes>> read_from_node(NodeContext& context, ChunkRead read, std::string holder) {
  pb::ReadChunkRequest request;
  *request.mutable_chunk() = to_proto(ChunkId{read.segment->id(), read.chunk_index});
  request.set_offset(read.offset);
  request.set_size(read.size);
  const bool is_suspected =
      context.peers.is_suspected(holder) && is_segment_suspected(context, *read.segment);
  Task<StatusOr<ChunkBytes>> call =
      read.mode == ChunkRead::Mode::kRange
          ? context.peers.call_rpc(holder, kReadChunkRange, request,
                                   is_suspected ? kSuspectedSegmentTimeout : kRangeReadTimeout)
          : context.peers.call_rpc(holder, kReadPieces, {request, {SharedBytes()}}, kPieceReadTimeout);
  const StatusOr<ChunkBytes> response = co_await call;
  if (!response.ok()) co_return add_context(response.status(), "holder " + holder);
  // The checksums of a repair's pieces would take a ninth of the event loop's time.
  const auto validate = [&] { return is_valid_response(read, *response); };
  const bool is_valid = read.mode == ChunkRead::Mode::kRange
                            ? validate()
                            : co_await run_in_worker(context.loop, WorkerPool::kCompute, validate);
  if (!is_valid) co_return absl::DataLossError(fmt::format("holder {} sent a malformed response", holder));
  co_return response->attachments[0];
}

Task<StatusOr<SharedBytes>> read_from_any_copy(NodeContext& context, ChunkRead read) {
  TaskGroup<StatusOr<SharedBytes>> reads(context.loop);
  reads.add_task(read_from_node(context, read, read.segment->holders(read.chunk_index)));
  for (const pb::Segment::Copy& copy : read.segment->copies()) {
    if (copy.index() == read.chunk_index && !context.peers.is_suspected(copy.holder()))
      reads.add_task(read_from_node(context, read, copy.holder()));
  }
  StatusOr<SharedBytes> bytes;
  while (!bytes.ok() && reads.get_pending_count() > 0) bytes = *co_await reads.take_next();
  co_return bytes;
}

ChunkSet select_unsuspected_chunks(const NodeContext& context, const pb::Segment& segment) {
  ChunkSet chunks;
  for (size_t index = 0; const std::string& holder : segment.holders())
    chunks[index++] = !context.peers.is_suspected(holder);
  return chunks;
}

// The chunks to read first. A client's read takes the whole group, so that it waits for the fastest only.
ChunkSet select_first_sources(const NodeContext& context, const ChunkRead& read) {
  const ErasureCode code = get_code(*read.segment);
  const ChunkSet group = get_group_chunks(code, read.chunk_index).reset(read.chunk_index);
  ChunkSet sources = group & select_unsuspected_chunks(context, *read.segment);
  if (!can_reconstruct(code, sources, read.chunk_index)) return get_all_chunks(code);
  if (read.mode == ChunkRead::Mode::kRange) return group;
  for (size_t index = code.chunk_count; code.group_count <= 1 && sources.count() > code.data_count;)
    sources.reset(--index);
  return sources;
}

}  // namespace

bool is_segment_suspected(const NodeContext& context, const pb::Segment& segment) {
  const ChunkSet unsuspected = select_unsuspected_chunks(context, segment);
  return unsuspected.count() + 1 < get_chunk_count(segment) &&
         !is_recoverable(get_code(segment), unsuspected);
}

Task<StatusOr<SharedBytes>> read_from_holder(NodeContext& context, ChunkRead read) {
  if (!read.segment->copies().empty()) return read_from_any_copy(context, std::move(read));
  std::string holder = read.segment->holders(read.chunk_index);
  return read_from_node(context, std::move(read), std::move(holder));
}

Task<StatusOr<SharedBytes>> reconstruct_from_peers(NodeContext& context, ChunkRead read,
                                                   uint64_t* received_size) {
  const ErasureCode code = get_code(*read.segment);
  TaskGroup<IndexedResult<StatusOr<SharedBytes>>> reads(context.loop);
  ChunkSet unrequested = get_all_chunks(code).reset(read.chunk_index);
  ChunkSet unfailed = unrequested;
  const auto request_chunks = [&](ChunkSet chunks) {
    for (size_t index = 0; index < code.chunk_count; ++index) {
      if (!chunks[index] || !unrequested[index]) continue;
      unrequested.reset(index);
      ChunkRead source_read = read;
      source_read.chunk_index = index;
      reads.add_task(attach_index(index, read_from_holder(context, std::move(source_read))));
    }
  };
  request_chunks(select_first_sources(context, read));
  const Duration slow_group_timeout =
      (read.mode == ChunkRead::Mode::kRange ? kSlowRangeGroupTimeout : kSlowPieceGroupTimeout) +
      kSlowGroupRoundTripCount * context.peers.get_site_round_trip(read.segment->holders(read.chunk_index));

  std::vector<SourceBytes> sources;
  std::vector<std::string> errors;
  for (ChunkSet received; !can_reconstruct(code, received, read.chunk_index);) {
    if (!can_reconstruct(code, unfailed, read.chunk_index)) {
      co_return absl::UnavailableError(
          fmt::format("too few other chunks are readable ({})", fmt::join(errors, "; ")));
    }
    const auto source = co_await reads.take_next(unrequested.any() ? slow_group_timeout : kMaxTimestamp);
    if (source && source->result.ok()) {
      sources.push_back({source->index, *source->result});
      received.set(source->index);
      continue;
    }
    request_chunks(unrequested);
    if (!source) continue;
    errors.push_back(get_message(source->result.status()));
    unfailed.reset(source->index);
  }
  if (received_size) {
    for (const SourceBytes& source : sources) *received_size += source.result.size();
  }
  const WorkerPool pool = read.mode == ChunkRead::Mode::kRange ? WorkerPool::kQuery : WorkerPool::kCompute;
  co_return co_await run_in_worker(context.loop, pool, [&] { return reconstruct_bytes(read, sources); });
}

}  // namespace callcap
