#include "dump/message_masker.h"

#include "dump/credential_finder.h"
#include "protocol/hep.h"
#include "protocol/mgcp.h"
#include "protocol/relay_control.h"
#include "protocol/sip.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr size_t kNotFound = std::string_view::npos;
constexpr int kMaxBodyDepth = 4;

bool contains_any(std::string_view input, std::initializer_list<std::string_view> words) {
  const std::string lower = make_lower_case(input);
  return std::ranges::any_of(words, [&](std::string_view word) { return lower.find(word) != kNotFound; });
}

bool is_digit_header(std::string_view name) {
  return contains_any(name, {"dtmf", "digit"}) || make_lower_case(trim_space(name)).ends_with("signal");
}

// A body of any other type is masked, because vendors have their own types for digits.
bool is_readable_type(std::string_view type, bool is_info) {
  constexpr std::string_view kTypes[] = {"application/conference-info+xml",
                                         "application/dialog-info+xml",
                                         "application/kpml-request+xml",
                                         "application/media_control+xml",
                                         "application/pidf+xml",
                                         "application/resource-lists+xml",
                                         "application/rs-metadata",
                                         "application/rs-metadata+xml",
                                         "application/vq-rtcpxr",
                                         "application/simple-message-summary",
                                         "application/3gpp-ims+xml"};
  // In an INFO request, these can carry keypad digits.
  constexpr std::string_view kSetupTypes[] = {"application/isup", "application/qsig", "application/gtd"};
  return std::ranges::count(kTypes, type) != 0 || (!is_info && std::ranges::count(kSetupTypes, type) != 0);
}

// Every std::string_view that a member function takes is a part of the input.
class MessageMasker {
 public:
  MessageMasker(std::string_view input, MaskedContent content)
      : input_(input), content_(content), output_(input) {}

  std::string take_output() { return std::move(output_); }

  // The end of a body, such as "Signal= 5", can look like rtpproxy's protocol, so that needs `is_datagram`.
  void mask_message(std::string_view message, bool is_datagram) {
    mask_keys_and_credentials(message);
    if (parse_sip_message(message)) return mask_sip_messages(message);
    const std::optional<ControlDatagram> control = split_control_cookie(message);
    if (control && (control->body.starts_with('d') || control->body.starts_with('{')))
      mask_ng_values(message);
    if (parse_mgcp_message(message)) return mask_mgcp_events(message);
    if (control && parse_ng_message(control->body)) return;
    if (!is_datagram ||
        (control && !parse_rtpproxy_command(control->body) && !parse_rtpproxy_reply(control->body)))
      mask_text(message);
  }

  // `payload` is that of `hep`.
  void mask_hep_payload(const HepPacket& hep, std::string_view payload) {
    if (!hep.is_report && !payload.starts_with('{')) return mask_message(payload, /*is_datagram=*/false);
    if (contains_any(payload, {"dtmf", "digit", "signal=", "kpml"})) mask_text(payload);
    mask_keys_and_credentials(payload);
  }

  void mask_hep_packet(HepPacket hep) {
    mask_hep_payload(hep, hep.payload);
    if (hep.reveals_media) mask_text(hep.payload);
    mask_text(hep.authentication_key);
    mask_text(hep.unparsed_bytes);
    if (hep.compressed_payload.empty()) return;
    std::string buffer;
    if (hep.reveals_media || !decompress_hep_payload(hep, buffer)) return mask_text(hep.compressed_payload);
    MessageMasker masker(hep.payload, content_);
    masker.mask_hep_payload(hep, hep.payload);
    if (masker.output_ == hep.payload) return;
    const std::optional<std::string> compressed = recompress_hep_payload(hep, masker.output_);
    if (!compressed) return mask_text(hep.compressed_payload);
    output_.replace(hep.compressed_payload.data() - input_.data(), compressed->size(), *compressed);
  }

  void mask_text(std::string_view secret) {
    if (!secret.empty()) std::fill_n(&output_[secret.data() - input_.data()], secret.size(), kMaskCharacter);
  }

