#include "index/quorum_client.h"

#include <fmt/format.h>

#include "index/deletion_log.h"
#include "index/deletion_witness.h"
#include "index/row_losses.h"
#include "index/rpc_methods.h"
#include "index/search_table.h"
#include "index/search_terms.h"
#include "index/witness_choice.h"
#include "index/write_marks.h"
#include "records/conversions.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

// How long a read waits for a settled quorum once it has a quorum.
constexpr Duration kSettledQuorumTimeout = 20 * kMillisecond;
// How long a write waits for the third replica, beyond the round trip to its site, before it needs witnesses.
constexpr Duration kLastReplicaTimeout = 10 * kMillisecond;
constexpr Duration kCatchUpRetryDelay = 200 * kMillisecond;

template <typename Response>
Task<std::pair<std::string, StatusOr<Response>>> label_response(std::string node,
                                                                Task<StatusOr<Response>> response) {
  co_return std::pair(std::move(node), co_await response);
}

ShardMask get_target_shards(std::string_view key, ShardMask coverage_shards) {
  return get_table(key) == Table::kCoverage ? coverage_shards : get_row_shards(key);
}

Status make_quorum_error(const ShardLayout& layout, ShardMask failed_shards,
                         const std::map<std::string, std::string>& problems) {
  if (failed_shards == 0) return absl::OkStatus();
  if (layout.map.epoch() == 0)
    return absl::UnavailableError("the index has no shard map yet, which needs 3 running index nodes");
  std::vector<std::string> messages;
  for (const auto& [node, message] : problems) {
    if (layout.get_shards(node) & failed_shards) messages.push_back(message);
  }
  return absl::UnavailableError(fmt::format("no quorum of index replicas ({})", fmt::join(messages, "; ")));
}

// `copies` are the canonical values of each answering replica.
MergedRow merge_copies(const std::string& key, const std::vector<std::string_view>& copies) {
  if (std::ranges::count(copies, copies.front()) == std::ssize(copies))
    return {.values = std::string(copies.front())};
  std::string concatenated;
  for (const std::string_view copy : copies) concatenated += copy;
  MergedRow row{.values = merge_values(key, concatenated), .copies = {copies.begin(), copies.end()}};
  std::string common = row.values;
  for (const std::string_view copy : copies) common = subtract_values(common, subtract_values(common, copy));
  row.unreplicated_values = subtract_values(row.values, common);
  return row;
}

Timestamp find_retention_horizon(const std::vector<std::pair<ShardMask, pb::ReadRowsResponse>>& responses) {
  std::multimap<Timestamp, ShardMask> shards_by_horizon;
  for (const auto& [shards, response] : responses)
    shards_by_horizon.emplace(response.state().retention_horizon(), shards);
  Timestamp result = 0;
  ShardMask retained_shards = 0;
  for (const auto& [horizon, shards] : shards_by_horizon) {
    if (shards & ~retained_shards) result = horizon;
    retained_shards |= shards;
  }
  return result;
}

std::set<std::string> list_loss_keys(const std::vector<std::string>& keys) {
  std::set<std::string> loss_keys;
  for (const std::string& key : keys) {
    if (get_table(key) == Table::kLegs)
      loss_keys.insert(make_loss_key(get_shard(parse_leg_key(key).call_id_hash)));
  }
  for (const std::string& key : keys) loss_keys.erase(key);
  return loss_keys;
}

void set_lost_times(const std::vector<std::string>& keys, RowSet& rows) {
  for (const std::string& key : keys) {
    if (get_table(key) != Table::kLegs) continue;
    const uint64_t hash = parse_leg_key(key).call_id_hash;
    const int64_t position = get_leg_position(hash);
    if (const auto losses = rows.rows.find(make_loss_key(get_shard(hash))); losses != rows.rows.end())
      rows.rows[key].lost_times = find_lost_times(losses->second.values, {position, position + 1});
  }
}

}  // namespace

std::vector<pb::Row> RowSet::get_unreplicated_rows() const {
  std::vector<pb::Row> result;
  for (const auto& [key, row] : rows) {
    if (!row.unreplicated_values.empty()) result.push_back(make_row(key, row.unreplicated_values));
  }
  return result;
}

