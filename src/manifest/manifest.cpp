#include "manifest/manifest.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "findings/findings.h"
#include "fragment/fragment.h"
#include "manifest/gaps.h"
#include "manifest/hidden_traffic.h"
#include "manifest/manifest_id.h"
#include "manifest/merged_calls.h"
#include "manifest/merged_leg.h"
#include "manifest/possible_gaps.h"
#include "manifest/timeouts.h"
#include "manifest/uncertain_tail.h"
#include "manifest/withheld_packets.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

// Slice, node, leg, incarnation, track key and variant.
using TrackId = std::tuple<int64_t, std::string_view, LegId, uint64_t, uint32_t, uint32_t>;

struct TrackSource {
  uint32_t packet_count = 0;
  const pb::Record* record = nullptr;
  std::vector<pb::FragmentRecord::PacketRun> omitted_runs;  // Not included in `packet_count`.

  // Of equal tracks, that whose payloads last longest counts.
  auto get_rank() const {
    const pb::BlockLocation& location = record->fragment().location();
    return std::tuple(packet_count, record->fragment().is_kept(), -location.content(),
                      location.has_successor() ? location.retention_seconds() : UINT32_MAX);
  }
};

TrackId get_track_id(const pb::Record& record, int index) {
  const pb::FragmentRecord& fragment = record.fragment();
  return {fragment.slice(),           record.node(),
          from_proto(record.leg()),   fragment.incarnation(),
          fragment.track_keys(index), get_track_variant(fragment, index)};
}

// `listed` has the indexes, in the whole track, of the packets in the previous copies.
void omit_listed_packets(uint32_t key, TrackSource& copy, RangeSet& listed) {
  const pb::FragmentRecord& fragment = copy.record->fragment();
  const RangeSet indexes = std::ranges::count(fragment.partial_track_keys(), key) > 0
                               ? get_packet_indexes(fragment.partial_runs(), key)
                               : RangeSet({0, copy.packet_count});
  int64_t run_position = 0;
  for (const TimeRange& run : indexes.get_ranges()) {
    const RangeSet overlaps = listed.get_intersection(run);
    for (const auto& [start, end] : overlaps.get_ranges()) {
      pb::FragmentRecord::PacketRun& omitted = copy.omitted_runs.emplace_back();
      omitted.set_track_key(key);
      omitted.set_start_index(run_position + start - run.start);
      omitted.set_end_index(run_position + end - run.start);
      copy.packet_count -= end - start;
    }
    run_position += run.end - run.start;
  }
  listed.add_ranges(indexes);
}

// A takeover decides with less evidence than the node itself, so the two may give the call different packets
// of one media track, and in different legs. Each packet counts once, in the longest copy that has it.
void remove_repeated_packets(std::map<TrackId, TrackSource>& tracks) {
  struct Copy {
    TrackId whole_track;
    uint32_t key;
    TrackSource* source;
  };
  std::vector<Copy> copies;
  for (auto& [id, source] : tracks) {
    const auto& [slice, node, leg, incarnation, key, variant] = id;
    if (key % 2 == 0)
      copies.push_back({{slice, node, LegId{}, incarnation, key % kTrackKeysPerCall, 0}, key, &source});
  }
  std::ranges::stable_sort(copies, [](const Copy& left, const Copy& right) {
    if (left.whole_track != right.whole_track) return left.whole_track < right.whole_track;
    return left.source->get_rank() > right.source->get_rank();
  });
  for (auto copy = copies.begin(); copy != copies.end();) {
    RangeSet listed;
    for (const auto first = copy; copy != copies.end() && copy->whole_track == first->whole_track; ++copy)
      omit_listed_packets(copy->key, *copy->source, listed);
  }
  std::erase_if(tracks, [](const auto& track) { return track.second.packet_count == 0; });
}

