#include "store/packed_fragment.h"

#include <algorithm>
#include <list>
#include <optional>

#include "fragment/byte_stream.h"
#include "fragment/header_layout.h"
#include "runtime/aes_gcm.h"

namespace callcap {
namespace {

constexpr uint8_t kPackedFormatVersion = 129;
// Another node's observation of a packet this close to a slice boundary can be in another slice.
constexpr Duration kBoundaryMargin = 40 * kMillisecond;
// Bounds the reordering between two nodes, in packets.
constexpr size_t kMaxSearchDistance = 256;
constexpr size_t kMaxRestoredSize = size_t{256} << 20;

using Digest = std::array<uint8_t, AesGcm::kTagSize>;

// The first byte of a record. A field without its flag is predicted from the track's previous record.
enum RecordFlags : uint8_t {
  kIsOmitted = 1,
  kIsCopy = 2,
  kHasPayloadIndex = 4,
  kHasTieRank = 8,
  kHasPrefix = 16,
  kHasSize = 32,
  kHasTime = 64,
  kHasIpChecksum = 128,
};
struct [[gnu::packed]] FixedFields {
  uint8_t flags;
  uint16_t time_delta;
  uint16_t ip_id;
  uint16_t udp_checksum;
};
constexpr size_t kMaxRecordSize = sizeof(FixedFields) + 24;

uint64_t load_prefix(const PacketRecord& packet) {
  return __builtin_bswap64(std::bit_cast<uint64_t>(packet.rtp_prefix));
}

struct PayloadRange {
  uint32_t offset;
  uint32_t size;

  bool operator==(const PayloadRange&) const = default;
};

struct Prediction {
  uint64_t previous_prefix = 0;
  uint64_t prefix = 0;
  uint32_t previous_time = 0;
  uint32_t payload_size = 0;
  uint32_t payload_index = 0;
  uint16_t ip_sum = 0;  // Of the ID and the checksum.

  void add_packet(const PacketRecord& packet, uint32_t index) {
    const uint64_t current = load_prefix(packet);
    *this = {current,
             2 * current - previous_prefix,
             packet.time_offset,
             packet.payload_size,
             index + 1,
             static_cast<uint16_t>(packet.ip_id + packet.ip_checksum)};
  }
};

// GMAC is a universal hash: for a random key, no choice of inputs makes a collision likely.
Digest compute_digest(const DigestKey& key, ByteView payloads) {
  Digest digest{};
  if (!payloads.empty()) AesGcm(key).encrypt_message({}, payloads, {}, digest.data());
  return digest;
}

SharedBytes concatenate_payloads(std::span<const ByteView> payloads) {
  size_t size = 0;
  for (const ByteView payload : payloads) size += payload.size();
  const auto storage = std::make_shared_for_overwrite<uint8_t[]>(size);
  uint8_t* cursor = storage.get();
  for (const ByteView payload : payloads) cursor = std::copy_n(payload.data(), payload.size(), cursor);
  return {storage, {storage.get(), size}};
}

// Numbers the distinct payloads of a fragment, so that a forwarded copy gets the index of its original.
class PayloadIndexes {
 public:
  explicit PayloadIndexes(size_t max_count) : slots_(std::bit_ceil(4 * max_count + 1)) {
    ranges_.reserve(max_count);
  }

  // Returns the index of the payload of `packet`, and whether it is new.
  std::pair<uint32_t, bool> insert_payload(const PacketRecord& packet) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const PayloadRange range{packet.payload_offset, packet.payload_size};
    for (size_t index = (range.offset * kMultiplier >> 32) * slots_.size() >> 32;; ++index) {
      uint32_t& slot = slots_[index & (slots_.size() - 1)];
      if (slot == 0) {
        ranges_.push_back(range);
        slot = ranges_.size();
        return {slot - 1, true};
      }
      if (ranges_[slot - 1] == range) return {slot - 1, false};
    }
  }

 private:
  std::vector<PayloadRange> ranges_;
  std::vector<uint32_t> slots_;  // An open addressing table. A slot is zero, or one plus an index.
};

class Packer {
 public:
  Packer(ByteView payloads, size_t packet_count)
      : payloads_(payloads), payload_indexes_(packet_count), records_(packet_count * kMaxRecordSize) {
    omitted_payloads_.reserve(packet_count);
  }