 private:
  // Calls `mask_value` with the rest of `message` after each `marker` and its following spaces. It returns
  // the size that it has read.
  static void visit_markers(std::string_view message, std::initializer_list<std::string_view> markers,
                            const auto& mask_value) {
    const std::string lower = make_lower_case(message);
    for (const std::string_view marker : markers) {
      for (size_t offset = 0; (offset = lower.find(marker, offset)) != kNotFound;) {
        offset = std::min(lower.find_first_not_of(" \t", offset + marker.size()), lower.size());
        offset += mask_value(message.substr(offset));
      }
    }
  }

  // Masks `input` up to one of `delimiters` or the end of the line, which JSON may escape.
  size_t mask_until(std::string_view input, std::string_view delimiters = {}) {
    size_t size = 0;
    for (; size < input.size(); size += input[size] == '\\' ? 2 : 1) {
      const std::string_view pair = input.substr(size, 2);
      if (pair[0] == '\r' || pair[0] == '\n' || pair == "\\r" || pair == "\\n" ||
          delimiters.find(pair[0]) != kNotFound)
        break;
    }
    mask_text(input.substr(0, size));
    return std::min(size, input.size());
  }

  // These can be in any header, body or value.
  void mask_keys_and_credentials(std::string_view message) {
    if (content_ == MaskedContent::kDigits) return;
    for (const std::string_view credential : find_credentials(message)) mask_text(credential);
    visit_markers(message, {"inline:", "inline%3a", "inline\\u003a"},
                  [&](std::string_view value) { return mask_until(value, " |;\">"); });
    visit_markers(
        message,
        {"k=clear:", "k=base64:", "k=uri:", "k:clear:", "k:base64:", "k:uri:", "k\\u003d", "keymgmt:"},
        [&](std::string_view value) { return mask_until(value); });
    // These forms are not standard: a key without its method.
    visit_markers(message, {"\nk=", "\\nk="}, [&](std::string_view value) {
      const bool is_handled =
          std::ranges::any_of(std::array{"clear:", "base64:", "uri:", "prompt"},
                              [&](const char* method) { return starts_with_ignoring_case(value, method); });
      return is_handled ? 0 : mask_until(value);
    });
    visit_markers(message, {"a=crypto:"}, [&](std::string_view value) -> size_t {
      std::string_view parameters = value.substr(0, value.find_first_of("\r\n\\"));
      const size_t line_size = parameters.size();
      if (contains_any(parameters, {"inline"})) return line_size;
      take_word(parameters);  // The tag.
      take_word(parameters);  // The suite.
      return parameters.empty() ? line_size
                                : parameters.data() - value.data() +
                                      mask_until(value.substr(parameters.data() - value.data()), "\"");
    });
    visit_markers(message, {"key-mgmt:"}, [&](std::string_view value) {
      const size_t protocol_size = starts_with_ignoring_case(value, "mikey ") ? 6 : 0;
      return protocol_size + mask_until(value.substr(protocol_size));
    });
    // A URI can have an escaped body, as in Refer-To (RFC 3261, section 19.1.1).
    visit_markers(message, {"?body=", "&body="},
                  [&](std::string_view value) { return mask_until(value, ">"); });
  }

  // A HEP copy of a TCP segment can hold several messages.
  void mask_sip_messages(std::string_view input) {
    while (const std::optional<SipMessage> message = parse_sip_message(input)) {
      std::string_view next = input.substr(message->body.data() + message->body.size() - input.data());
      // After a wrong Content-Length, the rest of the body follows.
      if (message->header_size == 0 || !parse_sip_message(next)) next = {};
      mask_entity(message->headers.substr(0, message->headers.size() - next.size()),
                  message->method == SipMethod::kInfo, 0);
      input = next;
    }
  }

