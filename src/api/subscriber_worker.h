#pragma once

#include "api/hold_reader.h"
#include "api/subscriber_verifier.h"
#include "store/store_client.h"

namespace callcap {

// Carries out one hold, release or erasure. Every step can be repeated, so another node may take over at any
// time. Used on the event loop only.
class SubscriberWorker {
 public:
  SubscriberWorker(NodeContext& context, IndexClient& index, StoreClient& store, pb::SubscriberAction action)
      : context_(context), index_(index), store_(store), action_(std::move(action)) {}

  // Handles the calls that the index has now, saves the progress, and finishes the action if nothing can
  // follow. The caller repeats it after `interval`.
  Task<Status> run_pass(Duration interval);

 private:
  enum class Outcome : uint8_t { kDone, kSpared, kUncertain, kUnlisted, kMerged, kUnsealed, kIrrelevant };
  // The manifest ids of a pb::ErasurePlan by their legs, with the outcome for each.
  using PlannedCalls = std::multimap<LegId, std::pair<std::string, Outcome>>;

  Task<Status> handle_calls(Duration interval);
  Task<Status> handle_page(const std::vector<CallSummary>& calls, pb::SubscriberProgress& pass);
  Task<StatusOr<Outcome>> handle_call(std::string id);
  Task<StatusOr<Outcome>> hold_call(pb::Manifest call);
  Task<StatusOr<Outcome>> release_call(pb::Manifest call);
  Task<StatusOr<Outcome>> erase_call(pb::Manifest call);
  // Keeps or releases `call`, and reverses that if the holds have changed meanwhile. Returns whether it is
  // held.
  Task<StatusOr<bool>> write_hold_state(pb::Manifest call, bool is_held);
  Task<Status> load_plan();
  // Returns kDone if the plan lists `call` for erasure, and kUnlisted if it does not have it.
  Task<StatusOr<Outcome>> find_planned_outcome(const pb::Manifest& call);
  Task<StatusOr<std::vector<std::string>>> list_lagging_nodes();
  // Returns Cancelled if the stored action has changed.
  Task<Status> check_action();
  Task<Status> save_progress();

  NodeContext& context_;
  IndexClient& index_;
  StoreClient& store_;
  const pb::SubscriberAction action_;
  HoldReader hold_reader_{context_.loop, index_};
  std::optional<pb::SubscriberProgress> progress_;
  std::string saved_progress_;
  // These three are of the present pass of an erasure.
  std::optional<SubscriberVerifier> verifier_;
  pb::ErasurePlan plan_;
  PlannedCalls planned_calls_;
  // The calls that this worker has counted. A hold does not read them again while they are kept, and its
  // passes between two full ones omit the older calls.
  std::set<std::string> done_ids_;
  Timestamp recent_start_ = 0;
  Timestamp next_full_pass_time_ = 0;
  uint64_t loss_digest_ = 0;  // Before the last complete pass, if it has left the action open for a restore.
  bool has_erased_audit_text_ = false;
};

}  // namespace callcap
