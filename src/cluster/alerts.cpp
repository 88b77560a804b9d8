#include "cluster/alerts.h"

#include <algorithm>

#include "base/status.h"

namespace callcap {
namespace {

using enum AlertKind::Severity;

constexpr AlertKind kAlertKinds[] = {
    // Any node.
    {"node_down", kProblem},
    {"node_starting", kProblem},
    {"etcd_unreachable", kProblem},
    {"peers_unreachable", kProblem},
    {"retention_mismatch", kWarning},
    {"clock_unconfirmed", kProblem},
    {"clock_error", kProblem},
    {"wall_clock_wrong", kWarning},
    {"expiry_delayed", kWarning},
    {"certificate_expiring", kWarning},
    {"certificate_without_roles", kWarning},
    {"peer_refused", kWarning},
    {"disk_almost_full", kWarning},
    // Sniffer.
    {"hook_inactive", kProblem},
    {"duplicate_address", kWarning},
    {"hep_late", kProblem},
    {"hep_unlisted_sender", kProblem},
    {"tls_undecrypted", kWarning},
    {"tls_key_log_unreadable", kProblem},
    {"unbound_rtp", kWarning},
    {"unlinked_legs", kWarning},
    {"packets_dropped", kWarning},
    {"packets_unaccounted", kProblem},
    {"table_full", kProblem},
    {"shedding_calls", kProblem},
    {"log_write_failed", kProblem},
    {"log_not_mirrored", kProblem},
    {"mirror_lagging", kProblem},
    {"peer_updates_dropped", kWarning},
    {"publish_lag", kProblem},
    // Store.
    {"disk_full", kProblem},
    {"store_failed", kProblem},
    {"retention_does_not_fit", kWarning},
    {"too_few_failure_domains", kProblem},
    {"reduced_failure_tolerance", kWarning},
    {"awaiting_repair", kProblem},
    {"unreadable_segments", kProblem},
    {"object_store_delayed", kWarning},
    {"objects_unreadable", kProblem},
    {"objects_lost", kProblem},
    // Index.
    {"index_storage_failed", kProblem},
    {"index_replica_stale", kProblem},
    {"index_unavailable", kProblem},
    {"index_rows_lost", kWarning},
    {"late_seals", kWarning},
};

}  // namespace

std::span<const AlertKind> list_alert_kinds() { return kAlertKinds; }

void raise_alert(pb::NodeStatus& status, std::string_view kind, std::string message) {
  const AlertKind* entry = std::ranges::find(kAlertKinds, kind, &AlertKind::name);
  CALLCAP_CHECK(entry != std::end(kAlertKinds));
  if (entry->severity == kProblem) status.add_problems(message);
  pb::Alert& alert = *status.add_alerts();
  alert.set_kind(std::string(kind));
  alert.set_is_warning(entry->severity == kWarning);
  alert.set_message(std::move(message));
}

}  // namespace callcap
