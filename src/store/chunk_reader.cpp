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

using SourceBytes = IndexedResult<SharedBytes>;

void reconstruct_subrange(const std::vector<SourceBytes>& sources, size_t index, size_t offset, size_t size,
                          const Buffer& output) {
  std::vector<CodedPiece> pieces;
  for (const SourceBytes& source : sources)
    pieces.push_back({source.index, source.result.get_view().subspan(offset, size)});
  reconstruct_piece(pieces, index, output.data() + offset);
}

// Pieces have the same boundaries in all chunks, so the shortest source determines how many are rebuilt.
SharedBytes reconstruct_bytes(const ChunkRead& read, const std::vector<SourceBytes>& sources) {
  const ByteView shortest = std::ranges::min_element(sources, {}, [](const SourceBytes& source) {
                              return source.result.size();
                            })->result.get_view();
  const Buffer output(shortest.size());
  if (read.mode == ChunkRead::Mode::kRange) {
    reconstruct_subrange(sources, read.chunk_index, 0, output.size(), output);
    return output.share_prefix(output.size());
  }
  for (size_t offset = 0; offset < output.size();) {
    const size_t size = get_framed_piece_size(shortest.subspan(offset));
    reconstruct_subrange(sources, read.chunk_index, offset + kPieceHeaderSize, size - kPieceHeaderSize,
                         output);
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
  if (!is_valid_response(read, *response))
    co_return absl::DataLossError(fmt::format("holder {} sent a malformed response", holder));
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

}  // namespace

bool is_segment_suspected(const NodeContext& context, const pb::Segment& segment) {
  size_t suspected_count = 0;
  for (const std::string& holder : segment.holders()) suspected_count += context.peers.is_suspected(holder);
  return suspected_count > std::max<size_t>(get_parity_count(segment), 1);
}

Task<StatusOr<SharedBytes>> read_from_holder(NodeContext& context, ChunkRead read) {
  if (!read.segment->copies().empty()) return read_from_any_copy(context, std::move(read));
  std::string holder = read.segment->holders(read.chunk_index);
  return read_from_node(context, std::move(read), std::move(holder));
}

Task<StatusOr<SharedBytes>> reconstruct_from_peers(NodeContext& context, ChunkRead read) {
  TaskGroup<IndexedResult<StatusOr<SharedBytes>>> reads(context.loop);
  for (size_t index = 0; index < get_chunk_count(*read.segment); ++index) {
    if (index == read.chunk_index) continue;
    ChunkRead source_read = read;
    source_read.chunk_index = index;
    reads.add_task(attach_index(index, read_from_holder(context, std::move(source_read))));
  }

  const size_t data_count = read.segment->data_chunk_count();
  std::vector<SourceBytes> sources;
  std::vector<std::string> errors;
  while (sources.size() < data_count) {
    if (sources.size() + reads.get_pending_count() < data_count) {
      co_return absl::UnavailableError(
          fmt::format("fewer than {} other chunks are readable ({})", data_count, fmt::join(errors, "; ")));
    }
    const auto [index, bytes] = *co_await reads.take_next();
    if (bytes.ok()) {
      sources.push_back({index, *bytes});
    } else {
      errors.push_back(get_message(bytes.status()));
    }
  }
  const WorkerPool pool = read.mode == ChunkRead::Mode::kRange ? WorkerPool::kQuery : WorkerPool::kCompute;
  co_return co_await run_in_worker(context.loop, pool, [&] { return reconstruct_bytes(read, sources); });
}

}  // namespace callcap
