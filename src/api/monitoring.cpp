#include "api/monitoring.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "api/https_server.h"
#include "runtime/blocking_wait.h"

namespace callcap {
namespace {

constexpr Duration kNodeStatusTimeout = 5 * kSecond;

bool is_get_request(const HttpRequest& request, std::string_view name) {
  return request.method == "GET" && request.path.size() == 1 && request.path[0] == name;
}

Task<bool> is_decommissioned(NodeContext& context) { co_return context.is_decommissioned(); }

Task<StatusOr<pb::NodeStatus>> request_own_status(NodeContext& context) {
  co_return co_await request_node_status(context, context.name);
}

HttpResponse get_health(NodeContext& context, const HttpRequest& request) {
  if (request.get_flag("member").value_or(false) &&
      submit_task(context.loop, is_decommissioned(context)).get())
    return {503, "text/plain", "the node is decommissioned\n"};
  return {200, "text/plain", "ok\n"};
}

// Needs no token, so it does not say what the problems are.
HttpResponse get_readiness(NodeContext& context) {
  const StatusOr<pb::NodeStatus> status = get_own_status(context);
  if (status.ok() && status->is_ready()) return {200, "text/plain", "ready\n"};
  return {503, "text/plain", "not ready: run `callcap status` for the reason\n"};
}

std::string format_alert_metrics(const pb::NodeStatus& status) {
  std::string text =
      "# HELP callcap_alert 1 while the node reports an alert of this kind.\n# TYPE callcap_alert gauge\n";
  for (const AlertKind& kind : list_alert_kinds()) {
    const bool is_raised = std::any_of(status.alerts().begin(), status.alerts().end(),
                                       [&](const pb::Alert& alert) { return alert.kind() == kind.name; });
    text += fmt::format("callcap_alert{{kind=\"{}\"}} {:d}\n", kind.name, is_raised);
  }
  return text;
}

HttpResponse serve_monitoring_request(NodeContext& context, const HttpRequest& request) {
  if (std::optional<HttpResponse> response = serve_health_check(context, request))
    return *std::move(response);
  // Clients take a 404 in the API's format for an answer about a call, so this one is plain text.
  if (!is_get_request(request, "metrics"))
    return {404, "text/plain",
            "--metrics-listen serves only /metrics, /healthz and /readyz; the API is at --http-listen\n"};
  StatusOr<pb::NodeStatus> status = get_own_status(context);
  return status.ok() ? make_metrics_response(context.name, *std::move(status))
                     : make_error_response(to_unavailable(status.status()));
}

}  // namespace

Task<StatusOr<pb::NodeStatus>> request_node_status(NodeContext& context, const std::string& node) {
  return context.peers.call_rpc(node, kGetNodeStatus, {}, kNodeStatusTimeout);
}

StatusOr<pb::NodeStatus> get_own_status(NodeContext& context) {
  return submit_task(context.loop, request_own_status(context)).get();
}

std::optional<HttpResponse> serve_health_check(NodeContext& context, const HttpRequest& request) {
  if (is_get_request(request, "healthz")) return get_health(context, request);
  if (is_get_request(request, "readyz")) return get_readiness(context);
  return std::nullopt;
}

std::string format_gauge_header(std::string_view name, std::string_view help) {
  return fmt::format("# HELP callcap_{0} {1}\n# TYPE callcap_{0} gauge\n", name, help);
}

std::string format_label(std::string_view name, const std::string& value) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

HttpResponse make_metrics_response(const std::string& node, pb::NodeStatus status) {
  add_metric(status, "ready", "1 if the node performs all its roles.", status.is_ready());
  add_metric(status, "problems", "Number of problems that the node reports.", status.problems_size());
  HttpResponse response{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  for (const pb::Metric& metric : status.metrics()) {
    response.body +=
        fmt::format("# HELP callcap_{0} {1}\n# TYPE callcap_{0} {2}\ncallcap_{0} {3}\n", metric.name(),
                    absl::StrReplaceAll(metric.help(), {{"\\", "\\\\"}, {"\n", "\\n"}}),
                    metric.name().ends_with("_total") ? "counter" : "gauge", metric.value());
  }
  response.body += format_alert_metrics(status);
  response.body += fmt::format(
      "# HELP callcap_node_info The node's name.\n# TYPE callcap_node_info gauge\ncallcap_node_info{{{}}} "
      "1\n",
      format_label("node", node));
  return response;
}

StatusOr<std::unique_ptr<ApiServer>> start_metrics_server(const ApiOptions& options, NodeContext& context) {
  return start_https_server(
      options, [&context](const HttpRequest& request) { return serve_monitoring_request(context, request); });
}

}  // namespace callcap
