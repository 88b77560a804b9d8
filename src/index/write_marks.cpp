#include "index/write_marks.h"

#include "index/deletion_witness.h"
#include "index/row.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr RpcMethod<pb::Empty, pb::WriteMarks> kGetWriteMarks{"index.get_write_marks"};
constexpr RpcMethod<pb::WriteMarks, pb::Empty> kStoreWriteMarks{"index.store_write_marks"};
constexpr char kMarksPath[] = "cluster/write-marks";
constexpr uint32_t kMarksFormatVersion = 1;
constexpr Duration kSaveInterval = 5 * kSecond;
// A witness that lags more than its saving and a publisher's interval explain was not observing the replica.
constexpr Duration kMaxWitnessLag = kSaveInterval + 7 * kSecond;
// A sniffer receives a new mark more often, unless it or the replica is down.
constexpr Duration kMaxMarkInterval = 7 * kSecond;
constexpr Duration kWitnessTimeout = 3 * kSecond;
// After this time without an answer, a further witness is asked too.
constexpr Duration kHedgeDelay = 50 * kMillisecond;

// Of the unverified marks after the verified one, only the earliest matters.
void merge_marks(NodeContext::WriteMarks& known, Timestamp mark, Timestamp unverified_mark) {
  if (std::abs(mark - known.mark) > kMaxMarkInterval)
    known.previous_mark = std::max(known.previous_mark, std::min(mark, known.mark));
  known.mark = std::max(known.mark, mark);
  if (known.unverified_mark <= known.mark) known.unverified_mark = 0;
  if (unverified_mark > known.mark && (known.unverified_mark == 0 || unverified_mark < known.unverified_mark))
    known.unverified_mark = unverified_mark;
}

void merge_message(NodeContext& context, pb::WriteMarks message) {
  for (const auto& entry : message.marks()) {
    merge_marks(context.replica_write_marks[entry.first], entry.second,
                (*message.mutable_unverified_marks())[entry.first]);
  }
}

pb::WriteMarks make_message(const NodeContext& context) {
  pb::WriteMarks message;
  for (const auto& [replica, marks] : context.replica_write_marks) {
    (*message.mutable_marks())[replica] = marks.mark;
    if (marks.previous_mark != 0) (*message.mutable_previous_marks())[replica] = marks.previous_mark;
    if (marks.unverified_mark != 0) (*message.mutable_unverified_marks())[replica] = marks.unverified_mark;
  }
  return message;
}

// Saves the marks of a node. Concurrent calls share a write.
class MarkFile {
 public:
  explicit MarkFile(NodeContext& context) : context_(context), write_finished_(context.loop) {}

  Task<Status> save_marks() {
    const uint64_t request_number = ++request_count_;
    co_await write_finished_.wait_until([this] { return !is_writing_; });
    if (request_number <= saved_request_count_ || saved_marks_ == context_.replica_write_marks)
      co_return absl::OkStatus();
    is_writing_ = true;
    const auto snapshot = std::pair(request_count_, context_.replica_write_marks);
    const std::string bytes = make_message(context_).SerializeAsString();
    const Status status = co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] {
      return replace_checked_file(context_.disk, kMarksPath, kMarksFormatVersion, as_bytes(bytes));
    });
    if (status.ok()) std::tie(saved_request_count_, saved_marks_) = snapshot;
    is_writing_ = false;
    write_finished_.notify_all();
    co_return status;
  }

 private:
  NodeContext& context_;
  Condition write_finished_;
  bool is_writing_ = false;
  uint64_t request_count_ = 0;
  uint64_t saved_request_count_ = 0;
  std::map<std::string, NodeContext::WriteMarks> saved_marks_;
};

Task<ShardMask> get_witnessed_shards(Task<StatusOr<pb::Empty>> request, ShardMask shards) {
  co_return (co_await request).ok() ? shards : 0;
}

}  // namespace

std::vector<std::string> rank_witnesses(const NodeContext& context) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  const pb::NodeInfo* own = view->find_node(context.name);
  std::multimap<std::tuple<bool, bool, size_t, bool>, std::string> ranked;
  std::map<std::tuple<bool, std::string_view, std::string_view>, size_t> counts_by_domain;
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (node.is_decommissioned()) continue;
    const bool is_suspected = context.peers.is_suspected(node.name());
    const size_t turn = counts_by_domain[{is_suspected, node.site(), node.failure_domain()}]++;
    ranked.emplace(
        std::tuple(node.name() != context.name, is_suspected, turn, own && node.site() != own->site()),
        node.name());
  }
  std::vector<std::string> names;
  for (auto& [rank, name] : ranked) names.push_back(std::move(name));
  return names;
}

