#include "correlate/engine_core.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/directory_name.h"
#include "base/prefetch_stages.h"
#include "correlate/bridge_search.h"
#include "correlate/call_tail.h"
#include "correlate/inherited_media.h"
#include "correlate/trailing_streams.h"
#include "fragment/archive.h"
#include "protocol/ip_reassembler.h"
#include "protocol/tunnel_heuristics.h"
#include "protocol/turn.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

// A running proxy sends a watermark every second.
constexpr Duration kMaxWatermarkAge = 3 * kSecond;
// After this much time without input, only the last ticks before the next input have an effect.
constexpr Duration kMaxIdleTickTime = 30 * kSecond;
// Media without a binding may use this share of each limit.
constexpr size_t kUnmatchedPercent = 75;
// An admitted call's first packets can precede its bindings. Unmatched packets of a media protocol therefore
// get this share of the memory in addition to the calls' peak, up to a total of kMaxUnmatchedLimitPercent.
constexpr size_t kUnmatchedMediaPercent = 20;
constexpr size_t kMaxUnmatchedLimitPercent = 95;
// A flood that has filled its share leaves this one to the first packets of other media streams.
constexpr size_t kNewStreamPercent = 85;
constexpr uint64_t kNewStreamPacketCount = 150;
// Per tick. Beyond it, a discarded packet is a loss on every port without a filter.
constexpr size_t kMaxDiscardedEndpointCount = 64;
// A node admits no new call while a table is this full.
constexpr size_t kAdmissionPercent = 95;
// Of the undecided packets in a checkpoint, which the mirror must acknowledge within one write timeout.
constexpr size_t kMaxSavedPacketSize = size_t{64} << 20;
// With more streams, the parts of a snapshot take longer than the start of a thread for each.
constexpr size_t kMinStreamCountForThreads = 1000;

Timestamp get_next_tick(Timestamp time) { return (time / kTickInterval + 1) * kTickInterval; }

std::unique_ptr<Tracker> make_tracker(const EngineState& state) {
  const EngineOptions& options = state.options;
  return std::make_unique<Tracker>(TrackerOptions{.node = options.node,
                                                  .hash_key = options.hash_key,
                                                  .linking = options.linking,
                                                  .state_start = options.state_start,
                                                  .leg_memory_limit = options.leg_memory_limit,
                                                  .input = options.input},
                                   state.topology);
}

FragmentOptions make_fragment_options(const EngineOptions& options) {
  return {options.node, options.incarnation, options.interfaces, options.store_fragment,
          options.stores_withheld_packets};
}

GapReason get_loss_reason(CaptureLoss::Scope scope) {
  if (scope == CaptureLoss::Scope::kNodeDown) return GapReason::kNodeDown;
  return scope == CaptureLoss::Scope::kDetached ? GapReason::kCaptureDetached : GapReason::kCaptureOverflow;
}

}  // namespace

EngineCore::EngineCore(EngineOptions options, const Topology& topology)
    : addresses_(options.node, topology),
      state_{.options = std::move(options), .topology = addresses_.take_changed_topology()},
      tracker_(make_tracker(state_)),
      cutter_(make_fragment_options(state_.options), owners_, ledger_, pool_) {
  state_.find_dialog_end = [this](const LegId& leg, Timestamp time) {
    return tracker_->find_dialog_end(leg, time);
  };
}

void EngineCore::update_options(const EngineOptions& options) {
  state_.options.linking = options.linking;
  state_.options.input = options.input;
  state_.options.memory_limit = options.memory_limit;
  state_.options.leg_memory_limit = options.leg_memory_limit;
  const Bytes tracker_state = tracker_->save_state();
  tracker_ = make_tracker(state_);
  CALLCAP_CHECK(tracker_->restore_state(tracker_state).ok());
}

void EngineCore::append_interface(const CaptureInterface& interface) {
  state_.options.interfaces.push_back(interface);
  cutter_.add_interface(interface);
}

void EngineCore::apply_topology_change(const TopologyChange& change) {
  // The next owner of an address sees the ends of this node's bindings.
  if (const std::optional<Timestamp> time = addresses_.find_release_time(change))
    state_.coverage.add_address_release({std::min(*time, state_.now), std::max(*time, state_.now) + 1});
  addresses_.apply_change(change);
  update_topology();
}

