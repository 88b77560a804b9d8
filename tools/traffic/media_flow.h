#pragma once

#include <memory>
#include <string>
#include <vector>

#include "traffic/frame.h"
#include "traffic/speech.h"
#include "traffic/srtp_sender.h"
#include "traffic/units.h"

namespace callcap::traffic {

enum class MediaKind : uint8_t { kAudio, kRtcp, kVideo, kFax };

// The values are RTP payload types.
enum class AudioCodec : uint8_t { kPcmu = 0, kPcma = 8, kG729 = 18, kAmr = 97 };

inline constexpr int kVideoPayloadType = 96;
inline constexpr int kEventPayloadType = 101;
inline constexpr Microseconds kAudioPeriod = 20 * kMillisecond;

// A periodic sender. Each packet's time and payload are functions of its index.
struct MediaSource {
  MediaKind kind = MediaKind::kAudio;
  uint64_t seed = 0;
  Microseconds start = 0;
  double period = kAudioPeriod;  // Includes the drift of the sender's clock.
  Microseconds max_jitter = 0;   // Less than `period`.
  double loss_probability = 0;   // Of a packet being lost before its first observation.
  bool is_encrypted = false;
  std::shared_ptr<const SrtpSender> srtp;  // If null, and for RTCP, encrypted bytes are random.
  bool marks_first_packet = true;
  uint32_t ssrc = 0;
  uint32_t first_timestamp = 0;
  uint16_t first_sequence = 0;
  AudioCodec codec = AudioCodec::kPcmu;
  std::optional<AudioCodec> input_codec;  // Set if a relay has decoded and encoded the audio.
  int samples_per_packet = kSamplesPerPacket;
  Voice voice;
  uint32_t first_event_index = UINT32_MAX;  // The start of an RFC 4733 event.
  // This field and the next three apply to RTCP. A report has no block if its interval starts after this
  // time.
  Microseconds reception_end = kNever;
  uint32_t peer_ssrc = 0;
  uint16_t peer_first_sequence = 0;
  double peer_loss_probability = 0;

  // Returns the index of the first packet that is due at or after `time`.
  uint32_t get_index_at(Microseconds time) const;
  Microseconds get_send_time(uint32_t packet_index) const;
  bool is_lost(uint32_t packet_index) const;
};

// How a sender chooses IPv4 identification values.
struct IdentificationPattern {
  uint16_t first = 0;
  uint16_t mean_step = 0;
  uint16_t noise_range = 1;
};

struct MediaHop {
  Hop hop;
  Microseconds delay = 0;
  IdentificationPattern identification;
  bool is_transcoded =
      false;  // The sender converts between PCMU and PCMA and starts an RTP session of its own.
  std::shared_ptr<const MediaSource> rewritten_source;  // If set, it determines the payloads on this hop.
  bool is_of_next_call = false;  // A relay forwards a stale sender in the session of the port's next call.
};

// The packets [first_index, end_index) of one source, which all take one path. A relay forwards between hops.
struct MediaFlow {
  MediaSource source;
  std::vector<MediaHop> path;
  uint32_t first_index = 0;
  uint32_t end_index = 0;
  uint32_t skipped_count = 0;  // Packets before first_index that were not sent, so took no sequence number.

  Microseconds get_departure_time(uint32_t packet_index, size_t hop_index) const;
  Microseconds get_arrival_time(uint32_t packet_index, size_t hop_index) const;
  // Replaces `frame` with the packet's frame on hop `hop_index`.
  void build_frame(const SpeechSynthesizer& speech, uint32_t packet_index, size_t hop_index,
                   bool is_checksum_offloaded, std::string& frame) const;
};

}  // namespace callcap::traffic