void record_write_mark(NodeContext& context, const std::string& replica, const pb::ReplicaState& state) {
  merge_marks(context.replica_write_marks[replica], state.write_mark(), state.unverified_mark());
}

Task<> serve_write_marks(NodeContext& context) {
  context.loop.spawn_task(serve_deletion_log(context));
  const StatusOr<SharedBytes> content = co_await run_in_worker(context.loop, WorkerPool::kDisk, [&] {
    return read_checked_file(context.disk, kMarksPath, kMarksFormatVersion);
  });
  const auto saved = parse_message<pb::WriteMarks>(content.ok() ? as_text(content->get_view()) : "");
  for (const auto& entry : saved.previous_marks()) {
    Timestamp& previous_mark = context.replica_write_marks[entry.first].previous_mark;
    previous_mark = std::max(previous_mark, entry.second);
  }
  merge_message(context, saved);
  MarkFile file(context);
  register_rpc(context.network, kGetWriteMarks, [&](pb::Empty /*request*/) -> Task<StatusOr<pb::WriteMarks>> {
    co_return make_message(context);
  });
  register_rpc(context.network, kStoreWriteMarks, [&](pb::WriteMarks marks) -> Task<StatusOr<pb::Empty>> {
    merge_message(context, std::move(marks));
    CO_RETURN_IF_ERROR(co_await file.save_marks());
    co_return pb::Empty();
  });
  while (true) {
    co_await sleep_for(context.loop, kSaveInterval);
    (co_await file.save_marks()).IgnoreError();
  }
}

Task<std::vector<StatusOr<pb::WriteMarks>>> read_write_marks(NodeContext& context,
                                                             const std::vector<std::string>& witnesses) {
  std::vector<Task<StatusOr<pb::WriteMarks>>> requests;
  requests.reserve(witnesses.size());
  for (const std::string& node : witnesses)
    requests.push_back(context.peers.call_rpc(node, kGetWriteMarks, {}, kSecond));
  co_return co_await wait_for_all(context.loop, std::move(requests));
}

bool requires_witnesses(const ClusterView& view) {
  std::map<std::string_view, int> domain_sizes;
  int node_count = 0;
  int max_domain_size = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (node.is_decommissioned()) continue;
    max_domain_size = std::max(max_domain_size, ++domain_sizes[node.failure_domain()]);
    ++node_count;
  }
  return node_count - max_domain_size >= 3;
}

Task<ShardMask> store_write_marks(NodeContext& context, ShardLayout::NodeShards holders, ShardMask shards) {
  const pb::WriteMarks marks = make_message(context);
  const Timestamp deadline = context.loop.get_monotonic_time() + kWitnessTimeout;
  TaskGroup<ShardMask> requests(context.loop);
  for (const std::string& node : rank_witnesses(context)) {
    if (shards == 0 || context.loop.get_monotonic_time() >= deadline) break;
    if (!(shards & ~holders[node])) continue;
    requests.add_task(get_witnessed_shards(
        context.peers.call_rpc(node, kStoreWriteMarks, marks, kWitnessTimeout), ~holders[node]));
    shards &= ~(co_await requests.take_next(kHedgeDelay)).value_or(0);
  }
  while (shards != 0 && requests.get_pending_count() > 0) shards &= ~*co_await requests.take_next();
  co_return shards;
}

std::vector<std::string> DiskVerification::list_missing_witnesses() const {
  std::vector<std::string> witnesses = rank_witnesses(context_);
  std::erase_if(witnesses, [&](const std::string& name) {
    // A standalone node's own marks outlive the loss of its index directory.
    return (name == context_.name && !context_.is_standalone) || answered_witnesses_.contains(name);
  });
  return witnesses;
}

Task<> DiskVerification::query_witnesses() {
  const std::vector<std::string> witnesses = list_missing_witnesses();
  auto responses = co_await read_write_marks(context_, witnesses);
  for (size_t index = 0; index < witnesses.size(); ++index) {
    if (!responses[index].ok()) continue;
    answered_witnesses_.insert(witnesses[index]);
    const Timestamp mark = (*responses[index]->mutable_marks())[context_.name];
    const Timestamp unverified_mark = (*responses[index]->mutable_unverified_marks())[context_.name];
    is_refuted_ |=
        mark > write_mark_ || (unverified_mark > write_mark_ && unverified_mark != unverified_mark_);
    is_confirmed_ |= mark != 0 && mark >= write_mark_ - kMaxWitnessLag;
  }
}

}  // namespace callcap
