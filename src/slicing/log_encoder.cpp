#include "slicing/log_encoder.h"

#include "base/status.h"

namespace callcap {
namespace {

// A slice uses small chunks until it has this size, so that an idle node holds no huge page.
constexpr size_t kSmallSliceSize = 256 << 10;
constexpr size_t kSmallChunkSize = 32 << 10;

}  // namespace

void LogEncoder::append_entry(uint8_t type, uint32_t argument, ByteView body, const auto&... fields) {
  uint8_t* position = reserve_space((sizeof(uint32_t) + ... + sizeof(fields)) + body.size());
  store_unaligned<uint32_t>(position, argument << 8 | type);
  position += sizeof(uint32_t);
  ((store_unaligned(position, fields), position += sizeof(fields)), ...);
  cursor_ = std::copy(body.begin(), body.end(), position);
}

uint32_t LogEncoder::add_track(const log_format::TrackDefinition& definition, ByteView header,
                               StreamId stream) {
  const auto track = static_cast<uint32_t>(slice_.tracks.size());
  CALLCAP_CHECK(track < log_format::kMaxTrackCount);
  slice_.tracks.push_back({.stream = stream});
  append_entry(log_format::kTrack, track, header, definition, static_cast<uint8_t>(header.size()));
  slice_.track_entries.push_back({definition, {cursor_ - header.size(), header.size()}});
  return track;
}

ByteView LogEncoder::append_verbatim(uint32_t track, Timestamp time, ByteView frame) {
  const uint16_t time_delta = encode_time(time);
  append_entry(log_format::kVerbatimPacket, track, frame, time_delta, static_cast<uint32_t>(frame.size()));
  ++slice_.tracks[track].packet_count;
  slice_.tracks[track].payload_size += frame.size();
  prefetch_memory(cursor_, std::min<size_t>(frame.size(), limit_ - cursor_));
  return {cursor_ - frame.size(), frame.size()};
}

void LogEncoder::append_control(log_format::ControlType type, ByteView body) {
  if (const Timestamp time = std::exchange(input_time_, kNoTime); time > time_) append_time_advance(time);
  append_entry(log_format::kControl, static_cast<uint32_t>(type), body, static_cast<uint32_t>(body.size()));
}

void LogEncoder::append_time(Timestamp time) {
  append_entry(log_format::kTime, 0, {}, time);
  time_ = time;
}

void LogEncoder::append_resumption(std::span<const log_format::PrefixPredictor> predictors) {
  LogEncoder encoder(pool_);
  encoder.retains_batches_ = true;
  encoder.append_control(log_format::ControlType::kResume,
                         {reinterpret_cast<const uint8_t*>(predictors.data()), predictors.size_bytes()});
  for (const auto& [definition, header] : slice_.track_entries) encoder.add_track(definition, header, {});
  if (time_ != kNoTime) encoder.append_time(time_);
  add_batch_piece();
  std::ranges::move(encoder.take_batch(), std::back_inserter(batch_));
}

LogSlice LogEncoder::finish_slice(int64_t slice) {
  finish_chunk();
  time_ = kNoTime;
  rtp_count_ = 0;
  slice_.slice = slice;
  return std::exchange(slice_, {});
}

std::vector<SharedBytes> LogEncoder::take_batch() {
  retains_batches_ = true;
  add_batch_piece();
  return std::exchange(batch_, {});
}

void LogEncoder::start_chunk(size_t minimum_size) {
  finish_chunk();
  const bool is_pooled = slice_.byte_count >= kSmallSliceSize && minimum_size <= BufferPool::kChunkSize;
  chunk_ =
      is_pooled ? pool_.allocate_chunk() : allocate_unpooled_buffer(std::max(minimum_size, kSmallChunkSize));
  batch_start_ = cursor_ = chunk_.view.data();
  limit_ = cursor_ + chunk_.view.size();
}

void LogEncoder::finish_chunk() {
  if (!cursor_) return;
  add_batch_piece();
  slice_.chunks.push_back(chunk_.share_range(0, cursor_ - chunk_.view.data()));
  slice_.byte_count += slice_.chunks.back().size();
  chunk_ = {};
  batch_start_ = cursor_ = limit_ = nullptr;
}

void LogEncoder::add_batch_piece() {
  if (!retains_batches_ || batch_start_ == cursor_) return;
  batch_.push_back(chunk_.share_range(batch_start_ - chunk_.view.data(), cursor_ - batch_start_));
  batch_start_ = cursor_;
}

}  // namespace callcap
