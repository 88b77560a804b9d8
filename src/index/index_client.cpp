#include "index/index_client.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/deleted_blocks.h"
#include "index/call_export.h"
#include "index/call_keeper.h"
#include "index/call_search.h"
#include "index/call_statistics.h"
#include "index/deletion_witness.h"
#include "index/loss_answers.h"
#include "index/question_eraser.h"
#include "index/row_losses.h"
#include "index/rpc_methods.h"
#include "index/search_terms.h"
#include "index/withheld_eraser.h"
#include "manifest/withheld_packets.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/undecrypted_tls.h"

namespace callcap {
namespace {

// A new replica waits for an unreachable peer before it counts.
constexpr Duration kCatchUpTimeout = 4500 * kMillisecond;
constexpr size_t kScanRowCount = 2000;

std::optional<CatalogEntry> parse_catalog_entry(const std::string& key, const MergedRow& row, Timestamp now) {
  if (row.values.empty()) return std::nullopt;
  const auto value = parse_message<pb::CatalogValue>(split_values(row.values).front());
  if (value.expires_at() <= now) return std::nullopt;
  return CatalogEntry{key.substr(1), value.version(), value.value(), value.expires_at()};
}

RangeSet find_undecrypted_times(const CoverageHistory& history) {
  std::vector<TimeRange> ranges;
  for (const pb::Coverage& entry : history.entries) {
    for (const pb::Loss& loss : entry.losses()) {
      if (loss.reason() == kUndecryptedTlsReason)
        ranges.push_back({loss.range().start() - kMaxUndecryptedRecordAge, loss.range().end()});
    }
  }
  return RangeSet::from_ranges(std::move(ranges));
}

NodeCoverage summarize_coverage(const CoverageTable& table, const std::string& node,
                                Timestamp retention_start) {
  const CallCoverage coverage(table, node, kMaxTimestamp, kAllShards);
  NodeCoverage summary{.node = node,
                       .covered_until = coverage.get_published_until(),
                       .sniffer_until = table.at(node).membership.end,
                       .has_only_media = find_traffic(table.at(node)) == pb::Coverage::MEDIA};
  if (summary.covered_until == 0) return summary;
  const Timestamp start =
      std::max(retention_start, coverage.get_expected_range(table.at(node).membership).start);
  summary.outages = coverage.find_gaps(RangeSet({start, summary.covered_until}));
  append_gaps(summary.outages, node,
              find_undecrypted_times(table.at(node)).get_intersection({start, kMaxTimestamp}),
              get_gap_reason_name(GapReason::kEncrypted),
              node + " could not decrypt TLS records, which may have held whole calls");
  std::ranges::sort(summary.outages, std::greater(),
                    [](const pb::ManifestGap& gap) { return gap.range().start(); });
  return summary;
}

// Reverses the percent-encoding that a manifest gives to the bytes of a Call-ID that are not UTF-8.
std::string unescape_call_id(const std::string& call_id) {
  std::vector<std::pair<std::string, std::string>> replacements;
  for (int byte = 0x80; byte <= 0xff; ++byte)
    replacements.emplace_back(fmt::format("%{:02X}", byte), std::string{static_cast<char>(byte)});
  return absl::StrReplaceAll(call_id, replacements);
}

bool has_call_id(const pb::Manifest& manifest, const std::string& call_id) {
  return std::ranges::any_of(manifest.legs(),
                             [&](const pb::ManifestLeg& leg) { return leg.state().call_id() == call_id; });
}

BlockLocations list_kept_blocks(const std::vector<EvaluatedCall>& calls) {
  BlockLocations blocks;
  for (const EvaluatedCall& call : calls) blocks.insert(call.kept_blocks.begin(), call.kept_blocks.end());
  return blocks;
}

class QuorumIndexClient : public IndexClient {
 public:
  explicit QuorumIndexClient(NodeContext& context)
      : context_(context),
        quorum_(context, kIndexRpcTimeout, kCatchUpTimeout),
        reader_(context, quorum_),
        lookup_reader_(context, quorum_, ManifestScope::kPossibleGaps) {}

