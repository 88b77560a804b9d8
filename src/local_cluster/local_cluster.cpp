#include "local_cluster/local_cluster.h"

#include <fmt/core.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "base/files.h"
#include "client/api_connection.h"
#include "cluster/credential_files.h"
#include "cluster/credentials.h"
#include "index/resident_mark.h"
#include "local_cluster/namespaces.h"
#include "local_cluster/processes.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;

// Marks a directory as a cluster's. While the cluster is up, it holds the slot and the machine's boot ID.
constexpr char kSlotFile[] = "callcap-slot";
constexpr char kTopologyFile[] = "topology.json";
constexpr std::chrono::seconds kReadinessTimeout{120};

volatile std::sig_atomic_t is_interrupted = 0;

std::string read_boot_id() { return read_text_file("/proc/sys/kernel/random/boot_id").value_or(""); }

Status check_privileges() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct capabilities[_LINUX_CAPABILITY_U32S_3]{};
  syscall(SYS_capget, &header, capabilities);
  constexpr uint32_t kRequired = 1U << CAP_SYS_ADMIN | 1U << CAP_NET_ADMIN;
  if ((capabilities[0].effective & kRequired) == kRequired) return absl::OkStatus();
  return absl::PermissionDeniedError(
      "a local cluster needs root with CAP_SYS_ADMIN and CAP_NET_ADMIN, for network namespaces and eBPF; "
      "use sudo, and in a container also its --privileged option");
}

// Returns NotFound if no cluster is up in `directory`.
StatusOr<ClusterLayout> load_layout(const Path& directory) {
  const std::string state = read_text_file(directory / kSlotFile).value_or("");
  int slot = 0;
  if (!(std::istringstream(state) >> slot) || !state.ends_with(read_boot_id())) {
    return absl::NotFoundError("no cluster is up in " + directory.string());
  }
  ASSIGN_OR_RETURN(const std::string topology, read_text_file(directory / kTopologyFile));
  return make_cluster_layout(directory, slot, topology);
}

Status prepare_directory(const Path& directory, const std::string& topology) {
  if (load_layout(directory).ok()) {
    return absl::AlreadyExistsError("a cluster is already up in " + directory.string() +
                                    "; stop it with `callcap cluster down`");
  }
  RETURN_IF_ERROR(make_cluster_layout(directory, 0, topology).status());
  RETURN_IF_ERROR(make_directories(directory));
  if (!std::filesystem::is_empty(directory) && !std::filesystem::exists(directory / kSlotFile)) {
    return absl::InvalidArgumentError("--directory " + directory.string() +
                                      " must be empty, because `callcap cluster down` deletes it");
  }
  RETURN_IF_ERROR(write_text_file(directory / kSlotFile, ""));
  return write_text_file(directory / kTopologyFile, topology, 0644);
}

StatusOr<ClusterLayout> reserve_slot(const Path& directory, const std::string& topology) {
  for (int slot = 0; slot < kClusterSlotCount; ++slot) {
    ASSIGN_OR_RETURN(ClusterLayout layout, make_cluster_layout(directory, slot, topology));
    const Status status = create_hub_namespace(layout);
    if (absl::IsAlreadyExists(status)) continue;
    RETURN_IF_ERROR(add_context(status, "cannot create a network namespace"));
    RETURN_IF_ERROR(write_text_file(directory / kSlotFile, fmt::format("{} {}", slot, read_boot_id())));
    return layout;
  }
  return absl::ResourceExhaustedError(fmt::format("{} local clusters are already up", kClusterSlotCount));
}

Status make_start_error(const LocalProcess& process, std::string_view problem) {
  constexpr size_t kLogTailSize = 1500;
  const std::string log = read_text_file(process.get_log_file()).value_or("");
  return absl::UnavailableError(fmt::format("{} {}. Its log ends with:\n{}", process.name, problem,
                                            log.substr(log.size() - std::min(log.size(), kLogTailSize))));
}

