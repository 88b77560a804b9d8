#include "correlate/matched_byte_counter.h"

#include "base/prefetch_stages.h"

namespace callcap {

void MatchedByteCounter::count_tracks(std::span<const LogTrack> tracks) {
  const auto [entry, is_new_slice] = byte_counts_.insert_or_assign(get_slice(state_.now), 0);
  if (is_new_slice) {
    is_matched_.clear();
    classified_range_ = get_slice_range(entry->first);
    previous_peak_byte_count_ = std::exchange(peak_byte_count_, 0);
  }
  const size_t first_index = is_matched_.size();
  const auto find_stream = [&](size_t index) {
    return state_.streams.find_stream(tracks[first_index + index].stream);
  };
  run_prefetch_stages(
      tracks.size() - first_index,
      [&](size_t index) { state_.streams.prefetch_history(tracks[first_index + index].stream); },
      [&](size_t index) {
        if (const Stream* stream = find_stream(index)) filters_.prefetch_filter(stream->get_local_endpoint());
      },
      [&](size_t index) {
        const Stream* stream = find_stream(index);
        is_matched_.push_back(!stream || filters_.is_captured(stream->get_local_endpoint()) ||
                              filters_.is_captured(stream->get_remote_endpoint()));
      });
  size_t byte_count = 0;
  for (size_t index = 0; index < tracks.size(); ++index) {
    byte_count += is_matched_[index] *
                  (tracks[index].payload_size + tracks[index].packet_count * log_format::kMaxRtpEntrySize);
  }
  entry->second = byte_count;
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
