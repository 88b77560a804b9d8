#include "api/subscriber_verifier.h"

namespace callcap {

Task<StatusOr<SubscriberVerifier::Verdict>> SubscriberVerifier::verify_parties(
    std::set<std::string> parties) {
  const SubscriberMatch match = match_parties(number_, parties);
  if (match == SubscriberMatch::kDifferent) co_return Verdict::kOtherSubscriber;
  if (match == SubscriberMatch::kEqual) co_return Verdict::kSubscriber;
  for (const std::string& party : parties) {
    if (!is_whole_form(party, number_)) continue;
    const auto [entry, is_new] = results_.try_emplace(party);
    std::optional<StatusOr<bool>>& result = entry->second;
    if (is_new) {
      result = co_await has_other_subscriber(party);
      search_finished_.notify_all();
    }
    co_await search_finished_.wait_until([&] { return result.has_value(); });
    CO_RETURN_IF_ERROR(result->status());
    if (!**result) co_return Verdict::kSubscriber;
  }
  co_return Verdict::kUncertain;
}

Task<StatusOr<bool>> SubscriberVerifier::has_other_subscriber(std::string form) {
  if (loop_.get_monotonic_time() >= deadline_) co_return false;
  const StatusOr<std::set<std::string>> numbers =
      co_await find_similar_numbers(loop_, index_, form, deadline_);
  if (!numbers.ok() && loop_.get_monotonic_time() >= deadline_) co_return false;
  CO_RETURN_IF_ERROR(numbers.status());
  co_return std::ranges::any_of(*numbers, [&](const std::string& other) {
    return compare_subscribers(other, form) >= SubscriberMatch::kForm &&
           compare_subscribers(other, number_) == SubscriberMatch::kDifferent;
  });
}

}  // namespace callcap
