#include "api/subscriber_worker.h"

#include <fmt/format.h>

#include <ranges>

#include "api/audit_log.h"
#include "api/call_retention.h"
#include "fragment/fragment.h"
#include "manifest/media_expiry.h"
#include "records/conversions.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

using Action = pb::SubscriberAction;

// The calls of a page are handled concurrently. A copy holds a call's blocks in memory.
constexpr size_t kHoldPageSize = 16;
constexpr size_t kPageSize = 256;
// A sniffer that was cut off publishes calls that are older than this, which only a full pass finds.
constexpr Duration kRecentDuration = 5 * kMinute;
constexpr Duration kMaxFullPassInterval = 10 * kMinute;
// A hold's full passes may search for this long per pass of any kind, on average.
constexpr Duration kFullSearchBudget = 5 * kMillisecond;
constexpr int kMinPassCountPerFullPass = 5;
// A release passes over its calls again after this time, for the keep records of a node that has crashed.
constexpr Duration kReleaseRecheckDelay = 2 * kMinute;
constexpr Duration kRetryDelay = kSecond;

// True if `call` has a block that no keep has copied, and that has less than half of its retention left.
bool has_expiring_block(const NodeContext& context, const pb::Manifest& call) {
  return std::ranges::any_of(call.fragments(), [&](const pb::Record& record) {
    const pb::BlockLocation& location = record.fragment().location();
    const Duration retention =
        location.has_successor() ? location.retention_seconds() * kSecond : context.retention.load();
    return !record.fragment().is_kept() &&
           get_slice_start(record.fragment().slice()) < context.clock.get_time() - retention / 2;
  });
}

}  // namespace

Task<Status> SubscriberWorker::run_pass(Duration interval) {
  const bool is_hold = action_.kind() == Action::HOLD;
  if (!is_hold && context_.clock.get_time() < next_full_pass_time_) co_return absl::OkStatus();
  if (!progress_) {
    CO_ASSIGN_OR_RETURN(progress_, co_await read_progress(index_, action_));
    if (is_hold) progress_->clear_done_count();
  }
  // A search omits the calls of lost rows, and a restore returns them.
  StatusOr<uint64_t> loss_digest = 0;
  if (!is_hold) loss_digest = co_await index_.read_loss_digest();
  if (loss_digest_ != 0 && loss_digest.value_or(loss_digest_) == loss_digest_) co_return loss_digest.status();
  Status status = loss_digest.status();
  if (status.ok()) status = co_await handle_calls(interval);
  if (absl::IsCancelled(status)) co_return absl::OkStatus();
  progress_->set_error(get_message(status));
  const bool is_complete =
      status.ok() && !is_hold && progress_->unsealed_count() == 0 && progress_->lagging_nodes().empty();
  progress_->set_awaits_restore(is_complete && *loss_digest != 0);
  status.Update(co_await save_progress());
  if (!status.ok() || !is_complete) co_return status;
  if (action_.kind() == Action::RELEASE && next_full_pass_time_ == 0) {
    next_full_pass_time_ = context_.clock.get_time() + kReleaseRecheckDelay;
    co_return status;
  }
  loss_digest_ = *loss_digest;
  if (loss_digest_ != 0) co_return status;
  Action finished = action_;
  finished.clear_number();
  finished.set_is_finished(true);
  co_return co_await write_action(context_, index_, std::move(finished));
}

Task<Status> SubscriberWorker::check_action() {
  CO_ASSIGN_OR_RETURN(const Action stored, co_await read_action(index_, action_.id()));
  if (stored.kind() == action_.kind() && !stored.is_finished()) co_return absl::OkStatus();
  co_return absl::CancelledError("the action was released, or another node has finished it");
}

Task<Status> SubscriberWorker::save_progress() {
  const std::string serialized = progress_->SerializeAsString();
  if (serialized == saved_progress_) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await check_action());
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

Task<Status> SubscriberWorker::load_plan() {
  CO_ASSIGN_OR_RETURN(plan_, co_await read_plan(index_, action_.id()));
  planned_calls_.clear();
  const auto add_calls = [this](const auto& ids, Outcome outcome) {
    for (const std::string& id : ids)
      planned_calls_.emplace(parse_manifest_id(id).value_or(ManifestId()).leg, std::pair(id, outcome));
  };
  add_calls(plan_.call_ids(), Outcome::kDone);
  add_calls(plan_.kept_call_ids(), Outcome::kSpared);
  add_calls(plan_.uncertain_call_ids(), Outcome::kUncertain);
  // The end of an erasure empties its plan.
  co_return co_await check_action();
}