  void add_packets(std::span<const PacketRecord> packets, bool is_peer_track) {
    Prediction prediction;
    uint8_t* cursor = records_.data() + records_size_;
    for (const PacketRecord& packet : packets) {
      uint8_t* const start = std::exchange(cursor, cursor + sizeof(FixedFields));
      uint8_t flags = 0;
      const auto write_field = [&]<typename T>(T value, std::type_identity_t<T> predicted, uint8_t flag) {
        store_unaligned(cursor, value);
        cursor += value == predicted ? 0 : sizeof(T);
        flags |= value == predicted ? 0 : flag;
      };
      const auto time_delta = static_cast<uint16_t>(packet.time_offset - prediction.previous_time);
      write_field(packet.time_offset, prediction.previous_time + time_delta, kHasTime);
      write_field(packet.payload_size, prediction.payload_size, kHasSize);
      write_field(packet.tie_rank, 0, kHasTieRank);
      write_field(packet.ip_checksum, prediction.ip_sum - packet.ip_id, kHasIpChecksum);
      write_field(load_prefix(packet), prediction.prefix, kHasPrefix);
      const auto [index, is_new] = payload_indexes_.insert_payload(packet);
      const ByteView payload = payloads_.subspan(packet.payload_offset, packet.payload_size);
      if (!is_new) {
        flags |= kIsCopy;
        write_field(index, prediction.payload_index, kHasPayloadIndex);
      } else if (is_peer_track && !is_near_boundary(packet)) {
        flags |= kIsOmitted;
        omitted_payloads_.push_back(payload);
      } else {
        inline_payloads_.push_back(payload);
      }
      store_unaligned(start, FixedFields{flags, time_delta, packet.ip_id, packet.udp_checksum});
      prediction.add_packet(packet, index);
    }
    records_size_ = cursor - records_.data();
  }

  // `output` holds the descriptors.
  SerializedFragment finish_fragment(Bytes output, const DigestKey& key) const {
    ByteWriter writer(output);
    writer.write_fixed(key);
    writer.write_fixed(compute_digest(key, concatenate_payloads(omitted_payloads_).get_view()));
    writer.write_bytes(records_.get_view().first(records_size_));
    return {SharedBytes(std::move(output)), concatenate_payloads(inline_payloads_)};
  }

 private:
  static bool is_near_boundary(const PacketRecord& packet) {
    return packet.time_offset < kBoundaryMargin || packet.time_offset >= kSliceDuration - kBoundaryMargin;
  }

  const ByteView payloads_;
  PayloadIndexes payload_indexes_;
  std::vector<ByteView> inline_payloads_;
  std::vector<ByteView> omitted_payloads_;
  const Buffer records_;
  size_t records_size_ = 0;
};

// Finds the packets of one track in the fragments of other nodes, by ports, RTP header and size.
class PeerPayloadFinder {
 public:
  PeerPayloadFinder(const Track& track, std::span<const StatusOr<Fragment>> fragments) {
    for (const StatusOr<Fragment>& fragment : fragments) {
      if (!fragment.ok() || track.header.empty()) continue;
      for (const Track& other : fragment->tracks) {
        if (!other.header.empty() && get_ports_and_ssrc(other) == get_ports_and_ssrc(track))
          sources_.push_back({other.packets, fragment->payloads.data()});
      }
    }
  }

  std::optional<ByteView> find_payload(const PacketRecord& packet) {
    for (size_t distance = 0; distance < kMaxSearchDistance; ++distance) {
      for (Source& source : sources_) {
        for (const size_t index : {source.next_index + distance, source.next_index - distance - 1}) {
          if (index >= source.packets.size()) continue;
          const PacketRecord& other = source.packets[index];
          if (load_prefix(other) != load_prefix(packet) || other.payload_size != packet.payload_size)
            continue;
          source.next_index = index + 1;
          return ByteView(source.payloads + other.payload_offset, other.payload_size);
        }
      }
    }
    return std::nullopt;
  }

 private:
  struct Source {
    std::span<const PacketRecord> packets;
    const uint8_t* payloads;
    size_t next_index = 0;
  };

