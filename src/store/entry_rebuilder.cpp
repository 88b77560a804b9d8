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
// Pieces are encrypted, so a wrong code predicts a sample only by chance.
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
  for (size_t index = 0; index < kMaxChunkCount; ++index)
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

// True if `code` makes some samples redundant, and the others predict one of these. With groups they
// must predict all, because different codes share equations.
bool matches_code(const SamplesByIndex& samples, const ErasureCode& code) {
  if (!is_code_valid(code) || samples.rbegin()->first >= code.chunk_count) return false;
  ChunkSet available;
  for (const auto& [index, sample] : samples)
    available[index] = sample.bytes.size() == samples.begin()->second.bytes.size();
  std::vector<size_t> redundant_indexes;
  for (size_t index = code.chunk_count; index-- > 0;) {
    if (!available[index] || !is_recoverable(code, ChunkSet(available).reset(index))) continue;
    available.reset(index);
    redundant_indexes.push_back(index);
  }
  std::vector<CodedPiece> sources;
  for (const auto& [index, sample] : samples) {
    if (available[index]) sources.push_back({index, sample.bytes.get_view()});
  }
  const auto is_predicted = [&](size_t index) {
    Bytes expected(samples.at(index).bytes.size());
    reconstruct_piece(code, sources, index, expected.data());
    return std::ranges::equal(expected, samples.at(index).bytes.get_view());
  };
  const size_t predicted_count = std::ranges::count_if(redundant_indexes, is_predicted);
  return predicted_count > 0 && (code.group_count == 0 || predicted_count == redundant_indexes.size());
}

// That takes one more chunk than a read does. A stripe also satisfies the equations of codes with a divisor
// of its group count, or with larger groups, so those are tried later.
std::optional<ErasureCode> infer_code(const SamplesByIndex& samples) {
  if (samples.empty()) return std::nullopt;
  for (size_t group_count = kMaxChunkCount / kMinParityGroupSize; group_count > 0; --group_count) {
    for (size_t group_size = kMinParityGroupSize; group_size <= kMaxParityGroupSize; ++group_size) {
      const ErasureCode code = make_grouped_code(group_count, group_size);
      if (code.data_count < samples.size() && matches_code(samples, code)) return code;
    }
  }
  for (size_t data_count = 1; data_count < samples.size(); ++data_count) {
    const ErasureCode code{data_count, samples.rbegin()->first + 1};
    if (matches_code(samples, code)) return code;
  }
  return std::nullopt;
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
  const std::optional<ErasureCode> code =
      context.is_standalone && name.id.index == 0 ? ErasureCode{1, 1} : infer_code(samples);
  if (!code) co_return;
  samples.try_emplace(name.id.index, ChunkSample{context.name});

  // An auditor recovers the size of the open segment, and rebuilds the chunks that this node only seems to
  // hold.
  pb::Segment segment;
  segment.set_id(name.id.segment_id);
  segment.set_data_chunk_count(code->data_count);
  segment.set_group_count(code->group_count);
  for (size_t index = 0; index < std::max(code->chunk_count, name.id.index + 1); ++index)
    segment.add_holders(samples.contains(index) ? samples.at(index).holder : context.name);
  segment.set_is_permanent(name.retention_start == kMaxTimestamp);
  segment.set_write_deadline(segment.is_permanent() ? context.clock.get_time() : name.retention_start);
  segment.set_retention_limit(name.retention_limit);
  segment.set_format_version(get_required_format_version(segment));
  if ((co_await put_rebuilt_segment(catalog, segment)).ok())
    spdlog::warn("rebuilt the lost catalog entry of segment {:016x}", segment.id());
}

}  // namespace callcap
