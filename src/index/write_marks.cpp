#include "index/write_marks.h"

#include "index/deletion_witness.h"
#include "index/row.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr char kMarksPath[] = "cluster/write-marks";
constexpr uint32_t kMarksFormatVersion = 1;
constexpr Duration kSaveInterval = 5 * kSecond;
// A sniffer receives a new mark more often, unless it or the replica is down.
constexpr Duration kMaxMarkInterval = 7 * kSecond;
constexpr Duration kWitnessTimeout = 3 * kSecond;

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

}  // namespace

void record_write_mark(NodeContext& context, const std::string& replica, const pb::ReplicaState& state) {
  merge_marks(context.replica_write_marks[replica], state.write_mark(), state.unverified_mark());
}

Timestamp get_known_write_mark(const NodeContext& context, const std::string& replica) {
  const auto entry = context.replica_write_marks.find(replica);
  if (entry == context.replica_write_marks.end()) return 0;
  return std::max(entry->second.mark, entry->second.unverified_mark);
}

Task<> serve_write_marks(NodeContext& context, const TlsFiles* credentials) {
  context.loop.spawn_task(serve_deletion_log(context, credentials));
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
                                                             const std::vector<std::string>& nodes) {
  std::vector<Task<StatusOr<pb::WriteMarks>>> requests;
  requests.reserve(nodes.size());
  for (const std::string& node : nodes)
    requests.push_back(context.peers.call_rpc(node, kGetWriteMarks, {}, kSecond));
  co_return co_await wait_for_all(context.loop, std::move(requests));
}

Task<Status> store_write_marks(NodeContext& context, std::string witness, const pb::ReplicaState& state,
                               bool is_verified) {
  pb::WriteMarks marks;
  (*marks.mutable_marks())[context.name] = state.write_mark();
  if (is_verified) (*marks.mutable_marks())[make_witnessed_mark_key(context.name)] = state.write_mark();
  if (state.unverified_mark() != 0)
    (*marks.mutable_unverified_marks())[context.name] = state.unverified_mark();
  co_return (co_await context.peers.call_rpc(std::move(witness), kStoreWriteMarks, marks, kWitnessTimeout))
      .status();
}

}  // namespace callcap
