#include "api/subscriber_worker.h"

#include <fmt/format.h>

#include "api/audit_log.h"
#include "api/call_retention.h"
#include "api/subscriber_number.h"
#include "manifest/media_expiry.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

using Action = pb::SubscriberAction;

// The calls of a page are handled concurrently. A copy holds a call's blocks in memory.
constexpr size_t kHoldPageSize = 16;
constexpr size_t kPageSize = 256;
// A sniffer that was cut off publishes calls that are older than this, which only a full pass finds.
constexpr Duration kRecentDuration = 5 * kMinute;
constexpr Duration kFullPassInterval = 10 * kMinute;

}  // namespace

Task<> SubscriberWorker::run_pass() {
  if (!progress_) {
    StatusOr<pb::SubscriberProgress> stored = co_await read_progress(index_, action_);
    if (!stored.ok()) co_return;
    progress_ = *std::move(stored);
    if (action_.kind() == Action::HOLD) progress_->clear_done_count();
  }
  const Status status = co_await handle_calls();
  progress_->set_error(get_message(status));
  const bool is_complete = status.ok() && action_.kind() != Action::HOLD &&
                           progress_->unsealed_count() == 0 && progress_->lagging_nodes().empty();
  if (!(co_await save_progress()).ok() || !is_complete) co_return;
  Action finished = action_;
  finished.clear_number();
  finished.set_is_finished(true);
  (co_await write_action(context_, index_, std::move(finished))).IgnoreError();
}

Task<Status> SubscriberWorker::save_progress() {
  const std::string serialized = progress_->SerializeAsString();
  if (serialized != saved_progress_)
    CO_RETURN_IF_ERROR(co_await write_progress(context_, index_, action_.id(), *progress_));
  saved_progress_ = serialized;
  co_return absl::OkStatus();
}

Task<StatusOr<std::vector<std::string>>> SubscriberWorker::list_lagging_nodes() {
  CO_ASSIGN_OR_RETURN(const std::vector<NodeCoverage> coverage, co_await index_.get_coverage());
  std::vector<std::string> nodes;
  for (const NodeCoverage& node : coverage) {
    if (node.sniffer_until == kMaxTimestamp && node.covered_until < action_.created_at() &&
        context_.get_retention_horizon() < action_.created_at())
      nodes.push_back(node.node);
  }
  co_return nodes;
}

Task<Status> SubscriberWorker::handle_calls() {
  const Timestamp now = context_.clock.get_time();
  const bool is_hold = action_.kind() == Action::HOLD;
  const bool is_erasure = action_.kind() == Action::ERASURE;
  const bool is_full = !is_hold || now >= full_pass_time_ + kFullPassInterval;
  const TimeRange range = {is_full ? 0 : recent_start_, is_erasure ? action_.created_at() : kMaxTimestamp};
  // Read first, so that the search has every call of the other nodes.
  std::vector<std::string> lagging_nodes;
  if (is_erasure) {
    CO_ASSIGN_OR_RETURN(lagging_nodes, co_await list_lagging_nodes());
  }
  pb::SubscriberProgress pass;
  Timestamp recent_start = now - kRecentDuration;
  Status status;
  SearchPage page;
  do {
    CO_ASSIGN_OR_RETURN(page,
                        co_await find_subscriber_calls(index_, action_.number(), range, page.next_page_token,
                                                       is_hold ? kHoldPageSize : kPageSize));
    for (const CallSummary& call : page.calls) {
      if (call.state == pb::Manifest::NOT_YET_SEALED)
        recent_start = std::min(recent_start, call.start - kMinute);
    }
    std::erase_if(page.calls, [this](const CallSummary& call) { return held_ids_.contains(call.id); });
    if (page.calls.empty()) continue;
    CO_ASSIGN_OR_RETURN(holds_, co_await read_holds(index_));
    if (is_hold && std::ranges::count(holds_, action_.id(), &Action::id) == 0) co_return absl::OkStatus();
    // One call that fails must not hold up the others.
    status.Update(co_await handle_page(page.calls, pass));
    CO_RETURN_IF_ERROR(co_await save_progress());
  } while (!page.next_page_token.empty());
  CO_RETURN_IF_ERROR(status);
  const bool is_last = pass.unsealed_count() == 0 && lagging_nodes.empty();
  if (is_erasure && (is_last || !has_erased_audit_text_)) {
    CO_RETURN_IF_ERROR(co_await rewrite_audit_subjects(context_.loop, index_, [this](std::string_view text) {
      return erase_number(text, action_.number());
    }));
    has_erased_audit_text_ = true;
  }
  recent_start_ = recent_start;
  if (is_full) full_pass_time_ = now;
  progress_->set_spared_count(pass.spared_count());
  progress_->set_unsealed_count(pass.unsealed_count());
  progress_->mutable_lagging_nodes()->Assign(lagging_nodes.begin(), lagging_nodes.end());
  *progress_->mutable_merged_call_ids() = pass.merged_call_ids();
  progress_->set_has_full_pass(true);
  co_return absl::OkStatus();
}

