#include "index/call_evaluation.h"

#include <fmt/format.h>

#include <ranges>

#include "cluster/registration.h"
#include "fragment/fragment.h"
#include "index/hidden_record_eraser.h"
#include "index/row_losses.h"
#include "index/search_terms.h"
#include "manifest/deletions.h"
#include "manifest/early_seal.h"
#include "manifest/kept_call.h"
#include "manifest/manifest.h"
#include "manifest/named_parents.h"
#include "manifest/possible_gaps.h"
#include "manifest/restored_records.h"
#include "manifest/timeouts.h"
#include "manifest/transfers.h"
#include "manifest/unstored_capture.h"
#include "manifest/withheld_packets.h"
#include "records/conversions.h"
#include "records/inherited_media.h"
#include "records/links.h"

namespace callcap {
namespace {

// From a relay command to the LegRecord of the message that it belongs to.
constexpr Duration kMaxSignalingRecordDelay = kSecond;

// Far above the difference between the clocks of two nodes.
constexpr Duration kMaxClockLead = 10 * kSecond;
// No replica removes a record sooner after its retention, also with a clock that leads.
constexpr Duration kMinRemovalDelay = kMinute - kMaxClockLead;
// A node that has had no call for this long before a call counts as idle.
constexpr int64_t kTrafficHistoryDayCount = 30;

// The timeline in which the call started.
uint32_t get_timeline(const Call& call) {
  std::optional<uint32_t> timeline;
  uint32_t last_timeline = 0;  // The records that the index writes have none.
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.records) {
      last_timeline = std::max(last_timeline, record->timeline());
      if (record->has_leg_state() || record->has_shed())
        timeline = std::min(record->timeline(), timeline.value_or(record->timeline()));
    }
  }
  return timeline.value_or(last_timeline);
}

// A call in the future is from before a step back of cluster time, so all its timeouts have passed.
Timestamp get_evaluation_time(const Call& call, Timestamp now) {
  return call.get_start() > now + kMaxClockLead ? kMaxTimestamp : now;
}

std::vector<const pb::Record*> parse_records(const RowSet& legs, google::protobuf::Arena& arena) {
  std::vector<const pb::Record*> records = legs.parse_records(arena);
  remove_restored_duplicates(records);
  const auto add_records = [&](std::vector<pb::Record> derived_records) {
    for (pb::Record& record : derived_records)
      records.push_back(&(*google::protobuf::Arena::CreateMessage<pb::Record>(&arena) = std::move(record)));
  };
  add_records(make_claimed_fragments(records));
  add_records(make_replacement_links(records));
  add_records(make_named_parent_links(records));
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
    if (requires_other_row(record->link()))
      RETURN_IF_ERROR(check_leg_row(legs, from_proto(record->link().other())));
    if (record->link().evidence() == kNamedParentEvidence)
      RETURN_IF_ERROR(legs.failures.check_shards(get_leg_shard(from_proto(record->link().other()))));
  }
  return absl::OkStatus();
}

// Returns the whole days whose coverage can concern `call`.
TimeRange find_coverage_days(const Call& call, Timestamp now) {
  Timestamp last_time = 0;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.records) {
      last_time = std::max({last_time, record->time(), get_slice_start(record->fragment().slice() + 1)});
    }
  }
  const int64_t last_day =
      std::min(get_evaluation_time(call, now), last_time + kInactivityTimeout + kTailDuration) / kDay;
  return {(call.get_start() - kInactivityTimeout) / kDay * kDay, (last_day + 1) * kDay};
}

std::set<std::string> list_coverage_keys(const Call& call, const std::set<std::string>& nodes,
                                         Timestamp now) {
  const TimeRange days = find_coverage_days(call, now);
  std::set<std::string> keys;
  for (int64_t day = days.start / kDay; day < days.end / kDay; ++day) {
    for (const std::string& node : nodes) keys.insert(make_coverage_key(day, node));
  }
  return keys;
}

bool is_past_seal_timeout(const Call& call, const CallEnd& end, const CoverageSnapshot& coverage) {
  return get_evaluation_time(call, coverage.time) >= end.earliest_time + kSealTimeout;
}

bool is_window_published(const Call& call, const CallEnd& end, const CoverageTable& table) {
  return is_published_until(table, call.get_nodes(), call.get_shards(), end.time + kTailDuration);
}

