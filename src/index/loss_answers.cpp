#include "index/loss_answers.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "index/row_losses.h"
#include "manifest/manifest_id.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {

std::optional<LatePublication> find_late_publication(const Call& call, const CallEnd& end,
                                                     const CoverageTable& coverage, Timestamp sealed_at,
                                                     Timestamp now) {
  if (TimeRange{end.time + kTailDuration, end.earliest_time + kSealTimeout}.contains(sealed_at))
    return std::nullopt;
  const Timestamp window_end = limit_open_end(call, end, sealed_at).time + kTailDuration;
  LatePublication publication{.time = now};
  for (const std::string& node : call.get_nodes())
    publication.node_count += is_published_until(coverage, {node}, call.get_shards(), window_end);
  for (const pb::Record* record : call.get_records(pb::Record::kSeal)) {
    const pb::SealRecord& seal = record->seal();
    if (seal.published_at() != 0 && seal.published_node_count() >= publication.node_count)
      publication.time = std::min(publication.time, seal.published_at());
  }
  return publication;
}

bool may_have_lost_rows(const RowSet& legs, TimeRange write_times, const Call& call, Timestamp max_loss_end) {
  const auto has_loss = [&](const LegId& leg) {
    const auto row = legs.rows.find(make_leg_key(leg));
    return row != legs.rows.end() &&
           std::ranges::any_of(row->second.lost_times.get_ranges(), [&](TimeRange times) {
             return times.end <= max_loss_end && times.overlaps(write_times);
           });
  };
  const auto links_to_loss = [&](const pb::Record* record) {
    return requires_other_row(record->link()) && has_loss(from_proto(record->link().other()));
  };
  return std::ranges::any_of(call.legs, has_loss, &CallLeg::id) ||
         std::ranges::any_of(call.get_records(pb::Record::kLink), links_to_loss);
}

Timestamp find_revision_time(const Call& call, const std::optional<LatePublication>& publication,
                             std::string_view revision) {
  Timestamp time = kMaxTimestamp;
  for (const pb::Record* record : call.get_records(pb::Record::kSeal)) {
    const pb::SealRecord& seal = record->seal();
    const bool is_complete =
        publication ? seal.published_at() != 0 && seal.published_node_count() >= publication->node_count
                    : seal.published_at() == 0;
    if (is_complete && seal.revision() == revision)
      time = std::min(time, std::max(seal.sealed_at(), seal.published_at()));
  }
  return time;
}

void add_row_loss_gap(Call& call, google::protobuf::Arena& arena) {
  pb::Record& record = *google::protobuf::Arena::CreateMessage<pb::Record>(&arena);
  record = make_record(call.get_root().id, *call.get_nodes().begin(), call.get_root().start);
  pb::GapRecord& gap = *record.mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{call.get_start(), call.get_start() + 1});
  gap.set_reason(get_gap_reason_name(GapReason::kIndexRowsLost));
  gap.set_message("the index may have lost records of this call");
  gap.set_affects_all_nodes(true);
  call.legs.front().records.push_back(&record);
}

std::optional<pb::ManifestGap> find_late_row_loss(const RowSet& legs, const Call& call,
                                                  const pb::Manifest& manifest) {
  const std::string reason = get_gap_reason_name(GapReason::kIndexRowsLost);
  if (manifest.state() != pb::Manifest::SEALED ||
      std::ranges::count(manifest.gaps(), reason, &pb::ManifestGap::reason) > 0 ||
      !may_have_lost_rows(legs, {manifest.sealed_at(), kMaxTimestamp}, call))
    return std::nullopt;
  pb::ManifestGap gap;
  gap.set_node(*call.get_nodes().begin());
  *gap.mutable_range() = to_proto(TimeRange{call.get_start(), manifest.end() + kTailDuration});
  gap.set_reason(reason);
  gap.set_message("the index may have lost records that any node published after the seal");
  return gap;
}

std::string make_keep_marker_key(const LegId& leg) {
  return fmt::format("{}{:016x}", kKeepMarkerKeyPrefix, leg.call_id_hash);
}

Task<StatusOr<uint64_t>> read_loss_digest(NodeContext& context, QuorumClient& quorum) {
  std::vector<std::string> keys;
  for (size_t shard = 0; shard < kShardCount; ++shard) keys.push_back(make_loss_key(shard));
  RowSet rows = co_await quorum.read_keys(keys);
  CO_RETURN_IF_ERROR(rows.failures.error);
  const TimeRange retained = {std::max(context.get_retention_horizon(), rows.retention_horizon),
                              kMaxTimestamp};
  uint64_t digest = 0;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const std::string& values = rows.rows[keys[shard]].values;
    if (!find_lost_times(values, get_shard_positions(shard)).get_intersection(retained).is_empty())
      digest = hash_text(values, digest);
  }
  co_return digest;
}

Task<Status> confirm_absence(NodeContext& context, QuorumClient& quorum, std::string identifier) {
  const std::optional<ManifestId> id = parse_manifest_id(identifier);
  const LegId leg = id ? id->leg : LegId{hash_call_id(identifier, context.hash_key)};
  const std::vector<std::string> keys = {make_leg_key(leg)};
  RowSet rows = co_await quorum.read_keys(keys);
  CO_RETURN_IF_ERROR(rows.failures.error);
  const Timestamp horizon = std::max(context.get_retention_horizon(), rows.retention_horizon);
  const RangeSet lost_times = rows.rows[keys[0]].lost_times;
  if (lost_times.is_empty()) co_return absl::OkStatus();
  const RangeSet retained_times = lost_times.get_intersection({horizon, kMaxTimestamp});
  if (retained_times.is_empty()) {
    const std::vector<std::string> marker_keys = {make_catalog_key(make_keep_marker_key(leg))};
    rows = co_await quorum.read_keys(marker_keys);
    CO_RETURN_IF_ERROR(rows.failures.error);
    if (rows.rows[marker_keys[0]].values.empty()) co_return absl::OkStatus();
  }

  const KeyRange range = make_prefix_range(id ? keys[0] : make_call_id_prefix(leg.call_id_hash));
  rows = co_await quorum.read_range(range, get_leg_shard(leg), kMaxTagCount);
  CO_RETURN_IF_ERROR(rows.failures.error);
  for (const auto& [key, row] : rows.rows) {
    if (contains_fact(row.values, {pb::Record::kDeletion})) co_return absl::OkStatus();
  }
  if (retained_times.is_empty()) {
    co_return absl::UnavailableError(fmt::format(
        "a call with this Call-ID was kept, but the index has lost rows from before {}; restore a "
        "backup of the index",
        format_time(lost_times.get_ranges().back().end)));
  }
  co_return absl::UnavailableError(
      fmt::format("the index has no such call, but may have lost calls from between {} and {}; see the alert "
                  "index_rows_lost",
                  format_time(retained_times.get_ranges().front().start),
                  format_time(retained_times.get_ranges().back().end)));
}

}  // namespace callcap
