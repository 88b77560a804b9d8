#include "codec/packet_matcher.h"

#include <absl/container/flat_hash_map.h>

#include "codec/content_checksum.h"
#include "codec/payload_chunks.h"
#include "codec/scratch_array.h"

namespace callcap::codec {
namespace {

// Bounds the work for payloads that were crafted to collide, which are then stored more than once.
constexpr size_t kMaxProbeCount = 32;
constexpr size_t kPrefetchDistance = 6144;
constexpr size_t kCacheLineSize = 64;

uint16_t get_sequence_number(const PacketRecord& record) { return load_be16(&record.rtp_prefix[2]); }

// Also prefetches the payloads that probably follow.
CALLCAP_ALWAYS_INLINE ByteView get_payload(const PacketRecord& record, ByteView payloads) {
  const size_t upcoming_offset = record.payload_offset + kPrefetchDistance;
  if (upcoming_offset + 2 * kCacheLineSize < payloads.size()) {
    __builtin_prefetch(&payloads[upcoming_offset]);
    __builtin_prefetch(&payloads[upcoming_offset + kCacheLineSize]);
    __builtin_prefetch(&payloads[upcoming_offset + 2 * kCacheLineSize]);
  }
  return payloads.subspan(record.payload_offset, record.payload_size);
}

class PacketMatcher {
 public:
  explicit PacketMatcher(size_t observation_count)
      : packets_(observation_count), slots_(std::bit_ceil(2 * observation_count)) {
    std::ranges::fill(slots_.get_view(), 0);
    const size_t typical_payload_count = observation_count / 2;
    result_.payloads.reserve(typical_payload_count);
  }

  CALLCAP_ALWAYS_INLINE void match_track(const Track& track, ByteView payloads) {
    earlier_packet_count_ = result_.packet_count;
    const size_t earlier_payload_count = result_.payloads.size();
    TrackMatches& matches = result_.tracks.emplace_back();
    const ScratchArray<uint32_t> hashes(track.packets.size());
    uint32_t* next_hash = hashes.data();
    for (std::span records = track.packets; !records.empty();) {
      IndexRun run{find_or_add_packet(track, records[0], payloads, matches.payloads), 1};
      run.is_new = run.first_index >= earlier_packet_count_;
      if (!run.is_new) run.size = measure_repeated_run(records, payloads, run.first_index);
      append_run(matches.packets, run);
      records = records.subspan(run.size);
      for (const Packet& packet : packets_.get_view().subspan(run.first_index, run.size))
        *next_hash++ = packet.payload_hash;
    }
    result_.content_checksum = extend_content_checksum(result_.content_checksum, track, hashes.get_view());
    classify_payloads(std::span(result_.payloads).subspan(earlier_payload_count));
  }

  BlockMatches take_result() { return std::move(result_); }

 private:
  struct Packet {
    const uint8_t* payload_data;  // Any copy of the payload.
    uint32_t payload_size;
    uint32_t payload_index;
    uint32_t payload_hash;
    uint16_t sequence_number;
    bool is_payload_recurring;  // Set in the first packet of a payload that later packets have too.
  };

  // Returns how many of `records` repeat consecutive packets. The first repeats the one at `packet_index`.
  CALLCAP_ALWAYS_INLINE uint32_t measure_repeated_run(std::span<const PacketRecord> records,
                                                      ByteView payloads, size_t packet_index) {
    Packet* const packets = &packets_[packet_index];
    const size_t max_size = std::min(records.size(), earlier_packet_count_ - packet_index);
    // A relay may rewrite sequence numbers.
    const auto get_shift = [&](size_t index) -> uint16_t {
      return get_sequence_number(records[index]) - packets[index].sequence_number;
    };
    const uint16_t shift = get_shift(0);
    size_t size = 1;
    for (; size < max_size && get_shift(size) == shift; ++size) {
      const ByteView payload = get_payload(records[size], payloads);
      if (!has_same_bytes(payload, {packets[size].payload_data, packets[size].payload_size})) break;
      // A forwarded copy in the same fragment then has the same address.
      packets[size].payload_data = payload.data();
    }
    return static_cast<uint32_t>(size);
  }

