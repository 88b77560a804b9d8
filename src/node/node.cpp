#include "node/node.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "api/api_server.h"
#include "api/monitoring.h"
#include "api/retention_service.h"
#include "base/time_units.h"
#include "capture/capture_method.h"
#include "capture/network_namespace.h"
#include "cluster/credentials.h"
#include "cluster/etcd_membership.h"
#include "cluster/local_membership.h"
#include "cluster/peer_connector.h"
#include "cluster/registration.h"
#include "cluster/shared_settings.h"
#include "cluster/state_offers.h"
#include "cluster/storage_format.h"
#include "cluster/synchronized_clock.h"
#include "correlate/log_version.h"
#include "index/resident_mark.h"
#include "node/certificate_renewal.h"
#include "node/hep_listener.h"
#include "node/machine.h"
#include "node/node_environment.h"
#include "node/node_identity.h"
#include "node/node_roles.h"
#include "node/store_directories.h"
#include "object_store/s3_location.h"
#include "object_store/s3_store.h"
#include "rules/rule_follower.h"
#include "runtime/blocking_wait.h"
#include "runtime/posix_disk.h"
#include "store/segment.h"

namespace callcap {
namespace {

// Makes run_node destroy the node and create it again.
constexpr int kRestartSignal = SIGUSR1;
constexpr Duration kIndexRetryInterval = 2 * kSecond;
constexpr Duration kNamespaceCheckInterval = 250 * kMillisecond;

void request_restart() { kill(getpid(), kRestartSignal); }

// The files of docs/formats/capture-log.md, which hold packets.
std::vector<std::string> list_capture_path_prefixes() {
  return {"capture-log/", "mirror-log/", "ring-spill", "tls-connections."};
}

pb::Retention get_configured_retention(const NodeOptions& options) {
  pb::Retention retention;
  retention.set_calls(options.retention);
  retention.set_rtp_headers(limit_retention(retention.calls(), options.rtp_header_retention));
  retention.set_payloads(limit_retention(retention.rtp_headers(), options.payload_retention));
  return retention;
}

KernelSourceOptions get_capture_options(const NodeOptions& options, bool is_directory_used) {
  KernelSourceOptions capture = options.capture;
  capture.clock_offset = options.clock_offset;
  capture.sip_tls_ports = options.sniffer.input.sip_tls_ports;
  capture.hep_endpoint = options.hep_endpoint;
  capture.has_earlier_process = is_directory_used;
  capture.excluded_tcp_ports.push_back(options.rpc_endpoint.port);
  for (const std::optional<Endpoint>& endpoint : {options.http_endpoint, options.metrics_endpoint}) {
    if (endpoint) capture.excluded_tcp_ports.push_back(endpoint->port);
  }
  for (const EtcdUrl& url : options.etcd_urls) capture.excluded_tcp_ports.push_back(url.port);
  return capture;
}

void report_network_statistics(const NetworkStatistics& statistics, pb::NodeStatus& status) {
  add_metric(status, "rpc_requests_total", "Requests sent to other nodes.", statistics.request_count);
  add_metric(status, "rpc_control_bytes_total", "Bytes sent to other nodes, without packet data.",
             statistics.control_byte_count);
  add_metric(status, "rpc_data_bytes_total", "Bytes of packet data sent to other nodes.",
             statistics.attachment_byte_count);
  add_metric(status, "rpc_handshakes_total", "TLS handshakes with other nodes.", statistics.handshake_count);
  add_metric(status, "rpc_connections", "Open connections with other nodes.",
             statistics.open_connection_count);
}

// Owns the real resources of a node, in the order of their dependencies.
class Node {
 public:
  Node(const NodeOptions& options, NodeCredentials credentials, const InjectedCapture& capture)
      : options_(options),
        credentials_(std::move(credentials)),
        loop_(options.clock_offset, get_disk_thread_count(options)),
        packet_source_(capture.source),
        injected_addresses_(capture.addresses) {}
  ~Node() {
    api_server_.reset();
    metrics_server_.reset();
    loop_.request_stop();
  }

