#include "dialog/dialog_event.h"

namespace callcap::dialog {
namespace {

// Returns the Via of the user agent that sent the request, which proxies pass on.
std::string_view find_last_via(const SipMessage& message) {
  std::string_view via = message.top_via;
  std::string_view headers = message.second_via.empty() ? "" : message.headers;
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    while (header->has_name("via", 'v') && !header->value.empty()) via = take_sip_value(header->value);
  }
  return via;
}

}  // namespace

uint64_t get_transaction(uint64_t hash_key, const SipMessage& message) {
  return hash_values(hash_key, find_sip_parameter(message.top_via, "branch"), message.sequence_number);
}

uint32_t get_branch_key(uint64_t hash_key, const SipMessage& message) {
  return hash_values(hash_key, find_sip_parameter(find_last_via(message), "branch"), message.sequence_number);
}

}  // namespace callcap::dialog
