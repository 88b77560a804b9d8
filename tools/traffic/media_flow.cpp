#include "traffic/media_flow.h"

#include <algorithm>
#include <cmath>

#include "traffic/g711.h"

namespace callcap::traffic {
namespace {

constexpr uint8_t kExpeditedForwarding = 0xb8;
constexpr uint32_t kEventPacketCount = 8;
constexpr uint32_t kEventEndRepeatCount = 3;
constexpr size_t kG729PacketSize = 20;
constexpr size_t kAmrFrameSize = 31;
constexpr Microseconds kMinForwardingDelay = 25;
constexpr Microseconds kMaxForwardingJitter = 150;
constexpr Microseconds kMaxHopJitter = 60;

enum RandomPurpose { kLoss, kPayload, kSendJitter, kHopJitter, kForwardingJitter, kIdentification };

Random make_random(const MediaSource& source, uint32_t packet_index, RandomPurpose purpose,
                   uint64_t hop_index = 0) {
  return Random(mix_seed(source.seed, uint64_t{packet_index} << 16 | hop_index << 8 | purpose));
}

// Returns a delay below `maximum`. Small delays are the most likely.
Microseconds draw_jitter(Random random, Microseconds maximum) {
  const uint64_t bits = random.draw_bits();
  return static_cast<Microseconds>((bits & 0xffff) * (bits >> 48) * maximum >> 32);
}

void append_random_bytes(std::string& payload, Random& random, size_t size) {
  payload.resize(payload.size() + size);
  random.fill_bytes(payload.data() + payload.size() - size, size);
}

void append_rtp_header(const MediaFlow& flow, uint32_t packet_index, int payload_type, bool has_marker,
                       uint32_t timestamp_offset, std::string& payload) {
  append_integer(payload, 0x8000 | has_marker << 7 | payload_type, 2);
  append_integer(payload, flow.source.first_sequence + packet_index - flow.skipped_count, 2);
  const uint32_t packet_rate_divisor =
      std::lround(flow.source.period / kAudioPeriod * kSamplesPerPacket / flow.source.samples_per_packet);
  append_integer(payload, flow.source.first_timestamp + timestamp_offset * packet_rate_divisor, 4);
  append_integer(payload, flow.source.ssrc, 4);
}

void append_event(const MediaFlow& flow, uint32_t packet_index, std::string& payload) {
  const uint32_t position = packet_index - flow.source.first_event_index;
  constexpr uint32_t kEndPosition = kEventPacketCount - kEventEndRepeatCount;
  append_rtp_header(flow, packet_index, kEventPayloadType, position == 0,
                    flow.source.first_event_index * kSamplesPerPacket, payload);
  append_integer(payload, flow.source.seed % 10, 1);
  append_integer(payload, position >= kEndPosition ? 0x8a : 0x0a, 1);
  append_integer(payload, (std::min(position, kEndPosition) + 1) * kSamplesPerPacket, 2);
}

void append_low_rate_audio(const MediaSource& source, const SpeechSynthesizer& speech, uint32_t packet_index,
                           Random& random, std::string& payload) {
  const bool is_amr = source.codec == AudioCodec::kAmr;
  if (!source.voice.playback) {
    if (is_amr) append_integer(payload, 0xf03c, 2);
    append_random_bytes(payload, random, is_amr ? kAmrFrameSize : kG729PacketSize);
  } else if (is_amr) {
    payload += speech.get_carrier_audio().get_amr_payload(*source.voice.playback, packet_index);
  } else {
    payload += speech.get_carrier_audio().get_g729_payload(*source.voice.playback, packet_index);
  }
}

void append_audio(const MediaFlow& flow, const SpeechSynthesizer& speech, uint32_t packet_index,
                  Random& random, std::string& payload) {
  const MediaSource& source = flow.source;
  if (packet_index >= source.first_event_index &&
      packet_index - source.first_event_index < kEventPacketCount) {
    return append_event(flow, packet_index, payload);
  }
  append_rtp_header(flow, packet_index, static_cast<int>(source.codec),
                    source.marks_first_packet && packet_index == flow.skipped_count,
                    packet_index * source.samples_per_packet, payload);
  if (source.codec == AudioCodec::kG729 || source.codec == AudioCodec::kAmr)
    return append_low_rate_audio(source, speech, packet_index, random, payload);
  payload.resize(payload.size() + source.samples_per_packet);
  if (source.is_encrypted && !source.srtp) return;
  const std::span codes = std::span(payload).last(source.samples_per_packet);
  const bool is_input_a_law = source.input_codec.value_or(source.codec) == AudioCodec::kPcma;
  speech.write_g711(source.voice, packet_index * codes.size(), is_input_a_law, codes);
  if (source.input_codec) transcode_g711(codes, is_input_a_law, source.codec == AudioCodec::kPcma);
}

// An H.264 FU-A fragment (RFC 6184).
void append_video(const MediaFlow& flow, uint32_t packet_index, Random& random, std::string& payload) {
  append_rtp_header(flow, packet_index, kVideoPayloadType, packet_index % 2 == 1, packet_index / 2 * 3600,
                    payload);
  append_integer(payload, 0x5c01, 2);
  append_random_bytes(payload, random, random.draw_integer(300, 1200));
}

// A UDPTL packet with one V.17 14400 data field and no redundancy (ITU-T T.38).
void append_fax(const MediaFlow& flow, uint32_t packet_index, Random& random, std::string& payload) {
  constexpr int kDataSize = 36;
  append_integer(payload, packet_index - flow.skipped_count, 2);
  append_integer(payload, kDataSize + 5, 1);
  append_integer(payload, 0xd001e0, 3);
  append_integer(payload, kDataSize - 1, 2);
  append_random_bytes(payload, random, kDataSize);
  append_integer(payload, 0, 2);
}

// A sender report and a source description (RFC 3550).
void append_rtcp(const MediaSource& source, uint32_t packet_index, Random& random, std::string& payload) {
  constexpr uint64_t kNtpEpochSeconds = 4'000'000'000;
  const Microseconds time = source.get_send_time(packet_index);
  const uint32_t audio_packet_count =
      (time - source.start) * kSamplesPerPacket / source.samples_per_packet / kAudioPeriod;
  const bool has_report_block = time - std::llround(source.period) < source.reception_end;
  append_integer(payload, has_report_block ? 0x81c8000c : 0x80c80006, 4);
  append_integer(payload, source.ssrc, 4);
  append_integer(payload, kNtpEpochSeconds + time / kSecond, 4);
  append_integer(payload, (time % kSecond << 32) / kSecond, 4);
  append_integer(payload, source.first_timestamp + audio_packet_count * source.samples_per_packet, 4);
  append_integer(payload, audio_packet_count, 4);
  append_integer(payload, audio_packet_count * source.samples_per_packet, 4);
  if (has_report_block) {
    append_integer(payload, source.peer_ssrc, 4);
    append_integer(payload, std::llround(source.peer_loss_probability * 256), 1);
    append_integer(payload, std::llround(source.peer_loss_probability * audio_packet_count), 3);
    append_integer(payload, source.peer_first_sequence + audio_packet_count, 4);
    append_integer(payload, random.draw_integer(0, 24), 4);
    append_integer(payload, random.draw_bits(), 4);
    append_integer(payload, random.draw_integer(0, 5 << 16), 4);
  }
  append_integer(payload, 0x81ca0006, 4);
  append_integer(payload, source.ssrc, 4);
  append_integer(payload, 0x0110, 2);
  payload += Random(source.seed).draw_hex(16);
  append_integer(payload, 0, 2);
}

// Gives `payload` the layout and entropy of SRTP or SRTCP (RFC 3711).
void simulate_encryption(MediaKind kind, uint32_t packet_index, Random& random, std::string& payload) {
  const size_t header_size = kind == MediaKind::kRtcp ? 8 : 12;
  random.fill_bytes(payload.data() + header_size, payload.size() - header_size);
  if (kind == MediaKind::kRtcp) append_integer(payload, 0x80000000 | packet_index, 4);
  append_random_bytes(payload, random, SrtpSender::kTagSize);
}

void append_payload(const MediaFlow& flow, const SpeechSynthesizer& speech, uint32_t packet_index,
                    std::string& payload) {
  const MediaSource& source = flow.source;
  Random random = make_random(source, packet_index, kPayload);
  switch (source.kind) {
    case MediaKind::kAudio:
      append_audio(flow, speech, packet_index, random, payload);
      break;
    case MediaKind::kRtcp:
      append_rtcp(source, packet_index, random, payload);
      break;
    case MediaKind::kVideo:
      append_video(flow, packet_index, random, payload);
      break;
    case MediaKind::kFax:
      append_fax(flow, packet_index, random, payload);
      break;
  }
  if (source.srtp && source.kind != MediaKind::kRtcp) {
    source.srtp->protect_packet(source.first_sequence + packet_index - flow.skipped_count, payload);
  } else if (source.is_encrypted) {
    simulate_encryption(source.kind, packet_index, random, payload);
  }
}

// Returns a flow without a path that has the payloads of `flow` after transcoding.
MediaFlow transcode_flow(const MediaFlow& flow) {
  MediaSource source = flow.source;
  source.codec = source.codec == AudioCodec::kPcmu ? AudioCodec::kPcma : AudioCodec::kPcmu;
  source.ssrc = mix_seed(source.ssrc, source.first_sequence);
  source.peer_ssrc = mix_seed(source.peer_ssrc, source.peer_first_sequence);
  source.first_sequence = source.ssrc >> 16;
  source.peer_first_sequence = source.peer_ssrc >> 16;
  source.first_timestamp = 0;
  return {.source = source, .skipped_count = flow.skipped_count};
}

}  // namespace

uint32_t MediaSource::get_index_at(Microseconds time) const {
  return static_cast<uint32_t>(std::ceil(std::max<Microseconds>(time - start, 0) / period));
}

Microseconds MediaSource::get_send_time(uint32_t packet_index) const {
  return start + static_cast<Microseconds>(packet_index * period) +
         draw_jitter(make_random(*this, packet_index, kSendJitter), max_jitter);
}

bool MediaSource::is_lost(uint32_t packet_index) const {
  return loss_probability > 0 && make_random(*this, packet_index, kLoss).draw_boolean(loss_probability);
}

Microseconds MediaFlow::get_departure_time(uint32_t packet_index, size_t hop_index) const {
  if (hop_index == 0) return source.get_send_time(packet_index);
  return get_arrival_time(packet_index, hop_index - 1) + kMinForwardingDelay +
         draw_jitter(make_random(source, packet_index, kForwardingJitter, hop_index), kMaxForwardingJitter);
}

Microseconds MediaFlow::get_arrival_time(uint32_t packet_index, size_t hop_index) const {
  return get_departure_time(packet_index, hop_index) + path[hop_index].delay +
         draw_jitter(make_random(source, packet_index, kHopJitter, hop_index), kMaxHopJitter);
}

void MediaFlow::build_frame(const SpeechSynthesizer& speech, uint32_t packet_index, size_t hop_index,
                            bool is_checksum_offloaded, std::string& frame) const {
  thread_local std::string payload;
  payload.clear();
  if (path[hop_index].is_transcoded) {
    append_payload(transcode_flow(*this), speech, packet_index, payload);
  } else if (path[hop_index].rewritten_source) {
    append_payload({.source = *path[hop_index].rewritten_source, .skipped_count = skipped_count}, speech,
                   packet_index, payload);
  } else {
    append_payload(*this, speech, packet_index, payload);
  }

  const IdentificationPattern& pattern = path[hop_index].identification;
  const uint16_t identification =
      pattern.first + (packet_index - skipped_count) * pattern.mean_step +
      make_random(source, packet_index, kIdentification, hop_index).draw_integer(0, pattern.noise_range);
  build_udp_frame(path[hop_index].hop,
                  {identification, hop_index == 0 ? kExpeditedForwarding : uint8_t{0}, is_checksum_offloaded},
                  payload, frame);
}

}  // namespace callcap::traffic
