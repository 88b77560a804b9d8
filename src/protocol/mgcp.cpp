#include "protocol/mgcp.h"

#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

std::optional<MgcpMessage> parse_first_line(std::string_view line) {
  const std::string_view first_word = take_until(line, ' ');
  const std::optional<uint32_t> transaction_id = parse_number<uint32_t>(take_word(line));
  if (!transaction_id) return std::nullopt;
  if (const auto status = parse_number<uint16_t>(first_word); status && first_word.size() == 3) {
    return MgcpMessage{.status = *status, .transaction_id = *transaction_id};
  }
  const std::string_view endpoint = take_word(line);
  if (first_word.size() != 4 || !equals_ignoring_case(take_word(line), "MGCP")) return std::nullopt;
  return MgcpMessage{.verb = first_word, .transaction_id = *transaction_id, .endpoint = endpoint};
}

}  // namespace

bool matches_mgcp_endpoint(std::string_view pattern, std::string_view name) {
  std::string_view pattern_terms = take_until(pattern, '@');
  std::string_view terms = take_until(name, '@');
  if (pattern != name) return false;
  std::string_view pattern_term;
  while (!pattern_terms.empty()) {
    pattern_term = take_until(pattern_terms, '/');
    if (take_until(terms, '/') != pattern_term && pattern_term != "*") return false;
  }
  return terms.empty() || pattern_term == "*";
}

std::optional<MgcpMessage> parse_mgcp_message(std::string_view input) {
  std::string_view remaining = input;
  std::optional<MgcpMessage> message = parse_first_line(take_line(remaining));
  if (!message) return std::nullopt;
  const char* sdp_start = nullptr;
  while (!remaining.empty()) {
    const std::string_view line = take_line(remaining);
    if (line == ".") break;
    if (sdp_start) {
      message->sdp = {sdp_start, remaining.data()};
    } else if (line.empty()) {
      sdp_start = remaining.data();
    } else if (starts_with_ignoring_case(line, "C:")) {
      message->call_id = trim_space(line.substr(2));
    } else if (starts_with_ignoring_case(line, "Z:") && message->verb.empty()) {
      message->endpoint = trim_space(line.substr(2));
    } else if (starts_with_ignoring_case(line, "I:")) {
      message->connection_id = trim_space(line.substr(2));
    } else if (starts_with_ignoring_case(line, "RM:")) {
      message->restart_method = trim_space(line.substr(3));
    }
  }
  message->size = input.size() - remaining.size();
  return message;
}

}  // namespace callcap