  Status open_resources() {
    ASSIGN_OR_RETURN(disk_, open_posix_disk(options_.data_directory));
    encrypted_disk_ = make_encrypted_disk(*disk_, credentials_.disk_key, list_capture_path_prefixes());
    ASSIGN_OR_RETURN(is_directory_used_, check_identity(*disk_, options_, cluster_id_));
    store_directories_.emplace(options_, *disk_);
    ASSIGN_OR_RETURN(listener_,
                     open_tls_network(loop_, options_.rpc_endpoint, credentials_.files, options_.name));
    if (options_.hep_endpoint) {
      ASSIGN_OR_RETURN(const auto scope,
                       NetworkNamespaceScope::enter_namespace(options_.capture.network_namespace));
      ASSIGN_OR_RETURN(hep_listener_, HepListener::open_sockets(loop_, *options_.hep_endpoint));
    }
    if (options_.is_sniffer && !packet_source_) {
      const CaptureChoice choice = choose_capture_method(options_.capture.method);
      capture_method_ = choice.method;
      ASSIGN_OR_RETURN(packet_source_,
                       open_packet_source(get_capture_options(options_, is_directory_used_), choice));
    }
    if (options_.is_index) {
      // A full disk must not stop the other roles.
      index_status_ = open_index_store();
      if (!absl::IsResourceExhausted(index_status_)) RETURN_IF_ERROR(index_status_);
    }
    if (!options_.object_store.url.empty()) {
      ASSIGN_OR_RETURN(object_store_, open_s3_store(loop_, options_.object_store, cluster_id_));
      object_store_name_ = parse_s3_location(options_.object_store)->get_name();
    }
    if (!options_.is_standalone)
      etcd_membership_.emplace(loop_, *disk_, options_.etcd_urls, credentials_.files);
    return absl::OkStatus();
  }

  // The result is ready once the roles run, which on a node's first start needs etcd and the index nodes.
  std::future<Status> start_loop() {
    loop_thread_ = std::jthread([this] {
      pthread_setname_np(pthread_self(), "loop");
      loop_.run_until_stopped();
    });
    return submit_task(loop_, start_roles());
  }

  Status start_http_servers() {
    ApiOptions server{.certificate_file = credentials_.files.certificate_file,
                      .key_file = credentials_.files.key_file};
    if (options_.metrics_endpoint) {
      server.listen_endpoint = *options_.metrics_endpoint;
      ASSIGN_OR_RETURN(metrics_server_, start_metrics_server(server, *context_));
    }
    if (!options_.http_endpoint) return absl::OkStatus();
    server.listen_endpoint = *options_.http_endpoint;
    server.oidc = options_.oidc;
    server.admin_token_hash = credentials_.admin_token_hash;
    server.etcd_members = {options_.etcd_urls, [files = credentials_.files](const EtcdUrl& url) {
                             return EtcdClient({url}, files).probe_members();
                           }};
    ASSIGN_OR_RETURN(api_server_, start_api_server(server, *context_, roles_->get_index_client(),
                                                   roles_->get_store_client()));
    return absl::OkStatus();
  }

 private:
  Membership& get_membership() {
    return etcd_membership_ ? static_cast<Membership&>(*etcd_membership_) : local_membership_;
  }

  Status open_index_store() {
    ASSIGN_OR_RETURN(index_store_, open_rocksdb_store(options_.data_directory / kIndexTableDirectory));
    RETURN_IF_ERROR(check_standalone_setting(*index_store_, options_.is_standalone));
    const auto mark = map_resident_mark(get_resident_mark_path(options_.name, credentials_.hash_key));
    resident_mark_ = mark.value_or(nullptr);
    if (!mark.ok())
      spdlog::warn("the index will catch up after a restart as after a reboot: {}",
                   get_message(mark.status()));
    return absl::OkStatus();
  }

  Task<> retry_index_start() {
    while (absl::IsResourceExhausted(index_status_)) {
      co_await sleep_for(loop_, kIndexRetryInterval);
      index_status_ = co_await run_in_worker(loop_, WorkerPool::kDisk, [this] { return open_index_store(); });
    }
    // The restart exits with the error if that persists.
    if (!index_status_.ok()) co_return request_restart();
    co_await roles_->start_index_role(*index_store_, resident_mark_.get());
  }