  Task<StatusOr<std::vector<pb::Manifest>>> find_calls(std::string identifier) override {
    return find_calls_with_preview(std::move(identifier), {});
  }

  Task<StatusOr<std::vector<pb::Manifest>>> find_calls_with_preview(std::string identifier,
                                                                    PreviewHandler handle_preview) override {
    std::vector<EvaluatedCall> calls;
    if (const std::optional<ManifestId> id = parse_manifest_id(identifier)) {
      CO_ASSIGN_OR_RETURN(calls, co_await read_calls_by_id(*id, handle_preview));
    }
    if (calls.empty()) {
      CO_ASSIGN_OR_RETURN(calls, co_await read_calls_by_call_id(identifier, handle_preview));
    }
    if (const std::string original = unescape_call_id(identifier); original != identifier) {
      CO_ASSIGN_OR_RETURN(auto escaped_calls, co_await read_calls_by_call_id(original));
      for (EvaluatedCall& call : escaped_calls) {
        if (has_call_id(call.manifest, identifier)) calls.push_back(std::move(call));
      }
      std::ranges::stable_sort(calls, {}, [](const EvaluatedCall& call) { return call.manifest.start(); });
    }
    if (calls.empty()) CO_RETURN_IF_ERROR(co_await confirm_absence(context_, quorum_, identifier));
    std::vector<pb::Manifest> manifests;
    for (EvaluatedCall& call : calls) manifests.push_back(std::move(call.manifest));
    co_return manifests;
  }

  Task<StatusOr<bool>> is_call_deleted(ManifestId id) override {
    const std::vector<std::string> keys = {make_leg_key(id.leg)};
    RowSet rows = co_await quorum_.read_keys(keys);
    CO_RETURN_IF_ERROR(rows.failures.error);
    co_return std::ranges::any_of(
        select_records(rows.rows[keys[0]].values, {pb::Record::kDeletion}), [&](const pb::Record& record) {
          return !record.deletion().has_only_node() &&
                 TimeRange{record.time(), record.deletion().end()}.contains(id.start);
        });
  }

  Task<StatusOr<std::vector<pb::Record>>> find_withheld_fragments(pb::Manifest manifest) override {
    std::map<std::string, RangeSet> ranges_by_key;
    for (const pb::WithheldRange& entry : manifest.withheld_ranges()) {
      if (!entry.is_resolved())
        ranges_by_key[make_leg_key(from_proto(entry.stream()))].add_range(from_proto(entry.range()));
    }
    std::vector<std::string> keys;
    for (const auto& [key, ranges] : ranges_by_key) keys.push_back(key);
    RowSet rows = co_await quorum_.read_keys(std::move(keys));
    CO_RETURN_IF_ERROR(rows.failures.error);
    std::vector<pb::Record> fragments;
    for (const auto& [key, ranges] : ranges_by_key) {
      const LegId stream = parse_leg_key(key);
      for (pb::Record& record : select_records(rows.rows[key].values, {pb::Record::kWithheld})) {
        *record.mutable_leg() = to_proto(stream);
        if (ranges.contains_range({record.time(), record.time() + 1}))
          fragments.push_back(make_withheld_fragment(record, stream, record.time()));
      }
    }
    co_return fragments;
  }

  Task<StatusOr<SearchPage>> search_calls(SearchQuery query) override {
    return find_search_page(context_, quorum_, std::move(query));
  }

  Task<StatusOr<ExportPage>> export_calls(ExportQuery query) override {
    return read_export_page(context_, quorum_, std::move(query));
  }

  Task<StatusOr<Statistics>> read_statistics(StatisticsQuery query) override {
    return read_call_statistics(context_, quorum_, std::move(query));
  }

