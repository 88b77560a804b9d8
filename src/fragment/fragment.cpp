#include "fragment/fragment.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "fragment/descriptors.h"
#include "fragment/header_layout.h"

namespace callcap {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMinSerializedTrackSize = 10;

ByteView read_packet_bytes(ByteReader& reader) {
  return reader.read_bytes(reader.read_count(sizeof(PacketRecord)) * sizeof(PacketRecord));
}

Track read_track(ByteReader& reader) {
  Track track = read_track_descriptor(reader);
  const ByteView packets = read_packet_bytes(reader);
  track.packets.resize(packets.size() / sizeof(PacketRecord));
  std::copy(packets.begin(), packets.end(), reinterpret_cast<uint8_t*>(track.packets.data()));
  return track;
}

Status validate_track(const Track& track, size_t payloads_size) {
  for (const PacketRecord& packet : track.packets) {
    if (packet.payload_size > kMaxPayloadSize ||
        size_t{packet.payload_offset} + packet.payload_size > payloads_size) {
      return absl::DataLossError(
          fmt::format("track {}: payload at offset {} of size {} is invalid in {} bytes", track.key,
                      packet.payload_offset, packet.payload_size, payloads_size));
    }
  }
  return absl::OkStatus();
}

}  // namespace

void write_frame(const Fragment& fragment, const Track& track, const PacketRecord& packet,
                 uint8_t* destination) {
  if (!track.header.empty()) {
    std::memcpy(destination, track.header.data(), track.header.size());
    header_layout::write_variable_fields(track, packet, destination);
  }
  std::copy_n(fragment.payloads.data() + packet.payload_offset, packet.payload_size,
              destination + track.header.size());
}

FragmentLayout lay_out_fragment(const Fragment& fragment, std::span<const uint32_t> reserved_counts) {
  constexpr size_t kTypicalDescriptorSize = 128;
  const std::vector<Track>& tracks = fragment.tracks;
  const auto get_packet_count = [&](size_t index) {
    return index < reserved_counts.size() ? reserved_counts[index] : tracks[index].packets.size();
  };
  Bytes descriptors;
  descriptors.reserve((1 + tracks.size()) * kTypicalDescriptorSize);
  ByteWriter writer(descriptors);
  writer.write_fixed(kFormatVersion);
  write_fragment_descriptor(fragment, writer);
  writer.write_varint(tracks.size());
  absl::InlinedVector<size_t, 32> descriptor_offsets = {descriptors.size()};
  size_t packet_count = 0;
  for (size_t index = 0; index < tracks.size(); ++index) {
    write_track_descriptor(tracks[index], tracks[index].header, writer);
    writer.write_varint(get_packet_count(index));
    descriptor_offsets.push_back(descriptors.size());
    packet_count += get_packet_count(index);
  }

  const size_t size = descriptors.size() + packet_count * sizeof(PacketRecord);
  const std::shared_ptr<uint8_t[]> storage(new uint8_t[size]);
  FragmentLayout layout{{storage, {storage.get(), size}}, std::vector<MutableByteView>(tracks.size())};
  uint8_t* cursor = std::copy_n(descriptors.data(), descriptor_offsets[0], storage.get());
  for (size_t index = 0; index < tracks.size(); ++index) {
    cursor = std::copy(descriptors.data() + descriptor_offsets[index],
                       descriptors.data() + descriptor_offsets[index + 1], cursor);
    const MutableByteView records = {cursor, get_packet_count(index) * sizeof(PacketRecord)};
    if (index >= reserved_counts.size())
      std::copy_n(reinterpret_cast<const uint8_t*>(tracks[index].packets.data()), records.size(), cursor);
    layout.records[index] = records;
    cursor += records.size();
  }
  return layout;
}

SerializedFragment serialize_fragment(const Fragment& fragment) {
  return {lay_out_fragment(fragment, {}).tracks, fragment.payloads};
}

StatusOr<Fragment> parse_fragment(const SerializedFragment& serialized) {
  ByteReader reader(serialized.tracks.get_view());
  if (const auto version = reader.read_fixed<uint8_t>(); version != kFormatVersion) {
    return absl::DataLossError(
        fmt::format("fragment has format version {}, expected {}", version, kFormatVersion));
  }
  Fragment fragment = read_fragment_descriptor(reader);
  fragment.payloads = serialized.payloads.concatenate_pieces();
  fragment.tracks.resize(reader.read_count(kMinSerializedTrackSize));
  for (Track& track : fragment.tracks) track = read_track(reader);
  if (reader.has_failed() || !reader.get_remaining().empty()) {
    return absl::DataLossError(fmt::format("fragment of {} bytes is malformed", serialized.tracks.size()));
  }
  for (const Track& track : fragment.tracks) RETURN_IF_ERROR(validate_track(track, fragment.payloads.size()));
  return fragment;
}

size_t count_rtp_tracks(const SerializedFragment& serialized) {
  ByteReader reader(serialized.tracks.get_view());
  if (reader.read_fixed<uint8_t>() != kFormatVersion) return 0;
  read_fragment_descriptor(reader);
  size_t rtp_track_count = 0;
  for (size_t count = reader.read_count(kMinSerializedTrackSize); count > 0 && !reader.has_failed();
       --count) {
    rtp_track_count += !read_track_descriptor(reader).header.empty();
    read_packet_bytes(reader);
  }
  return rtp_track_count;
}

}  // namespace callcap
