#include "correlate/engine_core.h"

#include "fragment/archive.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// After this much time without input, only the last ticks before the next input have an effect.
constexpr Duration kMaxIdleTickTime = 30 * kSecond;
// Media without a binding may use this share of each limit.
constexpr size_t kUnmatchedPercent = 75;

Timestamp get_next_tick(Timestamp time) { return (time / kTickInterval + 1) * kTickInterval; }

std::unique_ptr<Tracker> make_tracker(const EngineState& state) {
  const EngineOptions& options = state.options;
  return std::make_unique<Tracker>(
      TrackerOptions{options.node, options.hash_key, options.extra_parent_headers,
                     options.extra_call_id_suffixes},
      state.topology);
}

const char* get_loss_reason(CaptureLoss::Scope scope) {
  if (scope == CaptureLoss::Scope::kNodeDown) return "node_down";
  return scope == CaptureLoss::Scope::kDetached ? "capture_detached" : "capture_overflow";
}

}  // namespace

EngineCore::EngineCore(EngineOptions options, std::shared_ptr<const Topology> topology)
    : state_{.options = std::move(options), .topology = std::move(topology)},
      tracker_(make_tracker(state_)) {}

void EngineCore::update_options(const EngineOptions& options) {
  state_.options.extra_parent_headers = options.extra_parent_headers;
  state_.options.extra_call_id_suffixes = options.extra_call_id_suffixes;
  state_.options.memory_limit = options.memory_limit;
  const Bytes tracker_state = tracker_->save_state();
  tracker_ = make_tracker(state_);
  CALLCAP_CHECK(tracker_->restore_state(tracker_state).ok());
}

void EngineCore::set_topology(std::shared_ptr<const Topology> topology) {
  state_.topology = topology;
  tracker_->set_topology(std::move(topology));
}

void EngineCore::add_observations(std::span<const Observation> observations, bool enforces_limits) {
  while (!observations.empty()) {
    advance_time(observations.front().time);
    const size_t size = std::min(observations.size(), MediaRecorder::kMaxBlockSize);
    observations = observations.subspan(add_block(observations.first(size), enforces_limits));
  }
}

size_t EngineCore::add_block(std::span<const Observation> observations, bool enforces_limits) {
  std::array<uint32_t, MediaRecorder::kMaxBlockSize> slots;
  recorder_.predict_slots(observations, slots.data());
  if (enforces_limits && exceeds_memory(kUnmatchedPercent)) slots.fill(kNoIndex);
  const Timestamp next_tick = get_next_tick(state_.now);
  size_t count = 0;
  for (; count < observations.size() && observations[count].time < next_tick; ++count) {
    const Observation& observation = observations[count];
    state_.now = std::max(state_.now, observation.time);
    state_.statistics.observed_byte_count += observation.frame.size() + observation.truncated_size;
    if (!recorder_.add_predicted_packet(observation, slots[count]))
      decode_observation(observation, enforces_limits);
  }
  state_.statistics.observation_count += count;
  state_.last_packet_time = state_.now;
  return count;
}

void EngineCore::decode_observation(const Observation& observation, bool enforces_limits) {
  CALLCAP_CHECK(observation.interface_index < state_.options.interfaces.size());
  DecodedPacket packet;
  const DecodeResult result = decode_frame(state_.options.interfaces[observation.interface_index].link_type,
                                           observation.frame, packet);
  state_.statistics.malformed_packet_count += result == DecodeResult::kMalformed;
  if (result != DecodeResult::kDecoded) return;
  if (may_be_signaling(packet) && add_signaling(observation, packet)) return;
  const std::optional<MediaFrame> frame = decode_media_frame(observation, packet);
  if (frame && (!enforces_limits || admit_media(frame->key))) recorder_.add_packet(observation, *frame);
}