// Returns `record` without the tracks that were removed from its leg.
pb::Record copy_selected_tracks(const pb::Record& record, const std::map<TrackId, TrackSource>& tracks) {
  pb::Record copy = record;
  pb::FragmentRecord& fragment = *copy.mutable_fragment();
  fragment.clear_omitted_runs();  // A kept record comes from an earlier manifest.
  for (int index = std::min(fragment.track_keys_size(), fragment.track_packet_counts_size()); index-- > 0;) {
    // A dump merges the versions of a track only if they are stored under one leg.
    const auto selected = tracks.find(get_track_id(record, index));
    if (selected != tracks.end() && selected->second.record == &record)
      fragment.mutable_omitted_runs()->Add(selected->second.omitted_runs.begin(),
                                           selected->second.omitted_runs.end());
    if (selected != tracks.end() &&
        selected->second.record->fragment().has_withheld_stream() == fragment.has_withheld_stream())
      continue;
    fragment.mutable_track_keys()->erase(fragment.track_keys().begin() + index);
    fragment.mutable_track_packet_counts()->erase(fragment.track_packet_counts().begin() + index);
  }
  return copy;
}

std::map<TrackId, TrackSource> select_tracks(const Call& call) {
  std::map<TrackId, TrackSource> tracks;
  bool may_repeat_packets = call.legs.size() > 1;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment)) {
    const pb::FragmentRecord& fragment = record->fragment();
    may_repeat_packets |= !fragment.partial_runs().empty();
    const int track_count = std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
    for (int index = 0; index < track_count; ++index) {
      const TrackSource candidate{fragment.track_packet_counts(index), record};
      TrackSource& source = tracks[get_track_id(*record, index)];
      if (!source.record || candidate.get_rank() > source.get_rank()) source = candidate;
    }
  }
  if (may_repeat_packets) remove_repeated_packets(tracks);
  return tracks;
}

std::string compute_revision(const pb::Manifest& manifest, const std::map<TrackId, TrackSource>& tracks) {
  uint64_t hash = hash_text(manifest.id());
  for (const pb::ManifestLeg& leg : manifest.legs()) hash = hash_text(leg.state().call_id(), hash);
  for (const pb::ManifestGap& gap : manifest.gaps()) hash = hash_text(gap.SerializeAsString(), hash);
  for (const auto& [id, source] : tracks) {
    const auto& [slice, node, leg, incarnation, key, variant] = id;
    hash = hash_text(node, hash);
    for (const uint64_t value : {static_cast<uint64_t>(slice), leg.tag_hash, incarnation,
                                 uint64_t{key} << 32 | source.packet_count}) {
      hash = hash_integer(value, hash);
    }
  }
  return fmt::format("{:016x}", hash);
}

// A recovered log can publish a stream again with a longer range. The longest counts.
void add_streams(const Call& call, pb::Manifest& manifest) {
  const auto get_identity = [](const pb::Record* record) {
    const pb::StreamRecord& stream = record->stream();
    return std::tuple_cat(std::tuple(stream.range().start(), stream.direction(), stream.ssrc()),
                          std::tie(record->node(), stream.interface(), stream.source(), stream.destination(),
                                   stream.protocol()));
  };
  std::vector<const pb::Record*> streams = call.get_records(pb::Record::kStream);
  std::ranges::sort(streams, {}, [&](const pb::Record* record) {
    return std::pair(get_identity(record), ~record->stream().packet_count());
  });
  streams.erase(std::ranges::unique(streams, {}, get_identity).begin(), streams.end());
  for (const pb::Record* record : streams) *manifest.add_streams() = *record;
}

// If a node missed the final message, the manifest's end includes the media that trailed that message.
Timestamp find_signaled_end(const pb::Manifest& manifest) {
  Timestamp end = 0;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (leg.state().end_reason() == manifest.end_reason()) end = std::max(end, leg.state().end());
  }
  return end != 0 ? end : manifest.end();
}