  static std::pair<uint32_t, uint32_t> get_ports_and_ssrc(const Track& track) {
    const ByteView header = ByteView(track.header).last(header_layout::kUdpAndRtpSize);
    return {load_be32(header.data()), load_be32(header.last(sizeof(uint32_t)).data())};
  }

  std::vector<Source> sources_;
};

// The restored Fragment::payloads holds the inline payloads, and then the omitted ones.
class Unpacker {
 public:
  explicit Unpacker(const SerializedFragment& packed)
      : inline_payloads_(packed.payloads.concatenate_pieces()),
        restored_size_(inline_payloads_.size()),
        pieces_{inline_payloads_.get_view()} {
    ByteReader reader(packed.tracks.get_view().subspan(sizeof(kPackedFormatVersion)));
    const std::vector<Track*> tracks = read_descriptors(reader);
    key_ = reader.read_fixed<DigestKey>();
    digest_ = reader.read_fixed<Digest>();
    for (Track* track : tracks) read_records(reader, *track);
    is_valid_ = !reader.has_failed() && reader.get_remaining().empty() &&
                inline_size_ == inline_payloads_.size() && restored_size_ <= kMaxRestoredSize;
  }

  // Returns nothing if `others` lack a payload. Call it again only in that case.
  std::optional<Fragment> restore_fragment(std::span<const StatusOr<Fragment>> others) {
    if (!is_valid_ || !find_peer_payloads(others)) return std::nullopt;
    fragment_.payloads = concatenate_payloads(pieces_);
    is_valid_ = compute_digest(key_, fragment_.payloads.get_view().subspan(inline_size_)) == digest_;
    if (!is_valid_) return std::nullopt;
    return std::move(fragment_);
  }

 private:
  struct PeerReference {
    const Track* track;
    const PacketRecord* packet;
  };

  // Returns the tracks in the order of their records.
  std::vector<Track*> read_descriptors(ByteReader& reader) {
    const ByteView descriptors = reader.read_bytes(reader.read_count(1));
    StatusOr<Fragment> fragment =
        parse_fragment({.tracks = SharedBytes(Bytes(descriptors.begin(), descriptors.end()))});
    if (!fragment.ok()) {
      reader.set_failed();
      return {};
    }
    fragment_ = *std::move(fragment);
    std::vector<Track*> first_tracks;
    std::vector<Track*> later_tracks;
    size_t packet_count = 0;
    for (Track& track : fragment_.tracks) {
      const size_t count = reader.read_count(sizeof(FixedFields));
      packet_count += count;
      if (packet_count > reader.get_remaining().size() / sizeof(FixedFields)) reader.set_failed();
      if (reader.has_failed()) return {};
      track.packets.resize(count);
      (reader.read_varint<bool>() ? first_tracks : later_tracks).push_back(&track);
    }
    ranges_.reserve(packet_count);
    pieces_.reserve(1 + packet_count);
    peer_references_.reserve(packet_count);
    first_tracks.insert(first_tracks.end(), later_tracks.begin(), later_tracks.end());
    return first_tracks;
  }

  void read_records(ByteReader& input, Track& track) {
    ByteReader reader = input;  // A local copy stays in registers.
    Prediction prediction;
    for (PacketRecord& packet : track.packets) {
      const auto fields = reader.read_fixed<FixedFields>();
      const auto read_field = [&]<typename T>(T predicted, uint8_t flag) {
        return fields.flags & flag ? reader.read_fixed<T>() : predicted;
      };
      packet.time_offset = read_field(prediction.previous_time + fields.time_delta, kHasTime);
      packet.payload_size = read_field(prediction.payload_size, kHasSize);
      packet.tie_rank = read_field(uint16_t{0}, kHasTieRank);
      packet.ip_id = fields.ip_id;
      packet.ip_checksum =
          read_field(static_cast<uint16_t>(prediction.ip_sum - fields.ip_id), kHasIpChecksum);
      packet.udp_checksum = fields.udp_checksum;
      store_unaligned(packet.rtp_prefix.data(), __builtin_bswap64(read_field(prediction.prefix, kHasPrefix)));
      auto index = static_cast<uint32_t>(ranges_.size());
      if (fields.flags & kIsCopy) {
        index = read_field(prediction.payload_index, kHasPayloadIndex);
      } else {
        size_t& end = fields.flags & kIsOmitted ? restored_size_ : inline_size_;
        ranges_.push_back({static_cast<uint32_t>(end), packet.payload_size});
        end += packet.payload_size;
        if (fields.flags & kIsOmitted) peer_references_.push_back({&track, &packet});
      }
      if (index >= ranges_.size() || ranges_[index].size != packet.payload_size ||
          packet.payload_size > kMaxPayloadSize)
        return input.set_failed();
      packet.payload_offset = ranges_[index].offset;
      prediction.add_packet(packet, index);
    }
    input = reader;
  }