bool EngineCore::add_signaling(const Observation& observation, const DecodedPacket& packet) {
  Observation timed = observation;
  timed.time = state_.now;
  const uint16_t link_type = state_.options.interfaces[observation.interface_index].link_type;
  if (!tracker_->add_packet(timed, packet, link_type, log_.get_next_tie_rank(state_.now))) return false;
  const log_format::TrackDefinition definition = {observation.interface_index, observation.direction, 0,
                                                  observation.truncated_size};
  const auto [track, is_new] = signaling_tracks_.try_emplace(definition);
  if (is_new) track->second = log_.add_track(definition, {}, {});
  log_.append_verbatim(track->second, state_.now, observation.frame);
  drain_tracker();
  return true;
}

bool EngineCore::admit_media(const StreamKey& key) {
  const Stream* stream = state_.streams.find_stream(key);
  const auto exceeds_limits = [&](size_t percent) {
    return exceeds_memory(percent) || log_.get_track_count() > log_format::kMaxTrackCount / 200 * percent ||
           (!stream && !state_.streams.has_capacity(key, percent));
  };
  if (!exceeds_limits(kUnmatchedPercent)) return true;
  const bool is_matched = filters_.is_captured(key.source) || filters_.is_captured(key.destination);
  if (is_matched && !exceeds_limits(100)) return true;
  // Keep-alives of many clients fill the streams of one SIP port, which says nothing about other ports.
  if (!is_matched && key.kind != StreamKind::kRtp &&
      !state_.streams.has_endpoint_capacity(key, kUnmatchedPercent)) {
    for (const Endpoint& endpoint : {key.source, key.destination})
      discards_.add_discard(endpoint, {.range = {state_.now, state_.now + 1}});
    return false;
  }
  if (!overload_loss_) overload_loss_ = {CaptureLoss::Scope::kUnmatched, {state_.now, 0}};
  if (is_matched) overload_loss_->scope = CaptureLoss::Scope::kMedia;
  overload_loss_->range.end = state_.now + 1;
  ++state_.statistics.discarded_packet_count;
  return false;
}

void EngineCore::drain_tracker() {
  TrackerOutput& output = tracker_->get_output();
  const auto drain_items = [](auto& items, const auto& consume_item) {
    for (auto& item : items) consume_item(item);
    items.clear();
  };
  drain_items(output.packets,
              [&](AssignedPacket& packet) { cutter_.add_signaling_packet(std::move(packet)); });
  drain_items(output.identity_changes, [&](const LegIdentity& identity) {
    cutter_.update_identity(identity);
    attributor_.link_ended_bindings(identity);
  });
  drain_items(output.bindings,
              [&](Binding& binding) { attributor_.add_binding(make_media_binding(std::move(binding))); });
  drain_items(output.media_datagrams, [&](const MediaDatagram& datagram) { add_datagram(datagram); });
  drain_items(output.peer_items, [&](PeerItem& item) {
    if (item.is_binding) watermarks_.add_destination(item.destination);
    state_.peer_updates[item.destination].add_signaling(std::move(item.item));
  });
  drain_items(output.records,
              [&](pb::Record& record) { state_.output.records.push_back(std::move(record)); });
  drain_items(output.losses, [&](pb::Loss& loss) {
    state_.peers.add_local_signaling_loss(from_proto(loss.range()));
    state_.output.losses.push_back(std::move(loss));
  });
}

void EngineCore::add_datagram(const MediaDatagram& datagram) {
  const CapturedPacket& first = *std::ranges::min_element(datagram.fragments, {}, &CapturedPacket::time);
  const Observation observation = {first.time, datagram.frame, 0, first.interface_index, first.direction};
  DecodedPacket packet;
  const uint16_t link_type = state_.options.interfaces[first.interface_index].link_type;
  if (decode_frame(link_type, datagram.frame, packet) != DecodeResult::kDecoded) return;
  const std::optional<MediaFrame> frame = decode_media_frame(observation, packet);
  if (!frame || !admit_media(frame->key)) return;
  const StreamId stream = recorder_.add_reassembled_packet(observation, *frame);
  for (const CapturedPacket& fragment : datagram.fragments) cutter_.add_ip_fragment(stream, fragment);
}

