#include "correlate/media_recorder.h"

#include <algorithm>

#include "correlate/rtp_template.h"
#include "protocol/media_packet.h"
#include "records/icmp_sampling.h"

namespace callcap {
namespace {

// A stream without an origin searches for one in its first packets and then at this interval.
constexpr uint16_t kInitialSearchCount = 4;
constexpr uint32_t kSearchInterval = 16;
// A transcoder sends within this many received packets of its input, whose numbering it keeps within these
// errors.
constexpr uint32_t kMaxTranscoderDistance = 1024;
constexpr int kMaxTranscoderSequenceError = 3;
constexpr int kMaxTranscoderTimestampError = 3000;
constexpr size_t kMaxOriginCount = 16;
constexpr size_t kMaxDependentCount = 16;
constexpr size_t kMaxRangesPerStream = 2048;
// Beyond this number of new ranges in a slice, a stream gets at most kMinRangeLimit ranges.
constexpr size_t kMaxRangesPerSlice = 100'000;
constexpr size_t kMinRangeLimit = 4;
// A larger step in the sequence number starts a range, because the route of the packets may have changed.
constexpr int kMaxSequenceStep = 16;
constexpr size_t kMaxKeepAlivePayloadSize = 4;
constexpr int kMaxCountedLoss = 3000;
constexpr Duration kSuspiciousJitter = 8 * kMillisecond;
// A check of the clock rate costs a cache miss. Two intervals exceed the second that a measurement needs.
constexpr Duration kClockCheckInterval = 550 * kMillisecond;
constexpr Duration kMaxIcmpDelay = 5 * kSecond;
// The last sequence space takes all further senders, each in a range of its own.
constexpr uint32_t kSequenceSpaceCount = 4;
// A local port has room for this many streams from unknown senders, and as many for each of its bindings.
constexpr size_t kStreamsPerBinding = 32;

bool has_origin(const StreamRange& range, uint32_t stream_index) {
  return std::ranges::any_of(range.origins,
                             [&](const Origin& item) { return item.stream.index == stream_index; });
}

// A transcoder rewrites the first report of compound RTCP, and keeps the source description that follows.
ByteView skip_first_report(ByteView rtcp) {
  return rtcp.subspan(std::min<size_t>(rtcp.size(), 4 + 4 * load_be16(rtcp.data() + 2)));
}

// Of RTP senders with equal addresses and SSRC, keeps those that most likely sent the quoted `prefix`.
void keep_best_matches(absl::InlinedVector<Stream*, 2>& streams, uint64_t prefix, Timestamp now) {
  const auto get_rank = [&](const Stream* stream) {
    if (stream->last_prefix == prefix) return stream->last_time > now - kTimeTolerance ? 2 : 1;
    return is_rtp_continuation(prefix, stream->last_prefix, kMaxIcmpDelay) ? 1 : 0;
  };
  if (streams.size() < 2) return;
  const int best_rank = get_rank(std::ranges::max(streams, {}, get_rank));
  streams.erase(std::remove_if(streams.begin(), streams.end(),
                               [&](const Stream* stream) { return get_rank(stream) < best_rank; }),
                streams.end());
}

void count_icmp_error(Stream& stream, Timestamp time) {
  ++stream.errors.icmp_error_count;
  std::vector<Timestamp>& times = stream.icmp_times;
  const bool is_due =
      times.empty() || time >= times.back() + get_icmp_sampling_interval(times.front(), times.back());
  if (is_due && times.size() < kMaxIcmpTimeCount) times.push_back(time);
}

void count_rtcp_reports(Stream& stream, ByteView payload, Timestamp time) {
  const std::optional<RtcpReports> reports = parse_rtcp_reports(payload);
  if (!reports) return;
  stream.errors.report_count += reports->report_count;
  stream.errors.report_block_count += reports->block_count;
  stream.rtcp_statistics.add_reports(*reports, time);
}

// Call it before the packet with `prefix` is added. Returns the loss to add to the stream's counter.
uint32_t count_irregular_packet(Stream& stream, uint64_t prefix, uint32_t skipped_count, Timestamp time) {
  const uint8_t payload_type = get_payload_type(stream.last_prefix);
  if (get_payload_type(prefix) != payload_type)
    stream.rtp_statistics.end_payload_run(payload_type, stream.counters.packet_count, stream.last_time);
  const Duration media_duration =
      int64_t{get_timestamp_delta(stream.last_prefix, prefix)} * stream.tick_duration >> 8;
  stream.rtp_statistics.get_windows().add_interval(
      {stream.last_time, static_cast<uint32_t>(stream.last_prefix)}, {time, static_cast<uint32_t>(prefix)},
      stream.tick_duration);
  return stream.rtp_statistics.add_interruption({stream.last_time, time}, media_duration, skipped_count);
}

// True if the next packet of `stream`, which has no sequence numbers, follows a pause in which another call
// can have obtained its addresses unnoticed.
bool may_have_changed_call(const EngineState& state, const Stream& stream) {
  if (stream.last_time + kSecond >= state.now) return false;
  if (state.coverage.find_local_loss_start({stream.last_time, state.now}) != kMaxTimestamp) return true;
  const Verdict& verdict = stream.ranges.back().verdict;
  const auto is_open = [&](const MediaBinding* binding) {
    return binding->range.end + kTimeTolerance > state.now;
  };
  if (!verdict.is_attributed()) return stream.key.kind == StreamKind::kRtcp || !verdict.candidates.empty();
  state.bindings.prefetch_bindings(stream.get_local_endpoint(), offsetof(MediaBinding, call_start));
  return std::ranges::none_of(
      state.bindings.list_call_bindings(verdict.get_call(), stream.get_local_endpoint()), is_open);
}

// Samples high jitter, which a wrong clock rate also causes. SDP does not give the rate after every change of
// the codec.
[[gnu::noinline]] void check_jitter(Stream& stream, uint64_t prefix, Timestamp time) {
  stream.set_tick_duration(
      stream.rtp_statistics.measure_tick_duration(time, static_cast<uint32_t>(prefix), stream.tick_duration));
  stream.rtp_statistics.get_windows().add_jitter(time, stream.scaled_jitter / 16);
}

}  // namespace

void MediaRecorder::predict_slots(std::span<const Observation> observations, uint32_t* slots) const {
  std::array<uint32_t, kMaxBlockSize> hashes;
  for (size_t index = 0; index < observations.size(); ++index) {
    const Observation& observation = observations[index];
    const uint16_t interface = observation.interface_index;
    const size_t ip_offset = interface < ip_offsets_.size() && ip_offsets_[interface] != kNoIndex
                                 ? ip_offsets_[interface]
                                 : rtp_template::find_ethernet_ip_offset(observation.frame);
    hashes[index] = rtp_template::hash_header(observation, ip_offset);
    state_.streams.prefetch_slot(hashes[index]);
  }
  for (size_t index = 0; index < observations.size(); ++index) {
    slots[index] = state_.streams.find_slot(hashes[index]);
    if (slots[index] == kNoIndex) continue;
    const auto* stream = reinterpret_cast<const uint8_t*>(&state_.streams.get_slot(slots[index]).last_time);
    __builtin_prefetch(stream, 1);
    __builtin_prefetch(stream + kCacheLineSize, 1);
  }
  for (const uint32_t slot : std::span(slots, observations.size())) {
    if (slot == kNoIndex) continue;
    const Stream& stream = state_.streams.get_slot(slot);
    log_.prefetch_track(stream.rtp_track);
    if (stream.header_size > PacketState::kPrefetchedHeaderSize)
      prefetch_line(stream.header.data(), PacketState::kPrefetchedHeaderSize);
  }
}

Stream* MediaRecorder::find_predicted_stream(const Observation& observation, uint32_t slot) {
  if (slot == kNoIndex) return nullptr;
  Stream& stream = state_.streams.get_slot(slot);
  if (!rtp_template::matches_template(stream, observation) ||
      !is_next_rtp_packet(stream.last_prefix,
                          load_rtp_prefix(&observation.frame[stream.header_size - kRtpFixedHeaderSize]))) {
    return nullptr;
  }
  return &stream;
}

void MediaRecorder::add_predicted_packet(Stream& stream, const Observation& observation) {
  clear_old_tracks(stream);
  add_templated_packet(stream, observation);
}

void MediaRecorder::add_packet(const Observation& observation, const MediaFrame& frame) {
  Stream& stream = find_or_add_stream(select_key(frame));
  // A stream has one template in each slice.
  const bool has_template = stream.rtp_track == kNoIndex
                                ? set_template(stream, observation, frame)
                                : rtp_template::matches_template(stream, observation);
  if (stream.key.kind == StreamKind::kRtp && frame.ip_offset) {
    // The cache holds the most recently used sequence space, so a prediction agrees with select_key.
    state_.streams.set_header_hash(stream, rtp_template::hash_header(observation, *frame.ip_offset));
  }
  if (has_template) {
    add_templated_packet(stream, observation);
  } else {
    analyze_packet(stream, observation, frame);
    add_verbatim_packet(stream, observation);
  }
}

StreamId MediaRecorder::add_reassembled_packet(const Observation& observation, const MediaFrame& frame) {
  Stream& stream = find_or_add_stream(select_key(frame));
  analyze_packet(stream, observation, frame);
  if (StreamRange& range = stream.ranges.back(); range.start == state_.now) {
    range.start = stream.ranges.size() == 1 ? observation.time : std::max(observation.time, stream.last_time);
  }
  finish_packet(stream, observation);
  return stream.id;
}

void MediaRecorder::start_slice(int64_t slice) {
  slice_start_ = get_slice_start(slice);
  slice_range_count_ = 0;
  copies_.clear_payload_locations();
}

StreamKey MediaRecorder::select_key(const MediaFrame& frame) const {
  const StreamKey key = select_sequence_space(frame);
  const bool is_aggregated =
      key.kind != StreamKind::kIcmp && !state_.streams.find_stream(key) && is_flood(key);
  return is_aggregated ? StreamKey::make_aggregate(key, get_slice(state_.now)) : key;
}

// A flood from random sources would otherwise cost one stream per packet, each compared with all the others.
bool MediaRecorder::is_flood(const StreamKey& key) const {
  const size_t stream_count = state_.streams.find_slots(key.destination).size();
  if (stream_count < kStreamsPerBinding) return false;
  const auto bindings = state_.bindings.find_bindings(key.destination);
  const auto is_peer = [&](const MediaBinding* binding) { return binding->is_peer(key.source); };
  return stream_count >= kStreamsPerBinding * (1 + bindings.size()) && is_own_endpoint(key.destination) &&
         !state_.topology->find_owner(key.source.address, state_.now) &&
         std::ranges::none_of(bindings, is_peer);
}

bool MediaRecorder::is_own_endpoint(const Endpoint& endpoint) const {
  const AddressOwner* owner = state_.topology->find_owner(endpoint.address, state_.now);
  return owner && owner->node == state_.options.node;
}

StreamKey MediaRecorder::select_sequence_space(const MediaFrame& frame) const {
  StreamKey key = frame.key;
  if (key.kind != StreamKind::kRtp) return key;
  const uint64_t prefix = load_rtp_prefix(frame.payload.data());
  enum Fit { kNone, kUnused, kTimestampJump, kContinuation, kNextPacket };
  std::pair<Fit, Timestamp> best_rank = {kNone, 0};
  uint32_t best_space = kSequenceSpaceCount - 1;
  for (; key.sequence_space < kSequenceSpaceCount; ++key.sequence_space) {
    const Stream* stream = state_.streams.find_stream(key);
    std::pair<Fit, Timestamp> rank = {stream ? kNone : kUnused, 0};
    if (stream && is_rtp_continuation(stream->last_prefix, prefix, state_.now - stream->last_time)) {
      rank = {is_next_rtp_packet(stream->last_prefix, prefix) ? kNextPacket : kContinuation,
              stream->last_time};
    } else if (stream && get_sequence_delta(stream->last_prefix, prefix) == 1 &&
               state_.now < stream->last_time + kTimeTolerance) {
      // A server that inserts tones or prompts into a stream can give them timestamps of another clock.
      rank = {kTimestampJump, stream->last_time};
    }
    if (rank <= best_rank) continue;
    best_rank = rank;
    best_space = key.sequence_space;
  }
  key.sequence_space = best_space;
  return key;
}

Stream& MediaRecorder::find_or_add_stream(const StreamKey& key) {
  if (Stream* stream = state_.streams.find_stream(key)) {
    clear_old_tracks(*stream);
    return *stream;
  }
  Stream& stream = state_.streams.add_stream(key, state_.now);
  Direction direction = key.direction;
  if (direction == Direction::kUnknown && is_own_endpoint(key.source) != is_own_endpoint(key.destination)) {
    direction = is_own_endpoint(key.source) ? Direction::kEgress : Direction::kIngress;
  }
  stream.is_received = direction != Direction::kEgress;
  stream.is_sent = direction != Direction::kIngress;
  return stream;
}

bool MediaRecorder::set_template(Stream& stream, const Observation& observation, const MediaFrame& frame) {
  if (stream.key.kind != StreamKind::kRtp || !frame.ip_offset ||
      *frame.ip_offset > rtp_template::kMaxIpOffset) {
    return false;
  }
  const size_t header_size = frame.payload.data() + kRtpFixedHeaderSize - observation.frame.data();
  if (!rtp_template::has_exact_lengths(observation, *frame.ip_offset, header_size)) return false;
  stream.ip_offset = *frame.ip_offset;
  stream.header_size = header_size;
  const uint16_t interface = observation.interface_index;
  if (state_.options.interfaces[interface].link_type != kLinkTypeEthernet) {
    ip_offsets_.resize(state_.options.interfaces.size(), kNoIndex);
    ip_offsets_[interface] = stream.ip_offset;
  }
  return true;
}

void MediaRecorder::start_rtp_track(Stream& stream, const Observation& observation) {
  const ByteView header = observation.frame.first(stream.header_size);
  std::ranges::copy(header, stream.header.begin());
  stream.predictor = {};
  stream.rtp_track = log_.add_track({observation.interface_index, observation.direction, stream.ip_offset},
                                    header, stream.id);
}

[[gnu::always_inline]] inline void MediaRecorder::add_templated_packet(Stream& stream,
                                                                       const Observation& observation) {
  if (stream.rtp_track == kNoIndex) [[unlikely]]
    start_rtp_track(stream, observation);
  const log_format::RtpFields fields = rtp_template::load_fields(stream, observation.frame.data());
  const ByteView payload = observation.frame.subspan(stream.header_size);
  follow_sequence(stream, fields.prefix);
  stream.has_codec_payload |= payload.size() > kMaxKeepAlivePayloadSize;
  if (digits_.may_have_event(get_payload_type(fields.prefix), payload.size())) [[unlikely]]
    digits_.add_packet(stream, observation.frame.last(kRtpFixedHeaderSize + payload.size()));
  const Fingerprint fingerprint =
      Fingerprint::from_packet(fields.prefix, load_be32(payload.data() - 4), payload);
  const CopyDetector::Packet* original = find_original(stream, fingerprint);
  const LogEncoder::PayloadLocation location =
      log_.append_rtp(stream.rtp_track, state_.now, fields, stream.predictor, payload,
                      original ? original->get_location() : LogEncoder::PayloadLocation{});
  if (stream.is_received) {
    stream.recent_position = copies_.add_packet(fingerprint, &stream - &state_.streams.get_slot(0),
                                                stream.recent_position, location);
  }
  finish_packet(stream, observation);
}

void MediaRecorder::analyze_packet(Stream& stream, const Observation& observation, const MediaFrame& frame) {
  Fingerprint fingerprint;
  if (stream.key.kind == StreamKind::kRtp) {
    const uint64_t prefix = load_rtp_prefix(frame.payload.data());
    follow_sequence(stream, prefix);
    stream.has_codec_payload |=
        frame.payload.size() + observation.truncated_size > kRtpFixedHeaderSize + kMaxKeepAlivePayloadSize;
    if (digits_.may_have_event(get_payload_type(prefix), frame.payload.size() - kRtpFixedHeaderSize))
      digits_.add_packet(stream, frame.payload);
    fingerprint =
        Fingerprint::from_packet(prefix, stream.key.ssrc, frame.payload.subspan(kRtpFixedHeaderSize));
  } else if (stream.key.kind == StreamKind::kIcmp) {
    link_quoted_streams(stream, frame);
  } else {
    if (stream.needs_new_range || may_have_changed_call(state_, stream)) start_range(stream, true);
    const auto hash = static_cast<uint32_t>(hash_bytes(frame.payload));
    const ByteView trailer =
        stream.key.kind == StreamKind::kRtcp ? skip_first_report(frame.payload) : ByteView{};
    fingerprint = {hash, trailer.empty() ? hash : static_cast<uint32_t>(hash_bytes(trailer)),
                   static_cast<uint32_t>(frame.payload.size())};
  }
  if (!frame.payload.empty()) {
    find_original(stream, fingerprint);
    if (stream.is_received) {
      stream.recent_position = copies_.add_packet(fingerprint, stream.id.index, stream.recent_position, {});
    }
    if (stream.key.kind == StreamKind::kRtcp) count_rtcp_reports(stream, frame.payload, state_.now);
    if (stream.key.kind == StreamKind::kUdp)
      stream.errors.lost_packet_count += stream.fax_statistics.add_packet(frame.payload, state_.now);
  }
}

void MediaRecorder::add_verbatim_packet(Stream& stream, const Observation& observation) {
  if (stream.verbatim_track == kNoIndex || stream.verbatim_truncated_size != observation.truncated_size) {
    stream.verbatim_truncated_size = observation.truncated_size;
    stream.verbatim_track = log_.add_track(
        {observation.interface_index, observation.direction, 0, observation.truncated_size}, {}, stream.id);
  }
  log_.append_verbatim(stream.verbatim_track, state_.now, observation.frame);
  finish_packet(stream, observation);
}

inline void MediaRecorder::finish_packet(Stream& stream, const Observation& observation) const {
  stream.last_time = state_.now;
  ++stream.counters.packet_count;
  stream.counters.byte_count += observation.frame.size() + observation.truncated_size;
  stream.range_packet_count += stream.range_packet_count < kInitialSearchCount;
}

[[gnu::always_inline]] inline void MediaRecorder::follow_sequence(Stream& stream, uint64_t prefix) {
  const int32_t timestamp_delta = get_timestamp_delta(stream.last_prefix, prefix);
  const Duration elapsed = state_.now - stream.last_time;
  if (stream.needs_new_range || !is_next_rtp_packet(stream.last_prefix, prefix)) [[unlikely]] {
    return follow_irregular_sequence(stream, prefix);
  }
  // RFC 3550 interarrival jitter. Telephone events repeat a timestamp, and a marker bit follows a pause.
  if ((stream.last_prefix ^ prefix) >> 48 != 0 || elapsed >= kMinPauseDuration) [[unlikely]] {
    stream.errors.lost_packet_count += count_irregular_packet(stream, prefix, 0, state_.now);
  } else if (timestamp_delta != 0) {
    const auto deviation =
        static_cast<uint32_t>(std::abs(elapsed - (int64_t{timestamp_delta} * stream.tick_duration >> 8)));
    stream.scaled_jitter += deviation - ((stream.scaled_jitter + 8) >> 4);
    if (stream.scaled_jitter > 16 * kSuspiciousJitter &&
        state_.now / kClockCheckInterval != stream.last_time / kClockCheckInterval) [[unlikely]]
      check_jitter(stream, prefix, state_.now);
  } else {
    stream.rtp_statistics.add_repeated_timestamp();
  }
  stream.last_prefix = prefix;
}

void MediaRecorder::follow_irregular_sequence(Stream& stream, uint64_t prefix) {
  const bool is_continuous = !stream.ranges.empty() &&
                             is_rtp_continuation(stream.last_prefix, prefix, state_.now - stream.last_time);
  const int step = is_continuous ? get_sequence_delta(stream.last_prefix, prefix) : 1;
  // A reordered packet was counted as lost when its successor arrived.
  const bool is_reordered = step < 0 && stream.rtp_statistics.remove_missing_packet(prefix >> 32);
  int32_t lost_count = is_reordered ? -1 : 0;
  if (step > 1) stream.rtp_statistics.add_missing_packets(prefix >> 32, step - 1);
  if (step > 0 && !stream.ranges.empty())
    lost_count = count_irregular_packet(stream, prefix, step <= kMaxCountedLoss ? step - 1 : 0, state_.now);
  if (step > 0) stream.last_prefix = prefix;
  if (stream.ranges.empty()) stream.first_sequence_number = prefix >> 32;
  if (!is_continuous || stream.needs_new_range || step > kMaxSequenceStep) start_range(stream, is_continuous);
  stream.errors.lost_packet_count += lost_count;
  stream.errors.duplicate_packet_count += step <= 0 && !is_reordered;
}

void MediaRecorder::start_range(Stream& stream, bool is_continuous) {
  const size_t limit = ++slice_range_count_ > kMaxRangesPerSlice ? kMinRangeLimit : kMaxRangesPerStream;
  const bool is_mixed = stream.ranges.size() >= limit;
  // The stream leaves a mixed range as soon as it is below the limit again.
  stream.needs_new_range = is_mixed;
  if (is_mixed && stream.ranges.back().is_mixed) return;
  stream.ranges.push_back({.start = state_.now,
                           .previous_packet_time = stream.last_time,
                           .first_prefix = stream.last_prefix,
                           .start_counters = stream.counters,
                           .start_errors = stream.errors,
                           .is_continuous = is_continuous && !stream.ranges.empty(),
                           .is_mixed = is_mixed});
  stream.range_packet_count = 0;
  stream.origin_index = kNoIndex;
  state_.streams.queue_stream(stream);
}

inline const CopyDetector::Packet* MediaRecorder::find_original(Stream& stream,
                                                                const Fingerprint& fingerprint) {
  if (!stream.is_sent) return nullptr;
  const CopyDetector::Packet* original = nullptr;
  if (stream.origin_index != kNoIndex) {
    const uint16_t position = state_.streams.get_slot(stream.origin_index).recent_position;
    original = copies_.find_in_stream(fingerprint, stream.origin_index, position);
  } else if (stream.range_packet_count >= kInitialSearchCount &&
             stream.counters.packet_count % kSearchInterval != 0) {
    return nullptr;
  }
  if (!original) [[unlikely]]
    original = search_origins(stream, fingerprint);
  stream.counters.forwarded_packet_count += original != nullptr;
  if (original) ++state_.streams.get_slot(original->stream_index).counters.forwarded_packet_count;
  return original;
}

const CopyDetector::Packet* MediaRecorder::search_origins(Stream& stream, const Fingerprint& fingerprint) {
  CopyDetector::Matches matches = copies_.find_equal_packets(fingerprint);
  if (const CopyDetector::Packet* original = link_translated_streams(stream, matches)) return original;
  const bool has_equal_header = !matches.empty();
  if (!has_equal_header) matches.push_back(copies_.find_equal_payload(fingerprint));
  const auto is_invalid = [&](const auto* match) { return !match || match->stream_index == stream.id.index; };
  matches.erase(std::remove_if(matches.begin(), matches.end(), is_invalid), matches.end());
  if (!has_equal_header && stream.range_packet_count == 0 && stream.key.kind == StreamKind::kRtp)
    find_numbering_sources(stream);
  if (matches.empty()) return nullptr;

  const auto known = std::ranges::find_if(
      matches, [&](const auto* match) { return has_origin(stream.ranges.back(), match->stream_index); });
  const CopyDetector::Packet* original = known == matches.end() ? matches.front() : *known;
  // Equal payloads occur in unrelated calls, so they indicate a new origin only on the previous origin's
  // port.
  const bool is_evidence = has_equal_header || stream.ranges.back().origins.empty() ||
                           (stream.origin_index != kNoIndex &&
                            state_.streams.get_slot(stream.origin_index).key.destination ==
                                state_.streams.get_slot(original->stream_index).key.destination);
  if (known == matches.end() && is_evidence) {
    if (stream.range_packet_count > 0) start_range(stream, true);
    for (const CopyDetector::Packet* match : matches) {
      add_origin(stream, state_.streams.get_slot(match->stream_index),
                 {.has_equal_header = has_equal_header});
    }
  }
  if (known != matches.end() || is_evidence) stream.origin_index = original->stream_index;
  return original;
}

const CopyDetector::Packet* MediaRecorder::link_translated_streams(Stream& sent,
                                                                   CopyDetector::Matches& matches) {
  const auto get_stream = [&](const CopyDetector::Packet* match) -> Stream& {
    return state_.streams.get_slot(match->stream_index);
  };
  // The NAT keeps the `remote` endpoint and, unless that is in use, the port of the `local` one.
  const auto take_translated = [&](Endpoint StreamKey::* remote, Endpoint StreamKey::* local) {
    const auto is_translated = [&](const CopyDetector::Packet* match) {
      const Stream& received = get_stream(match);
      const Stream& inner = remote == &StreamKey::source ? sent : received;
      return received.key.*remote == sent.key.*remote &&
             (received.key.*local).address != (sent.key.*local).address && !sent.is_received &&
             !received.is_sent && !is_own_endpoint(sent.key.*remote) &&
             state_.bindings.find_bindings(inner.key.*local).empty();
    };
    CopyDetector::Matches translated;
    std::ranges::copy_if(matches, std::back_inserter(translated), is_translated);
    matches.erase(std::remove_if(matches.begin(), matches.end(), is_translated), matches.end());
    const auto has_other_port = [&](const auto* match) {
      return (get_stream(match).key.*local).port != (sent.key.*local).port;
    };
    if (!std::ranges::all_of(translated, has_other_port))
      translated.erase(std::remove_if(translated.begin(), translated.end(), has_other_port),
                       translated.end());
    return translated;
  };
  for (const CopyDetector::Packet* match : take_translated(&StreamKey::destination, &StreamKey::source))
    add_origin(get_stream(match), sent, {.has_equal_header = true, .is_translated = true});
  const CopyDetector::Matches originals = take_translated(&StreamKey::source, &StreamKey::destination);
  for (const CopyDetector::Packet* match : originals)
    add_origin(sent, get_stream(match), {.has_equal_header = true, .is_translated = true});
  if (originals.empty()) return nullptr;
  sent.origin_index = originals.front()->stream_index;
  return originals.front();
}

void MediaRecorder::find_numbering_sources(Stream& stream) {
  const uint64_t prefix = stream.last_prefix;
  std::vector<StreamId>& sources = stream.ranges.back().numbering_sources;
  copies_.visit_recent_streams(kMaxTranscoderDistance, [&](uint32_t index) {
    const Stream& input = state_.streams.get_slot(index);
    if (std::abs(get_sequence_delta(prefix, input.last_prefix)) <= kMaxTranscoderSequenceError &&
        std::abs(int64_t{get_timestamp_delta(prefix, input.last_prefix)}) <= kMaxTranscoderTimestampError &&
        input.key.kind == StreamKind::kRtp && input.key.source != stream.key.source &&
        !input.ranges.empty() && sources.size() < kMaxOriginCount &&
        std::ranges::count(sources, input.id) == 0) {
      sources.push_back(input.id);
    }
  });
}

void MediaRecorder::add_origin(Stream& stream, Stream& origin, Origin relation) {
  StreamRange& range = stream.ranges.back();
  if (range.origins.size() == kMaxOriginCount || has_origin(range, origin.id.index)) return;
  relation.stream = origin.id;
  range.origins.push_back(relation);
  if (std::ranges::count(origin.dependents, stream.id) > 0) return;
  if (origin.dependents.size() == kMaxDependentCount) origin.dependents.erase(origin.dependents.begin());
  origin.dependents.push_back(stream.id);
}

void MediaRecorder::link_quoted_streams(Stream& stream, const MediaFrame& frame) {
  absl::InlinedVector<Stream*, 2> quoted_streams;
  for (const uint32_t index : state_.streams.find_flow_slots(stream.key)) {
    Stream& other = state_.streams.get_slot(index);
    if (other.key.kind != StreamKind::kIcmp && other.key.has_same_addresses(stream.key) &&
        other.last_time > state_.now - (frame.quoted_kind ? kMaxIcmpDelay : kSecond) &&
        (!frame.quoted_kind || (other.key.kind == frame.quoted_kind && other.key.ssrc == stream.key.ssrc))) {
      quoted_streams.push_back(&other);
    }
  }
  if (frame.quoted_kind == StreamKind::kRtp)
    keep_best_matches(quoted_streams, frame.quoted_prefix, state_.now);
  const auto is_linked = [&](const Stream* quoted) {
    return has_origin(stream.ranges.back(), quoted->id.index) &&
           quoted->ranges.back().start <= stream.ranges.back().start;
  };
  if (stream.needs_new_range || stream.ranges.back().origins.size() != quoted_streams.size() ||
      !std::ranges::all_of(quoted_streams, is_linked)) {
    start_range(stream, false);
  }
  for (Stream* quoted : quoted_streams) {
    add_origin(stream, *quoted, {.has_equal_header = true});
    if (frame.is_quoted_packet_discarded) count_icmp_error(*quoted, state_.now);
  }
}

}  // namespace callcap
