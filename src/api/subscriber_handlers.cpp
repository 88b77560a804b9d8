#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/call_retention.h"
#include "api/handlers.h"
#include "api/subscriber_number.h"
#include "api/subscriber_store.h"
#include "base/number_matching.h"
#include "cluster/credentials.h"
#include "rules/rule_set.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;
using Action = pb::SubscriberAction;

constexpr size_t kSearchPageSize = 1000;
// A client waits 12 s for an answer. A plan that takes longer is incomplete, and says so.
constexpr Duration kPlanTimeout = 6 * kSecond;

struct SubscriberCalls {
  std::string number;
  std::vector<CallSummary> calls;
  std::vector<std::string> candidates;
  bool is_truncated = false;
};

pb::Manifest make_party_manifest(const CallSummary& summary) {
  pb::Manifest manifest;
  pb::LegRecord& leg = *manifest.add_legs()->mutable_state();
  leg.set_from_number(summary.from_number);
  leg.set_to_number(summary.to_number);
  return manifest;
}

// Reads one manifest for each pair of caller and callee that does not show the number.
Task<StatusOr<std::vector<std::string>>> list_candidates(IndexClient& index,
                                                         const SubscriberCalls& subscriber) {
  std::set<std::string> forms;
  std::set<std::pair<std::string, std::string>> known_pairs;
  for (const CallSummary& summary : subscriber.calls) {
    std::vector<pb::Manifest> calls = {make_party_manifest(summary)};
    if (list_matching_parties(calls[0], subscriber.number).empty() &&
        known_pairs.emplace(summary.from_number, summary.to_number).second) {
      CO_ASSIGN_OR_RETURN(calls, co_await index.find_calls(summary.id));
    }
    for (const pb::Manifest& call : calls) forms.merge(list_matching_parties(call, subscriber.number));
  }
  co_return list_distinct_numbers(forms);
}

Task<Status> read_subscriber_calls(ApiBackend& backend, SubscriberCalls& subscriber) {
  const Timestamp deadline = backend.node.loop.get_monotonic_time() + kPlanTimeout;
  SearchPage page;
  do {
    CO_ASSIGN_OR_RETURN(page,
                        co_await find_subscriber_calls(backend.index, subscriber.number, {0, kMaxTimestamp},
                                                       page.next_page_token, kSearchPageSize));
    std::ranges::move(page.calls, std::back_inserter(subscriber.calls));
    subscriber.is_truncated = !page.next_page_token.empty();
  } while (subscriber.is_truncated && backend.node.loop.get_monotonic_time() < deadline);
  if (subscriber.number.starts_with('+')) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(subscriber.candidates, co_await list_candidates(backend.index, subscriber));
  co_return absl::OkStatus();
}

// Calls `handler` unless the request's number is ambiguous. A national number then has its country code, if
// the calls show it. Without `needs_calls`, the calls of an international number are not read.
ApiResult handle_subscriber(const ApiRequest& request, bool needs_calls,
                            const std::function<ApiResult(const SubscriberCalls&)>& handler) {
  SubscriberCalls subscriber;
  ASSIGN_OR_RETURN(subscriber.number, parse_subscriber_number(request.http.get_parameter("number")));
  if (!needs_calls && subscriber.number.starts_with('+')) return handler(subscriber);
  RETURN_IF_ERROR(request.write_audit_entry("search", "number=" + subscriber.number));
  RETURN_IF_ERROR(
      request.backend.run_on_loop([&] { return read_subscriber_calls(request.backend, subscriber); }));
  const std::vector<std::string>& candidates = subscriber.candidates;
  if (candidates.size() > 1) {
    const std::string message =
        fmt::format("number {} is ambiguous; give one of these with its country code: {}", subscriber.number,
                    fmt::join(candidates, ", "));
    return make_json_response(
        {{"error", "invalid_request"}, {"message", message}, {"candidates", candidates}}, 400);
  }
  if (!subscriber.number.starts_with('+') && subscriber.is_truncated)
    return absl::InvalidArgumentError(
        "the number has too many calls to check that it is unambiguous; give its country code");
  if (!candidates.empty() && candidates[0].starts_with('+')) subscriber.number = candidates[0];
  return handler(subscriber);
}