  Task<StatusOr<uint64_t>> read_loss_digest() override {
    return callcap::read_loss_digest(context_, quorum_);
  }

  bool is_likely_available(const std::string& key) override {
    return get_row_shards(make_catalog_key(key)) & quorum_.predict_available_shards();
  }

  Task<StatusOr<std::vector<NodeCoverage>>> get_coverage() override {
    Timestamp retention_start = std::max<Timestamp>(0, context_.get_retention_horizon());
    KeyRange range = {make_coverage_key(retention_start / kDay, ""), make_coverage_key(kMaxTimestamp, "")};
    RowSet rows;
    while (!range.start.empty()) {
      RowSet page = co_await quorum_.read_range(range, quorum_.choose_available_shard(), kScanRowCount);
      CO_RETURN_IF_ERROR(page.failures.error);
      rows.rows.merge(page.rows);
      range.start = page.next_key;
      retention_start = std::max(retention_start, page.retention_horizon);
    }
    CO_ASSIGN_OR_RETURN(const Timestamp backup_horizon, co_await read_backup_horizon());
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    co_return co_await run_in_worker(context_.loop, WorkerPool::kQuery, [&] {
      const uint32_t timeline = context_.clock.get_timeline();
      const CoverageTable table = CoverageTimelines(rows, *view).get_table(timeline);
      // A standalone node has no registration that could date its first start.
      const Timestamp start =
          timeline == 0 && !context_.is_standalone ? retention_start : find_first_covered_time(table);
      std::vector<NodeCoverage> summaries;
      for (const auto& [node, history] : table) {
        summaries.push_back(summarize_coverage(table, node, std::max(start, retention_start)));
        summaries.back().retention_horizon = std::max(retention_start, backup_horizon);
      }
      return summaries;
    });
  }

  Task<Status> keep_call(pb::Manifest manifest, std::vector<pb::Record> kept_fragments,
                         pb::KeepRecord::Reason reason) override {
    for (pb::Record& record : kept_fragments) record.mutable_fragment()->set_is_kept(true);
    CO_RETURN_IF_ERROR(co_await write_kept_fragments(
        quorum_, from_proto(manifest.legs(0).id()),
        std::vector(manifest.fragments().begin(), manifest.fragments().end()), std::move(kept_fragments)));
    co_return co_await write_keep_records(quorum_, manifest, reason);
  }

  Task<Status> add_records(std::vector<pb::Record> records) override {
    return quorum_.write_records(std::move(records), LogQuorum::kRequired);
  }

  Task<Status> delete_call(pb::Manifest manifest, Timestamp deadline) override {
    CO_ASSIGN_OR_RETURN(const auto calls,
                        co_await read_calls({from_proto(manifest.legs(0).id())}, manifest.start()));
    std::vector<pb::Record> tombstones;
    std::set<LegId> withholding_legs;
    std::vector<LegScope> legs;
    for (const EvaluatedCall& call : calls) {
      std::ranges::move(make_tombstones(call.legs, call.record_range.start, call.deletion_end),
                        std::back_inserter(tombstones));
      for (const LegScope& leg : call.legs) {
        legs.push_back(leg);
        if (!leg.withheld_ranges.empty()) withholding_legs.insert(leg.id);
      }
    }
    QuorumClient writer = quorum_.limit_write_time(deadline);
    const Status write_status = co_await writer.write_records(std::move(tombstones), LogQuorum::kRequired);
    if (!is_log_error(write_status)) CO_RETURN_IF_ERROR(write_status);
    // The replicas of the tombstones repeat this until nothing is left.
    co_await erase_withheld_packets(context_, quorum_, std::move(withholding_legs), {});
    if (const Status status = co_await release_kept_blocks(calls); !status.ok())
      spdlog::warn("cannot free the space of the deleted call {}: {}", manifest.id(), get_message(status));
    if (const Status status = co_await erase_questions(context_, *this, std::move(legs)); !status.ok())
      spdlog::warn("the questions of the deleted call {} stay until they expire: {}", manifest.id(),
                   get_message(status));
    co_return write_status;
  }

