#include "slicing/slice_cutter.h"

#include <algorithm>
#include <future>
#include <numeric>
#include <set>

#include "base/prefetch_stages.h"
#include "fragment/archive.h"
#include "slicing/log_scatter.h"
#include "slicing/track_keys.h"

namespace callcap {
namespace {

// A cut gets one tick for this much of its log, up to kMaxTicksPerCut.
constexpr size_t kBytesPerTick = 16 << 20;
constexpr size_t kMaxTicksPerCut = 16;
// The engine waits for a cut that exceeds its ticks, and reads no ring meanwhile. One thread needs most of
// them for this much. Each further thread adds a third of the CPU time.
constexpr size_t kBytesPerThread = 1 << 30;
constexpr size_t kMaxThreadCount = 4;

constexpr uint32_t kFirstIpFragmentKey = 2 * log_format::kMaxTrackCount;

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

// Calls `visit(index, stream)` for each of `tracks` that has a stream.
void visit_tracks(const StreamOwners& owners, std::span<const LogTrack> tracks, const auto& visit) {
  run_prefetch_stages(
      tracks.size(), [&](size_t index) { owners.prefetch_stream(tracks[index].stream); },
      [&](size_t index) {
        if (const StreamHistory* stream = owners.find_stream(tracks[index].stream))
          prefetch_first_range(*stream);
      },
      [&](size_t index) {
        if (const StreamHistory* stream = owners.find_stream(tracks[index].stream)) visit(index, *stream);
      });
}

// Returns the key of each of `tracks` that has a stream.
std::vector<uint32_t> list_track_keys(const StreamOwners& owners, std::span<const LogTrack> tracks) {
  TrackKeyAllocator allocator(tracks.size());
  std::vector<uint32_t> keys(tracks.size());
  visit_tracks(owners, tracks, [&](uint32_t index, const StreamHistory& stream) {
    keys[index] = allocator.allocate_key(stream.key);
  });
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
        scatter_(std::move(input.log), options_.interfaces),
        signaling_(std::exchange(input.signaling, {})) {
    TrackKeyAllocator log_allocator(scatter_.get_tracks().size());
    visit_tracks(cutter.owners_, scatter_.get_tracks(), [&](uint32_t index, const StreamHistory& stream) {
      plan_track(index, stream, log_allocator.allocate_key(stream.key));
    });
    TrackKeyAllocator allocator;
    for (auto& [key, builder] : input.ip_fragments) {
      builder.tracks.front().key += allocator.allocate_key(cutter.owners_.find_stream(key.first)->key);
      defer_track(key.first) = std::move(builder);
    }
    if (options_.store_fragment) {
      start_build(std::launch::deferred);
      const std::vector<SharedBytes> referenced_chunks = scatter_.get_chunks();
      built_fragments_.wait();
    } else {
      start_build(remaining_tick_count_ > 1 ? std::launch::async : std::launch::deferred);
    }
  }

  size_t get_log_size() const { return log_size_; }
  // Returns true if the results are due.
  bool count_tick() { return remaining_tick_count_-- <= 1; }

  void emit_results() {
    std::vector<EmittedFragment> fragments = built_fragments_.get();
    add_outcome(PacketOutcome::kShed, shed_signaling_count_);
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
  void add_outcome(PacketOutcome outcome, uint64_t count) {
    cutter_.ledger_.add_outcome(get_slice(range_.start), outcome, count);
  }

  FragmentBuilder& defer_track(StreamId stream) {
    return deferred_builders_.emplace_back(stream, FragmentBuilder{}).second;
  }

  void plan_track(uint32_t index, const StreamHistory& stream, uint32_t key) {
    const LogTrack& track = scatter_.get_tracks()[index];
    const OwnershipSummary summary = summarize_ownership(stream, range_);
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
          cutter_.deferred_.get_slice_gap_key(stream, get_slice(range_.start)));
    scatter_.set_builder(index, key, builder, LogScatter::Role::kFragment);
  }

  void start_build(std::launch policy) {
    built_fragments_ = std::async(policy, [this] { return build_fragments(); });
  }

  // Of `cutter_`, it may use only the pool.
  std::vector<EmittedFragment> build_fragments() {
    shed_signaling_count_ = signaling_.assign_builders(fragments_);
    options_.store_fragment ? fragments_.defer_copies() : fragments_.set_pool(cutter_.pool_);
    scatter_.add_tracks();
    signaling_.insert_packets(options_);
    fragments_.lay_out_fragments(options_, get_slice(range_.start));
    scatter_.scatter_log(std::min(1 + log_size_ / kBytesPerThread, kMaxThreadCount));
    std::vector<EmittedFragment> fragments;
    fragments_.emit_fragments(options_, get_slice(range_.start), fragments);
    signaling_ = {};
    return fragments;
  }

  SliceCutter& cutter_;
  const FragmentOptions options_;
  const TimeRange range_;
  const size_t log_size_;
  size_t remaining_tick_count_;
  LogScatter scatter_;
  SignalingBuffer signaling_;
  size_t shed_signaling_count_ = 0;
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

void SliceCutter::add_signaling_packet(AssignedPacket assigned, Timestamp now, ByteView logged_frame) {
  const int64_t slice = get_slice(assigned.packet.time);
  if (slice >= get_first_open_slice(now)) {
    ledger_.add_packets(slice, 1);
    if (slice >= first_slice_) slices_[slice].signaling.add_packet(std::move(assigned), logged_frame);
    return;
  }
  // The slice is already cut, so the packet gets its own fragment.
  std::ranges::move(build_late_fragment(options_, assigned), std::back_inserter(output_.fragments));
}

void SliceCutter::update_identity(const LegIdentity& identity) {
  for (auto& [slice, input] : slices_) input.signaling.update_identity(identity);
}

void SliceCutter::add_ip_fragment(StreamId stream, const CapturedPacket& packet) {
  if (get_slice(packet.time) < first_slice_) return;
  ledger_.add_packets(get_slice(packet.time), 1);
  auto& builders = slices_[get_slice(packet.time)].ip_fragments;
  FragmentBuilder& builder = builders[{stream, packet.truncated_size}];
  if (builder.tracks.empty()) {
    builder.tracks.push_back(make_track(options_, kFirstIpFragmentKey, packet));
  }
  insert_packet(packet, packet.frame, builder.tracks.front(), builder);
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

bool SliceCutter::has_signaling(std::span<const LegId> legs) const {
  return std::ranges::any_of(slices_,
                             [&](const auto& slice) { return slice.second.signaling.has_call(legs); });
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
  visit_tracks(owners_, input.log.tracks, [&](uint32_t index, const StreamHistory& stream) {
    if (awaits_owner(stream, get_slice_range(slice))) {
      sizes[stream.id] +=
          input.log.tracks[index].packet_count * stream.counters.byte_count / stream.counters.packet_count;
    }
  });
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
