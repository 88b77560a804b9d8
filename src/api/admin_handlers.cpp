#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "api/audit_log.h"
#include "api/call_retention.h"
#include "api/handlers.h"
#include "api/related_calls.h"
#include "api/subscriber_number.h"
#include "api/subscriber_store.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

HttpResponse make_confirmation(const std::string& message) {
  return make_json_response({{"message", message}});
}

Json make_time_json(Timestamp time) { return time == 0 ? Json() : Json(format_time(time)); }

Json make_token_json(const pb::Token& token) {
  return {{"name", token.name()},
          {"scope", get_scope_name(token.scope())},
          {"created_at", format_time(token.created_at())},
          {"revoked_at", make_time_json(token.revoked_at())},
          {"expires_at", make_time_json(token.expires_at())}};
}

// `reason` follows the call's id in the message. `parameter` overrides the refusal.
ApiResult refuse_deletion(const ApiRequest& request, const std::string& id, std::string_view error,
                          std::string_view reason, std::string_view parameter) {
  RETURN_IF_ERROR(request.write_audit_entry("delete_refused", id));
  const std::string message =
      fmt::format("call {} {}, and was not deleted; to delete it anyway, give --{} ({}=true)", id, reason,
                  absl::StrReplaceAll(std::string(parameter), {{"_", "-"}}), parameter);
  return make_json_response({{"error", error}, {"message", message}}, 409);
}

HttpResponse confirm_deletion(const std::string& id, const DeletionRemainder& remainder) {
  std::vector<std::string> warnings;
  if (!remainder.call_ids.empty()) {
    warnings.push_back(fmt::format("these related calls may be parts of it, and are NOT deleted: {}",
                                   fmt::join(remainder.call_ids, ", ")));
  }
  if (remainder.may_have_later_part) {
    warnings.emplace_back(
        "it may have continued during a gap. If a later part is captured, that is listed under the same "
        "Call-ID, and must be deleted too");
  }
  return make_json_response({{"message", fmt::format("call {} is deleted", id)},
                             {"warnings", warnings},
                             {"remaining_calls", remainder.call_ids},
                             {"may_have_later_part", remainder.may_have_later_part}});
}

}  // namespace

ApiResult keep_call(const ApiRequest& request, pb::Manifest manifest) {
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(request.write_audit_entry("keep", manifest.id()));
  RETURN_IF_ERROR(backend.run_on_loop(
      [&] { return copy_and_keep_call(backend.node, backend.index, backend.store, manifest); }));
  backend.run_on_loop([&] { return note_kept_call(backend.node, backend.index, manifest.id()); })
      .IgnoreError();
  return make_confirmation(fmt::format("call {} is kept until it is released or deleted", manifest.id()));
}

ApiResult release_call(const ApiRequest& request, pb::Manifest manifest) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const auto holds, backend.run_on_loop([&] { return read_holds(backend.index); }));
  const pb::SubscriberAction* hold = find_hold(holds, list_parties(manifest));
  const std::string id = manifest.id();
  // A failed node can leave a call held after the end of its hold.
  const bool is_orphaned = manifest.keep_state().is_held() && !hold;
  if (!manifest.keep_state().is_kept_directly() && !is_orphaned) {
    return absl::InvalidArgumentError(
        hold ? fmt::format("call {} is kept only by the hold on {}; release that number", id, hold->number())
             : fmt::format("call {} is not kept by its id", id));
  }
  RETURN_IF_ERROR(request.write_audit_entry("release", id));
  RETURN_IF_ERROR(to_unavailable(backend.run_on_loop([&]() -> Task<Status> {
    // The hold may not have reached the call yet.
    if (hold && !manifest.keep_state().is_held())
      CO_RETURN_IF_ERROR(co_await backend.index.keep_call(manifest, {}, pb::KeepRecord::HOLD));
    if (is_orphaned)
      CO_RETURN_IF_ERROR(
          co_await release_kept_call(backend.node, backend.index, manifest, pb::KeepRecord::HOLD));
    co_return co_await release_kept_call(backend.node, backend.index, manifest, pb::KeepRecord::DIRECT);
  })));
  return make_confirmation(
      hold ? fmt::format("call {} is released, but stays kept by the hold on {}", id, hold->number())
           : fmt::format("call {} is released, and expires with the retention", id));
}

ApiResult delete_call(const ApiRequest& request, pb::Manifest manifest) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const bool includes_kept, request.http.get_flag("include_kept"));
  ASSIGN_OR_RETURN(const bool includes_other_call, request.http.get_flag("include_other_call"));
  const auto refuse_kept_call = [&] {
    return refuse_deletion(request, manifest.id(), "call_is_kept", "is kept", "include_kept");
  };
  if (!includes_kept) {
    if (manifest.is_kept()) return refuse_kept_call();
    // A hold keeps a call some seconds after its seal.
    ASSIGN_OR_RETURN(const auto holds, backend.run_on_loop([&] { return read_holds(backend.index); }));
    if (find_hold(holds, list_parties(manifest))) return refuse_kept_call();
  }
  if (manifest.may_include_other_call() && !includes_other_call) {
    return refuse_deletion(request, manifest.id(), "call_may_include_other_call",
                           "may include another call with the same Call-ID and From tag",
                           "include_other_call");
  }
  ASSIGN_OR_RETURN(const DeletionRemainder remainder,
                   backend.run_on_loop([&] { return find_deletion_remainder(backend.index, manifest); }));
  RETURN_IF_ERROR(request.write_audit_entry("delete", manifest.id() + (manifest.is_kept() ? " kept" : "")));
  const Status status = backend.run_on_loop([&] {
    return includes_kept ? backend.index.delete_call(manifest)
                         : delete_unkept_call(backend.node, backend.index, manifest);
  });
  if (!includes_kept && absl::IsFailedPrecondition(status)) return refuse_kept_call();
  RETURN_IF_ERROR(to_unavailable(status));
  return confirm_deletion(manifest.id(), remainder);
}

