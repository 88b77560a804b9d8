#include "index/call_export.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "index/call_record.h"
#include "index/call_table_keys.h"
#include "index/rpc_methods.h"
#include "index/ticks.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// The feed is read up to this long ago. Nearly every record is on all its replicas by then.
constexpr Duration kFeedDelay = 3 * kSecond;
// The first bytes give the text of a cursor the first letter S or F.
constexpr char kScanTag = 0x48;
constexpr char kFeedTag = 0x14;

struct Cursor {
  bool is_in_feed = false;
  // In the scan, the time at which the feed takes over. In the feed, that at which the export ends, or 0.
  Timestamp time = 0;
  std::string position;  // The first one that has not been read.
};

std::string format_cursor(const Cursor& cursor) {
  return absl::WebSafeBase64Escape((cursor.is_in_feed ? kFeedTag : kScanTag) +
                                   encode_key_integer(cursor.time) + cursor.position);
}

Timestamp get_feed_time(const Cursor& cursor) {
  return cursor.is_in_feed ? decode_key_integer(cursor.position, 0) : cursor.time;
}

StatusOr<Cursor> parse_cursor(const std::string& text, TimeRange valid_times) {
  constexpr size_t kPositionOffset = 1 + sizeof(Timestamp);
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(text, &bytes) || bytes.size() < kPositionOffset + sizeof(Timestamp) ||
      (bytes[0] != kScanTag && bytes[0] != kFeedTag))
    return absl::InvalidArgumentError(fmt::format("cursor \"{}\" is not from an export", text));
  Cursor cursor{bytes[0] == kFeedTag, static_cast<Timestamp>(decode_key_integer(bytes, 1)),
                bytes.substr(kPositionOffset)};
  if (valid_times.contains(get_feed_time(cursor))) return cursor;
  return absl::InvalidArgumentError(fmt::format(
      "the cursor is from {}, which is in the future or past the retention, so calls would be missed; "
      "export again without it",
      format_time(get_feed_time(cursor))));
}

struct RecordRange {
  std::map<std::string, pb::CallRecordVersion> versions;  // By position.
  std::string next_position;                              // Empty if the whole range was read.
  std::vector<std::string> disputed_positions;            // The replicas differ in them.
};

RecordRange merge_responses(const ShardResponses<pb::ReadCallRecordsResponse>& responses) {
  RecordRange range;
  std::array<size_t, kShardCount> replica_counts{};
  std::map<std::string_view, std::vector<std::string_view>> copies;
  for (const auto& [shards, response] : responses) {
    for (const size_t shard : list_shards(shards)) ++replica_counts[shard];
    if (shards != 0) keep_first_bound(range.next_position, response.next_position());
    for (const auto& entry : response.entries()) {
      if (get_leg_shard(decode_record_position(entry.position()).leg) & shards)
        copies[entry.position()].push_back(entry.version());
    }
  }
  if (!range.next_position.empty()) copies.erase(copies.lower_bound(range.next_position), copies.end());
  for (const auto& [position, versions] : copies) {
    const LegId leg = decode_record_position(position).leg;
    if (static_cast<size_t>(std::ranges::count(versions, versions[0])) ==
        replica_counts[get_shard(leg.call_id_hash)]) {
      range.versions.emplace_hint(range.versions.end(), position,
                                  parse_message<pb::CallRecordVersion>(versions[0]));
    } else {
      range.disputed_positions.emplace_back(position);
    }
  }
  return range;
}

// Where the replicas of a call differ, its row decides, because the difference can be a deletion.
Task<StatusOr<RecordRange>> read_record_range(EventLoop& loop, QuorumClient& quorum,
                                              pb::ReadCallRecordsRequest request) {
  CO_ASSIGN_OR_RETURN(const auto responses, co_await quorum.query_all_shards(kReadCallRecords, request));
  RecordRange range =
      co_await run_in_worker(loop, WorkerPool::kQuery, [&] { return merge_responses(responses); });
  std::set<std::string> disputed_keys;
  for (const std::string& position : range.disputed_positions)
    disputed_keys.insert(make_leg_key(decode_record_position(position).leg));
  if (disputed_keys.empty()) co_return range;
  RowSet rows = co_await quorum.read_keys({disputed_keys.begin(), disputed_keys.end()});
  CO_RETURN_IF_ERROR(rows.failures.error);
  for (const std::string& position : range.disputed_positions) {
    const ManifestId id = decode_record_position(position);
    range.versions[position] = list_row_versions(id.leg, rows.rows[make_leg_key(id.leg)].values)[id];
  }
  co_return range;
}

class PageReader {
 public:
  PageReader(NodeContext& context, QuorumClient& quorum, const ExportQuery& query, Cursor cursor)
      : context_(context), quorum_(quorum), query_(query), cursor_(std::move(cursor)) {
    request_.set_limit_per_shard(std::max<size_t>(1, query.page_size / kShardCount));
    *request_.mutable_start_range() = to_proto(query.start_range);
  }