void EngineCore::update_topology() {
  if (std::shared_ptr<const Topology> topology = addresses_.take_changed_topology()) {
    report_trailing_streams(state_, *topology);
    state_.topology = topology;
    tracker_->set_topology(std::move(topology));
  }
  drain_tracker();
}

void EngineCore::claim_addresses() {
  if (const auto update =
          addresses_.examine_streams(state_.streams, state_.bindings, *tracker_, state_.now,
                                     state_.coverage.has_silent_source(state_.now - kMaxWatermarkAge))) {
    for (const auto& [node, site] : get_registered_topology().get_sites()) {
      if (node != state_.options.node) state_.open_peer_update(node).MergeFrom(*update);
    }
  }
  update_topology();
  shared_addresses_.examine_streams();
}

void EngineCore::report_media_bridges() {
  if (!tracker_->has_parentless_legs() || !is_bridge_search_due(state_)) return;
  for (const MediaBridge& bridge : find_media_bridges(state_, recorder_.get_copy_detector()))
    tracker_->add_media_bridge(bridge);
  drain_tracker();
}

void EngineCore::add_observations(std::span<const Observation> observations, bool enforces_limits) {
  const Timestamp start_time = state_.now;
  while (!observations.empty()) {
    advance_time(observations.front().time);
    observations = observations.subspan(add_block(observations, enforces_limits));
  }
  if (state_.now > start_time) log_.set_input_time(state_.now);
}

size_t EngineCore::add_block(std::span<const Observation> observations, bool enforces_limits) {
  std::array<uint32_t, MediaRecorder::kMaxBlockSize> slots;
  const size_t size = std::min(observations.size(), slots.size());
  recorder_.predict_slots(observations.first(size), slots.data());
  const bool checks_memory = enforces_limits && exceeds_memory(kUnmatchedPercent, StreamKind::kUdp);
  const uint64_t cache_version = state_.streams.get_cache_version();
  const Timestamp next_tick = get_next_tick(state_.now);
  size_t count = 0;
  for (; count < size && observations[count].time < next_tick; ++count) {
    const Observation& observation = observations[count];
    state_.now = std::max(state_.now, observation.time);
    state_.statistics.observed_byte_count += observation.frame.size() + observation.truncated_size;
    // The result must not depend on the division of the input into blocks, which differs in a replay.
    if (state_.streams.get_cache_version() != cache_version) [[unlikely]]
      recorder_.predict_slots({&observation, 1}, &slots[count]);
    Stream* stream = recorder_.find_predicted_stream(observation, slots[count]);
    if (!stream) {
      if (std::exchange(has_parsed_packet_, false)) prefetch_signaling(observations.subspan(count));
      decode_observation(observation, enforces_limits);
    } else if (checks_memory && !admit_predicted_media(*stream)) {
      add_outcome(PacketOutcome::kDiscarded);
    } else {
      recorder_.add_predicted_packet(*stream, observation);
    }
  }
  state_.statistics.observation_count += count;
  ledger_.add_packets(get_slice(state_.now), count);
  state_.last_packet_time = std::max(state_.last_packet_time, log_.get_last_packet_time());
  return count;
}

void EngineCore::prefetch_signaling(std::span<const Observation> observations) {
  if (observations.size() <= Tracker::kPrefetchDistance + 1) return;
  const ByteView frame = observations[Tracker::kPrefetchDistance + 1].frame;
  prefetch_memory(frame.data(), frame.size());
  tracker_->prefetch_packet(observations[Tracker::kPrefetchDistance].frame);
}

void EngineCore::decode_observation(const Observation& observation, bool enforces_limits) {
  CALLCAP_CHECK(observation.interface_index < state_.options.interfaces.size());
  DecodedPacket packet;
  const DecodeResult result = decode_frame(state_.options.interfaces[observation.interface_index].link_type,
                                           observation.frame, packet);
  state_.statistics.malformed_packet_count += result == DecodeResult::kMalformed;
  state_.statistics.undecoded_packet_count += result == DecodeResult::kUnknownHeader;
  if (result == DecodeResult::kUnknownHeader && tracker_->add_undecoded_packet({}, state_.now))
    log_packet(observation);
  if (result != DecodeResult::kDecoded) return add_outcome(PacketOutcome::kUnrelated);
  if (packet.is_found_by_heuristic) last_heuristic_time_ = state_.now;
  if (enforces_limits && skip_signaling(observation, packet)) return add_outcome(PacketOutcome::kParsed);
  const std::optional<MediaFrame> frame = route_packet(observation, packet);
  if (!frame) return;
  if (enforces_limits && !admit_media(frame->key)) return add_outcome(PacketOutcome::kDiscarded);
  recorder_.add_packet(observation, *frame);
}

