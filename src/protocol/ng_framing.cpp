#include "protocol/ng_framing.h"

#include "protocol/relay_control.h"
#include "protocol/sip.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;
using Kind = StreamFrame::Kind;

// As a size, it means that the input ends first.
constexpr size_t kNotFound = std::string_view::npos;
constexpr size_t kMaxCookieSize = 256;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

bool starts_with_dictionary(std::string_view input) {
  if (input.starts_with('{')) return trim_space(input.substr(1, 16)).starts_with('"');
  return input.size() > 3 && input[0] == 'd' && is_digit(input[1]) &&
         input[is_digit(input[2]) ? 3 : 2] == ':';
}

// Returns the offset of the dictionary that follows the cookie at the start of `input`, or 0.
size_t find_dictionary(std::string_view input) {
  const std::optional<ControlDatagram> datagram = split_control_cookie(input.substr(0, kMaxCookieSize));
  return datagram && starts_with_dictionary(datagram->body) ? datagram->cookie.size() + 1 : 0;
}

size_t measure_bencode(std::string_view input) {
  size_t depth = 0;
  for (size_t offset = 0; offset < input.size(); ++offset) {
    const char type = input[offset];
    if (type == 'd' || type == 'l') {
      ++depth;
    } else if (type == 'e') {
      if (--depth == 0) return offset + 1;
    } else if (type == 'i') {
      offset = std::min(input.find('e', offset), input.size());
    } else if (const auto size = parse_number<uint32_t>(input.substr(offset))) {
      offset = std::min(input.find(':', offset), input.size()) + *size;
    } else {
      return offset;
    }
  }
  return kNotFound;
}

size_t measure_json(std::string_view input) {
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t offset = 0; offset < input.size(); ++offset) {
    const char character = input[offset];
    if (character == '\\') ++offset;
    if (character == '"') is_in_string = !is_in_string;
    if (character == '{' && !is_in_string) ++depth;
    if (character == '}' && !is_in_string && --depth == 0) return offset + 1;
  }
  return kNotFound;
}

// Appends the content of the chunks (RFC 9112, section 7.1) to `body`, and returns their size in `input`.
size_t read_chunked_body(std::string_view input, std::string& body) {
  for (std::string_view remaining = input; remaining.find('\n') != kNotFound;) {
    const std::string_view line = take_line(remaining);
    if (line.empty()) continue;
    size_t size = 0;
    std::from_chars(line.data(), line.data() + line.size(), size, 16);
    if (size == 0) return remaining.starts_with("\r\n") ? input.size() - remaining.size() + 2 : kNotFound;
    body += remaining.substr(0, size);
    remaining.remove_prefix(std::min(size, remaining.size()));
  }
  return kNotFound;
}

// `content_size` bytes follow a prefix of `prefix_size` bytes.
StreamFrame make_frame(std::string_view input, size_t prefix_size, size_t content_size, std::string payload) {
  if (content_size > input.size() - prefix_size)
    return {Kind::kIncomplete, 0, std::move(payload), input.size()};
  return {Kind::kMessage, prefix_size + content_size, std::move(payload), prefix_size + content_size};
}

StreamFrame read_http_frame(std::string_view input) {
  std::string_view remaining = input;
  take_line(remaining);
  size_t content_size = 0;
  bool is_chunked = false;
  while (const std::optional<SipHeader> header = take_sip_header(remaining)) {
    if (header->has_name("content-length")) content_size = parse_number<uint32_t>(header->value).value_or(0);
    is_chunked |= header->has_name("transfer-encoding");
  }
  take_line(remaining);
  std::string chunks;
  if (is_chunked) content_size = read_chunked_body(remaining, chunks);
  const size_t header_size = input.size() - remaining.size();
  std::optional<std::string> datagram =
      make_ng_datagram(is_chunked ? chunks : remaining.substr(0, content_size));
  if (!datagram) return {.scanned_size = is_chunked ? input.size() : header_size};
  return make_frame(input, header_size, content_size, *std::move(datagram));
}

}  // namespace

std::optional<std::string> make_ng_datagram(std::string_view content) {
  if (starts_with_dictionary(content)) return std::string(kImplicitNgCookie).append(" ").append(content);
  return find_dictionary(content) != 0 ? std::optional(std::string(content)) : std::nullopt;
}

StreamFrame read_ng_frame(std::string_view input) {
  if (input.starts_with("POST ") || input.starts_with("HTTP/1.")) return read_http_frame(input);
  const size_t offset = find_dictionary(input);
  if (offset == 0) return {};
  const std::string_view dictionary = input.substr(offset);
  const size_t size = dictionary[0] == 'd' ? measure_bencode(dictionary) : measure_json(dictionary);
  return make_frame(input, offset, size,
                    std::string(input.substr(0, offset + std::min(size, dictionary.size()))));
}

}  // namespace callcap