  // Returns the slot of `payload`, or an empty slot for it.
  CALLCAP_ALWAYS_INLINE uint32_t& find_slot(ByteView payload, uint32_t hash) {
    size_t index = uint64_t{hash} * slots_.get_view().size() >> 32;
    for (size_t probe_count = 1; slots_[index] != 0; ++probe_count) {
      const Packet& packet = packets_[slots_[index] - 1];
      if (packet.payload_hash == hash && has_same_bytes(payload, {packet.payload_data, packet.payload_size}))
        break;
      index = (index + probe_count) & (slots_.get_view().size() - 1);
      if (probe_count == kMaxProbeCount) slots_[index] = 0;
    }
    return slots_[index];
  }

  // Returns the packet's index. Appends the payload index of a new packet to `payload_runs`.
  CALLCAP_ALWAYS_INLINE uint32_t find_or_add_packet(const Track& track, const PacketRecord& record,
                                                    ByteView payloads, IndexRuns& payload_runs) {
    const ByteView payload = get_payload(record, payloads);
    const uint32_t hash = hash_payload(payload);
    const uint16_t sequence_number = get_sequence_number(record);
    const auto new_index = static_cast<uint32_t>(result_.packet_count);
    uint32_t& slot = find_slot(payload, hash);
    IndexRun payload_run{static_cast<uint32_t>(result_.payloads.size()), 1, slot == 0};
    if (payload_run.is_new) {
      slot = new_index + 1;
      DistinctPayload& added = result_.payloads.emplace_back();
      added.bytes = payload;
      added.word_sum = fold_payload_sum(sum_payload(payload));
      if (!track.header.empty()) added.rtp_payload_type = record.rtp_prefix[1] & 0x7f;
    } else {
      const uint32_t index = find_packet_with_payload(slot - 1, sequence_number);
      if (index < earlier_packet_count_) return index;
      payload_run.first_index = packets_[slot - 1].payload_index;
    }
    append_run(payload_runs, payload_run);
    packets_[result_.packet_count++] = {payload.data(), record.payload_size, payload_run.first_index,
                                        hash,           sequence_number,     false};
    return new_index;
  }

  // Returns the index of an earlier track's packet with the payload of the one at `first_index`, or a higher
  // index if the packet with `sequence_number` is new.
  uint32_t find_packet_with_payload(uint32_t first_index, uint16_t sequence_number) {
    Packet& first = packets_[first_index];
    if (first_index < earlier_packet_count_ &&
        (first.sequence_number == sequence_number || !first.is_payload_recurring)) {
      return first_index;
    }
    const uint32_t index =
        recurring_packets_.try_emplace({first.payload_index, sequence_number}, result_.packet_count)
            .first->second;
    first.is_payload_recurring = true;
    return index;
  }

  BlockMatches result_;
  ScratchArray<Packet> packets_;
  size_t earlier_packet_count_ = 0;  // Only the packets of earlier tracks can be repeated.
  // An open addressing hash table of payloads. A slot is zero, or one plus the index of the first packet.
  ScratchArray<uint32_t> slots_;
  // The later packets of payloads that recur, such as digital silence, by payload index and sequence number.
  absl::flat_hash_map<std::pair<uint32_t, uint16_t>, uint32_t> recurring_packets_;
};

CALLCAP_MULTIVERSIONED void match_fragment(const Fragment& fragment, PacketMatcher& matcher) {
  const ByteView payloads = fragment.payloads.get_view();
  for (size_t offset = 0; offset < std::min(payloads.size(), kPrefetchDistance); offset += kCacheLineSize)
    __builtin_prefetch(&payloads[offset]);
  for (const Track& track : fragment.tracks) matcher.match_track(track, payloads);
}

}  // namespace

size_t count_observations(std::span<const Fragment> fragments) {
  size_t count = 0;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) count += track.packets.size();
  }
  return count;
}

BlockMatches match_packets(std::span<const Fragment> fragments) {
  PacketMatcher matcher(count_observations(fragments));
  for (const Fragment& fragment : fragments) match_fragment(fragment, matcher);
  return matcher.take_result();
}

}  // namespace callcap::codec