  Task<StatusOr<ExportPage>> read_page() {
    if (!cursor_.is_in_feed) CO_RETURN_IF_ERROR(co_await scan_records());
    if (cursor_.is_in_feed && page_.calls.empty()) CO_RETURN_IF_ERROR(co_await read_feed());
    page_.cursor = format_cursor(cursor_);
    co_return std::move(page_);
  }

 private:
  void add_call(const std::string& position, pb::CallRecordVersion& version) {
    const Cursor next{cursor_.is_in_feed, cursor_.is_in_feed ? 0 : cursor_.time, position + '\0'};
    page_.calls.push_back(
        {decode_record_position(position), std::move(*version.mutable_content()), format_cursor(next)});
  }

  Task<Status> scan_records() {
    request_.set_first_position(
        std::max(cursor_.position, encode_key_integer(request_.start_range().start())));
    request_.set_end_position(encode_key_integer(request_.start_range().end()));
    request_.set_fence(cursor_.time);
    CO_ASSIGN_OR_RETURN(RecordRange range, co_await read_record_range(context_.loop, quorum_, request_));
    for (auto& [position, version] : range.versions) {
      if (version.has_content() && version.written_at() < cursor_.time) add_call(position, version);
    }
    cursor_.position = range.next_position;
    if (cursor_.position.empty()) cursor_ = {true, 0, encode_key_integer(cursor_.time)};
    page_.has_more = true;
    co_return absl::OkStatus();
  }

  Task<Status> read_feed() {
    const Timestamp now = context_.clock.get_time();
    if (query_.follows || cursor_.time == 0) cursor_.time = query_.follows ? 0 : now + 1;
    const Timestamp end = query_.follows ? kMaxTimestamp : cursor_.time;
    const Timestamp fence = std::min(now - kFeedDelay, end);
    request_.set_reads_feed(true);
    request_.set_first_position(cursor_.position);
    // An export that ends looks beyond the fence, to see whether it must wait for recent records.
    request_.set_end_position(encode_key_integer(query_.follows ? fence : end));
    request_.set_fence(fence);
    CO_ASSIGN_OR_RETURN(RecordRange range, co_await read_record_range(context_.loop, quorum_, request_));
    std::string next_position = encode_key_integer(fence);
    keep_first_bound(next_position, range.next_position);
    page_.has_more = !range.next_position.empty();
    for (auto& [position, version] : range.versions) {
      // A later entry of the feed has the call, unless the export ends before it.
      const TimeRange later_times{static_cast<Timestamp>(decode_key_integer(position, 0)) + 1, end};
      if (!version.has_content() || later_times.contains(version.written_at())) continue;
      if (position < next_position) add_call(position, version);
      page_.has_more |= position >= next_position;
    }
    cursor_.position = std::max(cursor_.position, next_position);
    if (!page_.has_more) cursor_.time = 0;
    if (page_.has_more && page_.calls.empty() && next_position != range.next_position)
      co_await sleep_for(context_.loop, std::min(end - fence, kSecond));
    co_return absl::OkStatus();
  }

  NodeContext& context_;
  QuorumClient& quorum_;
  const ExportQuery& query_;
  Cursor cursor_;
  pb::ReadCallRecordsRequest request_;
  ExportPage page_;
};

}  // namespace

Task<StatusOr<ExportPage>> read_export_page(NodeContext& context, QuorumClient& quorum, ExportQuery query) {
  // After a raised retention, the index's horizon is later than this node's.
  const RowSet rows =
      co_await quorum.read_range(make_prefix_range(make_catalog_key("")), quorum.choose_available_shard(), 1);
  CO_RETURN_IF_ERROR(rows.failures.error);
  const Timestamp horizon = std::max(rows.retention_horizon, context.get_retention_horizon());
  query.start_range.start = std::max(query.start_range.start, horizon);
  const Timestamp now = context.clock.get_time();
  Cursor cursor{.time = now - kFeedDelay, .position = encode_key_integer(0)};
  if (!query.cursor.empty()) {
    CO_ASSIGN_OR_RETURN(cursor, parse_cursor(query.cursor, {horizon, now}));
  }
  PageReader reader(context, quorum, query, std::move(cursor));
  co_return co_await reader.read_page();
}

Task<> rewrite_late_records(NodeContext& context, CallTable& table) {
  QuorumClient quorum(context, kIndexRpcTimeout);
  while (true) {
    co_await sleep_until_tick(context, kReplicaTick);
    table.reset_future_fences(context.clock.get_time());
    if (!table.may_have_late_records()) continue;
    StatusOr<std::vector<pb::Record>> seals =
        co_await run_in_worker(context.loop, WorkerPool::kQuery, [&] { return table.list_late_seals(); });
    if (!seals.ok() || seals->empty()) continue;
    std::vector<pb::Row> rows;
    for (pb::Record& seal : *seals) {
      for (pb::CallRecordVersion& version : *seal.mutable_seal()->mutable_call_records())
        version.set_written_at(context.clock.get_time());
      rows.push_back(make_record_row(seal));
    }
    co_await quorum.write_rows(std::move(rows));
  }
}

}  // namespace callcap
