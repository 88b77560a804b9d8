#include "signaling/search_headers.h"

#include "protocol/text.h"
#include "records/indexed_headers.h"

namespace callcap::signaling {
namespace {

constexpr size_t kMaxUserAgentCount = 8;
constexpr size_t kMaxHeaderCount = 32;

bool add_distinct_value(std::vector<std::string>& values, std::string_view value, size_t max_count) {
  if (value.empty() || values.size() >= max_count || std::ranges::count(values, value) != 0) return false;
  values.emplace_back(value);
  return true;
}

}  // namespace

void record_search_headers(TrackerState& state, Leg& leg, const SipMessage& message) {
  // The record of the final response has them, so they need no record of their own.
  if (message.method == SipMethod::kInvite)
    add_distinct_value(leg.user_agents, message.user_agent.substr(0, kMaxNameSize), kMaxUserAgentCount);
  const std::vector<std::string>& names = state.options.linking.indexed_headers;
  std::string_view headers = names.empty() ? "" : message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    for (const std::string& name : names) {
      if (text::equals_ignoring_case(header->name, name) &&
          add_distinct_value(leg.indexed_headers, make_indexed_header(name, header->value), kMaxHeaderCount))
        state.mark_changed(leg);
    }
  }
}

}  // namespace callcap::signaling