std::optional<MediaFrame> EngineCore::route_packet(const Observation& observation,
                                                   const DecodedPacket& packet) {
  tracker_->add_turn_packet(packet);
  if (packet.protocol == kProtocolTcp && !packet.is_fragment()) {
    if (const std::optional<DecodedPacket> segment = tcp_media_.match_segment(packet))
      return make_tcp_media_frame(observation, *segment);
  }
  // TURN data is like a tunnel if the capture lacks its allocation.
  const bool is_tunnel = is_opaque_tunnel(packet) || has_turn_media(packet);
  if (is_tunnel && !filters_.is_captured(packet.source) && !filters_.is_captured(packet.destination)) {
    ++state_.statistics.undecoded_packet_count;
    const bool is_logged_below = packet.protocol == kProtocolUdp || packet.protocol == kProtocolTcp;
    if ((!packet.is_udp() || confirm_udp_tunnel(packet)) &&
        tracker_->add_undecoded_packet(HostPair{packet.source.address, packet.destination.address},
                                       state_.now) &&
        !is_logged_below)
      log_packet(observation);
    if (!is_logged_below) {
      add_outcome(PacketOutcome::kUnrelated);
      return std::nullopt;
    }
  }
  if (may_be_signaling(packet) && add_signaling(observation, packet)) {
    add_outcome(PacketOutcome::kParsed);
    return std::nullopt;
  }
  std::optional<MediaFrame> frame = decode_media_frame(observation, packet);
  if (!frame) add_outcome(PacketOutcome::kUnrelated);
  return frame;
}

bool EngineCore::confirm_udp_tunnel(const DecodedPacket& packet) {
  const uint64_t ports = uint64_t{packet.source.port} << 16 | packet.destination.port;
  const uint64_t signature =
      hash_bytes(packet.payload.first(std::min<size_t>(2, packet.payload.size())), ports);
  return std::exchange(tunnel_signatures_[signature % tunnel_signatures_.size()], signature) == signature;
}

bool EngineCore::add_signaling(const Observation& observation, const DecodedPacket& packet) {
  Observation timed = observation;
  timed.time = state_.now;
  const uint16_t link_type = state_.options.interfaces[observation.interface_index].link_type;
  if (!tracker_->add_packet(timed, packet, link_type, log_.get_next_tie_rank(state_.now))) return false;
  const ByteView logged_frame = log_packet(observation);
  // The only output of most packets is the packet itself, which then needs no second buffer.
  if (auto& packets = tracker_->get_output().packets;
      packets.size() == 1 && packets[0].packet.time == state_.now &&
      as_text(packets[0].packet.frame) == as_text(observation.frame)) {
    cutter_.add_signaling_packet(std::move(packets[0]), state_.now, logged_frame);
    packets.clear();
  }
  drain_tracker();
  return true;
}

bool EngineCore::skip_signaling(const Observation& observation, const DecodedPacket& packet) {
  if (!may_be_signaling(packet)) return false;
  has_parsed_packet_ = true;
  Observation timed = observation;
  timed.time = state_.now;
  const std::optional<SkippedMessage> message = tracker_->examine_datagram(timed, packet);
  if (message && message->has_effect()) {
    log_control(log_format::ControlType::kSkippedMessage, *message);
    add_skipped_message(*message);
  }
  state_.statistics.skipped_packet_count += message.has_value();
  return message.has_value();
}

void EngineCore::add_skipped_message(const SkippedMessage& message) {
  advance_time(message.time);
  tracker_->add_skipped_message(message);
  drain_tracker();
}

ByteView EngineCore::log_packet(const Observation& observation) {
  const log_format::TrackDefinition definition = {observation.interface_index, observation.direction, 0,
                                                  observation.truncated_size};
  const auto [track, is_new] = signaling_tracks_.try_emplace(definition);
  if (is_new) track->second = log_.add_track(definition, {}, {});
  return log_.append_verbatim(track->second, state_.now, observation.frame);
}

