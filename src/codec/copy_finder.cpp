#include "codec/copy_finder.h"

#include <numeric>

#include "codec/code_map.h"
#include "codec/g711_coder.h"

namespace callcap::codec {
namespace {

constexpr auto kCopiedSection = static_cast<Section>(kCopiedIndex);
constexpr size_t kMinPayloadCount = 4;
// A shorter payload takes less space than a reference to its source.
constexpr size_t kMinCopiedSize = 8;
constexpr Duration kMaxRelayDelay = 300 * kMillisecond;
constexpr Duration kMaxClockError = 50 * kMillisecond;
// Packet durations are multiples of 5 ms of G.711, or of one G.729 frame.
constexpr size_t kMaxAlignmentStep = 40;
constexpr size_t kMinAlignmentStep = 10;
// These keep the time linear in the size of the input.
constexpr size_t kMaxStreamCount = 16;
constexpr size_t kMaxCandidateCount = 128;
// Two streams are unrelated if none of this many payloads of either is found in the other.
constexpr size_t kProbeCount = 6;

const DistinctPayload& get_typical_payload(const TrackPayloads& track) {
  const size_t count = track.payloads.size();
  return *std::ranges::max({&track.payloads[0], &track.payloads[count / 2], &track.payloads[count - 1]}, {},
                           [](const DistinctPayload* payload) { return payload->bytes.size(); });
}

std::optional<G711Law> find_g711_law(const DistinctPayload& payload) {
  if (payload.rtp_payload_type == kMuLawPayloadType) return G711Law::kMuLaw;
  if (payload.rtp_payload_type == kALawPayloadType) return G711Law::kALaw;
  return std::nullopt;
}

// Bytes that rarely change are a function of almost any source, so they cannot confirm an alignment.
bool has_varying_bytes(ByteView bytes) {
  constexpr uint32_t kMinChangeCount = 16;
  uint32_t change_count = 0;
  for (size_t index = 1; index < bytes.size(); ++index) change_count += bytes[index] != bytes[index - 1];
  return change_count >= kMinChangeCount;
}

// The concatenation of a TrackPayloads.
struct Stream {
  Stream(const TrackPayloads& track, uint32_t block_offset)
      : payloads(track.payloads),
        first_index(track.first_index),
        block_offset(block_offset),
        law(find_g711_law(get_typical_payload(track))),
        offsets(payloads.size() + 1),
        times(payloads.size()) {
    const std::vector<const PacketRecord*> records = track.list_records();
    Timestamp latest_time = 0;
    for (size_t index = 0; index < payloads.size(); ++index) {
      offsets[index + 1] = offsets[index] + payloads[index].bytes.size();
      times[index] = latest_time = std::max<Timestamp>(latest_time, records[index]->time_offset);
    }
    bytes.reserve(offsets.back());
    for (const DistinctPayload& payload : payloads)
      bytes.insert(bytes.end(), payload.bytes.begin(), payload.bytes.end());
  }

  // True if few bytes remain stored after `additional_size` more are copied.
  bool is_mostly_copied(size_t additional_size = 0) const {
    return (copied_size + additional_size) * 10 >= bytes.size() * 9;
  }
  uint8_t get_mask() const { return law ? get_magnitude_mask(*law) : 0; }

  std::span<DistinctPayload> payloads;
  uint32_t first_index;
  uint32_t block_offset;  // In the concatenation of all payloads of the block.
  std::optional<G711Law> law;
  std::vector<uint32_t> offsets;  // Of each payload in `bytes`, and of the end.
  std::vector<Timestamp> times;   // Since the start of the slice.
  Bytes bytes;
  size_t copied_size = 0;
};

struct Copies {
  Stream* target = nullptr;
  CopyGroup group;
  size_t size = 0;
};

// Locates the payloads of one stream in another by their content, because relays rewrite RTP timestamps.
class StreamAligner {
 public:
  StreamAligner(const Stream& source, Stream& target)
      : source_(source), target_(target), map_(target.law.has_value()) {}

  // Returns how much later the target carries some bytes than the source, if any probe finds them there.
  std::optional<Duration> probe_delay() {
    for (size_t probe = 0; probe < kProbeCount; ++probe) {
      const size_t index = (2 * probe + 1) * target_.payloads.size() / (2 * kProbeCount);
      if (const std::optional<size_t> offset = search_source(index)) {
        const size_t end = *offset + target_.payloads[index].bytes.size();
        const size_t end_index = std::ranges::lower_bound(source_.offsets, end) - source_.offsets.begin();
        return target_.times[index] - source_.times[end_index - 1];
      }
    }
    return std::nullopt;
  }