bool is_ready_to_seal(const Call& call, const CallEnd& end, const CoverageSnapshot& coverage,
                      const CoverageTable& table) {
  if (call.is_refused()) return false;
  // Coverage that is missing on unsettled replicas may be missing only because the index was down.
  if (is_past_seal_timeout(call, end, coverage) && !(call.get_shards() & ~coverage.rows.settled_shards))
    return true;
  return is_window_published(call, end, table);
}

pb::Record make_seal_record(const CallLeg& leg, const EvaluatedCall& call) {
  const pb::Manifest& manifest = call.manifest;
  pb::Record record = make_record(leg.id, "", leg.start);
  Timestamp last_start = leg.start;
  std::string first_revision;
  for (const pb::Record* other : leg.records) {
    if (other->seal().sealed_at() == manifest.sealed_at() && other->seal().published_at() == 0)
      first_revision = std::max(first_revision, other->seal().revision());
    if (!other->has_leg_state() && !other->has_shed()) continue;
    record.set_time(std::min(record.time(), get_scope_time(*other)));
    last_start = std::max(last_start, get_scope_time(*other));
  }
  pb::SealRecord& seal = *record.mutable_seal();
  seal.set_sealed_at(manifest.sealed_at());
  seal.set_last_start_offset(last_start - record.time());
  seal.set_is_shed(manifest.state() == pb::Manifest::NOT_CAPTURED);
  seal.set_awaits_keep(call.awaits_keep());
  if (!call.is_seal_final && !seal.is_shed())
    seal.set_assumed_end(std::max(call.end.last_progress, call.legs.front().start));
  if (call.late_publication) {
    seal.set_published_node_count(call.late_publication->node_count);
    seal.set_published_at(call.late_publication->time);
  }
  if (!leg.parent)
    seal.set_revision(call.late_publication || call.is_newly_sealed ? manifest.revision() : first_revision);
  if (leg.parent) {
    *seal.mutable_parent() = to_proto(*leg.parent);
  } else {
    *seal.mutable_search_entry() = call.search_entry;
  }
  for (const auto& [id, version] : call.call_records) {
    if (id.leg == leg.id && !(leg.parent && version.has_content())) *seal.add_call_records() = version;
  }
  return record;
}

size_t find_search_leg_index(const Call& call) {
  const auto leg = std::ranges::find_if(call.legs, [](const CallLeg& item) {
    return !item.states.empty() || std::ranges::any_of(item.records, &pb::Record::has_shed);
  });
  return leg == call.legs.end() ? 0 : leg - call.legs.begin();
}

// Returns, by row, the counterparts of the links between legs of `call` that are in only one of their rows.
// With them, a lookup reaches all legs from any one.
std::map<LegId, std::string> make_missing_links(const Call& call) {
  std::map<LegId, const CallLeg*> legs;
  for (const CallLeg& leg : call.legs) legs.emplace(leg.id, &leg);
  std::map<std::pair<LegId, LegId>, const pb::Record*> links;
  for (const pb::Record* record : call.get_records(pb::Record::kLink)) {
    const LegId other = from_proto(record->link().other());
    if (may_join_legs(record->link()) && legs.contains(other))
      links.try_emplace({from_proto(record->leg()), other}, record);
  }
  std::map<LegId, std::string> missing_links;
  for (const auto& [ids, record] : links) {
    if (links.contains({ids.second, ids.first})) continue;
    pb::Record counterpart = *record;
    pb::LinkRecord& link = *counterpart.mutable_link();
    *link.mutable_other() = record->leg();
    if (link.relation() != pb::LinkRecord::RELATED) {
      link.set_relation(link.relation() == pb::LinkRecord::PARENT ? pb::LinkRecord::CHILD
                                                                  : pb::LinkRecord::PARENT);
      link.set_other_call_id(legs.at(ids.first)->call_id);
    }
    append_record(missing_links[ids.second], std::move(counterpart));
  }
  return missing_links;
}

// The sorted values of the rows that earlier calls have used. Thousands of calls can share a row.
using RowValueCache = std::map<LegId, std::vector<std::string_view>>;