void EngineCore::add_peer_update(const pb::PeerUpdate& update) {
  state_.peers.add_watermark(update);
  for (const std::string& item : update.signaling()) tracker_->add_peer_item(update.sender(), item);
  drain_tracker();
  pb::MediaItem item;
  for (const std::string& serialized : update.media()) {
    if (item.ParseFromString(serialized)) attributor_.add_media_item(update.sender(), item);
  }
}

void EngineCore::add_capture_loss(const CaptureLoss& loss) {
  if (loss.range.is_empty()) return;
  if (loss.scope == CaptureLoss::Scope::kUnmatched) return filters_.add_unmatched_loss(loss.range);
  if (loss.scope == CaptureLoss::Scope::kFilterDelay) return filters_.add_filter_delay(loss.range);
  pb::Loss& reported = state_.output.losses.emplace_back();
  *reported.mutable_range() = to_proto(loss.range);
  reported.set_reason(get_loss_reason(loss.scope));
  reported.set_affects_signaling(loss.scope != CaptureLoss::Scope::kMedia);
  if (!reported.affects_signaling()) return filters_.add_unmatched_loss(loss.range);
  state_.peers.add_local_signaling_loss(loss.range);
  future_signaling_losses_.push_back(loss.range);
  apply_signaling_losses();
  drain_tracker();
}

// A backlog reports its loss first, but the packets before the loss are complete.
void EngineCore::apply_signaling_losses() {
  std::erase_if(future_signaling_losses_, [this](const TimeRange& loss) {
    if (loss.start >= get_next_tick(state_.now)) return false;
    tracker_->add_signaling_loss(loss);
    return true;
  });
}

void EngineCore::advance_time(Timestamp time) {
  if (time <= state_.now) return;
  if (get_slice(time) != get_slice(state_.now)) log_.append_time_advance(time);
  if (state_.now == 0) {
    // Other nodes may hold bindings from an earlier engine of this node, whose ends they will never receive.
    state_.peers.add_local_signaling_loss({0, time});
    run_tick(time - time % kTickInterval);
  }
  const Timestamp idle_limit = state_.now + kMaxIdleTickTime;
  for (Timestamp tick = get_next_tick(state_.now); tick <= time; tick += kTickInterval) {
    if (tick > idle_limit) tick = std::max(tick, get_slice_start(get_slice(time)));
    run_tick(tick);
  }
  state_.now = time;
}

void EngineCore::run_tick(Timestamp time) {
  if (get_slice(time) != get_slice(state_.now)) finish_slice(get_slice(time));
  state_.now = time;
  refresh_legs();
  apply_signaling_losses();
  tracker_->advance_time(time);
  drain_tracker();
  recorder_.expire_recent_packets();
  attributor_.evaluate_ranges();
  filters_.report_exposures(time - kAttributionDelay);
  filters_.remove_unused_filters();
  cutter_.cut_due_slices();
  sweeper_.sweep_streams();
  if (time % kSliceDuration == kSecond) expire_tables();
  if (time % kSecond == 0) watermarks_.queue_watermarks();
}

void EngineCore::finish_slice(int64_t next_slice) {
  cutter_.add_slice(log_.finish_slice(get_slice(state_.now)));
  signaling_tracks_.clear();
  recorder_.start_slice(next_slice);
}

void EngineCore::expire_tables() {
  state_.bindings.expire_bindings(
      state_.now, [this](const MediaBinding& binding) { return can_affect_open_verdict(state_, binding); });
  // Without its upstream verdict, a withheld range would be attributed on local evidence.
  state_.peers.expire_entries(state_.now, [this](const StreamKey& peer_key) {
    return std::ranges::any_of(state_.streams.find_slots(peer_key.destination), [&](uint32_t index) {
      const Stream& stream = state_.streams.get_slot(index);
      return !std::ranges::all_of(stream.ranges, &Verdict::is_attributed, &StreamRange::verdict) &&
             make_peer_key(stream, *state_.topology, state_.now) == peer_key;
    });
  });
  pool_.free_unused_chunks();
}

