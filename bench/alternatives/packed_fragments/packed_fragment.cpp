#include "packed_fragment.h"

#include <algorithm>

#include "base/hash.h"
#include "fragment/descriptors.h"

namespace callcap {
namespace {

// The sender's copy of a packet this close to a slice boundary can be in another slice.
constexpr Duration kBoundaryMargin = 150 * kMillisecond;
constexpr uint32_t kMissing = UINT32_MAX;

// The first byte of a packed record. Fields without their flag are predicted from the previous record.
enum RecordFlags : uint8_t {
  kHasTieRank = 1,
  kHasPrefix = 2,
  kHasSize = 4,
  kHasPayloadIndex = 8,
  kIsCopy = 16,
  kIsOmitted = 32,
};
struct [[gnu::packed]] FixedFields {
  uint8_t flags;
  uint32_t time_offset;
  uint16_t ip_id;
  uint16_t ip_checksum;
  uint16_t udp_checksum;
};
constexpr size_t kMaxRecordSize = sizeof(PacketRecord) + 1;

struct Prediction {
  uint64_t prefix = 0;
  uint64_t prefix_increment = 0;
  uint32_t payload_size = 0;
  uint32_t payload_index = 0;
};

class Packer {
 public:
  Packer(const Fragment& fragment, size_t packet_count, uint64_t digest_seed)
      : digest(digest_seed),
        records(packet_count * kMaxRecordSize),
        payloads(fragment.payloads.size()),
        source_(fragment.payloads.get_view()),
        indexes_by_offset_(source_.size() / kOffsetUnit + 1, kMissing) {
    distinct_payloads_.reserve(packet_count);
  }

  void add_track(const Track& track, bool omits_payloads) {
    Prediction prediction;
    uint8_t* cursor = records.data() + records_size;
    for (const PacketRecord& packet : track.packets) {
      uint8_t* const start = std::exchange(cursor, cursor + sizeof(FixedFields));
      uint8_t flags = 0;
      const auto write_unless_predicted = [&]<typename T>(T value, T predicted, uint8_t flag) {
        if (value == predicted) return;
        flags |= flag;
        store_unaligned(std::exchange(cursor, cursor + sizeof(T)), value);
      };
      const uint64_t prefix = __builtin_bswap64(std::bit_cast<uint64_t>(packet.rtp_prefix));
      write_unless_predicted(packet.tie_rank, uint16_t{0}, kHasTieRank);
      write_unless_predicted(prefix, prediction.prefix + prediction.prefix_increment, kHasPrefix);
      write_unless_predicted(packet.payload_size, prediction.payload_size, kHasSize);
      const ByteView payload = source_.subspan(packet.payload_offset, packet.payload_size);
      uint32_t& index = indexes_by_offset_[packet.payload_offset / kOffsetUnit];
      const std::pair range(packet.payload_offset, packet.payload_size);
      if (index != kMissing && distinct_payloads_[index] == range) {
        flags |= kIsCopy;
        write_unless_predicted(index, prediction.payload_index + 1, kHasPayloadIndex);
      } else {
        index = distinct_payloads_.size();
        distinct_payloads_.push_back(range);
        if (omits_payloads && packet.time_offset >= kBoundaryMargin &&
            packet.time_offset < kSliceDuration - kBoundaryMargin) {
          flags |= kIsOmitted;
          digest = hash_bytes(payload, digest);
        } else {
          append_payload(payload);
        }
      }
      store_unaligned(start, FixedFields{flags, packet.time_offset, packet.ip_id, packet.ip_checksum,
                                         packet.udp_checksum});
      prediction = {prefix, prefix - prediction.prefix, packet.payload_size, index};
    }
    records_size = cursor - records.data();
  }

  uint64_t digest;
  const Buffer records;
  size_t records_size = 0;
  Buffer payloads;
  size_t payloads_size = 0;

 private:
  // A payload that shares this unit with another one can be sent more than once.
  static constexpr size_t kOffsetUnit = 16;

