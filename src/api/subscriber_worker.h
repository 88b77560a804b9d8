#pragma once

#include "api/subscriber_store.h"
#include "store/store_client.h"

namespace callcap {

// Carries out one hold, release or erasure. Every step can be repeated, so another node may take over at any
// time. Used on the event loop only.
class SubscriberWorker {
 public:
  SubscriberWorker(NodeContext& context, IndexClient& index, StoreClient& store, pb::SubscriberAction action)
      : context_(context), index_(index), store_(store), action_(std::move(action)) {}

  // Handles the calls that the index has now, saves the progress, and finishes the action if nothing can
  // follow.
  Task<> run_pass();

 private:
  enum class Outcome : uint8_t { kDone, kSpared, kMerged, kUnsealed, kIrrelevant };

  Task<Status> handle_calls();
  Task<Status> handle_page(const std::vector<CallSummary>& calls, pb::SubscriberProgress& pass);
  Task<StatusOr<Outcome>> handle_call(std::string id);
  Task<StatusOr<Outcome>> hold_call(pb::Manifest call);
  Task<StatusOr<Outcome>> release_call(pb::Manifest call);
  Task<StatusOr<Outcome>> erase_call(pb::Manifest call);
  Task<StatusOr<std::vector<std::string>>> list_lagging_nodes();
  Task<Status> save_progress();

  NodeContext& context_;
  IndexClient& index_;
  StoreClient& store_;
  const pb::SubscriberAction action_;
  std::vector<pb::SubscriberAction> holds_;  // As of the present page.
  std::optional<pb::SubscriberProgress> progress_;
  std::string saved_progress_;
  // The calls that a pass need not read again. For a hold, the passes between two full ones omit the older
  // calls.
  std::set<std::string> held_ids_;
  Timestamp recent_start_ = 0;
  Timestamp full_pass_time_ = 0;
  bool has_erased_audit_text_ = false;
};

}  // namespace callcap