std::string describe_progress(const Action& action, const pb::SubscriberProgress& progress) {
  const bool is_erasure = action.kind() == Action::ERASURE;
  const char* verb = is_erasure ? "erased" : action.kind() == Action::HOLD ? "kept" : "released";
  std::string text = fmt::format("{} calls are {}", progress.done_count(), verb);
  if (!progress.has_full_pass()) text += " so far";
  if (progress.spared_count() > 0) {
    text += fmt::format("; {} {}", progress.spared_count(),
                        is_erasure ? "kept calls are spared, and need --include-kept"
                                   : "stay kept, by their id or by another hold");
  }
  if (!progress.merged_call_ids().empty())
    text += fmt::format("; spared, as each may include another call and needs --include-other-call: {}",
                        fmt::join(progress.merged_call_ids(), " "));
  if (progress.unsealed_count() > 0)
    text += fmt::format("; {} will be {} once they are sealed", progress.unsealed_count(), verb);
  if (!progress.lagging_nodes().empty())
    text += fmt::format("; unpublished calls of {} will be erased too",
                        fmt::join(progress.lagging_nodes(), ", "));
  if (action.kind() == Action::HOLD) text += "; the number's future calls will be kept";
  if (!progress.error().empty()) text += "; retrying after an error: " + progress.error();
  return text;
}

Task<StatusOr<Json>> describe_action(Catalog& catalog, Action action) {
  CO_ASSIGN_OR_RETURN(const pb::SubscriberProgress progress, co_await read_progress(catalog, action));
  const char* state = action.is_finished()            ? "finished"
                      : !progress.has_full_pass()     ? "running"
                      : action.kind() == Action::HOLD ? "holding"
                                                      : "waiting";
  co_return Json{
      {"id", action.id()},
      {"kind", absl::AsciiStrToLower(Action::Kind_Name(action.kind()))},
      {"number", action.number().empty() ? Json() : Json(action.number())},
      {"user", action.user()},
      {"created_at", format_time(action.created_at())},
      {"state", state},
      {"done_count", progress.done_count()},
      {"spared_count", progress.spared_count() + progress.merged_call_ids_size()},
      {"unsealed_count", progress.unsealed_count()},
      {"lagging_nodes", std::vector(progress.lagging_nodes().begin(), progress.lagging_nodes().end())},
      {"message", describe_progress(action, progress)}};
}

ApiResult report_action(ApiBackend& backend, const Action& action) {
  ASSIGN_OR_RETURN(const Json body,
                   backend.run_on_loop([&] { return describe_action(backend.index, action); }));
  return make_json_response(body);
}

ApiResult start_action(const ApiRequest& request, const Action& action, const char* name,
                       const std::string& subject) {
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(request.write_audit_entry(name, subject));
  RETURN_IF_ERROR(
      to_unavailable(backend.run_on_loop([&] { return write_action(backend.node, backend.index, action); })));
  return report_action(backend, action);
}

Action make_action(const ApiRequest& request, Action::Kind kind, const std::string& number) {
  Action action;
  action.set_id(generate_token().substr(0, 16));
  action.set_kind(kind);
  action.set_number(number);
  action.set_user(request.token.name());
  action.set_created_at(request.backend.node.clock.get_time());
  return action;
}

Json make_call_json(const CallSummary& call) {
  return {{"id", call.id},
          {"start", format_time(call.start)},
          {"from", call.from_number},
          {"to", call.to_number}};
}

StatusOr<std::vector<Action>> list_holds(ApiBackend& backend) {
  return backend.run_on_loop([&] { return read_holds(backend.index); });
}

}  // namespace

ApiResult add_hold(const ApiRequest& request) {
  return handle_subscriber(
      request, /*needs_calls=*/false, [&](const SubscriberCalls& subscriber) -> ApiResult {
        ASSIGN_OR_RETURN(const std::vector<Action> holds, list_holds(request.backend));
        const auto hold = std::ranges::find(holds, subscriber.number, &Action::number);
        return start_action(
            request, hold != holds.end() ? *hold : make_action(request, Action::HOLD, subscriber.number),
            "keep_number", "number=" + subscriber.number);
      });
}

