#include "codec/block.h"

#include <fmt/format.h>

#include <numeric>

#include "codec/decoding_budget.h"
#include "codec/packet_coder.h"
#include "codec/payload_chunks.h"
#include "fragment/descriptors.h"
#include "fragment/header_layout.h"

namespace callcap {
namespace {

using namespace codec;

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxFramingSize = 64;  // The version and the sizes.
constexpr auto kTextIndex = static_cast<size_t>(Section::kText);

// A header template normally holds the fields of the track's first packet, so this XOR clears them. It is its
// own inverse.
Bytes xor_header_with_first_packet(const Track& track) {
  Bytes header(track.header.size());
  if (!header.empty() && !track.packets.empty())
    header_layout::write_variable_fields(track, track.packets[0], header.data());
  std::ranges::transform(header, track.header, header.begin(), std::bit_xor());
  return header;
}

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

// Returns fragments whose tracks have the right number of zeroed packet records.
std::vector<Fragment> decode_metadata(ByteReader& reader, DecodingBudget& budget) {
  const auto read_count = [&](uint64_t element_cost) -> size_t {
    const auto count = reader.read_varint<uint32_t>();
    if (!budget.charge_cost(count * element_cost)) reader.set_failed();
    return reader.has_failed() ? 0 : count;
  };
  std::vector<Fragment> fragments(read_count(DecodingBudget::kTrackOrFragmentCost));
  for (Fragment& fragment : fragments) {
    fragment = read_fragment_descriptor(reader);
    fragment.tracks.resize(read_count(DecodingBudget::kTrackOrFragmentCost));
    for (Track& track : fragment.tracks) {
      track = read_track_descriptor(reader);
      track.packets.resize(read_count(DecodingBudget::kPacketCost));
    }
  }
  return fragments;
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
  const auto content = std::make_unique_for_overwrite<uint8_t[]>(size);
  uint8_t* end = content.get();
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
  return encode_section(section, {content.get(), size});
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

// The start of each section in the concatenation of all decoded sections, and the end of the last.
using SectionOffsets = std::array<size_t, kSectionCount + 1>;

// Fills the offsets and sizes of `payloads`.
std::optional<SectionOffsets> read_payload_table(size_t metadata_size, TableView payloads,
                                                 BitReader& reader) {
  Column sections(payloads.row_count);
  read_difference_column(sections, reader);
  std::array<IndexRuns, kSectionCount> section_runs;
  for (size_t start = 0, size = 0; start < sections.size(); start += size) {
    if (sections[start] >= kSectionCount) return std::nullopt;
    size = count_leading_values(ColumnView(sections).subspan(start), sections[start]);
    section_runs[sections[start]].push_back(
        {static_cast<uint32_t>(start), static_cast<uint32_t>(size), true});
  }

  SectionOffsets offsets{};
  size_t offset = 0;
  for (size_t section = 0; section < kSectionCount; ++section) {
    if (section == kTextIndex) offset += metadata_size;
    Column sizes(count_new_indexes(section_runs[section]));
    read_column(sizes, reader);
    const uint32_t* next_size = sizes.data();
    for (const IndexRun run : section_runs[section]) {
      for (size_t index = run.first_index; index < size_t{run.first_index} + run.size; ++index) {
        const uint32_t size = *next_size++;
        if (size > kMaxPayloadSize) return std::nullopt;
        payloads[kOffsetColumn][index] = static_cast<uint32_t>(offset);
        payloads[kSizeColumn][index] = size;
        offset += size;
      }
    }
    offsets[section + 1] = offset;
  }
  if (reader.has_failed() || offset > UINT32_MAX) return std::nullopt;
  return offsets;
}

std::optional<SharedBytes> read_sections(const SectionOffsets& offsets, ByteReader& reader) {
  const Buffer content(offsets.back());
  std::array<SectionDecoding, kSectionCount> sections;
  for (size_t index = 0; index < kSectionCount; ++index) {
    const size_t size = offsets[index + 1] - offsets[index];
    if (size > 0)
      sections[index] = {reader.read_sized_bytes(), content.get_view().subspan(offsets[index], size)};
  }
  if (!decode_sections(sections)) return std::nullopt;
  return content.share_prefix(content.size());
}

CALLCAP_MULTIVERSIONED void compute_payload_sums(ByteView content, TableView payloads) {
  for (size_t index = 0; index < payloads.row_count; ++index) {
    const ByteView payload = content.subspan(payloads[kOffsetColumn][index], payloads[kSizeColumn][index]);
    payloads[kSumColumn][index] = fold_payload_sum(sum_payload(payload));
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
    const ByteView prefix = index == kTextIndex ? ByteView(metadata) : ByteView();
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

StatusOr<std::vector<Fragment>> decode_block(ByteView block) {
  const auto make_error = [&](std::string_view part) {
    return absl::DataLossError(fmt::format("block of {} bytes has malformed {}", block.size(), part));
  };
  ByteReader reader(block);
  if (const auto version = reader.read_fixed<uint8_t>(); version != kFormatVersion) {
    return absl::DataLossError(
        fmt::format("block has format version {}, expected {}", version, kFormatVersion));
  }
  DecodingBudget budget(block.size());
  const size_t metadata_size = reader.read_varint<uint32_t>();
  BitReader columns(reader.read_sized_bytes());
  const size_t payload_count = columns.read_number();
  if (!budget.charge_cost(payload_count * DecodingBudget::kPayloadCost)) return make_error("payload sizes");
  Table<kPayloadColumnCount> payloads(payload_count);
  const std::optional<SectionOffsets> offsets =
      read_payload_table(metadata_size, payloads.get_view(), columns);
  if (!offsets || !budget.charge_cost(offsets->back())) return make_error("payload sizes");
  const std::optional<SharedBytes> content = read_sections(*offsets, reader);
  if (!content) return make_error("sections");

  ByteReader metadata(content->get_view().subspan((*offsets)[kTextIndex], metadata_size));
  std::vector<Fragment> fragments = decode_metadata(metadata, budget);
  if (metadata.has_failed()) return make_error("metadata");

  compute_payload_sums(content->get_view(), payloads.get_view());
  PacketCoder packet_coder(payloads.get_view(), count_observations(fragments));
  for (Fragment& fragment : fragments) {
    fragment.payloads = *content;
    for (Track& track : fragment.tracks) {
      if (!packet_coder.read_packets(track, columns)) return make_error("packet columns");
      track.header = xor_header_with_first_packet(track);
    }
  }
  return fragments;
}

}  // namespace callcap