void add_required_writes(const RowSet& legs, const Call& call, RowValueCache& cache, EvaluatedCall& result) {
  std::map<LegId, std::string> missing_links = make_missing_links(call);
  for (const CallLeg& leg : call.legs) {
    pb::Row row = make_row(make_leg_key(leg.id), missing_links[leg.id]);
    if (result.is_final()) append_record(*row.mutable_values(), make_seal_record(leg, result));
    // A dump must not depend on the row of a withheld stream, which the deletion of another call can erase.
    // A read of a named call does not reach the leg that names it.
    for (const pb::Record* record : leg.records) {
      if (record->fragment().has_withheld_stream() || record->link().evidence() == kNamedCallEvidence)
        append_record(*row.mutable_values(), *record);
    }
    const MergedRow& merged = legs.rows.at(row.key());
    const auto [known, is_first_call] = cache.try_emplace(leg.id);
    if (is_first_call) known->second = split_values(merged.values);
    const std::string values = merge_values(row.key(), row.values());
    row.set_values(is_first_call ? merged.unreplicated_values : "");
    for (const std::string_view value : split_values(values)) {
      if (!std::ranges::binary_search(known->second, value)) append_value(*row.mutable_values(), value);
    }
    result.has_unreplicated_row |= !merged.unreplicated_values.empty();
    if (!row.values().empty()) result.required_writes.push_back(std::move(row));
  }
}

// Past retention, a search finds a kept call only by the entries of its KeepRecords.
bool lacks_kept_search_entry(const Call& call, const pb::Manifest& manifest) {
  if (call.get_records(pb::Record::kKeep).empty()) return false;
  const std::string entry = make_search_entry(manifest).SerializeAsString();
  return std::ranges::none_of(call.get_root().records, [&](const pb::Record* record) {
    return record->has_keep() && record->keep().search_entry().SerializeAsString() == entry;
  });
}

void require_coverage_keys(std::set<std::string> keys, const CoverageSnapshot& coverage,
                           CallEvaluation& evaluation) {
  evaluation.needs_coverage |=
      std::ranges::any_of(keys, [&](const std::string& key) { return !coverage.keys.contains(key); });
  evaluation.coverage_keys.merge(keys);
}

void require_coverage(const Call& call, const std::set<std::string>& nodes, const CoverageSnapshot& coverage,
                      CallEvaluation& evaluation) {
  require_coverage_keys(list_coverage_keys(call, nodes, coverage.time), coverage, evaluation);
}

// Returns the nodes that were sniffers at `time` or later.
std::set<std::string> list_sniffers(const Call& call, const CoverageSnapshot& coverage, Timestamp time) {
  std::set<std::string> nodes;
  for (const auto& [node, history] : coverage.timelines.get_table(get_timeline(call))) {
    if (history.membership.end > time) nodes.insert(node);
  }
  return nodes;
}

struct SnifferSelection {
  std::set<std::string> nodes;
  bool is_all = false;
};

// Returns the sniffers that may have an outage around `call`, if that ended by its seal or by `end`.
SnifferSelection select_sniffers(const Call& call, const CoverageSnapshot& coverage, Timestamp end) {
  const uint32_t timeline = get_timeline(call);
  const Timestamp seal_time = find_seal_time(call);
  const TimeRange window =
      get_possible_gap_window(call, seal_time == 0 ? 0 : std::max(seal_time, end), coverage.time);
  for (const auto& summary : std::views::reverse(coverage.outage_summaries)) {
    if (summary->covers_window(timeline, window, coverage.time))
      return {summary->list_nodes_with_outages(window)};
  }
  return {list_sniffers(call, coverage, window.start), /*is_all=*/true};
}

