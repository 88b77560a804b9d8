#include "sniffer/mirror_tail.h"

#include "sniffer/local_log.h"
#include "sniffer/mirror_placement.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// The mirror is a later candidate while the first ones are starting or have recently failed.
constexpr size_t kQueriedCandidateCount = 16;
constexpr size_t kRequiredCandidateCount = 3;
constexpr Duration kQueryTimeout = 500 * kMillisecond;
constexpr Duration kReadTimeout = 2 * kSecond;
constexpr Duration kQueryRetryDelay = 100 * kMillisecond;

// Returns NotFound only if every candidate has answered.
Task<StatusOr<MirrorTail>> query_candidates(NodeContext& context) {
  std::vector<std::string> nodes =
      rank_mirror_candidates(*context.membership.get_view(), context.name, context.failure_domain);
  nodes.resize(std::min(nodes.size(), kQueriedCandidateCount));
  pb::LogTailRequest request;
  request.set_node(context.name);
  std::vector<Task<StatusOr<pb::LogTail>>> queries;
  for (const std::string& node : nodes) {
    queries.push_back(context.peers.call_rpc(node, kGetLogTail, request, kQueryTimeout));
  }
  std::vector<StatusOr<pb::LogTail>> tails = co_await wait_for_all(context.loop, std::move(queries));

  MirrorTail newest;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!tails[index].ok() && index >= kRequiredCandidateCount && !newest.node.empty()) continue;
    if (!tails[index].ok()) {
      co_return absl::UnavailableError("cannot ask " + nodes[index] +
                                       " for a copy: " + get_message(tails[index].status()));
    }
    if (tails[index]->has_restored_log_end())
      *tails[index]->mutable_log_end() = tails[index]->restored_log_end();
    if (tails[index]->log_end().time() > newest.tail.log_end().time()) newest = {nodes[index], *tails[index]};
  }
  if (newest.node.empty()) co_return absl::NotFoundError("no mirror holds a copy");
  co_return newest;
}

}  // namespace

Task<StatusOr<MirrorTail>> find_mirror_tail(NodeContext& context, Timestamp local_end, Duration timeout) {
  const Timestamp deadline = context.loop.get_monotonic_time() + timeout;
  StatusOr<MirrorTail> newest = co_await query_candidates(context);
  while (absl::IsUnavailable(newest.status()) && context.loop.get_monotonic_time() < deadline) {
    co_await sleep_for(context.loop, kQueryRetryDelay);
    newest = co_await query_candidates(context);
  }
  if (newest.ok() && newest->tail.has_restored_log_end() &&
      std::abs(newest->tail.log_end().time() - local_end) > kMaxMirrorLag) {
    co_return absl::FailedPreconditionError("the copy on " + newest->node + " may be stale");
  }
  co_return newest;
}

Task<Status> download_mirror_tail(NodeContext& context, const MirrorTail& mirror, uint64_t offset) {
  const std::string path =
      LogName{kLocalLogDirectory, mirror.tail.incarnation()}.get_path(mirror.tail.file_slice());
  pb::MirrorReadRequest request;
  request.set_session_id(mirror.tail.session_id());
  request.set_file_slice(mirror.tail.file_slice());
  while (true) {
    request.set_offset(offset);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await context.peers.call_rpc(mirror.node, kReadMirror, request, kReadTimeout));
    if (response.attachments.empty() || response.attachments[0].empty()) co_return absl::OkStatus();
    const ByteView bytes = response.attachments[0].get_view();
    CO_RETURN_IF_ERROR(co_await run_in_worker(context.loop, WorkerPool::kLog, [&]() -> Status {
      ASSIGN_OR_RETURN(const auto file, context.disk.open_file(path, Disk::OpenMode::kCreateIfMissing));
      return file->write_at(offset, bytes);
    }));
    offset += bytes.size();
  }
}

}  // namespace callcap
