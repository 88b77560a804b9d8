#include "dump/track_selector.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

struct TrackId {
  std::string_view node;
  LegId leg;
  uint64_t incarnation = 0;
  uint32_t key = 0;

  auto operator<=>(const TrackId&) const = default;
};

using TrackMap = absl::btree_map<TrackId, SelectedTrack>;

void list_tracks(const pb::Record& record, TrackMap& tracks) {
  const pb::FragmentRecord& fragment = record.fragment();
  const int track_count = std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
  for (int index = 0; index < track_count; ++index) {
    SelectedTrack& listed =
        tracks[{record.node(), from_proto(record.leg()), fragment.incarnation(), fragment.track_keys(index)}];
    listed.packet_count = std::max<size_t>(listed.packet_count, fragment.track_packet_counts(index));
  }
}

void resolve_tracks(const Fragment& fragment, TrackMap& tracks) {
  for (const Track& track : fragment.tracks) {
    const auto listed = tracks.find({fragment.node, fragment.leg, fragment.incarnation, track.key});
    if (listed == tracks.end() || track.packets.size() < listed->second.packet_count) continue;
    // Prefers the listed version of a track to a longer one that a later revision may list.
    if (listed->second.track && listed->second.track->packets.size() <= track.packets.size()) continue;
    listed->second.fragment = &fragment;
    listed->second.track = &track;
  }
}

}  // namespace

RecordsBySlice list_records_by_slice(const pb::Manifest& manifest, bool signaling_only) {
  RecordsBySlice records;
  for (const pb::Record& record : manifest.fragments()) {
    if (!record.fragment().track_keys().empty()) records[record.fragment().slice()].push_back(&record);
  }
  const auto has_signaling = [](const pb::Record* record) {
    return std::ranges::any_of(record->fragment().track_keys(), [](uint32_t key) { return key % 2 != 0; });
  };
  if (signaling_only)
    std::erase_if(records,
                  [&](const auto& entry) { return std::ranges::none_of(entry.second, has_signaling); });
  return records;
}

TrackSelector::TrackSelector(const pb::Manifest& manifest, bool signaling_only)
    : pending_records_(list_records_by_slice(manifest, signaling_only)) {
  absl::btree_set<std::string_view> nodes;
  for (const pb::Record& record : manifest.fragments()) {
    if (!record.fragment().track_keys().empty()) nodes.insert(record.node());
  }
  nodes_.assign(nodes.begin(), nodes.end());
}

StatusOr<std::vector<SelectedTrack>> TrackSelector::select_tracks(std::span<const Fragment> fragments) {
  const int64_t slice = fragments.front().slice;
  RETURN_IF_ERROR(check_complete_before(slice));
  TrackMap tracks;
  if (const auto records = pending_records_.extract(slice)) {
    for (const pb::Record* record : records.mapped()) list_tracks(*record, tracks);
  }
  for (const Fragment& fragment : fragments) {
    if (fragment.slice == slice) resolve_tracks(fragment, tracks);
  }
  std::vector<SelectedTrack> result;
  for (const auto& [id, selected] : tracks) {
    if (!selected.track) {
      return absl::DataLossError(fmt::format("stored data lacks track {} of node {} with {} packets at {}",
                                             id.key, id.node, selected.packet_count,
                                             format_time(get_slice_start(slice))));
    }
    result.push_back(selected);
  }
  return result;
}

Status TrackSelector::check_complete_before(int64_t slice) const {
  if (pending_records_.empty() || pending_records_.begin()->first >= slice) return absl::OkStatus();
  return absl::DataLossError(fmt::format("stored data lacks the slice at {}",
                                         format_time(get_slice_start(pending_records_.begin()->first))));
}

}  // namespace callcap