// A node reports a foreign stream from the bindings that it has. If signaling is late or lost, it can take
// one call's legs or attempts for several calls, or the port's next call for a stream that disturbs this one.
bool is_unproven_foreign_stream(const pb::Record& record, const pb::Manifest& manifest,
                                Timestamp signaled_end) {
  const pb::EventRecord& event = record.event();
  // An event has no SSRC, so the time of its first or last packet identifies its stream.
  const auto is_same_stream = [&](const pb::Record& own) {
    const pb::StreamRecord& stream = own.stream();
    return own.node() == record.node() && stream.source() == event.source() &&
           stream.destination() == event.destination() &&
           (stream.range().start() == event.range().start() || stream.range().end() == event.range().end());
  };
  return event.packet_count() == 0 || event.range().start() >= signaled_end ||
         std::ranges::any_of(manifest.streams(), is_same_stream);
}

// True if a signaling outage before `time` can hide the call's BYE, and no later message shows the call.
bool may_have_ended_unseen(const pb::Manifest& manifest, Timestamp time) {
  Timestamp last_message_time = 0;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    const pb::LegRecord& state = leg.state();
    last_message_time = std::max({last_message_time, state.last_sdp_time(), state.end()});
  }
  return last_message_time < time && std::ranges::any_of(
                                         manifest.gaps(),
                                         [&](const pb::ManifestGap& gap) {
                                           return has_reason(gap, GapReason::kSignalingOutage) &&
                                                  from_proto(gap.range()).overlaps({last_message_time, time});
                                         });
}

// If signaling is late or lost, the sender that a node reports a wrong latch onto can be a party of this
// call.
bool is_latch_onto_own_sender(const pb::Record& record, const pb::Manifest& manifest) {
  const pb::EventRecord& event = record.event();
  return std::ranges::any_of(manifest.streams(), [&](const pb::Record& own) {
    const pb::StreamRecord& stream = own.stream();
    return own.node() == record.node() && stream.protocol() == "rtp" &&
           stream.source() == event.destination() && stream.destination() == event.source() &&
           from_proto(stream.range()).overlaps(from_proto(event.range()));
  });
}

// Needs the end, gaps and streams of `manifest`.
void add_events(const Call& call, pb::Manifest& manifest) {
  // After an outage during the setup, what a node takes for another call can be an unlinked leg of this one.
  const bool may_lack_leg = std::ranges::any_of(manifest.gaps(), [&](const pb::ManifestGap& gap) {
    return has_reason(gap, GapReason::kSignalingOutage) && gap.range().start() <= call.get_start();
  });
  const Timestamp signaled_end = find_signaled_end(manifest);
  for (const pb::Record* record : call.get_records(pb::Record::kEvent)) {
    if (is_undecoded_traffic_event(*record)) continue;
    const std::string& kind = record->event().kind();
    if (kind.starts_with("foreign_stream") &&
        (may_lack_leg || may_have_ended_unseen(manifest, record->event().range().start()) ||
         is_unproven_foreign_stream(*record, manifest, signaled_end)))
      continue;
    if (kind == "wrong_latch" && (may_lack_leg || is_latch_onto_own_sender(*record, manifest))) continue;
    *manifest.add_events() = *record;
  }
}

void add_related_calls(const Call& call, pb::Manifest& manifest) {
  std::set<LegId> listed;
  for (const CallLeg& leg : call.legs) listed.insert(leg.id);
  const std::set<uint64_t> resolved_keys = call.find_resolved_gap_keys();
  for (const pb::Record* record : call.get_records(pb::Record::kLink)) {
    if (is_internal_link(record->link())) continue;
    if (resolved_keys.contains(record->link().gap_key())) continue;
    if (!listed.insert(from_proto(record->link().other())).second) continue;
    pb::LinkRecord& related = *manifest.add_related_calls();
    related = record->link();
    related.set_relation(pb::LinkRecord::RELATED);
    // Only another node knew the Call-ID. A lookup accepts this id in its place.
    if (related.other_call_id().empty())
      related.set_other_call_id(format_manifest_id({record->time(), from_proto(related.other())}));
  }
  for (const CallLeg& leg : call.legs) {
    if ((!leg.undecided_start && !leg.has_undecided_successor && !leg.may_continue_deleted_call &&
         !leg.shares_dialog) ||
        call.has_other_use(leg))
      continue;
    pb::LinkRecord& related = *manifest.add_related_calls();
    related.set_relation(pb::LinkRecord::RELATED);
    *related.mutable_other() = to_proto(leg.id);
    related.set_other_call_id(leg.call_id);
    related.set_evidence(kSameIdentifiersEvidence);
  }
}

