#include "api/handlers.h"

#include "api/audit_log.h"
#include "api/time_expression.h"
#include "manifest/media_expiry.h"

namespace callcap {
namespace {

pb::AuditEntry make_audit_entry(const ApiRequest& request, std::string action, std::string subject) {
  pb::AuditEntry entry;
  entry.set_time(request.backend.node.clock.get_time());
  entry.set_user(request.token.name());
  entry.set_client_address(request.http.client_address);
  entry.set_node(request.backend.node.name);
  entry.set_action(std::move(action));
  entry.set_subject(std::move(subject));
  return entry;
}

Task<Status> store_audit_entry(NodeContext& node, IndexClient& index, pb::AuditEntry entry, bool may_defer) {
  uint64_t nonce = node.loop.generate_random();
  Status status = co_await append_to_available_shard(index, entry, nonce);
  if (!status.ok() && may_defer) status = co_await defer_audit_entry(node, index, entry, nonce);
  co_return to_unavailable(add_context(status, "cannot write the audit log"));
}

}  // namespace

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
  if (prefetch && action == "fetch" && subject == prefetch->manifest_id) {
    co_await prefetch->audit_status.wait_until_ready();
    co_return prefetch->audit_status.get_value();
  }
  co_return co_await store_audit_entry(
      backend.node, backend.index, make_audit_entry(*this, std::move(action), std::move(subject)), may_defer);
}

DownloadPrefetch ApiRequest::start_prefetch(pb::Manifest preview) const {
  NodeContext& node = backend.node;
  skip_expired_blocks(preview, std::bind_front(&ClusterClock::subtract_elapsed_time, &node.clock));
  const pb::AuditEntry entry = make_audit_entry(*this, "fetch", preview.id());
  return {preview.id(),
          start_task(node.loop, store_audit_entry(node, backend.index, entry, /*may_defer=*/false)),
          prefetch_blocks(node.loop, backend.store, preview)};
}

StatusOr<TimeRange> ApiRequest::get_time_range() const {
  ASSIGN_OR_RETURN(const absl::TimeZone zone,
                   load_time_zone(http.get_parameter("time_zone"), absl::UTCTimeZone()));
  return resolve_time_filter(
      {http.get_parameter("since"), http.get_parameter("until"), http.get_parameter("on")},
      backend.node.clock.get_time(), zone);
}

}  // namespace callcap
