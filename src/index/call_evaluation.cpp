#include "index/call_evaluation.h"

#include <fmt/format.h>

#include "fragment/fragment.h"
#include "index/search_terms.h"
#include "manifest/kept_call.h"
#include "manifest/manifest.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

std::vector<const pb::Record*> parse_records(const RowSet& legs, google::protobuf::Arena& arena) {
  std::vector<const pb::Record*> records;
  for (const auto& [key, row] : legs.rows) {
    const pb::LegId leg = to_proto(parse_leg_key(key));
    for (const std::string_view value : split_values(row.values)) {
      auto* record = google::protobuf::Arena::CreateMessage<pb::Record>(&arena);
      if (!record->ParseFromArray(value.data(), value.size())) continue;
      *record->mutable_leg() = leg;
      records.push_back(record);
    }
  }
  return records;
}

Status check_leg_row(const RowSet& legs, const LegId& leg) {
  RETURN_IF_ERROR(legs.failures.check_shards(get_leg_shard(leg)));
  const auto row = legs.rows.find(make_leg_key(leg));
  if (row == legs.rows.end()) return absl::ResourceExhaustedError("the call is linked to too many legs");
  if (!row->second.is_oversized) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the calls with this Call-ID and From tag have over {} bytes of records", kMaxRowSize));
}

Status check_call_rows(const RowSet& legs, const Call& call) {
  for (const CallLeg& leg : call.legs) RETURN_IF_ERROR(check_leg_row(legs, leg.id));
  for (const pb::Record* record : call.get_records(pb::Record::kLink)) {
    if (may_join_legs(record->link()))
      RETURN_IF_ERROR(check_leg_row(legs, from_proto(record->link().other())));
  }
  return absl::OkStatus();
}

std::set<std::string> list_coverage_keys(const Call& call, const std::set<std::string>& nodes,
                                         Timestamp now) {
  Timestamp last_time = 0;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.records) {
      last_time = std::max({last_time, record->time(), get_slice_start(record->fragment().slice() + 1)});
    }
  }
  const int64_t last_day = std::min(now, last_time + kInactivityTimeout + kTailDuration) / kDay;
  std::set<std::string> keys;
  for (int64_t day = (call.get_start() - kInactivityTimeout) / kDay; day <= last_day; ++day) {
    for (const std::string& node : nodes) keys.insert(make_coverage_key(day, node));
  }
  return keys;
}

bool is_ready_to_seal(const Call& call, const CallEnd& end, const CoverageSnapshot& coverage) {
  if (call.find_refusal()) return false;
  // Coverage that is missing on unsettled replicas may be missing only because the index was down.
  if (coverage.time >= end.earliest_time + kSealTimeout &&
      !(call.get_shards() & ~coverage.rows.settled_shards))
    return true;
  return is_published_until(coverage.table, call.get_nodes(), call.get_shards(), end.time + kTailDuration);
}

pb::Record make_seal_record(const CallLeg& leg, const pb::Manifest& manifest) {
  pb::Record record = make_record(leg.id, "", leg.start);
  Timestamp last_start = leg.start;
  for (const pb::Record* other : leg.records) {
    if (!other->has_leg_state() && !other->has_shed()) continue;
    record.set_time(std::min(record.time(), get_scope_time(*other)));
    last_start = std::max(last_start, get_scope_time(*other));
  }
  pb::SealRecord& seal = *record.mutable_seal();
  seal.set_sealed_at(manifest.sealed_at());
  seal.set_last_start_offset(last_start - record.time());
  seal.set_is_shed(manifest.state() == pb::Manifest::NOT_CAPTURED);
  if (leg.parent) {
    *seal.mutable_parent() = to_proto(*leg.parent);
  } else {
    *seal.mutable_search_entry() = make_search_entry(manifest);
  }
  return record;
}

std::vector<pb::Row> list_required_writes(const RowSet& legs, const Call& call,
                                          const pb::Manifest& manifest) {
  std::vector<pb::Row> writes;
  for (const CallLeg& leg : call.legs) {
    pb::Row row = manifest.state() == pb::Manifest::NOT_YET_SEALED
                      ? make_row(make_leg_key(leg.id), "")
                      : make_record_row(make_seal_record(leg, manifest));
    const MergedRow& merged = legs.rows.at(row.key());
    row.set_values(subtract_values(row.values(), merged.values) + merged.unreplicated_values);
    if (!row.values().empty()) writes.push_back(std::move(row));
  }
  return writes;
}

void complete_evaluation(const RowSet& legs, const Call& call, const CoverageSnapshot& coverage,
                         EvaluatedCall& result) {
  result.end = find_call_end(call, coverage.table);
  const Timestamp sealed_at = find_seal_time(call);
  result.is_newly_sealed = sealed_at == 0 && is_ready_to_seal(call, result.end, coverage);
  result.manifest =
      build_manifest(call, result.end, coverage.table, result.is_newly_sealed ? coverage.time : sealed_at);
  result.required_writes = list_required_writes(legs, call, result.manifest);
}