// Also fails if any of `peers` exits, because `process` may be waiting for it.
Status wait_until_ready(const LocalProcess& process, const std::string& path,
                        std::span<const LocalProcess> peers) {
  const Path credentials = process.get_credentials_directory();
  ASSIGN_OR_RETURN(NodeAddress address, parse_node_url(process.url));
  ApiConnection connection(std::move(address),
                           {credentials / "ca.pem", credentials / "cert.pem", credentials / "key.pem"});
  const auto deadline = std::chrono::steady_clock::now() + kReadinessTimeout;
  while (!is_interrupted) {
    ApiResponse response;
    const Status status = connection.send_request(
        {.method = "GET", .target = path, .read_timeout = std::chrono::seconds(5)}, response);
    if (status.ok() && response.status == 200) return absl::OkStatus();
    for (const LocalProcess& peer : peers) {
      if (peer.is_started_automatically && !is_process_running(peer)) return make_start_error(peer, "exited");
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_start_error(
          process, "is not ready: " + (status.ok() ? response.body : std::string(get_message(status))));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return absl::CancelledError("interrupted");
}

Status start_processes(const ClusterLayout& layout, std::span<const LocalProcess> processes,
                       const std::string& readiness_path) {
  for (const LocalProcess& process : processes) {
    ASSIGN_OR_RETURN(RoleMask roles, parse_roles(process.roles));
    if (process.has_api) roles |= kApiRole;
    RETURN_IF_ERROR(issue_certificate(layout.get_credentials_directory(), process.name,
                                      {process.management_address}, {}, process.get_credentials_directory(),
                                      roles == 0 ? kSnifferRole : roles));
    if (std::ranges::count(process.roles, "index") > 0)
      RETURN_IF_ERROR(copy_ca_key(layout.get_credentials_directory(), process.get_credentials_directory()));
    if (process.is_started_automatically) RETURN_IF_ERROR(start_process(process));
  }
  for (const LocalProcess& process : processes) {
    if (process.is_started_automatically)
      RETURN_IF_ERROR(wait_until_ready(process, readiness_path, processes));
  }
  return absl::OkStatus();
}

Status create_cluster(const ClusterLayout& layout, const std::string& node_config) {
  if (!std::filesystem::exists(layout.get_credentials_directory()))
    RETURN_IF_ERROR(create_cluster_credentials(layout.get_credentials_directory()));
  RETURN_IF_ERROR(write_text_file(layout.get_node_config_file(), node_config, 0644));
  RETURN_IF_ERROR(write_text_file(layout.directory / "cluster.json", format_cluster_layout(layout), 0644));
  RETURN_IF_ERROR(create_node_namespaces(layout));
  RETURN_IF_ERROR(start_processes(layout, {&layout.etcd, 1}, "/health"));
  return start_processes(layout, layout.nodes, "/readyz");
}

void remove_resident_marks(const ClusterLayout& layout) {
  for (const auto& node : layout.nodes) {
    const StatusOr<NodeCredentials> credentials = load_node_credentials(node.get_credentials_directory());
    std::error_code error;
    if (credentials.ok())
      std::filesystem::remove(get_resident_mark_path(node.name, credentials->hash_key), error);
  }
}

}  // namespace

StatusOr<ClusterLayout> start_local_cluster(const Path& directory, const std::string& topology,
                                            const std::string& node_config) {
  RETURN_IF_ERROR(check_privileges());
  const bool has_data = std::filesystem::exists(directory / kSlotFile);
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { is_interrupted = 1; });
  RETURN_IF_ERROR(prepare_directory(directory, topology));
  StatusOr<ClusterLayout> layout = reserve_slot(directory, topology);
  const Status status = layout.ok() ? create_cluster(*layout, node_config) : layout.status();
  if (status.ok()) return layout;
  stop_local_cluster(directory, has_data).IgnoreError();
  return status;
}

Status start_local_node(const Path& directory, const std::string& name) {
  RETURN_IF_ERROR(check_privileges());
  ASSIGN_OR_RETURN(const ClusterLayout layout, load_layout(directory));
  const auto node = std::ranges::find(layout.nodes, name, &LocalProcess::name);
  if (node == layout.nodes.end() && name != layout.etcd.name)
    return absl::NotFoundError("the topology has no node '" + name + "'");
  const LocalProcess& process = node == layout.nodes.end() ? layout.etcd : *node;
  if (is_process_running(process)) return absl::AlreadyExistsError(name + " is already running");
  return start_process(process);
}

Status stop_local_cluster(const Path& directory, bool keep_data) {
  RETURN_IF_ERROR(check_privileges());
  if (!std::filesystem::exists(directory / kSlotFile)) return absl::OkStatus();
  if (const StatusOr<ClusterLayout> layout = load_layout(directory); !absl::IsNotFound(layout.status())) {
    RETURN_IF_ERROR(layout.status());
    kill_processes(layout->nodes);
    kill_processes({&layout->etcd, 1});
    remove_resident_marks(*layout);
    RETURN_IF_ERROR(remove_namespaces(*layout));
  }
  if (keep_data) return write_text_file(directory / kSlotFile, "");
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return make_system_error(error.value(), "cannot remove " + directory.string());
}

}  // namespace callcap
