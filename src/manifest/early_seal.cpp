#include "manifest/early_seal.h"

#include "fragment/fragment.h"
#include "manifest/manifest.h"
#include "manifest/timeouts.h"
#include "manifest/transfers.h"
#include "manifest/withheld_packets.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// For a fragment or stream, the time of its last packet. Otherwise the time from which `record` applies.
Timestamp get_last_time(const pb::Record& record) {
  if (record.has_fragment())
    return get_slice_start(record.fragment().slice()) + record.fragment().last_packet_offset();
  if (record.has_leg_state()) return record.leg_state().start();
  if (record.has_gap()) return record.gap().range().start();
  return record.has_stream() ? record.stream().range().end() - 1 : record.time();
}

// The sniffers check the responses to the BYEs, which no record has.
bool has_clean_signaling(const Call& call, const CallEnd& end) {
  const auto is_clean_state = [&](const pb::Record* record) {
    return !record->leg_state().is_start_missed() && record->leg_state().subscription_end() == 0;
  };
  // The standby owner of a floating address can hold packets without knowing their call.
  const auto has_one_owner = [](const pb::Record* record) {
    return record->expectation().alternative_nodes().empty();
  };
  return end.reason == "bye" && is_end_confirmed(call, end, /*has_gaps=*/true) &&
         call.unreported_leg_shards == 0 && list_unmatched_refer_times(call).empty() &&
         std::ranges::all_of(call.get_records(pb::Record::kLegState), is_clean_state) &&
         std::ranges::all_of(call.get_records(pb::Record::kExpectation), has_one_owner);
}

// True if a node that saw the start of a leg has that leg in progress at `time` or later. Another node can
// take a retransmission for that.
bool has_continued(const Call& call, Timestamp time) {
  return std::ranges::any_of(call.legs, [&](const CallLeg& leg) {
    return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
      const pb::LegRecord& state = record->leg_state();
      return !state.is_start_missed() && (state.end() == 0 || state.end() >= time);
    });
  });
}

void remove_records_from(Timestamp time, Call& call) {
  const auto is_later = [&](const pb::Record* record) {
    return !record->gap().is_resolved() && get_last_time(*record) >= time;
  };
  std::erase_if(call.legs, [&](const CallLeg& leg) { return leg.parent && leg.start >= time; });
  for (CallLeg& leg : call.legs) {
    std::erase_if(leg.records, is_later);
    std::erase_if(leg.states, is_later);
  }
}

pb::CompletionRequest make_request(const Call& call, const CallEnd& end) {
  pb::CompletionRequest request;
  for (const CallLeg& leg : call.legs) {
    pb::CompletionRequest::Leg& entry = *request.add_legs();
    *entry.mutable_id() = to_proto(leg.id);
    entry.set_start(leg.start);
  }
  Timestamp last_time = end.time;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment))
    last_time = std::max(last_time, get_last_time(*record));
  request.set_until(last_time + kCleanEndSilence);
  return request;
}

}  // namespace

std::string format_full_revision(const pb::Manifest& manifest) {
  return (manifest.complete_until() == 0 ? "" : format_time(manifest.complete_until())) + manifest.revision();
}

EarlySeals::EarlySeals(std::span<const pb::Record* const> records) {
  for (const pb::Record* record : records) {
    if (is_early_seal_input(record)) records_.emplace(from_proto(record->leg()), record);
  }
}

std::vector<const pb::Record*> EarlySeals::list_records(const CallLeg& leg) const {
  std::vector<const pb::Record*> records;
  for (auto [entry, last] = records_.equal_range(leg.id); entry != last; ++entry) {
    if (leg.scope.contains(entry->second->time())) records.push_back(entry->second);
  }
  return records;
}

bool EarlySeals::has_seal(const Call& call) const {
  return std::ranges::any_of(call.legs, [&](const CallLeg& leg) {
    return std::ranges::any_of(list_records(leg), &pb::Record::has_early_seal);
  });
}

std::optional<pb::EarlySealRecord> EarlySeals::find_seal(const Call& call) const {
  const auto get_rank = [](const pb::EarlySealRecord& seal) {
    return std::tuple(seal.complete_until(), -seal.sealed_at(), std::string_view(seal.revision()));
  };
  std::optional<pb::EarlySealRecord> best;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : list_records(leg)) {
      const pb::EarlySealRecord& seal = record->early_seal();
      if (record->has_early_seal() && (!best || get_rank(seal) > get_rank(*best))) best = seal;
    }
  }
  return best && !has_continued(call, best->complete_until()) ? best : std::nullopt;
}

