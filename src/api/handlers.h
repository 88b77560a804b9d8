#pragma once

#include "api/api_server.h"
#include "api/call_lookup.h"
#include "api/call_reader.h"
#include "api/cluster_metrics.h"
#include "api/download_budget.h"
#include "api/http_message.h"
#include "api/maintenance_planner.h"
#include "api/token_store.h"
#include "runtime/blocking_wait.h"

// The handlers of authenticated requests. They run on request threads and block on the event loop.
namespace callcap {

inline constexpr uint32_t kDefaultPageSize = 50;
inline constexpr uint32_t kMaxPageSize = 1000;

struct ApiCounters {
  std::atomic<uint64_t> request_count;
  std::atomic<uint64_t> unavailable_count;
  std::atomic<uint64_t> download_count;
  std::atomic<uint64_t> failed_download_count;
  std::atomic<uint64_t> slow_download_count;
};

// What all requests to one server share.
struct ApiBackend {
  NodeContext& node;
  IndexClient& index;
  StoreClient& store;
  TokenStore tokens;
  DownloadBudget download_budget;
  MaintenancePlanner maintenance;
  ApiOptions options;
  ApiCounters counters;
  ClusterReportCache cluster_reports;
  ClusterMetrics cluster_metrics;
  std::atomic<int> sign_in_count;  // Of the requests that wait for the identity provider.

  // Calls `create_task` on the event loop and blocks until the task has finished.
  template <typename Function>
  auto run_on_loop(Function create_task) {
    const auto run = [](Function& function) -> std::invoke_result_t<Function> {
      co_return co_await function();
    };
    return submit_task(node.loop, run(create_task)).get();
  }
  std::shared_ptr<const ClusterView> get_view() {
    return run_on_loop(
        [this]() -> Task<std::shared_ptr<const ClusterView>> { co_return node.membership.get_view(); });
  }
};

// What a fetch starts while its lookup is still running.
struct DownloadPrefetch {
  std::string manifest_id;
  Future<Status> audit_status;  // Of the entry with the action "fetch" for `manifest_id`.
  BlockReads blocks;
};

struct ApiRequest {
  ApiBackend& backend;
  const HttpRequest& http;
  pb::Token token;
  std::string argument;  // The variable path segment without surrounding whitespace, if the route has one.
  Timestamp start_time = 0;  // Monotonic.
  std::string secret;        // Of `token`. Empty during a sign-in.
  DownloadPrefetch* prefetch = nullptr;

  // It authenticates a request that has waited again.
  // The caller must not perform `action` if this fails. With `may_defer`, this node's disk suffices.
  Status write_audit_entry(std::string_view action, std::string_view subject, bool may_defer = false) const;
  // The same, on the event loop.
  Task<Status> append_audit_entry(std::string action, std::string subject, bool may_defer) const;
  // Starts the audit entry and the first reads of a fetch of `preview`. Runs on the event loop.
  DownloadPrefetch start_prefetch(pb::Manifest preview) const;
  // Resolves the parameters since, until, on and time_zone.
  StatusOr<TimeRange> get_time_range() const;
};

using ApiResult = StatusOr<HttpResponse>;
using CallHandler = ApiResult (*)(const ApiRequest&, pb::Manifest);

// Passes the call that request.argument identifies to `handler` if it is sealed, and otherwise reports its
// state.
ApiResult handle_call_request(const ApiRequest& request, CallHandler handler);

ApiResult get_manifest(const ApiRequest& request, pb::Manifest manifest);
ApiResult download_dump(const ApiRequest& request, pb::Manifest manifest);
// True if download_dump will probably accept `request` at once, as a fetch of all packets of one call.
bool is_plain_fetch(const ApiRequest& request);
ApiResult download_withheld_packets(const ApiRequest& request, pb::Manifest manifest);
ApiResult download_audio(const ApiRequest& request, pb::Manifest manifest);
ApiResult list_dtmf_events(const ApiRequest& request, pb::Manifest manifest);
ApiResult get_messages(const ApiRequest& request, pb::Manifest manifest);
ApiResult keep_call(const ApiRequest& request, pb::Manifest manifest);
ApiResult release_call(const ApiRequest& request, pb::Manifest manifest);
ApiResult delete_call(const ApiRequest& request, pb::Manifest manifest);
ApiResult search_calls(const ApiRequest& request);
ApiResult export_calls(const ApiRequest& request);
ApiResult get_statistics(const ApiRequest& request);

ApiResult get_cluster_status(const ApiRequest& request);
ApiResult get_metrics(const ApiRequest& request);
ApiResult get_stop_safety(const ApiRequest& request);
ApiResult start_maintenance(const ApiRequest& request);
ApiResult end_maintenance(const ApiRequest& request);

// Calls `handler` unless the calls of the subscriber number `number` show several subscribers.
ApiResult handle_unambiguous_number(const ApiRequest& request, const std::string& number,
                                    const std::function<ApiResult()>& handler);
ApiResult add_hold(const ApiRequest& request);
ApiResult release_hold(const ApiRequest& request);
ApiResult list_holds_and_kept_calls(const ApiRequest& request);
ApiResult plan_erasure(const ApiRequest& request);
ApiResult start_erasure(const ApiRequest& request);
ApiResult get_action(const ApiRequest& request);

ApiResult list_rules(const ApiRequest& request);
ApiResult add_rule(const ApiRequest& request);
ApiResult remove_rule(const ApiRequest& request);

// These three get no token.
ApiResult get_sign_in_methods(const ApiRequest& request);
ApiResult start_sign_in(const ApiRequest& request);
ApiResult finish_sign_in(const ApiRequest& request);
ApiResult approve_command_sign_in(const ApiRequest& request);
ApiResult end_session(const ApiRequest& request);

ApiResult get_identity(const ApiRequest& request);
ApiResult list_tokens(const ApiRequest& request);
ApiResult create_token(const ApiRequest& request);
ApiResult revoke_token(const ApiRequest& request);
ApiResult list_audit_entries(const ApiRequest& request);
ApiResult decommission_node(const ApiRequest& request);
ApiResult issue_join_token(const ApiRequest& request);
// The only handler that authenticates its request itself, by the join token `token`.
ApiResult join_node(ApiBackend& backend, const HttpRequest& http, const std::string& token);

}  // namespace callcap
