#include "correlate/slice_cutter.h"

#include <algorithm>

#include "correlate/log_decoder.h"
#include "protocol/ip_reassembler.h"

namespace callcap {
namespace {

// One tick cuts this much of a slice's log, or more if that is needed to finish in kMaxTicksPerCut.
constexpr size_t kBytesPerTick = 16 << 20;
constexpr size_t kMaxTicksPerCut = 16;

constexpr uint32_t kFirstIpFragmentKey = 2 * log_format::kMaxTrackCount;
constexpr uint32_t kSignalingKeysPerCall = 1 << 16;
constexpr size_t kTypicalSignalingCount = 8;
constexpr uint32_t kLateSignalingKeyBits = 0x80000001;

TimeRange get_slice_range(int64_t slice) { return {get_slice_start(slice), get_slice_start(slice + 1)}; }

// Returns the first slice that is not due at `now`.
int64_t get_first_open_slice(Timestamp now) { return get_slice(now - kAttributionDelay); }

Track make_track(const EngineOptions& options, uint32_t key, const log_format::TrackDefinition& definition) {
  return {.key = key,
          .interface = options.interfaces[definition.interface_index],
          .direction = definition.direction,
          .ip_offset = definition.ip_offset,
          .truncated_size = definition.truncated_size};
}

Track make_track(const EngineOptions& options, uint32_t key, const CapturedPacket& packet) {
  return make_track(
      options, key,
      log_format::TrackDefinition{packet.interface_index, packet.direction, 0, packet.truncated_size});
}

// Reassembly delays packets, so they can arrive out of order.
void insert_packet(const CapturedPacket& packet, Track& track, FragmentBuilder& builder) {
  const PacketRecord record = {.time_offset = static_cast<uint32_t>(packet.time % kSliceDuration),
                               .payload_offset = builder.append_payload(packet.frame),
                               .payload_size = static_cast<uint32_t>(packet.frame.size()),
                               .tie_rank = packet.tie_rank};
  const auto get_order = [](const PacketRecord& item) { return std::pair(item.time_offset, item.tie_rank); };
  track.packets.insert(std::ranges::upper_bound(track.packets, get_order(record), {}, get_order), record);
}

// Media tracks have even keys. Signaling tracks have odd keys, starting at `first_key`.
void insert_signaling_packet(const EngineOptions& options, const AssignedPacket& assigned, uint32_t first_key,
                             FragmentBuilder& builder) {
  const CapturedPacket& packet = assigned.packet;
  auto track = std::ranges::find_if(builder.tracks, [&](const Track& item) {
    return item.is_signaling && item.direction == packet.direction && item.comment == assigned.comment &&
           item.truncated_size == packet.truncated_size &&
           item.interface == options.interfaces[packet.interface_index];
  });
  if (track == builder.tracks.end()) {
    const uint32_t key = first_key + 2 * std::ranges::count_if(builder.tracks, &Track::is_signaling);
    track = builder.tracks.insert(track, make_track(options, key, packet));
    track->is_signaling = true;
    track->comment = assigned.comment;
    track->packets.reserve(kTypicalSignalingCount);
  }
  insert_packet(packet, *track, builder);
}

CallReference get_call(const AssignedPacket& assigned) {
  const Timestamp time = std::min(assigned.packet.time, assigned.call_time);
  return {assigned.identity.leg, assigned.identity.root, time, std::min(time, assigned.identity.call_start)};
}

// Calls `visit(assigned, call, first_key)` for each packet that is not shed. Calls with the same LegId get
// different track keys, which do not depend on later packets.
void visit_signaling(const std::deque<AssignedPacket>& packets, const auto& visit) {
  absl::flat_hash_map<LegId, absl::InlinedVector<CallReference, 1>> calls_by_leg;
  for (const AssignedPacket& assigned : packets) {
    if (assigned.identity.is_shed) continue;
    auto& calls = calls_by_leg[assigned.identity.leg];
    const CallReference own = get_call(assigned);
    const auto is_same_call = [&](const CallReference& call) {
      return own.call_start <= call.time && call.call_start <= own.time;
    };
    const size_t index = std::ranges::find_if(calls, is_same_call) - calls.begin();
    if (index == calls.size()) calls.push_back(own);
    visit(assigned, calls[index], 1 + index * kSignalingKeysPerCall);
  }
}

}  // namespace

// Scatters the log of one slice into fragments and deferred tracks in one sequential pass.
class SliceCutter::Cut {
 public:
  Cut(EngineState& state, BufferPool& pool, int64_t slice, BufferedSlice& input)
      : state_(state), input_(input), range_(get_slice_range(slice)), targets_(input.log.tracks.size()) {
    for (size_t track = 0; track < targets_.size(); ++track)
      plan_track(input.log.tracks[track], targets_[track]);
    for (auto& [key, builder] : input.ip_fragments) defer_track(key.first) = std::move(builder);
    for (AssignedPacket& assigned : input.signaling) {
      const auto change = input.identity_changes.find(assigned.identity.leg);
      if (change == input.identity_changes.end()) continue;
      assigned.identity.root = change->second.root;
      assigned.identity.is_shed |=
          change->second.is_shed && assigned.identity.call_start >= change->second.call_start;
    }
    signaling_.reserve(input.signaling.size());
    visit_signaling(input.signaling,
                    [&](const AssignedPacket& assigned, const CallReference& call, uint32_t first_key) {
                      FragmentBuilder& builder = fragments_.get_builder(call);
                      builder.expected_payload_size += assigned.packet.frame.size();
                      signaling_.push_back({&assigned, &builder, first_key});
                    });
    fragments_.allocate_buffers(pool);
  }

