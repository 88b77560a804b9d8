#include "api/handlers.h"

#include "api/audit_log.h"
#include "api/time_expression.h"

namespace callcap {

Status ApiRequest::write_audit_entry(std::string_view action, std::string_view subject,
                                     bool may_defer) const {
  return backend.run_on_loop(
      [&] { return append_audit_entry(std::string(action), std::string(subject), may_defer); });
}

Task<Status> ApiRequest::append_audit_entry(std::string action, std::string subject, bool may_defer) const {
  constexpr Duration kMaxAuthenticationAge = 200 * kMillisecond;
  if (!secret.empty() && backend.node.loop.get_monotonic_time() > start_time + kMaxAuthenticationAge) {
    const Status status = (co_await backend.tokens.authenticate_secret(secret)).status();
    if (absl::IsUnauthenticated(status) || (!status.ok() && !may_defer)) co_return status;
  }
  pb::AuditEntry entry;
  entry.set_time(backend.node.clock.get_time());
  entry.set_user(token.name());
  entry.set_client_address(http.client_address);
  entry.set_node(backend.node.name);
  entry.set_action(std::move(action));
  entry.set_subject(std::move(subject));
  uint64_t nonce = backend.node.loop.generate_random();
  Status status = co_await append_to_available_shard(backend.index, entry, nonce);
  if (!status.ok() && may_defer)
    status = co_await defer_audit_entry(backend.node, backend.index, entry, nonce);
  co_return to_unavailable(add_context(status, "cannot write the audit log"));
}

StatusOr<TimeRange> ApiRequest::get_time_range() const {
  ASSIGN_OR_RETURN(const absl::TimeZone zone,
                   load_time_zone(http.get_parameter("time_zone"), absl::UTCTimeZone()));
  return resolve_time_filter(
      {http.get_parameter("since"), http.get_parameter("until"), http.get_parameter("on")},
      backend.node.clock.get_time(), zone);
}

}  // namespace callcap
