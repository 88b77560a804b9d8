#include <numeric>

#include "codec/block.h"
#include "codec/block_format.h"
#include "codec/content_checksum.h"
#include "codec/copy_finder.h"
#include "codec/decoding_budget.h"
#include "codec/frame_normalizer.h"
#include "codec/packet_coder.h"
#include "codec/payload_chunks.h"
#include "codec/payload_decryptor.h"
#include "codec/scratch_array.h"

namespace callcap {
namespace {

using namespace codec;

constexpr size_t kMaxFramingSize = 64;  // The version, the sizes and the checksum.

// Consecutive payloads of one section.
using PayloadRun = std::span<const DistinctPayload>;
using SectionRuns = std::array<absl::InlinedVector<PayloadRun, 32>, kCopiedIndex + 1>;

SectionRuns group_by_section(std::span<const DistinctPayload> payloads) {
  SectionRuns runs;
  for (size_t start = 0, end = 0; start < payloads.size(); start = end) {
    const Section section = payloads[start].section;
    while (end < payloads.size() && payloads[end].section == section) ++end;
    runs[static_cast<size_t>(section)].push_back(payloads.subspan(start, end - start));
  }
  return runs;
}

// Writes the section and size of each payload.
void write_payload_table(std::span<const DistinctPayload> payloads, const SectionRuns& section_runs,
                         BitWriter& writer) {
  Column values(payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index)
    values[index] = static_cast<uint32_t>(payloads[index].section);
  writer.write_number(static_cast<uint32_t>(payloads.size()));
  write_difference_column(values, writer);
  for (const auto& runs : section_runs) {
    size_t count = 0;
    for (const PayloadRun run : runs) {
      for (const DistinctPayload& payload : run)
        values[count++] = static_cast<uint32_t>(payload.bytes.size());
    }
    write_column({values.data(), count}, writer);
  }
}

CALLCAP_MULTIVERSIONED void concatenate_payloads(std::span<const PayloadRun> runs, uint8_t* destination) {
  for (const PayloadRun run : runs) {
    for (const DistinctPayload& payload : run) destination = copy_payload(payload.bytes, destination);
  }
}

// `frames` is the concatenation of `runs`.
void normalize_frames(std::span<const PayloadRun> runs, MutableByteView frames) {
  for (const PayloadRun run : runs) {
    for (const DistinctPayload& payload : run) {
      normalize_frame(frames.first(payload.bytes.size()));
      frames = frames.subspan(payload.bytes.size());
    }
  }
}

// Returns the compressed concatenation of `prefix` and `runs`.
Bytes encode_payloads(Section section, ByteView prefix, std::span<const PayloadRun> runs, uint32_t version) {
  size_t size = prefix.size();
  for (const PayloadRun run : runs) {
    for (const DistinctPayload& payload : run) size += payload.bytes.size();
  }
  if (size == 0) return {};
  const ScratchArray<uint8_t> content(size);
  concatenate_payloads(runs, std::copy(prefix.begin(), prefix.end(), content.data()));
  if (section == Section::kText && version >= 2)
    normalize_frames(runs, content.get_view().subspan(prefix.size()));
  return encode_section(section, content.get_view(), version);
}

void write_tracks(std::span<const Fragment> fragments, const BlockMatches& matches, BitWriter& writer) {
  Table<kPayloadColumnCount> payloads(matches.payloads.size());
  const MutableColumnView sums = payloads.get_view()[kSumColumn];
  for (size_t index = 0; index < sums.size(); ++index) sums[index] = matches.payloads[index].word_sum;
  PacketCoder packet_coder(payloads.get_view(), matches.packet_count);
  auto track_matches = matches.tracks.begin();
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) packet_coder.write_packets(track, *track_matches++, writer);
  }
}

size_t sum_sizes(std::span<const DistinctPayload> payloads) {
  size_t size = 0;
  for (const DistinctPayload& payload : payloads) size += payload.bytes.size();
  CALLCAP_CHECK(size <= INT32_MAX);
  return size;
}

// Makes the payloads of `matches` plaintexts, which `buffers` may hold.
Derivations find_derivations(std::span<const Fragment> fragments, const CallKeys& keys, BlockMatches& matches,
                             std::vector<Buffer>& buffers) {
  Derivations derivations;
  const auto tracks = list_track_payloads(fragments, matches);
  buffers = decrypt_payloads(tracks, keys, derivations);
  if (!buffers.empty() || has_mixed_formats(tracks))
    derivations.copy_groups = extract_copies(tracks, matches.payloads);
  return derivations;
}

}  // namespace

Bytes encode_block(std::span<const Fragment> fragments, const BlockOptions& options) {
  BlockMatches matches = match_packets(fragments);
  std::vector<Buffer> plaintext_buffers;
  std::optional<Derivations> derivations;
  if (options.version >= 2)
    derivations = find_derivations(fragments, options.srtp_keys, matches, plaintext_buffers);

  const SectionRuns section_runs = group_by_section(matches.payloads);
  DecodingBudget budget;
  BitWriter columns;
  write_payload_table(matches.payloads, section_runs, columns);
  if (derivations) {
    write_derivations(*derivations, budget, columns);
    budget.charge_cost(derivations->sum_ciphertext_sizes(
        [&](size_t index) { return matches.payloads[index].bytes.size(); }));
  }
  const size_t table_size = columns.get_bytes().size();
  write_tracks(fragments, matches, columns);
  std::array<size_t, kSectionCount> carried_sizes{};
  for (size_t index = 0; index < kSectionCount; ++index)
    carried_sizes[index] = section_runs[index].empty() ? 0 : get_carried_size(index, options.version);
  // The decoder reads the table before the sections, so they may carry no part of it.
  const size_t carried_size = std::reduce(carried_sizes.begin(), carried_sizes.end());
  while (columns.get_bytes().size() < table_size + carried_size) columns.write_bits(0, 8);
  const ByteView stored_columns = columns.get_bytes().first(columns.get_bytes().size() - carried_size);
  ByteReader carried_columns(columns.get_bytes().last(carried_size));

  budget.charge_cost(matches.payloads.size() * DecodingBudget::kPayloadCost + sum_sizes(matches.payloads) +
                     carried_size);
  budget.charge_cost((fragments.size() + matches.tracks.size()) * DecodingBudget::kTrackOrFragmentCost +
                     count_observations(fragments) * DecodingBudget::kPacketCost);
  const Bytes metadata = encode_metadata(fragments);
  std::array<Bytes, kSectionCount> sections;
  size_t max_size = kMaxFramingSize + columns.get_bytes().size();
  for (size_t index = 0; index < kSectionCount; ++index) {
    const ByteView prefix = index == kTextIndex ? metadata : carried_columns.read_bytes(carried_sizes[index]);
    sections[index] =
        encode_payloads(static_cast<Section>(index), prefix, section_runs[index], options.version);
    max_size += sections[index].size();
  }

  Bytes block;
  block.reserve(max_size);
  ByteWriter writer(block);
  writer.write_fixed(static_cast<uint8_t>(options.version));
  writer.write_varint(metadata.size());
  writer.write_sized_bytes(stored_columns);
  for (const Bytes& section : sections) {
    if (!section.empty()) writer.write_sized_bytes(section);
  }
  if (options.version >= 3) {
    writer.write_fixed(kContentChecksumMarker);
    writer.write_fixed(matches.content_checksum);
  }
  block.resize(std::max(block.size(), budget.get_min_block_size()));
  return block;
}

}  // namespace callcap