  // Returns true when the whole log is scattered.
  bool scatter_chunks(size_t byte_budget) {
    for (size_t byte_count = 0; chunk_index_ < input_.log.chunks.size(); ++chunk_index_) {
      if (byte_count >= byte_budget) return false;
      ByteReader reader(input_.log.chunks[chunk_index_].get_view());
      byte_count += reader.get_remaining().size();
      while (!reader.get_remaining().empty()) {
        prefetch_packet(reader.get_remaining().data(), kSequentialPrefetchDistance);
        decoder_.decode_entry(reader, *this);
      }
      CALLCAP_CHECK(!reader.has_failed());
      scatter_block();
      release_chunks();
    }
    return true;
  }

  void emit_results(DeferredTracks& deferred) {
    for (Target& target : targets_) {
      if (target.builder) target.builder->tracks[target.track_index].packets = std::move(target.packets);
    }
    for (size_t index = 0; index < signaling_.size(); ++index) {
      const Bytes& upcoming = signaling_[std::min(index + 4, signaling_.size() - 1)].assigned->packet.frame;
      prefetch_memory(upcoming.data(), upcoming.size());
      const auto& [assigned, builder, first_key] = signaling_[index];
      insert_signaling_packet(state_.options, *assigned, first_key, *builder);
    }
    fragments_.emit_fragments(state_.options, get_slice(range_.start), state_.output);
    for (auto& [stream, builder] : deferred_builders_) {
      Track& track = builder.tracks.front();
      const TimeRange range = {range_.start + track.packets.front().time_offset,
                               range_.start + track.packets.back().time_offset + 1};
      deferred.add_track({.stream = stream,
                          .range = range,
                          .track = std::move(track),
                          .payloads = builder.share_payloads()});
    }
  }

  void add_track(uint32_t track, const log_format::TrackDefinition& definition, ByteView header) {
    Target& target = targets_[track];
    if (!target.builder) return;
    target.track_index = target.builder->tracks.size();
    target.builder->tracks.push_back(make_track(state_.options, 2 * track, definition));
    target.builder->tracks.back().header.assign(header.begin(), header.end());
    target.packets.reserve(input_.log.tracks[track].packet_count);
  }

  [[gnu::always_inline]] void add_packet(const LoggedPacket& packet) {
    __builtin_prefetch(&targets_[packet.track]);
    block_[block_size_++] = packet;
    if (block_size_ == block_.size()) scatter_block();
  }

  void add_control(log_format::ControlType, ByteView) {}

 private:
  struct SignalingTarget {
    const AssignedPacket* assigned;
    FragmentBuilder* builder;
    uint32_t first_key;
  };
  struct Target {
    FragmentBuilder* builder = nullptr;  // Null if the track's packets are not needed.
    std::vector<PacketRecord> packets;
    uint32_t builder_number = 0;  // Identifies `builder`, and is never 0.
    uint32_t track_index : 30 = 0;
    bool is_deferred : 1 = false;
    bool is_additional_leg : 1 = false;  // The call already has a builder for another leg.
  };