void add_possible_gaps(const RowSet& legs, const Call& call, const CoverageSnapshot& coverage,
                       CallEvaluation& evaluation, EvaluatedCall& result) {
  const Timestamp end = result.manifest.end() == 0 ? coverage.time : result.manifest.end();
  SnifferSelection sniffers = select_sniffers(call, coverage, end);
  require_coverage(call, sniffers.nodes, coverage, evaluation);
  if (evaluation.needs_coverage) return;
  const CoverageTable& whole_table = coverage.timelines.get_table(get_timeline(call));
  if (sniffers.is_all) {
    evaluation.outage_summary = std::make_shared<OutageSummary>(
        whole_table, get_timeline(call), find_coverage_days(call, coverage.time), coverage.time);
  }
  sniffers.nodes.insert(result.nodes.begin(), result.nodes.end());
  CoverageTable table;
  for (const std::string& node : sniffers.nodes) {
    if (const auto history = whole_table.find(node); history != whole_table.end()) table.insert(*history);
  }
  // A node forgets its traffic when it restarts, so the rows of earlier days may have to show it.
  const int64_t last_day = call.get_start() / kDay;
  std::set<std::string> keys;
  for (const std::string& node : list_undecided_nodes(call, result.manifest, table, coverage.time)) {
    const int64_t first_day =
        std::max(last_day - kTrafficHistoryDayCount, table.at(node).membership.start / kDay);
    for (int64_t day = first_day; day < last_day; ++day) keys.insert(make_coverage_key(day, node));
  }
  require_coverage_keys(std::move(keys), coverage, evaluation);
  for (pb::ManifestGap& gap : find_possible_gaps(call, result.end, table, result.manifest, coverage.time))
    *result.manifest.add_possible_gaps() = std::move(gap);
  add_other_outages(call, table, coverage.time, result.manifest);
  if (std::optional<pb::ManifestGap> gap = find_late_row_loss(legs, call, result.manifest))
    *result.manifest.add_possible_gaps() = *std::move(gap);
}

// Advances the open `end` to `progress`, unless the call is due even then.
void postpone_seal(const Call& call, const CoverageSnapshot& coverage, Timestamp progress, CallEnd& end) {
  if (progress == 0) return;
  CallEnd advanced = end;
  advanced.time = std::max(end.time, progress);
  advanced.earliest_time = std::max(end.earliest_time, progress);
  if (!is_ready_to_seal(call, advanced, coverage, coverage.timelines.get_table(get_timeline(call))))
    end = std::move(advanced);
}

// Lets the nodes that have lost the state of a call postpone its seal while it continues, or start the seal's
// timeout if its media had stopped when they returned.
void adjust_open_end(const Call& call, const CoverageSnapshot& coverage, CallEnd& end,
                     CallEvaluation& evaluation) {
  const CoverageTable& table = coverage.timelines.get_table(get_timeline(call));
  const std::map<std::string, Timestamp> restarts = find_restarted_media_nodes(call, end, table);
  std::set<std::string> names;
  for (const auto& nodes : {restarts, find_state_losses(call, table)}) {
    for (const auto& [node, time] : nodes) names.insert(make_inherited_media_name(node));
  }
  if (names.empty()) return;
  require_coverage(call, names, coverage, evaluation);
  const InheritedMedia& media = coverage.timelines.get_inherited_media();
  const auto has_media = [&](const auto& restart) { return has_inherited_media(call, restart.first, media); };
  if (!restarts.empty() && std::ranges::none_of(restarts, has_media))
    end.earliest_time =
        std::min(end.earliest_time, std::ranges::min(std::views::values(restarts)) - kMediaTrailDuration);
  postpone_seal(call, coverage, find_last_progress(call, end, table, media), end);
}

CallEnd evaluate_end(const Call& call, const CoverageSnapshot& coverage, CallEvaluation& evaluation) {
  const CoverageTable& table = coverage.timelines.get_table(get_timeline(call));
  CallEnd end = find_call_end(call, table);
  open_end_after_hidden_transfer(call, table, end);
  if (end.is_open && find_seal_time(call) == 0) {
    adjust_open_end(call, coverage, end, evaluation);
    postpone_seal(call, coverage, find_unstored_progress(call, end, table), end);
  }
  return end;
}

bool is_final_seal(const pb::Record* record) {
  return record->has_seal() && !record->seal().is_shed() && !is_unconfirmed_seal(record);
}

// Removes the unconfirmed seals after which `call` was in progress, and returns whether it had any. A
// revocation needs no record, because each read finds the records that caused it on a quorum.
bool remove_void_seals(Call& call, const CoverageSnapshot& coverage) {
  if (std::ranges::none_of(call.get_records(pb::Record::kSeal), is_unconfirmed_seal) || call.find_refusal())
    return false;
  const Timestamp progress =
      find_call_end(call, coverage.timelines.get_table(get_timeline(call))).last_progress;
  size_t removed_count = 0;
  for (CallLeg& leg : call.legs) {
    removed_count += std::erase_if(leg.records, [&](const pb::Record* record) {
      return is_unconfirmed_seal(record) &&
             progress > std::max(record->seal().sealed_at(), record->seal().assumed_end());
    });
  }
  return removed_count != 0;
}

