#include "codec/track_payloads.h"

namespace callcap::codec {
namespace {

// `runs` has one index per element of `records`. Removes the elements whose index is not new.
void keep_new_records(const IndexRuns& runs, std::vector<const PacketRecord*>& records) {
  size_t count = 0;
  size_t start = 0;
  for (const IndexRun& run : runs) {
    for (size_t index = 0; run.is_new && index < run.size; ++index) records[count++] = records[start + index];
    start += run.size;
  }
  records.resize(count);
}

}  // namespace

std::vector<const PacketRecord*> TrackPayloads::list_records() const {
  std::vector<const PacketRecord*> records(track->packets.size());
  for (size_t index = 0; index < records.size(); ++index) records[index] = &track->packets[index];
  keep_new_records(matches->packets, records);
  keep_new_records(matches->payloads, records);
  return records;
}

absl::InlinedVector<TrackPayloads, 8> list_track_payloads(std::span<const Fragment> fragments,
                                                          BlockMatches& matches) {
  absl::InlinedVector<TrackPayloads, 8> result;
  const TrackMatches* track_matches = matches.tracks.data();
  uint32_t first_index = 0;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) {
      const size_t count = count_new_indexes(track_matches->payloads);
      if (count > 0 && !track.header.empty()) {
        result.push_back(
            {&track, track_matches, first_index, std::span(matches.payloads).subspan(first_index, count)});
      }
      first_index += count;
      ++track_matches;
    }
  }
  return result;
}

}  // namespace callcap::codec
