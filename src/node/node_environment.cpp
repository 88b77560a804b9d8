#include "node/node_environment.h"

#include <spdlog/spdlog.h>

#include "capture/network_namespace.h"
#include "cluster/credentials.h"
#include "node/machine.h"
#include "node/store_directories.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

Status check_data_directory(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!path.empty() && (!exists(status) || is_directory(status))) return absl::OkStatus();
  return absl::InvalidArgumentError("--data-directory '" + path.string() + "' is not a directory");
}

// `addresses` are those of the captured interfaces.
Status check_hep_address(const IpAddress& address, const KernelSourceOptions& capture,
                         const std::set<IpAddress>& addresses) {
  const bool is_captured = address.is_host_scoped() ? std::ranges::count(capture.interface_names, "lo") > 0
                                                    : addresses.contains(address);
  if (is_captured) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--hep-listen has {}, which is not the address of a captured interface; use one that is, or "
      "add its interface to --interface",
      format_ip_address(address)));
}

Status check_certified_roles(const NodeOptions& options, const NodeCredentials& credentials) {
  const RoleMask roles = make_role_mask(options.is_sniffer, options.is_store, options.is_index,
                                        options.http_endpoint.has_value());
  const RoleMask certified_roles = credentials.roles.value_or(kAllRoles);
  if ((roles & ~certified_roles) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--credentials has a certificate for the roles {0}, but --roles and --http-listen need {1}; run "
      "`callcap issue-certificate --roles {1}`",
      format_roles(certified_roles), format_roles(roles)));
}

}  // namespace

Status check_node_environment(const NodeOptions& options) {
  RETURN_IF_ERROR(check_data_directory(options.data_directory));
  RETURN_IF_ERROR(check_store_directories(options));
  ASSIGN_OR_RETURN(const NodeCredentials credentials, load_node_credentials(options.credentials_directory));
  RETURN_IF_ERROR(add_context(verify_tls_files(credentials.files),
                              "--credentials needs new files from `callcap issue-certificate`"));
  if (!options.is_standalone && credentials.name != options.name) {
    return absl::InvalidArgumentError(
        fmt::format("--credentials has a certificate for {:?}, but --name is {:?}; run `callcap "
                    "issue-certificate --name {}`",
                    credentials.name, options.name, options.name));
  }
  if (!options.is_standalone) RETURN_IF_ERROR(check_certified_roles(options, credentials));
  if (!options.is_sniffer) return absl::OkStatus();
  RETURN_IF_ERROR(validate_kernel_source_options(options.capture));
  ASSIGN_OR_RETURN(const auto scope,
                   NetworkNamespaceScope::enter_namespace(options.capture.network_namespace));
  ASSIGN_OR_RETURN(const std::set<IpAddress> addresses,
                   options.capture.mirrored_addresses.empty()
                       ? list_interface_addresses(options.capture.interface_names)
                       : options.capture.mirrored_addresses);
  for (const auto& [public_address, local_address] : options.advertised_addresses) {
    if (addresses.contains(local_address)) continue;
    spdlog::warn("--advertised-address has no effect until a captured interface has the address {}",
                 format_ip_address(local_address));
  }
  if (!options.hep_endpoint) return absl::OkStatus();
  return check_hep_address(options.hep_endpoint->address, options.capture, addresses);
}

}  // namespace callcap