bool EngineCore::exceeds_memory(size_t percent, StreamKind kind, bool is_new_stream) const {
  const size_t percent_size = state_.options.memory_limit / 100;
  size_t limit = percent_size * percent;
  if (percent == 100) return get_buffered_byte_count() > limit;
  if (kind != StreamKind::kUdp) {
    if (is_new_stream) limit = percent_size * kNewStreamPercent;
    limit = std::clamp(matched_bytes_.get_peak_byte_count() + percent_size * kUnmatchedMediaPercent, limit,
                       percent_size * kMaxUnmatchedLimitPercent);
  }
  return get_buffered_byte_count() + matched_bytes_.get_reserved_byte_count() > limit;
}

// A flood keeps the memory at the limit of unmatched packets, and must not add lookups to those of calls.
bool EngineCore::admit_predicted_media(const Stream& stream) {
  return (matched_bytes_.has_rtp_track(stream) && !exceeds_memory(100, StreamKind::kRtp)) ||
         admit_media(stream.key);
}

bool EngineCore::admit_media(const StreamKey& key) {
  const Stream* stream = state_.streams.find_stream(key);
  // The recorder reads these next for RTCP, whose streams are never in the cache.
  if (stream && key.kind == StreamKind::kRtcp) {
    prefetch_memory(stream, sizeof(Stream));
    if (!stream->ranges.empty()) prefetch_memory(&stream->ranges.back().verdict, sizeof(Verdict));
    state_.bindings.prefetch_index(stream->get_local_endpoint(), stream->get_remote_endpoint());
  }
  const auto exceeds_limits = [&](size_t percent) {
    return exceeds_memory(percent, key.kind,
                          !stream || stream->counters.packet_count < kNewStreamPacketCount) ||
           log_.get_track_count() > log_format::kMaxTrackCount / 200 * percent ||
           (!stream && !state_.streams.has_capacity(key, percent, state_.bindings));
  };
  if (!exceeds_limits(kUnmatchedPercent)) return true;
  const bool is_matched = filters_.is_matched(key);
  if (is_matched && !exceeds_limits(100)) return true;
  // Keep-alives of many clients fill the streams of one SIP port, which says nothing about other ports.
  if (!is_matched && key.kind != StreamKind::kRtp &&
      !state_.streams.has_endpoint_capacity(key, kUnmatchedPercent, state_.bindings)) {
    for (const Endpoint& endpoint : {key.source, key.destination})
      discards_.add_discard(endpoint, {.range = {state_.now, state_.now + 1}});
    return false;
  }
  ++state_.statistics.discarded_packet_count;
  if (!is_matched && log_discard(key)) return false;
  if (!overload_loss_) overload_loss_ = {CaptureLoss::Scope::kUnmatched, {state_.now, 0}};
  if (is_matched) overload_loss_->scope = CaptureLoss::Scope::kMedia;
  overload_loss_->range.end = state_.now + 1;
  return false;
}

bool EngineCore::log_discard(const StreamKey& key) {
  const auto add_endpoint = [&](const Endpoint& endpoint) {
    if (discarded_endpoints_.contains(endpoint)) return true;
    if (discarded_endpoints_.size() == kMaxDiscardedEndpointCount) return false;
    discarded_endpoints_.insert(endpoint);
    const TimeRange range = {state_.now, get_next_tick(state_.now)};
    log_control(log_format::ControlType::kDiscard, endpoint, range);
    add_discard(endpoint, range);
    return true;
  };
  // A party can send to a port only after an SDP, or a packet of this node, has named it.
  return add_endpoint(key.destination) && (key.direction == Direction::kIngress || add_endpoint(key.source));
}

void EngineCore::update_recording_evidence() {
  const SelectorFilter& filter = tracker_->get_selector_filter();
  if (filter.has_commands() && !digits_.is_enabled())
    members_.get_local_coverage().digits_decoded_since = state_.now;
  digits_.set_enabled(filter.has_commands());
  if (const TimeRange loss = digits_.assign_digits(*tracker_); !loss.is_empty())
    members_.get_local_coverage().media_losses.add_range(loss);
  if (filter.has_exclusions) members_.request_watermarks();
  // The copies yield to the packets that are not yet emitted.
  const size_t half_limit = state_.options.memory_limit / 2;
  waiting_fragments_.release_fragments(
      *tracker_, std::min(half_limit / 2, half_limit - std::min(half_limit, get_buffered_byte_count())));
  drain_tracker();
}

