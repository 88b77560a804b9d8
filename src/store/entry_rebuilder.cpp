#include "store/entry_rebuilder.h"

#include <spdlog/spdlog.h>

#include "runtime/synchronization.h"
#include "store/erasure_code.h"
#include "store/placement.h"
#include "store/segment_catalog.h"
#include "store/store_rpc.h"
#include "store/stripe.h"

namespace callcap {
namespace {

constexpr Duration kReadTimeout = 5 * kSecond;
constexpr Duration kDelayPerRequest = 20 * kMillisecond;
// Pieces are encrypted, so a wrong data chunk count predicts a sample only by chance.
constexpr size_t kMinSampleSize = 6;
constexpr size_t kMaxSampleSize = 32;

// The start of a chunk's first piece.
struct ChunkSample {
  std::string holder;
  SharedBytes bytes;
};
using SamplesByIndex = std::map<size_t, ChunkSample>;

// Returns the samples of the chunks that `node` has of the segment.
Task<SamplesByIndex> read_samples(NodeContext& context, std::string node, uint64_t segment_id) {
  pb::CheckChunksRequest check;
  for (size_t index = 0; index < kMaxDataCount + kMaxParityCount; ++index)
    *check.add_queries()->mutable_chunk() = to_proto(ChunkId{segment_id, index});
  const auto response = co_await context.peers.call_rpc(node, kCheckChunks, check, kReadTimeout);
  SamplesByIndex samples;
  for (int index = 0; response.ok() && index < response->states_size(); ++index) {
    if (!response->states(index).exists()) continue;
    pb::ReadChunkRequest read;
    *read.mutable_chunk() = to_proto(ChunkId{segment_id, static_cast<size_t>(index)});
    read.set_size(kPieceHeaderSize + kMaxSampleSize);
    const auto range = co_await context.peers.call_rpc(node, kReadChunkRange, read, kReadTimeout);
    if (!range.ok() || range->attachments.size() != 1) continue;
    const SharedBytes& bytes = range->attachments.front();
    const size_t end = std::min(bytes.size(), get_framed_piece_size(bytes.get_view()));
    if (end >= kPieceHeaderSize + kMinSampleSize)
      samples[index] = {node, bytes.get_subrange(kPieceHeaderSize, end - kPieceHeaderSize)};
  }
  co_return samples;
}

// True if the first `data_count` samples predict another, as the pieces of one stripe.
bool matches_data_count(const SamplesByIndex& samples, size_t data_count) {
  if (samples.rbegin()->first >= data_count + kMaxParityCount) return false;
  std::vector<CodedPiece> sources;
  for (const auto& [index, sample] : samples) {
    if (sample.bytes.size() != samples.begin()->second.bytes.size()) continue;
    if (sources.size() < data_count) {
      sources.push_back({index, sample.bytes.get_view()});
      continue;
    }
    Bytes expected(sample.bytes.size());
    reconstruct_piece(sources, index, expected.data());
    if (std::ranges::equal(expected, sample.bytes.get_view())) return true;
  }
  return false;
}

// Returns 0 if no count matches. That takes one more chunk than a read does.
size_t infer_data_count(const SamplesByIndex& samples) {
  for (size_t count = 1; count < samples.size() && count <= kMaxDataCount; ++count) {
    if (matches_data_count(samples, count)) return count;
  }
  return 0;
}

}  // namespace

Task<> rebuild_catalog_entry(NodeContext& context, Catalog& catalog, ChunkName name) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  std::vector<Task<SamplesByIndex>> reads;
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (node.is_store() && !context.is_standalone && !context.peers.is_suspected(node.name()))
      reads.push_back(read_samples(context, node.name(), name.id.segment_id));
  }
  co_await sleep_for(context.loop, reads.size() * kDelayPerRequest);
  SamplesByIndex samples;
  for (SamplesByIndex& node_samples : co_await wait_for_all(context.loop, std::move(reads)))
    samples.merge(node_samples);
  const size_t data_count = context.is_standalone && name.id.index == 0 ? 1 : infer_data_count(samples);
  if (data_count == 0) co_return;
  samples.try_emplace(name.id.index, ChunkSample{context.name});

  // An auditor recovers the size of the open segment, and rebuilds the chunks that this node only seems to
  // hold.
  pb::Segment segment;
  segment.set_id(name.id.segment_id);
  segment.set_data_chunk_count(data_count);
  for (size_t index = 0; index <= samples.rbegin()->first; ++index)
    segment.add_holders(samples.contains(index) ? samples.at(index).holder : context.name);
  segment.set_is_permanent(name.retention_start == kMaxTimestamp);
  segment.set_write_deadline(segment.is_permanent() ? context.clock.get_time() : name.retention_start);
  segment.set_retention_limit(name.retention_limit);
  segment.set_format_version(get_required_format_version(segment));
  if ((co_await put_rebuilt_segment(catalog, segment)).ok())
    spdlog::warn("rebuilt the lost catalog entry of segment {:016x}", segment.id());
}

}  // namespace callcap
