#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "api/subscriber_number.h"
#include "correlate/log_version.h"
#include "findings/findings.h"
#include "protocol/dtmf.h"
#include "protocol/text.h"
#include "rules/rule_set.h"
#include "rules/rule_store.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kRecordingNames[] = {"all", "headers", "signaling"};  // By pb::Rule::Recording.
constexpr size_t kMaxHeaderSize = 256;
constexpr size_t kMaxDtmfSize = 16;

StatusOr<std::string> parse_header(const HttpRequest& http, const std::string& parameter) {
  const std::string input = http.get_parameter(parameter);
  if (input.empty()) return input;
  const size_t separator = std::min(input.find_first_of("=:"), input.size());
  const std::string_view name = text::trim_space(std::string_view(input).substr(0, separator));
  const std::string_view value =
      text::trim_space(std::string_view(input).substr(std::min(separator + 1, input.size())));
  if (name.empty() || value.empty() || input.size() > kMaxHeaderSize ||
      !std::ranges::all_of(name, absl::ascii_isgraph) || !std::ranges::all_of(value, absl::ascii_isprint)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} is {:?}, expected NAME=VALUE in at most {} ASCII characters", parameter, input, kMaxHeaderSize));
  }
  if (!is_selectable_header(name))
    return absl::InvalidArgumentError(
        fmt::format("a rule cannot use the header {}; use a number or a peer", name));
  return fmt::format("{}={}", name, value);
}

StatusOr<std::string> parse_dtmf(const HttpRequest& http, const std::string& parameter) {
  const std::string digits = absl::AsciiStrToUpper(http.get_parameter(parameter));
  if (digits.size() <= kMaxDtmfSize && digits.find_first_not_of(kDtmfDigits) == std::string::npos)
    return digits;
  return absl::InvalidArgumentError(fmt::format("{} is {:?}, expected at most {} of the digits {}", parameter,
                                                digits, kMaxDtmfSize, kDtmfDigits));
}

Status parse_selection(const HttpRequest& http, pb::Rule& rule) {
  const auto is_given = [&](const char* name) { return !http.get_parameter(name).empty(); };
  if (is_given("number") + is_given("peer") + is_given("header") + is_given("finding") != 1)
    return absl::InvalidArgumentError("a rule needs exactly one of number, peer, header and finding");
  if (is_given("number")) {
    ASSIGN_OR_RETURN(*rule.mutable_number(), parse_subscriber_number(http.get_parameter("number")));
  } else if (is_given("peer")) {
    ASSIGN_OR_RETURN(const IpPrefix peer, parse_ip_prefix(http.get_parameter("peer")));
    rule.set_peer(format_ip_prefix(peer));
  } else if (is_given("finding")) {
    rule.set_finding(http.get_parameter("finding"));
    if (rule.finding() != kAnyFinding && std::ranges::count(kFindingKinds, rule.finding()) == 0) {
      return absl::InvalidArgumentError(fmt::format("finding is {:?}, expected any, or one of {}",
                                                    rule.finding(), fmt::join(kFindingKinds, ", ")));
    }
  } else {
    ASSIGN_OR_RETURN(*rule.mutable_header(), parse_header(http, "header"));
  }
  return absl::OkStatus();
}

Status parse_commands(const HttpRequest& http, pb::Rule& rule) {
  ASSIGN_OR_RETURN(*rule.mutable_pause_header(), parse_header(http, "pause_header"));
  ASSIGN_OR_RETURN(*rule.mutable_resume_header(), parse_header(http, "resume_header"));
  ASSIGN_OR_RETURN(*rule.mutable_pause_dtmf(), parse_dtmf(http, "pause_dtmf"));
  ASSIGN_OR_RETURN(*rule.mutable_resume_dtmf(), parse_dtmf(http, "resume_dtmf"));
  const std::string& pause = rule.pause_dtmf();
  const std::string& resume = rule.resume_dtmf();
  if (rule.pause_header().empty() != rule.resume_header().empty() || pause.empty() != resume.empty())
    return absl::InvalidArgumentError("each pause command needs a resume command of the same kind");
  if ((!pause.empty() && (pause.ends_with(resume) || resume.ends_with(pause))) ||
      (!rule.pause_header().empty() &&
       make_header_key(rule.pause_header()) == make_header_key(rule.resume_header())))
    return absl::InvalidArgumentError(
        "the pause and resume commands must differ, and neither may end with the other");
  if (!resume.empty() && std::ranges::all_of(resume, absl::ascii_isdigit))
    return absl::InvalidArgumentError(
        "resume_dtmf needs a * or #, because a card number can hold any other sequence");
  return absl::OkStatus();
}