void EngineCore::drain_tracker() {
  TrackerOutput& output = tracker_->get_output();
  const auto drain_items = [](auto& items, const auto& consume_item) {
    for (auto& item : items) consume_item(item);
    items.clear();
  };
  drain_items(output.packets,
              [&](AssignedPacket& packet) { cutter_.add_signaling_packet(std::move(packet), state_.now); });
  drain_items(output.identity_changes, [&](const LegIdentity& identity) {
    cutter_.update_identity(identity);
    attributor_.link_ended_bindings(identity);
  });
  drain_items(output.bindings, [&](Binding& binding) {
    if (binding.local.port != 0) {
      watermarks_.add_local_binding();
      ++state_.statistics.local_binding_count;
    }
    tcp_media_.store_binding(binding);
    digits_.add_payload_types(binding.rtp_maps);
    attributor_.add_binding(make_media_binding(std::move(binding)));
  });
  drain_items(output.media_datagrams, [&](const MediaDatagram& datagram) { add_datagram(datagram); });
  drain_items(output.rule_queries,
              [&](RuleQuery& query) { waiting_fragments_.add_rule_query(std::move(query), *tracker_); });
  drain_items(output.peer_items, [&](PeerItem& item) {
    if (item.is_binding) watermarks_.add_destination(item.destination);
    state_.open_peer_update(item.destination, item.send_time).add_signaling(std::move(item.item));
  });
  drain_items(output.records,
              [&](pb::Record& record) { state_.output.records.push_back(std::move(record)); });
  drain_items(output.member_nodes, [&](const std::string& node) { members_.expect_node(node); });
  drain_items(output.omissions, [&](const TimeRange& range) { watermarks_.add_omission(range); });
  drain_items(output.losses, [&](pb::Loss& loss) {
    if (loss.address_owner().empty()) {
      state_.coverage.add_local_signaling_loss(from_proto(loss.range()));
      members_.get_local_coverage().signaling_losses.add_range(from_proto(loss.range()));
    }
    state_.output.losses.push_back(std::move(loss));
  });
}

void EngineCore::drain_cutter() {
  SlicingOutput output = cutter_.take_output();
  std::ranges::move(output.records, std::back_inserter(state_.output.records));
  for (EmittedFragment& fragment : output.fragments) {
    if (!state_.options.store_fragment && fragment.origin.rtp_routes.empty())
      fragment.origin.media_nodes = tracker_->list_media_nodes(from_proto(fragment.record.leg()));
    waiting_fragments_.add_fragment(fragment, *tracker_);
  }
  std::ranges::move(output.fragments, std::back_inserter(state_.output.fragments));
  state_.statistics.discarded_packet_count += output.discarded_packet_count;
  state_.statistics.ambiguous_packet_count += output.ambiguous_packet_count;
  // A restored engine defers the packets of its checkpoint before their slice is cut.
  state_.deferred_byte_count = cutter_.get_retained_byte_count();
}

void EngineCore::check_conservation(int64_t end_slice) {
  for (const PacketLedger::Imbalance& imbalance : ledger_.close_slices(end_slice)) {
    const TimeRange range = get_slice_range(imbalance.slice);
    spdlog::error("the slice of {} at {} is reported as lost, because it has {}", state_.options.node,
                  format_time(range.start), imbalance.description);
    state_.statistics.unaccounted_packet_count += imbalance.packet_count;
    pb::Loss& loss = state_.output.losses.emplace_back();
    *loss.mutable_range() = to_proto(range);
    loss.set_reason(get_gap_reason_name(GapReason::kUnaccounted));
    loss.set_affects_signaling(true);
  }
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
  static_assert(kReassemblyTimeout + 2 * kTickInterval < kAttributionDelay);
  for (const CapturedPacket& fragment : datagram.fragments) cutter_.add_ip_fragment(stream, fragment);
}

void EngineCore::add_peer_update(const pb::PeerUpdate& update) {
  if (update.sender() == kDirectoryName) {
    for (const std::string& route : update.signaling()) tracker_->add_peer_item(update.sender(), route);
    return drain_tracker();
  }
  // A later state of this node has acknowledged the missing updates, and may have published their receipts.
  if (state_.coverage.get_source_watermark(update.sender()) <
      std::min(update.previous_watermark(), downtime_end_))
    state_.output.state_start = downtime_end_;
  state_.coverage.add_update(update);
  watermarks_.add_peer_update(update);
  members_.add_peer_update(update);
  for (const std::string& item : update.signaling()) tracker_->add_peer_item(update.sender(), item);
  report_trailing_streams(state_, update);
  addresses_.add_peer_update(update);
  update_topology();
  pb::MediaItem item;
  for (const std::string& serialized : update.media()) {
    if (item.ParseFromString(serialized)) attributor_.add_media_item(update.sender(), item);
  }
}