void EngineCore::refresh_legs() {
  const auto phase = static_cast<uint32_t>(state_.now / kTickInterval % kTicksPerSlice);
  if (phase == 0) {
    for (const std::string& node : tracker_->get_binding_destinations()) watermarks_.add_destination(node);
  }
  // Each pass has independent loads, whose cache misses overlap.
  std::vector<const Stream*> streams;
  for (uint32_t index = phase; index < state_.streams.get_slot_count(); index += kTicksPerSlice) {
    const Stream& stream = state_.streams.get_slot(index);
    if (stream.ranges.empty() || stream.last_time < state_.now - kSliceDuration) continue;
    prefetch_memory(&stream.key, sizeof(StreamKey));
    prefetch_memory(&stream.ranges.back().verdict, sizeof(Verdict));
    streams.push_back(&stream);
  }
  std::vector<std::pair<const Verdict*, const CallReference*>> candidates;
  for (const Stream* stream : streams) {
    for (const MediaBinding* binding : state_.bindings.find_bindings(stream->get_local_endpoint())) {
      prefetch_memory(&binding->call, sizeof(CallReference));
      candidates.emplace_back(&stream->ranges.back().verdict, &binding->call);
    }
  }
  std::optional<LegId> previous_leg;
  for (const auto& [verdict, call] : candidates) {
    if (verdict->is_attributed_to(*call) && std::exchange(previous_leg, call->leg) != call->leg)
      tracker_->refresh_leg(call->leg);
  }
}

void EngineCore::finish_input() {
  tracker_->finish_input();
  drain_tracker();
  attributor_.finalize_ranges();
  filters_.report_exposures(kMaxTimestamp);
  const int64_t next_slice = get_slice(state_.now) + 1;
  finish_slice(next_slice);
  cutter_.cut_all_slices();
  sweeper_.remove_all_streams();
  recorder_.restore_state({});
  complete_until_ = std::exchange(state_.now, get_slice_start(next_slice));
}

EngineOutput EngineCore::take_output() {
  watermarks_.flush_updates();
  const Timestamp reported_until = std::min(cutter_.get_complete_until(), filters_.get_reported_until());
  complete_until_ = std::max(complete_until_, get_slice_start(get_slice(reported_until)));
  state_.output.complete_until = complete_until_;
  return std::exchange(state_.output, {});
}

EngineStatistics EngineCore::get_statistics() const {
  const TrackerStatistics calls = tracker_->get_statistics();
  EngineStatistics statistics = state_.statistics;
  statistics.malformed_packet_count += calls.malformed_packet_count;
  statistics.admitted_call_count = calls.admitted_call_count;
  statistics.shed_call_count = calls.shed_call_count;
  statistics.active_call_count = calls.active_call_count;
  statistics.active_stream_count = state_.streams.get_stream_count();
  statistics.buffered_byte_count = get_buffered_byte_count();
  return statistics;
}

void EngineCore::save_state(Bytes& output) const {
  ArchiveWriter archive(output);
  archive(*this, recorder_.save_state());
  ByteWriter(output).write_sized_bytes([&] { tracker_->append_state(output); });
}

Status EngineCore::restore_state(ByteView input) {
  ArchiveReader archive(input);
  CopyDetector::State copies;
  std::string tracker_state;
  archive(*this, copies, tracker_state);
  if (archive.has_failed()) return absl::DataLossError("the engine checkpoint is truncated");
  state_.streams.rebuild_indexes();
  state_.bindings.rebuild_indexes();
  recorder_.restore_state(copies);
  recorder_.start_slice(get_slice(state_.now));
  cutter_.resume_from_checkpoint();
  filters_.emit_all_filters();
  return tracker_->restore_state(as_bytes(tracker_state));
}

}  // namespace callcap
