#include "protocol/sip.h"

#include <string>
#include <utility>

#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr size_t kNotFound = std::string_view::npos;
constexpr int kMaxMultipartDepth = 3;

SipMethod parse_method(std::string_view name) {
  using enum SipMethod;
  static constexpr std::pair<std::string_view, SipMethod> kMethods[] = {
      {"INVITE", kInvite}, {"ACK", kAck},       {"BYE", kBye},   {"CANCEL", kCancel},
      {"PRACK", kPrack},   {"UPDATE", kUpdate}, {"INFO", kInfo}, {"REFER", kRefer}};
  for (const auto& [method_name, method] : kMethods) {
    if (equals_ignoring_case(name, method_name)) return method;
  }
  return kOther;
}

// Returns the index of the first `target` outside quotes and angle brackets.
size_t find_delimiter(std::string_view value, char target) {
  const size_t first = find_character(value, target);
  if (first == value.size()) return kNotFound;
  const std::string_view prefix = value.substr(0, first);
  const size_t start = find_character(prefix, '<', '"');
  for (size_t index = start; index < value.size(); ++index) {
    if (value[index] == target) return index;
    size_t end = index;
    if (value[index] == '<') {
      end += find_character(value.substr(index), '>');
    } else if (value[index] == '"') {
      for (++end; end < value.size() && value[end] != '"'; ++end) end += value[end] == '\\';
    }
    if (end >= value.size()) return value.find(target, index);
    index = end;
  }
  return kNotFound;
}

std::string_view take_element(std::string_view& value, char separator) {
  const std::string_view element = value.substr(0, find_delimiter(value, separator));
  value.remove_prefix(std::min(element.size() + 1, value.size()));
  return trim_space(element);
}

void set_once(std::string_view& field, std::string_view value) {
  if (field.empty()) field = value;
}

void store_header(SipHeader header, SipMessage& message) {
  if (header.has_name("via", 'v')) {
    if (!header.value.empty()) message.last_via_header = header.value;
    if (message.top_via.empty()) message.top_via = take_until(header.value, ',');
    if (message.second_via.empty()) message.second_via = trim_space(take_until(header.value, ','));
  } else if (header.has_name("call-id", 'i')) {
    set_once(message.call_id, header.value);
  } else if (header.has_name("from", 'f')) {
    set_once(message.from, header.value);
  } else if (header.has_name("to", 't')) {
    set_once(message.to, header.value);
  } else if (header.has_name("cseq")) {
    message.sequence_number = parse_number<uint32_t>(header.value).value_or(0);
    message.sequence_method_name = header.value.substr(header.value.find_last_of(" \t") + 1);
    set_once(message.method_name, message.sequence_method_name);
  } else if (header.has_name("contact", 'm')) {
    set_once(message.contact, header.value);
  } else if (header.has_name("content-type", 'c')) {
    set_once(message.content_type, header.value);
  } else if (header.has_name("content-disposition")) {
    set_once(message.content_disposition, header.value);
  } else if (header.has_name("content-length", 'l') && !message.content_length) {
    message.content_length = parse_number<uint32_t>(header.value);
  } else if (header.has_name("user-agent") || header.has_name("server")) {
    set_once(message.user_agent, header.value);
  } else if (header.is_asserted_identity()) {
    message.has_asserted_identity = true;
  }
}

// Removes the headers and the empty line from `input`. Returns false if that line is missing.
bool take_headers(std::string_view& input, SipMessage& message) {
  for (std::string_view headers = input; const std::optional<SipHeader> header = take_sip_header(input);
       headers = input) {
    if (header->has_name("record-route")) set_once(message.route_headers, headers);
    store_header(*header, message);
  }
  const bool is_complete = input.find('\n') != kNotFound;
  take_line(input);
  return is_complete;
}

// Returns the offset of `delimiter` in `line`, or kNotFound. Some gateways omit the line break between a
// binary part and the next delimiter.
size_t find_boundary(std::string_view line, std::string_view delimiter) {
  if (line.starts_with(delimiter)) return 0;
  return delimiter != "--" && line.ends_with(delimiter) ? line.size() - delimiter.size() : kNotFound;
}

// `part` is a message or one part of a multipart body.
void collect_sdp_bodies(const SipMessage& part, int depth, SdpBodies& bodies) {
  std::string_view body = part.body;
  if (trim_space(body).empty()) return;
  const auto has_type = [&](std::string_view type) {
    return starts_with_ignoring_case(part.content_type, type);
  };
  if (has_type("application/trickle-ice-sdpfrag")) return set_once(bodies.ice_fragment, body);
  if (has_type("application/sdp") || body.starts_with("v=0")) {
    std::string_view& sdp = starts_with_ignoring_case(part.content_disposition, "early-session")
                                ? bodies.early_session
                                : bodies.session;
    set_once(sdp, body);
    bodies.has_unread_part |= sdp.data() != body.data();
    return;
  }
  bodies.has_opaque_part |= has_type("application/pkcs7-mime") || has_type("application/x-pkcs7-mime") ||
                            has_type("message/external-body");
  if (!has_type("multipart/")) return;
  const std::string delimiter = std::string("--").append(find_sip_parameter(part.content_type, "boundary"));
  const char* part_start = nullptr;
  bool has_parts = false;
  while (!body.empty() && depth < kMaxMultipartDepth) {
    const std::string_view line = take_line(body);
    const size_t offset = find_boundary(line, delimiter);
    const bool is_delimiter = offset != kNotFound;
    if (!is_delimiter && !body.empty()) continue;
    if (const char* start = std::exchange(part_start, body.data())) {
      SipMessage inner{.body = {start, is_delimiter ? line.data() + offset : body.data()}};
      take_headers(inner.body, inner);
      collect_sdp_bodies(inner, depth + 1, bodies);
      has_parts = true;
    }
  }
  bodies.has_unread_part |= !has_parts;
}