Task<Status> SubscriberWorker::handle_calls(Duration interval) {
  const Timestamp now = context_.clock.get_time();
  const bool is_hold = action_.kind() == Action::HOLD;
  const bool is_erasure = action_.kind() == Action::ERASURE;
  const bool is_full = !is_hold || now >= next_full_pass_time_;
  const TimeRange range = {is_full ? 0 : recent_start_, is_erasure ? action_.created_at() : kMaxTimestamp};
  // Read first, so that the search has every call of the other nodes.
  std::vector<std::string> lagging_nodes;
  if (is_erasure) {
    CO_ASSIGN_OR_RETURN(lagging_nodes, co_await list_lagging_nodes());
    CO_RETURN_IF_ERROR(co_await load_plan());
    verifier_.emplace(context_.loop, index_, action_.number(), kMaxTimestamp);
  }
  pb::SubscriberProgress pass;
  Timestamp recent_start = now - kRecentDuration;
  Status status;
  Status omission;  // Of a call that cannot be read, which only its expiry ends.
  SearchPage page;
  Duration search_duration = 0;
  do {
    const Timestamp search_start = context_.loop.get_monotonic_time();
    CO_ASSIGN_OR_RETURN(page,
                        co_await find_subscriber_calls(index_, action_.number(), range, page.next_page_token,
                                                       is_hold ? kHoldPageSize : kPageSize));
    search_duration += context_.loop.get_monotonic_time() - search_start;
    if (page.missing_part) omission = absl::UnavailableError(page.missing_part->message);
    for (const CallSummary& call : page.calls) {
      if (call.state == pb::Manifest::NOT_YET_SEALED)
        recent_start = std::min(recent_start, call.start - kMinute);
    }
    std::erase_if(page.calls, [&](const CallSummary& call) {
      return is_hold && call.is_kept && done_ids_.contains(call.id);
    });
    if (page.calls.empty()) continue;
    CO_RETURN_IF_ERROR(co_await check_action());
    // One call that fails must not hold up the others.
    status.Update(co_await handle_page(page.calls, pass));
    CO_RETURN_IF_ERROR(co_await save_progress());
  } while (!page.next_page_token.empty());
  CO_RETURN_IF_ERROR(status);
  const bool is_last = pass.unsealed_count() == 0 && lagging_nodes.empty() && omission.ok();
  if (is_erasure && (is_last || !has_erased_audit_text_)) {
    CO_RETURN_IF_ERROR(co_await rewrite_audit_subjects(context_.loop, index_, [this](std::string_view text) {
      return erase_number(text, action_.number());
    }));
    has_erased_audit_text_ = true;
  }
  recent_start_ = recent_start;
  if (is_hold && is_full) {
    const int64_t pass_count = kMinPassCountPerFullPass + search_duration / kFullSearchBudget;
    next_full_pass_time_ = now + std::min(kMaxFullPassInterval, pass_count * interval);
  }
  progress_->set_spared_count(pass.spared_count());
  progress_->set_unsealed_count(pass.unsealed_count());
  progress_->mutable_lagging_nodes()->Assign(lagging_nodes.begin(), lagging_nodes.end());
  *progress_->mutable_merged_call_ids() = pass.merged_call_ids();
  *progress_->mutable_uncertain_call_ids() = pass.uncertain_call_ids();
  progress_->set_unlisted_count(pass.unlisted_count());
  progress_->set_has_full_pass(true);
  if (!omission.ok() && !is_hold && pass.unsealed_count() == 0 && lagging_nodes.empty())
    next_full_pass_time_ = now + kMaxFullPassInterval;
  co_return omission;
}

Task<Status> SubscriberWorker::handle_page(const std::vector<CallSummary>& calls,
                                           pb::SubscriberProgress& pass) {
  const int spared_count = plan_.kept_call_ids_size() + plan_.uncertain_call_ids_size();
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
    if (outcome == Outcome::kUncertain) pass.add_uncertain_call_ids(calls[index].id);
    pass.set_unlisted_count(pass.unlisted_count() + (outcome == Outcome::kUnlisted));
    if (outcome != Outcome::kDone) continue;
    if (!done_ids_.insert(calls[index].id).second) continue;
    progress_->set_done_count(progress_->done_count() + 1);
    if (action_.kind() == Action::ERASURE) erased_ids.push_back(calls[index].id);
  }
  if (plan_.kept_call_ids_size() + plan_.uncertain_call_ids_size() != spared_count)
    status.Update(co_await write_plan(index_, action_.id(), plan_));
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
  if (match_parties(action_.number(), list_parties(call)) == SubscriberMatch::kDifferent)
    co_return Outcome::kIrrelevant;
  co_return co_await (action_.kind() == Action::HOLD ? hold_call(std::move(call))
                                                     : erase_call(std::move(call)));
}

