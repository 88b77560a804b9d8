#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "api/monitoring.h"
#include "api/status_json.h"

namespace callcap {

ApiResult get_cluster_status(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const bool is_brief, request.http.get_flag("brief"));
  const std::shared_ptr<const ClusterReport> report =
      backend.run_on_loop([&] { return backend.cluster_reports.get_report(backend.node, backend.index); });
  if (report->view->find_node(backend.node.name)->is_decommissioned())
    return absl::UnavailableError(
        fmt::format("node {} is decommissioned; ask another node", backend.node.name));
  return make_json_response(make_status_json(backend.node, *report, is_brief));
}

ApiResult get_metrics(const ApiRequest& request) {
  ASSIGN_OR_RETURN(pb::NodeStatus status, get_own_status(request.backend.node));
  const ApiCounters& counters = request.backend.counters;
  add_metric(status, "api_requests_total", "HTTP requests.", counters.request_count);
  add_metric(status, "api_unavailable_total", "Requests answered with the state unavailable.",
             counters.unavailable_count);
  add_metric(status, "api_fetches_total", "Requests that read a call's packets.", counters.download_count);
  add_metric(status, "api_failed_fetches_total", "Fetches that could not read the call's packets.",
             counters.failed_download_count);
  add_metric(status, "api_slow_fetches_total", "Fetches that waited over 5 s for stored data.",
             counters.slow_download_count);
  HttpResponse response = make_metrics_response(request.backend.node.name, std::move(status));
  response.body += request.backend.run_on_loop(
      [&] { return request.backend.cluster_metrics.get_text(request.backend.node); });
  return response;
}

}  // namespace callcap