const pb::CompletionRecord* EarlySeals::find_completion(const CallLeg& leg, const std::string& node,
                                                        Timestamp time) const {
  const pb::CompletionRecord* first = nullptr;
  for (const pb::Record* record : list_records(leg)) {
    const Timestamp end = record->completion().coverage().range().end();
    if (record->node() == node && end >= time && (!first || end < first->coverage().range().end()))
      first = &record->completion();
  }
  return first;
}

// The revision omits everything from complete_until on, which only some of the nodes may have published.
pb::Manifest EarlySeals::build_revision(Call call, CoverageTable coverage, const pb::EarlySealRecord& seal,
                                        const pb::Manifest& unsealed) const {
  const Timestamp until = seal.complete_until();
  remove_records_from(until, call);
  for (const std::string& node : call.get_nodes()) {
    std::vector<pb::Coverage>& entries = coverage[node].entries;
    *entries.emplace_back().mutable_range() = to_proto(TimeRange{until, kMaxTimestamp});
    for (CallLeg& leg : call.legs) {
      const pb::CompletionRecord* completion = find_completion(leg, node, until);
      if (!completion) continue;
      entries.insert(entries.end() - 1, completion->coverage());
      for (const pb::Record& record : completion->records()) {
        if (leg.scope.contains(get_scope_time(record))) leg.records.push_back(&record);
      }
    }
  }
  // The time of a seal tells which coverage is overdue. None is missing here for lack of time.
  pb::Manifest manifest =
      build_manifest(call, find_call_end(call, coverage), coverage, until + kSealTimeout, until);
  for (pb::WithheldRange& range : list_withheld_ranges(call))
    *manifest.add_withheld_ranges() = std::move(range);
  manifest.mutable_possible_gaps()->MergeFrom(unsealed.possible_gaps());
  *manifest.mutable_other_outages() = unsealed.other_outages();
  manifest.set_outages_final_at(unsealed.outages_final_at());
  manifest.clear_sealed_at();
  manifest.set_early_sealed_at(seal.sealed_at());
  manifest.set_complete_until(until);
  manifest.set_is_early(true);
  return manifest;
}

void EarlySeals::describe_final_seal(const Call& call, pb::Manifest& manifest) const {
  const std::optional<pb::EarlySealRecord> seal = find_seal(call);
  if (!seal) return;
  manifest.set_early_sealed_at(seal->sealed_at());
  if (seal->revision() == manifest.revision()) manifest.set_complete_until(seal->complete_until());
}

std::optional<pb::Record> EarlySeals::add_early_revision(const Call& call, const CallEnd& end,
                                                         const CoverageTable& coverage, Timestamp now,
                                                         const std::function<bool()>& awaits_other_node,
                                                         pb::Manifest& manifest) const {
  if (const std::optional<pb::EarlySealRecord> seal = find_seal(call)) {
    *manifest.mutable_early_revision() = build_revision(call, coverage, *seal, manifest);
    return std::nullopt;
  }
  if (now >= end.time + kTailDuration || !manifest.gaps().empty() || !has_clean_signaling(call, end))
    return std::nullopt;

  pb::Manifest::EarlySealWait& wait = *manifest.mutable_early_seal_wait();
  *wait.mutable_request() = make_request(call, end);
  const Timestamp until = wait.request().until();
  for (const std::string& node : call.get_nodes()) {
    const auto is_complete = [&](const CallLeg& leg) { return find_completion(leg, node, until) != nullptr; };
    if (!std::ranges::all_of(call.legs, is_complete)) wait.add_nodes(node);
  }
  if (!wait.nodes().empty()) return std::nullopt;

  pb::Record record = make_record(call.get_root().id, "", call.get_root().start);
  pb::EarlySealRecord& seal = *record.mutable_early_seal();
  seal.set_sealed_at(now);
  seal.set_complete_until(until);
  pb::Manifest revision = build_revision(call, coverage, seal, manifest);
  // A gap can also be coverage that is about to arrive, so the wait continues.
  if (!revision.gaps().empty() || awaits_other_node()) return std::nullopt;
  seal.set_revision(revision.revision());
  manifest.clear_early_seal_wait();
  *manifest.mutable_early_revision() = std::move(revision);
  return record;
}

}  // namespace callcap