  Task<Status> put_entry(CatalogEntry entry) override {
    std::vector<pb::Row> rows = {make_catalog_row(std::move(entry))};
    co_return (co_await quorum_.write_rows(std::move(rows), /*coverage_shards=*/0, LogQuorum::kRequired))
        .error;
  }

  Task<StatusOr<CatalogEntry>> get_entry(std::string key) override {
    CO_ASSIGN_OR_RETURN(auto entries,
                        co_await confirm_entries(co_await quorum_.read_keys({make_catalog_key(key)})));
    if (entries.empty()) co_return absl::NotFoundError("no catalog entry " + key);
    co_return std::move(entries.front());
  }

  Task<StatusOr<std::vector<CatalogEntry>>> scan_entries(std::string prefix, std::string start_after,
                                                         size_t limit) override {
    KeyRange range = make_prefix_range(make_catalog_key(prefix));
    range.start = std::max(range.start, make_catalog_key(start_after) + '\0');
    std::vector<CatalogEntry> entries;
    // Expired entries take up rows, so each further request is larger.
    for (size_t row_count = std::min(limit, kScanRowCount);
         entries.size() < limit && !range.start.empty() && range.start < range.end;
         row_count = std::min(2 * row_count, kScanRowCount)) {
      RowSet rows = co_await quorum_.read_range(range, kAllShards, row_count);
      range.start = rows.next_key;
      CO_ASSIGN_OR_RETURN(auto page, co_await confirm_entries(std::move(rows)));
      std::ranges::move(page, std::back_inserter(entries));
    }
    entries.resize(std::min(entries.size(), limit));
    co_return entries;
  }

  Task<CatalogScan> scan_entry_range(std::string /*prefix*/, std::string start_after,
                                     std::string last_key) override {
    KeyRange range = {make_catalog_key(start_after) + '\0', make_catalog_key(last_key) + '\0'};
    CatalogScan scan;
    ShardMask shards = kAllShards;
    while (!range.start.empty() && range.start < range.end && shards != 0) {
      RowSet rows = co_await quorum_.read_range(range, shards, kScanRowCount);
      range.start = rows.next_key;
      const ShardFailures failures = std::exchange(rows.failures, {});
      scan.error.Update(failures.error);
      shards &= ~failures.shards;
      std::erase_if(rows.rows, [&](const auto& row) { return !(get_row_shards(row.first) & shards); });
      auto page = co_await confirm_entries(std::move(rows));
      scan.error.Update(page.status());
      if (page.ok()) std::ranges::move(*page, std::back_inserter(scan.entries));
    }
    co_return scan;
  }

  Task<StatusOr<Timestamp>> read_retention_horizon() override {
    const RowSet rows = co_await quorum_.read_range(make_prefix_range(make_catalog_key("")),
                                                    quorum_.choose_available_shard(), 1);
    CO_RETURN_IF_ERROR(rows.failures.error);
    co_return rows.retention_horizon;
  }

 private:
  // A restore writes it to every shard.
  Task<StatusOr<Timestamp>> read_backup_horizon() {
    const ShardMask shard_bit = quorum_.choose_available_shard();
    const std::string key = make_loss_key(std::countr_zero(shard_bit));
    RowSet rows = co_await quorum_.read_range(make_prefix_range(key), shard_bit, 1);
    CO_RETURN_IF_ERROR(rows.failures.error);
    co_return find_backup_horizon(rows.rows[key].values, context_.clock.get_time());
  }