  // A node that is refused leaves a new data directory unused.
  Task<Status> join_cluster() {
    CO_RETURN_IF_ERROR(co_await update_registration());
    if (etcd_membership_) {
      accept_state_offers(*listener_.network, *etcd_membership_);
      CO_ASSIGN_OR_RETURN(const pb::NodeInfo previous, co_await etcd_membership_->load_state());
      if (!is_directory_used_)
        CO_RETURN_IF_ERROR(co_await check_name_is_free(*listener_.network, previous, listener_.endpoint));
    }
    CO_RETURN_IF_ERROR(co_await run_in_worker(
        loop_, WorkerPool::kDisk, [this] { return save_identity(*disk_, options_, cluster_id_); }));
    if (etcd_membership_) etcd_membership_->start_updates(request_restart);
    co_return absl::OkStatus();
  }

  Task<Status> start_roles() {
    CO_RETURN_IF_ERROR(co_await join_cluster());
    loop_.spawn_task(maintain_registration());
    if (options_.is_sniffer && namespace_id_ != 0) loop_.spawn_task(monitor_namespace());
    Network& network = *listener_.network;
    peers_.emplace(options_.name, loop_, network, get_membership());
    clock_.emplace(options_.name, loop_, network, *disk_, get_membership(), request_restart);
    co_await clock_->synchronize_time(options_.is_standalone ? 1 : 3);
    update_membership_time();
    context_.emplace(options_.name, options_.failure_domain, credentials_.hash_key, options_.is_standalone,
                     options_.retention, loop_, network, *encrypted_disk_, get_membership(), *peers_,
                     *clock_);
    context_->object_store = object_store_.get();
    context_->object_store_after = options_.object_store_after;
    context_->recording_rules = &recording_rules_.emplace(*context_, &standalone_rules_.emplace(*context_));
    update_retention();
    loop_.spawn_task(certificate_renewer_.emplace(*context_, credentials_).maintain_certificate());
    if (options_.is_index) serve_certificate_renewals(*context_, options_.credentials_directory);
    RoleResources resources{packet_source_.get(), options_.sniffer, options_.is_store, index_store_.get(),
                            [this](pb::NodeStatus& status) { report_process_status(status); }};
    resources.store_options = store_directories_->get_store_options();
    resources.resident_mark = resident_mark_.get();
    resources.credentials = &credentials_.files;
    resources.sniffer_options.get_process_cpu_time = get_process_cpu_time;
    resources.sniffer_options.process_start_time = start_time_;
    roles_.emplace(*context_, resources);
    if (!index_status_.ok()) loop_.spawn_task(retry_index_start());
    peers_->start_serving();
    if (options_.http_endpoint)
      loop_.spawn_task(
          run_retention_service(*context_, roles_->get_index_client(), roles_->get_store_client()));
    loop_.spawn_task(keep_peers_connected(*context_));
    if (etcd_membership_ && options_.is_index)
      loop_.spawn_task(send_state_offers(*context_, *etcd_membership_));
    co_return absl::OkStatus();
  }

  // An interface without addresses keeps its previous ones. Otherwise the calls that start while it is being
  // re-created would send no bindings to this node and have no gap on it.
  StatusOr<std::set<IpAddress>> update_owned_addresses() {
    if (!options_.capture.mirrored_addresses.empty()) return options_.capture.mirrored_addresses;
    std::set<IpAddress> owned;
    for (const std::string& name : options_.capture.interface_names) {
      ASSIGN_OR_RETURN(std::set<IpAddress> addresses, list_interface_addresses({name}));
      std::set<IpAddress>& known = addresses_by_interface_[name];
      if (!addresses.empty()) known = std::move(addresses);
      owned.insert(known.begin(), known.end());
    }
    return owned;
  }

