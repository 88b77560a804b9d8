#include "api/finding_retention.h"

#include "index/call_keeper.h"
#include "manifest/media_expiry.h"
#include "rules/rule_follower.h"

namespace callcap {
namespace {

constexpr char kCursorKey[] = "finding-retention-cursor";
constexpr size_t kPageSize = 1000;
constexpr size_t kMaxConcurrentCallCount = 16;

}  // namespace

Task<Status> FindingRetention::extend_sealed_calls() {
  if (!context_.recording_rules) co_return absl::OkStatus();
  const std::vector<pb::Rule> rules =
      (co_await context_.recording_rules->wait_for_rules(context_.clock.get_time()))->get_finding_rules();
  ExportQuery query{.start_range = {kMaxTimestamp, 0}, .follows = true, .page_size = kPageSize};
  for (const pb::Rule& rule : rules) {
    query.start_range = {std::min(query.start_range.start, rule.created_at()),
                         std::max(query.start_range.end, get_removal_time(rule))};
  }
  if (query.start_range.end < context_.clock.get_time() - kDay) co_return absl::OkStatus();
  const StatusOr<CatalogEntry> cursor = co_await index_.get_entry(kCursorKey);
  if (!absl::IsNotFound(cursor.status())) CO_RETURN_IF_ERROR(cursor.status());
  query.cursor = cursor.value_or(CatalogEntry()).value;
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(const ExportPage page, co_await index_.export_calls(query));
    TaskGroup<Status> copies(context_.loop);
    Status status;
    for (const ExportedCall& call : page.calls) {
      const auto& findings = call.record.quality().findings();
      Duration retention = 0;
      for (const pb::Rule& rule : rules) {
        if (TimeRange{rule.created_at(), get_removal_time(rule)}.contains(call.id.start) &&
            !findings.empty() &&
            (rule.finding() == kAnyFinding || std::ranges::count(findings, rule.finding()) > 0))
          retention = std::max(retention, rule.payload_retention());
      }
      if (retention == 0) continue;
      if (copies.get_pending_count() == kMaxConcurrentCallCount) status.Update(*co_await copies.take_next());
      copies.add_task(extend_call(format_manifest_id(call.id), retention));
    }
    while (const std::optional<Status> result = co_await copies.take_next()) status.Update(*result);
    CO_RETURN_IF_ERROR(status);
    has_more = page.has_more;
    query.cursor = page.cursor;
    if (page.calls.empty()) continue;
    // An export refuses a cursor from before the retention.
    const Timestamp now = context_.clock.get_time();
    CO_RETURN_IF_ERROR(co_await index_.put_entry(
        {kCursorKey, static_cast<uint64_t>(now), page.cursor, now + context_.retention / 2}));
  }
  co_return absl::OkStatus();
}

Task<Status> FindingRetention::extend_call(std::string id, Duration retention) {
  CO_ASSIGN_OR_RETURN(std::vector<pb::Manifest> calls, co_await index_.find_calls(std::move(id)));
  if (calls.empty()) co_return absl::OkStatus();
  skip_expired_blocks(calls.front(), std::bind_front(&ClusterClock::subtract_elapsed_time, &context_.clock));
  std::vector<pb::Record> records;
  std::ranges::copy_if(calls.front().fragments(), std::back_inserter(records), [&](const pb::Record& record) {
    const pb::BlockLocation& location = record.fragment().location();
    return location.content() == pb::BlockLocation::COMPLETE && location.has_successor() &&
           location.retention_seconds() * kSecond < retention;
  });
  const Status status = co_await copy_blocks(context_.loop, records, [&](pb::BlockLocation location) {
    return store_.extend_block_retention(std::move(location), retention);
  });
  for (pb::Record& record : records) record.mutable_fragment()->clear_is_kept();
  CO_RETURN_IF_ERROR(co_await index_.add_records(std::move(records)));
  co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace callcap
