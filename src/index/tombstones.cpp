#include "index/tombstones.h"

#include "manifest/deletions.h"
#include "records/conversions.h"

namespace callcap {

std::vector<pb::Record> make_tombstones(std::span<const LegScope> legs, Timestamp call_start, Timestamp end,
                                        bool has_root) {
  std::vector<pb::Record> records;
  std::map<LegId, size_t> indexes;
  for (const LegScope& leg : legs) {
    indexes.emplace(leg.id, records.size());
    records.emplace_back(make_record(leg.id, "", std::max(leg.scope.start, call_start - kDeletionMargin)))
        .mutable_deletion()
        ->set_end(std::min(leg.scope.end, end));
    records.back().mutable_deletion()->set_is_root(has_root && !leg.parent);
    records.back().mutable_deletion()->set_is_start_missed(leg.is_start_missed);
    records.back().mutable_deletion()->mutable_withheld_ranges()->Assign(leg.withheld_ranges.begin(),
                                                                         leg.withheld_ranges.end());
    write_dialog_history(leg.history, *records.back().mutable_deletion());
  }
  const auto add_linked_leg = [&](size_t index, size_t linked_index) {
    pb::DeletionRecord::LinkedLeg& entry = *records[index].mutable_deletion()->add_linked_legs();
    *entry.mutable_id() = to_proto(legs[linked_index].id);
    entry.set_start(legs[linked_index].start);
    entry.set_deletion_end(records[linked_index].deletion().end());
  };
  for (size_t index = 0; index < legs.size(); ++index) {
    if (const std::optional<LegId>& parent = legs[index].parent) {
      add_linked_leg(index, indexes.at(*parent));
      add_linked_leg(indexes.at(*parent), index);
    }
  }
  std::erase_if(records, [](const pb::Record& record) { return record.deletion().end() <= record.time(); });
  return records;
}

}  // namespace callcap
