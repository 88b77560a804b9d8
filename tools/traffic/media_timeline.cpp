#include "traffic/media_timeline.h"

#include <cmath>
#include <utility>

#include "traffic/media_format.h"

namespace callcap::traffic {
namespace {

using enum Feature;

constexpr uint32_t kConstantSsrc = 0xdee0ee8f;
constexpr double kNetworkLossProbability = 0.01;
constexpr double kFaultLossProbability = 0.12;
constexpr Microseconds kAsteriskReportInterval = 5 * kSecond;
// A NAT maps the RTP and RTCP ports independently.
constexpr int kNatRtcpPortOffset = -10'999;

// Turns the states of a call into the flows of one kind of media from one party. With `is_from_asterisk`, the
// flows are the reports that Asterisk sends in place of that party's.
class Channel {
 public:
  Channel(CallBuilder& builder, MediaKind kind, bool is_from_caller, bool is_from_asterisk = false)
      : builder_(builder),
        call_(builder.outline),
        kind_(kind),
        is_from_caller_(is_from_caller),
        is_from_asterisk_(is_from_asterisk) {}

  void apply_state(const MediaState& state, Microseconds time) {
    const std::vector<Hop> hops = is_active(state) ? get_hops(state) : std::vector<Hop>{};
    const int generation = get_sender(state).source_generation;
    const uint16_t sequence_offset = kind_ == MediaKind::kAudio ? get_sender(state).sequence_offset : 0;
    if (hops == hops_ && generation == generation_ && sequence_offset == sequence_offset_) return;
    if (!hops_.empty()) end_flow(time);
    hops_ = hops;
    if (hops_.empty()) return;
    if (generation != generation_) {
      flow_ = {.source = make_source(state, time)};
      repacketized_flow_ = {};
    }
    generation_ = generation;
    flow_.source.first_sequence += sequence_offset - std::exchange(sequence_offset_, sequence_offset);
    start_flow(time);
  }

 private:
  const MediaParty& get_sender(const MediaState& state) const {
    return is_from_caller_ ? state.caller : state.gateway;
  }

  bool is_active(const MediaState& state) const {
    if (!get_sender(state).is_sending || state.is_fax != (kind_ == MediaKind::kFax)) return false;
    // SIPp sends no RTCP, and its echo is part of the caller's flow.
    if (call_.has_feature(kSippEcho)) return kind_ == MediaKind::kAudio && is_from_caller_;
    if (kind_ == MediaKind::kRtcp) return true;
    if (call_.has_feature(kFaultNoAudio) || (call_.has_feature(kFaultSilentGateway) && !is_from_caller_))
      return false;
    if (kind_ == MediaKind::kAudio && is_from_caller_ && state.is_caller_silent) return false;
    return !state.is_muted && (kind_ != MediaKind::kVideo || state.has_video);
  }

  Socket select_socket(const Socket& rtp_socket, bool is_endpoint) const {
    if (kind_ == MediaKind::kRtcp)
      return rtp_socket.with_port_offset(get_rtcp_port_offset(call_, is_endpoint));
    return rtp_socket.with_port_offset(kind_ == MediaKind::kVideo ? 2 : 0);
  }

  Socket select_caller_socket(const MediaState& state, const Socket& rtp_socket) const {
    const bool is_mapped = call_.has_feature(kNat) && rtp_socket.host == state.caller.socket.host;
    if (is_mapped && kind_ == MediaKind::kRtcp && !call_.has_feature(kRtcpMux))
      return rtp_socket.with_port_offset(kNatRtcpPortOffset);
    return select_socket(rtp_socket, true);
  }