// Returns the `sealed_at` of a call that has no valid seal, or 0 if it is not due.
Timestamp find_new_seal_time(const Call& call, const EvaluatedCall& result, const CoverageSnapshot& coverage,
                             const CoverageTable& table) {
  const CallEnd& end = result.end;
  if (!result.has_void_seal || !is_past_seal_timeout(call, end, coverage))
    return is_ready_to_seal(call, end, coverage, table) ? coverage.time : 0;
  // The records that void a seal can arrive after the call's timeout. Every lookup since that timeout has
  // then answered `sealed`. The end that silence gives, however, can precede answers that the call is in
  // progress.
  if (!end.is_open && !end.is_observed()) return coverage.time;
  return std::min(coverage.time, end.earliest_time + kSealTimeout);
}

void complete_evaluation(const RowSet& legs, Call& call, const CoverageSnapshot& coverage,
                         const EarlySeals& early_seals, ManifestScope scope, const RecordContext& context,
                         RowValueCache& cache, google::protobuf::Arena& arena, EvaluatedCall& result) {
  const CoverageTable& table = coverage.timelines.get_table(get_timeline(call));
  const Timestamp sealed_at = find_seal_time(call);
  const Timestamp new_seal_time = sealed_at == 0 ? find_new_seal_time(call, result, coverage, table) : 0;
  result.is_newly_sealed = new_seal_time != 0;
  Timestamp last_write_time = sealed_at == 0 ? kMaxTimestamp - 1 : sealed_at;
  if (sealed_at != 0 || result.is_newly_sealed) {
    result.late_publication =
        find_late_publication(call, result.end, table, std::max(sealed_at, new_seal_time), coverage.time);
    if (result.late_publication) last_write_time = std::max(last_write_time, result.late_publication->time);
  }
  const TimeRange write_times =
      limit_to_past({call.get_start(), last_write_time + 1}, coverage.time + kMaxClockLead);
  // A seal or a late publication has the time of the read that noticed it, which follows its writes. That
  // read can also follow a loss that was recorded late.
  const auto is_unchanged = [&] {
    if (sealed_at == 0 || call.find_refusal()) return false;
    const std::string revision = build_manifest(call, result.end, table, sealed_at, coverage.time).revision();
    return !may_have_lost_rows(legs, write_times, call,
                               find_revision_time(call, result.late_publication, revision));
  };
  if (may_have_lost_rows(legs, write_times, call) && !is_unchanged()) add_row_loss_gap(call, arena);
  if (scope == ManifestScope::kFinalCalls && sealed_at == 0 && !result.is_newly_sealed &&
      !call.is_refused()) {
    result.manifest.set_state(pb::Manifest::NOT_YET_SEALED);
  } else {
    result.manifest =
        build_manifest(call, result.end, table, std::max(sealed_at, new_seal_time), coverage.time);
    for (pb::WithheldRange& range : list_withheld_ranges(call))
      *result.manifest.add_withheld_ranges() = std::move(range);
    result.has_unkept_leg |= lacks_kept_search_entry(call, result.manifest);
    result.is_seal_final = result.manifest.is_end_confirmed() ||
                           std::ranges::any_of(call.get_records(pb::Record::kSeal), is_final_seal);
  }
  if (result.manifest.state() == pb::Manifest::SEALED) early_seals.describe_final_seal(call, result.manifest);
  if (result.is_final()) {
    const CallSummary summary = make_call_summary(result.manifest);
    result.search_entry = make_search_entry(result.manifest, summary);
    update_versions({result.manifest.start(), call.get_root().id},
                    make_call_record(result.manifest, summary, *context.topology), context.now,
                    result.call_records);
  }
  add_required_writes(legs, call, cache, result);
}