  Task<Status> release_kept_blocks(const std::vector<EvaluatedCall>& deleted_calls) {
    BlockLocations blocks = list_kept_blocks(deleted_calls);
    if (blocks.empty()) co_return absl::OkStatus();
    std::vector<LegId> legs;
    for (const EvaluatedCall& call : deleted_calls)
      std::ranges::transform(call.legs, std::back_inserter(legs), &LegScope::id);
    // Late records can have divided a kept call into several, which then share blocks.
    CO_ASSIGN_OR_RETURN(const auto other_calls, co_await reader_.read_calls(std::move(legs)));
    for (const EvaluatedCall& call : other_calls) CO_RETURN_IF_ERROR(call.status);
    for (const auto& [id, location] : list_kept_blocks(other_calls)) blocks.erase(id);
    co_return co_await put_deleted_blocks(*this, std::move(blocks));
  }

  Task<StatusOr<std::vector<EvaluatedCall>>> read_calls_by_id(ManifestId id, PreviewHandler handle_preview) {
    const std::vector<std::string> keys = {make_leg_key(id.leg)};
    RowSet rows = co_await quorum_.read_keys(keys);
    CO_RETURN_IF_ERROR(rows.failures.error);
    // The row's call can be another use of the LegId.
    const PreviewHandler handle_matching_preview = [&](pb::Manifest preview) {
      if (handle_preview && preview.id() == format_manifest_id(id)) handle_preview(std::move(preview));
    };
    co_return co_await read_calls({id.leg}, id.start, std::move(rows), handle_matching_preview);
  }

  Task<StatusOr<std::vector<EvaluatedCall>>> read_calls_by_call_id(std::string call_id,
                                                                   PreviewHandler handle_preview = {}) {
    RowSet rows = co_await lookup_reader_.read_call_id_rows(hash_call_id(call_id, context_.hash_key));
    CO_RETURN_IF_ERROR(rows.failures.error);
    std::vector<LegId> legs;
    for (const auto& [key, row] : rows.rows) legs.push_back(parse_leg_key(key));
    co_return co_await read_calls(std::move(legs), std::nullopt, std::move(rows), std::move(handle_preview));
  }

  // Returns the calls that have one of `legs`, at `time` if it is given.
  Task<StatusOr<std::vector<EvaluatedCall>>> read_calls(std::vector<LegId> legs,
                                                        std::optional<Timestamp> time,
                                                        std::optional<RowSet> leg_rows = std::nullopt,
                                                        PreviewHandler handle_preview = {}) {
    CO_ASSIGN_OR_RETURN(
        std::vector<EvaluatedCall> calls,
        co_await lookup_reader_.read_calls(legs, std::move(leg_rows), std::move(handle_preview)));
    std::erase_if(calls, [&](const EvaluatedCall& call) {
      return std::ranges::none_of(call.legs, [&](const LegScope& leg) {
        return std::ranges::count(legs, leg.id) &&
               (!time || (leg.scope.contains(*time) && call.record_range.contains(*time)));
      });
    });
    for (const EvaluatedCall& call : calls) CO_RETURN_IF_ERROR(call.status);
    co_return calls;
  }

  // Returns the entries of `rows` once they are on a quorum, so that no later read returns an older one.
  Task<StatusOr<std::vector<CatalogEntry>>> confirm_entries(RowSet rows) {
    CO_RETURN_IF_ERROR(rows.failures.error);
    CO_RETURN_IF_ERROR((co_await quorum_.write_rows(rows.get_unreplicated_rows())).error);
    std::vector<CatalogEntry> entries;
    for (const auto& [key, row] : rows.rows) {
      if (auto entry = parse_catalog_entry(key, row, context_.clock.get_time()))
        entries.push_back(*std::move(entry));
    }
    co_return entries;
  }

  NodeContext& context_;
  QuorumClient quorum_;
  ManifestReader reader_;
  ManifestReader lookup_reader_;
};

}  // namespace

std::unique_ptr<IndexClient> make_index_client(NodeContext& context) {
  return std::make_unique<QuorumIndexClient>(context);
}

}  // namespace callcap
