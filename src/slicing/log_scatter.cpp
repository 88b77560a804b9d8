#include "slicing/log_scatter.h"

#include "base/parallel.h"
#include "slicing/log_decoder.h"

namespace callcap {
namespace {

// With more tracks, a prefetched destination leaves the L2 cache before the track's next packet.
constexpr size_t kMaxCachedTrackCount = 6000;
constexpr size_t kPayloadPrefetchDistance = 160;

}  // namespace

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

// Reads the log once, and writes the packets of the tracks that have a builder in `targets`.
class LogScatter::Pass {
 public:
  // `payloads` are by builder index.
  Pass(const LogSlice& log, std::vector<Target> targets, std::span<PayloadBuffer> payloads)
      : chunks_(log.chunks),
        slice_start_(get_slice_start(log.slice)),
        targets_(std::move(targets)),
        payloads_(payloads),
        decoder_(log.max_copy_distance) {}

  void scatter_chunks() {
    targets_.size() <= kMaxCachedTrackCount ? decode_chunks(Visitor<&Pass::write_and_prefetch>{*this})
                                            : decode_chunks(Visitor<&Pass::add_to_block>{*this});
  }

 private:
  template <auto kAddPacket>
  struct Visitor {
    Pass& pass;

    void add_track(uint32_t /*track*/, const log_format::TrackDefinition& /*definition*/,
                   ByteView /*header*/) const {}
    void add_control(log_format::ControlType /*type*/, ByteView /*body*/) const {}
    [[gnu::always_inline]] void add_packet(const LoggedPacket& packet) const { (pass.*kAddPacket)(packet); }
  };

  void decode_chunks(auto visitor) {
    std::vector<uint32_t> chunk_end_ordinals;
    size_t released_count = 0;
    for (const SharedBytes& chunk : chunks_) {
      ByteReader reader(chunk.get_view());
      while (!reader.get_remaining().empty()) {
        prefetch_packet(reader.get_remaining().data(), kSequentialPrefetchDistance);
        decoder_.decode_entry(reader, visitor);
      }
      write_block();
      CALLCAP_CHECK(!reader.has_failed());
      // The log of the current slice reuses the chunks that no later copy can refer to.
      chunk_end_ordinals.push_back(decoder_.get_rtp_count());
      while (chunk_end_ordinals[released_count] + decoder_.get_window_size() < decoder_.get_rtp_count())
        chunks_[released_count++] = {};
    }
    chunks_.clear();
  }

  // The rank is the packet's order among all observations with its time, because a later link can join any
  // two calls.
  uint16_t take_tie_rank(Timestamp time) {
    if (std::exchange(time_, time) != time) return node_rank_ = 0;
    return node_rank_ += node_rank_ < UINT16_MAX;
  }

  // Prefetches the destinations of the next packets of the track and its fragment.
  [[gnu::always_inline]] void write_and_prefetch(const LoggedPacket& packet) {
    write_packet(packet);
    const Target& target = targets_[packet.track];
    prefetch_line(target.next_record, kCacheLineSize);
    if (!packet.is_copy) payloads_[target.builder_index].prefetch_end(kPayloadPrefetchDistance);
  }

  [[gnu::always_inline]] void add_to_block(const LoggedPacket& packet) {
    __builtin_prefetch(&targets_[packet.track]);
    block_[block_size_++] = packet;
    if (block_size_ == block_.size()) write_block();
  }

  // Each loop prefetches the memory that the next one uses.
  void write_block() {
    const std::span packets(block_.data(), std::exchange(block_size_, 0));
    for (const LoggedPacket& packet : packets) {
      const Target& target = targets_[packet.track];
      if (target.builder_index == 0) continue;
      __builtin_prefetch(&payloads_[target.builder_index]);
      prefetch_line(target.next_record, sizeof(PacketRecord) - 1);
    }
    for (const LoggedPacket& packet : packets) {
      const uint32_t builder_index = targets_[packet.track].builder_index;
      if (!packet.is_copy && builder_index != 0) payloads_[builder_index].prefetch_end();
    }
    for (const LoggedPacket& packet : packets) write_packet(packet);
  }

  [[gnu::always_inline]] void write_packet(const LoggedPacket& packet) {
    Target& target = targets_[packet.track];
    const uint16_t tie_rank = take_tie_rank(packet.time);
    if (target.builder_index == 0) return;
    PacketRecord record = packet.make_record();
    record.time_offset = packet.time - slice_start_;
    record.tie_rank = tie_rank;
    record.payload_offset = store_payload(packet, target.builder_index);
    store_unaligned(target.next_record, record);
    target.next_record += sizeof(record);
  }

  // The tag of a payload holds the builder that has it and its offset there.
  [[gnu::always_inline]] uint32_t store_payload(const LoggedPacket& packet, uint32_t builder_index) {
    if (!packet.payload_tag) return payloads_[builder_index].append_payload(packet.payload);
    if (*packet.payload_tag >> 32 != builder_index)
      *packet.payload_tag =
          uint64_t{builder_index} << 32 | payloads_[builder_index].append_payload(packet.payload);
    return static_cast<uint32_t>(*packet.payload_tag);
  }

  std::vector<SharedBytes> chunks_;
  const Timestamp slice_start_;
  std::vector<Target> targets_;
  const std::span<PayloadBuffer> payloads_;
  LogDecoder decoder_;
  std::array<LoggedPacket, LogDecoder::kTagLifetime> block_;
  size_t block_size_ = 0;
  // Of the previous packet.
  Timestamp time_ = -1;
  // The compiler would read 16 bits with a wider load, which waits for all earlier stores and their cache
  // misses.
  uint32_t node_rank_ = 0;
};

void LogScatter::scatter_log(size_t thread_count) {
  for (Target& target : targets_) {
    if (target.role != Role::kDeferred)
      target.next_record = builders_[target.builder_index]->layout.records[target.track_index].data();
  }
  // The builders' payload buffers are moved here, because a dense array stays in the cache.
  std::vector<PayloadBuffer> payloads(builders_.size());
  for (size_t index = 1; index < builders_.size(); ++index)
    payloads[index] = std::move(builders_[index]->payloads);

  std::vector<std::unique_ptr<Pass>> passes;
  for (size_t share = 0; share < thread_count; ++share) {
    std::vector<Target> targets = targets_;
    // Builders are numbered in the order of their first packets, so a share has long runs in the log.
    for (Target& target : targets) {
      if (target.builder_index * thread_count / builders_.size() != share) target.builder_index = 0;
    }
    passes.push_back(std::make_unique<Pass>(log_, std::move(targets), payloads));
  }
  log_.chunks.clear();
  run_in_parallel(thread_count, [&](size_t share) { passes[share]->scatter_chunks(); });

  for (size_t index = 1; index < builders_.size(); ++index)
    builders_[index]->payloads = std::move(payloads[index]);
}

}  // namespace callcap