  // Returns the chunks that no later copy can refer to, so that the log of the current slice reuses them.
  void release_chunks() {
    chunk_end_ordinals_.push_back(decoder_.get_rtp_count());
    while (chunk_end_ordinals_[released_chunk_count_] + log_format::kCopyWindow < decoder_.get_rtp_count()) {
      input_.log.chunks[released_chunk_count_++] = {};
    }
  }

  // Each pass prefetches the memory that the next one uses.
  void scatter_block() {
    const std::span packets(block_.data(), std::exchange(block_size_, 0));
    for (const LoggedPacket& packet : packets) {
      const Target& target = targets_[packet.track];
      __builtin_prefetch(target.builder);
      prefetch_line(target.packets.data(), (target.packets.size() + 1) * sizeof(PacketRecord) - 1);
    }
    for (const LoggedPacket& packet : packets) {
      const FragmentBuilder* builder = targets_[packet.track].builder;
      if (builder && !packet.is_copy) builder->prefetch_buffer();
    }
    for (const LoggedPacket& packet : packets) scatter_packet(packet);
  }

  void scatter_packet(const LoggedPacket& packet) {
    Target& target = targets_[packet.track];
    node_rank_ =
        std::exchange(time_, packet.time) == packet.time ? node_rank_ + (node_rank_ < UINT16_MAX) : 0;
    if (!target.builder || target.is_deferred || target.is_additional_leg) unranked_time_ = packet.time;
    if (!target.builder) return;
    PacketRecord& record = target.packets.emplace_back() = packet.make_record();
    record.time_offset = packet.time - range_.start;
    record.tie_rank = target.builder->get_tie_rank(packet.time, node_rank_);
    if (packet.time == unranked_time_) record.tie_rank = node_rank_;
    record.payload_offset = store_payload(packet, target);
  }

  FragmentBuilder& defer_track(StreamId stream) {
    return deferred_builders_.emplace_back(stream, FragmentBuilder{}).second;
  }

  void plan_track(const LogTrack& track, Target& target) {
    Stream* stream = state_.streams.find_stream(track.stream);
    if (!stream) return;
    const OwnershipSummary summary = summarize_ownership(*stream, range_);
    // An engine that resumed at the end of the slice reports a gap for a late verdict. Only the fragment of a
    // deferred track voids it.
    target.is_deferred = summary.sole_owner ? summary.has_late_verdict
                                            : (summary.has_pending || summary.has_provisional ||
                                               summary.has_captured || summary.has_candidates);
    if (target.is_deferred) {
      target.builder = &defer_track(track.stream);
    } else {
      mark_released(*stream, range_);
      if (!summary.sole_owner) {
        state_.statistics.discarded_packet_count += track.packet_count;
        return;
      }
      const CallReference& call = summary.sole_owner->call;
      target.builder = &fragments_.get_builder(call);
      target.is_additional_leg =
          first_legs_by_root_.try_emplace(call.root, call.leg).first->second != call.leg;
    }
    target.builder_number =
        builder_numbers_.try_emplace(target.builder, builder_numbers_.size() + 1).first->second;
    target.builder->expected_payload_size += track.payload_size;
  }

  // The tag of a payload holds the builder that has it and its offset there.
  [[gnu::always_inline]] static uint32_t store_payload(const LoggedPacket& packet, const Target& target) {
    if (!packet.payload_tag) return target.builder->append_payload(packet.payload);
    if (*packet.payload_tag >> 32 != target.builder_number) {
      *packet.payload_tag =
          uint64_t{target.builder_number} << 32 | target.builder->append_payload(packet.payload);
    }
    return static_cast<uint32_t>(*packet.payload_tag);
  }

