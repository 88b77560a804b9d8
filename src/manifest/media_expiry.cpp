#include "manifest/media_expiry.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "findings/stream_records.h"
#include "fragment/fragment.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

using Content = pb::BlockLocation::Content;

// Records do not tell which tracks with an odd key hold media, so every node of a reduced slice gets a gap.
std::vector<pb::ManifestGap> list_expiry_gaps(const pb::Manifest& manifest) {
  const std::map<int64_t, Content> slices = list_reduced_slices(manifest);
  std::vector<pb::ManifestGap> gaps;
  std::map<std::pair<std::string_view, Content>, size_t> gap_indexes;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    const auto slice = slices.find(fragment.slice());
    if (slice == slices.end()) {
      gap_indexes.clear();
      continue;
    }
    const auto [entry, is_new] = gap_indexes.try_emplace({record.node(), slice->second}, gaps.size());
    if (is_new) {
      const bool has_headers = slice->second == pb::BlockLocation::RTP_HEADERS;
      pb::ManifestGap& gap = gaps.emplace_back();
      gap.set_node(record.node());
      gap.mutable_range()->set_start(kMaxTimestamp);
      gap.set_reason(
          get_gap_reason_name(has_headers ? GapReason::kPayloadExpired : GapReason::kMediaExpired));
      gap.set_message(has_headers
                          ? "media payloads are past their retention; signaling and RTP headers remain"
                          : "media packets are past their retention; signaling remains");
    }
    pb::TimeRange& range = *gaps[entry->second].mutable_range();
    const Timestamp slice_start = get_slice_start(fragment.slice());
    range.set_start(std::min(range.start(), slice_start + fragment.first_packet_offset()));
    range.set_end(std::max(range.end(), slice_start + fragment.last_packet_offset() + 1));
  }
  return gaps;
}

}  // namespace

void skip_expired_blocks(pb::Manifest& manifest, const std::function<Timestamp(Duration)>& get_horizon) {
  for (pb::Record& record : *manifest.mutable_fragments()) {
    pb::FragmentRecord& fragment = *record.mutable_fragment();
    // The chunks outlive this time, because their retention starts at the segment's write deadline.
    while (fragment.location().has_successor() &&
           get_slice_start(fragment.slice() + 1) <=
               get_horizon(fragment.location().retention_seconds() * kSecond)) {
      pb::BlockLocation successor = fragment.location().successor();
      *fragment.mutable_location() = std::move(successor);
    }
  }
}

std::map<int64_t, Content> list_reduced_slices(const pb::Manifest& manifest) {
  std::map<int64_t, Content> slices;
  for (const pb::Record& record : manifest.fragments()) {
    const Content content = record.fragment().location().content();
    if (content == pb::BlockLocation::COMPLETE) continue;
    Content& least_content = slices[record.fragment().slice()];
    least_content = std::max(least_content, content);
  }
  return slices;
}

void remove_media_tracks(pb::Manifest& manifest, Content content) {
  const std::map<int64_t, Content> slices = list_reduced_slices(manifest);
  const auto is_reduced = [&](const pb::Record& record) {
    const auto slice = slices.find(record.fragment().slice());
    return slice != slices.end() && slice->second >= content;
  };
  const uint64_t removed_count = count_media_packets(manifest, is_reduced);
  manifest.set_packet_count(manifest.packet_count() - std::min(manifest.packet_count(), removed_count));
  for (pb::Record& record : *manifest.mutable_fragments()) {
    if (!is_reduced(record)) continue;
    pb::FragmentRecord& fragment = *record.mutable_fragment();
    for (int index = std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
         index-- > 0;) {
      if (fragment.track_keys(index) % 2 != 0) continue;
      fragment.mutable_track_keys()->erase(fragment.track_keys().begin() + index);
      fragment.mutable_track_packet_counts()->erase(fragment.track_packet_counts().begin() + index);
    }
  }
}

void report_expired_media(pb::Manifest& manifest) {
  const std::vector<pb::ManifestGap> expiry_gaps = list_expiry_gaps(manifest);
  if (expiry_gaps.empty()) return;
  remove_media_tracks(manifest, pb::BlockLocation::SIGNALING);
  uint64_t hash = hash_text(manifest.revision());
  for (const pb::ManifestGap& gap : expiry_gaps) hash = hash_text(gap.SerializeAsString(), hash);
  manifest.set_revision(fmt::format("{:016x}", hash));
  auto& gaps = *manifest.mutable_gaps();
  gaps.Add(expiry_gaps.begin(), expiry_gaps.end());
  std::stable_sort(gaps.begin(), gaps.end(), [](const pb::ManifestGap& left, const pb::ManifestGap& right) {
    return left.range().start() < right.range().start();
  });
}

}  // namespace callcap