ApiResult release_hold(const ApiRequest& request) {
  ASSIGN_OR_RETURN(const std::string number, parse_subscriber_number(request.http.get_parameter("number")));
  ASSIGN_OR_RETURN(std::vector<Action> holds, list_holds(request.backend));
  const bool has_exact_match = std::ranges::count(holds, number, &Action::number) > 0;
  std::erase_if(holds, [&](const Action& hold) {
    return has_exact_match ? hold.number() != number
                           : !matches_number(number, normalize_number(hold.number()));
  });
  if (holds.empty()) return absl::NotFoundError(fmt::format("number {} has no hold", number));
  if (!has_exact_match && holds.size() > 1) {
    std::vector<std::string> numbers;
    std::ranges::transform(holds, std::back_inserter(numbers), &Action::number);
    return absl::InvalidArgumentError(
        fmt::format("number {} is ambiguous; give one of {}", number, fmt::join(numbers, ", ")));
  }
  // Concurrent requests can have added one number twice.
  ApiResult result;
  for (Action& hold : holds) {
    hold.set_kind(Action::RELEASE);
    ASSIGN_OR_RETURN(result, start_action(request, hold, "release_number", "number=" + hold.number()));
  }
  return result;
}

ApiResult list_holds_and_kept_calls(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(request.write_audit_entry("list_holds", ""));
  const std::string page_token = request.http.get_parameter("page_token");
  ASSIGN_OR_RETURN(const SearchPage page,
                   backend.run_on_loop([&] { return find_kept_calls(backend.index, page_token); }));
  Json calls = Json::array();
  for (const CallSummary& call : page.calls) calls.push_back(make_call_json(call));
  Json body = make_page_json("calls", calls, page.next_page_token);
  for (const char* name : {"holds", "erasures"}) body[name] = Json::array();
  if (!page_token.empty()) return make_json_response(body);
  ASSIGN_OR_RETURN(const auto actions, backend.run_on_loop([&] { return read_open_actions(backend.index); }));
  const std::vector<StatusOr<Json>> items = backend.run_on_loop([&] {
    std::vector<Task<StatusOr<Json>>> reads;
    for (const Action& action : actions) reads.push_back(describe_action(backend.index, action));
    return wait_for_all(backend.node.loop, std::move(reads));
  });
  for (size_t index = 0; index < items.size(); ++index) {
    RETURN_IF_ERROR(items[index].status());
    if (actions[index].kind() != Action::RELEASE)
      body[actions[index].kind() == Action::HOLD ? "holds" : "erasures"].push_back(*items[index]);
  }
  return make_json_response(body);
}

ApiResult plan_erasure(const ApiRequest& request) {
  ASSIGN_OR_RETURN(const bool includes_kept, request.http.get_flag("include_kept"));
  return handle_subscriber(
      request, /*needs_calls=*/true, [&](const SubscriberCalls& subscriber) -> ApiResult {
        ASSIGN_OR_RETURN(const std::vector<Action> holds, list_holds(request.backend));
        Json body = {{"number", subscriber.number},
                     {"calls", Json::array()},
                     {"spared_calls", Json::array()},
                     {"is_truncated", subscriber.is_truncated}};
        for (const CallSummary& call : subscriber.calls) {
          const bool is_spared =
              !includes_kept && (call.is_kept || find_hold(holds, make_party_manifest(call)));
          body[is_spared ? "spared_calls" : "calls"].push_back(make_call_json(call));
        }
        return make_json_response(body);
      });
}

ApiResult start_erasure(const ApiRequest& request) {
  ASSIGN_OR_RETURN(const bool includes_kept, request.http.get_flag("include_kept"));
  ASSIGN_OR_RETURN(const bool includes_other_call, request.http.get_flag("include_other_call"));
  return handle_subscriber(request, /*needs_calls=*/false, [&](const SubscriberCalls& subscriber) {
    Action action = make_action(request, Action::ERASURE, subscriber.number);
    action.set_includes_kept(includes_kept);
    action.set_includes_other_call(includes_other_call);
    return start_action(request, action, "delete_number",
                        fmt::format("erasure={} include_kept={}", action.id(), includes_kept));
  });
}

ApiResult get_action(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const Action action,
                   backend.run_on_loop([&] { return read_action(backend.index, request.argument); }));
  return report_action(backend, action);
}

}  // namespace callcap