  std::vector<Hop> get_hops(const MediaState& state) const {
    const Socket source = is_from_caller_ ? select_caller_socket(state, state.caller.socket)
                                          : select_socket(state.gateway.socket, true);
    const Socket target = is_from_caller_ ? select_socket(state.gateway_target, true)
                                          : select_caller_socket(state, state.caller_target);
    if (call_.has_feature(kDirectMedia) || get_sender(state).bypasses_relay)
      return is_from_asterisk_ ? std::vector<Hop>{} : std::vector<Hop>{{source, target}};
    const Socket relay_input = select_socket(is_from_caller_ ? state.relay_access : state.relay_core, false);
    const Socket relay_output =
        select_socket(is_from_caller_ ? state.relay_core.with_port_offset(state.relay_core_output_offset)
                                      : state.relay_access,
                      false);
    std::vector<Hop> hops;
    if (!is_from_asterisk_) hops.push_back({source, relay_input});
    const bool ends_at_asterisk = call_.has_asterisk() && kind_ == MediaKind::kRtcp && !is_from_asterisk_;
    if (ends_at_asterisk || !(is_from_caller_ ? state.forwards_to_gateway : state.forwards_to_caller))
      return hops;
    hops.push_back({relay_output, target});
    if (call_.has_feature(kSippEcho) && state.gateway.is_sending)
      hops.insert(hops.end(), {hops[1].get_reverse(), hops[0].get_reverse()});
    return hops;
  }

