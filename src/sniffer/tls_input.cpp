#include "sniffer/tls_input.h"

#include <fmt/format.h>

#include "tls/key_server.h"

namespace callcap {
namespace {

constexpr Duration kRetryInterval = 100 * kMillisecond;
// The rings fill meanwhile.
constexpr Duration kKeyLoadTimeout = kSecond;
constexpr Duration kKeyLoadCheckInterval = 10 * kMillisecond;
constexpr Duration kReportInterval = kSecond;

}  // namespace

TlsInput::TlsInput(NodeContext& context, const SnifferOptions& options, PacketSource& source)
    : context_(context),
      source_(source, context.disk, options.tls_key_logs, options.input.sip_tls_ports, context.hash_key) {
  for (const KeyServerAddress& address : options.tls_key_servers) remote_key_logs_.push_back({address});
}

Task<> TlsInput::start_key_clients() {
  EventLoop& loop = context_.loop;
  loop.spawn_task(collect_reports());
  for (RemoteKeyLog& key_log : remote_key_logs_) loop.spawn_task(follow_key_log(key_log));
  const Timestamp deadline = loop.get_monotonic_time() + kKeyLoadTimeout;
  while (!std::ranges::all_of(remote_key_logs_, &RemoteKeyLog::is_loaded) &&
         loop.get_monotonic_time() < deadline)
    co_await sleep_for(loop, kKeyLoadCheckInterval);
}

Task<> TlsInput::follow_key_log(RemoteKeyLog& key_log) {
  for (KeyClient client(key_log.address);;) {
    StatusOr<KeyClient::Keys> keys = co_await client.fetch_keys(context_.network);
    key_log.status = keys.ok() ? keys->file_status : keys.status();
    key_log.is_loaded |= !keys.ok() || !keys->has_more;
    if (keys.ok()) {
      source_.add_keys(std::move(keys->lines));
    } else {
      co_await sleep_for(context_.loop, kRetryInterval);
    }
  }
}

Task<> TlsInput::collect_reports() {
  while (true) {
    co_await sleep_for(context_.loop, kReportInterval);
    report_ = source_.take_report();
    for (size_t cause = 0; cause < recent_failures_.size(); ++cause) {
      recent_failures_[cause].add_events(context_.loop.get_monotonic_time(), report_.failure_counts[cause]);
      failure_count_ += report_.failure_counts[cause];
    }
  }
}

void TlsInput::report_status(pb::NodeStatus& status) const {
  const TlsStatistics& statistics = report_.statistics;
  add_metric(status, "sniffer_tls_messages_total", "SIP messages that were decrypted.",
             statistics.message_count);
  add_metric(status, "sniffer_tls_failures_total",
             "Failures to decrypt, counted by poll, cause and pair of hosts.", failure_count_);
  add_metric(status, "sniffer_tls_connections", "TLS connections on the SIP ports.",
             statistics.connection_count);
  add_metric(status, "sniffer_tls_sessions", "TLS handshakes whose keys are in memory.",
             statistics.session_count);

  std::vector<std::string> causes;
  for (size_t cause = 0; cause < recent_failures_.size(); ++cause) {
    if (recent_failures_[cause].get_count(context_.loop.get_monotonic_time()) == 0) continue;
    const auto& [name, description] = kDecryptionFailureTexts[cause];
    const auto& [first, second] = report_.last_failures[cause].hosts;
    causes.push_back(fmt::format("{}: {}, last between {} and {}", name, description,
                                 format_ip_address(first), format_ip_address(second)));
  }
  if (!causes.empty()) raise_alert(status, "tls_undecrypted", fmt::format("{}", fmt::join(causes, "; ")));

  Status key_log_status = report_.key_log_status;
  for (const RemoteKeyLog& key_log : remote_key_logs_) key_log_status.Update(key_log.status);
  if (!key_log_status.ok()) raise_alert(status, "tls_key_log_unreadable", get_message(key_log_status));
}

}  // namespace callcap
