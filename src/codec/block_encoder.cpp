#include "codec/block.h"
#include "codec/block_format.h"
#include "codec/decoding_budget.h"
#include "codec/packet_coder.h"
#include "codec/scratch_array.h"
#include "fragment/descriptors.h"

namespace callcap {
namespace {

using namespace codec;

constexpr size_t kMaxFramingSize = 64;  // The version and the sizes.

Bytes encode_metadata(std::span<const Fragment> fragments, DecodingBudget& budget) {
  Bytes metadata;
  ByteWriter writer(metadata);
  writer.write_varint(fragments.size());
  for (const Fragment& fragment : fragments) {
    write_fragment_descriptor(fragment, writer);
    writer.write_varint(fragment.tracks.size());
    budget.charge_cost((1 + fragment.tracks.size()) * DecodingBudget::kTrackOrFragmentCost);
    for (const Track& track : fragment.tracks) {
      write_track_descriptor(track, xor_header_with_first_packet(track), writer);
      writer.write_varint(track.packets.size());
      budget.charge_cost(track.packets.size() * DecodingBudget::kPacketCost);
    }
  }
  return metadata;
}

// Consecutive payloads of one section.
using PayloadRun = std::span<const DistinctPayload>;
using SectionRuns = std::array<absl::InlinedVector<PayloadRun, 32>, kSectionCount>;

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

// Returns the compressed concatenation of `prefix` and `runs`.
Bytes encode_payloads(Section section, ByteView prefix, std::span<const PayloadRun> runs,
                      DecodingBudget& budget) {
  size_t size = prefix.size();
  for (const PayloadRun run : runs) {
    for (const DistinctPayload& payload : run) size += payload.bytes.size();
  }
  if (size == 0) return {};
  budget.charge_cost(size);
  const ScratchArray<uint8_t> content(size);
  uint8_t* end = content.data();
  ByteView pending = prefix;  // Adjacent payloads are copied together.
  for (const PayloadRun run : runs) {
    for (const DistinctPayload& payload : run) {
      if (payload.bytes.data() == pending.data() + pending.size()) {
        pending = {pending.data(), pending.size() + payload.bytes.size()};
      } else {
        end = std::copy(pending.begin(), pending.end(), end);
        pending = payload.bytes;
      }
    }
  }
  std::copy(pending.begin(), pending.end(), end);
  return encode_section(section, content.get_view());
}

void write_tracks(std::span<const Fragment> fragments, const BlockMatches& matches, BitWriter& writer) {
  Table<kPayloadColumnCount> payloads(matches.payloads.size());
  const MutableColumnView sums = payloads.get_view()[kSumColumn];
  size_t total_size = 0;
  for (size_t index = 0; index < sums.size(); ++index) {
    sums[index] = matches.payloads[index].word_sum;
    total_size += matches.payloads[index].bytes.size();
  }
  CALLCAP_CHECK(total_size <= INT32_MAX);
  PacketCoder packet_coder(payloads.get_view(), matches.packet_count);
  auto track_matches = matches.tracks.begin();
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) packet_coder.write_packets(track, *track_matches++, writer);
  }
}

}  // namespace

Bytes encode_block(std::span<const Fragment> fragments) {
  const BlockMatches matches = match_packets(fragments);
  const SectionRuns section_runs = group_by_section(matches.payloads);
  BitWriter columns;
  write_payload_table(matches.payloads, section_runs, columns);
  write_tracks(fragments, matches, columns);

  DecodingBudget budget;
  budget.charge_cost(matches.payloads.size() * DecodingBudget::kPayloadCost);
  const Bytes metadata = encode_metadata(fragments, budget);
  std::array<Bytes, kSectionCount> sections;
  size_t max_size = kMaxFramingSize + columns.get_bytes().size();
  for (size_t index = 0; index < kSectionCount; ++index) {
    const ByteView prefix = index == kTextIndex ? metadata : ByteView();
    sections[index] = encode_payloads(static_cast<Section>(index), prefix, section_runs[index], budget);
    max_size += sections[index].size();
  }

  Bytes block;
  block.reserve(max_size);
  ByteWriter writer(block);
  writer.write_fixed(kFormatVersion);
  writer.write_varint(metadata.size());
  writer.write_sized_bytes(columns.get_bytes());
  for (const Bytes& section : sections) {
    if (!section.empty()) writer.write_sized_bytes(section);
  }
  block.resize(std::max(block.size(), budget.get_min_block_size()));
  return block;
}

}  // namespace callcap
