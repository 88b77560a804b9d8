#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "api/monitoring.h"
#include "api/status_json.h"
#include "cluster/maintenance.h"
#include "cluster/maintenance_limits.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

Json make_assessment_json(const std::string& node, const StopAssessment& assessment) {
  const bool is_safe = assessment.risks.empty();
  return {{"node", node},
          {"is_safe", is_safe},
          {"message",
           is_safe ? fmt::format("node {} is safe to stop", node)
                   : fmt::format("node {} is not safe to stop: {}", node, fmt::join(assessment.risks, ". "))},
          {"risks", assessment.risks},
          {"notes", assessment.notes}};
}

Task<Json> find_maintenance_json(NodeContext& context, std::string node) {
  co_return make_maintenance_json(
      find_maintenance_window(*context.membership.get_view(), node, context.clock.get_time()));
}

Task<Status> check_node_ready(NodeContext& context, std::string node) {
  CO_ASSIGN_OR_RETURN(const pb::NodeStatus status, co_await request_node_status(context, node));
  if (status.is_ready()) co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::to_string(fmt::join(status.problems(), "; ")));
}

Task<Status> check_registration(NodeContext& context, std::string node) {
  if (context.membership.get_view()->find_node(node)) co_return absl::OkStatus();
  co_return absl::NotFoundError(fmt::format("node '{}' is not registered", node));
}

}  // namespace

ApiResult get_stop_safety(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const StopAssessment assessment,
                   backend.run_on_loop([&] { return backend.maintenance.assess_node(request.argument); }));
  Json body = make_assessment_json(request.argument, assessment);
  body["maintenance"] =
      backend.run_on_loop([&] { return find_maintenance_json(backend.node, request.argument); });
  return make_json_response(body);
}

ApiResult start_maintenance(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  ASSIGN_OR_RETURN(const bool is_forced, request.http.get_flag("force"));
  ASSIGN_OR_RETURN(const uint32_t seconds,
                   request.http.get_integer("duration_seconds", 1, kMaxMaintenanceDuration / kSecond,
                                            kDefaultMaintenanceDuration / kSecond));
  const auto write_audit_entry = [&] {
    return request.append_audit_entry(
        "start_maintenance",
        fmt::format("{} duration_seconds={}{}", request.argument, seconds, is_forced ? " force=true" : ""),
        /*may_defer=*/true);
  };
  const MaintenanceRequest maintenance{request.argument, seconds * kSecond, request.token.name(), is_forced,
                                       write_audit_entry};
  ASSIGN_OR_RETURN(const MaintenanceDecision decision,
                   backend.run_on_loop([&] { return backend.maintenance.start_maintenance(maintenance); }));
  Json body = make_assessment_json(request.argument, decision.assessment);
  if (!decision.window) {
    body["error"] = "not_safe";
    return make_json_response(body, 409);
  }
  body["maintenance"] = make_maintenance_json(&*decision.window);
  body["message"] = fmt::format("{}; it is in maintenance until {}", body["message"].get<std::string>(),
                                format_time(decision.window->range().end()));
  return make_json_response(body);
}

ApiResult end_maintenance(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  const std::string& node = request.argument;
  ASSIGN_OR_RETURN(const bool requires_ready, request.http.get_flag("if_ready"));
  RETURN_IF_ERROR(backend.run_on_loop([&] { return check_registration(backend.node, node); }));
  if (requires_ready) {
    const Status status = backend.run_on_loop([&] { return check_node_ready(backend.node, node); });
    if (!status.ok()) {
      return make_json_response(
          {{"error", "not_ready"},
           {"message", fmt::format("node {} is not ready: {}", node, get_message(status))}},
          409);
    }
  }
  RETURN_IF_ERROR(request.write_audit_entry("end_maintenance", node, /*may_defer=*/true));
  RETURN_IF_ERROR(backend.run_on_loop([&] { return backend.maintenance.end_maintenance(node); }));
  return make_json_response({{"message", fmt::format("node {} is not in maintenance", node)}});
}

}  // namespace callcap
