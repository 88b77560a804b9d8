#include "api/retention_service.h"

#include <spdlog/spdlog.h>

#include "api/call_retention.h"
#include "api/finding_retention.h"
#include "api/subscriber_worker.h"
#include "correlate/log_version.h"

namespace callcap {
namespace {

constexpr Duration kPollInterval = kSecond;
constexpr Duration kMinPassInterval = 2 * kSecond;
// Bounds the rate of searches if there are many holds.
constexpr Duration kPassIntervalPerAction = 50 * kMillisecond;
// All actions are due when a node takes over the work. Only those that a client may be waiting for start
// without a limit.
constexpr int kMaxQueuedPassConcurrency = 2;
constexpr Duration kNewActionAge = 10 * kSecond;
// A node whose work fails again after this time says so in the catalog, and the next node then does the work
// too.
constexpr Duration kMinFailureDuration = 3 * kSecond;
constexpr Duration kFailureEntryRetention = 5 * kSecond;

std::string make_failure_key(const std::string& node) { return "retention-failure/" + node; }

class RetentionService {
 public:
  RetentionService(NodeContext& context, IndexClient& index, StoreClient& store)
      : context_(context), index_(index), store_(store) {}

  Task<> run_service() {
    FindingRetention findings(context_, index_, store_);
    ReleasedCallExpiry expiry(context_, index_);
    context_.loop.spawn_task(repeat_step([&] { return findings.extend_sealed_calls(); }, 2 * kSecond));
    context_.loop.spawn_task(repeat_step([&] { return expiry.delete_expired_calls(); }, 5 * kSecond));
    while (true) {
      co_await sleep_for(context_.loop, kPollInterval);
      is_leader_ = co_await is_first_api_node();
      due_jobs_.clear();
      if (!is_leader_) {
        failure_times_.clear();
        continue;
      }
      (co_await start_passes()).IgnoreError();
      co_await report_failure();
    }
  }

 private:
  struct Job {
    pb::SubscriberAction::Kind kind = pb::SubscriberAction::HOLD;
    std::optional<SubscriberWorker> worker;
    Timestamp due_time = 0;  // Monotonic. kMaxTimestamp during a pass.
  };

  Task<> repeat_step(std::function<Task<Status>()> run_step, Duration interval) {
    for (Status previous;;) {
      co_await sleep_for(context_.loop, interval);
      if (!is_leader_) continue;
      const Status status = co_await run_step();
      record_result(&run_step, status);
      if (std::exchange(previous, status).ok() && !status.ok())
        spdlog::warn("cannot apply the retention of single calls yet: {}", get_message(status));
    }
  }

  // `work` identifies a job or a repeated step.
  void record_result(const void* work, const Status& status) {
    if (status.ok()) {
      failure_times_.erase(work);
      return;
    }
    const Timestamp now = context_.loop.get_monotonic_time();
    failure_times_.try_emplace(work, TimeRange{now, now}).first->second.end = now;
  }

  // This node may be the only one that cannot reach some store nodes.
  Task<> report_failure() {
    const auto is_lasting = [](const auto& entry) {
      return entry.second.end - entry.second.start >= kMinFailureDuration;
    };
    if (std::ranges::none_of(failure_times_, is_lasting)) co_return;
    const Timestamp now = context_.clock.get_time();
    (co_await index_.put_entry(
         {make_failure_key(context_.name), static_cast<uint64_t>(now), "", now + kFailureEntryRetention}))
        .IgnoreError();
  }

  // If an index node serves the API, no other node does the work, so few nodes probe.
  Task<bool> is_first_api_node() {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    std::vector<const pb::NodeInfo*> nodes;
    for (const pb::NodeInfo& node : view->get_nodes()) {
      if (!node.lacks_api() && !node.is_decommissioned() && node.capture_log_version() >= kCaptureLogVersion)
        nodes.push_back(&node);
    }
    if (std::ranges::count_if(nodes, &pb::NodeInfo::is_index) > 1)
      std::erase_if(nodes, [](const pb::NodeInfo* node) { return !node->is_index(); });
    const auto own = std::ranges::find(nodes, context_.name, &pb::NodeInfo::name);
    if (own == nodes.end()) co_return false;
    // If two nodes fail, the cause is common to all, and further workers would only repeat their copies.
    bool has_failing_node = false;
    for (const pb::NodeInfo* node : std::span(nodes.begin(), own)) {
      if (context_.peers.is_suspected(node->name()) ||
          !(co_await context_.peers.send_probe(node->name())).ok())
        continue;
      if (std::exchange(has_failing_node, true) ||
          !(co_await index_.get_entry(make_failure_key(node->name()))).ok())
        co_return false;
    }
    co_return true;
  }

  Task<Status> start_passes() {
    CO_ASSIGN_OR_RETURN(const auto actions, co_await read_open_actions(index_));
    const Duration interval = std::max(kMinPassInterval, std::ssize(actions) * kPassIntervalPerAction);
    std::set<std::string_view> ids;
    for (const pb::SubscriberAction& action : actions) {
      ids.insert(action.id());
      Job& job = jobs_[action.id()];
      if (job.due_time == kMaxTimestamp) continue;
      const bool is_changed = job.worker && job.kind != action.kind();
      if (!job.worker || is_changed) {
        job.worker.emplace(context_, index_, store_, action);
        job.kind = action.kind();
        job.due_time = 0;
      }
      if (context_.loop.get_monotonic_time() < job.due_time) continue;
      if (is_changed || context_.clock.get_time() < action.created_at() + kNewActionAge) {
        context_.loop.spawn_task(run_pass(job, interval));
      } else {
        due_jobs_.emplace(job.due_time, &job);
      }
    }
    for (int count = runner_count_; count < kMaxQueuedPassConcurrency && !due_jobs_.empty(); ++count)
      context_.loop.spawn_task(run_due_passes(interval));
    std::erase_if(jobs_, [&](const auto& job) {
      const bool has_ended = job.second.due_time != kMaxTimestamp && !ids.contains(job.first);
      if (has_ended) failure_times_.erase(&job.second);
      return has_ended;
    });
    co_return absl::OkStatus();
  }

  Task<> run_due_passes(Duration interval) {
    ++runner_count_;
    while (!due_jobs_.empty()) co_await run_pass(*due_jobs_.extract(due_jobs_.begin()).mapped(), interval);
    --runner_count_;
  }

  Task<> run_pass(Job& job, Duration interval) {
    job.due_time = kMaxTimestamp;
    record_result(&job, co_await job.worker->run_pass(interval));
    job.due_time = context_.loop.get_monotonic_time() + interval;
  }

  NodeContext& context_;
  IndexClient& index_;
  StoreClient& store_;
  bool is_leader_ = false;
  std::map<std::string, Job> jobs_;          // By the id of the action.
  std::multimap<Timestamp, Job*> due_jobs_;  // By Job::due_time. Each poll replaces them.
  // The monotonic times of the first and last of the consecutive failures of each job or step.
  std::map<const void*, TimeRange> failure_times_;
  int runner_count_ = 0;
};

}  // namespace

Task<> run_retention_service(NodeContext& context, IndexClient& index, StoreClient& store) {
  RetentionService service(context, index, store);
  co_await service.run_service();
}

}  // namespace callcap
