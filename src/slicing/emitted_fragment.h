#pragma once

#include "fragment/fragment_origin.h"
#include "proto/records.pb.h"

namespace callcap {

// The engine emits a slice once its time is this far past the end of the slice.
inline constexpr Duration kAttributionDelay = 2 * kSecond;

struct EmittedFragment {
  SerializedFragment content;  // Empty if EngineOptions::store_fragment took it.
  uint64_t placement_key = 0;  // The call_id_hash of the call's root leg, as far as this node knows it.
  pb::Record record;           // Has `fragment` or `withheld`, complete except for its location.
  uint64_t storage_key = 0;
  FragmentOrigin origin;

  pb::FragmentRecord& get_fact() {
    return record.has_withheld() ? *record.mutable_withheld() : *record.mutable_fragment();
  }
  TimeRange get_packet_times() const {
    const pb::FragmentRecord& fact = record.has_withheld() ? record.withheld() : record.fragment();
    const Timestamp start = get_slice_start(fact.slice());
    return {start + fact.first_packet_offset(), start + fact.last_packet_offset() + 1};
  }
  size_t get_size() const { return content.tracks.size() + content.payloads.size(); }
};

}  // namespace callcap
