#include "index/quorum_client.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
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
// How long a hedged read waits for its first replicas, beyond the round trip to their sites.
constexpr Duration kHedgeDelay = 100 * kMillisecond;

template <typename Response>
struct ReplicaResponse {
  std::string node;
  ShardMask requested_shards = 0;
  StatusOr<Response> response;
};

template <typename Response>
Task<ReplicaResponse<Response>> label_response(std::string node, ShardMask requested_shards,
                                               Task<StatusOr<Response>> response) {
  co_return ReplicaResponse<Response>{std::move(node), requested_shards, co_await response};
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

// Takes the values of `rows`, the canonical copies of one row. The rest of `copy_count` answers lack the row.
MergedRow merge_copies(std::span<pb::Row* const> rows, size_t copy_count) {
  MergedRow row{.is_oversized = std::ranges::any_of(rows, &pb::Row::is_oversized)};
  for (pb::Row* copy : rows) {
    if (std::ranges::count(row.copies, copy->values()) == 0)
      row.copies.push_back(std::move(*copy->mutable_values()));
  }
  if (rows.size() < copy_count && std::ranges::count(row.copies, "") == 0) row.copies.emplace_back();
  if (row.copies.size() == 1) {
    row.values = std::move(std::exchange(row.copies, {}).front());
    return row;
  }
  std::string concatenated;
  for (const std::string& copy : row.copies) concatenated += copy;
  row.values = merge_values(rows.front()->key(), concatenated);
  std::string common = row.values;
  for (const std::string& copy : row.copies) common = subtract_values(common, subtract_values(common, copy));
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
  TaskGroup<ReplicaResponse<Response>> requests;

  // Returns the shards of which a replica has not answered.
  ShardMask find_incomplete_shards() const {
    ShardMask shards = 0;
    for (const auto& [node, node_shards] : layout->node_shards)
      shards |= answering_nodes.contains(node) ? 0 : node_shards;
    return shards;
  }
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
  const auto send_requests = [&](const ShardLayout::NodeShards& node_shards, ShardMask needed_shards) {
    for (const auto& [node, candidate_shards] : node_shards) {
      if (!(candidate_shards & needed_shards)) continue;
      Request request = make_request(candidate_shards & needed_shards);
      request.set_epoch(layout->map.epoch());
      group.add_task(label_response(node, candidate_shards & needed_shards,
                                    context_.peers.call_rpc(node, method, request, kIndexRpcTimeout)));
      problems.try_emplace(node, node + ": no answer");
    }
  };
  const ShardMask available_shards = shards & get_available_shards(*layout);
  ShardLayout::NodeShards spare_shards;  // Those for which each node is asked at `hedge_time`.
  Timestamp hedge_time = kMaxTimestamp;
  Timestamp hedge_end = 0;  // When the answers of those nodes are expected.
  if (hedges_reads_ && std::is_same_v<Request, pb::ReadRowsRequest>) {
    ShardLayout::NodeShards first_shards = select_nearest_quorums(*layout, available_shards);
    hedge_time = start + find_longest_round_trip(first_shards) + kHedgeDelay;
    for (const auto& [node, node_shards] : layout->node_shards) {
      first_shards[node] |= node_shards & ~available_shards;
      spare_shards[node] = node_shards & ~first_shards[node];
    }
    send_requests(first_shards, shards);
  } else {
    send_requests(layout->node_shards, shards);
  }

  QuorumCounter answered(*layout);
  QuorumCounter settled(*layout);
  QuorumCounter reachable(*layout);
  const QuorumCounter& awaited = std::is_same_v<Request, pb::ReadRowsRequest> ? settled : answered;
  Timestamp deadline = context_.loop.get_monotonic_time() + 2 * kIndexRpcTimeout;
  while (shards & ~awaited.get_quorum_shards()) {
    const Timestamp now = context_.loop.get_monotonic_time();
    if (now >= hedge_time) {
      send_requests(spare_shards, shards & ~awaited.get_quorum_shards());
      hedge_time = kMaxTimestamp;
      hedge_end = now + find_longest_round_trip(spare_shards);
    }
    if (!(available_shards & ~answered.get_quorum_shards()))
      deadline = std::min(deadline, std::max(now, hedge_end) + suspected_node_timeout_);
    if (!(shards & ~answered.get_quorum_shards()))
      deadline = std::min(deadline, std::max(now, hedge_end) + kSettledQuorumTimeout);
    auto next = co_await group.take_next(std::min(deadline, hedge_time) - now);
    if (!next && hedge_time >= deadline) break;
    const bool is_sufficient = next && next->response.ok() && next->response->state().is_settled() &&
                               !(next->requested_shards & ~next->response->state().current_shards());
    if (!is_sufficient && hedge_time != kMaxTimestamp) hedge_time = now;
    if (!next) continue;
    auto& [node, requested, response] = *next;
    problems[node] = response.ok() ? node + ": catching up" : get_message(response.status());
    if (!response.ok()) continue;
    record_write_mark(context_, node, response->state());
    if (response->state().epoch() > layout->map.epoch()) {
      layouts_.update_layout(response->state().shard_map());
      co_return co_await query_replicas(method, requested_shards, std::move(make_request));
    }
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
  absl::flat_hash_map<std::string_view, absl::InlinedVector<pb::Row*, 3>> copies_by_key;
  for (auto& [shards, response] : answers.responses) {
    if (shards != 0) keep_first_bound(result.next_key, response.next_key());
    for (pb::Row& row : *response.mutable_rows()) {
      if (get_row_shards(row.key()) & shards) copies_by_key[row.key()].push_back(&row);
    }
  }
  for (const auto& [key, rows] : copies_by_key) {
    if (!result.next_key.empty() && key >= result.next_key) continue;
    const ShardMask row_shards = get_row_shards(key);
    const size_t copy_count = std::ranges::count_if(
        answers.responses, [&](const auto& answer) { return answer.first & row_shards; });
    result.rows.emplace(key, merge_copies(rows, copy_count));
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
  ShardMask unwitnessed = co_await find_unwitnessed_shards(answers, shards & ~answers.failures.shards);
  if (unwitnessed != 0) unwitnessed = co_await wait_for_witnesses(answers, rows, unwitnessed);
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
    const ShardMask incomplete_shards = shards & answers.find_incomplete_shards();
    bool is_answer_expected = true;
    Duration round_trip = 0;
    for (const auto& [node, node_shards] : answers.layout->node_shards) {
      if (!(node_shards & shards) || answers.answering_nodes.contains(node)) continue;
      is_answer_expected &= !context_.peers.is_suspected(node);
      round_trip = std::max(round_trip, context_.peers.get_site_round_trip(node));
    }
    if (incomplete_shards == 0 || !are_witnesses_required()) co_return 0;
    const auto next = co_await answers.requests.take_next(
        is_answer_expected ? start + round_trip + kLastReplicaTimeout - context_.loop.get_monotonic_time()
                           : 0);
    if (!next) co_return incomplete_shards;
    if (next->response.ok()) answers.answering_nodes[next->node] = answers.layout->get_shards(next->node);
  }
}

Task<ShardMask> QuorumClient::wait_for_witnesses(Answers<pb::WriteRowsResponse>& answers,
                                                 const std::vector<pb::Row>& rows, ShardMask shards) {
  // The rows are sent again, because a replica can have restarted on an earlier disk since it answered. The
  // result has no node, and has the shards that failed.
  const auto send_again = [](QuorumClient client, std::vector<pb::Row> own_rows,
                             ShardMask own_shards) -> Task<ReplicaResponse<pb::WriteRowsResponse>> {
    const auto witnessed = co_await client.send_rows(own_rows, own_shards, /*awaits_witnesses=*/true);
    ReplicaResponse<pb::WriteRowsResponse> result{"", witnessed.failures.shards, pb::WriteRowsResponse()};
    if (result.requested_shards != 0) result.response = witnessed.failures.error;
    co_return result;
  };
  answers.requests.add_task(send_again(*this, rows, shards));
  while (shards != 0) {
    const auto [node, node_shards, response] = *co_await answers.requests.take_next();
    if (node.empty()) {
      if (node_shards & shards) answers.failures.add_failures({node_shards & shards, response.status()});
      last_failed_shards_ |= node_shards & shards;
      break;
    }
    if (response.ok()) answers.answering_nodes[node] = answers.layout->get_shards(node);
    shards &= answers.find_incomplete_shards();
  }
  co_return shards;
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

QuorumClient QuorumClient::hedge_reads() const {
  QuorumClient client = *this;
  client.hedges_reads_ = true;
  return client;
}

// Among equally near nodes, each starts with itself and continues in the order of names, which spreads reads.
ShardLayout::NodeShards QuorumClient::select_nearest_quorums(const ShardLayout& layout,
                                                             ShardMask shards) const {
  std::vector<std::tuple<Duration, bool, std::string_view>> nodes;
  for (const auto& [node, node_shards] : layout.node_shards) {
    if (!context_.peers.is_suspected(node))
      nodes.emplace_back(context_.peers.get_site_round_trip(node), node < context_.name, node);
  }
  std::ranges::sort(nodes);
  ShardLayout::NodeShards selected;
  QuorumCounter counter(layout);
  for (const auto& [round_trip, precedes_self, node] : nodes) {
    const ShardMask node_shards = layout.get_shards(node) & shards & ~counter.get_quorum_shards();
    counter.add_replica(node_shards);
    selected.emplace(node, node_shards);
  }
  return selected;
}

Duration QuorumClient::find_longest_round_trip(const ShardLayout::NodeShards& node_shards) const {
  Duration round_trip = 0;
  for (const auto& [node, shards] : node_shards) {
    if (shards != 0) round_trip = std::max(round_trip, context_.peers.get_site_round_trip(node));
  }
  return round_trip;
}

ShardMask QuorumClient::get_available_shards(const ShardLayout& layout) const {
  QuorumCounter available(layout);
  for (const auto& [node, shards] : layout.node_shards) {
    if (!context_.peers.is_suspected(node)) available.add_replica(shards);
  }
  return available.get_quorum_shards();
}

}  // namespace callcap
