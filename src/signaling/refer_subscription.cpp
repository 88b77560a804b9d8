#include "signaling/refer_subscription.h"

#include "protocol/text.h"

namespace callcap::signaling {
namespace {

constexpr Duration kMaxSubscriptionDuration = kHour;

// Returns the remaining time of the subscription, or nothing unless `message` is a NOTIFY for a REFER.
std::optional<Duration> find_remaining_time(const SipMessage& message) {
  if (!message.is_request() || !text::equals_ignoring_case(message.method_name, "notify"))
    return std::nullopt;
  std::string_view event, status, headers = message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (header->has_name("event", 'o')) event = remove_sip_parameters(header->value);
    if (header->has_name("subscription-state")) status = header->value;
  }
  if (!text::equals_ignoring_case(event, "refer")) return std::nullopt;
  if (text::starts_with_ignoring_case(status, "terminated")) return 0;
  const std::optional<uint32_t> seconds = text::parse_number<uint32_t>(find_sip_parameter(status, "expires"));
  return seconds ? std::min(*seconds * kSecond, kMaxSubscriptionDuration) : kMaxRingingTime;
}

}  // namespace

void update_refer_subscription(TrackerState& state, Leg& leg, const SipMessage& message) {
  // Some transferees send only the final NOTIFY.
  const bool is_accepted = message.method == SipMethod::kRefer && message.status / 100 == 2;
  const std::optional<Duration> remaining = is_accepted ? kMaxRingingTime : find_remaining_time(message);
  if (!remaining) return;
  leg.subscription_end = *remaining == 0 ? 0 : state.now + *remaining;
  if (leg.get_end() != 0) state.mark_changed(leg);
}

}  // namespace callcap::signaling
