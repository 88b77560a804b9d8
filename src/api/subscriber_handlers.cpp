#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/call_retention.h"
#include "api/erasure_preview.h"
#include "api/handlers.h"
#include "api/subscriber_number.h"
#include "api/subscriber_store.h"
#include "base/number_matching.h"
#include "cluster/credentials.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;
using Action = pb::SubscriberAction;

// A client waits 12 s for an answer. A plan that takes longer is incomplete, and says so.
constexpr Duration kPlanTimeout = 6 * kSecond;
constexpr int kMaxPrintedIdCount = 20;

struct Subscriber {
  std::string number;
  // For a `number` without a country code, the only international one among its calls. Otherwise `number`.
  std::string full_number;
  Timestamp deadline = 0;  // Monotonic, for the searches of the request.
};

// False for an international number, a short code and a name.
bool is_national(std::string_view number) { return !get_subscriber_digits(number).empty(); }

HttpResponse refuse_ambiguous_number(const std::string& number, const std::vector<std::string>& candidates) {
  const std::string message =
      fmt::format("number {} is ambiguous; give the whole number with its country code, such as: {}", number,
                  fmt::join(candidates, ", "));
  return make_json_response({{"error", "invalid_request"}, {"message", message}, {"candidates", candidates}},
                            400);
}

// Calls `handler` unless the calls of `number` show several subscribers.
ApiResult handle_subscriber(const ApiRequest& request, const std::string& number,
                            const std::function<ApiResult(const Subscriber&)>& handler) {
  ApiBackend& backend = request.backend;
  Subscriber subscriber{number, number, backend.node.loop.get_monotonic_time() + kPlanTimeout};
  if (!is_national(number)) return handler(subscriber);
  RETURN_IF_ERROR(request.write_audit_entry("search", "number=" + number));
  const StatusOr<std::set<std::string>> forms = backend.run_on_loop(
      [&] { return find_similar_numbers(backend.node.loop, backend.index, number, subscriber.deadline); });
  if (absl::IsDeadlineExceeded(forms.status()))
    return absl::InvalidArgumentError(
        "the number has too many calls to check that it is unambiguous; give its country code");
  RETURN_IF_ERROR(forms.status());
  const std::vector<std::string> candidates = list_distinct_numbers(*forms);
  if (candidates.size() > 1) return refuse_ambiguous_number(number, candidates);
  if (!candidates.empty() && candidates[0].starts_with('+')) subscriber.full_number = candidates[0];
  return handler(subscriber);
}

StatusOr<std::string> get_number(const ApiRequest& request) {
  return parse_subscriber_number(request.http.get_parameter("number"));
}

std::string format_ids(const google::protobuf::RepeatedPtrField<std::string>& ids) {
  const int count = std::min(ids.size(), kMaxPrintedIdCount);
  return fmt::format("{}{}", fmt::join(ids.begin(), ids.begin() + count, " "),
                     count < ids.size() ? fmt::format(" and {} more", ids.size() - count) : "");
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
  if (!progress.uncertain_call_ids().empty())
    text += "; spared, as each may be of another subscriber and must be deleted by its id: " +
            format_ids(progress.uncertain_call_ids());
  if (progress.unlisted_count() > 0)
    text += fmt::format("; {} calls that were not listed are spared", progress.unlisted_count());
  if (progress.unsealed_count() > 0)
    text += fmt::format("; {} will be {} once they are sealed", progress.unsealed_count(), verb);
  if (!progress.lagging_nodes().empty())
    text += fmt::format(
        "; unpublished calls of {} {}", fmt::join(progress.lagging_nodes(), ", "),
        action.is_limited_to_plan() ? "were not listed, and will be spared" : "will be erased too");
  if (progress.awaits_restore())
    text +=
        fmt::format("; the index has lost rows, and the calls that a restore returns will be {} too", verb);
  if (action.kind() == Action::HOLD) text += "; the number's future calls will be kept";
  if (!progress.error().empty()) text += "; retrying after an error: " + progress.error();
  return text;
}

