#include <nlohmann/json.hpp>

#include "protocol/relay_control.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

// ng accepts a space, '-' and '_' between the words of a name.
bool is_name(std::string_view value, std::string_view name) {
  return std::ranges::equal(value, name, {}, [](char character) {
    return character == ' ' || character == '_' ? '-' : to_lower(character);
  });
}

class NgMessageBuilder {
 public:
  // `value` is the string under the top-level `key`, or a string nested in it.
  void add_value(std::string_view key, std::string_view value) {
    if (is_name(key, "command")) {
      set_command(value);
    } else if (is_name(key, "call-id")) {
      message_.call_id = value;
    } else if (is_name(key, "from-tag")) {
      message_.from_tag = value;
    } else if (is_name(key, "to-tag")) {
      message_.to_tag = value;
    } else if (is_name(key, "sdp")) {
      message_.media = parse_sdp(value).media;
    } else if (is_name(key, "received-from")) {
      message_.signaling_address = parse_ip_address(value).value_or(IpAddress{});
    } else if (is_name(key, "flags")) {
      add_flag(value);
    } else if (is_name(key, "rtpp-flags")) {
      while (!value.empty()) add_flag(take_word(value));
    } else if (is_name(key, "error-reason")) {
      message_.error = value;
    } else if (is_name(key, "result")) {
      has_result_ = true;
      if (value != "ok" && value != "pong" && message_.error.empty()) message_.error = value;
    }
  }

  std::optional<RelayMessage> take_message() {
    if (!has_result_ && message_.command.empty()) return std::nullopt;
    return std::move(message_);
  }

 private:
  void set_command(std::string_view command) {
    message_.command = command;
    if (command == "offer") message_.operation = RelayOperation::kOffer;
    if (command == "answer") message_.operation = RelayOperation::kAnswer;
    if (command == "delete") message_.operation = RelayOperation::kDelete;
    add_flag(command);
  }

  void add_flag(std::string_view value) {
    static constexpr std::string_view kRoutingFlags[] = {"asymmetric",     "strict-source", "media-handover",
                                                         "unidirectional", "block-media",   "silence-media"};
    for (const std::string_view flag : kRoutingFlags) {
      if (is_name(value, flag) && std::ranges::count(message_.flags, flag) == 0)
        message_.flags.emplace_back(flag);
    }
  }

  RelayMessage message_;
  bool has_result_ = false;
};

std::optional<std::string_view> take_bencode_string(std::string_view& input) {
  const std::optional<size_t> size = parse_number<size_t>(take_until(input, ':'));
  if (!size || *size > input.size()) return std::nullopt;
  const std::string_view value = input.substr(0, *size);
  input.remove_prefix(*size);
  return value;
}

// Returns false if the value is malformed.
bool take_bencode_value(std::string_view& input, std::string_view key, NgMessageBuilder& builder) {
  size_t depth = 0;
  do {
    if (input.empty()) return false;
    if (input[0] == 'i') {
      take_until(input, 'e');
    } else if (input[0] == 'd' || input[0] == 'l') {
      ++depth;
      input.remove_prefix(1);
    } else if (input[0] == 'e' && depth > 0) {
      --depth;
      input.remove_prefix(1);
    } else {
      const std::optional<std::string_view> value = take_bencode_string(input);
      if (!value) return false;
      if (depth <= 1) builder.add_value(key, *value);
    }
  } while (depth > 0);
  return true;
}

void read_bencode(std::string_view entries, NgMessageBuilder& builder) {
  while (const std::optional<std::string_view> key = take_bencode_string(entries)) {
    if (!take_bencode_value(entries, *key, builder)) return;
  }
}

void read_json(std::string_view body, NgMessageBuilder& builder) {
  const nlohmann::json object = nlohmann::json::parse(body, nullptr, false);
  if (!object.is_object()) return;
  for (const auto& [key, value] : object.items()) {
    // Iterating over a string yields the string.
    for (const nlohmann::json& element : value) {
      if (element.is_string()) builder.add_value(key, element.get_ref<const std::string&>());
    }
  }
}

}  // namespace

std::optional<ControlDatagram> split_control_cookie(std::string_view datagram) {
  const size_t size = std::ranges::find_if_not(datagram, is_graphic) - datagram.begin();
  if (size == 0 || size + 1 >= datagram.size() || datagram[size] != ' ') return std::nullopt;
  return ControlDatagram{datagram.substr(0, size), datagram.substr(size + 1)};
}

std::optional<RelayMessage> parse_ng_message(std::string_view body) {
  NgMessageBuilder builder;
  if (body.starts_with('d')) read_bencode(body.substr(1), builder);
  if (body.starts_with('{')) read_json(body, builder);
  return builder.take_message();
}

}  // namespace callcap
