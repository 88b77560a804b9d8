#include "node/node_environment.h"

#include <fmt/core.h>

#include "capture/network_namespace.h"
#include "cluster/credentials.h"
#include "node/machine.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

Status check_hep_address(const IpAddress& address, const KernelSourceOptions& capture) {
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(capture.network_namespace));
  ASSIGN_OR_RETURN(const std::set<IpAddress> addresses, list_interface_addresses(capture.interface_names));
  const bool is_captured = address.is_host_scoped() ? std::ranges::count(capture.interface_names, "lo") > 0
                                                    : addresses.contains(address);
  if (is_captured) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--hep-listen has {}, which is not the address of a captured interface; use one that is, or "
      "add its interface to --interface",
      format_ip_address(address)));
}

}  // namespace

Status check_node_environment(const NodeOptions& options) {
  ASSIGN_OR_RETURN(const NodeCredentials credentials, load_node_credentials(options.credentials_directory));
  RETURN_IF_ERROR(add_context(verify_tls_files(credentials.files),
                              "--credentials needs new files from `callcap issue-certificate`"));
  if (!options.is_sniffer) return absl::OkStatus();
  RETURN_IF_ERROR(validate_kernel_source_options(options.capture));
  return options.hep_endpoint ? check_hep_address(options.hep_endpoint->address, options.capture)
                              : absl::OkStatus();
}

}  // namespace callcap
