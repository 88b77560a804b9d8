#include "manifest/media_expiry.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "findings/stream_records.h"
#include "fragment/fragment.h"
#include "manifest/gap_list.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

using Content = pb::BlockLocation::Content;

std::string describe_omission(const pb::NotRecorded& note) {
  const char* omitted = note.content() == pb::BlockLocation::SIGNALING ? "media packets" : "media payloads";
  const char* cause = note.cause() == pb::NotRecorded::PAUSE ? "the recording was paused under rule"
                      : note.cause() == pb::NotRecorded::DOUBT
                          ? "the node could not tell what is demanded by a rule such as"
                          : "they are excluded by rule";
  return fmt::format("{} and DTMF digits were not recorded: {} {:016x}", omitted, cause, note.rule_id());
}

// Returns the reason and the message for a slice with `content`. `note` is that of a rule which has reduced
// it.
std::pair<GapReason, std::string> describe_reduction(Content content, const pb::NotRecorded* note) {
  if (note) return {GapReason::kNotRecorded, describe_omission(*note)};
  if (content == pb::BlockLocation::RTP_HEADERS)
    return {GapReason::kPayloadExpired,
            "media payloads are past their retention; signaling and RTP headers remain"};
  return {GapReason::kMediaExpired, "media packets are past their retention; signaling remains"};
}

// Removes the packets that a complete block has without their payloads, and returns their gaps.
std::vector<pb::ManifestGap> omit_unrecorded_packets(pb::Manifest& manifest) {
  const std::map<int64_t, Content> slices = list_reduced_slices(manifest);
  std::map<std::pair<std::string, std::string>, RangeSet> ranges;  // By node and message.
  for (pb::Record& record : *manifest.mutable_fragments()) {
    pb::FragmentRecord& fragment = *record.mutable_fragment();
    const pb::NotRecorded& note = fragment.not_recorded();
    const bool is_reduced = slices.contains(fragment.slice());
    if (!fragment.has_not_recorded() || (is_reduced && note.cause() != pb::NotRecorded::PAUSE)) continue;
    for (const pb::TimeRange& range : note.ranges())
      ranges[{record.node(), describe_omission(note)}].add_range(from_proto(range));
    if (is_reduced) continue;
    for (const uint32_t key : fragment.track_keys()) {
      RangeSet indexes = get_packet_indexes(note.runs(), key);
      indexes.remove_ranges(get_packet_indexes(fragment.omitted_runs(), key));
      for (const auto& [start, end] : indexes.get_ranges())
        manifest.set_packet_count(manifest.packet_count() -
                                  std::min<uint64_t>(manifest.packet_count(), end - start));
    }
    fragment.mutable_omitted_runs()->MergeFrom(note.runs());
  }
  std::vector<pb::ManifestGap> gaps;
  for (const auto& [key, times] : ranges)
    append_gaps(gaps, key.first, times, get_gap_reason_name(GapReason::kNotRecorded), key.second);
  return gaps;
}

// Records do not tell which tracks with an odd key hold media, so every node of a reduced slice gets a gap.
std::vector<pb::ManifestGap> list_expiry_gaps(const pb::Manifest& manifest) {
  const std::map<int64_t, Content> slices = list_reduced_slices(manifest);
  std::vector<pb::ManifestGap> gaps;
  std::map<int64_t, const pb::NotRecorded*> notes;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    if (const auto slice = slices.find(fragment.slice());
        slice != slices.end() && slice->second == fragment.not_recorded().content())
      notes[slice->first] = &fragment.not_recorded();
  }
  std::map<std::pair<std::string_view, std::string>, size_t> gap_indexes;  // By node and message.
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    const auto slice = slices.find(fragment.slice());
    if (slice == slices.end()) {
      gap_indexes.clear();
      continue;
    }
    const auto [reason, message] = describe_reduction(slice->second, notes[slice->first]);
    const auto [entry, is_new] = gap_indexes.try_emplace({record.node(), message}, gaps.size());
    if (is_new) {
      pb::ManifestGap& gap = gaps.emplace_back();
      gap.set_node(record.node());
      gap.mutable_range()->set_start(kMaxTimestamp);
      gap.set_reason(get_gap_reason_name(reason));
      gap.set_message(message);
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
  std::vector<pb::ManifestGap> expiry_gaps = list_expiry_gaps(manifest);
  std::ranges::move(omit_unrecorded_packets(manifest), std::back_inserter(expiry_gaps));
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