Task<StatusOr<Json>> describe_action(Catalog& catalog, Action action) {
  CO_ASSIGN_OR_RETURN(const pb::SubscriberProgress progress, co_await read_progress(catalog, action));
  // A release stays open for a further pass, which normally finds nothing to do.
  const bool is_finished = action.is_finished() || progress.awaits_restore() ||
                           (action.kind() == Action::RELEASE && progress.has_full_pass());
  const char* state = is_finished                     ? "finished"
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
      {"spared_count", progress.spared_count() + progress.merged_call_ids_size() +
                           progress.uncertain_call_ids_size() + progress.unlisted_count()},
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

Json make_preview_json(const std::vector<CallSummary>& calls) {
  Json items = Json::array();
  for (const CallSummary& call : calls) items.emplace_back(make_call_json(call))["is_kept"] = call.is_kept;
  return items;
}

// Calls `handler` with the full number and its preview, unless `number` is ambiguous.
ApiResult handle_preview(const ApiRequest& request, const std::string& number, bool includes_kept,
                         const std::function<ApiResult(const std::string&, const ErasurePreview&)>& handler) {
  return handle_subscriber(request, number, [&](const Subscriber& subscriber) -> ApiResult {
    // A local form has too few digits to name the only subscriber who has calls so far.
    if (!is_whole_form(number, subscriber.full_number))
      return refuse_ambiguous_number(number, {subscriber.full_number});
    ApiBackend& backend = request.backend;
    ASSIGN_OR_RETURN(const ErasurePreview preview, backend.run_on_loop([&] {
      return preview_erasure(backend.node.loop, backend.index, subscriber.full_number, includes_kept,
                             subscriber.deadline);
    }));
    return handler(subscriber.full_number, preview);
  });
}

// `holds` have one number. Concurrent requests can have added it twice.
ApiResult release_holds(const ApiRequest& request, std::vector<Action> holds) {
  ApiResult result;
  for (Action& hold : holds) {
    hold.set_kind(Action::RELEASE);
    ASSIGN_OR_RETURN(result, start_action(request, hold, "release_number", "number=" + hold.number()));
  }
  return result;
}

// Stores `plan` and then starts `action`.
ApiResult start_planned_erasure(const ApiRequest& request, const Action& action, pb::ErasurePlan plan) {
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(
      to_unavailable(backend.run_on_loop([&] { return write_plan(backend.index, action.id(), plan); })));
  return start_action(request, action, "delete_number",
                      fmt::format("erasure={} include_kept={}", action.id(), action.includes_kept()));
}

StatusOr<std::vector<Action>> list_holds(ApiBackend& backend) {
  return backend.run_on_loop([&] { return read_holds(backend.index); });
}

}  // namespace

ApiResult handle_unambiguous_number(const ApiRequest& request, const std::string& number,
                                    const std::function<ApiResult()>& handler) {
  return handle_subscriber(request, number, [&](const Subscriber& /*subscriber*/) { return handler(); });
}

// A number without a country code is held as it is, because the subscriber may have no call yet.
ApiResult add_hold(const ApiRequest& request) {
  ASSIGN_OR_RETURN(const std::string number, get_number(request));
  return handle_unambiguous_number(request, number, [&]() -> ApiResult {
    ASSIGN_OR_RETURN(const std::vector<Action> holds, list_holds(request.backend));
    const auto hold = std::ranges::find(holds, number, &Action::number);
    return start_action(request, hold != holds.end() ? *hold : make_action(request, Action::HOLD, number),
                        "keep_number", "number=" + number);
  });
}

