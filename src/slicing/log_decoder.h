#pragma once

#include <array>
#include <bit>
#include <vector>

#include "fragment/byte_stream.h"
#include "fragment/header_layout.h"
#include "slicing/log_format.h"

namespace callcap {

struct LoggedPacket {
  uint32_t track = 0;
  bool is_copy = false;
  Timestamp time = 0;
  log_format::RtpFields fields;
  ByteView payload;  // The whole frame in a verbatim track.
  // For the visitor's use. A payload's original and its copies share the value, which is initially 0. Null in
  // a verbatim track.
  uint64_t* payload_tag = nullptr;

  PacketRecord make_record() const {
    return {.payload_size = static_cast<uint32_t>(payload.size()),
            .ip_id = fields.ip_id,
            .ip_checksum = fields.ip_checksum,
            .udp_checksum = fields.udp_checksum,
            .rtp_prefix = std::bit_cast<std::array<uint8_t, 8>>(__builtin_bswap64(fields.prefix))};
  }
};

// Decodes the entries of one slice from untrusted input. A copy points into an earlier input, so all inputs
// must stay valid while the decoder is in use.
class LogDecoder {
 public:
  // LoggedPacket::payload_tag stays valid for this many entries.
  static constexpr uint32_t kTagLifetime = log_format::kCopyWindow - log_format::kMaxCopyDistance;

  LogDecoder() : LogDecoder(log_format::kMaxCopyDistance) {}
  // No copy may exceed `max_copy_distance`. A low bound keeps the decoder's table in the CPU cache.
  explicit LogDecoder(uint32_t max_copy_distance)
      : window_size_(std::bit_ceil(max_copy_distance + kTagLifetime)) {
    payloads_.reserve(window_size_);
  }

  // No later entry is a copy of one that precedes this many RTP entries.
  uint32_t get_window_size() const { return window_size_; }

  uint32_t get_rtp_count() const { return rtp_count_; }

  // `track` must have been decoded.
  void set_predictor(uint32_t track, const log_format::PrefixPredictor& predictor) {
    tracks_[track].predictor = predictor;
  }

  // Decodes one entry and passes it to `visitor.add_track(track, definition, header)`,
  // `visitor.add_packet(packet)` or `visitor.add_control(type, body)`. An invalid entry makes `reader` fail.
  [[gnu::always_inline]] void decode_entry(ByteReader& reader, auto& visitor) {
    const auto word = reader.read_fixed<uint32_t>();
    const uint8_t type = word & 0xff;
    const uint32_t argument = word >> 8;
    if (type <= log_format::kVerbatimPacket && argument < tracks_.size() &&
        tracks_[argument].is_verbatim == (type == log_format::kVerbatimPacket)) [[likely]] {
      time_ += reader.read_fixed<uint16_t>();
      LoggedPacket packet{.track = argument, .time = time_};
      if (type == log_format::kVerbatimPacket) {
        packet.payload = reader.read_bytes(reader.read_fixed<uint32_t>());
      } else {
        decode_rtp(reader, type, packet);
      }
      if (!reader.has_failed()) visitor.add_packet(packet);
    } else if (type == log_format::kTrack && argument == tracks_.size()) {
      const auto definition = reader.read_fixed<log_format::TrackDefinition>();
      const ByteView header = reader.read_bytes(reader.read_fixed<uint8_t>());
      if (!is_valid_track(definition, header)) reader.set_failed();
      if (reader.has_failed()) return;
      tracks_.push_back({.is_verbatim = header.empty()});
      visitor.add_track(argument, definition, header);
    } else if (type == log_format::kTime) {
      const auto time = reader.read_fixed<Timestamp>();
      if (time < 0 || time >= kMaxTimestamp) return reader.set_failed();
      time_ = time;
    } else if (type == log_format::kControl) {
      const ByteView body = reader.read_bytes(reader.read_fixed<uint32_t>());
      if (!reader.has_failed()) visitor.add_control(static_cast<log_format::ControlType>(argument), body);
    } else {
      reader.set_failed();
    }
  }

 private:
  struct TrackState {
    log_format::PrefixPredictor predictor;
    bool is_verbatim = false;
  };
  struct Payload {
    ByteView bytes;
    uint64_t tag = 0;
  };

  static bool is_valid_track(const log_format::TrackDefinition& definition, ByteView header) {
    const size_t ip_size = header.size() - definition.ip_offset - header_layout::kUdpAndRtpSize;
    return definition.direction <= Direction::kEgress &&
           (header.empty() || ip_size == header_layout::kIpv4Size || ip_size == header_layout::kIpv6Size);
  }

  [[gnu::always_inline]] void decode_rtp(ByteReader& reader, uint8_t type, LoggedPacket& packet) {
    const auto fields = reader.read_fixed<std::array<uint16_t, 4>>();
    log_format::PrefixPredictor& predictor = tracks_[packet.track].predictor;
    const bool is_explicit = type & log_format::kExplicitPrefixFlag;
    packet.fields = {is_explicit ? reader.read_fixed<uint64_t>() : predictor.predict_prefix(), fields[0],
                     fields[1], fields[2]};
    predictor.add_prefix(packet.fields.prefix);

    const uint32_t ordinal = rtp_count_++;
    if (ordinal < window_size_) payloads_.emplace_back();
    const uint32_t distance = type & log_format::kCopyFlag ? fields[3] : 0;
    if (distance > ordinal) return reader.set_failed();
    Payload& payload = payloads_[(ordinal - distance) & (window_size_ - 1)];
    if (distance == 0) payload = {reader.read_bytes(fields[3])};
    packet.is_copy = distance != 0;
    packet.payload = payload.bytes;
    packet.payload_tag = &payload.tag;
  }

  uint32_t window_size_;
  std::vector<TrackState> tracks_;
  std::vector<Payload> payloads_;
  uint32_t rtp_count_ = 0;
  Timestamp time_ = 0;
};

}  // namespace callcap
