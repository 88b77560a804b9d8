#include "manifest/media_expiry.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "findings/stream_records.h"
#include "manifest/gap_list.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

using Content = pb::BlockLocation::Content;

bool is_reduced_by_doubt(const pb::FragmentRecord& fragment) {
  return fragment.not_recorded().cause() == pb::NotRecorded::DOUBT &&
         fragment.not_recorded().content() == fragment.location().content();
}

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
  const ReducedFragments reduced(manifest);
  std::map<std::pair<std::string, std::string>, RangeSet> ranges;  // By node and message.
  for (pb::Record& record : *manifest.mutable_fragments()) {
    pb::FragmentRecord& fragment = *record.mutable_fragment();
    const pb::NotRecorded& note = fragment.not_recorded();
    const bool is_reduced = reduced.get_content(record) != pb::BlockLocation::COMPLETE;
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
  const ReducedFragments reduced(manifest);
  std::vector<pb::ManifestGap> gaps;
  std::map<int64_t, const pb::NotRecorded*> notes;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    const Content content = fragment.not_recorded().content();
    if (content != pb::BlockLocation::COMPLETE && content == reduced.get_content(record) &&
        (!is_reduced_by_doubt(fragment) || !notes.contains(fragment.slice())))
      notes[fragment.slice()] = &fragment.not_recorded();
  }
  std::map<std::pair<std::string_view, std::string>, size_t> gap_indexes;  // By node and message.
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    const Content content = reduced.get_content(record);
    if (content == pb::BlockLocation::COMPLETE) {
      std::erase_if(gap_indexes, [&](const auto& entry) {
        return entry.first.first == record.node() &&
               gaps[entry.second].range().end() <= get_slice_start(fragment.slice());
      });
      continue;
    }
    const auto [reason, message] = describe_reduction(content, notes[fragment.slice()]);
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

void ReducedFragments::add_call(const pb::Manifest& manifest) {
  std::map<int64_t, Content> slices;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    if (fragment.location().content() == pb::BlockLocation::COMPLETE || is_reduced_by_doubt(fragment) ||
        fragment.has_withheld_stream())
      continue;
    slices[fragment.slice()] = std::max(slices[fragment.slice()], fragment.location().content());
  }
  for (const pb::Record& record : manifest.fragments()) {
    Content content = record.fragment().location().content();
    if (const auto slice = slices.find(record.fragment().slice()); slice != slices.end())
      content = std::max(content, slice->second);
    if (content == pb::BlockLocation::COMPLETE) continue;
    Content& least_content = contents_[make_key(record)];
    least_content = std::max(least_content, content);
  }
}

ReducedFragments::Key ReducedFragments::make_key(const pb::Record& record) {
  const pb::FragmentRecord& fragment = record.fragment();
  return {fragment.slice(), record.node(),
          from_proto(fragment.has_withheld_stream() ? fragment.withheld_stream() : record.leg()),
          fragment.incarnation()};
}

Content ReducedFragments::find_content(const Key& key) const {
  const auto entry = contents_.find(key);
  return entry == contents_.end() ? pb::BlockLocation::COMPLETE : entry->second;
}

Content ReducedFragments::get_content(const pb::Record& record) const {
  return is_empty() ? pb::BlockLocation::COMPLETE : find_content(make_key(record));
}

Content ReducedFragments::get_content(const Fragment& fragment) const {
  return is_empty() ? pb::BlockLocation::COMPLETE
                    : find_content({fragment.slice, fragment.node, fragment.leg, fragment.incarnation});
}

void remove_media_tracks(pb::Manifest& manifest, Content content) {
  const ReducedFragments reduced(manifest);
  const auto is_reduced = [&](const pb::Record& record) { return reduced.get_content(record) >= content; };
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
