#include "index/tombstones.h"

#include "manifest/deletions.h"
#include "records/conversions.h"

namespace callcap {

pb::Record make_tombstone(const LegId& leg, TimeRange range, const std::optional<std::string>& only_node) {
  pb::Record record = make_record(leg, "", range.start);
  record.mutable_deletion()->set_end(range.end);
  if (only_node) record.mutable_deletion()->set_only_node(*only_node);
  return record;
}

std::vector<pb::Record> make_tombstones(std::span<const LegScope> legs, Timestamp call_start, Timestamp end,
                                        bool has_root) {
  std::vector<pb::Record> records;
  std::map<LegId, size_t> indexes;
  for (const LegScope& leg : legs) {
    indexes.emplace(leg.id, records.size());
    records.push_back(make_tombstone(
        leg.id, {std::max(leg.scope.start, call_start - kDeletionMargin), std::min(leg.scope.end, end)}));
    for (const std::string& node : leg.exceptions.excluded_nodes)
      records.back().mutable_deletion()->add_excluded_nodes(node);
    records.back().mutable_deletion()->set_is_root(has_root && !leg.parent);
    records.back().mutable_deletion()->set_is_start_missed(leg.is_start_missed);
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
  for (const LegScope& leg : legs) {
    for (const auto& [node, scope_end] : leg.exceptions.scope_ends) {
      // The tombstone also hides the later records of a call in progress.
      records.push_back(make_tombstone(
          leg.id, {leg.scope.end, std::clamp(end, leg.scope.end + 1, std::max(scope_end, leg.scope.end + 1))},
          node));
      write_dialog_history(leg.history, *records.back().mutable_deletion());
    }
  }
  std::erase_if(records, [](const pb::Record& record) { return record.deletion().end() <= record.time(); });
  return records;
}

}  // namespace callcap
