#include "api/api_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "api/audit_log.h"
#include "api/handlers.h"
#include "api/https_server.h"
#include "api/monitoring.h"
#include "api/web_assets.h"

namespace callcap {
namespace {

struct Route {
  const char* method;
  const char* path;  // "*" matches one segment.
  pb::Token::Scope scope;
  ApiResult (*handler)(const ApiRequest&);
  const char* parameters = "";  // The names of its query parameters, separated by spaces.
};

constexpr char kSearchParameters[] =
    "from to number since until on time_zone status node finding peer header user_agent codec worst "
    "min_duration max_duration min_mos max_mos min_loss max_loss page_size page_token";
constexpr char kDumpParameters[] = "deduplicate signaling_only no_payload peer provisional";
constexpr char kPcapngParameters[] = "deduplicate signaling_only no_payload peer provisional with_related";

template <CallHandler kHandler>
ApiResult handle_call(const ApiRequest& request) {
  return handle_call_request(request, kHandler);
}

constexpr Route kRoutes[] = {
    {"GET", "v1/calls", pb::Token::SIGNALING, search_calls, kSearchParameters},
    {"GET", "v1/calls/*", pb::Token::SIGNALING, handle_call<get_manifest>, "provisional"},
    {"GET", "v1/calls/*/pcapng", pb::Token::SIGNALING, handle_call<download_dump>, kPcapngParameters},
    {"GET", "v1/calls/*/pcap", pb::Token::SIGNALING, handle_call<download_dump>, kDumpParameters},
    {"GET", "v1/calls/*/withheld.pcapng", pb::Token::MEDIA, handle_call<download_withheld_packets>,
     kDumpParameters},
    {"GET", "v1/calls/*/wav", pb::Token::MEDIA, handle_call<download_audio>, "hop"},
    {"GET", "v1/calls/*/dtmf", pb::Token::MEDIA, handle_call<list_dtmf_events>},
    {"GET", "v1/calls/*/messages", pb::Token::SIGNALING, handle_call<get_messages>, "provisional"},
    {"POST", "v1/calls/*/keep", pb::Token::ADMIN, handle_call<keep_call>},
    {"DELETE", "v1/calls/*", pb::Token::ADMIN, handle_call<delete_call>, "include_kept include_other_call"},
    {"GET", "v1/export", pb::Token::SIGNALING, export_calls,
     "since until on time_zone follow cursor format page_size"},
    {"GET", "v1/stats", pb::Token::SIGNALING, get_statistics,
     "by interval peer node since until on time_zone"},
    {"GET", "v1/status", pb::Token::SIGNALING, get_cluster_status, "brief"},
    {"GET", "metrics", pb::Token::SIGNALING, get_metrics},
    {"POST", "v1/login/commands/*", pb::Token::SIGNALING, approve_command_sign_in},
    {"DELETE", "v1/login/session", pb::Token::SIGNALING, end_session},
    {"GET", "v1/identity", pb::Token::SIGNALING, get_identity},
    {"DELETE", "v1/calls/*/keep", pb::Token::ADMIN, handle_call<release_call>},
    {"GET", "v1/holds", pb::Token::ADMIN, list_holds_and_kept_calls, "page_token"},
    {"POST", "v1/holds", pb::Token::ADMIN, add_hold, "number"},
    {"DELETE", "v1/holds", pb::Token::ADMIN, release_hold, "number"},
    {"GET", "v1/erasures", pb::Token::ADMIN, plan_erasure, "number include_kept"},
    {"POST", "v1/erasures", pb::Token::ADMIN, start_erasure,
     "number include_kept include_other_call plan include_unlisted"},
    {"GET", "v1/subscriber-actions/*", pb::Token::ADMIN, get_action},
    {"GET", "v1/rules", pb::Token::ADMIN, list_rules},
    {"POST", "v1/rules", pb::Token::ADMIN, add_rule,
     "number peer header finding record payload_retention_seconds pause_header resume_header pause_dtmf "
     "resume_dtmf"},
    {"DELETE", "v1/rules/*", pb::Token::ADMIN, remove_rule},
    {"GET", "v1/tokens", pb::Token::ADMIN, list_tokens},
    {"POST", "v1/tokens/*", pb::Token::ADMIN, create_token, "scope validity_seconds"},
    {"DELETE", "v1/tokens/*", pb::Token::ADMIN, revoke_token},
    {"GET", "v1/audit", pb::Token::ADMIN, list_audit_entries,
     "since until on time_zone page_size page_token"},
    {"POST", "v1/nodes/*/decommission", pb::Token::ADMIN, decommission_node, "disk_lost"},
    {"GET", "v1/nodes/*/safe-to-stop", pb::Token::SIGNALING, get_stop_safety},
    {"POST", "v1/nodes/*/maintenance", pb::Token::ADMIN, start_maintenance, "duration_seconds force"},
    {"DELETE", "v1/nodes/*/maintenance", pb::Token::ADMIN, end_maintenance, "if_ready"},
    {"POST", "v1/nodes/*/join-token", pb::Token::ADMIN, issue_join_token, "roles addresses validity_seconds"},
};
// These need no token.
constexpr Route kSignInRoutes[] = {
    {"GET", "v1/login", pb::Token::SIGNALING, get_sign_in_methods},
    {"POST", "v1/login", pb::Token::SIGNALING, start_sign_in, "redirect_uri"},
    {"POST", "v1/login/session", pb::Token::SIGNALING, finish_sign_in, "redirect_uri verifier code state"},
};
constexpr Route kJoinRoute = {"POST", "v1/join", pb::Token::SIGNALING, nullptr, "public_key"};

// Returns the route's argument if `request` matches it.
std::optional<std::string> match_route(const Route& route, const HttpRequest& request) {
  const std::vector<std::string> pattern = absl::StrSplit(route.path, '/');
  if (request.method != route.method || pattern.size() != request.path.size()) return std::nullopt;
  std::string argument;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == "*") {
      argument = std::string(absl::StripAsciiWhitespace(request.path[index]));
    } else if (pattern[index] != request.path[index]) {
      return std::nullopt;
    }
  }
  return argument;
}

