#include <fmt/format.h>

#include "codec/block.h"
#include "codec/block_format.h"
#include "codec/content_checksum.h"
#include "codec/decoding_budget.h"
#include "codec/derived_payloads.h"
#include "codec/frame_normalizer.h"
#include "codec/packet_coder.h"
#include "codec/payload_chunks.h"
#include "fragment/descriptors.h"

namespace callcap {
namespace {

using namespace codec;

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

// The start of each section in the concatenation of all decoded sections, and the end of the last.
using SectionOffsets = std::array<size_t, kCopiedIndex + 2>;

// Fills the offsets and sizes of `payloads`.
std::optional<SectionOffsets> read_payload_table(uint32_t version, size_t metadata_size, TableView payloads,
                                                 BitReader& reader) {
  Column sections(payloads.row_count);
  read_difference_column(sections, reader);
  std::array<IndexRuns, kCopiedIndex + 1> section_runs;
  for (size_t start = 0, size = 0; start < sections.size(); start += size) {
    if (sections[start] > kCopiedIndex) return std::nullopt;
    size = count_leading_values(ColumnView(sections).subspan(start), sections[start]);
    section_runs[sections[start]].push_back(
        {static_cast<uint32_t>(start), static_cast<uint32_t>(size), true});
  }

  SectionOffsets offsets{};
  size_t offset = 0;
  for (size_t section = 0; section <= kCopiedIndex; ++section) {
    if (section == kTextIndex) offset += metadata_size;
    if (!section_runs[section].empty()) offset += get_carried_size(section, version);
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

bool read_sections(uint32_t version, const SectionOffsets& offsets, const Buffer& content,
                   ByteReader& reader) {
  std::array<SectionDecoding, kSectionCount> sections;
  for (size_t index = 0; index < kSectionCount; ++index) {
    const size_t size = offsets[index + 1] - offsets[index];
    if (size > 0)
      sections[index] = {reader.read_sized_bytes(), content.get_view().subspan(offsets[index], size)};
  }
  return decode_sections(sections, version);
}

// Returns `stored_columns` with the rest of the columns, which the decoded sections in `content` carry.
Bytes join_columns(uint32_t version, ByteView stored_columns, const SectionOffsets& offsets,
                   ByteView content) {
  Bytes columns(stored_columns.begin(), stored_columns.end());
  for (size_t index = 0; index < kSectionCount; ++index) {
    if (offsets[index] < offsets[index + 1])
      ByteWriter(columns).write_bytes(content.subspan(offsets[index], get_carried_size(index, version)));
  }
  return columns;
}

void restore_frames(const SectionOffsets& offsets, MutableByteView content, TableView payloads) {
  for (size_t index = 0; index < payloads.row_count; ++index) {
    const size_t offset = payloads[kOffsetColumn][index];
    if (offset >= offsets[kTextIndex] && offset < offsets[kTextIndex + 1])
      restore_frame(content.subspan(offset, payloads[kSizeColumn][index]));
  }
}

CALLCAP_MULTIVERSIONED void compute_payload_sums(ByteView content, TableView payloads) {
  for (size_t index = 0; index < payloads.row_count; ++index) {
    const ByteView payload = content.subspan(payloads[kOffsetColumn][index], payloads[kSizeColumn][index]);
    payloads[kSumColumn][index] = fold_payload_sum(sum_payload(payload));
  }
}

}  // namespace

StatusOr<std::vector<Fragment>> decode_block(ByteView block) {
  const auto make_error = [&](std::string_view part) {
    return absl::DataLossError(fmt::format("block of {} bytes has malformed {}", block.size(), part));
  };
  ByteReader reader(block);
  const uint32_t version = reader.read_fixed<uint8_t>();
  if (version == 0 || version > kBlockFormatVersion) {
    return absl::DataLossError(
        fmt::format("block has format version {}, expected 1 to {}", version, kBlockFormatVersion));
  }
  DecodingBudget budget(block.size());
  const size_t metadata_size = reader.read_varint<uint32_t>();
  const ByteView stored_columns = reader.read_sized_bytes();
  BitReader columns(stored_columns);
  const size_t payload_count = columns.read_number();
  if (!budget.charge_cost(payload_count * DecodingBudget::kPayloadCost)) return make_error("payload sizes");
  Table<kPayloadColumnCount> payloads(payload_count);
  const std::optional<SectionOffsets> offsets =
      read_payload_table(version, metadata_size, payloads.get_view(), columns);
  if (!offsets || !budget.charge_cost(offsets->back())) return make_error("payload sizes");
  const std::optional<Derivations> derivations =
      version >= 2 ? read_derivations(payload_count, budget, columns) : Derivations();
  if (!derivations) return make_error("derivations");
  const size_t ciphertext_size = sum_ciphertext_sizes(*derivations, payloads.get_view());
  if (!budget.charge_cost(ciphertext_size) || offsets->back() + ciphertext_size > UINT32_MAX)
    return make_error("payload sizes");
  const Buffer content(offsets->back() + ciphertext_size);
  if (!read_sections(version, *offsets, content, reader)) return make_error("sections");
  const Bytes joined_columns = join_columns(version, stored_columns, *offsets, content.get_view());
  columns.extend_input(joined_columns);
  if (version >= 2) restore_frames(*offsets, content.get_view(), payloads.get_view());
  if (!derive_payloads(*derivations, (*offsets)[kCopiedIndex], content.get_view(), payloads.get_view()))
    return make_error("derivations");

  ByteReader metadata(content.get_view().subspan((*offsets)[kTextIndex], metadata_size));
  std::vector<Fragment> fragments = decode_metadata(metadata, budget);
  if (metadata.has_failed()) return make_error("metadata");

  compute_payload_sums(content.get_view(), payloads.get_view());
  PacketCoder packet_coder(payloads.get_view(), count_observations(fragments));
  for (Fragment& fragment : fragments) {
    fragment.payloads = content.share_prefix(content.size());
    for (Track& track : fragment.tracks) {
      if (!packet_coder.read_packets(track, columns)) return make_error("packet columns");
      track.header = xor_header_with_first_packet(track);
    }
  }
  // The blocks of releases up to 0.5.0 end here, or continue with padding.
  if (reader.read_fixed<uint8_t>() == kContentChecksumMarker &&
      (reader.read_fixed<uint32_t>() != compute_content_checksum(fragments) || reader.has_failed())) {
    return absl::DataLossError(
        fmt::format("block of {} bytes decodes to other packets than were encoded", block.size()));
  }
  return fragments;
}

}  // namespace callcap