  StatusOr<pb::NodeInfo> describe_node() {
    pb::NodeInfo node;
    node.set_name(options_.name);
    node.set_rpc_endpoint(encode_endpoint(listener_.endpoint));
    node.set_failure_domain(options_.failure_domain);
    node.set_lacks_api(!options_.http_endpoint);
    node.set_site(options_.site);
    node.set_is_sniffer(options_.is_sniffer);
    node.set_is_store(options_.is_store);
    node.set_is_index(options_.is_index);
    node.set_capture_log_version(kCaptureLogVersion);
    node.set_storage_format_version(kStorageFormatVersion);
    node.set_cluster_id(cluster_id_);
    node.set_object_store(object_store_name_);
    *node.mutable_retention() = get_configured_retention(options_);
    ASSIGN_OR_RETURN(const DiskSpace space, store_directories_->get_space());
    set_disk_space(node, registration_, space);
    if (!options_.is_sniffer) return node;
    for (const std::string& name : options_.sniffer.linking.indexed_headers) node.add_indexed_headers(name);
    ASSIGN_OR_RETURN(const auto scope,
                     NetworkNamespaceScope::enter_namespace(options_.capture.network_namespace));
    ASSIGN_OR_RETURN(const std::set<IpAddress> addresses,
                     injected_addresses_.empty() ? update_owned_addresses() : injected_addresses_);
    for (const IpAddress& address : addresses) node.add_addresses()->set_address(format_ip_address(address));
    for (const auto& [public_address, local_address] : options_.advertised_addresses) {
      if (!addresses.contains(local_address)) continue;
      pb::OwnedAddress& owned = *node.add_addresses();
      owned.set_address(format_ip_address(public_address));
      owned.set_local_address(format_ip_address(local_address));
    }
    return node;
  }

  Task<Status> update_registration() {
    CO_ASSIGN_OR_RETURN(const pb::NodeInfo node, co_await run_in_worker(loop_, WorkerPool::kControl,
                                                                        [this] { return describe_node(); }));
    if (node.SerializeAsString() != registration_.SerializeAsString())
      get_membership().register_node(registration_ = node);
    co_return absl::OkStatus();
  }

  void update_membership_time() {
    if (etcd_membership_ && clock_ && clock_->is_confirmed())
      etcd_membership_->set_monotonic_offset(clock_->get_monotonic_offset());
  }

  void update_retention() {
    const pb::Retention retention =
        get_cluster_retention(*get_membership().get_view(), get_configured_retention(options_));
    context_->retention = retention.calls();
    context_->rtp_header_retention = retention.rtp_headers();
    context_->payload_retention = retention.payloads();
  }

  Task<> maintain_registration() {
    while (true) {
      co_await sleep_for(loop_, kRegistrationInterval);
      update_membership_time();
      if (context_) update_retention();
      if (const Status status = co_await update_registration(); !status.ok())
        spdlog::warn("{}", get_message(status));
    }
  }

  // The sockets of the packet source and the HEP listener stay in the namespace in which they were opened.
  Task<> monitor_namespace() {
    const auto is_replaced = [this] {
      return get_namespace_id(options_.capture.network_namespace) != namespace_id_ &&
             check_node_environment(options_).ok();
    };
    while (!co_await run_in_worker(loop_, WorkerPool::kControl, is_replaced))
      co_await sleep_for(loop_, kNamespaceCheckInterval);
    spdlog::warn("restarting, because {} is a new namespace", options_.capture.network_namespace.string());
    request_restart();
  }

  void report_process_status(pb::NodeStatus& status) const {
    add_metric(status, "process_cpu_seconds_total", "CPU time of the process.",
               to_seconds(get_process_cpu_time()));
    add_metric(status, "process_memory_bytes", "Resident memory of the process, without the capture rings.",
               get_resident_memory_size());
    add_metric(status, "process_heap_bytes", "Allocated memory, without the pooled packet buffers.",
               get_heap_size());
    certificate_renewer_->report_status(status);
    standalone_rules_->report_status(status);
    if (!credentials_.roles && !options_.is_standalone) {
      raise_alert(
          status, "certificate_without_roles",
          "the certificate names no roles, so its key gives access to all calls; replace it and the CA");
    }
    if (!index_status_.ok()) {
      status.set_is_ready(false);
      raise_alert(status, "index_storage_failed", "cannot open the index: " + get_message(index_status_));
    }
    add_metric(status, "retention_seconds", "The retention that is in effect.",
               to_seconds(context_->retention));
    if (capture_method_) {
      add_metric(status, "capture_uses_af_packet",
                 "1 if the node captures with AF_PACKET, and 0 with the eBPF hook.",
                 *capture_method_ == CaptureMethod::kPacketSocket);
      add_metric(status, "capture_uses_mirror_port", "1 if the node stands for a machine on a mirror port.",
                 !options_.capture.mirrored_addresses.empty());
    }
    report_network_statistics(*listener_.statistics, status);
    add_metric(status, "rpc_cross_site_bytes_total",
               "Bytes of requests to other sites, and of their responses.",
               peers_->get_cross_site_byte_count());
    if (!etcd_membership_) return;
    const Status& connection = etcd_membership_->get_connection_status();
    add_metric(status, "etcd_connected", "1 if the node follows the cluster state in etcd.", connection.ok());
    if (!connection.ok()) raise_alert(status, "etcd_unreachable", get_message(connection));
  }

