#pragma once

#include <atomic>
#include <mutex>

#include "runtime/tls_network.h"

namespace callcap {

class GrpcCall;

struct EtcdEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;  // Of the last modification, or 0 if the key does not exist.
};

// The host and port of an etcd member.
struct EtcdUrl {
  std::string text;
  std::string host;
  uint16_t port = 0;
};

StatusOr<EtcdUrl> parse_etcd_url(std::string_view text);

// A client of etcd's v3 gRPC API. Methods block, try each member in turn, and are thread-safe.
class EtcdClient {
 public:
  // `is_complete` means that the entries are all that exist, not only those that changed. Returns false
  // to end the watch.
  using ChangeHandler = std::function<bool(std::vector<EtcdEntry> entries, bool is_complete)>;

  EtcdClient(std::vector<EtcdUrl> urls, TlsFiles files) : urls_(std::move(urls)), files_(std::move(files)) {}

  // Stores the value if the key still has `entry.revision`, and returns its new revision. Otherwise returns
  // Aborted.
  StatusOr<int64_t> compare_and_put(const EtcdEntry& entry);

  // Succeeds if a member answers that is part of a quorum.
  Status probe_members();

  // Reports the entries under `prefix` and then every change, until an error or cancel_watch.
  Status watch_prefix(const std::string& prefix, const ChangeHandler& on_change);
  // Ends the current watch_prefix call, if it has connected.
  void cancel_watch();

 private:
  StatusOr<std::shared_ptr<GrpcCall>> start_call(const EtcdUrl& url, std::string_view method,
                                                 const std::string& request);
  template <typename Response>
  StatusOr<Response> send_request(std::string_view method, const auto& request, Duration timeout);
  Status stream_changes(const EtcdUrl& url, const std::string& prefix, int64_t& revision,
                        const ChangeHandler& on_change);

  std::vector<EtcdUrl> urls_;
  TlsFiles files_;
  std::atomic<size_t> url_index_ = 0;
  std::mutex mutex_;  // Guards `watch_call_`.
  std::weak_ptr<GrpcCall> watch_call_;
};

}  // namespace callcap