  void append_payload(ByteView payload) {
    if (payloads.size() - payloads_size < payload.size()) [[unlikely]] {
      const Buffer previous = std::exchange(payloads, Buffer(2 * payloads.size()));
      std::copy_n(previous.data(), payloads_size, payloads.data());
    }
    std::copy_n(payload.data(), payload.size(), payloads.data() + payloads_size);
    payloads_size += payload.size();
  }

  const ByteView source_;
  std::vector<uint32_t> indexes_by_offset_;
  std::vector<std::pair<uint32_t, uint32_t>> distinct_payloads_;  // Offsets and sizes.
};

// Until finish_fragment, PacketRecord::payload_offset is an index in `payload_offsets`.
struct PartialFragment {
  Fragment fragment;
  std::vector<uint32_t> payload_offsets;
  std::vector<std::pair<const Track*, std::vector<const PacketRecord*>>> omitted_packets;
  size_t missing_count = 0;
  uint64_t digest_seed = 0;
  uint64_t digest = 0;
};

// The fragment's own payloads start at `payload_offset` in the buffer of all fragments.
PartialFragment read_records(ByteView tracks, uint32_t payload_offset) {
  ByteReader reader(tracks);
  PartialFragment partial{read_fragment_descriptor(reader)};
  partial.digest_seed = reader.read_fixed<uint64_t>();
  partial.digest = reader.read_fixed<uint64_t>();
  ByteReader records(reader.read_sized_bytes());
  partial.payload_offsets.reserve(records.get_remaining().size() / sizeof(FixedFields));
  partial.fragment.tracks.resize(reader.read_count());
  for (size_t count = partial.fragment.tracks.size(); count > 0; --count) {
    Track& track = partial.fragment.tracks[reader.read_varint(partial.fragment.tracks.size() - 1)];
    track = read_track_descriptor(reader);
    track.packets.resize(reader.read_varint(records.get_remaining().size() / sizeof(FixedFields)));
    std::vector<const PacketRecord*> omitted;
    Prediction prediction;
    for (PacketRecord& packet : track.packets) {
      const auto fields = records.read_fixed<FixedFields>();
      const auto read_or_predict = [&]<typename T>(T predicted, uint8_t flag) {
        return fields.flags & flag ? records.read_fixed<T>() : predicted;
      };
      const uint16_t tie_rank = read_or_predict(uint16_t{0}, kHasTieRank);
      const uint64_t prefix = read_or_predict(prediction.prefix + prediction.prefix_increment, kHasPrefix);
      const uint32_t size = read_or_predict(prediction.payload_size, kHasSize);
      uint32_t index = partial.payload_offsets.size();
      if (fields.flags & kIsCopy) {
        index = read_or_predict(prediction.payload_index + 1, kHasPayloadIndex);
      } else if (fields.flags & kIsOmitted) {
        partial.payload_offsets.push_back(kMissing);
        if (omitted.empty()) omitted.reserve(track.packets.size());
        omitted.push_back(&packet);
      } else {
        partial.payload_offsets.push_back(std::exchange(payload_offset, payload_offset + size));
      }
      packet = {fields.time_offset,
                index,
                size,
                tie_rank,
                fields.ip_id,
                fields.ip_checksum,
                fields.udp_checksum,
                std::bit_cast<std::array<uint8_t, 8>>(__builtin_bswap64(prefix))};
      prediction = {prefix, prefix - prediction.prefix, size, index};
    }
    partial.missing_count += omitted.size();
    if (!omitted.empty()) partial.omitted_packets.emplace_back(&track, std::move(omitted));
  }
  return partial;
}

bool can_be_source(const Track& source, const Track& track) {
  return source.direction == Direction::kEgress && !source.header.empty() &&
         std::ranges::equal(ByteView(source.header).last(4), ByteView(track.header).last(4));
}

// Looks up the payloads that `partial` omits in `other`, by SSRC, RTP header and size.
void find_payloads(PartialFragment& partial, const PartialFragment& other) {
  for (const auto& [track, packets] : partial.omitted_packets) {
    for (const Track& source : other.fragment.tracks) {
      if (partial.missing_count == 0 || !can_be_source(source, *track)) continue;
      std::vector<const PacketRecord*> by_sequence(std::bit_ceil(2 * source.packets.size()));
      const auto get_slot = [&](const PacketRecord& packet) -> const PacketRecord*& {
        return by_sequence[load_be16(&packet.rtp_prefix[2]) & (by_sequence.size() - 1)];
      };
      for (const PacketRecord& packet : source.packets) get_slot(packet) = &packet;
      for (const PacketRecord* packet : packets) {
        const PacketRecord* match = get_slot(*packet);
        uint32_t& offset = partial.payload_offsets[packet->payload_offset];
        if (offset != kMissing || !match || match->rtp_prefix != packet->rtp_prefix ||
            match->payload_size != packet->payload_size) {
          continue;
        }
        offset = other.payload_offsets[match->payload_offset];
        partial.missing_count -= offset != kMissing;
      }
    }
  }
}

StatusOr<Fragment> finish_fragment(PartialFragment& partial, const SharedBytes& payloads) {
  if (partial.missing_count > 0) return absl::FailedPreconditionError("an omitted payload is missing");
  uint64_t digest = partial.digest_seed;
  for (const auto& [track, packets] : partial.omitted_packets) {
    for (const PacketRecord* packet : packets) {
      const uint32_t offset = partial.payload_offsets[packet->payload_offset];
      digest = hash_bytes(payloads.get_view().subspan(offset, packet->payload_size), digest);
    }
  }
  if (digest != partial.digest) return absl::FailedPreconditionError("an omitted payload differs");
  for (Track& track : partial.fragment.tracks) {
    for (PacketRecord& packet : track.packets)
      packet.payload_offset = partial.payload_offsets[packet.payload_offset];
  }
  partial.fragment.payloads = payloads;
  return std::move(partial.fragment);
}

}  // namespace

SerializedFragment pack_fragment(const Fragment& fragment,
                                 const std::function<bool(const Track&)>& is_sent_by_node,
                                 uint64_t digest_seed) {
  // Tracks that omit their payloads come first, so that forwarded copies refer to those.
  std::vector<std::pair<bool, size_t>> order;
  size_t packet_count = 0;
  for (const Track& track : fragment.tracks) {
    const bool omits =
        track.direction == Direction::kIngress && !track.header.empty() && is_sent_by_node(track);
    order.emplace_back(!omits, order.size());
    packet_count += track.packets.size();
  }
  std::ranges::sort(order);
  Packer packer(fragment, packet_count, digest_seed);
  for (const auto& [has_payloads, index] : order) packer.add_track(fragment.tracks[index], !has_payloads);

  Bytes output;
  output.reserve(packer.records_size + 128 * (1 + order.size()));
  ByteWriter writer(output);
  write_fragment_descriptor(fragment, writer);
  writer.write_fixed(digest_seed);
  writer.write_fixed(packer.digest);
  writer.write_sized_bytes(packer.records.get_view().first(packer.records_size));
  writer.write_varint(order.size());
  for (const auto& [has_payloads, index] : order) {
    const Track& track = fragment.tracks[index];
    writer.write_varint(index);
    write_track_descriptor(track, track.header, writer);
    writer.write_varint(track.packets.size());
  }
  return {SharedBytes(std::move(output)), packer.payloads.share_prefix(packer.payloads_size)};
}

std::vector<StatusOr<Fragment>> unpack_fragments(std::span<const SerializedFragment> packed_fragments) {
  ByteChain chain;
  std::vector<PartialFragment> partials;
  for (const SerializedFragment& packed : packed_fragments) {
    partials.push_back(read_records(packed.tracks.get_view(), chain.size()));
    for (const SharedBytes& piece : packed.payloads.get_pieces()) chain.append_piece(piece);
  }
  // Each round follows the payloads through one more relay.
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (PartialFragment& partial : partials) {
      const size_t missing_count = partial.missing_count;
      for (const PartialFragment& other : partials) {
        if (&other != &partial) find_payloads(partial, other);
      }
      has_progress |= partial.missing_count < missing_count;
    }
  }
  const SharedBytes payloads = chain.concatenate_pieces();
  std::vector<StatusOr<Fragment>> fragments;
  for (PartialFragment& partial : partials) fragments.push_back(finish_fragment(partial, payloads));
  return fragments;
}

}  // namespace callcap
