#include "codec/block.h"

#include <fmt/format.h>

#include <numeric>

#include "base/internet_checksum.h"
#include "codec/decoding_budget.h"
#include "codec/packet_coder.h"
#include "fragment/descriptors.h"
#include "fragment/header_layout.h"

namespace callcap {
namespace {

using namespace codec;

constexpr uint8_t kFormatVersion = 1;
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

size_t count_observations(std::span<const Fragment> fragments) {
  size_t count = 0;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) count += track.packets.size();
  }
  return count;
}

// Writes the section and size of each payload.
void write_payload_table(std::span<const DistinctPayload> payloads, BitWriter& writer) {
  Column sections(payloads.size());
  std::array<Column, kSectionCount> sizes;
  for (size_t index = 0; index < payloads.size(); ++index) {
    sections[index] = static_cast<uint32_t>(payloads[index].section);
    Column& section_sizes = sizes[sections[index]];
    if (section_sizes.empty()) section_sizes.reserve(payloads.size() - index);
    section_sizes.push_back(static_cast<uint32_t>(payloads[index].bytes.size()));
  }
  writer.write_number(static_cast<uint32_t>(payloads.size()));
  write_difference_column(sections, writer);
  for (const Column& column : sizes) write_column(column, writer);
}

// Writes the metadata and payloads, concatenated by section and compressed.
void write_sections(ByteView metadata, std::span<const DistinctPayload> payloads, DecodingBudget& budget,
                    ByteWriter& writer) {
  std::array<size_t, kSectionCount> sizes{};
  sizes[kTextIndex] = metadata.size();
  for (const DistinctPayload& payload : payloads)
    sizes[static_cast<size_t>(payload.section)] += payload.bytes.size();
  const Buffer content(std::reduce(sizes.begin(), sizes.end()));
  CALLCAP_CHECK(content.size() <= UINT32_MAX);
  budget.charge_cost(content.size() + payloads.size() * DecodingBudget::kPayloadCost);

  std::array<uint8_t*, kSectionCount> ends;
  std::exclusive_scan(sizes.begin(), sizes.end(), ends.begin(), content.data());
  const auto append_bytes = [&](size_t section, ByteView bytes) {
    ends[section] = std::copy(bytes.begin(), bytes.end(), ends[section]);
  };
  append_bytes(kTextIndex, metadata);
  for (const DistinctPayload& payload : payloads)
    append_bytes(static_cast<size_t>(payload.section), payload.bytes);
  for (size_t section = 0; section < kSectionCount; ++section) {
    if (sizes[section] == 0) continue;
    writer.write_sized_bytes(
        encode_section(static_cast<Section>(section), {ends[section] - sizes[section], sizes[section]}));
  }
}

// The payloads' positions in the concatenation of all decoded sections.
struct PayloadTable {
  std::vector<PayloadEntry> payloads;
  std::array<size_t, kSectionCount + 1> section_offsets{};
};

std::optional<PayloadTable> read_payload_table(size_t metadata_size, BitReader& reader,
                                               DecodingBudget& budget) {
  const size_t payload_count = reader.read_number();
  if (!budget.charge_cost(payload_count * DecodingBudget::kPayloadCost)) return std::nullopt;
  const Column sections = read_difference_column(payload_count, reader);
  if (std::ranges::any_of(sections, [](uint32_t section) { return section >= kSectionCount; }))
    return std::nullopt;

  PayloadTable table{std::vector<PayloadEntry>(payload_count)};
  size_t offset = 0;
  for (uint32_t section = 0; section < kSectionCount; ++section) {
    if (section == kTextIndex) offset += metadata_size;
    size_t index = 0;
    for (const uint32_t size : read_column(std::ranges::count(sections, section), reader)) {
      if (size > kMaxPayloadSize) return std::nullopt;
      while (sections[index] != section) ++index;
      table.payloads[index++] = {static_cast<uint32_t>(offset), size};
      offset += size;
    }
    table.section_offsets[section + 1] = offset;
  }
  if (reader.has_failed() || offset > UINT32_MAX || !budget.charge_cost(offset)) return std::nullopt;
  return table;
}

std::optional<SharedBytes> read_sections(const PayloadTable& table, ByteReader& reader) {
  const Buffer content(table.section_offsets.back());
  for (size_t section = 0; section < kSectionCount; ++section) {
    const MutableByteView destination(content.data() + table.section_offsets[section],
                                      content.data() + table.section_offsets[section + 1]);
    if (destination.empty()) continue;
    if (!decode_section(static_cast<Section>(section), reader.read_sized_bytes(), destination))
      return std::nullopt;
  }
  return content.share_prefix(content.size());
}

}  // namespace

Bytes encode_block(std::span<const Fragment> fragments) {
  PacketMatcher matcher(count_observations(fragments));
  std::vector<std::pair<const Track*, std::vector<PacketMatch>>> matched_tracks;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks)
      matched_tracks.emplace_back(&track, matcher.match_track(track, fragment.payloads.get_view()));
  }
  const std::vector<DistinctPayload>& payloads = matcher.get_payloads();
  std::vector<PayloadEntry> entries(payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index)
    entries[index].word_sum = internet_checksum::sum_words(payloads[index].bytes);

  BitWriter columns;
  write_payload_table(payloads, columns);
  PacketCoder packet_coder(std::move(entries));
  for (const auto& [track, matches] : matched_tracks) packet_coder.write_packets(*track, matches, columns);

  DecodingBudget budget;
  const Bytes metadata = encode_metadata(fragments, budget);
  Bytes block;
  ByteWriter writer(block);
  writer.write_fixed(kFormatVersion);
  writer.write_varint(metadata.size());
  writer.write_sized_bytes(columns.get_bytes());
  write_sections(metadata, payloads, budget, writer);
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
  std::optional<PayloadTable> table = read_payload_table(metadata_size, columns, budget);
  if (!table) return make_error("payload sizes");
  const std::optional<SharedBytes> content = read_sections(*table, reader);
  if (!content) return make_error("sections");

  ByteReader metadata(content->get_view().subspan(table->section_offsets[kTextIndex], metadata_size));
  std::vector<Fragment> fragments = decode_metadata(metadata, budget);
  if (metadata.has_failed()) return make_error("metadata");

  for (PayloadEntry& payload : table->payloads) {
    payload.word_sum =
        internet_checksum::sum_words(content->get_view().subspan(payload.offset, payload.size));
  }
  PacketCoder packet_coder(std::move(table->payloads));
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