// Returns the status code, 0 for a request line, or nothing for another line.
std::optional<uint16_t> parse_start_line(std::string_view line) {
  constexpr std::string_view kVersion = "SIP/2.0";
  const std::string_view first_word = take_until(line, ' ');
  if (equals_ignoring_case(first_word, kVersion)) {
    const auto status = parse_number<uint16_t>(trim_space(line));
    if (status >= 700) return kMalformedSipStatus;
    return status >= 100 ? status : std::nullopt;
  }
  const auto is_method_character = [](char character) {
    return (to_lower(character) >= 'a' && to_lower(character) <= 'z') || character == '-' || character == '_';
  };
  if (first_word.empty() || !std::ranges::all_of(first_word, is_method_character)) return std::nullopt;
  line = trim_space(line);
  const size_t last_space = line.rfind(' ');
  if (last_space == kNotFound || !equals_ignoring_case(line.substr(last_space + 1), kVersion))
    return std::nullopt;
  return 0;
}

}  // namespace

std::optional<SipHeader> take_sip_header(std::string_view& input) {
  // Both searches cover the rest of the message, because a block is faster than a few single bytes.
  size_t end = find_character(input, '\n');
  if (end == input.size() || end == 0 || (end == 1 && input[0] == '\r')) return std::nullopt;
  size_t colon = find_character(input, ':', '\n');
  while (end + 1 < input.size() && (input[end + 1] == ' ' || input[end + 1] == '\t')) {
    const size_t next_end = input.find('\n', end + 1);
    if (next_end == kNotFound) break;
    if (colon == end) colon += find_character(input.substr(end, next_end - end), ':');
    end = next_end;
  }
  const size_t value_start = std::min(colon + 1, end);
  const SipHeader header{trim_space({input.data(), colon}),
                         trim_space({input.data() + value_start, end - value_start})};
  input.remove_prefix(end + 1);
  return header;
}

bool starts_with_sip_message(std::string_view input) {
  return parse_start_line(take_until(input, '\n')).has_value();
}

void skip_to_sip_message(std::string_view& input) {
  take_line(input);
  while (!input.empty() && !starts_with_sip_message(input)) take_line(input);
}

std::string_view guess_call_id(std::string_view input) {
  constexpr std::string_view kPrefix = "Call-ID: ";
  while (!input.empty() && !input.starts_with(kPrefix)) take_until(input, '\n');
  input.remove_prefix(std::min(kPrefix.size(), input.size()));
  return take_line(input);
}

std::optional<SipMessage> parse_sip_message(std::string_view input) {
  std::string_view remaining = input.substr(std::min(input.find_first_not_of("\r\n"), input.size()));
  const std::string_view start_line = take_line(remaining);
  const std::optional<uint16_t> status = parse_start_line(start_line);
  if (!status) return std::nullopt;
  SipMessage message{.start_line = start_line, .headers = remaining, .status = *status};
  if (message.is_request()) message.method_name = start_line.substr(0, start_line.find(' '));
  if (take_headers(remaining, message)) message.header_size = input.size() - remaining.size();
  message.body = remaining.substr(0, message.content_length.value_or(remaining.size()));
  message.method = parse_method(message.method_name);
  message.branch = find_sip_parameter(message.top_via, "branch");
  message.from_tag = find_sip_parameter(message.from, "tag");
  message.to_tag = find_sip_parameter(message.to, "tag");
  return message;
}

SdpBodies find_sdp_bodies(const SipMessage& message) {
  SdpBodies bodies;
  collect_sdp_bodies(message, 0, bodies);
  bodies.has_unread_part |= bodies.has_opaque_part && bodies.session.empty();
  return bodies;
}

std::string_view find_sdp_body(const SipMessage& message) {
  const SdpBodies bodies = find_sdp_bodies(message);
  return bodies.session.empty() ? bodies.early_session : bodies.session;
}

std::string_view find_ice_fragment(const SipMessage& message) {
  return find_sdp_bodies(message).ice_fragment;
}

std::string_view take_sip_value(std::string_view& header_value) { return take_element(header_value, ','); }

std::string_view find_sip_parameter(std::string_view header_value, std::string_view name) {
  while (!header_value.empty()) {
    std::string_view value = take_element(header_value, ';');
    if (!starts_with_ignoring_case(value, name) || trim_space(take_until(value, '=')).size() != name.size())
      continue;
    value = trim_space(value);
    return value.size() >= 2 && value.front() == '"' && value.back() == '"'
               ? value.substr(1, value.size() - 2)
               : value;
  }
  return {};
}

std::string_view remove_sip_parameters(std::string_view header_value) {
  return trim_space(take_until(header_value, ';'));
}

bool is_encrypted_via(std::string_view via) {
  return starts_with_ignoring_case(via, "SIP/2.0/TLS") || starts_with_ignoring_case(via, "SIP/2.0/WS");
}

std::string_view get_sip_uri(std::string_view header_value) {
  const size_t bracket = find_delimiter(header_value, '<');
  if (bracket == kNotFound) return remove_sip_parameters(header_value);
  header_value.remove_prefix(bracket + 1);
  return trim_space(take_until(header_value, '>'));
}

std::string_view get_sip_user(std::string_view header_value) {
  std::string_view uri = get_sip_uri(header_value);
  const bool is_telephone = equals_ignoring_case(take_until(uri, ':'), "tel");
  if (!is_telephone && uri.find('@') == kNotFound) return {};
  return uri.substr(0, uri.find_first_of("@;:"));
}

}  // namespace callcap