Task<Status> SubscriberWorker::handle_page(const std::vector<CallSummary>& calls,
                                           pb::SubscriberProgress& pass) {
  std::vector<Task<StatusOr<Outcome>>> tasks;
  tasks.reserve(calls.size());
  for (const CallSummary& call : calls) tasks.push_back(handle_call(call.id));
  const std::vector<StatusOr<Outcome>> outcomes = co_await wait_for_all(context_.loop, std::move(tasks));
  Status status;
  std::vector<std::string> erased_ids;
  for (size_t index = 0; index < calls.size(); ++index) {
    status.Update(outcomes[index].status());
    const Outcome outcome = outcomes[index].value_or(Outcome::kIrrelevant);
    pass.set_spared_count(pass.spared_count() + (outcome == Outcome::kSpared));
    pass.set_unsealed_count(pass.unsealed_count() + (outcome == Outcome::kUnsealed));
    if (outcome == Outcome::kMerged) pass.add_merged_call_ids(calls[index].id);
    if (outcome != Outcome::kDone) continue;
    progress_->set_done_count(progress_->done_count() + 1);
    if (action_.kind() == Action::HOLD) held_ids_.insert(calls[index].id);
    if (action_.kind() == Action::ERASURE) erased_ids.push_back(calls[index].id);
  }
  if (erased_ids.empty()) co_return status;
  pb::AuditEntry entry;
  entry.set_time(context_.clock.get_time());
  entry.set_user(action_.user());
  entry.set_node(context_.name);
  entry.set_action("delete");
  entry.set_subject(fmt::format("{} erasure={}", fmt::join(erased_ids, " "), action_.id()));
  uint64_t nonce = context_.loop.generate_random();
  if (!(co_await append_to_available_shard(index_, entry, nonce)).ok())
    status.Update(co_await defer_audit_entry(context_, index_, entry, nonce));
  co_return status;
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::handle_call(std::string id) {
  CO_ASSIGN_OR_RETURN(std::vector<pb::Manifest> calls, co_await index_.find_calls(std::move(id)));
  if (calls.empty()) co_return Outcome::kIrrelevant;
  pb::Manifest& call = calls.front();
  if (action_.kind() == Action::RELEASE) co_return co_await release_call(std::move(call));
  if (call.state() == pb::Manifest::NOT_YET_SEALED) co_return Outcome::kUnsealed;
  co_return co_await (action_.kind() == Action::HOLD ? hold_call(std::move(call))
                                                     : erase_call(std::move(call)));
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::hold_call(pb::Manifest call) {
  if (call.state() != pb::Manifest::SEALED) co_return Outcome::kIrrelevant;
  if (call.keep_state().is_held()) co_return Outcome::kDone;
  skip_expired_blocks(call, std::bind_front(&ClusterClock::subtract_elapsed_time, &context_.clock));
  const Status status =
      co_await copy_and_keep_call(context_, index_, store_, std::move(call), pb::KeepRecord::HOLD);
  if (absl::IsNotFound(status)) co_return Outcome::kIrrelevant;
  CO_RETURN_IF_ERROR(status);
  co_return Outcome::kDone;
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::release_call(pb::Manifest call) {
  if (!call.keep_state().is_held()) co_return call.is_kept() ? Outcome::kSpared : Outcome::kIrrelevant;
  if (find_hold(holds_, call)) co_return Outcome::kSpared;
  CO_RETURN_IF_ERROR(co_await release_kept_call(context_, index_, call, pb::KeepRecord::HOLD));
  co_return call.keep_state().is_kept_directly() ? Outcome::kSpared : Outcome::kDone;
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::erase_call(pb::Manifest call) {
  const bool includes_kept = action_.includes_kept();
  if (!includes_kept && (call.is_kept() || find_hold(holds_, call))) co_return Outcome::kSpared;
  if (call.may_include_other_call() && !action_.includes_other_call()) co_return Outcome::kMerged;
  const Status status = co_await (includes_kept ? index_.delete_call(std::move(call))
                                                : delete_unkept_call(context_, index_, std::move(call)));
  if (!includes_kept && absl::IsFailedPrecondition(status)) co_return Outcome::kSpared;
  CO_RETURN_IF_ERROR(status);
  co_return Outcome::kDone;
}

}  // namespace callcap
