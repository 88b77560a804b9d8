#include "manifest/withheld_packets.h"

#include "fragment/fragment.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// By stream and WithheldRange.is_resolved.
using WithheldSlices = std::map<std::pair<LegId, bool>, RangeSet>;

void add_gap_slice(const pb::GapRecord& gap, bool is_resolved, WithheldSlices& slices) {
  slices[{from_proto(gap.withheld_stream()), is_resolved}].add_range(
      get_slice_range(get_slice(gap.range().start())));
}

std::vector<pb::WithheldRange> make_withheld_ranges(const WithheldSlices& slices) {
  std::vector<pb::WithheldRange> result;
  for (const auto& [key, ranges] : slices) {
    for (const TimeRange& range : ranges.get_ranges()) {
      pb::WithheldRange& entry = result.emplace_back();
      *entry.mutable_stream() = to_proto(key.first);
      *entry.mutable_range() = to_proto(range);
      entry.set_is_resolved(key.second);
    }
  }
  return result;
}

}  // namespace

std::vector<LegId> list_claimed_streams(std::span<const pb::Record> records) {
  std::set<uint64_t> resolved_keys;
  for (const pb::Record& record : records) {
    const auto& keys = record.fragment().resolved_gap_keys();
    resolved_keys.insert(keys.begin(), keys.end());
  }
  std::vector<LegId> streams;
  for (const pb::Record& record : records) {
    const pb::GapRecord& gap = record.gap();
    if (gap.claims_withheld() && !resolved_keys.contains(gap.key()))
      streams.push_back(from_proto(gap.withheld_stream()));
  }
  return streams;
}

std::vector<pb::Record> make_claimed_fragments(std::span<const pb::Record* const> records) {
  std::map<uint64_t, const pb::Record*> withheld_by_key;
  for (const pb::Record* record : records) {
    for (const uint64_t key : record->withheld().resolved_gap_keys()) withheld_by_key.emplace(key, record);
  }
  std::vector<pb::Record> fragments;
  for (const pb::Record* record : records) {
    if (!record->gap().claims_withheld()) continue;
    if (const auto entry = withheld_by_key.find(record->gap().key()); entry != withheld_by_key.end())
      fragments.push_back(make_withheld_fragment(*entry->second, from_proto(record->leg()), record->time()));
  }
  return fragments;
}

pb::Record make_withheld_fragment(const pb::Record& withheld, const LegId& leg, Timestamp time) {
  pb::Record record = make_record(leg, withheld.node(), time);
  *record.mutable_fragment() = withheld.withheld();
  *record.mutable_fragment()->mutable_withheld_stream() = withheld.leg();
  return record;
}

std::vector<pb::WithheldRange> list_withheld_ranges(const Call& call) {
  std::vector<const pb::Record*> gaps = call.get_records(pb::Record::kGap);
  std::erase_if(gaps, [](const pb::Record* record) { return !record->gap().has_withheld_stream(); });
  if (gaps.empty()) return {};
  const std::set<uint64_t> resolved_keys = call.find_resolved_gap_keys();
  std::set<uint64_t> own_keys;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment))
    own_keys.insert(record->fragment().resolved_gap_keys().begin(),
                    record->fragment().resolved_gap_keys().end());

  WithheldSlices slices;
  for (const pb::Record* record : gaps) {
    const pb::GapRecord& gap = record->gap();
    const bool is_resolved = resolved_keys.contains(gap.key());
    if (!is_resolved || own_keys.contains(gap.key())) add_gap_slice(gap, is_resolved, slices);
  }
  return make_withheld_ranges(slices);
}

std::vector<pb::WithheldRange> list_referenced_ranges(std::span<const pb::Record* const> records) {
  WithheldSlices slices;
  for (const pb::Record* record : records) {
    if (record->gap().has_withheld_stream()) add_gap_slice(record->gap(), /*is_resolved=*/false, slices);
  }
  return make_withheld_ranges(slices);
}

void add_shared_ssrcs(const Call& call, pb::Manifest& manifest) {
  if (manifest.gaps().empty()) return;
  const std::set<uint64_t> resolved_keys = call.find_resolved_gap_keys();
  for (const pb::Record* record : call.get_records(pb::Record::kGap)) {
    const pb::GapRecord& withheld = record->gap();
    if (!withheld.has_shared_ssrc() || resolved_keys.contains(withheld.key())) continue;
    for (pb::ManifestGap& gap : *manifest.mutable_gaps()) {
      if (gap.node() == record->node() && from_proto(gap.range()).overlaps(from_proto(withheld.range())) &&
          std::ranges::count(gap.shared_ssrcs(), withheld.shared_ssrc()) == 0)
        gap.add_shared_ssrcs(withheld.shared_ssrc());
    }
  }
}

}  // namespace callcap
