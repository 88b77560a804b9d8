#include "correlate/matched_byte_counter.h"

namespace callcap {

void MatchedByteCounter::count_tracks(std::span<const LogTrack> tracks) {
  const auto [entry, is_new_slice] = byte_counts_.insert_or_assign(get_slice(state_.now), 0);
  if (is_new_slice) {
    matched_tracks_.clear();
    classified_track_count_ = 0;
    previous_peak_byte_count_ = std::exchange(peak_byte_count_, 0);
  }
  for (; classified_track_count_ < tracks.size(); ++classified_track_count_) {
    const Stream* stream = state_.streams.find_stream(tracks[classified_track_count_].stream);
    if (!stream || filters_.is_matched(stream->key)) matched_tracks_.push_back(classified_track_count_);
  }
  for (const uint32_t index : matched_tracks_)
    entry->second += tracks[index].payload_size + tracks[index].packet_count * log_format::kMaxRtpEntrySize;
  peak_byte_count_ = std::max(peak_byte_count_, get_byte_count());
}

void MatchedByteCounter::remove_cut_slices(const SliceCutter& cutter) {
  std::erase_if(byte_counts_, [&](const auto& entry) {
    return entry.first != get_slice(state_.now) && !cutter.has_slice(entry.first);
  });
  const size_t byte_count = get_byte_count();
  reserved_byte_count_ = std::max(get_peak_byte_count(), byte_count) - byte_count;
}

size_t MatchedByteCounter::get_byte_count() const {
  size_t total = 0;
  for (const auto& [slice, byte_count] : byte_counts_) total += byte_count;
  return total;
}

}  // namespace callcap
