#include "slicing/slice_cutter.h"

#include <algorithm>
#include <future>
#include <numeric>
#include <set>

#include "fragment/archive.h"
#include "protocol/media_keys.h"
#include "records/timeouts.h"
#include "slicing/log_scatter.h"
#include "slicing/track_keys.h"

namespace callcap {
namespace {

// A cut gets one tick for this much of its log, up to kMaxTicksPerCut.
constexpr size_t kBytesPerTick = 16 << 20;
constexpr size_t kMaxTicksPerCut = 16;

constexpr uint32_t kFirstIpFragmentKey = 2 * log_format::kMaxTrackCount;
constexpr uint32_t kSignalingKeysPerCall = 1 << 16;
constexpr size_t kTypicalSignalingCount = 8;
constexpr uint32_t kLateSignalingKeyBits = 0x80000001;

// Returns the first slice that is not due at `now`.
int64_t get_first_open_slice(Timestamp now) { return get_slice(now - kAttributionDelay); }

size_t count_cut_ticks(const LogSlice& log) {
  const size_t tick_size = std::max(kBytesPerTick, log.byte_count / kMaxTicksPerCut);
  size_t tick_count = 0;
  size_t size = tick_size;
  for (const SharedBytes& chunk : log.chunks) {
    if (size >= tick_size) {
      ++tick_count;
      size = 0;
    }
    size += chunk.size();
  }
  return tick_count;
}

Track make_track(const FragmentOptions& options, uint32_t key, const CapturedPacket& packet) {
  return make_track(
      options.interfaces, key,
      log_format::TrackDefinition{packet.interface_index, packet.direction, 0, packet.truncated_size});
}

// Returns the key of each track of `log_tracks` that has a stream.
std::vector<uint32_t> list_track_keys(const StreamOwners& owners, std::span<const LogTrack> log_tracks) {
  TrackKeyAllocator allocator;
  std::vector<uint32_t> keys;
  for (const LogTrack& track : log_tracks) {
    const StreamHistory* stream = owners.find_stream(track.stream);
    keys.push_back(stream ? allocator.allocate_key(stream->key) : 0);
  }
  return keys;
}

DeferredTrack make_deferred_track(StreamId stream, int64_t slice, Track track, SharedBytes payloads) {
  const TimeRange range = {get_slice_start(slice) + track.packets.front().time_offset,
                           get_slice_start(slice) + track.packets.back().time_offset + 1};
  return {.stream = stream,
          .range = range,
          .packet_count = static_cast<uint32_t>(track.packets.size()),
          .track = std::move(track),
          .payloads = std::move(payloads)};
}

// Reassembly delays packets, so they can arrive out of order.
void insert_packet(const CapturedPacket& packet, Track& track, FragmentBuilder& builder) {
  const PacketRecord record = {.time_offset = static_cast<uint32_t>(packet.time % kSliceDuration),
                               .payload_offset = builder.payloads.append_payload(packet.frame),
                               .payload_size = static_cast<uint32_t>(packet.frame.size()),
                               .tie_rank = packet.tie_rank};
  const auto get_order = [](const PacketRecord& item) { return std::pair(item.time_offset, item.tie_rank); };
  track.packets.insert(std::ranges::upper_bound(track.packets, get_order(record), {}, get_order), record);
}

// Media tracks have even keys. Signaling tracks have odd keys, starting at `first_key`.
void insert_signaling_packet(const FragmentOptions& options, const AssignedPacket& assigned,
                             uint32_t first_key, FragmentBuilder& builder) {
  const CapturedPacket& packet = assigned.packet;
  if (!options.store_fragment && !assigned.is_media)
    std::ranges::copy(find_srtp_keys(as_text(packet.frame)), std::back_inserter(builder.srtp_keys));
  auto track = std::ranges::find_if(builder.tracks, [&](const Track& item) {
    return is_message_track(item) && item.is_signaling != assigned.is_media &&
           item.direction == packet.direction && item.comment == assigned.comment &&
           item.truncated_size == packet.truncated_size &&
           item.interface == options.interfaces[packet.interface_index];
  });
  if (track == builder.tracks.end()) {
    const uint32_t key = first_key + 2 * std::ranges::count_if(builder.tracks, is_message_track);
    track = builder.tracks.insert(track, make_track(options, key, packet));
    track->is_signaling = !assigned.is_media;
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

// Returns nothing if a packet of the call is after `deadline`, or in a leg that `legs` lacks.
std::optional<std::deque<AssignedPacket>> select_signaling(const std::deque<AssignedPacket>& packets,
                                                           std::span<const LegId> legs, Timestamp deadline) {
  std::deque<AssignedPacket> selected;
  for (const AssignedPacket& assigned : packets) {
    const bool is_listed = std::ranges::count(legs, assigned.identity.leg) != 0;
    if (!is_listed && std::ranges::count(legs, assigned.identity.root) == 0) continue;
    if (!is_listed || assigned.packet.time > deadline) return std::nullopt;
    selected.push_back(assigned);
  }
  return selected;
}

// Appends the fragments with the tracks of `log` whose streams are in `calls`, and with `signaling`.
void copy_tracks(const FragmentOptions& options, const StreamOwners& owners, LogSlice log,
                 const std::map<StreamId, CallReference>& calls, const std::deque<AssignedPacket>& signaling,
                 std::vector<EmittedFragment>& output) {
  const int64_t slice = log.slice;
  FragmentSet fragments;
  LogScatter scatter(std::move(log), options.interfaces);
  const std::vector<uint32_t> keys = list_track_keys(owners, scatter.get_tracks());
  for (uint32_t index = 0; index < keys.size(); ++index) {
    if (const auto call = calls.find(scatter.get_tracks()[index].stream); call != calls.end())
      scatter.set_builder(index, keys[index], fragments.get_builder(call->second),
                          LogScatter::Role::kFragment);
  }
  scatter.add_tracks();
  visit_signaling(signaling,
                  [&](const AssignedPacket& assigned, const CallReference& call, uint32_t first_key) {
                    insert_signaling_packet(options, assigned, first_key, fragments.get_builder(call));
                  });
  fragments.lay_out_fragments(options, slice);
  scatter.scatter_log();
  fragments.emit_fragments(options, slice, output);
}

// The packets of a checkpoint. Those of `builders` are still in the log of `slice`.
struct PacketSelection {
  int64_t slice = 0;
  std::vector<CaptureInterface> interfaces;
  std::vector<SavedTrack> saved;
  std::deque<std::pair<StreamId, FragmentBuilder>> builders;
  std::optional<LogScatter> scatter;

  ByteChain serialize_packets() {
    if (scatter) {
      scatter->add_tracks();
      scatter->scatter_log();
    }
    for (auto& [stream, builder] : builders) {
      saved.push_back(
          {stream, slice, std::move(builder.tracks.front()),
           std::string(as_text(builder.payloads.take_payloads().concatenate_pieces().get_view()))});
    }
    Bytes bytes;
    ArchiveWriter{bytes}(saved);
    return SharedBytes(std::move(bytes));
  }
};

}  // namespace

// Turns one slice into fragments and deferred tracks. Another thread builds those of a large slice. They are
// emitted at a tick that depends only on the log, so every replay gives the same output.
class SliceCutter::Cut {
 public:
  Cut(SliceCutter& cutter, int64_t slice, BufferedSlice& input)
      : cutter_(cutter),
        options_(cutter.options_),
        range_(get_slice_range(slice)),
        log_size_(input.log.byte_count),
        remaining_tick_count_(count_cut_ticks(input.log)),
        scatter_(std::move(input.log), options_.interfaces) {
    const std::vector<uint32_t> keys = list_track_keys(cutter.owners_, scatter_.get_tracks());
    for (uint32_t track = 0; track < keys.size(); ++track) plan_track(track, keys[track]);
    TrackKeyAllocator allocator;
    for (auto& [key, builder] : input.ip_fragments) {
      builder.tracks.front().key += allocator.allocate_key(cutter.owners_.find_stream(key.first)->key);
      defer_track(key.first) = std::move(builder);
    }
    plan_signaling(input);
    if (options_.store_fragment) {
      fragments_.defer_copies();
      start_build(std::launch::deferred);
      const std::vector<SharedBytes> referenced_chunks = scatter_.get_chunks();
      built_fragments_.wait();
    } else {
      fragments_.set_pool(cutter.pool_);
      start_build(remaining_tick_count_ > 1 ? std::launch::async : std::launch::deferred);
    }
  }

  size_t get_log_size() const { return log_size_; }
  // Returns true if the results are due.
  bool count_tick() { return remaining_tick_count_-- <= 1; }

  void emit_results() {
    std::vector<EmittedFragment> fragments = built_fragments_.get();
    for (EmittedFragment& fragment : fragments) {
      const auto& counts = fragment.record.fragment().track_packet_counts();
      add_outcome(PacketOutcome::kStored, std::reduce(counts.begin(), counts.end()));
      cutter_.output_.fragments.push_back(std::move(fragment));
    }
    for (auto& [stream, builder] : deferred_builders_) {
      cutter_.deferred_.add_track(make_deferred_track(stream, get_slice(range_.start),
                                                      std::move(builder.tracks.front()),
                                                      builder.payloads.take_payloads().concatenate_pieces()));
    }
  }

 private:
  struct SignalingTarget {
    const AssignedPacket* assigned;
    FragmentBuilder* builder;
    uint32_t first_key;
  };

  void add_outcome(PacketOutcome outcome, uint64_t count) {
    cutter_.ledger_.add_outcome(get_slice(range_.start), outcome, count);
  }

  FragmentBuilder& defer_track(StreamId stream) {
    return deferred_builders_.emplace_back(stream, FragmentBuilder{}).second;
  }

  void plan_track(uint32_t index, uint32_t key) {
    const LogTrack& track = scatter_.get_tracks()[index];
    const StreamHistory* stream = cutter_.owners_.find_stream(track.stream);
    if (!stream) return;
    const OwnershipSummary summary = summarize_ownership(*stream, range_);
    // An engine that resumed at the end of the slice reports a gap for a late verdict. Only the fragment of a
    // deferred track voids it.
    const bool is_deferred = summary.sole_owner ? summary.has_late_verdict
                                                : (summary.has_pending || summary.has_provisional ||
                                                   summary.has_captured || summary.has_candidates);
    if (is_deferred)
      return scatter_.set_builder(index, key, defer_track(track.stream), LogScatter::Role::kDeferred);
    cutter_.owners_.mark_released(track.stream, range_);
    if (!summary.sole_owner) {
      add_outcome(summary.has_unattributed ? PacketOutcome::kDiscarded : PacketOutcome::kShed,
                  track.packet_count);
      cutter_.output_.discarded_packet_count += track.packet_count;
      return;
    }
    const CallReference& call = summary.sole_owner->get_call();
    FragmentBuilder& builder = fragments_.get_builder(call);
    // A copy of the log that ends before the verdict gives a gap.
    if (summary.has_later_verdict)
      builder.resolved_gap_keys.push_back(
          cutter_.deferred_.get_slice_gap_key(*stream, get_slice(range_.start)));
    scatter_.set_builder(index, key, builder, LogScatter::Role::kFragment);
  }

  void plan_signaling(BufferedSlice& input) {
    for (size_t index = 0; index < input.signaling.size(); ++index) {
      AssignedPacket& assigned = input.signaling[index];
      const auto change = input.identity_changes.find(assigned.identity.leg);
      if (change == input.identity_changes.end()) continue;
      const auto& [identity, signaling_count] = change->second;
      // The next call with the LegId of a shed one can start in the same slice.
      if (identity.is_shed && index >= signaling_count && assigned.identity.call_start > identity.call_start)
        continue;
      assigned.identity.root = identity.root;
      assigned.identity.is_shed |= identity.is_shed && assigned.identity.call_start >= identity.call_start;
    }
    add_outcome(PacketOutcome::kShed,
                std::ranges::count_if(input.signaling, &LegIdentity::is_shed, &AssignedPacket::identity));
    signaling_.reserve(input.signaling.size());
    visit_signaling(input.signaling,
                    [&](const AssignedPacket& assigned, const CallReference& call, uint32_t first_key) {
                      FragmentBuilder& builder = fragments_.get_builder(call);
                      builder.payloads.add_expected_size(assigned.packet.frame.size());
                      signaling_.push_back({&assigned, &builder, first_key});
                    });
  }

  void start_build(std::launch policy) {
    built_fragments_ = std::async(policy, [this] { return build_fragments(); });
  }

  // Must not use `cutter_`.
  std::vector<EmittedFragment> build_fragments() {
    scatter_.add_tracks();
    for (size_t index = 0; index < signaling_.size(); ++index) {
      const Bytes& upcoming = signaling_[std::min(index + 4, signaling_.size() - 1)].assigned->packet.frame;
      prefetch_memory(upcoming.data(), upcoming.size());
      const auto& [assigned, builder, first_key] = signaling_[index];
      insert_signaling_packet(options_, *assigned, first_key, *builder);
    }
    fragments_.lay_out_fragments(options_, get_slice(range_.start));
    scatter_.scatter_log();
    std::vector<EmittedFragment> fragments;
    fragments_.emit_fragments(options_, get_slice(range_.start), fragments);
    return fragments;
  }

  SliceCutter& cutter_;
  const FragmentOptions options_;
  const TimeRange range_;
  const size_t log_size_;
  size_t remaining_tick_count_;
  LogScatter scatter_;
  std::vector<SignalingTarget> signaling_;
  FragmentSet fragments_;
  std::deque<std::pair<StreamId, FragmentBuilder>> deferred_builders_;
  std::future<std::vector<EmittedFragment>>
      built_fragments_;  // Last, because its destructor joins the thread.
};

SliceCutter::SliceCutter(FragmentOptions options, StreamOwners& owners, PacketLedger& ledger,
                         BufferPool& pool)
    : options_(std::move(options)),
      owners_(owners),
      ledger_(ledger),
      pool_(pool),
      deferred_(options_, owners, ledger, output_) {}
SliceCutter::~SliceCutter() = default;

void SliceCutter::add_slice(LogSlice log) {
  if (log.tracks.empty()) return;
  byte_count_ += log.byte_count;
  BufferedSlice& slice = slices_[log.slice];
  slice.log = std::move(log);
}

void SliceCutter::add_signaling_packet(AssignedPacket assigned, Timestamp now) {
  const CapturedPacket& packet = assigned.packet;
  const int64_t slice = get_slice(packet.time);
  if (slice >= get_first_open_slice(now)) {
    ledger_.add_packets(slice, 1);
    if (slice >= first_slice_) slices_[slice].signaling.push_back(std::move(assigned));
    return;
  }
  // The slice is already cut, so the packet gets its own fragment.
  const auto hash =
      static_cast<uint32_t>(hash_bytes(packet.frame, hash_integer(packet.time, packet.tie_rank)));
  FragmentSet fragments;
  insert_signaling_packet(options_, assigned, hash | kLateSignalingKeyBits,
                          fragments.get_builder(get_call(assigned)));
  fragments.emit_fragments(options_, slice, output_.fragments);
}

void SliceCutter::update_identity(const LegIdentity& identity) {
  for (auto& [slice, input] : slices_)
    input.identity_changes[identity.leg] = {identity, input.signaling.size()};
}

void SliceCutter::add_ip_fragment(StreamId stream, const CapturedPacket& packet) {
  if (get_slice(packet.time) < first_slice_) return;
  ledger_.add_packets(get_slice(packet.time), 1);
  auto& builders = slices_[get_slice(packet.time)].ip_fragments;
  FragmentBuilder& builder = builders[{stream, packet.truncated_size}];
  if (builder.tracks.empty()) {
    builder.tracks.push_back(make_track(options_, kFirstIpFragmentKey, packet));
  }
  insert_packet(packet, builder.tracks.front(), builder);
}

void SliceCutter::cut_due_slices(Timestamp now, size_t memory_limit) {
  cut_slices(get_first_open_slice(now), false);
  const size_t half_limit = memory_limit / 2;
  deferred_.resolve_tracks(now, std::min(memory_limit / 4, half_limit - std::min(half_limit, byte_count_)));
}

void SliceCutter::cut_all_slices(Timestamp now) {
  cut_slices(get_slice(kMaxTimestamp), true);
  deferred_.resolve_tracks(now, 0);
}

void SliceCutter::cut_slices(int64_t end_slice, bool is_final) {
  while (!slices_.empty() && slices_.begin()->first < end_slice) {
    auto& [slice, input] = *slices_.begin();
    if (!cut_) cut_ = std::make_unique<Cut>(*this, slice, input);
    if (!is_final && !cut_->count_tick()) return;
    cut_->emit_results();
    byte_count_ -= cut_->get_log_size();
    cut_.reset();
    slices_.erase(slices_.begin());
  }
}

std::optional<std::vector<EmittedFragment>> SliceCutter::copy_fragments(std::span<const LegId> legs,
                                                                        std::span<const StreamId> streams,
                                                                        const LogEncoder& log,
                                                                        Timestamp now) const {
  const BufferedSlice no_input;
  std::vector<EmittedFragment> fragments;
  for (int64_t slice = get_slice(get_complete_until(now)); slice <= get_slice(now); ++slice) {
    const auto entry = slices_.find(slice);
    if (entry == slices_.end() && slice != get_slice(now)) continue;
    const BufferedSlice& input = entry == slices_.end() ? no_input : entry->second;
    std::map<StreamId, CallReference> calls;
    for (const StreamId id : streams) {
      const OwnershipSummary summary = summarize_ownership(*owners_.find_stream(id), get_slice_range(slice));
      if (summary.range_count == 0) continue;
      if (!summary.sole_owner) return std::nullopt;
      if (std::ranges::count(legs, summary.sole_owner->get_call().leg) != 0)
        calls.emplace(id, summary.sole_owner->get_call());
    }
    const auto signaling = select_signaling(input.signaling, legs, now - kCleanEndSilence);
    const auto is_own = [&](const auto& builder) { return calls.contains(builder.first.first); };
    if (!signaling || std::ranges::any_of(input.ip_fragments, is_own)) return std::nullopt;
    if (calls.empty() && signaling->empty()) continue;
    if (cut_ && entry == slices_.begin()) return std::nullopt;
    LogSlice packets = calls.empty()             ? LogSlice()
                       : slice == get_slice(now) ? log.copy_slice(slice)
                                                 : input.log;
    packets.slice = slice;
    copy_tracks(options_, owners_, std::move(packets), calls, *signaling, fragments);
  }
  return fragments;
}

Timestamp SliceCutter::get_complete_until(Timestamp now) const {
  int64_t slice = std::max(first_slice_, get_first_open_slice(now));
  if (!slices_.empty()) slice = std::min(slice, slices_.begin()->first);
  return std::min(get_slice_start(slice), deferred_.get_blocked_time());
}

DeferredBytes SliceCutter::save_packets(Timestamp now, size_t byte_limit) const {
  auto selection = std::make_unique<PacketSelection>(get_slice(now) - 1, options_.interfaces);
  auto& [slice, interfaces, saved, builders, scatter] = *selection;
  DeferredBytes result = [owned = std::move(selection)] { return owned->serialize_packets(); };
  deferred_.save_packets(byte_limit, saved);
  const auto entry = slices_.find(slice);
  if (entry == slices_.end()) return result;
  const BufferedSlice& input = entry->second;

  // A stream is saved with all its tracks of the slice, or not at all.
  std::map<StreamId, size_t> sizes;
  for (const LogTrack& track : input.log.tracks) {
    const StreamHistory* stream = owners_.find_stream(track.stream);
    if (stream && awaits_owner(*stream, get_slice_range(slice)))
      sizes[track.stream] += track.packet_count * stream->counters.byte_count / stream->counters.packet_count;
  }
  for (const auto& [key, builder] : input.ip_fragments) sizes.erase(key.first);
  if (sizes.empty()) return result;

  const std::vector<uint32_t> keys = list_track_keys(owners_, input.log.tracks);
  scatter.emplace(input.log, interfaces);
  // A track with several ranges is not stored as withheld, so it has precedence.
  for (auto& [stream, size] : sizes) {
    if (size <= byte_limit &&
        summarize_ownership(*owners_.find_stream(stream), get_slice_range(slice)).range_count > 1)
      byte_limit -= std::exchange(size, 0);
  }
  // The cut retains the tracks in this order too, and stores the later ones as withheld.
  for (uint32_t index = 0; index < keys.size(); ++index) {
    const LogTrack& track = input.log.tracks[index];
    const auto size = sizes.find(track.stream);
    if (size == sizes.end()) continue;
    if (size->second > byte_limit) {
      saved.push_back({track.stream, slice, {.key = keys[index]}, {}, track.packet_count});
      continue;
    }
    byte_limit -= std::exchange(size->second, 0);
    scatter->set_builder(index, keys[index], builders.emplace_back(track.stream, FragmentBuilder{}).second,
                         LogScatter::Role::kDeferred);
  }
  return result;
}

void SliceCutter::resume_from_checkpoint(Timestamp now, std::span<const StreamId> streams,
                                         std::span<SavedTrack> saved) {
  deferred_.restore_packets(saved);
  first_slice_ = get_slice(now);
  // The previous slice was not cut yet. Its unattributed packets need a gap if a binding arrives later.
  const auto add_omitted_track = [this](StreamId id, uint32_t key, uint32_t packet_count) {
    const StreamHistory& stream = *owners_.find_stream(id);
    const TimeRange range =
        intersect_ranges(get_slice_range(first_slice_ - 1), {stream.first_time, stream.last_time + 1});
    if (!range.is_empty())
      deferred_.add_track(
          {.stream = id, .range = range, .packet_count = packet_count, .track = {.key = key}});
  };
  std::set<StreamId> saved_streams;
  for (auto& [stream, slice, track, payloads, omitted_packet_count] : saved) {
    if (slice != first_slice_ - 1) continue;
    saved_streams.insert(stream);
    if (omitted_packet_count > 0) {
      add_omitted_track(stream, track.key, omitted_packet_count);
    } else {
      deferred_.add_track(
          make_deferred_track(stream, slice, std::move(track), SharedBytes(std::move(payloads))));
    }
  }
  for (const StreamId id : streams) {
    if (!saved_streams.contains(id)) add_omitted_track(id, 0, 0);
  }
}

}  // namespace callcap