// An ignored parameter, such as a misspelt no_payload, could give more than the user asked for.
Status check_parameter_names(const Route& route, const HttpRequest& request) {
  const std::vector<std::string> names = absl::StrSplit(route.parameters, ' ', absl::SkipEmpty());
  for (const auto& [name, value] : request.parameters) {
    if (std::ranges::count(names, name) != 0) continue;
    return absl::InvalidArgumentError(
        fmt::format("parameter \"{}\" is unknown; this request takes {}", name,
                    names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "))));
  }
  return absl::OkStatus();
}

StatusOr<std::string> get_bearer_token(const HttpRequest& request) {
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase(request.authorization, kScheme)) {
    return absl::UnauthenticatedError("the request lacks the header \"Authorization: Bearer TOKEN\"");
  }
  std::string secret = request.authorization.substr(kScheme.size());
  absl::StripAsciiWhitespace(&secret);
  return secret;
}

ApiResult handle_join_request(ApiBackend& backend, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const std::string token, get_bearer_token(request));
  RETURN_IF_ERROR(check_parameter_names(kJoinRoute, request));
  return join_node(backend, request, token);
}

StatusOr<pb::Token> authenticate_request(ApiBackend& backend, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const std::string secret, get_bearer_token(request));
  // Monitoring must keep working during an outage of the index.
  const bool is_scrape = request.path.size() == 1 && request.path[0] == "metrics";
  return backend.run_on_loop([&] {
    return is_scrape ? backend.tokens.authenticate_scraper(secret, backend.node.clock.get_time())
                     : backend.tokens.authenticate_secret(secret);
  });
}

