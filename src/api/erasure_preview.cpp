#include "api/erasure_preview.h"

#include "api/subscriber_verifier.h"

namespace callcap {
namespace {

using Verdict = SubscriberVerifier::Verdict;

constexpr size_t kPageSize = 250;
// The plan is one catalog entry, of about 1 MiB at this count.
constexpr size_t kMaxCallCount = 20'000;

// Sets `is_kept` of `call` if one of `holds` selects it.
Task<StatusOr<Verdict>> verify_call(IndexClient& index, SubscriberVerifier& verifier,
                                    std::span<const pb::SubscriberAction> holds, CallSummary& call) {
  std::set<std::string> parties = list_parties(call);
  CO_ASSIGN_OR_RETURN(Verdict verdict, co_await verifier.verify_parties(parties));
  // Another leg or header can have the number, or one with a hold.
  if (verdict != Verdict::kSubscriber || (!holds.empty() && !call.is_kept)) {
    CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> manifests, co_await index.find_calls(call.id));
    for (const pb::Manifest& manifest : manifests) parties.merge(list_parties(manifest));
    CO_ASSIGN_OR_RETURN(verdict, co_await verifier.verify_parties(parties));
  }
  call.is_kept |= find_hold(holds, parties) != nullptr;
  co_return verdict;
}

}  // namespace

pb::ErasurePlan ErasurePreview::make_plan() const {
  pb::ErasurePlan plan;
  for (const CallSummary& call : calls) plan.add_call_ids(call.id);
  for (const CallSummary& call : spared_calls) plan.add_kept_call_ids(call.id);
  for (const CallSummary& call : uncertain_calls) plan.add_uncertain_call_ids(call.id);
  return plan;
}

Task<StatusOr<ErasurePreview>> preview_erasure(EventLoop& loop, IndexClient& index, std::string number,
                                               bool includes_kept, Timestamp deadline) {
  CO_ASSIGN_OR_RETURN(const auto holds, co_await read_holds(index));
  SubscriberVerifier verifier(loop, index, number, deadline);
  ErasurePreview preview;
  SearchPage page;
  size_t call_count = 0;
  do {
    CO_ASSIGN_OR_RETURN(page, co_await find_subscriber_calls(index, number, {0, kMaxTimestamp},
                                                             page.next_page_token, kPageSize));
    std::vector<Task<StatusOr<Verdict>>> tasks;
    for (CallSummary& call : page.calls) tasks.push_back(verify_call(index, verifier, holds, call));
    const std::vector<StatusOr<Verdict>> verdicts = co_await wait_for_all(loop, std::move(tasks));
    for (size_t position = 0; position < verdicts.size(); ++position) {
      CO_ASSIGN_OR_RETURN(const Verdict verdict, verdicts[position]);
      if (verdict == Verdict::kOtherSubscriber) continue;
      CallSummary& call = page.calls[position];
      std::vector<CallSummary>& list = verdict == Verdict::kUncertain   ? preview.uncertain_calls
                                       : call.is_kept && !includes_kept ? preview.spared_calls
                                                                        : preview.calls;
      list.push_back(std::move(call));
      ++call_count;
    }
    preview.is_truncated = !page.next_page_token.empty();
  } while (preview.is_truncated && call_count < kMaxCallCount && loop.get_monotonic_time() < deadline);
  co_return preview;
}

}  // namespace callcap
