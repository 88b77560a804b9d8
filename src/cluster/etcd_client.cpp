#include "cluster/etcd_client.h"

#include <fmt/core.h>

#include <random>
#include <regex>

#include "cluster/grpc_call.h"
#include "proto/etcd.pb.h"

namespace callcap {
namespace {

constexpr char kRangeMethod[] = "/etcdserverpb.KV/Range";
constexpr char kTransactionMethod[] = "/etcdserverpb.KV/Txn";
constexpr char kWatchMethod[] = "/etcdserverpb.Watch/Watch";

constexpr Duration kRequestTimeout = 3 * kSecond;
// Long, because etcd would still do the work of an abandoned read, and again for its repetition.
constexpr Duration kRangeTimeout = 30 * kSecond;
// A silent watch is probed after a random time in this range, because its member may have failed without
// closing it. With a constant, all nodes would probe at the same time after the last change.
constexpr Duration kMinProbeInterval = 15 * kSecond;
constexpr Duration kMaxProbeInterval = 45 * kSecond;
constexpr Duration kProbeTimeout = 10 * kSecond;

EtcdEntry decode_entry(const pb::etcd::KeyValue& entry) {
  return {entry.key(), entry.value(), entry.mod_revision()};
}

void set_prefix_range(auto& request, std::string prefix) {
  request.set_key(prefix);
  ++prefix.back();
  request.set_range_end(prefix);
}

// Returns false if the watch cannot continue from `revision`, after a compaction or a restore from an old
// disk.
bool report_changes(const std::string& message, int64_t& revision,
                    const EtcdClient::ChangeHandler& on_change) {
  pb::etcd::WatchResponse response;
  if (!response.ParseFromString(message) || response.canceled() || response.header().revision() < revision)
    return false;
  std::vector<EtcdEntry> entries;
  for (const pb::etcd::WatchResponse::Event& event : response.events()) {
    EtcdEntry& entry = entries.emplace_back(decode_entry(event.kv()));
    revision = entry.revision;
    if (event.type() == pb::etcd::WatchResponse::Event::DELETE) entry.revision = 0;
  }
  return entries.empty() || on_change(std::move(entries), false);
}

StatusOr<std::string> receive_watch_response(GrpcCall& call) {
  std::random_device random;
  StatusOr<std::string> message =
      call.receive_message(std::uniform_int_distribution(kMinProbeInterval, kMaxProbeInterval)(random));
  if (!absl::IsDeadlineExceeded(message.status())) return message;
  pb::etcd::WatchRequest probe;
  probe.mutable_progress_request();
  RETURN_IF_ERROR(call.send_message(probe.SerializeAsString(), /*is_last=*/false));
  return call.receive_message(kProbeTimeout);
}

}  // namespace

StatusOr<EtcdUrl> parse_etcd_url(std::string_view text) {
  const std::regex pattern(R"(\s*(https://(?:([\w.-]+)|\[([0-9a-fA-F:]+)\]):(\d{1,5}))/?\s*)");
  std::cmatch match;
  if (!std::regex_match(text.begin(), text.end(), match, pattern) || std::stoi(match[4]) > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("etcd URL '{}' must have the form https://HOST:PORT", text));
  }
  return EtcdUrl{match[1], match[match[2].matched ? 2 : 3], static_cast<uint16_t>(std::stoi(match[4]))};
}

StatusOr<std::shared_ptr<GrpcCall>> EtcdClient::start_call(const EtcdUrl& url, std::string_view method,
                                                           const std::string& request) {
  ASSIGN_OR_RETURN(const TlsContext context, create_tls_context(files_));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);  // etcd 3.4 has no later version.
  const bool is_watch = method == kWatchMethod;
  // With this header, a member that is partitioned from the leader ends the watch, instead of staying silent.
  ASSIGN_OR_RETURN(
      std::shared_ptr<GrpcCall> call,
      GrpcCall::start_call(*context, url.host, url.port, method, {is_watch ? "hasleader" : "", "true"}));
  RETURN_IF_ERROR(call->send_message(request, /*is_last=*/!is_watch));
  const std::lock_guard lock(mutex_);
  if (method != kTransactionMethod) watch_call_ = call;
  return call;
}

