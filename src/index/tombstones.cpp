#include "index/tombstones.h"

#include "manifest/deletions.h"
#include "manifest/withheld_packets.h"
#include "records/conversions.h"

namespace callcap {

LegScope make_leg_scope(const CallLeg& leg) {
  LegScope scope{leg.id,
                 leg.scope,
                 leg.start,
                 leg.parent,
                 leg.is_start_missed(),
                 leg.find_history(),
                 list_referenced_ranges(leg.records)};
  for (const pb::Record* state : leg.states) scope.sip_nodes.push_back(state->node());
  scope.exceptions = leg.exceptions;
  return scope;
}

std::vector<pb::Record> make_tombstones(std::span<const LegScope> legs, Timestamp call_start, Timestamp end,
                                        bool has_root) {
  std::vector<pb::Record> records;
  std::map<LegId, size_t> indexes;
  for (const LegScope& leg : legs) {
    indexes.emplace(leg.id, records.size());
    const Timestamp start = std::max(leg.scope.start, call_start - kDeletionMargin);
    pb::DeletionRecord& deletion = *records.emplace_back(make_record(leg.id, "", start)).mutable_deletion();
    deletion.set_end(std::min(leg.scope.end, end));
    deletion.set_is_root(has_root && !leg.parent);
    deletion.set_is_start_missed(leg.is_start_missed);
    deletion.mutable_withheld_ranges()->Assign(leg.withheld_ranges.begin(), leg.withheld_ranges.end());
    deletion.mutable_sip_nodes()->Assign(leg.sip_nodes.begin(), leg.sip_nodes.end());
    for (const std::string& node : leg.exceptions.excluded_nodes) deletion.add_excluded_nodes(node);
    write_dialog_history(leg.history, deletion);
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
      pb::DeletionRecord& deletion =
          *records.emplace_back(make_record(leg.id, "", leg.scope.end)).mutable_deletion();
      // A range that is not empty also hides the later records of a call in progress.
      deletion.set_end(std::max(leg.scope.end + 1, std::min(scope_end, end)));
      deletion.set_only_node(node);
      write_dialog_history(leg.history, deletion);
    }
  }
  std::erase_if(records, [](const pb::Record& record) { return record.deletion().end() <= record.time(); });
  return records;
}

}  // namespace callcap