// A hold is written before its worker reads the call, and a call is written before the holds are read again.
// So of a concurrent hold and release, at least one sees the other.
Task<StatusOr<bool>> SubscriberWorker::write_hold_state(pb::Manifest call, bool is_held) {
  for (bool is_reversal = false;; is_reversal = true) {
    skip_expired_blocks(call, std::bind_front(&ClusterClock::subtract_elapsed_time, &context_.clock));
    const Status status =
        co_await (is_held ? copy_and_keep_call(context_, index_, store_, call, pb::KeepRecord::HOLD)
                          : release_kept_call(context_, index_, call, pb::KeepRecord::HOLD));
    if (absl::IsNotFound(status)) co_return false;
    // A write that has failed can still take effect, and no later pass follows a released hold.
    StatusOr<bool> has_hold;
    while (!(has_hold = co_await hold_reader_.has_hold(call)).ok())
      co_await sleep_for(context_.loop, kRetryDelay);
    if (*has_hold == is_held && (status.ok() || is_held || !is_reversal)) {
      CO_RETURN_IF_ERROR(status);
      co_return is_held;
    }
    if (!status.ok()) co_await sleep_for(context_.loop, kRetryDelay);
    StatusOr<std::vector<pb::Manifest>> calls;
    while (!(calls = co_await index_.find_calls(call.id())).ok())
      co_await sleep_for(context_.loop, kRetryDelay);
    if (calls->empty()) co_return false;
    // The read can lack a write that has failed.
    const uint32_t version = call.keep_state().version() + (is_held ? 0 : 1);
    call = std::move(calls->front());
    call.mutable_keep_state()->set_version(std::max(version, call.keep_state().version()));
    is_held = *has_hold;
  }
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::hold_call(pb::Manifest call) {
  if (call.state() == pb::Manifest::NOT_YET_SEALED) {
    if (has_expiring_block(context_, call))
      CO_RETURN_IF_ERROR((co_await write_hold_state(std::move(call), true)).status());
    co_return Outcome::kUnsealed;
  }
  if (call.state() != pb::Manifest::SEALED) co_return Outcome::kIrrelevant;
  if (call.keep_state().is_held()) co_return Outcome::kDone;
  CO_ASSIGN_OR_RETURN(const bool is_held, co_await write_hold_state(std::move(call), true));
  co_return is_held ? Outcome::kDone : Outcome::kIrrelevant;
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::release_call(pb::Manifest call) {
  const bool is_own = match_parties(action_.number(), list_parties(call)) != SubscriberMatch::kDifferent;
  const pb::Manifest::KeepState state = call.keep_state();
  CO_ASSIGN_OR_RETURN(bool is_held, co_await hold_reader_.has_hold(call));
  // An earlier pass can have released a call, and failed before it saw a new hold.
  if (is_held ? !state.is_held() && state.version() > 0 : state.is_held()) {
    CO_ASSIGN_OR_RETURN(is_held, co_await write_hold_state(std::move(call), is_held));
  }
  if (!is_own) co_return Outcome::kIrrelevant;
  if (state.is_kept_directly() || (is_held && state.is_held())) co_return Outcome::kSpared;
  co_return state.is_held() ? Outcome::kDone : Outcome::kIrrelevant;
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::find_planned_outcome(const pb::Manifest& call) {
  Outcome result = Outcome::kUnlisted;
  for (const pb::ManifestLeg& leg : call.legs()) {
    const auto [first, end] = planned_calls_.equal_range(from_proto(leg.id()));
    for (const auto& [id, outcome] : std::views::values(std::ranges::subrange(first, end))) {
      // Late records can have given the call another id.
      if (id != call.id()) {
        CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls, co_await index_.find_calls(id));
        if (std::ranges::count(calls, call.id(), &pb::Manifest::id) == 0) continue;
      }
      if (outcome != Outcome::kDone) co_return outcome;
      result = outcome;
    }
  }
  co_return result;
}

Task<StatusOr<SubscriberWorker::Outcome>> SubscriberWorker::erase_call(pb::Manifest call) {
  CO_ASSIGN_OR_RETURN(const Outcome planned, co_await find_planned_outcome(call));
  if (planned != Outcome::kDone && (planned != Outcome::kUnlisted || action_.is_limited_to_plan()))
    co_return planned;
  if (call.state() == pb::Manifest::NOT_YET_SEALED) co_return Outcome::kUnsealed;
  CO_ASSIGN_OR_RETURN(const auto verdict, co_await verifier_->verify_parties(list_parties(call)));
  if (verdict != SubscriberVerifier::Verdict::kSubscriber) {
    plan_.add_uncertain_call_ids(call.id());
    co_return Outcome::kUncertain;
  }
  const bool includes_kept = action_.includes_kept();
  if (includes_kept || !call.is_kept()) {
    if (call.may_include_other_call() && !action_.includes_other_call()) co_return Outcome::kMerged;
    const Status status = co_await (includes_kept ? index_.delete_call(call)
                                                  : delete_unkept_call(context_, index_, hold_reader_, call));
    if (includes_kept || !absl::IsFailedPrecondition(status)) {
      // A request can fail after it has taken effect.
      const std::optional<ManifestId> id = parse_manifest_id(call.id());
      if (status.ok() || (id && (co_await index_.is_call_deleted(*id)).value_or(false)))
        co_return Outcome::kDone;
      co_return status;
    }
  }
  plan_.add_kept_call_ids(call.id());
  co_return Outcome::kSpared;
}

}  // namespace callcap