  // A stream with copied payloads is no source, which rules out cycles.
  Copies find_copies() {
    Copies copies{&target_, {.source_mask = source_.get_mask(), .target_mask = target_.get_mask()}};
    if (source_.copied_size > 0) return copies;
    std::optional<size_t> next_offset;
    for (size_t index = 0; index < target_.payloads.size(); ++index) {
      if (!is_eligible(index)) continue;
      const ByteView bytes = target_.payloads[index].bytes;
      if (!next_offset || !match_at(*next_offset, bytes, /*may_learn=*/true))
        next_offset = search_source(index);
      if (!next_offset) continue;
      copies.group.payload_indexes.push_back(target_.first_index + index);
      copies.group.source_offsets.push_back(source_.block_offset + *next_offset);
      copies.size += bytes.size();
      *next_offset += bytes.size();
    }
    map_.store_values(copies.group);
    return copies;
  }

 private:
  bool is_eligible(size_t index) const {
    const DistinctPayload& payload = target_.payloads[index];
    return payload.section != kCopiedSection && payload.bytes.size() >= kMinCopiedSize &&
           find_g711_law(payload) == target_.law;
  }

  bool match_at(size_t offset, ByteView bytes, bool may_learn) {
    return offset + bytes.size() <= source_.bytes.size() && map_.may_match(&source_.bytes[offset], bytes) &&
           map_.match_bytes(&source_.bytes[offset], bytes, may_learn);
  }

  // Returns the offset in the source of the target's payload at `target_index`.
  std::optional<size_t> search_source(size_t target_index) {
    if (!is_eligible(target_index)) return std::nullopt;
    const ByteView bytes = target_.payloads[target_index].bytes;
    const bool may_learn = has_varying_bytes(bytes);
    const Timestamp time = target_.times[target_index];
    const std::vector<Timestamp>& times = source_.times;
    size_t candidate_count = 0;
    for (size_t end = std::ranges::upper_bound(times, time + kMaxClockError) - times.begin();
         end > 0 && times[end - 1] >= time - kMaxRelayDelay; --end) {
      const size_t size = source_.payloads[end - 1].bytes.size();
      size_t step = std::gcd(std::gcd(size, bytes.size()), kMaxAlignmentStep);
      if (step < kMinAlignmentStep) step = size;
      for (size_t offset = source_.offsets[end - 1]; offset < source_.offsets[end]; offset += step) {
        if (match_at(offset, bytes, may_learn)) return offset;
        if (++candidate_count == kMaxCandidateCount) return std::nullopt;
      }
    }
    return std::nullopt;
  }

  const Stream& source_;
  Stream& target_;
  CodeMap map_;
};

// Conversion merges codes, so only the relay's output is a function of the other stream. That is the later
// stream unless a clock is wrong.
Copies find_copies_between(Stream* earlier, Stream* later) {
  std::optional<Duration> delay = StreamAligner(*earlier, *later).probe_delay();
  if (!delay) {
    std::swap(earlier, later);
    delay = StreamAligner(*earlier, *later).probe_delay();
  }
  if (!delay) return {};
  if (*delay < 0) std::swap(earlier, later);
  Copies forward = StreamAligner(*earlier, *later).find_copies();
  if (later->is_mostly_copied(forward.size)) return forward;
  Copies backward = StreamAligner(*later, *earlier).find_copies();
  return std::move(backward.size > forward.size ? backward : forward);
}

std::vector<Stream> make_streams(std::span<const TrackPayloads> tracks,
                                 std::span<const DistinctPayload> payloads) {
  std::vector<Stream> streams;
  size_t index = 0;
  uint32_t offset = 0;
  for (const TrackPayloads& track : tracks) {
    for (; index < track.first_index; ++index) offset += payloads[index].bytes.size();
    if (track.payloads.size() >= kMinPayloadCount && streams.size() < kMaxStreamCount)
      streams.emplace_back(track, offset);
  }
  return streams;
}

}  // namespace

bool has_mixed_formats(std::span<const TrackPayloads> tracks) {
  const DistinctPayload* first = nullptr;
  for (const TrackPayloads& track : tracks) {
    if (track.payloads.size() < kMinPayloadCount) continue;
    const DistinctPayload& payload = get_typical_payload(track);
    if (!first) first = &payload;
    if (payload.rtp_payload_type != first->rtp_payload_type || payload.bytes.size() != first->bytes.size())
      return true;
  }
  return false;
}

std::vector<CopyGroup> extract_copies(std::span<const TrackPayloads> tracks,
                                      std::span<DistinctPayload> payloads) {
  std::vector<Stream> streams = make_streams(tracks, payloads);
  std::vector<CopyGroup> groups;
  for (Stream& second : streams) {
    for (Stream& first : std::span(streams.data(), &second)) {
      if (first.is_mostly_copied() || second.is_mostly_copied() ||
          first.law.has_value() != second.law.has_value()) {
        continue;
      }
      Copies copies = find_copies_between(&first, &second);
      if (copies.group.payload_indexes.size() < kMinPayloadCount) continue;
      for (const uint32_t index : copies.group.payload_indexes) payloads[index].section = kCopiedSection;
      copies.target->copied_size += copies.size;
      groups.push_back(std::move(copies.group));
    }
  }
  // A source may have become the target of a later group.
  std::ranges::reverse(groups);
  return groups;
}

}  // namespace callcap::codec