void EngineCore::add_capture_loss(const CaptureLoss& loss) {
  if (loss.range.is_empty()) return;
  if (loss.scope == CaptureLoss::Scope::kNodeDown) downtime_end_ = loss.range.end;
  // The hook puts all packets of a tunnel that it cannot enter in the unmatched ring, also signaling.
  const bool may_lose_signaling =
      last_heuristic_time_ != 0 && loss.range.start < last_heuristic_time_ + kHour;
  if (loss.scope == CaptureLoss::Scope::kUnmatched && !may_lose_signaling)
    return filters_.add_unmatched_loss(loss.range);
  if (loss.scope == CaptureLoss::Scope::kFilterDelay) {
    state_.coverage.add_backlog(loss.range);
    return filters_.add_filter_delay(loss.range);
  }
  pb::Loss& reported = state_.output.losses.emplace_back();
  *reported.mutable_range() = to_proto(loss.range);
  reported.set_reason(get_gap_reason_name(get_loss_reason(loss.scope)));
  reported.set_affects_signaling(loss.scope != CaptureLoss::Scope::kMedia);
  ReportedCoverage& local = members_.get_local_coverage();
  (reported.affects_signaling() ? local.signaling_losses : local.media_losses).add_range(loss.range);
  if (!reported.affects_signaling()) {
    state_.coverage.add_local_media_loss(loss.range);
    return filters_.add_unmatched_loss(loss.range);
  }
  state_.coverage.add_local_signaling_loss(loss.range);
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
    const TimeRange earlier_times = {0, std::max(time, state_.options.state_start)};
    state_.coverage.add_local_signaling_loss(earlier_times);
    members_.get_local_coverage().signaling_losses.add_range(earlier_times);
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
  discarded_endpoints_.clear();
  matched_bytes_.count_tracks(log_.get_tracks());
  if (get_slice(time) != get_slice(state_.now)) finish_slice(get_slice(time));
  state_.now = time;
  refresh_legs();
  apply_signaling_losses();
  tracker_->advance_time(time);
  if (const TimeRange range = tracker_->take_undecrypted_range(); !range.is_empty()) {
    state_.coverage.add_local_signaling_loss(range);
    members_.get_local_coverage().decryption_losses.add_range(range);
  }
  drain_tracker();
  if (time % kSecond == 0) claim_addresses();
  report_media_bridges();
  if (!recorder_.has_recent_packets()) state_.coverage.add_media_silence({time - kTickInterval, time});
  state_.coverage.advance_time(time, tracker_->get_hep_coverage());
  recorder_.expire_recent_packets();
  attributor_.evaluate_ranges();
  update_recording_evidence();
  filters_.report_exposures(time - kAttributionDelay);
  if (time % kSliceDuration == kAttributionDelay) {
    const TimeRange slice = get_slice_range(get_slice(time) - 1);
    filters_.add_open_offers(slice);
    shared_addresses_.report_losses(slice);
    report_inherited_media(state_, slice);
  }
  filters_.remove_unused_filters();
  // Undecided packets pin their streams.
  const bool is_table_full = state_.streams.get_stream_count() > StreamTable::kMaxStreamCount / 3;
  cutter_.cut_due_slices(time, is_table_full ? 0 : state_.options.memory_limit);
  drain_cutter();
  matched_bytes_.remove_cut_slices(cutter_);
  sweeper_.sweep_streams();
  if (time % kSliceDuration == kSecond) expire_tables();
  if (time % kSecond == 0) watermarks_.queue_watermarks();
}

void EngineCore::finish_slice(int64_t next_slice) {
  cutter_.add_slice(log_.finish_slice(get_slice(state_.now)));
  signaling_tracks_.clear();
  recorder_.start_slice(next_slice);
}

void EngineCore::log_resumption() {
  std::vector<log_format::PrefixPredictor> predictors;
  for (const LogTrack& track : log_.get_tracks()) {
    const Stream* stream = state_.streams.find_stream(track.stream);
    predictors.push_back(stream ? stream->predictor : log_format::PrefixPredictor{});
  }
  log_.append_resumption(predictors);
  recorder_.clear_payload_locations();
}

