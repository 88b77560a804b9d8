#include "index/call_record.h"

#include <cmath>
#include <ranges>

#include "findings/stream_records.h"
#include "index/peer_attempts.h"
#include "index/row.h"
#include "manifest/early_seal.h"
#include "manifest/manifest_json.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using RecordAttempt = pb::CallRecord::Attempt;

void add_distinct_texts(const auto& texts, google::protobuf::RepeatedPtrField<std::string>& list) {
  for (const std::string& text : texts) {
    if (!text.empty() && std::ranges::count(list, text) == 0) *list.Add() = text;
  }
}

pb::CallRecord::Quality make_quality(const CallSummary& summary) {
  pb::CallRecord::Quality quality;
  quality.set_mos_tenths(std::lround(10 * summary.mos.value_or(0)));
  quality.set_loss_permille(std::lround(10 * summary.loss_percent.value_or(0)));
  quality.mutable_findings()->Assign(summary.finding_kinds.begin(), summary.finding_kinds.end());
  return quality;
}

// Returns an empty name for a peer. Of several owners, that which reported the call counts.
std::string find_node_name(const std::string& endpoint, Timestamp time, const CallSummary& summary,
                           const Topology& topology) {
  const std::vector<AddressOwner>& owners = topology.get_history(get_address(endpoint));
  const auto owner = std::ranges::max_element(owners, {}, [&](const AddressOwner& item) {
    return std::pair(std::ranges::binary_search(summary.nodes, item.node), item.range.contains(time));
  });
  return owner == owners.end() ? "" : owner->node;
}

RecordAttempt make_attempt(const pb::Attempt& attempt, Timestamp start, Timestamp leg_end) {
  RecordAttempt result;
  result.set_source(attempt.source());
  result.set_destination(attempt.destination());
  result.set_start(start);
  result.set_end(attempt.end());
  result.set_final_status(attempt.final_status());
  if (attempt.alerting_delay() != 0) {
    result.set_post_dial_delay(attempt.start() + attempt.alerting_delay() - start);
  } else if (is_answered(&attempt)) {
    result.set_post_dial_delay(std::max<Duration>(1, attempt.end() - start));
  }
  if (is_answered(&attempt))
    result.set_duration(
        std::max<Duration>(0, (attempt.bye_time() ? attempt.bye_time() : leg_end) - attempt.end()));
  return result;
}

void add_attempts(const pb::Manifest& manifest, pb::CallRecord& record) {
  std::vector<const pb::Attempt*> attempts;
  std::map<const pb::Attempt*, Timestamp> leg_ends;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    for (const pb::Attempt& attempt : leg.state().attempts()) {
      attempts.push_back(&attempt);
      leg_ends[&attempt] = leg.state().end() == 0 ? manifest.end() : leg.state().end();
    }
  }
  std::ranges::stable_sort(attempts, {}, &pb::Attempt::start);
  std::map<std::pair<IpAddress, IpAddress>, Timestamp> challenge_starts;
  for (const pb::Attempt* attempt : attempts) {
    const std::pair hop(get_address(attempt->source()), get_address(attempt->destination()));
    const auto start = challenge_starts.try_emplace(hop, attempt->start()).first;
    if (is_answered_challenge(*attempt, attempts)) continue;
    *record.add_attempts() = make_attempt(*attempt, start->second, leg_ends[attempt]);
    challenge_starts.erase(start);
  }
}

// The figures are those by which a search with this peer selects calls.
pb::CallRecord::Quality find_peer_quality(const pb::Manifest& manifest, const IpAddress& address,
                                          const pb::CallRecord::Quality& call_quality) {
  const PeerAttempts peer(manifest, {address});
  const auto is_included = [&](const auto& item) { return peer.includes_media(from_proto(item.range())); };
  const auto included_count = std::ranges::count_if(manifest.media_path(), is_included) +
                              std::ranges::count_if(manifest.findings(), is_included);
  if (included_count == manifest.media_path_size() + manifest.findings_size()) return call_quality;
  return included_count == 0 ? pb::CallRecord::Quality()
                             : make_quality(make_call_summary(peer.select_media(manifest)));
}

void add_latest_version(const LegId& leg, pb::CallRecordVersion version, CallRecordVersions& versions) {
  const auto get_rank = [](const pb::CallRecordVersion& ranked) {
    return std::tuple(ranked.version(), ranked.has_content(), ranked.written_at());
  };
  const auto [entry, is_first] = versions.try_emplace({version.start(), leg});
  pb::CallRecordVersion& latest = entry->second;
  if (is_first || get_rank(version) > get_rank(latest) ||
      (get_rank(version) == get_rank(latest) && version.SerializeAsString() > latest.SerializeAsString()))
    latest = std::move(version);
}

