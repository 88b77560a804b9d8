#pragma once

#include "cluster/alerts.h"
#include "sniffer/sniffer_role.h"
#include "tls/decrypting_source.h"

namespace callcap {

// Decrypts the SIP over TLS of a live sniffer: it fetches the keys of other machines, and reports the
// failures. Used on the event loop only, and destroyed after the loop has stopped.
class TlsInput {
 public:
  // `context` and `source` must outlive the object.
  TlsInput(NodeContext& context, const SnifferOptions& options, PacketSource& source);

  PacketSource& get_source() { return source_; }
  // Returns once each key server has sent the keys that it has, has failed, or has timed out.
  Task<> start_key_clients();
  void report_status(pb::NodeStatus& status) const;

 private:
  struct RemoteKeyLog {
    KeyServerAddress address;
    bool is_loaded = false;
    Status status;
  };

  Task<> follow_key_log(RemoteKeyLog& key_log);
  Task<> collect_reports();

  NodeContext& context_;
  DecryptingSource source_;
  std::vector<RemoteKeyLog> remote_key_logs_;
  DecryptingSource::Report report_;
  std::array<RecentEvents, DecryptionFailure::kCauseCount> recent_failures_;
  uint64_t failure_count_ = 0;
};

}  // namespace callcap