StatusOr<pb::Rule> parse_rule(const ApiRequest& request) {
  const HttpRequest& http = request.http;
  pb::Rule rule;
  RETURN_IF_ERROR(parse_selection(http, rule));
  RETURN_IF_ERROR(parse_commands(http, rule));
  if (const std::string name = http.get_parameter("record"); !name.empty()) {
    const auto* entry = std::ranges::find(kRecordingNames, name);
    if (entry == std::end(kRecordingNames))
      return absl::InvalidArgumentError(
          fmt::format("record is {:?}, expected signaling, headers or all", name));
    rule.set_recording(static_cast<pb::Rule::Recording>(entry - kRecordingNames));
  }
  ASSIGN_OR_RETURN(const uint32_t seconds, http.get_integer("payload_retention_seconds", kMinute / kSecond,
                                                            request.backend.node.retention / kSecond, 0));
  rule.set_payload_retention(seconds * kSecond);
  const bool handles_payloads = seconds != 0 || !rule.pause_header().empty() || !rule.pause_dtmf().empty();
  if (handles_payloads && rule.recording() != pb::Rule::ALL)
    return absl::InvalidArgumentError("a payload retention and pause commands apply only if record is all");
  if (rule.has_finding() && (seconds == 0 || !rule.pause_header().empty() || !rule.pause_dtmf().empty()))
    return absl::InvalidArgumentError("a rule with a finding takes a payload retention, and nothing else");
  return rule;
}

// An earlier release would store what the rule excludes.
Task<Status> check_nodes_are_upgraded(NodeContext& node) {
  const std::shared_ptr<const ClusterView> view = node.membership.get_view();
  for (const pb::NodeInfo& other : view->get_nodes()) {
    if (!other.is_decommissioned() && other.capture_log_version() < kCaptureLogVersion)
      co_return absl::InvalidArgumentError(
          fmt::format("upgrade node {} before you add a rule", other.name()));
  }
  co_return absl::OkStatus();
}

Json make_settings_json(const pb::Rule& rule) {
  Json json = {{"id", format_rule_id(rule.id())}};
  for (const auto& [name, value] : {std::pair("number", rule.number()),
                                    {"peer", rule.peer()},
                                    {"header", rule.header()},
                                    {"finding", rule.finding()},
                                    {"record", kRecordingNames[rule.recording()]},
                                    {"pause_header", rule.pause_header()},
                                    {"resume_header", rule.resume_header()},
                                    {"pause_dtmf", rule.pause_dtmf()},
                                    {"resume_dtmf", rule.resume_dtmf()}}) {
    if (!value.empty()) json[name] = value;
  }
  if (rule.payload_retention() != 0) json["payload_retention_seconds"] = rule.payload_retention() / kSecond;
  return json;
}

Json make_rule_json(const pb::Rule& rule) {
  Json json = make_settings_json(rule);
  json.update({{"created_at", format_time(rule.created_at())}, {"user", rule.user()}});
  return json;
}

// `set_time` gives `rule` the time of the change.
ApiResult change_rule(const ApiRequest& request, pb::Rule rule, const char* action, const char* outcome,
                      void (pb::Rule::*set_time)(int64_t)) {
  ApiBackend& backend = request.backend;
  const Json settings = make_settings_json(rule);
  std::vector<std::string> words;
  for (const auto& item : settings.items())
    words.push_back(item.key() + "=" +
                    (item.value().is_string() ? item.value().get<std::string>() : item.value().dump()));
  RETURN_IF_ERROR(request.write_audit_entry(action, fmt::to_string(fmt::join(words, " "))));
  (rule.*set_time)(backend.node.clock.get_time());
  RETURN_IF_ERROR(to_unavailable(
      add_context(backend.run_on_loop([&] { return write_rule(backend.node, backend.index, rule); }),
                  fmt::format("rule {} may or may not be {}; check `callcap rule list`",
                              format_rule_id(rule.id()), outcome))));
  Json body = make_rule_json(rule);
  body["effective_at"] = format_time(backend.node.clock.get_time() + kRuleLease);
  body["message"] = fmt::format(
      "rule {} is {}, for the calls{} that start from {} at the latest", format_rule_id(rule.id()), outcome,
      rule.has_number() ? " of " + rule.number() : "", body["effective_at"].get<std::string>());
  return make_json_response(body);
}

}  // namespace

ApiResult add_rule(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(pb::Rule rule, parse_rule(request));
  RETURN_IF_ERROR(backend.run_on_loop([&] { return check_nodes_are_upgraded(backend.node); }));
  rule.set_id(
      backend.run_on_loop([&]() -> Task<uint64_t> { co_return backend.node.loop.generate_random(); }));
  rule.set_user(request.token.name());
  return handle_unambiguous_number(request, rule.number(), [&] {
    return change_rule(request, rule, "add_rule", "added", &pb::Rule::set_created_at);
  });
}

ApiResult remove_rule(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  StatusOr<pb::Rule> rule =
      backend.run_on_loop([&] { return read_rule(backend.index, absl::AsciiStrToLower(request.argument)); });
  if (rule.ok() ? rule->removed_at() != 0 : absl::IsNotFound(rule.status()))
    return absl::NotFoundError(fmt::format("no rule has the id {:?}", request.argument));
  RETURN_IF_ERROR(to_unavailable(rule.status()));
  return change_rule(request, *std::move(rule), "remove_rule", "removed", &pb::Rule::set_removed_at);
}

ApiResult list_rules(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(request.write_audit_entry("list_rules", ""));
  ASSIGN_OR_RETURN(std::vector<pb::Rule> rules,
                   backend.run_on_loop([&] { return read_rules(backend.index); }));
  std::ranges::sort(rules, {}, &pb::Rule::created_at);
  Json items = Json::array();
  for (const pb::Rule& rule : rules) {
    if (rule.removed_at() == 0) items.push_back(make_rule_json(rule));
  }
  return make_json_response({{"rules", items}});
}

}  // namespace callcap