std::vector<std::string_view> list_distinct_seals(std::string_view values) {
  std::vector<std::string_view> seals;
  while (const auto value = take_value(values)) {
    if (read_record_header(*value).fact == pb::Record::kSeal) seals.push_back(*value);
  }
  std::ranges::sort(seals);
  seals.erase(std::ranges::unique(seals).begin(), seals.end());
  return seals;
}

std::vector<std::string_view> list_serialized_versions(std::string_view seal) {
  return find_nested_fields(seal, pb::Record::kSealFieldNumber, pb::SealRecord::kCallRecordsFieldNumber);
}

}  // namespace

void add_recorded_ids(const LegId& leg, std::string_view values, std::set<ManifestId>& ids) {
  for (const std::string_view seal : list_distinct_seals(values)) {
    for (const std::string_view version : list_serialized_versions(seal))
      ids.insert(
          {static_cast<Timestamp>(find_varint_field(version, pb::CallRecordVersion::kStartFieldNumber)),
           leg});
  }
}

CallRecordVersions list_row_versions(const LegId& leg, std::string_view values) {
  CallRecordVersions versions;
  const std::string merged =
      contains_fact(values, {pb::Record::kDeletion}) ? merge_values(make_leg_key(leg), values) : "";
  for (const std::string_view seal : list_distinct_seals(merged.empty() ? values : merged)) {
    // The call of such a seal had expired before its backup.
    if (find_varint_field(seal, pb::Record::kRestoredHorizonFieldNumber) != 0) continue;
    for (const std::string_view version : list_serialized_versions(seal))
      add_latest_version(leg, parse_message<pb::CallRecordVersion>(version), versions);
  }
  return versions;
}

CallRecordVersions list_call_versions(const Call& call) {
  CallRecordVersions versions;
  for (const pb::Record* record : call.get_records(pb::Record::kSeal)) {
    for (const pb::CallRecordVersion& version : record->seal().call_records())
      add_latest_version(from_proto(record->leg()), version, versions);
  }
  return versions;
}

pb::CallRecord make_call_record(const pb::Manifest& manifest, const CallSummary& summary,
                                const Topology& topology) {
  pb::CallRecord record;
  record.set_is_shed(manifest.state() == pb::Manifest::NOT_CAPTURED);
  record.set_revision(format_full_revision(manifest));
  record.set_from_number(summary.from_number);
  record.set_to_number(summary.to_number);
  record.set_answered_at(manifest.legs(0).state().answered_at());
  record.set_end(manifest.end());
  record.set_end_reason(manifest.end_reason());
  record.set_final_status(summary.final_status);
  record.set_gap_count(manifest.gaps_size());
  *record.mutable_quality() = make_quality(summary);
  add_distinct_texts(summary.nodes, *record.mutable_nodes());
  add_distinct_texts(summary.codecs, *record.mutable_codecs());
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    add_distinct_texts(std::views::single(leg.state().call_id()), *record.mutable_call_ids());
    add_distinct_texts(leg.state().user_agents(), *record.mutable_user_agents());
    add_distinct_texts(leg.state().indexed_headers(), *record.mutable_indexed_headers());
  }
  if (!record.is_shed()) add_attempts(manifest, record);
  std::set<IpAddress> rated_peers;
  for (RecordAttempt& attempt : std::views::reverse(*record.mutable_attempts())) {
    attempt.set_source_node(find_node_name(attempt.source(), attempt.start(), summary, topology));
    attempt.set_destination_node(find_node_name(attempt.destination(), attempt.start(), summary, topology));
    if (!attempt.source_node().empty() && !attempt.destination_node().empty()) continue;
    const IpAddress peer =
        get_address(attempt.destination_node().empty() ? attempt.destination() : attempt.source());
    if (rated_peers.insert(peer).second)
      *attempt.mutable_quality() = find_peer_quality(manifest, peer, record.quality());
  }
  return record;
}

void update_versions(const ManifestId& id, pb::CallRecord content, Timestamp now,
                     CallRecordVersions& versions) {
  const auto advance_version = [now](pb::CallRecordVersion& version) {
    version.set_version(std::max(now, version.version() + 1));
    version.set_written_at(now);
  };
  for (auto& [other_id, version] : versions) {
    if (other_id == id) continue;
    content.add_replaced_ids(format_manifest_id(other_id));
    if (version.has_content()) advance_version(version);
    version.clear_content();
  }
  pb::CallRecordVersion& version = versions[id];
  if (version.content().SerializeAsString() == content.SerializeAsString()) return;
  version.set_start(id.start);
  advance_version(version);
  *version.mutable_content() = std::move(content);
}

}  // namespace callcap