template <typename Response>
StatusOr<Response> EtcdClient::send_request(std::string_view method, const auto& request, Duration timeout) {
  std::string error;
  for (size_t attempt = 0; attempt < urls_.size(); ++attempt, ++url_index_) {
    const EtcdUrl& url = urls_[url_index_ % urls_.size()];
    const StatusOr<std::shared_ptr<GrpcCall>> call = start_call(url, method, request.SerializeAsString());
    const StatusOr<std::string> message =
        call.ok() ? (*call)->receive_unary_response(timeout) : call.status();
    if (Response response; message.ok() && response.ParseFromString(*message) && response.has_header())
      return response;
    error = message.ok() ? "malformed response" : get_message(message.status());
    error = fmt::format("etcd at {}: {}", url.text, error);
  }
  return absl::UnavailableError(error);
}

StatusOr<int64_t> EtcdClient::compare_and_put(const EtcdEntry& entry) {
  pb::etcd::TxnRequest request;
  pb::etcd::TxnRequest::Compare& compare = *request.add_compare();
  compare.set_key(entry.key);
  compare.set_target(pb::etcd::TxnRequest::Compare::MOD);
  compare.set_mod_revision(entry.revision);
  pb::etcd::TxnRequest::Put& put = *request.add_success()->mutable_request_put();
  put.set_key(entry.key);
  put.set_value(entry.value);
  ASSIGN_OR_RETURN(const auto response,
                   send_request<pb::etcd::TxnResponse>(kTransactionMethod, request, kRequestTimeout));
  if (!response.succeeded()) return absl::AbortedError(entry.key + " was modified concurrently");
  return response.header().revision();
}

Status EtcdClient::probe_members() {
  pb::etcd::RangeRequest request;
  request.set_key("/callcap/probe");
  return send_request<pb::etcd::RangeResponse>(kRangeMethod, request, kRequestTimeout).status();
}

Status EtcdClient::watch_prefix(const std::string& prefix, const ChangeHandler& on_change) {
  pb::etcd::RangeRequest request;
  set_prefix_range(request, prefix);
  ASSIGN_OR_RETURN(const auto response,
                   send_request<pb::etcd::RangeResponse>(kRangeMethod, request, kRangeTimeout));
  std::vector<EtcdEntry> entries;
  for (const pb::etcd::KeyValue& entry : response.kvs()) entries.push_back(decode_entry(entry));
  if (!on_change(std::move(entries), true)) return absl::OkStatus();
  const EtcdUrl& url = urls_[url_index_ % urls_.size()];
  int64_t revision = response.header().revision();
  while (true)
    RETURN_IF_ERROR(add_context(stream_changes(url, prefix, revision, on_change), "etcd at " + url.text));
}

// Reports the changes after `revision` and advances it. Returns OK if a probe had no response, which some
// versions of etcd omit until the first change.
Status EtcdClient::stream_changes(const EtcdUrl& url, const std::string& prefix, int64_t& revision,
                                  const ChangeHandler& on_change) {
  pb::etcd::WatchRequest request;
  set_prefix_range(*request.mutable_create_request(), prefix);
  request.mutable_create_request()->set_start_revision(revision + 1);
  ASSIGN_OR_RETURN(const std::shared_ptr<GrpcCall> call,
                   start_call(url, kWatchMethod, request.SerializeAsString()));
  StatusOr<std::string> message = call->receive_message(kRangeTimeout);
  RETURN_IF_ERROR(message.status());
  for (; message.ok(); message = receive_watch_response(*call)) {
    if (!report_changes(*message, revision, on_change)) return absl::UnavailableError("the watch ended");
  }
  return absl::IsDeadlineExceeded(message.status()) ? absl::OkStatus() : message.status();
}

void EtcdClient::cancel_watch() {
  const std::lock_guard lock(mutex_);
  if (const std::shared_ptr<GrpcCall> call = watch_call_.lock()) call->cancel_call();
}

}  // namespace callcap