ApiResult release_hold(const ApiRequest& request) {
  ASSIGN_OR_RETURN(const std::string number, get_number(request));
  ASSIGN_OR_RETURN(std::vector<Action> holds, list_holds(request.backend));
  std::set<std::string> numbers;
  for (const Action& hold : holds) {
    if (compare_subscribers(number, hold.number()) != SubscriberMatch::kDifferent)
      numbers.insert(hold.number());
  }
  if (numbers.empty()) return absl::NotFoundError(fmt::format("number {} has no hold", number));
  const std::string held = numbers.contains(number) ? number : *numbers.begin();
  std::erase_if(holds, [&](const Action& hold) { return hold.number() != held; });
  if (held == number) return release_holds(request, holds);
  const Status refusal = absl::InvalidArgumentError(
      fmt::format("number {} is ambiguous; give the hold's number as it is listed: {}", number,
                  fmt::join(numbers, ", ")));
  if (numbers.size() > 1 || compare_subscribers(number, held) < SubscriberMatch::kForm) return refusal;
  // The form without a country code must not have the calls of another subscriber.
  const bool is_international = number.starts_with('+');
  return handle_subscriber(
      request, is_international ? held : number, [&](const Subscriber& subscriber) -> ApiResult {
        if (compare_subscribers(subscriber.full_number, is_international ? number : held) ==
            SubscriberMatch::kDifferent)
          return refusal;
        return release_holds(request, holds);
      });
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
  if (const auto& part = page.missing_part)
    body["missing"] = {{"shards", part->shards}, {"message", part->message}};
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
    if (actions[index].kind() != Action::RELEASE && items[index]->at("state") != "finished")
      body[actions[index].kind() == Action::HOLD ? "holds" : "erasures"].push_back(*items[index]);
  }
  return make_json_response(body);
}

ApiResult plan_erasure(const ApiRequest& request) {
  ASSIGN_OR_RETURN(const bool includes_kept, request.http.get_flag("include_kept"));
  ASSIGN_OR_RETURN(const std::string number, get_number(request));
  if (!is_national(number)) RETURN_IF_ERROR(request.write_audit_entry("search", "number=" + number));
  return handle_preview(
      request, number, includes_kept,
      [&](const std::string& full_number, const ErasurePreview& preview) -> ApiResult {
        ApiBackend& backend = request.backend;
        ASSIGN_OR_RETURN(const std::string plan_id, backend.run_on_loop([&] {
          return write_preview_plan(backend.node, backend.index, full_number, includes_kept,
                                    preview.make_plan());
        }));
        return make_json_response({{"number", full_number},
                                   {"plan", plan_id},
                                   {"calls", make_preview_json(preview.calls)},
                                   {"spared_calls", make_preview_json(preview.spared_calls)},
                                   {"uncertain_calls", make_preview_json(preview.uncertain_calls)},
                                   {"is_truncated", preview.is_truncated}});
      });
}

ApiResult start_erasure(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const bool includes_kept, request.http.get_flag("include_kept"));
  ASSIGN_OR_RETURN(const bool includes_other_call, request.http.get_flag("include_other_call"));
  ASSIGN_OR_RETURN(const bool includes_unlisted, request.http.get_flag("include_unlisted"));
  const bool has_plan = request.http.parameters.contains("plan");
  // A plan is found only with the number that its preview has returned.
  ASSIGN_OR_RETURN(const std::string number,
                   has_plan ? request.http.get_parameter("number") : get_number(request));
  Action action = make_action(request, Action::ERASURE, number);
  action.set_includes_kept(includes_kept);
  action.set_includes_other_call(includes_other_call);
  action.set_is_limited_to_plan(has_plan && !includes_unlisted);
  if (has_plan) {
    ASSIGN_OR_RETURN(pb::ErasurePlan plan, backend.run_on_loop([&] {
      return read_preview_plan(backend.index, request.http.get_parameter("plan"), number, includes_kept);
    }));
    return start_planned_erasure(request, action, std::move(plan));
  }
  return handle_preview(request, number, includes_kept,
                        [&](const std::string& full_number, const ErasurePreview& preview) {
                          action.set_number(full_number);
                          return start_planned_erasure(request, action, preview.make_plan());
                        });
}

ApiResult get_action(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const Action action,
                   backend.run_on_loop([&] { return read_action(backend.index, request.argument); }));
  return report_action(backend, action);
}

}  // namespace callcap