std::string truncate_coverage(const std::string& key, std::string_view values, Timestamp end) {
  std::string truncated;
  for (const std::string_view value : split_values(values)) {
    auto entry = parse_message<pb::Coverage>(value);
    if (entry.range().start() >= end) continue;
    entry.mutable_range()->set_end(std::min(entry.range().end(), end));
    append_value(truncated, entry.SerializeAsString());
  }
  return merge_values(key, truncated);
}

TimeRange get_membership(const pb::NodeInfo& node) {
  TimeRange range = {node.registered_at(), node.is_decommissioned() ? 0 : kMaxTimestamp};
  for (const pb::OwnedAddress& address : node.addresses())
    range.end = std::max(range.end, address.range().end());
  return range;
}

}  // namespace

std::vector<pb::Row> CoverageSnapshot::get_unreplicated_rows(Timestamp end) const {
  std::vector<pb::Row> result = rows.get_unreplicated_rows();
  std::erase_if(result, [&](const pb::Row& row) {
    const MergedRow& merged = rows.rows.at(row.key());
    const std::string expected = truncate_coverage(row.key(), merged.values, end);
    return std::ranges::all_of(merged.copies, [&](const std::string& copy) {
      return truncate_coverage(row.key(), copy, end) == expected;
    });
  });
  return result;
}

CallEvaluation evaluate_calls(const RowSet& legs, const CoverageSnapshot& coverage, Duration retention) {
  CallEvaluation evaluation;
  for (const auto& [key, row] : legs.rows) {
    const LegId leg = parse_leg_key(key);
    if (Status status = check_leg_row(legs, leg); !status.ok()) {
      evaluation.calls.push_back({.status = std::move(status), .legs = {{leg, {0, kMaxTimestamp}}}});
    }
  }
  google::protobuf::Arena arena;
  for (Call& call : assemble_calls(parse_records(legs, arena))) {
    EvaluatedCall result{
        .status = check_call_rows(legs, call), .nodes = call.get_nodes(), .shards = call.get_shards()};
    const bool is_expired = call.get_root().start < coverage.time - retention;
    if ((is_expired && call.get_records(pb::Record::kKeep).empty()) || result.nodes.empty()) continue;
    if (is_expired) expire_unkept_fragments(call, arena);
    for (const CallLeg& leg : call.legs) result.legs.push_back({leg.id, leg.scope});
    if (result.status.ok()) {
      std::set<std::string> keys = list_coverage_keys(call, result.nodes, coverage.time);
      evaluation.needs_coverage |=
          !(result.shards & coverage.shards) ||
          std::ranges::any_of(keys, [&](const std::string& key) { return !coverage.keys.contains(key); });
      evaluation.coverage_keys.merge(keys);
      evaluation.coverage_shards |= result.shards;
      if (!evaluation.needs_coverage) complete_evaluation(legs, call, coverage, result);
      // A seal on the timeout needs the state of the replicas of all the call's shards.
      evaluation.needs_coverage |= !result.is_final() &&
                                   coverage.time >= result.end.earliest_time + kSealTimeout &&
                                   (result.shards & ~coverage.requested_shards);
    }
    evaluation.calls.push_back(std::move(result));
  }
  return evaluation;
}

std::set<std::string> predict_coverage_keys(const RowSet& legs, Timestamp now) {
  std::set<std::string> keys;
  google::protobuf::Arena arena;
  for (const Call& call : assemble_calls(parse_records(legs, arena))) {
    std::set<std::string> nodes;
    for (const pb::Record* record : call.get_records(pb::Record::kSeal))
      nodes.merge(list_entry_nodes(record->seal().search_entry()));
    if (nodes.empty()) return {};
    nodes.merge(call.get_nodes());
    keys.merge(list_coverage_keys(call, nodes, now));
  }
  return keys;
}

CoverageTable make_coverage_table(const RowSet& coverage_rows, const ClusterView& view) {
  CoverageTable table;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (node.is_sniffer()) table[node.name()].membership = get_membership(node);
  }
  for (const auto& [key, row] : coverage_rows.rows) {
    for (const std::string_view value : split_values(row.values)) {
      auto entry = parse_message<pb::Coverage>(value);
      std::vector<pb::Coverage>& entries = table[entry.node()].entries;
      entries.push_back(std::move(entry));
    }
  }
  for (auto& [node, history] : table) {
    if (history.entries.size() > 1) history.entries = merge_coverage(history.entries);
  }
  return table;
}

}  // namespace callcap
