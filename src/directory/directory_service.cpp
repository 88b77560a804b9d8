#include "directory/directory_service.h"

#include <fmt/format.h>

#include <set>

#include "base/hash.h"
#include "base/partition_limit.h"
#include "directory/rpc_methods.h"
#include "index/question_keys.h"
#include "index/row.h"
#include "index/rpc_methods.h"

namespace callcap {
namespace {

// A page normally has a whole slice, so that no replica returns entries in vain.
constexpr size_t kMaxPageEntryCount = 1000;
constexpr size_t kMaxPageSize = size_t{4} << 20;

pb::CallIdNodes list_leg_nodes(const pb::ReadRowsResponse& rows) {
  pb::CallIdNodes result;
  result.set_is_incomplete(!rows.next_key().empty());
  std::set<std::string> nodes;
  for (const pb::Row& row : rows.rows()) {
    if (row.is_oversized()) result.set_is_incomplete(true);
    for (const std::string_view value : split_values(row.values())) {
      const RecordHeader header = read_record_header(value);
      if (header.fact == pb::Record::kLegState || header.fact == pb::Record::kShed)
        nodes.emplace(header.node);
      if (header.fact == pb::Record::kShed)
        nodes.insert(parse_message<pb::Record>(value).shed().invite_node());
    }
  }
  nodes.erase("");
  result.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return result;
}

// Reads this node's replica. A sniffer may not read rows, which also hold the keys of blocks.
Task<StatusOr<pb::FindNodesResponse>> find_nodes(NodeContext& context, pb::FindNodesRequest request) {
  pb::FindNodesResponse response;
  ShardMask current_shards = kAllShards;
  for (const uint64_t hash : request.call_id_hashes()) {
    pb::ReadRowsRequest read;
    read.set_epoch(request.epoch());
    read.mutable_selection()->set_range_start(make_leg_key({hash, 0}));
    read.mutable_selection()->set_range_end(make_prefix_range(make_call_id_prefix(hash)).end);
    read.mutable_selection()->set_row_limit(kMaxTagCount);
    Message message{.body = read.SerializeAsString(), .peer_name = context.name};
    CO_ASSIGN_OR_RETURN(message,
                        co_await context.network.dispatch_request(kReadRows.name, std::move(message)));
    auto rows = parse_message<pb::ReadRowsResponse>(message.body);
    *response.add_results() = list_leg_nodes(rows);
    current_shards &= rows.state().current_shards();
    *response.mutable_state() = std::move(*rows.mutable_state());
  }
  response.mutable_state()->set_current_shards(current_shards);
  co_return response;
}

Task<StatusOr<pb::Empty>> store_questions(NodeContext& context, Catalog& catalog, pb::QuestionBatch batch) {
  CatalogEntry entry{.value = batch.SerializeAsString(),
                     .expires_at = context.clock.get_time() + kMaxPartitionDuration};
  entry.key =
      fmt::format("{}{:016x}", make_question_prefix(batch.slice()), hash_text(entry.value, context.hash_key));
  CO_RETURN_IF_ERROR(co_await catalog.put_entry(std::move(entry)));
  co_return pb::Empty();
}

Task<StatusOr<pb::ReadQuestionsResponse>> read_questions(Catalog& catalog, pb::ReadQuestionsRequest request) {
  CO_ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries,
                      co_await catalog.scan_entries(make_question_prefix(request.slice()),
                                                    request.page_token(), kMaxPageEntryCount));
  pb::ReadQuestionsResponse response;
  size_t size = 0;
  for (const CatalogEntry& entry : entries) {
    *response.add_batches() = parse_message<pb::QuestionBatch>(entry.value);
    size += entry.value.size();
    if (size < kMaxPageSize && response.batches_size() < static_cast<int>(kMaxPageEntryCount)) continue;
    response.set_next_page_token(entry.key);
    break;
  }
  co_return response;
}

}  // namespace

void serve_directory(NodeContext& context, Catalog& catalog) {
  register_rpc(context.network, kFindNodes,
               [&context](pb::FindNodesRequest request) { return find_nodes(context, std::move(request)); });
  register_rpc(context.network, kStoreQuestions, [&context, &catalog](pb::QuestionBatch batch) {
    return store_questions(context, catalog, std::move(batch));
  });
  register_rpc(context.network, kReadQuestions, [&catalog](pb::ReadQuestionsRequest request) {
    return read_questions(catalog, std::move(request));
  });
}

}  // namespace callcap