  EngineState& state_;
  BufferedSlice& input_;
  const TimeRange range_;
  std::vector<Target> targets_;  // By log track.
  std::vector<SignalingTarget> signaling_;
  FragmentSet fragments_;
  std::deque<std::pair<StreamId, FragmentBuilder>> deferred_builders_;
  absl::flat_hash_map<const FragmentBuilder*, uint32_t> builder_numbers_;
  absl::flat_hash_map<LegId, LegId> first_legs_by_root_;
  LogDecoder decoder_;
  std::array<LoggedPacket, LogDecoder::kTagLifetime> block_;
  size_t block_size_ = 0;
  size_t chunk_index_ = 0;
  std::vector<uint32_t> chunk_end_ordinals_;
  size_t released_chunk_count_ = 0;
  Timestamp time_ = -1;
  uint16_t node_rank_ = 0;
  // The time of the last packet that can join a call without passing through the call's builder here.
  Timestamp unranked_time_ = -1;
};

SliceCutter::SliceCutter(EngineState& state, BufferPool& pool)
    : state_(state), pool_(pool), deferred_(state) {}
SliceCutter::~SliceCutter() = default;

void SliceCutter::add_slice(LogSlice log) {
  if (log.tracks.empty()) return;
  byte_count_ += log.byte_count;
  BufferedSlice& slice = slices_[log.slice];
  slice.log = std::move(log);
}

void SliceCutter::add_signaling_packet(AssignedPacket assigned) {
  const CapturedPacket& packet = assigned.packet;
  const int64_t slice = get_slice(packet.time);
  if (slice >= get_first_open_slice(state_.now)) {
    if (slice >= first_slice_) slices_[slice].signaling.push_back(std::move(assigned));
    return;
  }
  // The slice is already cut, so the packet gets its own fragment.
  const auto hash =
      static_cast<uint32_t>(hash_bytes(packet.frame, hash_integer(packet.time, packet.tie_rank)));
  FragmentSet fragments;
  insert_signaling_packet(state_.options, assigned, hash | kLateSignalingKeyBits,
                          fragments.get_builder(get_call(assigned)));
  fragments.emit_fragments(state_.options, slice, state_.output);
}

void SliceCutter::update_identity(const LegIdentity& identity) {
  for (auto& [slice, input] : slices_) input.identity_changes[identity.leg] = identity;
}

void SliceCutter::add_ip_fragment(StreamId stream, const CapturedPacket& packet) {
  static_assert(kReassemblyTimeout + 2 * kTickInterval < kAttributionDelay);
  if (get_slice(packet.time) < first_slice_) return;
  auto& builders = slices_[get_slice(packet.time)].ip_fragments;
  FragmentBuilder& builder = builders[{stream, packet.truncated_size}];
  if (builder.tracks.empty()) {
    builder.tracks.push_back(make_track(state_.options, kFirstIpFragmentKey + 2 * builders.size(), packet));
  }
  insert_packet(packet, builder.tracks.front(), builder);
}

void SliceCutter::cut_due_slices() {
  cut_slices(get_first_open_slice(state_.now), kBytesPerTick);
  const size_t limit = state_.options.memory_limit;
  const bool is_table_full = state_.streams.get_stream_count() > StreamTable::kMaxStreamCount / 3;
  deferred_.resolve_tracks(is_table_full ? 0
                                         : std::min(limit / 4, limit / 2 - std::min(limit / 2, byte_count_)));
}

void SliceCutter::cut_all_slices() {
  cut_slices(get_slice(kMaxTimestamp), SIZE_MAX);
  deferred_.resolve_tracks(0);
}

void SliceCutter::cut_slices(int64_t end_slice, size_t byte_budget) {
  while (!slices_.empty() && slices_.begin()->first < end_slice) {
    auto& [slice, input] = *slices_.begin();
    if (!cut_) cut_ = std::make_unique<Cut>(state_, pool_, slice, input);
    if (!cut_->scatter_chunks(std::max(byte_budget, input.log.byte_count / kMaxTicksPerCut))) return;
    cut_->emit_results(deferred_);
    cut_.reset();
    byte_count_ -= input.log.byte_count;
    slices_.erase(slices_.begin());
  }
}

Timestamp SliceCutter::get_complete_until() const {
  int64_t slice = std::max(first_slice_, get_first_open_slice(state_.now));
  if (!slices_.empty()) slice = std::min(slice, slices_.begin()->first);
  return std::min(get_slice_start(slice), deferred_.get_blocked_time());
}

void SliceCutter::resume_from_checkpoint() {
  deferred_.recompute_byte_count();
  first_slice_ = get_slice(state_.now);
  // The previous slice was not cut yet. Its unattributed packets need a gap if a binding arrives later.
  const TimeRange previous_slice = get_slice_range(first_slice_ - 1);
  for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
    const Stream& stream = state_.streams.get_slot(index);
    const TimeRange range = intersect_ranges(previous_slice, {stream.first_time, stream.last_time + 1});
    if (!stream.ranges.empty() && !range.is_empty())
      deferred_.add_track({.stream = stream.id, .range = range});
  }
}

}  // namespace callcap
