#pragma once

#include "api/subscriber_number.h"
#include "runtime/synchronization.h"

namespace callcap {

// Decides which calls an erasure of one number may take. Used on the event loop only.
class SubscriberVerifier {
 public:
  enum class Verdict : uint8_t {
    kOtherSubscriber,
    kUncertain,  // A party is a local form of the number, or also a form of another subscriber with calls.
    kSubscriber,
  };

  // From the monotonic `deadline` on, it no longer searches for other subscribers.
  SubscriberVerifier(EventLoop& loop, IndexClient& index, std::string number, Timestamp deadline)
      : loop_(loop), index_(index), number_(std::move(number)), deadline_(deadline) {}

  Task<StatusOr<Verdict>> verify_parties(std::set<std::string> parties);

 private:
  Task<StatusOr<bool>> has_other_subscriber(std::string form);

  EventLoop& loop_;
  IndexClient& index_;
  const std::string number_;
  const Timestamp deadline_;
  Condition search_finished_{loop_};
  // The results of has_other_subscriber, which are absent during the search.
  std::map<std::string, std::optional<StatusOr<bool>>> results_;
};

}  // namespace callcap