// Only a lookup seals a call early. Everything else that depends on a seal waits for the final one.
void add_early_seal(const EarlySeals& seals, const Call& call, const CoverageSnapshot& coverage,
                    ManifestScope scope, CallEvaluation& evaluation, EvaluatedCall& result) {
  pb::Manifest& manifest = result.manifest;
  if (scope != ManifestScope::kPossibleGaps || manifest.state() != pb::Manifest::NOT_YET_SEALED) return;
  const CoverageTable& table = coverage.timelines.get_table(get_timeline(call));
  const auto awaits_other_node = [&] {
    require_coverage(call, list_sniffers(call, coverage, result.end.time), coverage, evaluation);
    return evaluation.needs_coverage || has_unlisted_silent_node(call, table, manifest);
  };
  if (std::optional<pb::Record> seal =
          seals.add_early_revision(call, result.end, table, coverage.time, awaits_other_node, manifest))
    result.required_writes.push_back(make_record_row(*std::move(seal)));
}

// If no remaining record has the INVITE, the root leg can start long after its first packets.
Timestamp find_retention_start(const Call& call) {
  Timestamp start = call.get_root().start;
  for (const pb::Record* record : call.get_root().records) {
    if (record->has_fragment()) start = std::min(start, get_slice_start(record->fragment().slice() + 1));
  }
  if (!call.is_start_missed()) return start;
  for (const CallLeg& leg : call.legs) {
    if (!leg.states.empty()) start = std::min(start, leg.start);
  }
  return start;
}

// True if a relay reports a new owner of a session's control address, after the session's last command.
bool is_moved_session(const pb::Record& record) {
  const pb::ExpectationRecord& expectation = record.expectation();
  return !expectation.call_id().empty() && expectation.range().start() > record.time() + kSecond;
}

// False for what nodes still publish about an expired call: gaps, events, SIP that changes no state, and the
// new owners of its addresses.
bool has_call_evidence(const Call& call) {
  return call.legs.size() > 1 || std::ranges::any_of(call.get_root().records, [](const pb::Record* record) {
           if (record->has_fragment()) return record->fragment().has_last_media_offset();
           if (record->has_expectation())
             return record->expectation().sees_sip() && !is_moved_session(*record);
           return !record->has_gap() && !record->has_event();
         });
}

// True if `call` is only a relay session, which SIP that is not yet published can show to be a failover or
// retry of one of `earlier_calls`.
bool awaits_signaling(const Call& call, const EvaluatedCall& result,
                      std::span<const EvaluatedCall> earlier_calls, const CoverageSnapshot& coverage) {
  const CallLeg& root = call.get_root();
  if (result.is_final() || call.legs.size() > 1 || !root.states.empty() || !root.undecided_start)
    return false;
  const auto precedes_root = [&](const LegScope& leg) {
    return leg.id == root.id && leg.scope.end == root.scope.start;
  };
  return std::ranges::any_of(earlier_calls, [&](const EvaluatedCall& earlier) {
    if (earlier.is_final() || std::ranges::none_of(earlier.legs, precedes_root)) return false;
    std::set<std::string> nodes = result.nodes;
    nodes.insert(earlier.nodes.begin(), earlier.nodes.end());
    return !is_published_until(coverage.timelines.get_table(get_timeline(call)), nodes, result.shards,
                               root.start + kMaxSignalingRecordDelay);
  });
}

// Returns the result for a row that gives no call, if a lookup must not just omit it.
std::optional<EvaluatedCall> evaluate_row(const RowSet& legs, const std::string& key, const MergedRow& row) {
  const LegId leg = parse_leg_key(key);
  Status status = check_leg_row(legs, leg);
  if (status.ok() && select_records(row.unreplicated_values, {pb::Record::kDeletion}).empty())
    return std::nullopt;
  EvaluatedCall result{
      .status = std::move(status), .legs = {{leg, {0, kMaxTimestamp}}}, .shards = get_leg_shard(leg)};
  result.is_deleted = result.status.ok();
  if (result.is_deleted) result.required_writes = {make_row(key, row.unreplicated_values)};
  return result;
}

void finish_deletion(const Call& call, const HiddenRecordEraser& eraser, EvaluatedCall& result) {
  result.is_deleted = true;
  result.awaits_erasure = !eraser.may_erase_call(call);
  if (result.awaits_erasure) return;
  for (pb::Record& record : make_tombstones(result.legs, result.record_range.start,
                                            std::max(call.deletion_end, result.deletion_end),
                                            /*has_root=*/false))
    result.required_writes.push_back(make_record_row(std::move(record)));
}

