#pragma once

#include "api/api_server.h"
#include "api/http_message.h"

// One node's metrics and health checks. They need no access to the index, and reveal no call.
namespace callcap {

Task<StatusOr<pb::NodeStatus>> request_node_status(NodeContext& context, const std::string& node);

// These run on request threads and block on the event loop.
StatusOr<pb::NodeStatus> get_own_status(NodeContext& context);
// Returns nothing unless `request` is for /healthz or /readyz.
std::optional<HttpResponse> serve_health_check(NodeContext& context, const HttpRequest& request);

// Returns the metrics and alerts of `status` in Prometheus's text format.
HttpResponse make_metrics_response(const std::string& node, pb::NodeStatus status);
std::string format_gauge_header(std::string_view name, std::string_view help);
// Returns a Prometheus label with its quoted value.
std::string format_label(std::string_view name, const std::string& value);

// Serves only /metrics, /healthz and /readyz, without a token. `context` must outlive the server.
StatusOr<std::unique_ptr<ApiServer>> start_metrics_server(const ApiOptions& options, NodeContext& context);

}  // namespace callcap
