#include "manifest/transfers.h"

#include "manifest/node_outages.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

using RecordSpan = std::span<const pb::Record* const>;

// `row` has the records of the LegId that the header `link` names at `time`.
bool has_named_dialog(RecordSpan row, const pb::LinkRecord& link, Timestamp time) {
  const auto has_ended = [&](Timestamp end) { return end != 0 && end + kScopeMargin <= time; };
  std::map<std::string_view, const pb::Record*> latest_states;
  for (const pb::Record* record : row) {
    if (record->has_deletion() && record->time() <= time) {
      const DialogHistory history = read_dialog_history(record->deletion());
      if (history.has_tag(link.callee_tag_hash()) && !has_ended(history.end)) return true;
    }
    if (!record->has_leg_state() || record->leg_state().start() > time + kScopeMargin) continue;
    const auto get_order = [](const pb::Record* state) {
      return std::tuple(state->leg_state().start(), state->time(), state->leg_state().end());
    };
    const pb::Record*& latest = latest_states[record->node()];
    if (!latest || get_order(latest) < get_order(record)) latest = record;
  }
  std::erase_if(latest_states, [&](const auto& entry) {
    return std::ranges::count(entry.second->leg_state().dialog_tag_hashes(), link.callee_tag_hash()) == 0;
  });
  return !latest_states.empty() && std::ranges::none_of(latest_states, [&](const auto& entry) {
    return has_ended(entry.second->leg_state().end());
  });
}

// The sender of a leg knows its parent better than a later hop, which has only the Replaces header.
bool has_parent(RecordSpan row, Timestamp time) {
  return std::ranges::any_of(row, [&](const pb::Record* record) {
    return record->has_link() && record->link().relation() == pb::LinkRecord::PARENT &&
           std::abs(record->time() - time) < kTailDuration;
  });
}

bool is_shed(RecordSpan row) { return std::ranges::any_of(row, &pb::Record::has_shed); }

// True if a node has published the INVITE for the REFER in `record`, which is in the row of `leg`.
bool is_refer_matched(const Call& call, const CallLeg& leg, const pb::Record& record) {
  // The REFER can be a retransmission.
  const auto replaces_dialog = [&](const CallLeg& other) {
    return other.parent_evidence == kReplacesEvidence && !other.states.empty() &&
           other.start > record.time() - kTailDuration &&
           &call.find_dialog_root(*std::ranges::find(call.legs, other.parent, &CallLeg::id)) ==
               &call.find_dialog_root(leg);
  };
  const auto starts_related_call = [&](const pb::Record* other) {
    return other->link().evidence() == kTransferEvidence && other->time() > record.time() &&
           from_proto(record.link().other()) == leg.id;
  };
  return std::ranges::any_of(call.legs, replaces_dialog) ||
         std::ranges::any_of(call.get_records(pb::Record::kLink), starts_related_call);
}

}  // namespace

std::vector<pb::Record> make_replacement_links(RecordSpan records) {
  const auto is_header = [](const pb::Record* record) { return is_replaces_header(record->link()); };
  if (std::ranges::none_of(records, is_header)) return {};
  RecordsByLeg rows = group_by_leg(records);
  std::vector<pb::Record> links;
  for (const pb::Record* record : records) {
    if (!is_header(record)) continue;
    const bool is_in_child_row = record->link().evidence() == kReplacingLegEvidence;
    const RecordSpan child = rows[from_proto(is_in_child_row ? record->leg() : record->link().other())];
    const RecordSpan parent = rows[from_proto(is_in_child_row ? record->link().other() : record->leg())];
    if (has_parent(child, record->time()) || is_shed(child) || is_shed(parent) ||
        !has_named_dialog(parent, record->link(), record->time()))
      continue;
    pb::LinkRecord& link = *links.emplace_back(*record).mutable_link();
    link.set_relation(is_in_child_row ? pb::LinkRecord::PARENT : pb::LinkRecord::CHILD);
    link.set_evidence(kReplacesEvidence);
  }
  return links;
}

std::vector<Timestamp> list_unmatched_refer_times(const Call& call) {
  std::vector<Timestamp> times;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.records) {
      if (record->link().evidence() == kReferEvidence && !is_refer_matched(call, leg, *record))
        times.push_back(record->time());
    }
  }
  return times;
}

std::vector<HiddenTransfer> find_hidden_transfers(const Call& call, const CoverageTable& coverage,
                                                  Timestamp end_time) {
  std::vector<HiddenTransfer> transfers;
  for (const Timestamp time : list_unmatched_refer_times(call)) {
    // An INVITE can replace only a dialog in progress.
    const TimeRange window = {time - kScopeMargin, std::min(time + kRingingTimeout, end_time + kScopeMargin)};
    if (window.is_empty()) continue;
    for (const NodeOutages& outages : list_node_outages(coverage, window, call.get_shards(), kMaxTimestamp)) {
      if (!outages.get_signaling_outages().is_empty()) transfers.push_back({outages.node, window.start});
    }
  }
  return transfers;
}

void open_end_after_hidden_transfer(const Call& call, const CoverageTable& coverage, CallEnd& end) {
  if (find_hidden_transfers(call, coverage, end.time).empty()) return;
  end.is_open = true;
  end.reason = "capture_lost";
  end.has_only_captured_ends = false;
}

}  // namespace callcap