ApiResult get_identity(const ApiRequest& request) {
  Json body = {{"name", request.token.name()}, {"scope", get_scope_name(request.token.scope())}};
  if (request.token.expires_at() != 0) body["expires_at"] = format_time(request.token.expires_at());
  return make_json_response(body);
}

ApiResult list_tokens(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const auto tokens, backend.run_on_loop([&] { return backend.tokens.list_tokens(); }));
  Json items = Json::array();
  for (const pb::Token& token : tokens) items.push_back(make_token_json(token));
  return make_json_response({{"tokens", items}});
}

ApiResult create_token(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const pb::Token::Scope scope, parse_scope(request.http.get_parameter("scope")));
  pb::Token token;
  token.set_name(request.argument);
  token.set_scope(scope);
  token.set_created_at(backend.node.clock.get_time());
  ASSIGN_OR_RETURN(const uint32_t seconds, request.http.get_integer("validity_seconds", 1, UINT32_MAX, 0));
  if (seconds != 0) token.set_expires_at(token.created_at() + seconds * kSecond);
  RETURN_IF_ERROR(
      request.write_audit_entry("create_token", token.name() + " scope=" + get_scope_name(scope)));
  Json body = make_token_json(token);
  ASSIGN_OR_RETURN(body["token"], backend.run_on_loop([&] { return backend.tokens.create_token(token); }));
  return make_json_response(body);
}

ApiResult revoke_token(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(request.write_audit_entry("revoke_token", request.argument));
  RETURN_IF_ERROR(backend.run_on_loop(
      [&] { return backend.tokens.revoke_token(request.argument, backend.node.clock.get_time()); }));
  return make_confirmation(fmt::format("token {} is revoked", request.argument));
}

ApiResult list_audit_entries(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const TimeRange range, request.get_time_range());
  ASSIGN_OR_RETURN(const size_t page_size,
                   request.http.get_integer("page_size", 1, kMaxPageSize, kDefaultPageSize));
  const std::string page_token = request.http.get_parameter("page_token");
  ASSIGN_OR_RETURN(const AuditPage page, backend.run_on_loop([&] {
    return read_audit_page(backend.index, range, page_token, page_size);
  }));
  // The entries have numbers. One for each page would extend the list that the client is reading.
  if (page_token.empty()) RETURN_IF_ERROR(request.write_audit_entry("list_audit", ""));
  Json items = Json::array();
  for (const pb::AuditEntry& entry : page.entries) {
    items.push_back({{"time", format_time(entry.time())},
                     {"user", entry.user()},
                     {"client_address", entry.client_address()},
                     {"node", entry.node()},
                     {"action", entry.action()},
                     {"subject", entry.subject()}});
  }
  return make_json_response(make_page_json("entries", items, page.next_page_token));
}

ApiResult decommission_node(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  if (backend.node.is_standalone)
    return absl::InvalidArgumentError(
        "a standalone node cannot be decommissioned: no node could take its data");
  ASSIGN_OR_RETURN(const bool is_disk_lost, request.http.get_flag("disk_lost"));
  // The index can need this request to regain its quorum. It would never accept a decommissioned node's
  // entry.
  RETURN_IF_ERROR(request.write_audit_entry("decommission",
                                            request.argument + (is_disk_lost ? " disk_lost=true" : ""),
                                            /*may_defer=*/!backend.node.is_decommissioned()));
  constexpr Duration kProbeTimeout = 5 * kSecond;
  const StatusOr<pb::NodeStatus> answer = backend.run_on_loop(
      [&] { return backend.node.peers.call_rpc(request.argument, kGetNodeStatus, {}, kProbeTimeout); });
  if (is_disk_lost && answer.ok())
    return absl::InvalidArgumentError(
        fmt::format("node {} still answers: decommission it without --disk-lost", request.argument));
  RETURN_IF_ERROR(backend.run_on_loop(
      [&] { return backend.node.membership.decommission_node(request.argument, is_disk_lost); }));
  if (is_disk_lost) {
    return make_confirmation(
        fmt::format("node {} is decommissioned, and its disk counts as lost: an index shard whose replicas "
                    "are all lost starts again empty",
                    request.argument));
  }
  if (!answer.ok() && !absl::IsPermissionDenied(answer.status())) {
    return make_confirmation(
        fmt::format("node {} is decommissioned, but does not answer: its data is rebuilt from other nodes "
                    "where possible. An index shard without a running replica waits until one returns; if "
                    "the disk is permanently lost, repeat this command with --disk-lost",
                    request.argument));
  }
  return make_confirmation(fmt::format(
      "node {} is decommissioned: it gets no new data, and its data is being copied to other nodes",
      request.argument));
}

}  // namespace callcap