  bool find_peer_payloads(std::span<const StatusOr<Fragment>> others) {
    pieces_.resize(1);
    for (auto reference = peer_references_.begin(); reference != peer_references_.end();) {
      const Track* const track = reference->track;
      PeerPayloadFinder finder(*track, others);
      for (; reference != peer_references_.end() && reference->track == track; ++reference) {
        const std::optional<ByteView> payload = finder.find_payload(*reference->packet);
        if (!payload) return false;
        pieces_.push_back(*payload);
      }
    }
    return true;
  }

  SharedBytes inline_payloads_;
  size_t inline_size_ = 0;
  size_t restored_size_;
  Fragment fragment_;
  DigestKey key_{};
  Digest digest_{};
  std::vector<PayloadRange> ranges_;            // By payload index.
  std::vector<ByteView> pieces_;                // Of the restored payloads.
  std::vector<PeerReference> peer_references_;  // One per omitted payload.
  bool is_valid_ = false;
};

}  // namespace

StatusOr<SerializedFragment> pack_fragment(const SerializedFragment& serialized,
                                           std::span<const uint32_t> peer_track_keys,
                                           const DigestKey& digest_key) {
  ASSIGN_OR_RETURN(Fragment fragment, parse_fragment(serialized));
  std::vector<std::pair<std::vector<PacketRecord>, bool>> tracks;
  tracks.reserve(fragment.tracks.size());
  for (Track& track : fragment.tracks)
    tracks.emplace_back(std::exchange(track.packets, {}),
                        std::ranges::count(peer_track_keys, track.key) != 0);
  const SharedBytes descriptors = serialize_fragment(fragment).tracks;
  Bytes output;
  output.reserve(serialized.tracks.size() / 2);
  ByteWriter writer(output);
  writer.write_fixed(kPackedFormatVersion);
  writer.write_varint(descriptors.size());
  writer.write_bytes(descriptors.get_view());
  for (const auto& [packets, is_peer_track] : tracks) {
    writer.write_varint(packets.size());
    writer.write_varint(is_peer_track);
  }
  Packer packer(fragment.payloads.get_view(), serialized.tracks.size() / sizeof(PacketRecord));
  // The tracks that a peer has come first, so that their forwarded copies need no payload either.
  for (const bool is_peer_pass : {true, false}) {
    for (const auto& [packets, is_peer_track] : tracks) {
      if (is_peer_track == is_peer_pass) packer.add_packets(packets, is_peer_track);
    }
  }
  return packer.finish_fragment(std::move(output), digest_key);
}

bool is_packed(const SerializedFragment& fragment) {
  return !fragment.tracks.empty() && fragment.tracks.data()[0] == kPackedFormatVersion;
}

std::vector<StatusOr<Fragment>> restore_fragments(std::span<const SerializedFragment> fragments) {
  std::vector<StatusOr<Fragment>> results;
  std::list<std::pair<size_t, Unpacker>> unrestored;
  for (const SerializedFragment& fragment : fragments) {
    if (is_packed(fragment)) {
      unrestored.emplace_back(results.size(), fragment);
      results.emplace_back(absl::FailedPreconditionError("an omitted payload is missing or different"));
    } else {
      results.push_back(parse_fragment(fragment));
    }
  }
  // Each round follows the payloads through at least one more node.
  const auto try_restore = [&](std::pair<size_t, Unpacker>& entry) {
    std::optional<Fragment> fragment = entry.second.restore_fragment(results);
    if (!fragment) return false;
    results[entry.first] = *std::move(fragment);
    return true;
  };
  while (unrestored.remove_if(try_restore) > 0) continue;
  return results;
}

}  // namespace callcap