void EngineCore::expire_tables() {
  sweeper_.expire_evidence();
  // The demand varies between slices, and mapping a chunk again costs a huge page fault.
  if (state_.now % kMinute < kSliceDuration) pool_.free_unused_chunks();
  tcp_media_.expire_bindings(state_.now);
}

void EngineCore::refresh_legs() {
  const auto phase = static_cast<uint32_t>(state_.now / kTickInterval % kTicksPerSlice);
  if (phase == 0) {
    for (const std::string& node : tracker_->get_binding_destinations()) watermarks_.add_destination(node);
  }
  const size_t count = (state_.streams.get_slot_count() + kTicksPerSlice - 1 - phase) / kTicksPerSlice;
  const auto get_stream = [&](size_t index) -> const Stream& {
    return state_.streams.get_slot(phase + index * kTicksPerSlice);
  };
  const auto for_active_stream = [&](auto visit_stream) {
    return [&, visit_stream](size_t index) {
      const Stream& stream = get_stream(index);
      if (!stream.ranges.empty() && stream.last_time >= state_.now - kSliceDuration) visit_stream(stream);
    };
  };
  std::vector<LegId> legs;
  run_prefetch_stages(
      count, [&](size_t index) { prefetch_memory(&get_stream(index), sizeof(StreamHistory)); },
      for_active_stream([&](const Stream& stream) {
        prefetch_memory(&stream.ranges.back().verdict, sizeof(Verdict));
        state_.bindings.prefetch_index(stream.get_local_endpoint(), stream.get_remote_endpoint());
      }),
      for_active_stream([&](const Stream& stream) {
        state_.bindings.prefetch_bindings(stream.get_local_endpoint(), offsetof(MediaBinding, local));
      }),
      for_active_stream([&](const Stream& stream) {
        const Verdict& verdict = stream.ranges.back().verdict;
        std::span bindings = state_.bindings.find_bindings(stream.get_local_endpoint());
        BindingList own_bindings;
        if (bindings.size() > kMaxUnsharedCount)
          bindings = own_bindings = state_.bindings.list_call_bindings(verdict.get_call());
        for (const MediaBinding* binding : bindings) {
          if (verdict.is_attributed_to(binding->call)) legs.push_back(binding->call.leg);
        }
      }));
  legs.erase(std::ranges::unique(legs).begin(), legs.end());
  tracker_->refresh_legs(legs);
}

void EngineCore::finish_input() {
  tracker_->finish_input();
  drain_tracker();
  attributor_.finalize_ranges();
  digits_.assign_digits(*tracker_);
  drain_tracker();
  const Timestamp unreported_start = get_slice_start(get_slice(state_.now - kAttributionDelay));
  filters_.add_open_offers({unreported_start, state_.now + 1});
  filters_.report_exposures(kMaxTimestamp);
  shared_addresses_.report_losses({unreported_start, kMaxTimestamp});
  report_inherited_media(state_, {unreported_start, state_.now + 1});
  const int64_t next_slice = get_slice(state_.now) + 1;
  finish_slice(next_slice);
  cutter_.cut_all_slices(state_.now);
  drain_cutter();
  waiting_fragments_.release_fragments(*tracker_, /*byte_limit=*/0);
  check_conservation(next_slice);
  sweeper_.remove_all_streams();
  recorder_.restore_state({});
  complete_until_ = std::exchange(state_.now, get_slice_start(next_slice));
}

EngineOutput EngineCore::take_output() {
  if (tracker_->get_selector_filter().has_exclusions) {
    for (auto& [node, addressed] : state_.peer_updates) members_.write_losses(addressed.update);
  }
  watermarks_.flush_updates();
  drain_cutter();
  const Timestamp reported_until =
      std::min(cutter_.get_complete_until(state_.now), filters_.get_reported_until());
  complete_until_ = std::max(complete_until_, get_slice_start(get_slice(reported_until)));
  check_conservation(get_slice(complete_until_));
  state_.output.complete_until = complete_until_;
  return std::exchange(state_.output, {});
}

