#include "manifest/kept_call.h"

#include <map>

#include "fragment/fragment.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Slice, node, leg, incarnation and track key.
using PacketCounts = std::map<std::tuple<int64_t, std::string_view, LegId, uint64_t, uint32_t>, uint32_t>;

void add_tracks(const pb::Record& record, PacketCounts& counts) {
  const pb::FragmentRecord& fragment = record.fragment();
  for (int index = 0; index < std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
       ++index) {
    const uint32_t key = fragment.track_keys(index);
    // The key of a media track is even and identifies it in any leg.
    const LegId leg = key % 2 == 0 ? LegId{} : from_proto(record.leg());
    uint32_t& count = counts[{fragment.slice(), record.node(), leg, fragment.incarnation(), key}];
    count = std::max(count, fragment.track_packet_counts(index));
  }
}

pb::Record make_expiry_gap(const pb::Record& record) {
  const pb::FragmentRecord& fragment = record.fragment();
  const Timestamp slice_start = get_slice_start(fragment.slice());
  pb::Record result = make_record(from_proto(record.leg()), record.node(), record.time());
  pb::GapRecord& gap = *result.mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{slice_start + fragment.first_packet_offset(),
                                            slice_start + fragment.last_packet_offset() + 1});
  gap.set_reason("expired");
  gap.set_message("these packets arrived after the call was kept, and have expired");
  return result;
}

}  // namespace

void expire_unkept_fragments(Call& call, google::protobuf::Arena& arena) {
  PacketCounts kept_counts;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment)) {
    if (record->fragment().is_kept()) add_tracks(*record, kept_counts);
  }
  for (CallLeg& leg : call.legs) {
    for (const pb::Record*& record : leg.records) {
      PacketCounts counts;
      add_tracks(*record, counts);
      if (std::ranges::all_of(counts,
                              [&](const auto& track) { return track.second <= kept_counts[track.first]; }))
        continue;
      auto* gap = google::protobuf::Arena::CreateMessage<pb::Record>(&arena);
      *gap = make_expiry_gap(*record);
      record = gap;
    }
  }
}

}  // namespace callcap