  const NodeOptions& options_;
  NodeCredentials credentials_;
  const uint64_t cluster_id_ = get_cluster_id(credentials_.hash_key);
  const uint64_t namespace_id_ = get_namespace_id(options_.capture.network_namespace);
  bool is_directory_used_ = false;
  pb::NodeInfo registration_;
  EpollLoop loop_;
  const Timestamp start_time_ = loop_.get_monotonic_time();
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Disk> encrypted_disk_;
  std::optional<StoreDirectories> store_directories_;
  ListeningNetwork listener_;
  std::unique_ptr<HepListener> hep_listener_;
  std::shared_ptr<PacketSource> packet_source_;
  std::optional<CaptureMethod> capture_method_;
  std::set<IpAddress> injected_addresses_;
  std::map<std::string, std::set<IpAddress>> addresses_by_interface_;
  Status index_status_;  // Of the last attempt to open `index_store_`.
  std::unique_ptr<KeyValueStore> index_store_;
  std::shared_ptr<Timestamp> resident_mark_;
  std::unique_ptr<ObjectStore> object_store_;
  std::string object_store_name_;
  LocalMembership local_membership_;
  std::optional<EtcdMembership> etcd_membership_;
  std::optional<Peers> peers_;
  std::optional<SynchronizedClock> clock_;
  std::optional<NodeContext> context_;
  std::optional<StandaloneRules> standalone_rules_;
  std::optional<RuleFollower> recording_rules_;
  std::optional<CertificateRenewer> certificate_renewer_;
  std::optional<NodeRoles> roles_;
  std::unique_ptr<ApiServer> api_server_;
  std::unique_ptr<ApiServer> metrics_server_;
  std::jthread loop_thread_;
};

// Returns the one of `signals` that ended the node.
StatusOr<int> run_until_signal(const NodeOptions& options, const InjectedCapture& capture,
                               const sigset_t& signals) {
  ASSIGN_OR_RETURN(NodeCredentials credentials, load_node_credentials(options.credentials_directory));
  const auto retain_disk_key = [&options, key = credentials.disk_key] {
    if (const Status status = save_disk_key(options.credentials_directory, key); !status.ok())
      spdlog::warn("a new key.pem can make the capture logs unreadable: {}", get_message(status));
  };
  retain_disk_key();
  // The operator may have replaced the whole directory by then. The node's threads have ended.
  const absl::Cleanup cleanup = retain_disk_key;
  Node node(options, std::move(credentials), capture);
  RETURN_IF_ERROR(node.open_resources());
  // A cluster's node may now wait for other nodes, which must not block `systemctl start`.
  if (!options.is_standalone) notify_service_manager();
  std::future<Status> startup = node.start_loop();
  while (startup.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    const timespec no_timeout{};
    if (const int signal_number = sigtimedwait(&signals, nullptr, &no_timeout); signal_number > 0)
      return signal_number;
  }
  RETURN_IF_ERROR(startup.get());
  RETURN_IF_ERROR(node.start_http_servers());
  notify_service_manager();
  spdlog::info("node {} started", options.name);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  return signal_number;
}

}  // namespace

Status run_node(const NodeOptions& options, const InjectedCapture& capture) {
  configure_process();
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, kRestartSignal}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  RETURN_IF_ERROR(check_node_environment(options));
  int signal_number = kRestartSignal;
  while (signal_number == kRestartSignal) {
    ASSIGN_OR_RETURN(signal_number, run_until_signal(options, capture, signals));
  }
  spdlog::info("stopping on signal {}", signal_number);
  return absl::OkStatus();
}

}  // namespace callcap
