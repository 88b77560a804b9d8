#pragma once

#include <array>
#include <utility>
#include <vector>

#include "attribution/stream_id.h"
#include "slicing/buffer_pool.h"
#include "slicing/log_format.h"
#include "slicing/prefetch.h"

namespace callcap {

struct LogTrack {
  StreamId stream;  // Invalid for frames that are logged only as input of the signaling tracker.
  uint32_t packet_count = 0;
  uint32_t payload_size = 0;  // Excludes copies.
};

struct LogTrackEntry {
  log_format::TrackDefinition definition;
  ByteView header;  // In LogSlice::chunks.
};

// The log entries of one slice, which are also the engine's packet buffer. No entry spans two chunks.
struct LogSlice {
  int64_t slice = 0;
  std::vector<SharedBytes> chunks;
  std::vector<LogTrack> tracks;
  std::vector<LogTrackEntry> track_entries;  // Separate from `tracks`, which every packet uses.
  size_t byte_count = 0;
  uint32_t max_copy_distance = 0;
};

// Appends the engine's inputs to the current slice.
class LogEncoder {
 public:
  // The position of a payload in the current slice.
  struct PayloadLocation {
    const uint8_t* data = nullptr;
    uint32_t ordinal = 0;
  };

  // `pool` must outlive the encoder.
  explicit LogEncoder(BufferPool& pool) : pool_(pool) {}

  uint32_t add_track(const log_format::TrackDefinition& definition, ByteView header, StreamId stream);
  // Returns the copy of `frame`, which is in a chunk of the current slice.
  ByteView append_verbatim(uint32_t track, Timestamp time, ByteView frame);
  void append_control(log_format::ControlType type, ByteView body);
  // A packet that is not logged also advances the time at which the next control entry applies.
  void set_input_time(Timestamp time) { input_time_ = time; }

  // `track` need not be valid.
  void prefetch_track(uint32_t track) const { prefetch_line(slice_.tracks.data(), track * sizeof(LogTrack)); }
  void append_time_advance(Timestamp time) {
    append_control(log_format::ControlType::kAdvanceTime, std::bit_cast<std::array<uint8_t, 8>>(time));
  }

  // If `original` locates an equal payload of the same size, the entry refers to it.
  [[gnu::always_inline]] PayloadLocation append_rtp(uint32_t track, Timestamp time,
                                                    const log_format::RtpFields& fields,
                                                    log_format::PrefixPredictor& predictor, ByteView payload,
                                                    PayloadLocation original) {
    const uint16_t time_delta = encode_time(time);
    uint8_t* entry = reserve_space(log_format::kMaxRtpEntrySize + payload.size());
    const uint32_t ordinal = rtp_count_++;
    const uint32_t distance = ordinal - original.ordinal;
    const bool is_copy = original.data && distance < log_format::kMaxCopyDistance &&
                         std::equal(payload.begin(), payload.end(), original.data);
    const bool is_explicit = fields.prefix != predictor.predict_prefix();
    predictor.add_prefix(fields.prefix);
    store_unaligned<uint32_t>(entry, track << 8 | (is_copy ? log_format::kCopyFlag : 0) |
                                         (is_explicit ? log_format::kExplicitPrefixFlag : 0));
    store_unaligned(entry + 4, time_delta);
    store_unaligned(entry + 6, fields.ip_id);
    store_unaligned(entry + 8, fields.ip_checksum);
    store_unaligned(entry + 10, fields.udp_checksum);
    store_unaligned(entry + 12, static_cast<uint16_t>(is_copy ? distance : payload.size()));
    store_unaligned(entry + 14, fields.prefix);
    uint8_t* body = entry + (is_explicit ? 22 : 14);
    LogTrack& log_track = slice_.tracks[track];
    ++log_track.packet_count;
    if (is_copy) {
      slice_.max_copy_distance = std::max(slice_.max_copy_distance, distance);
      cursor_ = body;
      return original;
    }
    log_track.payload_size += payload.size();
    prefetch_packet(body, kSequentialPrefetchDistance);
    cursor_ = body + payload.size();
    if (!payload.empty()) std::memcpy(body, payload.data(), payload.size());
    return {body, ordinal};
  }

  // Adds the state on which later entries depend to the batch, but not to the slice. `predictors` has one
  // element for each track. No later entry may be a copy of an earlier payload.
  void append_resumption(std::span<const log_format::PrefixPredictor> predictors);
  // Returns the entries since the previous call. Later entries refer to nothing in them.
  LogSlice finish_slice(int64_t slice);
  // Returns the entries since the previous call. Entries are retained for it only after its first call.
  std::vector<SharedBytes> take_batch();

  size_t get_byte_count() const { return slice_.byte_count + (cursor_ - chunk_.view.data()); }
  // Returns the number of logged packets that have the time `time`, which is not before the last packet.
  uint16_t get_next_tie_rank(Timestamp time) const {
    return time == time_ ? tie_rank_ + (tie_rank_ < UINT16_MAX) : 0;
  }
  // Negative if the current slice has no packet.
  Timestamp get_last_packet_time() const { return time_; }
  std::span<const LogTrack> get_tracks() const { return slice_.tracks; }
  size_t get_track_count() const { return slice_.tracks.size(); }

 private:
  static constexpr Timestamp kNoTime = -kMaxTimestamp;

  uint8_t* reserve_space(size_t size) {
    if (static_cast<size_t>(limit_ - cursor_) < size) [[unlikely]]
      start_chunk(size);
    return cursor_;
  }
  uint16_t encode_time(Timestamp time) {
    tie_rank_ = get_next_tie_rank(time);
    if (static_cast<uint64_t>(time - time_) > 0xffff) [[unlikely]]
      append_time(time);
    return static_cast<uint16_t>(time - std::exchange(time_, time));
  }
  void append_time(Timestamp time);
  // Writes the entry's first word, `fields` and `body`.
  void append_entry(uint8_t type, uint32_t argument, ByteView body, const auto&... fields);
  void start_chunk(size_t minimum_size);
  void finish_chunk();
  void add_batch_piece();

  BufferPool& pool_;
  LogSlice slice_;
  PooledBuffer chunk_;
  uint8_t* cursor_ = nullptr;
  uint8_t* limit_ = nullptr;
  uint8_t* batch_start_ = nullptr;
  Timestamp time_ = kNoTime;
  Timestamp input_time_ = kNoTime;
  uint16_t tie_rank_ = 0;
  uint32_t rtp_count_ = 0;
  bool retains_batches_ = false;
  std::vector<SharedBytes> batch_;
};

}  // namespace callcap
