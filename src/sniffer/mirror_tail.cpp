#include "sniffer/mirror_tail.h"

#include "sniffer/mirror_placement.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// If the local log matches a copy, only this many candidates must answer.
constexpr size_t kPreferredCandidateCount = 3;
constexpr Duration kQueryTimeout = 500 * kMillisecond;
constexpr Duration kReadTimeout = 2 * kSecond;
constexpr int kMaxReadRetryCount = 2;
constexpr Duration kQueryRetryDelay = 100 * kMillisecond;

struct Candidate {
  std::string node;
  StatusOr<pb::LogTail> tail;
};

Task<bool> query_candidate(NodeContext& context, Candidate& candidate) {
  pb::LogTailRequest request;
  request.set_node(context.name);
  candidate.tail = co_await context.peers.call_rpc(candidate.node, kGetLogTail, request, kQueryTimeout);
  if (candidate.tail.ok() && candidate.tail->has_restored_log_end())
    *candidate.tail->mutable_log_end() = candidate.tail->restored_log_end();
  co_return candidate.tail.ok();
}

Status check_answers(std::span<const Candidate> candidates) {
  for (const auto& [node, tail] : candidates) {
    if (!tail.ok())
      return absl::UnavailableError("cannot ask " + node + " for a copy: " + get_message(tail.status()));
  }
  return absl::OkStatus();
}

// After a partition, any candidate can be the mirror, and earlier mirrors still hold their copies.
Status confirm_tail(const MirrorTail& mirror, std::span<const Candidate> candidates) {
  const bool is_superseded = std::ranges::any_of(candidates, [&](const Candidate& candidate) {
    return candidate.tail.ok() &&
           candidate.tail->owner_log_end() > mirror.tail.log_end().time() + kMaxMirrorLag;
  });
  const bool is_corroborated = mirror.matches_local_log && !is_superseded;
  RETURN_IF_ERROR(check_answers(is_corroborated
                                    ? candidates.first(std::min(candidates.size(), kPreferredCandidateCount))
                                    : candidates));
  // A mirror that has restarted may run on an old disk.
  if (is_superseded || (mirror.tail.has_restored_log_end() && !mirror.matches_local_log))
    return absl::FailedPreconditionError("the copy on " + mirror.node + " may be stale");
  return absl::OkStatus();
}

// Returns NotFound only if every candidate has answered.
StatusOr<MirrorTail> select_newest_tail(std::span<const Candidate> candidates, Timestamp local_end) {
  MirrorTail newest;
  for (const auto& [node, tail] : candidates) {
    if (tail.ok() && tail->log_end().time() > newest.tail.log_end().time()) newest = {node, *tail};
  }
  if (newest.node.empty()) {
    RETURN_IF_ERROR(check_answers(candidates));
    return absl::NotFoundError("no mirror holds a copy");
  }
  newest.matches_local_log = std::abs(newest.tail.log_end().time() - local_end) <= kMaxMirrorLag;
  newest.confirmation = confirm_tail(newest, candidates);
  return newest;
}

}  // namespace

bool lacks_answers(const StatusOr<MirrorTail>& mirror) {
  return absl::IsUnavailable(mirror.ok() ? mirror->confirmation : mirror.status());
}

Task<StatusOr<MirrorTail>> find_mirror_tail(NodeContext& context, Timestamp local_end, Duration timeout) {
  const Timestamp start = context.loop.get_monotonic_time();
  std::vector<Candidate> candidates;
  for (std::string& node :
       rank_mirror_candidates(*context.membership.get_view(), context.name, context.failure_domain))
    candidates.push_back({std::move(node), absl::UnknownError("not asked")});
  while (true) {
    std::vector<Task<bool>> queries;
    for (Candidate& candidate : candidates) {
      if (!candidate.tail.ok()) queries.push_back(query_candidate(context, candidate));
    }
    co_await wait_for_all(context.loop, std::move(queries));
    StatusOr<MirrorTail> newest = select_newest_tail(candidates, local_end);
    if (!lacks_answers(newest) || context.loop.get_monotonic_time() >= start + timeout) co_return newest;
    co_await sleep_for(context.loop, kQueryRetryDelay);
  }
}

Task<Status> download_mirror_tail(NodeContext& context, const MirrorTail& mirror, Bytes& content) {
  pb::MirrorReadRequest request;
  request.set_session_id(mirror.tail.session_id());
  request.set_file_slice(mirror.tail.file_slice());
  for (int retry_count = 0;;) {
    request.set_offset(content.size());
    const auto response = co_await context.peers.call_rpc(mirror.node, kReadMirror, request, kReadTimeout);
    if (!response.ok()) {
      if (retry_count++ == kMaxReadRetryCount) co_return response.status();
      co_await sleep_for(context.loop, kQueryRetryDelay);
      continue;
    }
    if (response->attachments.empty() || response->attachments[0].empty()) co_return absl::OkStatus();
    const ByteView bytes = response->attachments[0].get_view();
    co_await run_in_worker(context.loop, WorkerPool::kLog,
                           [&] { content.insert(content.end(), bytes.begin(), bytes.end()); });
  }
}

}  // namespace callcap