  // All kinds of media from one party and generation share these properties.
  MediaSource make_party_source(bool is_caller, int generation) const {
    Random random(mix_seed(~call_.seed, 2 * generation + is_caller));
    MediaSource source{.seed = random.draw_bits()};
    source.period = kAudioPeriod * builder_.scenario.packet_rate_divisor * (1 + 30e-6 * random.draw_normal());
    source.max_jitter =
        std::llround(is_caller ? random.draw_log_uniform(400, 15'000) : random.draw_log_uniform(100, 1500));
    if (is_caller && call_.has_feature(kIdenticalRtp)) random = Random(generation);
    source.ssrc =
        is_caller && call_.has_feature(kEqualSsrc) ? kConstantSsrc + generation : random.draw_bits();
    source.first_timestamp = random.draw_bits();
    source.first_sequence = random.draw_bits();
    if (is_caller && generation == 0 && builder_.continued_source) {
      source.ssrc = builder_.continued_source->ssrc;
      source.first_timestamp = builder_.continued_source->first_timestamp;
      source.first_sequence = builder_.continued_source->first_sequence;
    }
    source.voice = draw_voice(random);
    if (builder_.scenario.has_carrier_audio) {
      const uint64_t content_seed = call_.has_feature(kIdenticalRtp) ? 0 : call_.seed;
      const bool has_tone =
          builder_.scenario.has_early_media_tones && call_.features.contains_any(kUnansweredFeatures);
      source.voice.playback =
          has_tone ? CarrierAudio::draw_early_media(call_.has_feature(kRejected404), is_caller, random)
                   : CarrierAudio::draw_playback(content_seed, is_caller, random);
    }
    if (is_caller && call_.has_feature(kNetworkLoss)) source.loss_probability = kNetworkLossProbability;
    if (is_caller && call_.has_feature(kFaultPacketLoss)) source.loss_probability = kFaultLossProbability;
    if (is_caller && call_.has_feature(kDtmf)) source.first_event_index = random.draw_integer(20, 200);
    return source;
  }

  void apply_format(MediaSource& source, bool is_forwarded) const {
    const MediaFormat format = get_media_format(call_, is_from_caller_, is_forwarded);
    source.codec = format.codec;
    source.srtp = format.srtp_key.empty() ? nullptr : std::make_shared<SrtpSender>(format.srtp_key);
    source.is_encrypted = source.srtp || call_.features.contains_any(kEncryptionFeatures);
    if (kind_ == MediaKind::kVideo) return;
    source.period *= static_cast<double>(format.samples_per_packet) / source.samples_per_packet;
    source.samples_per_packet = format.samples_per_packet;
  }

  // When rtpengine decodes audio, it keeps the first sequence number and timestamp, and chooses an SSRC.
  MediaSource make_rewritten_source() const {
    MediaSource source = flow_.source;
    apply_format(source, /*is_forwarded=*/true);
    if (kind_ != MediaKind::kVideo && call_.features.contains_any({kLawConversion, kPtime10, kPtime30})) {
      source.input_codec = flow_.source.codec;
      for (uint32_t* ssrc : {&source.ssrc, &source.peer_ssrc}) *ssrc = mix_seed(call_.seed, *ssrc);
    }
    return source;
  }

  // Outside its native bridge, Asterisk starts an RTP session of its own, and rounds each received timestamp
  // down to a millisecond.
  MediaSource make_asterisk_source() const {
    MediaSource source = flow_.source;
    apply_format(source, /*is_forwarded=*/true);
    if (source.codec != flow_.source.codec) source.input_codec = flow_.source.codec;
    source.ssrc = get_asterisk_ssrc(is_from_caller_);
    source.first_sequence = get_asterisk_sequence(is_from_caller_);
    source.first_timestamp -= source.first_timestamp % (kSampleRate / 1000);
    source.marks_first_packet = false;
    return source;
  }

  bool is_renumbered_by_asterisk() const {
    return call_.has_asterisk() && !call_.has_feature(kAsteriskNativeBridge);
  }
  uint32_t get_asterisk_ssrc(bool is_from_caller) const { return mix_seed(call_.seed, is_from_caller); }
  uint16_t get_asterisk_sequence(bool is_from_caller) const {
    return mix_seed(call_.seed, is_from_caller) >> 49;
  }

  MediaSource make_source(const MediaState& state, Microseconds time) const {
    MediaSource source = make_party_source(is_from_caller_, get_sender(state).source_generation);
    source.kind = kind_;
    apply_format(source, /*is_forwarded=*/false);
    source.seed = mix_seed(source.seed, static_cast<int>(kind_));
    source.start = time + builder_.random.draw_integer(kMillisecond, 8 * kMillisecond);
    if (kind_ == MediaKind::kVideo) source.ssrc = source.seed;
    if (kind_ == MediaKind::kRtcp) {
      const MediaSource peer = make_party_source(
          !is_from_caller_, (is_from_caller_ ? state.gateway : state.caller).source_generation);
      source.period = builder_.random.draw_integer(4 * kSecond, 6 * kSecond);
      source.peer_ssrc = peer.ssrc;
      source.peer_loss_probability = peer.loss_probability;
      source.peer_first_sequence = peer.first_sequence;
      if (is_from_asterisk_) {
        source.seed = ~source.seed;
        source.period = kAsteriskReportInterval;
        source.ssrc = get_asterisk_ssrc(is_from_caller_);
      } else if (is_renumbered_by_asterisk() && !call_.has_feature(kAsteriskDirectMedia)) {
        source.peer_ssrc = get_asterisk_ssrc(!is_from_caller_);
        source.peer_first_sequence = get_asterisk_sequence(!is_from_caller_);
      }
      if (call_.features.contains_any(
              is_from_caller_ ? FeatureSet{kFaultNoAudio, kFaultPrivateAddress, kFaultSilentGateway}
                              : FeatureSet{kFaultNoAudio, kFaultNotForwarded, kFaultLostBetweenNodes,
                                           kFaultPortUnreachable})) {
        source.reception_end = 0;
      } else if (is_from_caller_ && call_.has_feature(kFaultAudioStops)) {
        source.reception_end = call_.setup_end + kAudioStopDelay;
      }
    }
    return source;
  }

  // Linux counts by one on a connected socket. An unconnected socket adds a random amount that grows with the
  // idle time, to a counter that it shares with all other traffic between the two hosts. Some devices always
  // send 0.
  IdentificationPattern choose_identification(const Hop& hop) const {
    Random random(mix_seed(flow_.source.seed, hop.source.host));
    const auto first = static_cast<uint16_t>(random.draw_bits());
    const Node& relay = builder_.topology.get_nodes()[call_.relay];
    if (hop.source.host == relay.core.host)
      return {first, static_cast<uint16_t>(random.draw_integer(8, 200)), 6};
    const int64_t choice = random.draw_integer(0, 10);
    if (hop.source.host == relay.access.host || choice < 5) return {first, 3, 3};
    return choice < 9 ? IdentificationPattern{first, 1, 1} : IdentificationPattern{};
  }

  void start_flow(Microseconds time) {
    // The first RTCP report is sent one interval after the first RTP packet.
    flow_.first_index =
        std::max<uint32_t>(flow_.source.get_index_at(time), kind_ == MediaKind::kRtcp ? 1 : 0);
    flow_.skipped_count += flow_.first_index - flow_.end_index;
    flow_.path.clear();
    for (const Hop& hop : hops_) {
      const Microseconds delay = hop.source.point_index == kNotCaptured ? 0 : builder_.scenario.hop_delay;
      flow_.path.push_back(
          {hop, delay, choose_identification(hop), !flow_.path.empty() && call_.has_feature(kTranscoding)});
    }
    if (hops_.size() > 1 && call_.features.contains_any(kRewritingFeatures))
      flow_.path[1].rewritten_source = std::make_shared<MediaSource>(make_rewritten_source());
    if (hops_.size() > 1 && is_renumbered_by_asterisk())
      flow_.path[1].rewritten_source = std::make_shared<MediaSource>(make_asterisk_source());
  }

  void end_flow(Microseconds time) {
    flow_.end_index = std::max(flow_.source.get_index_at(time), flow_.first_index);
    if (flow_.end_index == flow_.first_index) return;
    if (kind_ == MediaKind::kAudio && flow_.path.size() > 1 &&
        call_.features.contains_any(kRepacketizingFeatures))
      split_repacketized_flow(time);
    builder_.plan.flows.push_back(flow_);
  }

  // Moves the second hop of `flow_` to a flow with its own packets. The relay paces them, behind the latest
  // input.
  void split_repacketized_flow(Microseconds end_time) {
    constexpr Microseconds kMaxPacingJitter = 300;
    MediaFlow& output = repacketized_flow_;
    const MediaSource& input = flow_.source;
    output.path = {flow_.path[1]};
    flow_.path.pop_back();
    output.source = *output.path[0].rewritten_source;
    output.source.start += input.max_jitter + flow_.path[0].delay + std::llround(output.source.period);
    output.source.max_jitter = kMaxPacingJitter;
    if (output.source.samples_per_packet > input.samples_per_packet)
      output.source.first_timestamp += input.samples_per_packet;
    const auto convert_index = [&](uint32_t index) {
      return static_cast<double>(index) * input.samples_per_packet / output.source.samples_per_packet;
    };
    output.first_index = std::ceil(convert_index(flow_.first_index));
    output.skipped_count += output.first_index - output.end_index;
    output.end_index = std::max(output.first_index, std::min<uint32_t>(convert_index(flow_.end_index),
                                                                       output.source.get_index_at(end_time)));
    if (output.end_index > output.first_index) builder_.plan.flows.push_back(output);
  }

  CallBuilder& builder_;
  const CallOutline& call_;
  MediaKind kind_;
  bool is_from_caller_;
  bool is_from_asterisk_;
  std::vector<Hop> hops_;  // Empty while nothing is sent.
  int generation_ = -1;
  uint16_t sequence_offset_ = 0;
  MediaFlow flow_;
  MediaFlow repacketized_flow_;
};

}  // namespace

int get_rtcp_port_offset(const CallOutline& call, bool is_endpoint) {
  if (call.has_feature(kRtcpMux)) return 0;
  return is_endpoint && call.has_feature(kRtcpAttribute) ? 3 : 1;
}

void MediaTimeline::build_flows(MediaState state, CallBuilder& builder) const {
  std::vector<Channel> channels;
  for (MediaKind kind : {MediaKind::kAudio, MediaKind::kRtcp, MediaKind::kVideo, MediaKind::kFax}) {
    for (bool is_from_caller : {true, false}) channels.emplace_back(builder, kind, is_from_caller);
  }
  if (builder.outline.has_asterisk()) {
    for (bool is_from_caller : {true, false})
      channels.emplace_back(builder, MediaKind::kRtcp, is_from_caller, /*is_from_asterisk=*/true);
  }
  for (const auto& [time, change] : changes_) {
    change(state);
    for (Channel& channel : channels) channel.apply_state(state, time);
  }
}

}  // namespace callcap::traffic
