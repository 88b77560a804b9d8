#include "dump/credential_finder.h"

#include <absl/strings/ascii.h>

#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;
using Parts = std::vector<std::string_view>;

constexpr size_t kNotFound = std::string_view::npos;
constexpr size_t kMaxUriSize = 512;
constexpr std::string_view kSpaces = " \t\r\n";

// A header or parameter whose name contains one of these has a secret value.
constexpr std::string_view kSecretWords[] = {"auth",    "passw",      "pwd",     "secret",
                                             "token",   "credential", "cookie",  "apikey",
                                             "api-key", "api_key",    "pn-prid", "pn-tok"};
constexpr std::string_view kSchemes[] = {"digest", "basic", "bearer", "ntlm", "kerberos", "tls-dsk"};
// Of RFC 3261, RFC 7616 and 3GPP TS 24.229. The others include "response", "rspauth", "auts", "ck" and "ik".
constexpr std::string_view kPublicDigestParameters[] = {
    "algorithm", "charset",   "cnonce", "domain",   "integrity-protected",
    "nc",        "nextnonce", "nonce",  "opaque",   "qop",
    "realm",     "stale",     "uri",    "userhash", "username"};

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '-' || character == '_';
}

// Removes the first `size` characters, or all, from `input`, and returns them.
std::string_view take_prefix(std::string_view& input, size_t size) {
  const std::string_view prefix = input.substr(0, size);
  input.remove_prefix(prefix.size());
  return prefix;
}

void skip_characters(std::string_view& input, std::string_view characters) {
  take_prefix(input, input.find_first_not_of(characters));
}

// Returns the name in lower case.
std::string take_name(std::string_view& input) {
  return make_lower_case(
      take_prefix(input, std::ranges::find_if_not(input, is_name_character) - input.begin()));
}

// The value includes its folded lines.
std::string_view take_header_value(std::string_view& input) {
  size_t end = input.find('\n');
  while (end != kNotFound && end + 1 < input.size() && (input[end + 1] == ' ' || input[end + 1] == '\t'))
    end = input.find('\n', end + 1);
  return trim_space(take_prefix(input, end));
}

void add_digest_parameters(std::string_view input, Parts& parts) {
  for (skip_characters(input, kSpaces); !input.empty(); skip_characters(input, ", \t\r\n")) {
    const std::string_view unread = input;
    const std::string name = take_name(input);
    skip_characters(input, kSpaces);
    if (take_prefix(input, 1) != "=") return parts.push_back(unread);
    skip_characters(input, kSpaces);
    const bool is_quoted = input.starts_with('"');
    const size_t end = is_quoted ? input.find('"', 1) : input.find_first_of(", \t\r\n");
    if (is_quoted && end == kNotFound) return parts.push_back(input.substr(1));
    const std::string_view value = take_prefix(input, end).substr(is_quoted);
    input.remove_prefix(is_quoted);
    // After a malformed separator, a value includes the next parameter.
    if (std::ranges::count(kPublicDigestParameters, name) == 0 || value.size() > kMaxUriSize ||
        make_lower_case(value).find("response") != kNotFound)
      parts.push_back(value);
    // Its user information can have a password, and its parameters a token.
    if (name == "uri" && value.size() <= kMaxUriSize)
      std::ranges::copy(find_credentials(value), std::back_inserter(parts));
  }
}

void add_header_value(std::string_view name, std::string_view value, Parts& parts) {
  if (name.ends_with("authentication-info")) return add_digest_parameters(value, parts);
  std::string_view parameters = value;
  const std::string scheme = take_name(parameters);
  if (scheme == "digest") return add_digest_parameters(parameters, parts);
  parts.push_back(std::ranges::count(kSchemes, scheme) != 0 ? trim_space(parameters) : value);
}

// `input` follows the scheme of a URI. Adds the password of "user:password@host".
void add_uri_password(std::string_view input, Parts& parts) {
  const std::string_view head = input.substr(0, kMaxUriSize);
  const size_t end = head.find_first_of("@<>[\" \t\r\n");
  const std::string_view user_info = head.substr(0, end);
  const size_t colon = user_info.find(':');
  if (colon == kNotFound || (end != kNotFound && head[end] != '@')) return;
  const std::string_view password = user_info.substr(colon + 1);
  const size_t digit_count = password.find_first_not_of("0123456789");
  const bool follows_port = digit_count != 0 && digit_count != kNotFound &&
                            std::string_view(";?/").find(password[digit_count]) != kNotFound;
  if (!follows_port) parts.push_back(password);
}

}  // namespace

std::vector<std::string_view> find_credentials(std::string_view message) {
  Parts parts;
  for (std::string_view input = message; !input.empty();) {
    const char separator = input.data() == message.data() ? '\n' : *(input.data() - 1);
    const std::string name = take_name(input);
    if (name.empty()) {
      input.remove_prefix(1);
      continue;
    }
    if (input.starts_with("://") || ((name == "sip" || name == "sips") && input.starts_with(':'))) {
      add_uri_password(input.substr(1), parts);
      continue;
    }
    const bool is_secret = std::ranges::any_of(
        kSecretWords, [&](std::string_view word) { return name.find(word) != kNotFound; });
    if (!is_secret && name != "response" && name != "d-ver") continue;
    skip_characters(input, " \t");
    // A log or a JSON string can quote a header in the middle of a line.
    const bool is_header = separator == '\n' || name.ends_with("authorization") ||
                           name.ends_with("authenticate") || name.ends_with("authentication-info");
    if (input.starts_with(':') && is_secret && is_header) {
      input.remove_prefix(1);
      add_header_value(name, take_header_value(input), parts);
    } else if (input.starts_with('=') || (input.starts_with(':') && name == "ice-pwd")) {
      input.remove_prefix(1);
      skip_characters(input, " \t");
      const bool is_quoted = input.starts_with('"') || input.starts_with("\\\"");
      skip_characters(input, "\\\"");
      parts.push_back(take_prefix(input, input.find_first_of(is_quoted ? "\"\r\n" : ";&>\"\\ \t\r\n")));
    }
  }
  return parts;
}

}  // namespace callcap