std::optional<CallTail> EngineCore::copy_call_tail(std::span<const LegId> legs, TimeRange call_range) {
  const TimeRange range = {complete_until_, state_.now + 1};
  if (filters_.may_report_gap(range) || shared_addresses_.may_report_loss(range)) return std::nullopt;
  // The rules examine only the fragments of a cut.
  const auto find_coverage = std::bind_front(&MemberCoverage::find_coverage, &members_);
  const auto is_clean = [&](const LegId& leg) {
    return tracker_->has_clean_end(leg) && !tracker_->has_unpublished_leg(leg.call_id_hash) &&
           !waiting_fragments_.has_leg(leg) && !tracker_->get_recording_evidence(leg, range, find_coverage);
  };
  if (!std::ranges::all_of(legs, is_clean)) return std::nullopt;
  const std::optional<std::vector<StreamId>> streams = list_silent_streams(state_, legs, range.start);
  if (!streams || cutter_.has_signaling(legs)) return std::nullopt;
  CallTail tail{state_.now};
  for (const StreamId id : *streams)
    std::ranges::move(reporter_.preview_records(*state_.streams.find_stream(id), legs, call_range),
                      std::back_inserter(tail.records));
  return tail;
}

EngineStatistics EngineCore::get_statistics() const {
  const TrackerStatistics calls = tracker_->get_statistics();
  EngineStatistics statistics = state_.statistics;
  statistics.malformed_packet_count += calls.malformed_packet_count;
  statistics.admitted_call_count = calls.admitted_call_count;
  statistics.shed_call_count = calls.shed_call_count;
  statistics.unlinked_leg_count = calls.unlinked_leg_count;
  statistics.active_call_count = calls.active_call_count;
  statistics.unbound_stream_count = addresses_.get_unbound_stream_count();
  statistics.input = calls.input;
  statistics.leg_count = calls.leg_count;
  statistics.active_stream_count = state_.streams.get_stream_count();
  statistics.signaling_overflow_count = calls.overflow_count;
  statistics.fullest_table =
      std::max({calls.fullest_table,
                TableUse{TableUse::Table::kStreams, statistics.active_stream_count,
                         StreamTable::kMaxStreamCount * kAdmissionPercent / 100},
                TableUse{TableUse::Table::kAttributions, state_.peers.get_attribution_count(),
                         PeerTable::kMaxAttributionCount * kAdmissionPercent / 100}});
  statistics.buffered_byte_count = get_buffered_byte_count();
  statistics.call_byte_count = matched_bytes_.get_byte_count() + cutter_.get_deferred_byte_count();
  return statistics;
}

DeferredBytes EngineCore::take_snapshot() const {
  const bool is_large = state_.streams.get_stream_count() > kMinStreamCountForThreads;
  const std::launch policy = is_large ? std::launch::async : std::launch::deferred;
  const size_t byte_limit = std::min(kMaxSavedPacketSize, state_.options.memory_limit / 32);
  std::future packets = std::async(policy, [&] { return cutter_.save_packets(state_.now, byte_limit); });
  std::future tracker = std::async(policy, [&] { return tracker_->take_snapshot(); });
  ByteChain pieces;
  Bytes last_piece;
  ArchiveWriter(last_piece, &pieces)(*this, recorder_.save_state());
  pieces.append_piece(SharedBytes(std::move(last_piece)));
  return [pieces = std::move(pieces), save_packets = packets.get(), save_tracker = tracker.get()]() mutable {
    pieces.append_chain(save_packets());
    const ByteChain tracker_state = save_tracker();
    Bytes size;
    ByteWriter(size).write_varint(tracker_state.size());
    pieces.append_piece(SharedBytes(std::move(size)));
    pieces.append_chain(tracker_state);
    return std::move(pieces);
  };
}

Status EngineCore::restore_state(ByteView input) {
  ArchiveReader archive(input);
  CopyDetector::State copies;
  std::string tracker_state;
  std::vector<SavedTrack> saved_tracks;
  archive(*this, copies, saved_tracks, tracker_state);
  if (archive.has_failed()) return absl::DataLossError("the engine checkpoint is truncated");
  addresses_.apply_change({});
  state_.topology = addresses_.take_changed_topology();
  tracker_->set_topology(state_.topology);
  state_.streams.rebuild_indexes();
  state_.bindings.rebuild_indexes();
  recorder_.restore_state(copies);
  recorder_.start_slice(get_slice(state_.now));
  std::vector<StreamId> streams;
  for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
    if (const Stream& stream = state_.streams.get_slot(index); !stream.ranges.empty())
      streams.push_back(stream.id);
  }
  ledger_.close_slices(get_slice(state_.now));
  cutter_.resume_from_checkpoint(state_.now, streams, saved_tracks);
  drain_cutter();
  filters_.emit_all_filters();
  return tracker_->restore_state(as_bytes(tracker_state));
}

}  // namespace callcap
