#pragma once

#include "cluster/credentials.h"
#include "cluster/node_context.h"
#include "proto/enrolment.pb.h"

namespace callcap {

// Served by index nodes. The response has the sender's own certificate with a new validity.
inline constexpr RpcMethod<pb::RenewalMessage, pb::RenewalMessage> kRenewCertificate{
    "node.renew_certificate"};

// The node must have the CA key in `credentials_directory` when a request arrives.
void serve_certificate_renewals(NodeContext& context, std::filesystem::path credentials_directory);

// Has an issuer renew the node's certificate in the last third of its validity. The key stays. Also
// writes disk.key again if the directory is replaced. Used on the event loop only.
class CertificateRenewer {
 public:
  CertificateRenewer(NodeContext& context, const NodeCredentials& credentials)
      : context_(context),
        directory_(credentials.files.certificate_file.parent_path()),
        disk_key_(credentials.disk_key),
        expires_at_(credentials.expires_at) {}

  Task<> maintain_certificate();
  void report_status(pb::NodeStatus& status) const;

 private:
  Task<Status> renew_if_due();

  NodeContext& context_;
  const std::filesystem::path directory_;
  const DiskKey disk_key_;
  Timestamp expires_at_;  // As in NodeCredentials.
  Status renewal_status_;
};

}  // namespace callcap