void list_unkept_records(const Call& call, EvaluatedCall& result) {
  const std::set<const pb::Record*> unkept_fragments = find_unkept_fragments(call);
  for (const CallLeg& leg : call.legs) {
    result.has_unkept_leg |= std::ranges::none_of(leg.records, &pb::Record::has_keep);
    for (const pb::Record* record : leg.records) {
      if (unkept_fragments.contains(record)) result.unkept_fragments.push_back(*record);
    }
  }
}

// The next call reuses the memory while it is cached, and the event loop need not free it.
void discard_details(EvaluatedCall& result) {
  const pb::Manifest manifest = std::exchange(result.manifest, {});
  result.manifest.set_state(manifest.state());
  result.manifest.set_end(manifest.end());
  if (!manifest.gaps().empty()) *result.manifest.add_gaps() = manifest.gaps(0);
  result.search_entry = {};
  result.call_records.clear();
}

std::optional<pb::Manifest> make_preview(const Call& call, Timestamp retention_horizon) {
  std::set<Timestamp> starts;
  for (const pb::Record* record : call.get_records(pb::Record::kSeal)) {
    if (!is_final_seal(record) || record->seal().has_parent()) return std::nullopt;
    starts.insert(record->seal().search_entry().call_start());
  }
  if (starts.size() != 1 ||
      find_retention_start(call) < std::max(retention_horizon, find_restored_horizon(call)))
    return std::nullopt;
  pb::Manifest preview;
  preview.set_id(format_manifest_id({*starts.begin(), call.get_root().id}));
  for (const pb::Record* record : call.get_records(pb::Record::kFragment)) *preview.add_fragments() = *record;
  return preview;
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

CallEvaluation evaluate_calls(const RowSet& legs, const CoverageSnapshot& coverage,
                              Timestamp retention_horizon, ManifestScope scope,
                              const RecordContext& context) {
  CallEvaluation evaluation;
  for (const auto& [key, row] : legs.rows) {
    if (auto result = evaluate_row(legs, key, row)) evaluation.calls.push_back(*std::move(result));
  }
  google::protobuf::Arena arena;
  RowValueCache cache;
  retention_horizon = std::max(retention_horizon, legs.retention_horizon);
  std::vector<const pb::Record*> records = parse_records(legs, arena);
  const HiddenRecordEraser eraser(records, coverage.erasure_horizon);
  std::vector<EvaluatedCall> erasures = eraser.erase_records(records);
  const EarlySeals early_seals(records);
  const Timestamp removal_horizon = find_latest_horizon(records, retention_horizon) - kMinRemovalDelay;
  for (Call& call : assemble_calls(std::move(records), removal_horizon)) {
    call.has_early_seal = early_seals.has_seal(call);
    EvaluatedCall result{.status = check_call_rows(legs, call),
                         .nodes = call.get_nodes(),
                         .shards = call.get_shards(),
                         .record_range = call.find_record_range(),
                         .deletion_end = find_deletion_end(call)};
    const bool is_expired =
        find_retention_start(call) < std::max(retention_horizon, find_restored_horizon(call));
    const bool is_kept = !call.get_records(pb::Record::kKeep).empty();
    if ((is_expired && !is_kept) || result.nodes.empty() || !has_call_evidence(call)) continue;
    result.has_seal_record = !call.get_records(pb::Record::kSeal).empty();
    for (const pb::Record* record : call.get_records(pb::Record::kFragment))
      add_kept_block(record->fragment(), result.kept_blocks);
    if (is_kept) list_unkept_records(call, result);
    if (is_expired) expire_unkept_fragments(call, arena);
    if (is_kept && !is_expired) remove_released_copies(call);
    expire_restored_fragments(call, arena);
    for (const CallLeg& leg : call.legs) result.legs.push_back(make_leg_scope(leg));
    result.call_records = list_call_versions(call);
    result.search_leg_index = find_search_leg_index(call);
    result.has_root_state = !call.get_root().states.empty();
    if (result.status.ok() && call.deletion_end != 0) {
      finish_deletion(call, eraser, result);
    } else if (result.status.ok()) {
      require_coverage(call, result.nodes, coverage, evaluation);
      if (!list_unmatched_refer_times(call).empty())
        require_coverage(call, list_sniffers(call, coverage, call.get_start()), coverage, evaluation);
      const bool lists_possible_gaps = scope == ManifestScope::kPossibleGaps && !call.is_refused();
      if (lists_possible_gaps)
        require_coverage(call, select_sniffers(call, coverage, 0).nodes, coverage, evaluation);
      // Past retention, a replica has only the coverage that its own kept legs need.
      const bool lacks_kept_coverage = is_expired && (result.shards & ~coverage.shards);
      evaluation.needs_coverage |= !(result.shards & coverage.shards) || lacks_kept_coverage;
      evaluation.coverage_shards |= result.shards;
      if (!evaluation.needs_coverage) result.has_void_seal = remove_void_seals(call, coverage);
      if (!evaluation.needs_coverage) result.end = evaluate_end(call, coverage, evaluation);
      if (!evaluation.needs_coverage)
        complete_evaluation(legs, call, coverage, early_seals, scope, context, cache, arena, result);
      if (!evaluation.needs_coverage && lists_possible_gaps)
        add_possible_gaps(legs, call, coverage, evaluation, result);
      if (!evaluation.needs_coverage && scope != ManifestScope::kFinalCalls &&
          awaits_signaling(call, result, evaluation.calls, coverage))
        continue;
      set_keep_state(call, result.manifest);
      if (!evaluation.needs_coverage) add_early_seal(early_seals, call, coverage, scope, evaluation, result);
      // A seal on the timeout needs the state of the replicas of all the call's shards.
      evaluation.needs_coverage |= !result.is_final() && is_past_seal_timeout(call, result.end, coverage) &&
                                   (result.shards & ~coverage.requested_shards);
    }
    if (scope == ManifestScope::kFinalCalls) discard_details(result);
    evaluation.calls.push_back(std::move(result));
  }
  std::ranges::move(erasures, std::back_inserter(evaluation.calls));
  return evaluation;
}

LookupPrediction predict_lookup(const RowSet& legs, const CoverageSnapshot& no_coverage,
                                Timestamp retention_horizon) {
  LookupPrediction prediction;
  google::protobuf::Arena arena;
  const std::vector<const pb::Record*> records = parse_records(legs, arena);
  const std::vector<Call> calls = assemble_calls(records);
  for (const Call& call : calls) {
    std::set<std::string> nodes;
    for (const pb::Record* record : call.get_records(pb::Record::kSeal))
      nodes.merge(list_entry_nodes(record->seal().search_entry()));
    if (nodes.empty()) return {};
    nodes.merge(call.get_nodes());
    nodes.merge(select_sniffers(call, no_coverage, 0).nodes);
    prediction.coverage_keys.merge(list_coverage_keys(call, nodes, no_coverage.time));
  }
  if (calls.size() == 1 && std::ranges::none_of(records, &pb::Record::has_deletion))
    prediction.preview = make_preview(calls.front(), std::max(retention_horizon, legs.retention_horizon));
  return prediction;
}

CoverageTimelines::CoverageTimelines(const RowSet& coverage_rows, const ClusterView& view) {
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (const auto range = get_sniffer_range(node)) empty_table_[node.name()].membership = *range;
  }
  for (const auto& [key, row] : coverage_rows.rows) {
    for (const std::string_view value : split_values(row.values)) {
      auto entry = parse_message<pb::Coverage>(value);
      if (entry.range().start() >= entry.range().end()) continue;
      if (key.ends_with(kInheritedMediaSuffix)) {
        for (const pb::Loss& loss : entry.losses())
          inherited_media_[{entry.node(), loss.binding_key()}].add_range(from_proto(loss.range()));
        continue;
      }
      CoverageTable& table = tables_.try_emplace(entry.timeline(), empty_table_).first->second;
      add_coverage_entry(table, std::move(entry));
    }
  }
  for (auto& [timeline, table] : tables_) {
    for (auto& [node, history] : table) {
      if (history.entries.size() > 1) history.entries = merge_coverage(history.entries);
    }
  }
}

const CoverageTable& CoverageTimelines::get_table(uint32_t timeline) const {
  const auto table = tables_.find(timeline);
  return table == tables_.end() ? empty_table_ : table->second;
}

}  // namespace callcap
