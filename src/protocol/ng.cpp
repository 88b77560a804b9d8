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
  explicit NgMessageBuilder(bool parses_sdp) : parses_sdp_(parses_sdp) {}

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
    } else if (is_name(key, "to-call-id")) {
      message_.to_call_id = value;
    } else if (is_name(key, "via-branch")) {
      message_.via_branch = value;
    } else if (is_name(key, "sdp")) {
      if (parses_sdp_) message_.media = parse_sdp(value).media;
      is_fragment_ =
          !trim_space(value).starts_with("v=") && value.find("candidate") != std::string_view::npos;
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
    if (is_fragment_ && message_.operation == RelayOperation::kOffer)
      message_.operation = RelayOperation::kTrickle;
    return std::move(message_);
  }

 private:
  void set_command(std::string_view command) {
    message_.command = command;
    if (command == "offer") message_.operation = RelayOperation::kOffer;
    if (command == "answer") message_.operation = RelayOperation::kAnswer;
    if (command == "delete") message_.operation = RelayOperation::kDelete;
    if (command == "publish" || command.starts_with("subscribe"))
      message_.operation = RelayOperation::kSubscribe;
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

  const bool parses_sdp_;
  RelayMessage message_;
  bool has_result_ = false;
  bool is_fragment_ = false;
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

std::optional<RelayMessage> read_message(std::string_view body, bool parses_sdp) {
  NgMessageBuilder builder(parses_sdp);
  if (body.starts_with('d')) read_bencode(body.substr(1), builder);
  if (body.starts_with('{')) read_json(body, builder);
  return builder.take_message();
}

// Returns as much of a cut-off value as `input` holds.
nlohmann::json take_bencode_tree(std::string_view& input, int depth) {
  constexpr int kMaxDepth = 16;
  const char type = input.empty() || depth == kMaxDepth ? '\0' : input[0];
  if (type == 'i') return parse_number<uint64_t>(take_until(input, 'e').substr(1)).value_or(0);
  if (type != 'd' && type != 'l') {
    const std::optional<std::string_view> value = take_bencode_string(input);
    if (!value) input = {};
    return value.value_or("");
  }
  nlohmann::json tree;
  for (input.remove_prefix(1); !input.empty() && input[0] != 'e';) {
    nlohmann::json& element =
        type == 'l' ? tree.emplace_back() : tree[std::string(take_bencode_string(input).value_or(""))];
    element = take_bencode_tree(input, depth + 1);
  }
  take_until(input, 'e');
  return tree;
}

// Returns null if `object` is no object with `key`.
const nlohmann::json& get_member(const nlohmann::json& object, const char* key) {
  static const nlohmann::json kNull;
  return object.contains(key) ? object[key] : kNull;
}

std::string get_text(const nlohmann::json& object, const char* key) {
  const nlohmann::json& value = get_member(object, key);
  return value.is_string() ? value.get<std::string>() : "";
}

Endpoint get_endpoint(const nlohmann::json& object, const char* address_key, const char* port_key) {
  const std::optional<IpAddress> address = parse_ip_address(get_text(object, address_key));
  const nlohmann::json& port = get_member(object, port_key);
  return address && !address->is_unspecified() && port.is_number_unsigned()
             ? Endpoint{*address, port.get<uint16_t>()}
             : Endpoint{};
}

}  // namespace

std::vector<RelayPorts> parse_ng_statistics(std::string_view body) {
  const nlohmann::json reply =
      body.starts_with('d') ? take_bencode_tree(body, 0) : nlohmann::json::parse(body, nullptr, false);
  const auto get_local = [](const nlohmann::json& stream) {
    return get_endpoint(stream, "local address", "local port");
  };
  const auto get_remote = [](const nlohmann::json& stream) {
    return get_endpoint(get_member(stream, "advertised endpoint"), "address", "port");
  };
  std::vector<RelayPorts> ports;
  for (const auto& [tag, party] : get_member(reply, "tags").items()) {
    for (const nlohmann::json& section : get_member(party, "medias")) {
      // The RTP stream precedes the RTCP stream.
      const nlohmann::json& streams = get_member(section, "streams");
      if (streams.empty() || get_local(streams.front()).port == 0) continue;
      const std::string type = get_text(section, "type");
      ports.push_back({tag,
                       {.rtp = get_local(streams.front()),
                        .rtcp = get_local(streams.back()),
                        .is_encrypted = get_text(section, "protocol").find("SAVP") != std::string::npos,
                        .type = type == "video" || type == "image" ? type : ""},
                       {.rtp = get_remote(streams.front()), .rtcp = get_remote(streams.back())}});
    }
  }
  return ports;
}

std::optional<ControlDatagram> split_control_cookie(std::string_view datagram) {
  const size_t size = std::ranges::find_if_not(datagram, is_graphic) - datagram.begin();
  if (size == 0 || size + 1 >= datagram.size() || datagram[size] != ' ') return std::nullopt;
  return ControlDatagram{datagram.substr(0, size), datagram.substr(size + 1)};
}

std::optional<RelayMessage> parse_ng_message(std::string_view body) {
  return read_message(body, /*parses_sdp=*/true);
}

std::optional<RelayMessage> parse_ng_message_without_media(std::string_view body) {
  return read_message(body, /*parses_sdp=*/false);
}

}  // namespace callcap
