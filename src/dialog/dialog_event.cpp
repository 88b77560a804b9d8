#include "dialog/dialog_event.h"

namespace callcap::dialog {
namespace {

// Returns the Via of the user agent that sent the request, which proxies pass on.
std::string_view find_last_via(const SipMessage& message) {
  std::string_view via = message.top_via;
  std::string_view values = message.second_via.empty() ? "" : message.last_via_header;
  while (!values.empty()) via = take_sip_value(values);
  return via;
}

}  // namespace

uint64_t get_transaction(uint64_t hash_key, const SipMessage& message) {
  return hash_values(hash_key, message.branch, message.sequence_number);
}

uint32_t get_branch_key(uint64_t hash_key, const SipMessage& message) {
  return hash_values(hash_key, find_sip_parameter(find_last_via(message), "branch"), message.sequence_number);
}

}  // namespace callcap::dialog
