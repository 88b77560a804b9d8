#include "manifest/kept_call.h"

#include <map>

#include "fragment/fragment.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Slice, node, leg, incarnation and track key.
using PacketIndexes = std::map<std::tuple<int64_t, std::string_view, LegId, uint64_t, uint32_t>, RangeSet>;

void add_tracks(const pb::Record& record, PacketIndexes& tracks) {
  const pb::FragmentRecord& fragment = record.fragment();
  for (int index = 0; index < std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
       ++index) {
    const uint32_t key = fragment.track_keys(index);
    // The key of a media track is even and identifies it in any leg, unless its packets are an unknown part.
    RangeSet indexes = get_packet_indexes(fragment.partial_runs(), key);
    const bool is_unknown_part = indexes.is_empty() && std::ranges::count(fragment.partial_track_keys(), key);
    const bool is_indexed_media = key % 2 == 0 && !is_unknown_part;
    const uint32_t whole_key = is_indexed_media ? key % kTrackKeysPerCall : key;
    const LegId leg = is_indexed_media ? LegId{} : from_proto(record.leg());
    if (indexes.is_empty()) indexes.add_range({0, fragment.track_packet_counts(index)});
    tracks[{fragment.slice(), record.node(), leg, fragment.incarnation(), whole_key}].add_ranges(indexes);
  }
}

pb::Record make_expiry_gap(const pb::Record& record) {
  const pb::FragmentRecord& fragment = record.fragment();
  const Timestamp slice_start = get_slice_start(fragment.slice());
  pb::Record result = make_record(from_proto(record.leg()), record.node(), record.time());
  pb::GapRecord& gap = *result.mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{slice_start + fragment.first_packet_offset(),
                                            slice_start + fragment.last_packet_offset() + 1});
  gap.set_reason(get_gap_reason_name(GapReason::kExpired));
  gap.set_message("these packets arrived after the call was kept, and were not copied within the retention");
  return result;
}

// A leg that is linked after the retention has lost the records of the nodes that published them in time.
std::vector<pb::Record> make_expired_hop_gaps(const Call& call, const CallLeg& leg) {
  Timestamp end = leg.start;
  std::set<std::string_view> nodes;
  for (const pb::Record* record : leg.records) {
    if (record->has_leg_state() || record->has_shed()) nodes.insert(record->node());
    if (record->has_leg_state()) end = std::max(end, record->time());
  }
  std::vector<pb::Record> gaps;
  if (&leg == &call.get_root()) return gaps;
  for (const pb::Record* record : leg.records) {
    const pb::ExpectationRecord& hop = record->expectation();
    if (!hop.sees_sip() || !hop.alternative_nodes().empty() || !nodes.insert(hop.expected_node()).second)
      continue;
    pb::GapRecord& gap =
        *gaps.emplace_back(make_record(leg.id, hop.expected_node(), record->time())).mutable_gap();
    *gap.mutable_range() = to_proto(TimeRange{hop.range().start() - kSecond, end + kTailDuration});
    gap.set_reason(get_gap_reason_name(GapReason::kExpired));
    gap.set_message("this node's part of a leg had expired when the leg was linked to the kept call");
  }
  return gaps;
}

// Returns the fragment records with packets that no kept fragment has or, without `by_kept`, no other one.
std::set<const pb::Record*> find_uncovered_fragments(const Call& call, bool by_kept) {
  const std::vector<const pb::Record*> fragments = call.get_records(pb::Record::kFragment);
  PacketIndexes covered_tracks;
  for (const pb::Record* record : fragments) {
    if (record->fragment().is_kept() == by_kept) add_tracks(*record, covered_tracks);
  }
  std::set<const pb::Record*> uncovered_fragments;
  for (const pb::Record* record : fragments) {
    PacketIndexes tracks;
    add_tracks(*record, tracks);
    for (auto& [id, indexes] : tracks) indexes.remove_ranges(covered_tracks[id]);
    if (std::ranges::any_of(tracks, [](const auto& track) { return !track.second.is_empty(); }))
      uncovered_fragments.insert(record);
  }
  return uncovered_fragments;
}

}  // namespace

void set_keep_state(const Call& call, pb::Manifest& manifest) {
  std::map<pb::KeepRecord::Reason, std::pair<uint32_t, bool>> latest;  // The version, and whether it keeps.
  for (const pb::Record* record : call.get_records(pb::Record::kKeep)) {
    const pb::KeepRecord& keep = record->keep();
    latest[keep.reason()] = std::max(latest[keep.reason()], {keep.version(), !keep.is_release()});
  }
  if (latest.empty()) return;
  // The legs with the reason can have been lost, or have become another call.
  const bool lacks_reason = latest.size() == latest.count(pb::KeepRecord::CARRIED);
  pb::Manifest::KeepState& state = *manifest.mutable_keep_state();
  state.set_is_kept_directly(lacks_reason || latest[pb::KeepRecord::DIRECT].second);
  state.set_is_held(latest[pb::KeepRecord::HOLD].second);
  state.set_version(std::max(latest[pb::KeepRecord::DIRECT].first, latest[pb::KeepRecord::HOLD].first));
  manifest.set_is_kept(state.is_kept_directly() || state.is_held());
}

std::set<const pb::Record*> find_unkept_fragments(const Call& call) {
  return find_uncovered_fragments(call, /*by_kept=*/true);
}

void remove_released_copies(Call& call) {
  pb::Manifest state;
  set_keep_state(call, state);
  if (!state.has_keep_state() || state.is_kept()) return;
  const std::set<const pb::Record*> needed_copies = find_uncovered_fragments(call, /*by_kept=*/false);
  for (CallLeg& leg : call.legs) {
    std::erase_if(leg.records, [&](const pb::Record* record) {
      return record->fragment().is_kept() && !needed_copies.contains(record);
    });
  }
}

void expire_unkept_fragments(Call& call, google::protobuf::Arena& arena) {
  const std::set<const pb::Record*> unkept_fragments = find_unkept_fragments(call);
  for (CallLeg& leg : call.legs) {
    for (const pb::Record*& record : leg.records) {
      if (unkept_fragments.contains(record))
        record = &(*google::protobuf::Arena::CreateMessage<pb::Record>(&arena) = make_expiry_gap(*record));
    }
    for (pb::Record& gap : make_expired_hop_gaps(call, leg))
      leg.records.push_back(&(*google::protobuf::Arena::CreateMessage<pb::Record>(&arena) = std::move(gap)));
  }
}

void expire_restored_fragments(Call& call, google::protobuf::Arena& arena) {
  std::optional<std::set<const pb::Record*>> unkept_fragments;
  for (CallLeg& leg : call.legs) {
    for (const pb::Record*& record : leg.records) {
      if (record->restored_horizon() == 0) continue;
      if (!unkept_fragments) unkept_fragments = find_unkept_fragments(call);
      if (!unkept_fragments->contains(record)) continue;
      pb::Record& gap = *google::protobuf::Arena::CreateMessage<pb::Record>(&arena) =
          make_expiry_gap(*record);
      gap.mutable_gap()->set_message("these packets had expired in the index whose backup was restored");
      record = &gap;
    }
  }
}

}  // namespace callcap
