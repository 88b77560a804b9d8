#include "slicing/log_scatter.h"

namespace callcap {

Track make_track(std::span<const CaptureInterface> interfaces, uint32_t key,
                 const log_format::TrackDefinition& definition) {
  return {.key = key,
          .interface = interfaces[definition.interface_index],
          .direction = definition.direction,
          .ip_offset = definition.ip_offset,
          .truncated_size = definition.truncated_size};
}

LogScatter::LogScatter(LogSlice log, std::span<const CaptureInterface> interfaces)
    : log_(std::move(log)),
      interfaces_(interfaces),
      targets_(log_.tracks.size()),
      keys_(log_.tracks.size()) {}

void LogScatter::set_builder(uint32_t track, uint32_t key, FragmentBuilder& builder, Role role) {
  keys_[track] = key;
  const auto [entry, is_new] = builder_indexes_.try_emplace(&builder, builders_.size());
  if (is_new) builders_.push_back(&builder);
  targets_[track].builder_index = entry->second;
  targets_[track].role = role;
  builder.payloads.add_expected_size(log_.tracks[track].payload_size);
}

void LogScatter::add_tracks() {
  std::vector<uint32_t> track_counts(builders_.size());
  for (const Target& target : targets_) ++track_counts[target.builder_index];
  for (size_t index = 1; index < builders_.size(); ++index) {
    builders_[index]->tracks.reserve(track_counts[index]);
    builders_[index]->reserved_counts.reserve(track_counts[index]);
  }
  for (uint32_t index = 0; index < targets_.size(); ++index) {
    constexpr size_t kPrefetchDistance = 8;
    const ByteView upcoming =
        log_.track_entries[std::min(index + kPrefetchDistance, targets_.size() - 1)].header;
    prefetch_memory(upcoming.data(), upcoming.size());
    Target& target = targets_[index];
    if (target.builder_index == 0) continue;
    FragmentBuilder& builder = *builders_[target.builder_index];
    const auto& [definition, header] = log_.track_entries[index];
    target.track_index = builder.tracks.size();
    Track& track = builder.tracks.emplace_back(make_track(interfaces_, keys_[index], definition));
    track.header.assign(header.begin(), header.end());
    if (target.role == Role::kDeferred) {
      track.packets.resize(log_.tracks[index].packet_count);
      target.next_record = reinterpret_cast<uint8_t*>(track.packets.data());
    } else {
      builder.reserved_counts.push_back(log_.tracks[index].packet_count);
    }
  }
}

[[gnu::always_inline]] inline void LogScatter::add_packet(const LoggedPacket& packet) {
  __builtin_prefetch(&targets_[packet.track]);
  block_[block_size_++] = packet;
  if (block_size_ == block_.size()) scatter_block();
}

// The rank is the packet's order among all observations with its time, because a later link can join any two
// calls.
inline uint16_t LogScatter::take_tie_rank(Timestamp time) {
  if (std::exchange(time_, time) != time) return node_rank_ = 0;
  return node_rank_ += node_rank_ < UINT16_MAX;
}

// The tag of a payload holds the builder that has it and its offset there.
[[gnu::always_inline]] inline uint32_t LogScatter::store_payload(const LoggedPacket& packet,
                                                                 uint32_t builder_index) {
  if (!packet.payload_tag) return payloads_[builder_index].append_payload(packet.payload);
  if (*packet.payload_tag >> 32 != builder_index)
    *packet.payload_tag =
        uint64_t{builder_index} << 32 | payloads_[builder_index].append_payload(packet.payload);
  return static_cast<uint32_t>(*packet.payload_tag);
}

// Each pass prefetches the memory that the next one uses.
void LogScatter::scatter_block() {
  const std::span packets(block_.data(), std::exchange(block_size_, 0));
  for (const LoggedPacket& packet : packets) {
    const Target& target = targets_[packet.track];
    __builtin_prefetch(&payloads_[target.builder_index]);
    prefetch_line(target.next_record, sizeof(PacketRecord) - 1);
  }
  for (const LoggedPacket& packet : packets) {
    if (!packet.is_copy) payloads_[targets_[packet.track].builder_index].prefetch_end();
  }
  const Timestamp slice_start = get_slice_start(log_.slice);
  for (const LoggedPacket& packet : packets) {
    Target& target = targets_[packet.track];
    const uint16_t tie_rank = take_tie_rank(packet.time);
    if (target.builder_index == 0) continue;
    PacketRecord record = packet.make_record();
    record.time_offset = packet.time - slice_start;
    record.tie_rank = tie_rank;
    record.payload_offset = store_payload(packet, target.builder_index);
    store_unaligned(target.next_record, record);
    target.next_record += sizeof(record);
  }
}

void LogScatter::scatter_log() {
  for (Target& target : targets_) {
    if (target.role != Role::kDeferred)
      target.next_record = builders_[target.builder_index]->layout.records[target.track_index].data();
  }
  payloads_.resize(builders_.size());
  for (size_t index = 1; index < builders_.size(); ++index)
    payloads_[index] = std::move(builders_[index]->payloads);

  std::vector<uint32_t> chunk_end_ordinals;
  size_t released_count = 0;
  for (const SharedBytes& chunk : log_.chunks) {
    ByteReader reader(chunk.get_view());
    while (!reader.get_remaining().empty()) {
      prefetch_packet(reader.get_remaining().data(), kSequentialPrefetchDistance);
      decoder_.decode_entry(reader, *this);
    }
    CALLCAP_CHECK(!reader.has_failed());
    scatter_block();
    // The log of the current slice reuses the chunks that no later copy can refer to.
    chunk_end_ordinals.push_back(decoder_.get_rtp_count());
    while (chunk_end_ordinals[released_count] + log_format::kCopyWindow < decoder_.get_rtp_count())
      log_.chunks[released_count++] = {};
  }
  log_.chunks.clear();

  for (size_t index = 1; index < builders_.size(); ++index)
    builders_[index]->payloads = std::move(payloads_[index]);
}

}  // namespace callcap
