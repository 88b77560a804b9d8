#include "node/certificate_renewal.h"

#include <spdlog/spdlog.h>

#include "base/time_units.h"
#include "cluster/credential_files.h"

namespace callcap {
namespace {

constexpr Duration kRenewalValidity = 270 * kDay;
constexpr Duration kMinCertificateValidity = 30 * kDay;
constexpr Duration kMinAttemptInterval = 2 * kSecond;
constexpr Duration kMaxAttemptInterval = kHour;
// The operator may replace the files.
constexpr Duration kExpiryUpdateInterval = kMinute;
constexpr Duration kRenewalTimeout = 5 * kSecond;

}  // namespace

void serve_certificate_renewals(NodeContext& context, std::filesystem::path credentials_directory) {
  context.network.register_handler(
      kRenewCertificate.name,
      [&context, directory = std::move(credentials_directory)](Message request) -> Task<StatusOr<Message>> {
        co_return co_await run_in_worker(context.loop, WorkerPool::kControl, [&]() -> StatusOr<Message> {
          pb::RenewalMessage message;
          if (!message.ParseFromString(request.body))
            return absl::InvalidArgumentError("malformed RPC request");
          ASSIGN_OR_RETURN(const CertificateAuthority authority, load_issuer_authority(directory));
          ASSIGN_OR_RETURN(*message.mutable_certificate(),
                           authority.renew_certificate(message.certificate(), request.peer_name));
          spdlog::info("renewed the certificate of {}", request.peer_name);
          return Message{message.SerializeAsString()};
        });
      });
}

Task<> CertificateRenewer::maintain_certificate() {
  Timestamp attempt_time = 0;
  for (Duration interval = kMinAttemptInterval;;) {
    co_await sleep_for(context_.loop, std::min(interval, kExpiryUpdateInterval));
    if (context_.loop.get_monotonic_time() >= attempt_time) {
      renewal_status_ = co_await renew_if_due();
      if (!renewal_status_.ok())
        spdlog::warn("cannot renew the certificate: {}", get_message(renewal_status_));
      interval = std::min(2 * interval, kMaxAttemptInterval);
      attempt_time = context_.loop.get_monotonic_time() + interval;
    }
    const StatusOr<NodeCredentials> credentials =
        co_await run_in_worker(context_.loop, WorkerPool::kControl, [this] {
          save_disk_key(directory_, disk_key_).IgnoreError();
          return load_node_credentials(directory_);
        });
    if (credentials.ok()) expires_at_ = credentials->expires_at;
  }
}

Task<Status> CertificateRenewer::renew_if_due() {
  CO_ASSIGN_OR_RETURN(const std::vector<Certificate> chain,
                      co_await run_in_worker(context_.loop, WorkerPool::kControl,
                                             [this] { return read_certificates(directory_ / "cert.pem"); }));
  if (get_expiry(*chain.front()) - context_.clock.get_time() > kRenewalValidity) co_return absl::OkStatus();
  pb::RenewalMessage request;
  request.set_certificate(encode_certificate(*chain.front()));
  Status status = absl::UnavailableError("no index node is registered");
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (!node.is_index() || node.is_decommissioned()) continue;
    const auto response =
        co_await context_.peers.call_rpc(node.name(), kRenewCertificate, request, kRenewalTimeout);
    if (!response.ok()) {
      status = response.status();
      continue;
    }
    status = co_await run_in_worker(context_.loop, WorkerPool::kControl,
                                    [&] { return replace_certificate(directory_, response->certificate()); });
    if (status.ok()) break;
  }
  co_return status;
}

void CertificateRenewer::report_status(pb::NodeStatus& status) const {
  const Duration validity = expires_at_ - context_.loop.get_wall_time();
  add_metric(status, "certificate_validity_seconds", "Time until the node's certificate or its CA's expires.",
             to_seconds(validity));
  if (validity >= kMinCertificateValidity) return;
  raise_alert(
      status, "certificate_expiring",
      fmt::format("the certificate or its CA expires in {:.1f} days; rotate it{}",
                  static_cast<double>(validity) / kDay,
                  renewal_status_.ok() ? "" : ". Its renewal failed: " + get_message(renewal_status_)));
}

}  // namespace callcap