// A node that missed the setup knows the root leg only from a later message, such as the BYE.
Timestamp find_call_start(const Call& call) {
  const CallLeg& root = call.get_root();
  const auto has_seen_invite = [](const pb::Record* record) {
    return !record->leg_state().is_start_missed();
  };
  if (std::ranges::any_of(root.states, has_seen_invite)) return root.start;
  std::set<Timestamp> sealed_starts;
  for (const pb::Record* record : root.records) {
    if (record->seal().has_search_entry()) sealed_starts.insert(record->seal().search_entry().call_start());
  }
  if (sealed_starts == std::set{root.start}) return root.start;
  const auto refusal = std::ranges::find_if(root.records, &pb::Record::has_shed);
  if (refusal != root.records.end()) return std::min(root.start, (*refusal)->time());
  // A gap can precede the call, so a relay's control session is better evidence.
  const auto session = std::ranges::find_if(
      root.records, [](const pb::Record* record) { return !record->expectation().call_id().empty(); });
  Timestamp start = (session == root.records.end() ? root.records.front() : *session)->time();
  for (const CallLeg& leg : call.legs) {
    if (!leg.states.empty()) start = std::min(start, leg.start);
  }
  return std::max(root.scope.start, start);
}

pb::Manifest describe_call(const Call& call, const CallEnd& end) {
  pb::Manifest manifest;
  manifest.set_start(find_call_start(call));
  manifest.set_id(format_manifest_id({manifest.start(), call.get_root().id}));
  if (!end.is_open) {
    manifest.set_end(end.time);
    manifest.set_end_reason(end.reason);
  }
  for (const CallLeg& leg : call.legs) {
    pb::LegRecord& state = *(*manifest.add_legs() = merge_leg(call, leg)).mutable_state();
    // A node that missed the BYE takes its retransmission for the end.
    if (!end.is_open && state.end() > end.time && state.end_reason() == end.reason)
      state.set_end(std::max(state.start(), end.time));
  }
  add_related_calls(call, manifest);
  return manifest;
}

// Needs the gaps of `manifest`.
void add_fragments(const Call& call, pb::Manifest& manifest) {
  const std::map<TrackId, TrackSource> tracks = select_tracks(call);
  std::set<const pb::Record*> listed;
  for (const auto& [id, source] : tracks) {
    manifest.set_packet_count(manifest.packet_count() + source.packet_count);
    if (listed.insert(source.record).second)
      *manifest.add_fragments() = copy_selected_tracks(*source.record, tracks);
  }
  manifest.set_revision(compute_revision(manifest, tracks));
}

// A node that missed the end of a call keeps expecting the later owners of its addresses.
Call remove_late_expectations(Call call, const CallEnd& end) {
  for (CallLeg& leg : call.legs) {
    std::erase_if(leg.records, [&](const pb::Record* record) {
      return record->expectation().range().start() >= end.time + kTailDuration && !end.is_open;
    });
  }
  return call;
}

void trace_records(const Call& call) {
  if (!spdlog::should_log(spdlog::level::trace)) return;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.records)
      spdlog::trace("record of {}: {}", call.get_root().call_id, record->ShortDebugString());
  }
}

