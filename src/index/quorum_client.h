#pragma once

#include "cluster/node_context.h"
#include "index/log_quorum.h"
#include "index/row.h"
#include "index/shard_layout.h"

namespace callcap {

// The shards for which an operation got no quorum.
struct ShardFailures {
  ShardMask shards = 0;
  Status error;  // Unavailable, with the nodes that did not count. OK if `shards` is 0.

  Status check_shards(ShardMask required) const { return (shards & required) ? error : absl::OkStatus(); }
  void add_failures(const ShardFailures& other) {
    shards |= other.shards;
    error.Update(other.error);
  }
};

struct MergedRow {
  std::string values;
  // Those of `values` that an answering replica lacks. Write them back before an answer relies on them.
  std::string unreplicated_values;
  std::vector<std::string> copies;  // The distinct ones of the answering replicas, if they differ.
  bool is_oversized = false;
  RangeSet lost_times;  // Set by read_keys: the row may lack the records that were written then.
};

struct RowSet {
  std::map<std::string, MergedRow> rows;
  std::string next_key;  // If not empty, the range was read only up to this key.
  ShardFailures failures;
  ShardMask settled_shards = 0;  // A quorum of these shards' replicas has ReplicaState.is_settled.
  // All answering replicas of some shard may have removed rows of the calls that started before this time.
  Timestamp retention_horizon = 0;

  std::vector<pb::Row> get_unreplicated_rows() const;
  // Requires leg rows. Sets Record.leg, and omits malformed values.
  std::vector<const pb::Record*> parse_records(google::protobuf::Arena& arena) const;
};

template <typename Response>
using ShardResponses = std::vector<std::pair<ShardMask, Response>>;

// Reads and writes rows on a majority of their replicas. It asks all replicas and returns with the first
// majority. Used on the event loop only.
class QuorumClient {
 public:
  // Once only suspected nodes can complete a quorum, an operation waits at most `suspected_node_timeout`.
  // It waits up to `catch_up_timeout` for a replica that would complete a quorum once it has caught up.
  QuorumClient(NodeContext& context, Duration suspected_node_timeout, Duration catch_up_timeout = 0)
      : context_(context),
        suspected_node_timeout_(suspected_node_timeout),
        catch_up_timeout_(catch_up_timeout),
        layouts_(context.membership) {}

  // Coverage rows are read from and written to the replicas of `coverage_shards`.
  Task<RowSet> read_keys(std::vector<std::string> keys, ShardMask coverage_shards = 0);
  Task<ShardFailures> write_rows(std::vector<pb::Row> rows, ShardMask coverage_shards = 0,
                                 LogQuorum log_quorum = LogQuorum::kOptional);
  Task<Status> write_records(std::vector<pb::Record> records, LogQuorum log_quorum = LogQuorum::kOptional);
  // Adds a serialized KeptBlockList to the deletion log.
  Task<Status> log_kept_blocks(const LegId& root, std::string kept_blocks);
  Task<RowSet> read_range(KeyRange range, ShardMask shards, size_t row_limit);
  // Merges the responses for the shards that have a quorum. Fails if none has.
  Task<StatusOr<pb::SearchResponse>> search_calls(pb::SearchRequest request);

  // Returns each response with the shards for which it counts. Fails unless every shard has a quorum.
  template <typename Request, typename Response>
  Task<StatusOr<ShardResponses<Response>>> query_all_shards(RpcMethod<Request, Response> method,
                                                            Request request);

  // Returns one shard, if possible one of predict_available_shards.
  ShardMask choose_available_shard();
  // The shards with a quorum of unsuspected replicas, whose last operation has not failed.
  ShardMask predict_available_shards();

  // Returns a client for one request that tolerates missing shards. Once a shard has failed, its operations
  // fail at once, and get_session_failures has it.
  QuorumClient start_session(Duration suspected_node_timeout) const;
  const ShardFailures& get_session_failures() const { return *session_failures_; }
  // Returns a client whose writes the replicas refuse after the cluster time `deadline`.
  QuorumClient limit_write_time(Timestamp deadline) const;
  // Returns a client that reads rows from the two nearest replicas, and asks the third only if one of them is
  // slow or does not count.
  QuorumClient hedge_reads() const;

 private:
  template <typename Response>
  struct Answers;

  // `make_request` takes the shards that a node has among `shards`.
  template <typename Request, typename Response, typename MakeRequest>
  Task<Answers<Response>> query_replicas(RpcMethod<Request, Response> method, ShardMask shards,
                                         MakeRequest make_request, Duration catch_up_wait = 0);
  Task<Answers<pb::WriteRowsResponse>> send_rows(const std::vector<pb::Row>& rows, ShardMask shards,
                                                 bool awaits_witnesses);
  bool are_witnesses_required();
  // Waits briefly for the last replicas. Returns those of `shards` whose write then needs witnesses.
  Task<ShardMask> find_unwitnessed_shards(Answers<pb::WriteRowsResponse>& answers, ShardMask shards);
  // Waits until the write of each of `shards` has witnesses, or the answer of its last replica. Returns the
  // shards without that answer.
  Task<ShardMask> wait_for_witnesses(Answers<pb::WriteRowsResponse>& answers,
                                     const std::vector<pb::Row>& rows, ShardMask shards);
  // Returns, by node, the shards among `shards` for which a hedged read asks it first.
  ShardLayout::NodeShards select_nearest_quorums(const ShardLayout& layout, ShardMask shards) const;
  Duration find_longest_round_trip(const ShardLayout::NodeShards& node_shards) const;
  ShardMask get_available_shards(const ShardLayout& layout) const;
  static RowSet merge_answers(Answers<pb::ReadRowsResponse> answers);

  NodeContext& context_;
  Duration suspected_node_timeout_;
  Duration catch_up_timeout_;
  ShardLayoutCache layouts_;
  Timestamp write_deadline_ = 0;
  bool hedges_reads_ = false;
  ShardMask last_failed_shards_ = 0;
  std::optional<ShardFailures> session_failures_;
  std::shared_ptr<const ClusterView> checked_view_;
  bool are_witnesses_required_ = false;  // In `checked_view_`.
};

}  // namespace callcap