std::optional<HttpResponse> serve_web_asset(const std::string& name) {
  constexpr std::pair<const char*, const char*> kContentTypes[] = {{".html", "text/html; charset=utf-8"},
                                                                   {".css", "text/css; charset=utf-8"},
                                                                   {".js", "text/javascript; charset=utf-8"},
                                                                   {".svg", "image/svg+xml"}};

  const std::optional<std::string_view> content = find_web_asset(name);
  for (const auto& [extension, content_type] : kContentTypes) {
    if (content && name.ends_with(extension)) return HttpResponse{200, content_type, std::string(*content)};
  }
  return std::nullopt;
}

ApiResult route_request(ApiBackend& backend, const HttpRequest& request, const pb::Token& token,
                        Timestamp start_time) {
  for (const Route& route : kRoutes) {
    const std::optional<std::string> argument = match_route(route, request);
    if (!argument) continue;
    if (token.scope() < route.scope) {
      return absl::PermissionDeniedError(
          fmt::format("token \"{}\" has scope {}, and this request needs scope {}", token.name(),
                      get_scope_name(token.scope()), get_scope_name(route.scope)));
    }
    RETURN_IF_ERROR(check_parameter_names(route, request));
    return route.handler({backend, request, token, *argument, start_time, *get_bearer_token(request)});
  }
  return absl::NotFoundError(
      fmt::format("the API has no {} /{}", request.method, fmt::join(request.path, "/")));
}

HttpResponse create_response(ApiBackend& backend, const HttpRequest& request) {
  if (std::optional<HttpResponse> response = serve_health_check(backend.node, request))
    return *std::move(response);
  if (request.method == "GET" && request.path.size() <= 1) {
    const std::string name = request.path.empty() ? "index.html" : request.path[0];
    if (std::optional<HttpResponse> response = serve_web_asset(name)) return *std::move(response);
  }
  for (const Route& route : kSignInRoutes) {
    if (!match_route(route, request)) continue;
    const Status status = check_parameter_names(route, request);
    ApiResult result = status.ok() ? route.handler({backend, request}) : status;
    return result.ok() ? *std::move(result) : make_error_response(result.status());
  }
  if (match_route(kJoinRoute, request)) {
    ApiResult result = handle_join_request(backend, request);
    if (!result.ok()) return make_error_response(result.status());
    result->is_authenticated = true;
    return *std::move(result);
  }
  const Timestamp start_time = backend.node.loop.get_monotonic_time();
  const StatusOr<pb::Token> token = authenticate_request(backend, request);
  ApiResult result = token.ok() ? route_request(backend, request, *token, start_time) : token.status();
  HttpResponse response = result.ok() ? std::move(*result) : make_error_response(result.status());
  if (!result.ok() && response.status == 503) ++backend.counters.unavailable_count;
  response.is_authenticated = token.ok();
  return response;
}

HttpResponse handle_request(ApiBackend& backend, const HttpRequest& request) {
  HttpResponse response = create_response(backend, request);
  ++backend.counters.request_count;
  if (response.status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

Task<> verify_scrapers_periodically(EventLoop& loop, std::weak_ptr<ApiBackend> weak_backend) {
  constexpr Duration kInterval = 2 * kSecond;
  while (!weak_backend.expired()) {
    if (const std::shared_ptr<ApiBackend> backend = weak_backend.lock())
      co_await backend->tokens.verify_scrapers();
    co_await sleep_for(loop, kInterval);
  }
}

}  // namespace

StatusOr<std::unique_ptr<ApiServer>> start_api_server(ApiOptions options, NodeContext& context,
                                                      IndexClient& index, StoreClient& store) {
  if (const Status status = resume_deferred_audit_entries(context, index); !status.ok())
    spdlog::warn("cannot read the deferred audit entries: {}", get_message(status));
  const std::shared_ptr<ApiBackend> backend(
      new ApiBackend{context, index, store, TokenStore(index, options.admin_token_hash),
                     DownloadBudget(options), MaintenancePlanner(context, options.etcd_members), options});
  context.loop.post_callback([&loop = context.loop, weak_backend = std::weak_ptr(backend)] {
    loop.spawn_task(verify_scrapers_periodically(loop, weak_backend));
  });
  return start_https_server(
      options, [backend](const HttpRequest& request) { return handle_request(*backend, request); });
}

}  // namespace callcap