std::vector<const pb::Record*> RowSet::parse_records(google::protobuf::Arena& arena) const {
  std::vector<const pb::Record*> records;
  for (const auto& [key, row] : rows) {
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

template <typename Response>
struct QuorumClient::Answers {
  std::vector<std::pair<ShardMask, Response>> responses;  // With the shards for which each counts.
  ShardFailures failures;
  ShardMask settled_shards = 0;
  std::shared_ptr<const ShardLayout> layout;
  ShardLayout::NodeShards answering_nodes;  // With all their shards.
  TaskGroup<std::pair<std::string, StatusOr<Response>>> requests;
};

template <typename Request, typename Response, typename MakeRequest>
Task<QuorumClient::Answers<Response>> QuorumClient::query_replicas(RpcMethod<Request, Response> method,
                                                                   ShardMask shards, MakeRequest make_request,
                                                                   Duration catch_up_wait) {
  const Timestamp start = context_.loop.get_monotonic_time();
  const std::shared_ptr<const ShardLayout> layout = layouts_.get_layout();
  Answers<Response> answers{.layout = layout, .requests = decltype(answers.requests)(context_.loop)};
  if (session_failures_ && (shards & session_failures_->shards))
    answers.failures = {shards & session_failures_->shards, session_failures_->error};
  const ShardMask requested_shards = std::exchange(shards, shards & ~answers.failures.shards);
  auto& group = answers.requests;
  std::map<std::string, std::string> problems;
  for (const auto& [node, node_shards] : layout->node_shards) {
    if (!(node_shards & shards)) continue;
    Request request = make_request(node_shards & shards);
    request.set_epoch(layout->map.epoch());
    group.add_task(label_response(node, context_.peers.call_rpc(node, method, request, kIndexRpcTimeout)));
    problems[node] = node + ": no answer";
  }

  QuorumCounter answered(*layout);
  QuorumCounter settled(*layout);
  QuorumCounter reachable(*layout);
  const QuorumCounter& awaited = std::is_same_v<Request, pb::ReadRowsRequest> ? settled : answered;
  const ShardMask available_shards = shards & get_available_shards(*layout);
  Timestamp deadline = context_.loop.get_monotonic_time() + 2 * kIndexRpcTimeout;
  while (shards & ~awaited.get_quorum_shards()) {
    const Timestamp now = context_.loop.get_monotonic_time();
    if (!(available_shards & ~answered.get_quorum_shards()))
      deadline = std::min(deadline, now + suspected_node_timeout_);
    if (!(shards & ~answered.get_quorum_shards())) deadline = std::min(deadline, now + kSettledQuorumTimeout);
    auto next = co_await group.take_next(deadline - now);
    if (!next) break;
    auto& [node, response] = *next;
    problems[node] = response.ok() ? node + ": catching up" : get_message(response.status());
    if (!response.ok()) continue;
    record_write_mark(context_, node, response->state());
    if (response->state().epoch() > layout->map.epoch()) {
      layouts_.update_layout(response->state().shard_map());
      co_return co_await query_replicas(method, requested_shards, std::move(make_request));
    }
    const ShardMask requested = layout->get_shards(node) & shards;
    const ShardMask counted = requested & response->state().current_shards();
    if (counted == requested) problems.erase(node);
    reachable.add_replica(requested);
    answers.answering_nodes[node] = layout->get_shards(node);
    answered.add_replica(counted);
    if (response->state().is_settled()) settled.add_replica(counted);
    answers.responses.emplace_back(counted, *std::move(response));
  }
  const ShardMask failed_shards = shards & ~answered.get_quorum_shards();
  catch_up_wait += context_.loop.get_monotonic_time() - start + kCatchUpRetryDelay;
  if ((failed_shards & reachable.get_quorum_shards()) && catch_up_wait <= catch_up_timeout_) {
    co_await sleep_for(context_.loop, kCatchUpRetryDelay);
    co_return co_await query_replicas(method, requested_shards, std::move(make_request), catch_up_wait);
  }
  answers.failures.add_failures({failed_shards, make_quorum_error(*layout, failed_shards, problems)});
  last_failed_shards_ = (last_failed_shards_ & ~shards) | failed_shards;
  if (session_failures_) session_failures_->add_failures(answers.failures);
  answers.settled_shards = settled.get_quorum_shards();
  co_return answers;
}

RowSet QuorumClient::merge_answers(Answers<pb::ReadRowsResponse> answers) {
  RowSet result{.failures = answers.failures,
                .settled_shards = answers.settled_shards,
                .retention_horizon = find_retention_horizon(answers.responses)};
  std::map<std::string, std::vector<const pb::Row*>> copies_by_key;
  for (const auto& [shards, response] : answers.responses) {
    if (shards != 0) keep_first_bound(result.next_key, response.next_key());
    for (const pb::Row& row : response.rows()) {
      if (get_row_shards(row.key()) & shards) copies_by_key[row.key()].push_back(&row);
    }
  }
  for (const auto& [key, rows] : copies_by_key) {
    if (!result.next_key.empty() && key >= result.next_key) break;
    const ShardMask row_shards = get_row_shards(key);
    std::vector<std::string_view> copies(std::ranges::count_if(
        answers.responses, [&](const auto& answer) { return answer.first & row_shards; }));
    std::ranges::transform(rows, copies.begin(), &pb::Row::values);
    MergedRow& merged = result.rows[key] = merge_copies(key, copies);
    merged.is_oversized = std::ranges::any_of(rows, &pb::Row::is_oversized);
  }
  return result;
}

Task<RowSet> QuorumClient::read_keys(std::vector<std::string> keys, ShardMask coverage_shards) {
  ShardMask shards = 0;
  for (const std::string& key : keys) shards |= get_target_shards(key, coverage_shards);
  const std::set<std::string> loss_keys = list_loss_keys(keys);
  keys.insert(keys.end(), loss_keys.begin(), loss_keys.end());
  RowSet result = merge_answers(co_await query_replicas(kReadRows, shards, [&](ShardMask node_shards) {
    pb::ReadRowsRequest request;
    for (const std::string& key : keys) {
      if (get_row_shards(key) & node_shards) request.mutable_selection()->add_keys(key);
    }
    return request;
  }));
  set_lost_times(keys, result);
  for (const std::string& key : loss_keys) result.rows.erase(key);
  co_return result;
}

Task<RowSet> QuorumClient::read_range(KeyRange range, ShardMask shards, size_t row_limit) {
  pb::ReadRowsRequest request;
  request.mutable_selection()->set_range_start(range.start);
  request.mutable_selection()->set_range_end(range.end);
  request.mutable_selection()->set_row_limit(row_limit);
  co_return merge_answers(co_await query_replicas(kReadRows, shards, [&](ShardMask) { return request; }));
}

Task<QuorumClient::Answers<pb::WriteRowsResponse>> QuorumClient::send_rows(const std::vector<pb::Row>& rows,
                                                                           ShardMask shards,
                                                                           bool awaits_witnesses) {
  return query_replicas(kWriteRows, shards, [this, &rows, awaits_witnesses](ShardMask node_shards) {
    pb::RowBatch batch;
    for (const pb::Row& row : rows) {
      if (get_row_shards(row.key()) & node_shards) *batch.add_rows() = row;
    }
    pb::WriteRowsRequest request;
    request.add_batches(batch.SerializeAsString());
    request.set_awaits_witnesses(awaits_witnesses);
    request.set_deadline(write_deadline_);
    return request;
  });
}

Task<ShardFailures> QuorumClient::write_rows(std::vector<pb::Row> rows, ShardMask coverage_shards,
                                             LogQuorum log_quorum) {
  ShardMask shards = 0;
  for (const pb::Row& row : rows) shards |= get_target_shards(row.key(), coverage_shards);
  auto answers = co_await send_rows(rows, shards, /*awaits_witnesses=*/false);
  // The rows are sent again, because a replica can have restarted on an earlier disk since it answered.
  const ShardMask unwitnessed = co_await find_unwitnessed_shards(answers, shards & ~answers.failures.shards);
  if (unwitnessed != 0) {
    const auto witnessed = co_await send_rows(rows, unwitnessed, /*awaits_witnesses=*/true);
    answers.failures.add_failures(witnessed.failures);
  }
  std::vector<pb::DeletionLogEntry> entries;
  for (const pb::Row& row : rows) {
    if (get_row_shards(row.key()) & answers.failures.shards) continue;
    std::ranges::move(make_row_log_entries(row, context_.hash_key, context_.clock.get_time()),
                      std::back_inserter(entries));
  }
  ShardMask logged_shards = 0;
  for (const pb::DeletionLogEntry& entry : entries) logged_shards |= get_row_shards(entry.key());
  if (const Status status =
          co_await log_entries(context_, std::move(entries), answers.answering_nodes, log_quorum);
      !status.ok())
    answers.failures.add_failures({shards, status});
  // Replicas whose witnesses confirm their disks do not wait for the log.
  if ((logged_shards & ~unwitnessed) && are_witnesses_required())
    co_await send_rows({}, logged_shards & ~unwitnessed, /*awaits_witnesses=*/true);
  if (session_failures_) session_failures_->add_failures(answers.failures);
  co_return answers.failures;
}

Task<Status> QuorumClient::log_kept_blocks(const LegId& root, std::string kept_blocks) {
  std::vector<pb::DeletionLogEntry> entries(1);
  entries[0].set_key(make_leg_key(root));
  entries[0].set_kept_blocks(std::move(kept_blocks));
  entries[0].set_logged_at(context_.clock.get_time());
  ShardLayout::NodeShards replicas = layouts_.get_layout()->node_shards;
  std::erase_if(replicas, [&](const auto& entry) { return !(entry.second & get_leg_shard(root)); });
  return log_entries(context_, std::move(entries), std::move(replicas));
}

Task<Status> QuorumClient::write_records(std::vector<pb::Record> records, LogQuorum log_quorum) {
  std::vector<pb::Row> rows;
  for (pb::Record& record : records) rows.push_back(make_record_row(std::move(record)));
  co_return (co_await write_rows(std::move(rows), /*coverage_shards=*/0, log_quorum)).error;
}

bool QuorumClient::are_witnesses_required() {
  if (const auto view = context_.membership.get_view(); std::exchange(checked_view_, view) != view)
    are_witnesses_required_ = requires_witnesses(*view);
  return are_witnesses_required_;
}

Task<ShardMask> QuorumClient::find_unwitnessed_shards(Answers<pb::WriteRowsResponse>& answers,
                                                      ShardMask shards) {
  const Timestamp start = context_.loop.get_monotonic_time();
  while (true) {
    ShardMask incomplete_shards = 0;
    bool is_answer_expected = true;
    Duration round_trip = 0;
    for (const auto& [node, node_shards] : answers.layout->node_shards) {
      if (!(node_shards & shards) || answers.answering_nodes.contains(node)) continue;
      incomplete_shards |= node_shards & shards;
      is_answer_expected &= !context_.peers.is_suspected(node);
      round_trip = std::max(round_trip, context_.peers.get_site_round_trip(node));
    }
    if (incomplete_shards == 0 || !are_witnesses_required()) co_return 0;
    const auto next = co_await answers.requests.take_next(
        is_answer_expected ? start + round_trip + kLastReplicaTimeout - context_.loop.get_monotonic_time()
                           : 0);
    if (!next) co_return incomplete_shards;
    if (next->second.ok()) answers.answering_nodes[next->first] = answers.layout->get_shards(next->first);
  }
}

Task<StatusOr<pb::SearchResponse>> QuorumClient::search_calls(pb::SearchRequest request) {
  auto answers = co_await query_replicas(kSearchCalls, kAllShards, [&](ShardMask node_shards) {
    request.set_shards(node_shards);
    return request;
  });
  if (answers.failures.shards == kAllShards) co_return answers.failures.error;
  const auto is_missing = [&](const std::string& position) {
    return get_leg_shard(decode_search_position(position).leg) & answers.failures.shards;
  };
  std::vector<pb::SearchResponse> responses;
  responses.reserve(answers.responses.size());
  for (auto& [shards, response] : answers.responses) {
    auto& positions = *response.mutable_positions();
    positions.erase(std::remove_if(positions.begin(), positions.end(), is_missing), positions.end());
    responses.push_back(std::move(response));
  }
  co_return merge_search_responses(responses, request.limit());
}

template <typename Request, typename Response>
Task<StatusOr<ShardResponses<Response>>> QuorumClient::query_all_shards(RpcMethod<Request, Response> method,
                                                                        Request request) {
  auto answers = co_await query_replicas(method, kAllShards, [&](ShardMask node_shards) {
    request.set_shards(node_shards);
    return request;
  });
  CO_RETURN_IF_ERROR(answers.failures.error);
  co_return std::move(answers.responses);
}
template Task<StatusOr<ShardResponses<pb::ReadCallRecordsResponse>>> QuorumClient::query_all_shards(
    std::remove_const_t<decltype(kReadCallRecords)>, pb::ReadCallRecordsRequest);
template Task<StatusOr<ShardResponses<pb::ReadRollupsResponse>>> QuorumClient::query_all_shards(
    std::remove_const_t<decltype(kReadRollups)>, pb::ReadRollupsRequest);

ShardMask QuorumClient::choose_available_shard() {
  const ShardMask predicted_shards = predict_available_shards();
  const ShardMask shards =
      predicted_shards != 0 ? predicted_shards : get_available_shards(*layouts_.get_layout());
  return get_shard_bit(std::countr_zero(shards) % kShardCount);
}

ShardMask QuorumClient::predict_available_shards() {
  return get_available_shards(*layouts_.get_layout()) & ~last_failed_shards_;
}

QuorumClient QuorumClient::start_session(Duration suspected_node_timeout) const {
  QuorumClient session = *this;
  session.suspected_node_timeout_ = suspected_node_timeout;
  session.session_failures_.emplace();
  return session;
}

QuorumClient QuorumClient::limit_write_time(Timestamp deadline) const {
  QuorumClient client = *this;
  client.write_deadline_ = deadline;
  return client;
}

ShardMask QuorumClient::get_available_shards(const ShardLayout& layout) const {
  QuorumCounter available(layout);
  for (const auto& [node, shards] : layout.node_shards) {
    if (!context_.peers.is_suspected(node)) available.add_replica(shards);
  }
  return available.get_quorum_shards();
}

}  // namespace callcap