pb::Manifest build_sealed_manifest(const Call& call, const CallEnd& end, const CoverageTable& coverage,
                                   std::vector<pb::ManifestGap> gaps, Timestamp sealed_at) {
  trace_records(call);
  pb::Manifest manifest = describe_call(call, end);
  manifest.set_state(pb::Manifest::SEALED);
  manifest.set_sealed_at(sealed_at);
  manifest.set_end(end.time);
  manifest.set_end_reason(end.reason);
  manifest.set_is_end_confirmed(is_end_confirmed(call, end, !gaps.empty()));
  for (pb::ManifestGap& gap : gaps) *manifest.add_gaps() = std::move(gap);
  add_unread_tls_gaps(call, manifest);
  manifest.set_may_include_other_call(may_include_other_call(call, manifest, end.time));
  add_shared_ssrcs(call, manifest);
  add_streams(call, manifest);
  add_events(call, manifest);
  add_fragments(call, manifest);

  for (const std::string& node : call.get_nodes()) {
    if (const auto offset =
            CallCoverage(coverage, node, kMaxTimestamp, 0).get_clock_offset(call.get_start())) {
      pb::ClockOffset& entry = *manifest.add_clock_offsets();
      entry.set_node(node);
      entry.set_offset(*offset);
    }
  }
  add_findings(manifest);
  return manifest;
}

}  // namespace

Timestamp find_seal_time(const Call& call) {
  Timestamp time = kMaxTimestamp;
  for (const pb::Record* record : call.get_records(pb::Record::kSeal)) {
    if (!record->seal().is_shed()) time = std::min(time, record->seal().sealed_at());
  }
  return time == kMaxTimestamp ? 0 : time;
}

pb::Manifest build_manifest(const Call& call, const CallEnd& end, const CoverageTable& coverage,
                            Timestamp sealed_at, Timestamp now) {
  if (sealed_at != 0) {
    const CallEnd sealed_end = limit_open_end(call, end, sealed_at);
    const Call sealed_call = remove_late_expectations(call, sealed_end);
    std::vector<pb::ManifestGap> gaps = find_live_gaps(sealed_call, sealed_end, coverage);
    adapt_tail_gaps(sealed_call, sealed_end, coverage, sealed_at, gaps);
    return build_sealed_manifest(sealed_call, sealed_end, coverage, std::move(gaps), sealed_at);
  }
  pb::Manifest manifest = describe_call(call, end);
  if (call.is_refused()) {
    manifest.set_state(pb::Manifest::NOT_CAPTURED);
    *manifest.mutable_shed() = *call.find_refusal();
  } else {
    for (pb::ManifestGap& gap : find_provisional_gaps(call, end, coverage, now))
      *manifest.add_gaps() = std::move(gap);
    manifest.set_may_include_other_call(may_include_other_call(call, manifest, end.time));
    add_fragments(call, manifest);
  }
  return manifest;
}

std::vector<pb::Manifest> build_input_manifests(std::span<const pb::Record> records,
                                                const CoverageTable& coverage, TimeRange input_range) {
  std::vector<const pb::Record*> pointers;
  pointers.reserve(records.size());
  for (const pb::Record& record : records) pointers.push_back(&record);
  std::vector<pb::Manifest> manifests;
  for (Call& call : assemble_calls(std::move(pointers))) {
    // A call that was shed for the reuse of its LegId can have fragments with the next call's packets.
    if (call.find_refusal()) {
      for (CallLeg& leg : call.legs) {
        std::erase_if(leg.records, [](const pb::Record* record) {
          return record->has_fragment() || record->has_stream();
        });
      }
    }
    CallEnd end = find_call_end(call, coverage);
    if (end.is_open) end.reason = "end_of_input";
    end.time = std::min(end.time, input_range.end);
    manifests.push_back(build_sealed_manifest(call, end, coverage,
                                              find_input_gaps(call, end, coverage, input_range),
                                              std::min(end.time + kTailDuration, input_range.end)));
  }
  return manifests;
}

}  // namespace callcap
