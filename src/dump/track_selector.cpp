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
  uint32_t variant = 0;  // As get_track_variant.

  auto operator<=>(const TrackId&) const = default;
};

struct ListedTrack {
  const Fragment* fragment = nullptr;
  const Track* track = nullptr;
  uint32_t packet_count = 0;  // The listed prefix of track->packets.
  RangeSet omitted_indexes;
};

using TrackMap = absl::btree_map<TrackId, ListedTrack>;

void list_tracks(const pb::Record& record, TrackMap& tracks) {
  const pb::FragmentRecord& fragment = record.fragment();
  const int track_count = std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
  const LegId leg = from_proto(fragment.has_withheld_stream() ? fragment.withheld_stream() : record.leg());
  for (int index = 0; index < track_count; ++index) {
    ListedTrack& listed = tracks[{record.node(), leg, fragment.incarnation(), fragment.track_keys(index),
                                  get_track_variant(fragment, index)}];
    listed.packet_count = std::max(listed.packet_count, fragment.track_packet_counts(index));
    if (!fragment.omitted_runs().empty())
      listed.omitted_indexes.add_ranges(
          get_packet_indexes(fragment.omitted_runs(), fragment.track_keys(index)));
  }
}

// Prefers the listed version of a track to a longer one that a later revision may list. Of two equally long
// versions, the whole one ends first.
std::pair<size_t, int64_t> get_mismatch(const Track& track, uint32_t variant) {
  const int64_t end = track.packets.empty() ? 0 : track.packets.back().time_offset;
  return {track.packets.size(), variant == 0 ? end : -end};
}

void resolve_tracks(const Fragment& fragment, TrackMap& tracks) {
  for (const Track& track : fragment.tracks) {
    const auto packet_count = static_cast<uint32_t>(track.packets.size());
    for (const uint32_t variant : {0U, packet_count}) {
      const auto entry = tracks.find({fragment.node, fragment.leg, fragment.incarnation, track.key, variant});
      if (entry == tracks.end() || packet_count < entry->second.packet_count) continue;
      ListedTrack& listed = entry->second;
      if (listed.track && get_mismatch(*listed.track, variant) <= get_mismatch(track, variant)) continue;
      listed.fragment = &fragment;
      listed.track = &track;
    }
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
    const RangeSet indexes = selected.omitted_indexes.get_complement({0, selected.packet_count});
    for (const auto& [start, end] : indexes.get_ranges())
      result.push_back({selected.fragment, selected.track,
                        std::span(selected.track->packets).subspan(start, end - start)});
  }
  return result;
}

Status TrackSelector::check_complete_before(int64_t slice) const {
  if (pending_records_.empty() || pending_records_.begin()->first >= slice) return absl::OkStatus();
  return absl::DataLossError(fmt::format("stored data lacks the slice at {}",
                                         format_time(get_slice_start(pending_records_.begin()->first))));
}

}  // namespace callcap