  // `entity` has headers and a body.
  void mask_entity(std::string_view entity, bool is_info, int depth) {
    std::string_view content_type;
    bool is_encoded = false;
    for (const char* start = entity.data(); const std::optional<SipHeader> header = take_sip_header(entity);
         start = entity.data()) {
      if (const std::string_view line(start, entity.data()); line.find(':') == kNotFound)
        mask_text(trim_space(line));
      if (header->has_name("content-type", 'c') && content_type.empty()) content_type = header->value;
      if (header->has_name("content-encoding", 'e') || header->has_name("content-transfer-encoding"))
        is_encoded |= !contains_any(header->value, {"identity", "binary", "7bit", "8bit"});
      if (is_digit_header(header->name)) mask_text(header->value);
    }
    // This is the empty line, or a header that is cut off.
    std::string_view last_line = take_line(entity);
    // A part without headers can also lack its empty line.
    if (depth > 0 && last_line.find(':') == kNotFound) mask_text(last_line);
    if (is_digit_header(take_until(last_line, ':'))) mask_text(last_line);
    const std::string_view body = trim_space(entity);
    const std::string type = make_lower_case(remove_sip_parameters(content_type));
    const bool is_sdp = body.starts_with("v=0") || (type.find("sdp") != kNotFound && body.find('=') == 1);
    if (body.empty() || is_sdp) return;
    if (is_encoded || depth == kMaxBodyDepth) return mask_text(entity);
    if (type.starts_with("message/sip")) {
      if (starts_with_sip_message(entity) || body.starts_with("SIP/2.0 ") || body.ends_with(" SIP/2.0"))
        take_line(entity);
      return mask_entity(entity, is_info, depth + 1);
    }
    if (type.starts_with("multipart/") || (type.empty() && body.starts_with("--")))
      return mask_parts(entity, find_sip_parameter(content_type, "boundary"), is_info, depth + 1);
    if (!is_readable_type(type, is_info)) mask_text(entity);
  }

  void mask_parts(std::string_view body, std::string_view boundary, bool is_info, int depth) {
    const std::string delimiter = std::string("--").append(boundary);
    const char* start = body.data();
    bool is_part = false;
    const auto mask_part = [&](std::string_view part) {
      if (is_part) return mask_entity(part, is_info, depth);
      mask_text(trim_space(part));
    };
    for (std::string_view lines = body; !lines.empty();) {
      std::string_view part(start, lines.data());
      const std::string_view line = take_line(lines);
      if (!line.starts_with(delimiter)) continue;
      // The line break before a delimiter belongs to it.
      part.remove_suffix(part.ends_with("\r\n") ? 2 : part.ends_with('\n') ? 1 : 0);
      mask_part(part);
      is_part = !line.substr(delimiter.size()).ends_with("--");
      start = lines.data();
    }
    mask_part({start, body.data() + body.size()});
  }

  // The digits of "play DTMF" and of DTMF events, and the audio of "play media".
  void mask_ng_values(std::string_view message) {
    visit_markers(message, {"4:code", "5:digit", "5:event", "4:blob", "6:blob64"},
                  [&](std::string_view value) {
                    const std::optional<uint32_t> size = parse_number<uint32_t>(value);
                    if (!size) return value.starts_with('i') ? mask_until(value.substr(1), "e") : 0;
                    const size_t start = std::min(value.find(':'), value.size() - 1) + 1;
                    mask_text(value.substr(start, *size));
                    return std::min(start + *size, value.size());
                  });
    visit_markers(message, {"\"code\"", "\"digit\"", "\"event\"", "\"blob\"", "\"blob64\""},
                  [&](std::string_view value) -> size_t {
                    const size_t start = value.find_first_not_of(": \t\r\n");
                    if (start == kNotFound) return value.size();
                    return start + (value[start] == '"' ? mask_until(value.substr(start + 1), "\"")
                                                        : mask_until(value.substr(start), ",}"));
                  });
  }

  // Observed events, event states, and signals that play a digit.
  void mask_mgcp_events(std::string_view lines) {
    while (!lines.empty()) {
      std::string_view value = take_line(lines);
      const std::string name = make_lower_case(trim_space(take_until(value, ':')));
      const bool has_digit = value.find_first_of("0123456789#*") != kNotFound || contains_any(value, {"d/"});
      if (name == "o" || name == "es" || (name == "s" && has_digit)) mask_text(value);
    }
  }

  std::string_view input_;
  MaskedContent content_;
  std::string output_;
};

}  // namespace

std::string mask_secrets(std::string_view message, MaskedContent content) {
  MessageMasker masker(message, content);
  if (const std::optional<HepPacket> hep = parse_hep_packet(message)) {
    masker.mask_hep_packet(*hep);
    masker.mask_text(message.substr(hep->size));
  } else {
    masker.mask_message(message, /*is_datagram=*/true);
  }
  return masker.take_output();
}

}  // namespace callcap
